package replica

import (
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Output is what one step asks of the node. Append and Repair, like Store, must
// be durable before anything is sent or served.
type Output struct {
	protocol.Output
	Append []protocol.Entry
	Repair []protocol.Entry
	Jobs   []protocol.Job
	Read   uint64 // reads with tickets up to this may be served

	interval uint64 // the open one, which an event is about unless it names another
}

func (out *Output) event(e protocol.Event) {
	if e.Interval == 0 {
		e.Interval = out.interval
	}
	out.Events = append(out.Events, e)
}

// reject notes something bad that proves nothing: it is counted and shown.
func (out *Output) reject(from pool.Party, err error) {
	if err != nil {
		out.event(protocol.Event{Kind: protocol.Rejected, Party: from, Detail: err.Error()})
	}
}
