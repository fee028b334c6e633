package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestAClaimToHaveCommittedIsPassedOverOnlyForADoubtedRefusalThatIsShown(t *testing.T) {
	for _, name := range []string{"shown", "not shown", "badly signed", "of another interval", "by keys in force", "it claims more", "it has a lock", "the disk is lost"} {
		b := started(t, Founded())
		if name == "the disk is lost" {
			b = started(t, map[string][]byte{})
		}
		fork := b.p.Fork()
		refusal, claim := fork.RefuseWithoutAgents("late"), signed.Progress{Version: 2, Committed: 1}
		switch name {
		case "badly signed":
			refusal.Receipts[0].Signature[0]++
		case "of another interval":
			refusal, claim.Committed = fork.RefuseWithoutAgents("later"), 2
		case "it claims more":
			claim.Committed++
		case "it has a lock":
			claim.Locked = ballot(1, 1)
		}
		if name == "by keys in force" {
			b.amend(pool.Agent(1))
		} else {
			b.amend(peer2)
		}
		if name != "not shown" {
			b.send(peer2, refusal)
		}
		status := b.statusOfPeer(0)
		status.Progress = claim
		b.send(peer2, status)
		if p := b.peers.find(peer2); (p.status.Progress != claim) != (name == "shown") || p.committed != claim.Committed {
			t.Errorf("%s: the peer is taken to be at %v", name, p.status.Progress)
		}
		if name == "shown" && (!b.it.hasHearsay() || b.ledger.Last() != 0) {
			t.Error("the replica must not take the refusal, and reads must wait for the interval")
		}
	}
}

func TestAReplicaShowsAndSignsAgainOnlyForAPeerThatLacksItsDoubtedRefusal(t *testing.T) {
	for _, name := range []string{"it lacks it", "it has it", "it lacks more", "the keys are in force", "the replica has stopped"} {
		b := ready(t)
		b.commit(b.p.Refuse(1, "late"))
		b.send(peer2, b.p.Fork().RefuseWithoutAgents("late"))
		refusal := b.chain.Latest()
		if name != "the keys are in force" {
			b.amend(peer2)
		}
		status := b.statusOfPeer(1)
		status.Committed = map[string]uint64{"it lacks it": 1, "it has it": 2, "the keys are in force": 1, "the replica has stopped": 1}[name]
		b.forget()
		b.now = b.now.Add(time.Second)
		if b.send(leader1, status, status); (sent[signed.Outcome](b) != nil) != (status.Committed == 1 && name != "the keys are in force") {
			t.Errorf("%s, and it is shown %v", name, sent[signed.Outcome](b))
		}
		if name == "the replica has stopped" {
			b.self.rival = refusal
		}
		b.forget()
		proposal := b.p.Propose(refusal, ballot(1, 9), nil)
		b.deliver(leader1, proposal)
		b.send(leader1, b.p.Confirm(refusal, ballot(1, 9), 0, 1))
		want, receipt := name == "it lacks it" || name == "it lacks more", sent[signed.Outcome](b)
		if b.signed(proposal) != want || (receipt != nil && receipt.Ballot == ballot(1, 9)) != want || want && receipt.VerifySignatures(b.p.Pool) != nil {
			t.Errorf("%s: it signs: %t, and its receipt is %v", name, b.signed(proposal), receipt)
		}
	}
}

func TestALeaderPutsForwardARefusalThatOnePeerShowsAsCommitted(t *testing.T) {
	b := ready(t)
	refusal := b.p.Fork().RefuseWithoutAgents("as the peer has it")
	b.amend(peer2)
	b.send(peer2, refusal)
	b.wait(56 * time.Second)
	b.leads(3)
	if p := b.leads(6); p == nil || p.Header.Update != refusal.Digest() {
		t.Errorf("in its second turn it proposes %v", p)
	}
}

func TestAnAgentsClaimToHaveCommittedIsPassedOverOnceItHasShownADoubtedRefusal(t *testing.T) {
	b := ready(t)
	refusal, agent := b.p.Fork().RefuseWithoutAgents("late"), pool.Agent(1)
	claim := &message.AgentStatus{Progress: signed.Progress{Version: 2, Committed: 1}}
	b.amend(peer2)
	if b.send(agent, claim); b.retransmitter.agentStatus(0).Committed != 1 {
		t.Error("a claim is passed over with nothing shown")
	}
	if b.send(agent, refusal, claim); b.retransmitter.agentStatus(0).Committed != 0 || !b.it.hasHearsay() || b.ledger.Last() != 0 {
		t.Error("the claim must be passed over, the refusal must not be taken, and reads must wait for the interval")
	}
}

// Its disk may be old. It does not yet count what the agents show, so it must not take them to be level with it either.
func TestAnAgentsClaimStandsWhileTheReplicaCannotTellWhichKeysAreRetired(t *testing.T) {
	b := started(t, Founded())
	refusal := b.p.Fork().RefuseWithoutAgents("late")
	b.amend(peer2)
	b.send(pool.Agent(1), refusal, &message.AgentStatus{Progress: signed.Progress{Version: 2, Committed: 1}})
	if b.retransmitter.agentStatus(0).Committed != 1 {
		t.Error("the claim is passed over")
	}
}
