package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// leaderWorks lets time pass in which the leader says that it is solving. It returns how
// long that was when the witness started a trial, or 0 if it started none.
func (b *bench) leaderWorks(d time.Duration) time.Duration {
	for passed := limits.Heartbeat; passed <= d; passed += limits.Heartbeat {
		b.now = b.now.Add(limits.Heartbeat)
		working := b.statusOfPeer(b.status.Turn)
		working.Working = true
		b.deliver(peer2, b.statusOfPeer(b.status.Turn))
		if b.send(leader1, working); b.witness.trial.after != 0 {
			return passed
		}
	}
	return 0
}

func TestAWitnessSpendsNoTrialOnASolveThatNeedsNoExcuse(t *testing.T) {
	if at := ready(t).leaderWorks(4 * time.Second); at != 0 {
		t.Errorf("a trial began after %v, with the leader's turn in no danger", at)
	}
}

func TestAWitnessTriesALongSolveInTimeToExcuseIt(t *testing.T) {
	b := ready(t)
	latest := min(b.it.timing.LastCall(), b.it.timing.Stall()) - limits.LongJob
	if at := b.leaderWorks(latest); at == 0 || b.says(machine.Deposed, "") {
		t.Errorf("no trial began within %v, or the leader went first: %v", latest, b.events)
	}
}

func TestAWitnessTriesALongSolveBeforeItCallsThePoolIdle(t *testing.T) {
	b := ready(t)
	b.wait(b.it.timing.Idle / 2)
	if at := b.leaderWorks(b.it.timing.Stall()/2 - limits.LongJob); at == 0 || b.says(machine.Deposed, "") {
		t.Errorf("no trial began in time: %v", b.events)
	}
}

// The sum of the time limits counts a central solve and its check as one, so the two must overlap.
func TestAWitnessTriesACentralSolveAtOnce(t *testing.T) {
	b := ready(t)
	b.it.disclosed = true
	if b.leaderWorks(limits.Heartbeat) == 0 {
		t.Error("the witness waits, and will make its whole solve after the leader's")
	}
}

// A leader with slow solves goes on with the rounds when they are overdue. The witness's own solve would only ask
// for the regions' data, which takes no time, and so says nothing about how long the leader needs.
func TestAWitnessThatWouldEndTheRoundsStillTriesTheLeadersSolve(t *testing.T) {
	b := nextToLead(t, pooltest.New(4, 3))
	rd := b.run.Round()
	b.show(rd.Header)
	b.now = b.now.Add(b.it.timing.Hurry)
	b.it.optimisingSince = -b.it.timing.Patience
	b.answer(rd)
	for end := b.now.Add(b.it.timing.LastCall()); b.witness.trial.after == 0 && b.now.Before(end); {
		b.waitWith(limits.Heartbeat, func(peer pool.Party, s *message.ReplicaStatus) { s.Working = peer == peer2 })
	}
	if !b.worker.roundsOverdue() || b.witness.trial.after == 0 {
		t.Errorf("overdue: %t; no trial has begun: %v", b.worker.roundsOverdue(), b.events)
	}
}
