package dispatch

import (
	"sync"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/pool"
)

// An Absentee is an absent region's stand-in, and the work on it that no dispatch changes: opening it, and measuring it against
// one skeleton. That is most of an audit. The agents of one process may share it.
type Absentee struct {
	Digest pool.Hash // of the stand-in

	region   int
	standIn  model.Frozen
	roster   *pool.Roster
	skeleton *contingency.Skeleton // nil in a pool without contingencies

	mu      sync.Mutex
	open    *model.StandIn
	measure contingency.PatchStep
	patch   *contingency.Shelved
	err     error
}

// NewAbsentee takes a stand-in whose digest the caller has compared.
func NewAbsentee(r *pool.Roster, region int, digest pool.Hash, standIn model.Frozen, skeleton *contingency.Skeleton) *Absentee {
	return &Absentee{Digest: digest, region: region, standIn: standIn, roster: r, skeleton: skeleton}
}

// StandIn has the factors of its network, as far as Study has come. It must not be modified.
func (x *Absentee) StandIn() model.Frozen { return x.standIn }

// Study does as much of the work as a budget pays for, and reports whether that is over.
func (x *Absentee) Study(budget *contingency.Budget) (over bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.open == nil && x.err == nil {
		if *budget <= 0 || !x.studyNetwork(budget) {
			return false
		}
		x.open, x.err = OpenStandIn(x.roster, x.region, &x.standIn)
	}
	if x.skeleton == nil || x.err != nil {
		return true
	}
	if x.patch != nil {
		return x.patch.Survey(budget)
	}
	if x.measure == nil {
		x.measure, x.err = check.PatchSteps(x.open, x.skeleton, x.roster.Settings.Market.Contingencies, x.open.View(true))
		if x.err != nil {
			return true
		}
	}
	patch := x.measure(budget)
	if patch == nil {
		return false
	}
	x.patch = patch.Shelve()
	return x.patch.Survey(budget)
}

// studyNetwork reports whether little is left of the work of opening the stand-in.
func (x *Absentee) studyNetwork(budget *contingency.Budget) bool {
	s := &x.standIn
	if s.Wiring == nil {
		return true
	}
	study, err := interior.Study(s.Wiring, s.Equivalent.Region, s.Equivalent.Ties)
	return err != nil || study.Step(budget) // opening it will give that error
}

// OpenBrief is that of a Neighbourhood which has taken the region's reply. Study must be over. skeleton is the digest of its skeleton.
func (x *Absentee) OpenBrief(v Neighbourhood, head *Head, skeleton pool.Hash, b *contingency.Brief) (*contingency.Audit, error) {
	if x.err != nil {
		return nil, x.err
	}
	own := &v[x.region].Boundary
	s := interior.Rescheduled(x.open, own.Ruling).Cut(own.Cuts) // which changes no line, and so not the patch
	return v.OpenBrief(x.roster, head, x.region, s, skeleton, x.patch.Patch(), b)
}
