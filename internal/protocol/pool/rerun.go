package pool

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/wire"
)

// RerunTerms say how a saved interval is solved again for a correction.
type RerunTerms struct {
	// Correction is its digest, which decides First and Absent.
	Correction Hash
	First      Base  // the dispatch that is corrected
	Absent     []int // the regions that the rerun holds
	// After is the binding dispatch in whose idle time the rerun is made. Each try has another.
	After Base
}

// Digest is the hash of the rerun's roster.
func (t *RerunTerms) Digest() Hash {
	return Digest("rerun", Fields(func(c *wire.Coder) {
		t.Correction.Code(c)
		t.After.Code(c)
	}))
}

// Rerun returns the pool as a rerun sees it: as if an amendment had come just before the corrected interval.
// Its roster has the equipment and the settings of that interval, but the keys of After, since older ones may have been stolen.
// No amendment, outlook or other try has its hash. The result must never be amended or stored.
//
// It leaves out exactly the regions that the terms do. So no fault and no leader can move a figure.
func (p *Pool) Rerun(t RerunTerms) (*Pool, error) {
	then, err := p.Roster(t.First.Roster)
	if err != nil {
		return nil, err
	}
	now, err := p.Roster(t.After.Roster)
	if err != nil {
		return nil, err
	}
	if err := CheckCorrectable(then, now, t.Absent); err != nil {
		return nil, err
	}
	if t.After.Interval < t.First.Interval {
		return nil, fmt.Errorf("interval %d cannot be solved again before it is saved", t.First.Interval)
	}
	second := p.fork(then, t.Digest(), t.First.Interval, now.Settings.IdleEnds(t.After.Interval+1))
	r := second.Current()
	r.second.reruns, r.second.absent, r.Settings.MaxAbsent = true, t.Absent, len(t.Absent)
	r.takeKeys(now)
	for i, binding := range second.rosters[:then.Version] {
		superseded := *binding
		superseded.second.supersededFrom, superseded.memos = t.First.Interval, r.memos // which recall no check from the binding run
		second.rosters[i] = &superseded
	}
	return second, nil
}

// CheckCorrectable says why a dispatch of one roster cannot be solved again under a later one, without some regions.
func CheckCorrectable(then, now *Roster, absent []int) error {
	switch {
	case then.IsPast():
		return fmt.Errorf("the interval is of format %d, whose rules no longer run", then.Format)
	case then.IsSecondRun() || now.IsSecondRun() || now.Version < then.Version:
		return fmt.Errorf("version %d of the pool cannot correct a dispatch of version %d", now.Version, then.Version)
	case len(absent) > len(then.Agents)-then.Quorum():
		return fmt.Errorf("without regions %v, no quorum is left to solve it", absent)
	case now.Settings.OnDemand():
		return errors.New("a correction is solved in the time before the next opening, so the pool needs a period")
	}
	for _, m := range then.Agents {
		if now.Member(m.Party) == nil && !slices.Contains(absent, m.Party.ID) {
			return fmt.Errorf("region %d bid in that interval, and has left the pool, so the correction must go without it", m.Party.ID)
		}
	}
	return nil
}

// takeKeys gives a new roster's members the keys that they have in another.
func (r *Roster) takeKeys(other *Roster) {
	r.FirstTurn, r.byLink, r.messageKeys = other.FirstTurn, map[Key]*Member{}, map[Key]bool{}
	r.Replicas, r.Agents = slices.Clone(r.Replicas), slices.Clone(r.Agents)
	for _, list := range [][]*Member{r.Replicas, r.Agents} {
		for i, m := range list {
			rekeyed := *m
			if since := other.Member(m.Party); since != nil {
				rekeyed.Keys = since.Keys
			}
			list[i], r.byLink[rekeyed.Keys.Link], r.messageKeys[rekeyed.Keys.Message] = &rekeyed, &rekeyed, true
		}
	}
}

// IsSupersededIn reports whether the roster is a binding one as a rerun sees it, and an interval is the rerun's or later.
// What the binding run has signed for those must not count there, or anyone could end a rerun by showing it the first dispatch.
func (r *Roster) IsSupersededIn(interval uint64) bool {
	return r.second.supersededFrom != 0 && interval >= r.second.supersededFrom
}

// IsRerun reports whether the roster is that of a rerun.
func (r *Roster) IsRerun() bool { return r.second.reruns }

// LeftOut are the regions that a rerun must leave out.
func (r *Roster) LeftOut() []int { return r.second.absent }
