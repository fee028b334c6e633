package referee

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/offline/solve"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

// progress checks promise 8, while the faults last. It asks two things.
//
// The pool never halts: whenever enough voters have been correct for the length of
// a deadline, an open interval has been committed.
//
// And an interval is saved by its deadline if it is feasible, and its faults
// leave enough voters and enough time. Penalty prices make nearly every interval
// feasible. The referee works out both for itself, and never reads the reason that
// a refusal gives.
type progress struct {
	judged      uint64        // the newest interval whose fate has been judged
	committedAt time.Duration // of the newest outcome
}

func (c *progress) check(f *facts, observation any) error {
	if o := f.news.outcome; o != nil {
		defer func() { c.committedAt = f.now }()
		f.anchorByNow()
		for c.judged < o.Last() {
			if c.judged++; !o.Saved() {
				if err := c.checkMissed(f, f.roster(o.Refusal.Roster), c.judged, fmt.Sprintf("refused (%s)", o.Refusal.Reason)); err != nil {
					return err
				}
			}
		}
		return nil
	}
	interval := f.committed + 1
	opened, open := f.opened[interval]
	timing := limits.TimingOf(f.Pool().Current())
	if _, waited := observation.(Waited); !waited || !open || f.now <= opened+timing.Deadline {
		return nil
	}
	if c.judged < interval {
		c.judged = interval
		if err := c.checkMissed(f, f.Pool().Current(), interval, "not committed by its deadline"); err != nil {
			return err
		}
	}
	// Each faulty replica may have the lead when it is time to refuse.
	limit := timing.Deadline
	limit += time.Duration(f.count(f.Pool().Current().Replicas, f.hinderedSince(f.now-limit))) * (timing.Objection + timing.Silence)
	if since := f.now - limit; since > max(opened, c.committedAt) && f.canCommit(since-aftermath, f.spells) {
		return fmt.Errorf("interval %d is not committed, although enough voters have been correct for %v", interval, limit)
	}
	// In a star the spokes must first find a detour to each other.
	limit += timing.Deadline
	if since := f.now - limit; since > max(opened, c.committedAt) && f.canCommit(since-aftermath, f.apart) {
		return fmt.Errorf("interval %d is not committed, although one replica has reached all the others for %v", interval, limit)
	}
	return nil
}

// checkMissed looks for a reason why an interval was not saved in time. Whether it is
// feasible depends on the market of the roster that it was tried under.
func (c *progress) checkMissed(f *facts, tried *pool.Roster, interval uint64, fate string) error {
	opened, open := f.opened[interval]
	if !open {
		return nil // only clocks that are wrong can bring this about, and their parties are not correct
	}
	faulty := f.faulty(interval)
	for _, m := range f.Pool().Current().Replicas {
		faulty[m.Party] = faulty[m.Party] || f.forgotSince(m.Party, opened-aftermath)
	}
	doubtful := f.regionsStruck(faulty)
	// A wrong clock excuses nothing, unless it makes the faulty parties more than is assumed.
	unable := f.those(func(p pool.Party) bool { return faulty[p] || f.outOfTime(p, interval) })
	if !f.Owed && (!f.canSave(unable) || c.timeNeeded(f, interval, faulty, doubtful) > limits.TimingOf(f.Pool().Current()).GiveUp) {
		return nil
	}
	if !c.feasible(f, tried, interval, nil, doubtful) {
		if !f.Owed || f.committed >= interval {
			return nil
		}
		return fmt.Errorf("interval %d is %s", interval, fate)
	}
	return fmt.Errorf("interval %d is feasible and its faults are tolerable, but it is %s", interval, fate)
}

// feasible reports whether there is a dispatch without the absent regions, whichever
// of the doubtful ones are absent too, and whether the pool may leave them all out.
func (c *progress) feasible(f *facts, roster *pool.Roster, interval uint64, absent, doubtful []int) bool {
	if len(doubtful) > 0 {
		inForce, _ := f.history[interval-1].InForce()
		return len(absent) < roster.Settings.MaxAbsent && (inForce > 0 || !roster.Settings.BeginTogether) &&
			c.feasible(f, roster, interval, append(slices.Clone(absent), doubtful[0]), doubtful[1:]) && c.feasible(f, roster, interval, absent, doubtful[1:])
	}
	regions, held := f.regions(roster, interval), f.heldAt(roster, interval, absent)
	if slices.ContainsFunc(absent, func(region int) bool { return held[region] == nil && lacksStandIn(roster, regions, region) }) {
		return false
	}
	if hardLimits(roster) == [4]bool{} { // even a held exchange gives way
		return true
	}
	for _, region := range absent {
		index, _ := roster.Index(region)
		regions[index] = f.undispatched(roster, regions[index])
		if p := held[region]; p != nil {
			regions[index] = hold(f.lastSigned(roster, interval, p.Covered, region), roster, p)
		}
	}
	regions = connected(regions)
	for _, r := range regions {
		r.Contingencies = roster.Settings.Market.Contingencies
	}
	return gridtest.Feasible(regions)
}

// timeNeeded is the most that an interval can take, given its faults.
func (c *progress) timeNeeded(f *facts, interval uint64, faulty map[pool.Party]bool, doubtful []int) time.Duration {
	roster, opened := f.Pool().Current(), f.opened[interval]
	timing := limits.TimingOf(roster)
	cold := new(solve.Pool).Interval(context.Background(), f.regions(roster, interval), solve.Options{Method: roster.Settings.Optimiser()})
	rounds := max(cold.Rounds, int(roster.Settings.MinRounds))
	solving := time.Duration(rounds+3) * f.RoundTime

	// Brief faults that begin together cost their time once. Each may also start
	// the rounds over, and pass the lead to a faulty replica once more.
	episodes := map[time.Duration]time.Duration{}
	for party, spells := range f.spells {
		for _, s := range f.within(spells, opened-aftermath) {
			if !faulty[party] {
				episodes[s.from] = max(episodes[s.from], s.to-s.from)
			}
		}
	}
	badTurns := time.Duration(f.count(roster.Replicas, faulty)) * timing.Turn
	// An interval that had no dispatch until the market changed counts its time from then.
	since := c.committedAt
	if f.marketAt > opened && !c.feasible(f, f.beforeMarket, interval, nil, doubtful) {
		since = max(since, f.marketAt)
	}
	needed := max(since-opened, 0) + solving + badTurns
	for length := range maps.Values(episodes) {
		needed += length + timing.Silence + aftermath + solving + badTurns
	}
	// An agent may be late for twice the patience, and the rounds then start over without it.
	return needed + time.Duration(f.count(roster.Agents, faulty)+f.count(roster.Standbys, faulty))*(2*timing.Patience+solving)
}
