package sim

import (
	"cmp"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// watching shows every packet of the second interval, with that interval's age.
func watching(see func(age time.Duration, p packet)) Fault {
	return Fault{At: Moment{Interval: 2}, Whom: Replicas(1), What: Harm{"is watched", func(w *world, _ *node) func() {
		opened := w.now
		return w.hatch(func(p packet) []packet {
			see(w.now-opened, p)
			return []packet{p}
		})
	}}}
}

// The agents' answers come one after another, as they do when all share a processor. Nothing is lost.
func TestAPoolThatIsMerelySlowIsSentNoRoundTwice(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	type copyOf struct {
		to    pool.Party
		round uint64
	}
	copies := map[copyOf]int{}
	s := inRing(3, watching(func(_ time.Duration, p packet) {
		if u, ok := p.Message.(*signed.Update); ok && u.Header.Interval == 2 {
			copies[copyOf{p.To, u.Header.Round}]++
		}
	}))
	s.Regions, s.Data = 18, meshed(18)
	for index := range s.Regions {
		s.Faults = append(s.Faults, from2(index, Slow(Outbound, time.Duration(index)*55*time.Millisecond)))
	}
	play(t, s, allSaved)
	for c, count := range copies {
		if count > 1 {
			t.Errorf("%v is sent round %d %d times", c.to, c.round, count)
		}
	}
	if len(copies) < s.Regions {
		t.Errorf("only %d updates were seen", len(copies))
	}
}

// vouchesAtOnce has a witness vouch for a dispatch as soon as any agent is sent it.
var vouchesAtOnce = Harm{"vouches for every dispatch at once", func(w *world, n *node) func() {
	w.corrupt(n.party)
	return w.hatch(func(p packet) []packet {
		if f, ok := p.Message.(*message.Final); ok {
			return []packet{p, {From: n.party, To: p.To, Message: &message.Vouch{Header: f.Header.Digest()}}}
		}
		return []packet{p}
	})
}}

// A timeline has the ages at which an interval has its last update, its first share of a seal, and its first signature for a dispatch.
type timeline struct {
	opened                    time.Duration // since interval 2 did
	lastUpdate, seal, signing time.Duration
}

// withoutARegion plays intervals 2 and 3, beside a witness that vouches for anything.
func withoutARegion(t *testing.T, replicas int) (seen [4]timeline, timing limits.Timing) {
	s := inRing(replicas, from2(0, Cut(Both)), Fault{At: Moment{Interval: 2}, Whom: Witness, What: vouchesAtOnce}, watching(func(now time.Duration, p packet) {
		switch m := p.Message.(type) {
		case *signed.Report:
			if m.Interval == 3 {
				seen[3].opened = cmp.Or(seen[3].opened, now)
			}
		case *signed.Update:
			it := &seen[m.Header.Interval]
			it.lastUpdate = now - it.opened
		case *message.Share:
			it := &seen[m.Header.Interval]
			if m.Sealed {
				it.seal = cmp.Or(it.seal, now-it.opened)
			}
			if m.Header.Final && m.Signed {
				it.signing = cmp.Or(it.signing, now-it.opened)
			}
		}
	}))
	s.Intervals = 3
	r := play(t, s, onlyAbsent(2, 0), onlyAbsent(3, 0))
	if r.Counts[string(machine.Slow)] > 0 {
		t.Error("the wait is taken for a long solve")
	}
	return seen, limits.TimingOf(r.Pool.Current())
}

func TestADispatchIsMadeWhileASilentRegionIsWaitedForButNoAgentSignsIt(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		seen, timing := withoutARegion(t, replicas)
		first, next := seen[2], seen[3]
		if first.signing < timing.Patience || next.signing < timing.AwayWait() {
			t.Errorf("dispatches without the region are signed after %v and %v, and a lying witness could have them saved", first.signing, next.signing)
		}
		if first.seal < timing.Patience {
			t.Errorf("its stand-in is audited after %v, though it may yet return", first.seal)
		}
		if (first.lastUpdate > timing.Patience || next.seal > timing.AwayWait()) && !*plainFlag {
			t.Errorf("the last round is begun after %v, and the next interval's seal after %v, when the waits are over", first.lastUpdate, next.seal)
		}
	})
}

// Each return makes the dispatch useless, and agents have time for only so many.
func TestRegionsThatReturnOneByOneDrawOneEarlyDispatch(t *testing.T) {
	t.Parallel()
	dispatches := map[uint64]bool{}
	faults := []Fault{watching(func(_ time.Duration, p packet) {
		if f, ok := p.Message.(*message.Final); ok && f.Header.Interval == 2 {
			dispatches[f.Header.Round] = true
		}
	})}
	for i, away := range []time.Duration{3200 * time.Millisecond, 4500 * time.Millisecond} {
		faults = append(faults, Fault{At: Moment{Interval: 2}, Whom: Agents(i), For: away, What: Cut(Both)})
	}
	if r := play(t, inRing(3, faults...), onlyAbsent(2)); len(dispatches) > 2 || r.Intervals[2].Turns > 0 {
		t.Errorf("it took %d dispatches and %d changes of leader", len(dispatches), r.Intervals[2].Turns)
	}
}

func TestARegionsReturnCostsNoLeaderItsTurnWheneverItComes(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		ring := inRing(replicas)
		calm := play(t, ring).Intervals[2].Took()
		longest := limits.PatienceOf(ring.Settings) - limits.NudgeAfter(ring.Regions) // it is heard only at its next heartbeat
		for _, at := range []string{"", "Share"} {
			for away := 2500 * time.Millisecond; away < longest; away += 170 * time.Millisecond {
				s := inRing(replicas, Fault{At: Moment{Interval: 2, Message: at}, Whom: Agents(0), For: away, What: Cut(Both)})
				if it := play(t, s, allSaved).Intervals[2]; it.Turns > 0 || it.Took() > away+calm+time.Second {
					t.Errorf("cut off at %q for %v, it costs %v and %d changes of leader", at, away, it.Took(), it.Turns)
				}
			}
		}
	})
}

func TestARegionThatReturnsAfterTheRoundsHaveGoneAheadIsInTheDispatch(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, at := range []string{"", "Update"} {
		for _, away := range []time.Duration{2550 * time.Millisecond, 2700 * time.Millisecond, 3500 * time.Millisecond, 4500 * time.Millisecond} {
			s := inRing(3, Fault{At: Moment{Interval: 2, Message: at}, Whom: Agents(0), For: away, What: Cut(Both)})
			if r := play(t, s, onlyAbsent(2)); r.Counts[string(machine.Disclosed)] > 0 {
				t.Errorf("cut off at %q for %v, it has every region disclose its data", at, away)
			}
		}
	}
}
