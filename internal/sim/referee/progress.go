package referee

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/grid/gridtest"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/solve"
)

// progress checks promise 8, while the faults last. It asks two things.
//
// The pool never halts: whenever enough voters have been sound for the length of
// a deadline, an open interval has been settled.
//
// And an interval is saved by its deadline if it is feasible, and its faults
// leave enough voters and enough time. The referee works out both for itself,
// and never reads the reason that a refusal gives.
type progress struct {
	judged    uint64        // the newest interval whose fate has been judged
	settledAt time.Duration // of the newest outcome
}

func (c *progress) check(f *facts, observation any) error {
	if o := f.news.outcome; o != nil {
		defer func() { c.settledAt = f.now }()
		for c.judged < o.Last() {
			if c.judged++; !o.Saved() {
				if err := c.checkMissed(f, c.judged, fmt.Sprintf("refused (%s)", o.Refusal.Reason)); err != nil {
					return err
				}
			}
		}
		return nil
	}
	interval := f.settled + 1
	opened, open := f.opened[interval]
	timing := protocol.TimingOf(f.Pool().Current())
	if _, waited := observation.(Waited); !waited || !open || f.now <= opened+timing.Deadline {
		return nil
	}
	if c.judged < interval {
		c.judged = interval
		if err := c.checkMissed(f, interval, "not settled by its deadline"); err != nil {
			return err
		}
	}
	// Each faulty replica may have the lead when it is time to refuse.
	limit := timing.Deadline
	limit += time.Duration(f.count(f.Pool().Current().Replicas, f.hinderedSince(f.now-limit))) * (timing.Objection + timing.Silence)
	if since := f.now - limit; since > max(opened, c.settledAt) && f.canSettle(f.hinderedSince(since-aftermath)) {
		return fmt.Errorf("interval %d is not settled, although enough voters have been sound for %v", interval, limit)
	}
	return nil
}

// checkMissed looks for a reason why an interval was not saved in time.
func (c *progress) checkMissed(f *facts, interval uint64, fate string) error {
	opened, open := f.opened[interval]
	if !open {
		return nil // only clocks that are wrong can bring this about, and their parties are not sound
	}
	faulty := f.faulty(interval)
	for _, m := range f.Pool().Current().Replicas {
		faulty[m.Party] = faulty[m.Party] || f.forgotSince(m.Party, opened-aftermath)
	}
	if !f.Owed && (!f.canSave(faulty) || c.timeNeeded(f, interval, faulty) > protocol.TimingOf(f.Pool().Current()).GiveUp) {
		return nil
	}
	var doubtful []int
	for i, m := range f.Pool().Current().Agents {
		if faulty[m.Party] || !f.honest(m.Party) {
			doubtful = append(doubtful, i)
		}
	}
	if !feasible(f, interval, f.Data(interval), doubtful, f.Pool().Current().Settings.MaxAbsent) {
		if !f.Owed || f.settled >= interval {
			return nil
		}
		return fmt.Errorf("interval %d is %s", interval, fate)
	}
	return fmt.Errorf("interval %d is feasible and its faults are tolerable, but it is %s", interval, fate)
}

// feasible reports whether there is a dispatch whichever of the doubtful regions
// are held at their last outputs, and whether the pool may hold them all.
func feasible(f *facts, interval uint64, regions []*grid.Region, doubtful []int, maxAbsent int) bool {
	if len(doubtful) == 0 {
		return gridtest.Feasible(regions)
	}
	_, inForce := f.history[interval-1].InForce()
	last, i := f.partsOf(inForce), doubtful[0]
	if last == nil || maxAbsent == 0 {
		return false
	}
	held := slices.Clone(regions)
	held[i] = hold(f, &last[i], i)
	return feasible(f, interval, held, doubtful[1:], maxAbsent-1) && feasible(f, interval, regions, doubtful[1:], maxAbsent)
}

// timeNeeded is the most that an interval can take, given its faults.
func (c *progress) timeNeeded(f *facts, interval uint64, faulty map[pool.Party]bool) time.Duration {
	roster, opened := f.Pool().Current(), f.opened[interval]
	timing := protocol.TimingOf(roster)
	rounds := max(new(solve.Pool).Interval(context.Background(), f.Data(interval), solve.Options{}).Rounds, int(roster.Settings.MinRounds))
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
	needed := max(c.settledAt-opened, 0) + solving + badTurns
	for length := range maps.Values(episodes) {
		needed += length + timing.Silence + aftermath + solving + badTurns
	}
	// An agent may be late for twice the patience, and the rounds then start over without it.
	return needed + time.Duration(f.count(roster.Agents, faulty))*(2*timing.Patience+solving)
}
