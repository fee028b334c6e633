package sim

import (
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
)

// These two are all that the attacks on history need to know of the messages.

// offer carries the outcomes of some records to a replica. No message has a place for the rest of them.
func offer(records ...*machine.Record) *message.Records {
	m := new(message.Records)
	for _, r := range records {
		m.Outcomes = append(m.Outcomes, &r.Outcome)
	}
	return m
}

// demand makes a replica send history from an interval on: "my disk is empty", and then "I hold this much".
func demand(from uint64) []message.Message {
	return []message.Message{&message.Learned{}, &message.Learned{Committed: max(from, 1) - 1}}
}
