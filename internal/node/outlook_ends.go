package node

import (
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// This file has what goes into an outlook and what comes out. The outlook's own goroutine calls each
// function, beside the party's loop, so none may touch what belongs to that loop.

// advisoryInputs are the region's data for an advisory interval, or nil if it sits that out.
func (n *agentNode) advisoryInputs(_ pool.Base, interval uint64) (data *grid.Region, dated uint64) {
	return n.inputs.Advisory(interval)
}

// advised takes an advisory outcome, with the region's own part. advisory is the pool that it verifies under.
func (n *agentNode) advised(base pool.Base, advisory *pool.Pool, d *message.Decision) {
	n.log.Debug("advised", "after", base.Interval, "interval", d.Latest.Last())
}

// advised takes each advisory outcome, whole and in order. It may be a refusal.
func (r *Replica) advised(base pool.Base, advisory *pool.Pool, o *signed.Outcome) {
	r.log.Debug("advised", "after", base.Interval, "interval", o.Last())
}
