package sim

import (
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// These tests are about a pool that is slow although nobody is at fault.

// longJobAt makes the jobs long that some replicas start within so long of a moment.
func longJobAt(at Moment, whom Target, window, each time.Duration) Fault {
	return Fault{At: at, Whom: whom, For: window, What: LongJobs(each)}
}

func TestLeaderKeepsItsTurnHoweverItsLongSolveIsTimed(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		const solve = 5 * time.Second
		certified := Moment{Interval: 2, Message: "Certificate"}
		answered := certified
		answered.Delay = 1200 * time.Millisecond
		for name, faults := range map[string][]Fault{
			// A witness that tried the solve before the answers came would find it short.
			"after slow answers": {
				{At: certified, Whom: Agents(0, 1, 2, 3, 4, 5, 6), For: 100 * time.Millisecond, What: Slow(Outbound, 1300*time.Millisecond)},
				longJobAt(answered, AllReplicas, 3*time.Second, solve),
			},
			"on a slower machine than the witnesses'": {longJobAt(certified, Leader, time.Second, solve)},
		} {
			t.Run(name, func(t *testing.T) {
				s := audited(replicas, 2, faults...)
				s.Settings.MinRounds = 3
				if took := play(t, s, allSaved, keepsItsLeader).Intervals[2].Took(); took < solve {
					t.Errorf("the interval took %v, so no job was long", took)
				}
			})
		}
	})
}

func TestLeaderKeepsItsTurnWhileWitnessesMakeLongChecks(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 2, longJobAt(Moment{Interval: 2}, AllReplicas, 8*time.Second, 4500*time.Millisecond))
		s.Settings.MinRounds = 3
		if took := play(t, s, allSaved, keepsItsLeader).Intervals[2].Took(); took < 9*time.Second {
			t.Errorf("the interval took %v, so a solve and its check were not both long", took)
		}
		// Three such rounds outlast a turn's share. Each leader then has the whole of its own.
		s.Faults = []Fault{longJobAt(Moment{Interval: 2}, AllReplicas, 29*time.Second, 5*time.Second)}
		r := play(t, s, allSaved)
		if it := r.Intervals[2]; it.Took() < 25*time.Second || it.Turns > int(it.Took()/limits.TimingOf(r.Pool.Current()).Turn) {
			t.Errorf("the leader changed %d times in %v", it.Turns, it.Took())
		}
	})
}

func TestLeaderThatOnlyClaimsToBeAtWorkLosesItsTurn(t *testing.T) {
	shirker := treachery("claims to be at work", pool.ReplicaRole, func(t traitor) plot {
		return func(p packet) []packet {
			status, ok := p.Message.(*message.ReplicaStatus)
			if p.From == t.party && ok {
				claim := *status
				claim.Working, claim.NewView = true, signed.NewView{}
				return carrying(p, &claim)
			} else if p.From == t.party && t.w.leader().party == t.party {
				return nil
			}
			return []packet{p}
		}
	})
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		play(t, audited(replicas, 2, Fault{At: Moment{Interval: 2}, Whom: Leader, What: shirker}), allSaved, savedWithin(10*time.Second))
	})
}

// On a starved machine every replica falls silent now and then, so another leader does no better.
func TestStarvedPoolStopsChangingItsLeader(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	const every = 2500 * time.Millisecond
	campaign(t, 4, func(seed uint64) Scenario {
		at := Moment{Interval: 2}
		s := audited(3+2*int(seed%2), 2, Fault{At: at, Whom: AllReplicas, What: LongJobs(time.Second)})
		s.Seed, s.Settings.MinRounds = seed, 3
		for i := range 20 {
			at.Delay = time.Duration(i) * every
			s.Faults = append(s.Faults, Fault{At: at, Whom: Leader, For: 1500 * time.Millisecond, What: Pause})
		}
		return s
	}, func(s Scenario, r *Result) error {
		// Each replica loses one turn to a pause. After that a leader goes only when it has used its share.
		it := r.Intervals[2]
		shares := (it.Took() - time.Duration(s.Replicas)*every) / limits.TimingOf(r.Pool.Current()).Turn
		if it.Turns > s.Replicas+int(shares) {
			return fmt.Errorf("the leader changed %d times in %v", it.Turns, it.Took())
		}
		return allSaved(s, r)
	})
}

func TestFirstLeaderKeepsItsTurnWhenTheAgentsStartLate(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		at, agents := Moment{Message: "ReplicaStatus"}, Agents(0, 1, 2, 3, 4, 5, 6)
		r := play(t, audited(replicas, 1, Fault{At: at, Whom: agents, For: 3 * time.Second, What: Cut(Both)},
			Fault{At: at, Whom: agents, For: 3300 * time.Millisecond, What: Cut(ToLeader)}), allSaved)
		if r.Counts[string(machine.Deposed)] > 0 {
			t.Error("a leader was deposed")
		}
	})
}
