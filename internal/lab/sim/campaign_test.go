package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The situations in this file were first drawn by long campaigns of random seeds.

// A node checks a proposal before its agent sees it. It must not throw a signed
// header away with content that fails, or that agent could not tell on the leader.
func TestSecondHeaderOnASpoiltProposalIsProof(t *testing.T) {
	longtest.Medium(t)
	twoHeaders := treachery("a second header on a spoilt proposal", pool.ReplicaRole, func(t traitor) plot {
		return func(p packet) []packet {
			genuine, ok := p.Message.(*signed.Proposal)
			if !ok || p.To != t.w.agents[0].party {
				return []packet{p}
			}
			spoilt := clone(genuine)
			spoilt.Header.Update[0]++
			spoilt.Header.Sign(t.secret(spoilt.Header.Roster))
			return carrying(p, spoilt, genuine)
		}
	})
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for seed := range uint64(2) { // with and without the node's check
			s := audited(replicas, 2, Fault{At: Moment{Interval: 2}, Whom: Leader, What: twoHeaders})
			s.Seed, s.Twists = seed, map[uint64]Twist{2: Shortage}
			play(t, s, namesTheLiars)
		}
	})
}

// Wrong clocks excuse a refusal only if there are too many of them. The referee is
// left to work that out here, so the scenario does not say that a dispatch is owed.
func TestFewClocksThatLeapPastTheDeadlineCostNoInterval(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, whom := range []Target{Leader, Witness, Agents(0, 1)} {
			s := audited(replicas, 2, Fault{At: Moment{Interval: 2, Message: "Update"}, Whom: whom, For: time.Second, What: ClockJump(time.Minute)})
			s.Owed = false
			if r := play(t, s); !r.Intervals[2].Outcome.Saved() { // a region whose clock is wrong may be absent
				t.Fatal("the interval was refused")
			}
		}
	})
}

// While most keys stay, agents learn the new one from a replica. Once most have changed
// and the other replicas are away, they have no link, and must learn the keys by a visit.
func TestPoolGoesOnWhenReplicasGetNewKeysWhileOneIsAway(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, rekeyed := range []Target{Replicas(2), Replicas(2, 3)} {
		play(t, outage(3,
			Fault{At: Moment{Interval: 2}, Whom: Replicas(1), What: gone},
			Fault{At: Moment{Interval: 3}, Whom: rekeyed, What: NewKeys}), allSaved)
	}
}

// While the leader's site is cut off, a liar and one honest replica pass the lead round and round,
// and each turn doubles the time that the next has for the overdue refusal. The liar must not inherit all that.
func TestTurnsLostInAnOutageDoNotLetALiarHoldUpTheRefusal(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	if r := Run(traced(Secured(Mixed(2204474)))); r.Failure != nil {
		t.Error(r.Failure)
	}
}

// In each of these an outage leaves a capacitor all but cancelling a line.
func TestAnOutageNearResonanceLeavesNoFlowInDoubt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, seed := range []uint64{2208577, 4017193} {
		if r := Run(traced(Secured(Mixed(seed)))); r.Failure != nil {
			t.Error(seed, r.Failure)
		}
	}
}

func TestClockThatGoesBackForAMomentInMidIntervalCostsNoRegionItsPlace(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 2, Fault{At: Moment{Interval: 2, Message: "Update"}, Whom: Agents(0), For: 2 * time.Second, What: ClockJump(-time.Minute)})
		s.Settings.PeriodMs = 60_000
		play(t, s, allSaved)
	})
}

// In the first, every agent starts on a clock that is behind, and is mended after the opening.
// In the second, a clock goes back for 2 s between the opening and its agent's next step.
func TestClocksThatAreBehindAroundAnOpeningCostNothingOnceMended(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, seed := range []uint64{11014975, 11007399} {
		if r := Run(traced(Mixed(seed))); r.Failure != nil {
			t.Errorf("seed %d: %v", seed, r.Failure)
		}
	}
}
