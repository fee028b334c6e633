package replica

import (
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// These are all that hostile_history_test.go needs to know of the messages.

// offer carries the outcomes of some records to a replica.
func offer(records ...*machine.Record) *message.Records {
	m := new(message.Records)
	for _, r := range records {
		m.Outcomes = append(m.Outcomes, &r.Outcome)
	}
	return m
}

// padded is the frame of a message that ends with an outcome, followed by the rest of a record
// and by whole proofs. No message has a place for those, so this is how a liar must send them.
func padded(m message.Message, record *machine.Record, proofs ...*signed.Proof) []byte {
	frame := append(message.Encode(m), wire.Encode(record)[message.Size(&record.Outcome):]...)
	for _, proof := range proofs {
		frame = wire.Append(frame, proof)
	}
	return frame
}

// demand makes a replica send history from an interval on: "my disk is empty", and then "I hold this much".
func demand(from uint64) []message.Message {
	return []message.Message{&message.Learned{}, &message.Learned{Committed: max(from, 1) - 1}}
}
