package replica

import (
	"errors"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
)

// ErrAgentsUnheard is the answer to a read that is [Output.Unvouched].
var ErrAgentsUnheard = errors.New("too few agents have been heard since the replicas started, and only they can show that the disks are not old")

// ErrRefusing is the answer to a read that is [Output.Noticed].
var ErrRefusing = errors.New("a refusal is waiting for the agents' confirmations, and the notice stands for it")

// Output is what one step asks of the node. Append and Repair, like Store, must
// be durable before anything is sent or served.
type Output struct {
	machine.Output
	Append []machine.Entry
	Newest *machine.Record // the last in Append, which must not be modified
	Repair []machine.Entry
	Jobs   []machine.Job
	Read   uint64 // reads with tickets up to this may be served
	// Unvouched is a ticket up to which reads have passed the replicas' probe, but too few agents have been heard to say what is newest.
	Unvouched uint64
	// Noticed is one up to which reads may say what is in force, but not where history ends: the notice's refusal may be committed already.
	Noticed uint64

	interval uint64 // the open one, which an event is about unless it names another
}

func (out *Output) event(e machine.Event) {
	if e.Interval == 0 {
		e.Interval = out.interval
	}
	out.Events = append(out.Events, e)
}

// reject notes something bad that proves nothing: it is counted and shown.
func (out *Output) reject(from pool.Party, err error) {
	if err != nil {
		out.event(machine.Event{Kind: machine.Rejected, Party: from, Detail: err.Error()})
	}
}
