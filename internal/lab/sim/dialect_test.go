package sim

import "tieline.dev/tieline/internal/protocol"

// These two are all that the attacks on history need to know of the messages.

// offer carries the outcomes of some records to a replica. No message has a place for the rest of them.
func offer(records ...*protocol.Record) *protocol.Records {
	m := new(protocol.Records)
	for _, r := range records {
		m.Outcomes = append(m.Outcomes, &r.Outcome)
	}
	return m
}

// demand makes a replica send history from an interval on: "my disk is empty", and then "I hold this much".
func demand(from uint64) []protocol.Message {
	return []protocol.Message{&protocol.Learned{}, &protocol.Learned{Index: from, Last: from}}
}
