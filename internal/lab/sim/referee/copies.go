package referee

import (
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A fault of one copy of an agent costs the pool that copy's half. This file says when it excuses the region too.

// isPaired reports whether a region's standby has voted since the last interval that was committed.
func (f *facts) isPaired(r *pool.Roster, region pool.Party) bool {
	return f.isSeated(r, region, max(f.committed, 1))
}

// halvesIn counts the votes of some copies, and those of the dishonest regions.
func (f *facts) halvesIn(r *pool.Roster, copies map[pool.Party]bool) (halves int) {
	for _, m := range r.Agents {
		first, standby := copies[m.Party], copies[pool.Standby(m.Party.ID)]
		switch {
		case !f.honest(m.Party), first && (standby || !f.isPaired(r, m.Party)):
			halves += 2
		case first, standby:
			halves++
		}
	}
	return halves
}

// strikes reports whether the faults of some copies may keep a region from bidding. Beside a sound copy, those of a
// follower may not, nor those of a speaker that was only gone. One that is slow, or half cut off, may keep the role.
func (f *facts) strikes(faulty map[pool.Party]bool, region pool.Party) bool {
	standby, since := pool.Standby(region.ID), f.opened[f.committed]-aftermath
	if !f.isPaired(f.Pool().Current(), region) {
		return faulty[region] || faulty[standby]
	}
	return faulty[region] && !f.isCoveredBy(region, standby, since) || faulty[standby] && !f.isCoveredBy(standby, region, since)
}

func (f *facts) isCoveredBy(faulty, other pool.Party, since time.Duration) bool {
	has := func(spells map[pool.Party][]spell, p pool.Party) bool { return len(f.within(spells[p], since)) > 0 }
	if has(f.spells, other) || has(f.forgot, other) {
		return false
	}
	timing := limits.TimingOf(f.Pool().Current())
	movesInTime := timing.Patience >= 3*timing.Takeover() // a short deadline leaves the other copy no time to bid
	return !has(f.speaks, faulty) || movesInTime && !has(f.ailing, faulty)
}

// regionsStruck lists those regions, and the dishonest ones.
func (f *facts) regionsStruck(faulty map[pool.Party]bool) (regions []int) {
	for _, m := range f.Pool().Current().Agents {
		if !f.honest(m.Party) || f.strikes(faulty, m.Party) {
			regions = append(regions, m.Party.ID)
		}
	}
	return regions
}
