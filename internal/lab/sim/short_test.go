package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// countingCopies counts the final rounds' frames of interval 2, by their kind and sender.
func countingCopies(s *Scenario) map[string]map[pool.Party]int {
	counts := map[string]map[pool.Party]int{"Final": {}, "Round": {}, "ShortRound": {}}
	s.Tap = func(from, _ pool.Party, frame []byte) {
		if h, ok := message.PeekHeader(frame); ok && h.Final && h.Interval == 2 && counts[message.PeekName(frame)] != nil {
			counts[message.PeekName(frame)][from]++
		}
	}
	return counts
}

func TestEachReplicaMakesTheDispatchAndSendsItsShare(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, absent := range []bool{false, true} {
		t.Run(fmt.Sprint("a region is absent: ", absent), func(t *testing.T) {
			t.Parallel()
			s := Calm(1)
			s.Regions, s.Intervals, s.Prompt = 9, 2, true
			present := s.Regions
			if absent {
				s.Faults, present = []Fault{{At: Moment{Interval: 2}, Whom: Agents(4), For: time.Minute, What: Cut(Both)}}, present-1
			}
			counts := countingCopies(&s)
			if o := play(t, s, namesNobody).Intervals[2].Outcome; !o.Saved() || len(o.Head.Absent) != s.Regions-present {
				t.Fatalf("the outcome is %+v", o)
			}
			if len(counts["Round"]) > 0 {
				t.Errorf("the whole dispatch was sent: %v", counts)
			}
			total := 0
			for _, copies := range counts["Final"] {
				total += copies
			}
			if total != present || len(counts["Final"]) != s.Replicas {
				t.Errorf("%d agents were sent these copies: %v", present, counts["Final"])
			}
		})
	}
}

func TestLieBehindAShortHeaderIsNeverSaved(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for name, c := range map[string]struct {
		harm  Harm
		named bool
	}{
		"to all, and shown":  {ShortLie(true, true), true},
		"to all, and hidden": {ShortLie(true, false), false},
		"to its own share":   {ShortLie(false, false), true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := punctual(byLeader(finalRound, c.harm))
			counts := countingCopies(&s)
			r := play(t, s, allSaved, sparesTheHonest)
			if c.named {
				namesTheLeader(t, r)
			}
			if len(counts["ShortRound"]) < 2 {
				t.Errorf("the liar and its successor did not both send a short header: %v", counts)
			}
		})
	}
}

func TestAbuseOfTheSharingOutCostsAMomentAndNoRegion(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	clean := play(t, punctual()).Intervals[2].Took()
	check := func(t *testing.T, f Fault) {
		t.Parallel()
		took := play(t, punctual(f), allSaved, sparesTheHonest).Intervals[2].Took()
		if took > clean+400*time.Millisecond {
			t.Errorf("the interval took %v of simulated time, and %v without that", took, clean)
		}
	}
	for _, harm := range Misdirectors {
		t.Run(harm.name, func(t *testing.T) { check(t, byLeader(finalRound, harm)) })
	}
	for _, harm := range Shirkers {
		t.Run(harm.name, func(t *testing.T) { check(t, Fault{At: Moment{Interval: 2}, Whom: Next(1), What: harm}) })
	}
}

func TestLiesAboutTheShortHeaderBreakNoPromiseUnderMixedFaults(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	harms := slices.Concat(Misdirectors, Shirkers, []Harm{ShortLie(true, true), ShortLie(true, false), ShortLie(false, false)})
	campaign(t, longtest.Choose[uint64](3, 18), func(seed uint64) Scenario {
		s, harm := Mixed(seed), harms[seed%uint64(len(harms))]
		s.Faults = append(s.Faults, Fault{At: Moment{Interval: 1, Message: "Round", Round: finalRound}, Whom: Next(int(seed / 9 % 2)), What: harm})
		if seed%2 == 1 {
			s = Secured(s)
		}
		return s
	}, nil)
}
