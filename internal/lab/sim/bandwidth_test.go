package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/limits"
)

// onThinLines is a pool of seven regions in which queues build in every round.
func onThinLines(replicas int, faults ...Fault) Scenario {
	s := audited(replicas, 3, faults...)
	s.Data, s.Bandwidth = meshed(s.Regions), Bandwidth{Agent: 20_000 * replicas, Replica: 300_000}
	return s
}

func TestLinesCarryNoMoreThanTheirBandwidth(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := onThinLines(3)
	s.Latency, s.Jitter = time.Microsecond, 0
	for _, s.Bandwidth = range []Bandwidth{{Agent: 30_000, Replica: 1e9}, {Agent: 1e9, Replica: 70_000}} {
		it := play(t, s, allSaved).Intervals[2]
		// Each byte between an agent and a replica passes a line of each, one way or the other.
		bothWays := 2 * min(s.Regions*s.Bandwidth.Agent, s.Replicas*s.Bandwidth.Replica)
		if least := time.Duration(it.Bytes) * time.Second / time.Duration(bothWays); it.Took() < least {
			t.Errorf("%d bytes passed in %v, and %+v needs %v for them", it.Bytes, it.Took(), s.Bandwidth, least)
		}
	}
}

// The victim's line is too thin for its share of the rounds, so the queues to it stay
// full. A witness must then cost the pool nothing, and a leader only the change of
// turns. The pool does wait for an agent, but only for its allowances: the allowed delay at the
// opening, the closing and the seal, and twice the patience beyond that.
func TestPartyOnAVeryThinLineMakesNobodyElseLate(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		r := play(t, onThinLines(replicas), allSaved)
		clean, timing := r.Intervals[2].Took(), limits.TimingOf(r.Pool.Current())
		for name, c := range map[string]struct {
			whom Target
			cost time.Duration
		}{
			"agent":   {Agents(1), 3*timing.AllowedDelay + 2*timing.Patience + clean},
			"witness": {Next(1), clean / 4},
			"leader":  {Leader, timing.Silence + timing.Objection + clean},
		} {
			for _, rate := range []int{300, 1000, 3000} {
				t.Run(fmt.Sprint(name, " at ", rate), func(t *testing.T) {
					s := onThinLines(replicas, Fault{At: Moment{Interval: 2}, Whom: c.whom, What: Throttle(rate)})
					r := play(t, s, namesNobody, savedWithin(s.Settings.Deadline()))
					for n := uint64(2); n <= s.Intervals; n++ {
						it := r.Intervals[n]
						if absent := it.Outcome.Head.Absent; len(absent) > 0 && (name != "agent" || !slices.Equal(absent, []int{2})) {
							t.Errorf("regions %v are absent from interval %d", absent, n)
						}
						if t.Logf("interval %d took %v, and %v without the fault", n, it.Took(), clean); it.Took() > clean+c.cost {
							t.Errorf("the fault should cost at most %v", c.cost)
						}
					}
					if r.Counts["frame replaced"] == 0 && r.Counts["outbox full"] == 0 {
						// An interval of three rounds can end before a frame waits behind one of its kind.
						s.Settings.MinRounds = 12
						r = play(t, s, namesNobody, savedWithin(s.Settings.Deadline()))
					}
					if r.Counts["frame replaced"] == 0 || r.Counts["outbox full"] > 0 {
						t.Errorf("queues should build, and stay bounded: %v", r.Counts)
					}
				})
			}
		}
	})
}
