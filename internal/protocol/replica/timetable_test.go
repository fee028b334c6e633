package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestAgentsClocksHoldUpARefusalOnlyIfTooManyToBeLying(t *testing.T) {
	for early, signs := range []bool{true, true, false} { // of four agents, one may be dishonest
		b := ready(t)
		before := b.p.Pool.Current().Settings.Opening(1).Add(-time.Second)
		b.now = b.now.Add(55 * time.Second)
		b.wait(time.Second)
		for region := 1; region <= early; region++ {
			b.deliver(pool.Agent(region), &message.AgentStatus{ClockMs: before.UnixMilli()})
		}
		if b.countersigns(b.p.Propose(b.p.NextRefusal(1, "late"), ballot(1, 1), nil)) != signs {
			t.Errorf("with %d agents' clocks before the opening, the witness signs: %t", early, !signs)
		}
	}
}

func TestReplicaThatHasJustStartedRefusesOnlyWithTheAgentsWord(t *testing.T) {
	b := ready(t)
	b.now = b.now.Add(56 * time.Second)
	refusal := b.p.Propose(b.p.NextRefusal(1, "late"), ballot(1, 1), nil)
	for region := 1; region <= 2; region++ {
		if b.countersigns(refusal) {
			t.Fatalf("the witness signed on the word of %d agents", region-1)
		}
		b.deliver(pool.Agent(region), &message.AgentStatus{ClockMs: b.now.UnixMilli()})
	}
	if !b.countersigns(refusal) {
		t.Errorf("the witness did not sign, though two agents agree on the time: %v", b.events)
	}
}

func TestAnIntervalThatIsKnownToHaveAnOutcomeIsNotRefusedForTime(t *testing.T) {
	for claims, allowed := range []bool{true, true, false} { // of four agents, one may be dishonest
		b := ready(t).wait(3 * time.Second)
		for region := 1; region <= claims; region++ {
			b.timetable.heard(region, &message.AgentStatus{Progress: signed.Progress{Committed: 1}, ClockMs: b.now.Add(time.Minute).UnixMilli()})
		}
		if b.timetable.allowsRefusal(1) != allowed {
			t.Errorf("with %d agents that hold its outcome, a refusal is allowed: %t", claims, !allowed)
		}
	}
	b := ready(t).wait(3 * time.Second)
	if b.send(pool.Agent(1), b.p.Save().Summary()); b.timetable.allowsRefusal(1) {
		t.Error("the replica has been shown the interval's dispatch, and would refuse it")
	}
}

func TestWitnessJudgesARoundThatItsLeaderHasDropped(t *testing.T) {
	b := ready(t)
	honest := b.run.Round()
	lie := b.changed(honest, func(rd *signed.Round) { rd.Update.Slices[0].Prices[0] += 10 })
	b.deliver(leader1, lie)
	if b.countersigns(b.changed(honest, func(rd *signed.Round) { rd.Header.Round++ })) || !b.wait(time.Second).bars(leader1) {
		t.Errorf("the leader took its lie back unnamed: %v", b.events)
	}
}

func TestOnDemandARefusalDoesNotWaitForTheAgentsClocks(t *testing.T) {
	b := ready(t)
	if b.it.roster.Settings.PeriodMs = 0; !b.timetable.allowsRefusal(1) {
		t.Error("a replica that has just started holds the refusal up, though no clock says when an interval opens")
	}
}

func TestALeaderCannotEscapeAnObjectionByDroppingItsRound(t *testing.T) {
	b := ready(t)
	honest := b.run.Round()
	dropped := b.changed(honest, func(rd *signed.Round) { rd.Header.Previous[0]++ })
	b.deliver(leader1, dropped)
	b.objects(b.changed(honest, pooltest.After(dropped.Header)), "does not build on")
}

// A witness that mistook a broken link for a sound one would help a lying leader to leave the region out.
func TestAnAgentThatHasNeverSpokenOrHasFallenSilentIsNotHeard(t *testing.T) {
	k := newKit()
	table := &timetable{self: k.self, clock: k.clock, it: k.it, agentClocks: agentClocks{}}
	table.heard(1, new(message.AgentStatus))
	if !table.hears(1) || table.hears(2) {
		t.Error("just after a start, only the agent that has sent a status must be heard")
	}
	k.clock.Running += k.it.timing.Absence()
	if table.hears(1) {
		t.Error("a silent agent is still heard")
	}
}

func TestOnlyAgentsThatWereAheadFromTheStartCanMoveAReplicasClock(t *testing.T) {
	for first, follows := range map[time.Duration]bool{time.Second: false, time.Hour: true} {
		b := started(t, Founded())
		for _, ahead := range []time.Duration{first, time.Hour, time.Hour} {
			for region := 1; region <= 3; region++ {
				b.deliver(pool.Agent(region), &message.AgentStatus{ClockMs: b.now.Add(ahead).UnixMilli()})
			}
		}
		if b.AgentsTime().After(b.now) != follows {
			t.Errorf("the agents were at first %v ahead, and their time is %v", first, b.AgentsTime())
		}
	}
}
