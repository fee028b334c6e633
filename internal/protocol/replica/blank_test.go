package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/probe"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestBlankAgentsAnchorAReplicaOnlyInANewOrWhollyRestoredPool(t *testing.T) {
	const blank, kept = 2, 3
	for name, c := range map[string]struct {
		founded, restored bool
		own, challenge    uint64
		agents            []uint64 // the newest outcome of each that is heard
		peers             []uint64 // the same of the other replicas
		want              bool
	}{
		"agents with their disks":         {founded: true, own: 1, challenge: kept, agents: []uint64{1, 1, 1}, want: true},
		"blank agents":                    {founded: true, own: 1, challenge: blank, agents: []uint64{1, 1, 1, 1}},
		"a new pool":                      {founded: true, challenge: blank, agents: []uint64{0, 0, 0}, want: true},
		"an empty disk":                   {challenge: blank, agents: []uint64{0, 0, 0}},
		"an empty disk, partly filled":    {own: 1, challenge: blank, agents: []uint64{1, 1, 1, 1}},
		"all are restored":                {restored: true, own: 1, challenge: blank, agents: []uint64{1, 1, 1, 1}, peers: []uint64{1, 1}, want: true},
		"the only whole disk":             {founded: true, own: 1, challenge: blank, agents: []uint64{1, 1, 1, 1}, peers: []uint64{0, 0}, want: true},
		"restored long ago":               {founded: true, restored: true, own: 1, challenge: blank, agents: []uint64{1, 1, 1, 1}},
		"restored, with an agent away":    {restored: true, own: 1, challenge: blank, agents: []uint64{1, 1, 1}, peers: []uint64{1, 1}},
		"restored, with an agent empty":   {restored: true, own: 1, challenge: blank, agents: []uint64{1, 1, 1, 0}, peers: []uint64{1, 1}, want: true},
		"restored, with two agents empty": {restored: true, own: 1, challenge: blank, agents: []uint64{1, 1, 0, 0}, peers: []uint64{1, 1}},
		"restored, with an agent ahead":   {restored: true, own: 1, challenge: blank, agents: []uint64{1, 1, 1, 2}, peers: []uint64{1, 1}},
		"restored, with a replica away":   {restored: true, own: 1, challenge: blank, agents: []uint64{1, 1, 1, 1}, peers: []uint64{1}},
		"restored, with a replica ahead":  {restored: true, own: 1, challenge: blank, agents: []uint64{1, 1, 1, 1}, peers: []uint64{1, 2}},
	} {
		stored := map[string][]byte{}
		if c.restored {
			MarkRestored(stored)
		}
		if c.founded {
			stored[foundedKey] = []byte{1}
		}
		b := started(t, stored)
		if c.own > 0 {
			must(0, b.ledger.Append(history.Encode(&machine.Record{Outcome: *b.p.Refuse(1, "late")})))
			b.restart()
		}
		for range 2 {
			b.now = b.now.Add(time.Second)
			for i, committed := range c.peers {
				b.send(b.barrier.peers.all[i].party, &message.ReplicaStatus{Progress: signed.Progress{Version: 1, Committed: committed}, Recovering: true})
			}
			for i, committed := range c.agents {
				b.send(pool.Agent(i+1), &message.AgentStatus{Progress: signed.Progress{Version: 1, Committed: committed}, Challenge: c.challenge})
			}
		}
		if got := b.barrier.self.anchored; got != c.want {
			t.Errorf("%s: anchored is %t", name, got)
		}
	}
}

func TestAReplicaIsSureOfItsMemoryOnlyIfItsDiskIsWholeAndNotOld(t *testing.T) {
	for _, c := range []struct {
		founded, anchored bool
		committed         uint64
		want              probe.Memory
	}{{false, true, 5, probe.Blank}, {false, false, 0, probe.Blank}, {true, false, 5, probe.Kept}, {true, true, 5, probe.Anchored}, {true, false, 0, probe.Anchored}} {
		if got := replicaMemory(c.founded, c.anchored, signed.Progress{Committed: c.committed}); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

// An empty agent learns the newest outcome from a replica that has rejoined, and would then look restored.
func TestAReplicaThatHasRejoinedIsNotAnchoredByBlankAgents(t *testing.T) {
	b := started(t, Founded())
	must(0, b.ledger.Append(history.Encode(&machine.Record{Outcome: *b.p.Refuse(1, "late")})))
	b.restart()
	at := signed.Progress{Version: 1, Committed: 1}
	for _, p := range b.barrier.peers.all {
		b.send(p.party, &message.ReplicaStatus{Progress: at, Founded: true, Echo: b.barrier.prober.Newest()})
	}
	for i := range 8 {
		b.send(pool.Agent(i%4+1), &message.AgentStatus{Progress: at, Challenge: 2})
	}
	if !b.barrier.signer.Rejoined() || b.barrier.self.anchored {
		t.Errorf("it has rejoined: %t, and is anchored: %t", b.barrier.signer.Rejoined(), b.barrier.self.anchored)
	}
}
