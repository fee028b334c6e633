// Package trace writes down where one party's time goes, and reads that back.
//
// A trace is a file with one [Record] of JSON on each line. It has the times, kinds and sizes of
// messages, and nothing of what they say. bench/spent joins the traces of a pool into tables.
// Only the node around a state machine writes one, and nothing in the protocol depends on it.
package trace

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
)

// A Time is in Unix microseconds, by the party's own clock.
type Time int64

// A Kind says what a record is of, and so which of its fields are set.
type Kind string

const (
	Start    Kind = "start"    // the process has begun to trace
	Sent     Kind = "sent"     // a frame was queued At, and its last chunk went to the kernel at the End
	Received Kind = "received" // a frame was read At, and the state machine was done with it at the End
	Step     Kind = "step"     // the loop has stepped its state machine, stored what it said to, and sent the rest
	Job      Kind = "job"      // a replica has worked beside its loop
	Sync     Kind = "sync"     // it has waited for the disk
	Event    Kind = "event"    // as in the log, or a client's Opened and Verified
	Load     Kind = "load"     // running totals, twice a second
)

// The events of a client that times a pool.
const (
	Opened   = "opened"
	Verified = "verified"
)

// Client is the name of such a client, as a party.
const Client = "client"

// A Record is one thing that a party did.
type Record struct {
	Kind Kind   `json:"is"`
	At   Time   `json:"at"`
	End  Time   `json:"end,omitzero"`
	What string `json:"what,omitzero"` // the kind of a message, job or event
	// CPUUs is the processor time that the whole process used meanwhile. That of a Load is since its start.
	CPUUs int64 `json:"cpu_us,omitzero"`

	// These are of a frame.
	Peer      string `json:"peer,omitzero"`
	Bytes     int    `json:"bytes,omitzero"`
	Sum       uint32 `json:"sum,omitzero"`        // see [Sum]
	WireBytes int    `json:"wire_bytes,omitzero"` // as sent: after packing, and without TLS and TCP
	Resent    uint32 `json:"resent,omitzero"`     // how many packets its link had repeated by then
	Checked   Time   `json:"checked,omitzero"`    // when it began to wait for the loop
	Taken     Time   `json:"taken,omitzero"`      // when the loop took it

	// These say what a received message or an event is about.
	Interval uint64 `json:"interval,omitzero"`
	Round    uint64 `json:"round,omitzero"`
	Region   int    `json:"region,omitzero"` // of a report, even one that a replica passes on
	Sealed   bool   `json:"sealed,omitzero"` // a share has a part of the seal

	// These are of a Start.
	Party   string  `json:"party,omitzero"`
	Process int     `json:"process,omitzero"` // which agents may share
	Cores   int     `json:"cores,omitzero"`
	MbitS   float64 `json:"mbit_s,omitzero"` // of its line, if it has been told
	Buses   int     `json:"buses,omitzero"`

	// These are of a Load, where the system says: the ticks for which the machine wanted its
	// processors, and those of them that the host of a virtual machine withheld.
	Wanted   int64 `json:"wanted,omitzero"`
	Withheld int64 `json:"withheld,omitzero"`
}

// Sum lets a frame that was sent be matched with the one that arrived.
func Sum(frame []byte) uint32 { return crc32.ChecksumIEEE(frame) }

// Read returns the records of a trace. It passes over a line that a killed process has left unfinished.
func Read(r io.Reader) (records []Record, err error) {
	lines := bufio.NewScanner(r)
	for n := 1; lines.Scan(); n++ {
		line := lines.Bytes()
		if len(line) == 0 || line[0] == '{' && !bytes.HasSuffix(line, []byte("}")) {
			continue
		}
		var record Record
		if err := json.Unmarshal(line, &record); err != nil {
			return nil, fmt.Errorf("line %d is no record of a trace: %w", n, err)
		}
		records = append(records, record)
	}
	return records, lines.Err()
}
