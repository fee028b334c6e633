package agent

import (
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/protocol/pool"
)

// An agent waits a round trip for each certificate, and works out its answer meanwhile. It does that on a fork of its
// optimiser, which only act takes up, and only for the very update that has been certified. Until then nothing that
// the agent signs, sends, stores or shows depends on the update. So a leader's lie can cost it only the work: one
// step for each report, of a small region, on a skeleton that has been certified or studied before.

// mostBusesAhead is the largest region that does so. A larger one's step, on a slice that no witness has checked, could make it late.
const mostBusesAhead = 2000

// A forethought is a step that a fork of the optimiser has taken. It is dropped whenever the optimiser itself moves.
type forethought struct {
	header    pool.Hash
	optimiser *region.Region
	values    *model.Report // nil if the step failed
}

// awaited returns an update that the agent has signed and may think ahead about, or nil, and the round that it is based on.
func (a *Agent) awaited() (d *delivery, base uint64) {
	it := a.interval
	if it == nil || it.forethought != nil || len(it.inputs.Buses) > mostBusesAhead {
		return nil, 0
	}
	d = a.inbox.find(a.inbox.lastShown)
	if d == nil || d.update == nil || d.share == nil || !d.share.Signed || !a.signer.Fresh(&d.header) {
		return nil, 0
	}
	basedOn := it.findSent(d.update.BasedOn)
	if basedOn == nil || d.update.Slice.Disclose || !a.region.survey.trusts(d.skeleton) {
		return nil, 0
	}
	return d, basedOn.round
}

// thinkAhead leaves a step that has an answer to send alone.
func (a *Agent) thinkAhead() {
	d, base := a.awaited()
	if d == nil || a.line.answered {
		return
	}
	f := &forethought{header: d.digest, optimiser: a.region.optimiser.Fork()}
	a.interval.forethought = f
	defer func() { _ = recover() }() // one party has chosen that slice
	f.optimiser.Survey(factor(d.skeleton))
	f.values, _ = f.optimiser.Step(d.header.Round, base, &d.update.Slice)
}

// stepOn has the optimiser take a certified update.
func (a *Agent) stepOn(d *delivery, base uint64) (*model.Report, error) {
	r, f := a.region, a.interval.forethought
	a.interval.forethought = nil
	skeleton := r.survey.use(d.skeleton)
	if f != nil && f.header == d.digest && f.values != nil {
		r.optimiser = f.optimiser
		return f.values, nil
	}
	r.optimiser.Survey(skeleton)
	return r.optimiser.Step(d.header.Round, base, &d.update.Slice)
}
