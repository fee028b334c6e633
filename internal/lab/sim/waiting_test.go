package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// These tests are about an interval that is running out of time.

// hasty is a pool of ten regions with a deadline of 20 s.
func hasty(seed uint64, faults ...Fault) Scenario {
	s := audited(3+2*int(seed%2), 2, faults...)
	s.Seed, s.Regions, s.Data, s.Settings.DeadlineMs = seed, 10, meshed(10), 20_000
	return s
}

// shortestDeadline is the least at which the time limits leave room for a slow region.
func shortestDeadline(s Scenario) time.Duration {
	return limits.ShortestDeadline(&pool.Roster{Settings: s.Settings, Agents: make([]*pool.Member, s.Regions), Replicas: make([]*pool.Member, s.Replicas)})
}

func churn(index int) Fault {
	return Fault{At: Moment{Interval: 1}, Whom: Leader, What: Drill(workload.Churn, 2, 1, index)}
}

func TestRoundsThatLeadNowhereEndInTimeToLeaveOutASecondAgent(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	campaign(t, 4, func(seed uint64) Scenario {
		return hasty(seed, churn(9), from2(0, Spoilers[0]),
			Fault{At: Moment{Interval: 2}, Whom: Agents(0, 1, 2, 3, 4, 5, 6, 7, 8, 9), What: SometimesSlow(Outbound, 0.05, 500*time.Millisecond)})
	}, carriesOn)
}

func TestRoundsThatLeadNowhereEndBeforeASlowRegionIsHurried(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	campaign(t, 4, func(seed uint64) Scenario {
		s := hasty(seed, churn(6), from2(0, Slow(Outbound, time.Second)))
		s.Regions, s.Data = 7, meshed(7)
		s.Settings.DeadlineMs = shortestDeadline(s).Milliseconds()
		if seed%4 >= 2 {
			// This one also falls silent when it is asked for its data.
			s.Faults[0], s.Settings.DeadlineMs = from2(6, Churner), 60_000
		}
		return s
	}, carriesOn)
}

// laggard is an agent that uses all the time that it is allowed. It never converges until it
// is asked for its data, is late enough to put that off, and then declines each dispatch.
var laggard = treachery("uses every allowance", pool.AgentRole, func(t traitor) plot {
	timing := limits.TimingOf(t.w.pool.Current())
	im := attack.NewImpostor(t.party, t.w.loot(), func(rep *signed.Report, _ *signed.Equivalent) {
		if v := &rep.Values; v.Residuals != nil && v.Disclosure == nil {
			rep.Result, v.Residuals.MismatchMW = nil, v.Residuals.MismatchMW+1
		}
	})
	return func(p packet) (packets []packet) {
		delay := timing.AllowedDelay * 9 / 10
		for _, q := range im.Intercept(p) {
			if share, ok := q.Message.(*message.Share); ok && share.Header.Final {
				t.later(delay, carrying(q, &message.Share{Header: share.Header, Declined: true})...)
			} else if _, report := q.Message.(*signed.Report); report {
				t.later(delay, q)
			} else {
				packets = append(packets, q)
			}
		}
		return packets
	}
})

func TestAgentThatUsesEveryAllowanceLeavesTimeForADispatch(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	campaign(t, 4, func(seed uint64) Scenario {
		s := hasty(seed, from2(1, laggard))
		if s.Regions, s.Data = 4, meshed(4); seed%4 >= 2 {
			s.Settings.DeadlineMs = 60_000
		}
		return s
	}, carriesOn)
}

func TestWaitingForSilentRegionsIsNoReasonToDisclose(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := hasty(0, Fault{At: Moment{Interval: 2, Message: "Certificate"}, Whom: Agents(0), What: gone},
		Fault{At: Moment{Interval: 2, Message: "Final"}, Whom: Agents(1), What: gone})
	s.Settings.PatienceMs = 4500
	if r := play(t, s, onlyAbsent(2, 0, 1)); r.Counts[string(machine.Disclosed)] > 0 {
		t.Error("the regions were asked for their data")
	}
}

func TestLeaderKeepsItsTurnWhileEveryReplicaWaitsForASeal(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	if turns := play(t, hasty(1, from2(0, Spoilers[0])), onlyAbsent(2, 0)).Intervals[2].Turns; turns > 0 {
		t.Errorf("%d leaders were replaced, and each time the wait for the seal began again", turns)
	}
}

// On demand, only the agents can tell a restarted replica when the interval opened. Here too
// few are left for that, and without them a refusal needs every replica.
func TestRestartedReplicaThatCannotDateTheIntervalJoinsItsRefusal(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 2,
			Fault{At: Moment{Interval: 2, Message: "Certificate"}, Whom: Agents(0, 1, 2, 3, 4), What: gone},
			Fault{At: Moment{Interval: 2, Age: 10 * time.Second}, Whom: Replicas(2), For: 8 * time.Second, What: gone})
		s.Settings.DeadlineMs, s.Settings.PeriodMs, s.Owed = 20_000, 0, false // there is no quorum
		if it := play(t, s).Intervals[2]; it.Outcome.Saved() || it.Took() > 25*time.Second {
			t.Errorf("saved: %v, after %v", it.Outcome.Saved(), it.Took())
		}
	})
}

// This plays the sum in docs/protocol.md: a hostile party, an ordinary fault at any time, and a
// slow region. Under ADMM rounds an agent can draw the interval out until the pool hurries.
func TestHostilePartyFaultAndSlowRegionFitTheDeadline(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	campaign(t, 12, func(seed uint64) Scenario {
		rng := rand.New(rand.NewPCG(seed, 6))
		s := inRing(pick(rng, 3, 5), from2(4, Slow(Outbound, limits.SlowRegion)))
		if s.Seed = seed; rng.IntN(3) > 0 {
			s = s.Plain()
		}
		s.Settings.DeadlineMs = pick(rng, shortestDeadline(s), time.Minute).Milliseconds()
		hostile := from2(1, pick(rng, laggard, quibbler, filibuster, manyFaced, manyLived, procrastinator, timeWaster{
			restarts: pick(rng, 0, 1, limits.MaxIncarnations), declines: rng.IntN(2) == 0, prompt: rng.IntN(3) == 0, returns: rng.IntN(4) == 0,
		}.harm()))
		if rng.IntN(3) == 0 {
			hostile = Fault{At: Moment{Interval: 2}, Whom: Next(rng.IntN(3)), What: pick(rng, sluggard, timekeeper, Slowpoke, Squatter, Deserter("Final"))}
		}
		s.Faults = append(s.Faults, hostile, Fault{
			At:   Moment{Interval: 2, Age: time.Duration(rng.IntN(40_000)) * time.Millisecond, Message: pick(rng, "", "Final")},
			Whom: pick(rng, Agents(2), Agents(2), Leader, Witness), For: pick(rng, respawn, time.Second, 2*time.Second, 4500*time.Millisecond),
			What: pick(rng, Crash(Killed, KeptDisk), Crash(PowerLost, KeptDisk), Pause, Cut(Both)),
		})
		return s
	}, savedWithin(time.Minute)) // and the referee sees that the slow region is in
}
