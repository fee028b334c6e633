package pool

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A second run uses the idle time after a dispatch: it is an outlook, or the rerun for a correction. It has a roster
// of its own, so that nothing which is signed in it counts anywhere else. Under that roster:
//
//   - Each interval opens as soon as the last has its outcome.
//   - A region has one voice, with its whole key, though it may have two copies.

// A secondRun is what such a roster has besides.
type secondRun struct {
	ends   time.Time
	reruns bool
	absent []int // from the dispatch that it reruns
	// supersededFrom is for a binding roster in a rerun's pool: the first interval for which it counts no more.
	supersededFrom uint64
}

// fork returns the pool as it was up to a roster, and then a second run's. The caller may still change that one.
func (p *Pool) fork(binding *Roster, hash Hash, firstInterval uint64, ends time.Time) *Pool {
	r := *binding
	r.Version, r.Hash, r.FirstInterval, r.second = binding.Version+1, hash, firstInterval, secondRun{ends: ends}
	r.Settings.secondRun, r.Settings.MinRounds = true, 0
	r.Standbys, r.standbys, r.byLink = nil, nil, maps.Clone(r.byLink)
	maps.DeleteFunc(r.byLink, func(_ Key, m *Member) bool { return m.Party.IsStandby() })
	r.memos, r.next, r.derived = new(atomic.Pointer[memos]), newMemo[*Roster](2), new(sync.Map)
	r.memos.Store(newMemos(len(r.Agents) + len(r.Replicas)))
	return &Pool{
		Format: r.Format, Founding: p.Founding, Amendments: slices.Clip(p.Amendments[:binding.Version-1]),
		rosters: append(slices.Clip(p.rosters[:binding.Version]), &r),
	}
}

// IsSecondRun reports whether the roster is that of an outlook or a rerun.
func (r *Roster) IsSecondRun() bool { return r.Settings.secondRun }

// Ends is when all work under a second run's roster must be over.
func (r *Roster) Ends() time.Time { return r.second.ends }

// quietShare is the part of each period, before the opening, that is kept free of second runs. In five minutes that is
// 30 s, in which the slowest line drains all that a link can have in flight.
const quietShare = 10

// IdleEnds is when the idle time before an interval is over.
func (s Settings) IdleEnds(interval uint64) time.Time {
	return s.Opening(interval).Add(-time.Duration(s.PeriodMs) * time.Millisecond / quietShare)
}
