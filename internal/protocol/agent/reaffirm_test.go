package agent

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// closedAlone returns an agent that has taken a refusal by the replicas alone, just before one of their keys changed.
func closedAlone(t *testing.T) (*bench, *signed.Outcome) {
	b := ready(t)
	refusal := b.p.Fork().RefuseWithoutAgents("late")
	b.commit(refusal)
	b.send(1, &message.Amendments{List: []*pool.Amendment{b.p.Rotate(pool.Replica(3))}})
	return b, refusal
}

func TestAnAgentVotesAgainForADoubtedRefusalAndForNothingElseInItsInterval(t *testing.T) {
	b, refusal := closedAlone(t)
	other, forged := b.p.NextRefusal(1, "another"), b.p.Propose(refusal, ballot(1, 9), nil)
	forged.Header.Signature[0]++
	if b.signs(forged) || b.signs(b.p.Propose(other, ballot(1, 9), nil)) || b.confirms(1, b.p.Lock(other, ballot(1, 9))) {
		t.Error("it votes for another refusal, or for a header that the leader has not signed")
	}
	lock := b.p.Lock(refusal, ballot(1, 10))
	if b.confirmsOn(2, b.p.Receipts(lock, 1, 2)) || b.confirmsOn(1, lock, b.p.Receipts(lock, 1)) {
		t.Error("it confirms without the lock, or before a majority of the replicas")
	}
	if !b.signs(b.p.Propose(refusal, ballot(1, 10), nil)) || !b.confirms(1, lock) {
		t.Error("it does not vote for the refusal that it holds")
	}
}

func TestAReplicaCannotHaveAnAgentVoteAgainWithoutEnd(t *testing.T) {
	b, refusal := closedAlone(t)
	proposal, lock := b.p.Propose(refusal, ballot(1, 9), nil), b.p.Lock(refusal, ballot(1, 9))
	for _, votes := range []func() bool{func() bool { return b.signs(proposal) }, func() bool { return b.confirms(1, lock) }} {
		b.now = b.now.Add(time.Second)
		given := 0
		for range limits.MaxSignedInVainPerSecond + 1 {
			if votes() {
				given++
			}
		}
		if given != limits.MaxSignedInVainPerSecond {
			t.Errorf("it votes %d times in a second", given)
		}
	}
}
