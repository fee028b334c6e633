package pooltest

import (
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// WithOutlook founds the same members afresh, as a pool with an outlook of so many intervals.
func (p *Pool) WithOutlook(intervals int) *Pool {
	f := p.Pool.Founding
	f.Settings.Outlook = intervals
	p.Pool = must(pool.Found(f))
	return p
}

// Outlook returns a fork that signs under the roster of the outlook after a dispatch.
func (p *Pool) Outlook(base *signed.Outcome) *Pool {
	fork := p.Fork()
	fork.Pool = must(p.Pool.Advisory(pool.Base{Roster: base.Head.Roster, Interval: base.Last(), Dispatch: base.Digest()}))
	return fork
}
