package replica

import (
	"reflect"
	"testing"
	"time"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

func (b *bench) detour(d message.Detour) *message.Detour {
	d.Signature = b.p.Secret(d.From).Sign(d.Digest())
	return &d
}

// unheard lets two seconds pass, in which some peers say that they hear the first agent. It returns the last knock for that agent.
func (b *bench) unheard(reaching ...pool.Party) *message.Detour {
	for range 2 * time.Second / limits.Heartbeat {
		b.now = b.now.Add(limits.Heartbeat)
		for _, peer := range reaching {
			status := b.statusOfPeer(1)
			status.Reached = bls.NewBitmap(4)
			status.Reached.Set(0)
			b.deliver(peer, status)
		}
		b.step()
	}
	return sent[message.Detour](b)
}

func TestTheLeaderCarriesADetourOnlyIfNoOtherPeerCan(t *testing.T) {
	if d := ready(t).unheard(); d != nil {
		t.Errorf("it knocks by way of replica %d, although no peer hears the agent", d.Via)
	}
	if d := ready(t).unheard(leader1); d == nil || d.Via != leader1.ID || d.To != pool.Agent(1) {
		t.Errorf("it should knock by way of the leader: %+v", d)
	}
	if d := ready(t).unheard(leader1, peer2); d == nil || d.Via != peer2.ID {
		t.Errorf("it should knock by way of the other witness: %+v", d)
	}
}

func TestAReplicaTakesADetourOnlyWhileItsOwnLinkIsSilent(t *testing.T) {
	b := ready(t)
	knock, stamp := b.unheard(peer2), uint64(0)
	takes := func() bool {
		stamp++
		status := &message.AgentStatus{Echo: stamp}
		b.send(peer2, b.detour(message.Detour{From: knock.To, To: self3, Via: 2, Stamp: stamp, Echo: knock.Stamp, Frame: message.Encode(status)}))
		return reflect.DeepEqual(b.retransmitter.agentStatus(0), status)
	}
	if !takes() || b.detours.reached.Has(0) {
		t.Error("it must take the agent's status, and not offer to carry detours to an agent that it reaches only by one")
	}
	if b.send(knock.To, &message.AgentStatus{}); takes() {
		t.Error("a carrier can put a stale status in the place of one that has come straight")
	}
}

func TestACarrierPassesOnOnlyItsSendersOwnDetours(t *testing.T) {
	agent := pool.Agent(1)
	b := ready(t)
	altered := b.detour(message.Detour{From: agent, To: leader1, Via: 3})
	altered.Stamp++
	for name, d := range map[string]*message.Detour{
		"another's":               b.detour(message.Detour{From: pool.Agent(2), To: leader1, Via: 3}),
		"one for another carrier": b.detour(message.Detour{From: agent, To: leader1, Via: 2}),
		"one for itself":          b.detour(message.Detour{From: agent, To: self3, Via: 3}),
		"one that is not signed":  altered,
		"one that cannot be read": b.detour(message.Detour{From: agent, To: leader1, Via: 3, Frame: []byte{255}}),
	} {
		b.forget()
		if b.send(agent, d); sent[message.Detour](b) != nil || !b.says(machine.Rejected, "") {
			t.Errorf("it does not reject %s", name)
		}
	}
}

func TestACarrierRationsEachSendersDetours(t *testing.T) {
	b := ready(t)
	passed := func(region, count int) (passed int) {
		d := b.detour(message.Detour{From: pool.Agent(region), To: leader1, Via: 3})
		for range count {
			b.forget()
			if b.send(d.From, d); sent[message.Detour](b) != nil {
				passed++
			}
		}
		return passed
	}
	if got := passed(1, 200); got < 100 || got > 130 || passed(2, 1) != 1 {
		t.Errorf("it passed on %d of a flood, and must pass on a second's worth, and all of another agent's", got)
	}
	if b.wait(limits.Retry); passed(1, 1) != 1 {
		t.Error("the ration is not renewed")
	}
}

func TestAPeersDetourIsTakenOnlyWhileItIsSilentAndTooFewAgentsAreUp(t *testing.T) {
	for _, name := range []string{"both", "the peer is heard", "the agents are up"} {
		b := ready(t)
		for range 3 * time.Second / limits.Heartbeat {
			b.now = b.now.Add(limits.Heartbeat)
			if b.send(peer2, b.statusOfPeer(1)); name == "the peer is heard" {
				b.send(leader1, b.statusOfPeer(1))
			}
			for region := 1; region <= 4 && name == "the agents are up"; region++ {
				b.send(pool.Agent(region), &message.AgentStatus{})
			}
		}
		b.forget()
		b.send(peer2, b.detour(message.Detour{From: leader1, To: self3, Via: 2, Stamp: 1 << 50}))
		answer := sent[message.Detour](b)
		if (answer != nil) != (name == "both") {
			t.Fatalf("%s: it answers the knock: %t", name, answer != nil)
		} else if answer == nil {
			continue
		}
		status := b.statusOfPeer(1)
		status.Probe = 77
		carried := message.Detour{From: leader1, To: self3, Via: 2, Stamp: 1<<50 + 1, Frame: message.Encode(status)}
		if b.send(peer2, b.detour(carried)); b.peers.find(leader1).status.Probe == 77 {
			t.Error("it takes a status that may be from before it started")
		}
		carried.Echo = answer.Stamp
		if b.send(peer2, b.detour(carried)); b.peers.find(leader1).status.Probe != 77 {
			t.Error("it does not take the peer's status")
		}
		if b.detours.mayCarry(b.peers.find(leader1)) {
			t.Error("a peer that is reached only by a detour may be asked to carry one")
		}
		if b.Disconnected(b.now, peer2); b.detours.mayCarry(b.peers.find(peer2)) {
			t.Error("so may one whose link has closed")
		}
	}
}
