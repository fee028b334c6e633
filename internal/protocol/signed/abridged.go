package signed

import (
	"fmt"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/bounds"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

// CheckRelayed holds a report that a replica passes on to the limit on its own agent's frames.
func CheckRelayed(r *pool.Roster, rep *Report) error {
	most := limits.OwnCeiling(&r.Extents, rep.Region)
	if !rep.Cost().Within(limits.Limit{Bytes: most, Memory: limits.MemoryPerByte * most}) {
		return fmt.Errorf("it passes on a report that region %d could not have sent", rep.Region)
	}
	return nil
}

// Abridged reports whether the report has come without what it repeats of an earlier one. The
// signature covers the whole, so nothing can be checked until it is Restored.
func (rep *Report) Abridged() bool { return rep.Values.Abridgement() != nil }

// Restored makes an abridged report whole, given the one that it adds to, and holds it to the
// bounds and the size that it would have had to keep if it had been sent whole.
func (rep *Report) Restored(p *pool.Pool, r *pool.Roster, earlier *Report) (*Report, error) {
	if done := rep.restored; done.whole != nil && done.from == (origin{p, r, earlier}) {
		return done.whole, nil
	}
	values, err := rep.Values.RestoredWithin(&earlier.Values, limits.MemoryPerByte*limits.OwnCeiling(&r.Extents, rep.Region))
	if err != nil {
		return nil, err
	}
	whole := rep.WithValues(values)
	return whole, dense.CheckTogether(whole.passNs(),
		func() error { return bounds.Check(p, whole) },
		func() error { return CheckRelayed(r, whole) })
}

// A restoration is a report that Restored has made, and what from.
type restoration struct {
	whole *Report
	from  origin
}

type origin struct {
	pool    *pool.Pool
	roster  *pool.Roster
	earlier *Report
}

// PrepareAbridged is Restored and then Prepare, with the report that this one is expected to add to. It too remembers only success.
func (rep *Report) PrepareAbridged(p *pool.Pool, t Topology, earlier *Report) {
	if rep.Values.Abridgement().Since != earlier.Round {
		return
	}
	if whole, err := rep.Restored(p, p.Current(), earlier); err == nil {
		whole.Prepare(p, t)
		rep.restored = restoration{whole, origin{p, p.Current(), earlier}}
	}
}

// WithValues returns a copy of the report with its values abridged or restored.
func (rep *Report) WithValues(values *model.Report) *Report {
	other := *rep
	other.Values, other.verified, other.bounded, other.prepared = *values, pool.Hash{}, nil, preparation{}
	other.restored = restoration{}
	if mark := values.Abridgement(); mark != nil {
		mark.Whole = rep.Digest()
	}
	return &other
}
