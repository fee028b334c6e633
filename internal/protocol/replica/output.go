package replica

import (
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Output is what one step asks of the node. Append and Repair, like Store, must
// be durable before anything is sent or served.
type Output struct {
	machine.Output
	Append []machine.Entry
	Repair []machine.Entry
	Jobs   []machine.Job
	Read   uint64 // reads with tickets up to this may be served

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
