package sim

import (
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/limits"
)

// These tests are about what a fault adds to an interval, in simulated time.

// costs plays a pool with and without some faults, and demands that they add no
// more than so much to interval 2.
func costs(t *testing.T, replicas int, limit time.Duration, faults ...Fault) {
	t.Helper()
	s := audited(replicas, 2)
	s.Data = meshed(s.Regions)
	clean := play(t, s).Intervals[2].Took()
	s.Faults = faults
	lost := play(t, s, savedWithin(s.Settings.Deadline())).Intervals[2].Took() - clean
	if t.Logf("a clean interval takes %v, and this adds %v", clean, lost); lost > limit {
		t.Errorf("the faults %v cost %v, and %v should do", faults, lost, limit)
	}
}

func TestRegionsThatFallSilentTogetherCostOnePatience(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		cut := func(whom Target, message string, delay time.Duration) Fault {
			return Fault{At: Moment{Interval: 2, Message: message, Delay: delay}, Whom: whom, What: Cut(Both)}
		}
		const afterSealing = 30 * time.Millisecond
		for name, faults := range map[string][]Fault{
			"at an update":                    {cut(Agents(0), "Update", 0)},
			"at a certificate":                {cut(Agents(0), "Certificate", 0)},
			"at the final round":              {cut(Agents(0), "Final", 0)},
			"one has sealed, and one has not": {cut(Agents(0), "Final", 0), cut(Agents(1), "Final", afterSealing)},
			"and so does the leader":          {cut(Agents(0), "Final", 0), cut(Leader, "Final", afterSealing)},
		} {
			t.Run(name, func(t *testing.T) { costs(t, replicas, 5500*time.Millisecond, faults...) })
		}
	})
}

func TestLeaderThatCannotReachAQuorumSoonLosesItsTurn(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, way := range []Way{WithLeader, ToLeader, FromLeader} {
			for _, message := range []string{"Report", "Update", "Certificate", "Final", "Lock"} {
				t.Run(fmt.Sprint(way, " at ", message), func(t *testing.T) {
					costs(t, replicas, 3*time.Second, Fault{At: Moment{Interval: 2, Message: message}, Whom: Agents(0, 1, 2), What: Cut(way)})
				})
			}
		}
	})
}

// It is needed for its opening report, its answer to the last round and its share of the
// seal. It is waited for at no other step, and not even for the grace. Without bids, its
// region takes a second answer to converge.
func TestStragglerIsWaitedForThreeTimes(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		const late = 500 * time.Millisecond
		waits := 3 * late
		if *plainFlag {
			waits += late
		}
		costs(t, replicas, waits+limits.LongGrace/3, Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Agents(1), What: Slow(Outbound, late)})
	})
}

func TestShareThatIsLateOnSomeLinksCostsNoGrace(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, way := range []Way{ToLeader, ToWitnesses} {
			t.Run(string(way), func(t *testing.T) {
				costs(t, replicas, limits.LongGrace/3, Fault{At: atTheSeal, Whom: Agents(1), What: Slow(way, time.Second)})
			})
		}
	})
}

func TestBadLeaderCostsAViewChangeAndARound(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		const change = 400 * time.Millisecond
		for message, round := range map[string]workload.Round{"Update": 1, "Final": finalRound} {
			at := Moment{Interval: 2, Message: message}
			t.Run("a lie at "+message, func(t *testing.T) {
				costs(t, replicas, change, Fault{At: Moment{Interval: 1}, Whom: Leader, What: Drill(workload.Equivocate, 2, round, 1)})
			})
			t.Run("killed at "+message, func(t *testing.T) {
				costs(t, replicas, change, Fault{At: at, Whom: Leader, What: Crash(Killed, KeptDisk)})
			})
			t.Run("silent at "+message, func(t *testing.T) {
				costs(t, replicas, time.Second+change, Fault{At: at, Whom: Leader, What: Pause})
			})
		}
	})
}

// The rounds go on without it after 2.75 s, and the dispatch that it has not sealed is given up.
func TestRegionThatReturnsWithinItsPatienceIsInTheDispatch(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, message := range []string{"Update", "Certificate", "Final"} {
			for _, harm := range []Harm{Cut(Both), Pause} {
				t.Run(harm.name+" at "+message, func(t *testing.T) {
					f := Fault{At: Moment{Interval: 2, Message: message}, Whom: Agents(0), For: 3500 * time.Millisecond, What: harm}
					play(t, audited(replicas, 2, f), allSaved, savedWithin(5*time.Second))
				})
			}
		}
	})
}
