package message_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestADetourThatNoHonestPartySendsStopsAtItsCarrier(t *testing.T) {
	p, run := pooltest.Running()
	agent, replica, status := pool.Agent(1), pool.Replica(1), &message.AgentStatus{}
	header := run.Round().Header
	forged := header
	forged.Round++
	detour := func(from, to pool.Party, via int, m message.Message) *message.Detour {
		d := &message.Detour{From: from, To: to, Via: via}
		if m != nil {
			d.Frame = message.Encode(m)
		}
		if p.Pool.Current().Member(from) != nil {
			d.Signature = p.Secret(from).Sign(d.Digest())
		}
		return d
	}
	altered := detour(agent, replica, 2, status)
	altered.Stamp++
	for name, c := range map[string]struct {
		d    *message.Detour
		want string
	}{
		"a knock":                 {detour(replica, agent, 2, nil), ""},
		"a share":                 {detour(agent, replica, 2, &message.Share{Header: header}), ""},
		"a certificate, down":     {detour(replica, agent, 2, run.Certify(header)), ""},
		"a certificate, up":       {detour(agent, replica, 2, run.Certify(header)), "may not go that way"},
		"a detour in a detour":    {detour(replica, agent, 2, detour(replica, agent, 3, nil)), "may not go that way"},
		"a replica's message, up": {detour(agent, replica, 2, &message.StatusToAgent{}), "does not travel that way"},
		"a forged header":         {detour(agent, replica, 2, &message.Share{Header: forged}), "sign"},
		"an altered one":          {altered, "did not sign"},
		"one from a stranger":     {detour(pool.Agent(99), replica, 2, status), "of the pool"},
		"one to a stranger":       {detour(replica, pool.Agent(99), 2, nil), "of the pool"},
		"one between agents":      {detour(agent, pool.Agent(2), 2, nil), "of the pool"},
		"a status, across":        {detour(replica, pool.Replica(2), 3, &message.ReplicaStatus{}), ""},
		"a request, across":       {detour(replica, pool.Replica(2), 3, &message.GetByDigest{}), "may not go that way"},
		"one to its own sender":   {detour(replica, replica, 2, nil), "third party"},
		"one by its own sender":   {detour(replica, agent, 1, nil), "third party"},
		"one by its own receiver": {detour(agent, replica, 1, nil), "third party"},
	} {
		pooltest.Expect(t, name, message.PrecheckFrom(p.Pool, c.d.From, message.Encode(c.d), c.d), c.want)
		// A link that delivers a bad frame is paused, and an honest carrier may know another roster than the receiver.
		pooltest.Expect(t, name+", passed on", message.PrecheckFrom(p.Pool, pool.Replica(3), message.Encode(c.d), c.d), "")
	}
}

func TestWhatIsLargeTakesNoDetour(t *testing.T) {
	roster := pooltest.New(4, 2).Pool.Current()
	piece := func(count int) message.Message {
		m := new(message.Piece)
		m.Final.Outputs.Gens = make([]model.Output, count)
		return m
	}
	if !message.MayDetour(roster, pool.Agent(1), pool.Replica(1), piece(10)) || message.MayDetour(roster, pool.Agent(1), pool.Replica(1), piece(30_000)) {
		t.Error("an agent must send what is small by a detour, and nothing else")
	}
	if message.MayDetour(roster, pool.Replica(1), pool.Agent(1), &message.GetByDigest{Digests: make([]pool.Hash, limits.MaxDetourBytes/32)}) {
		t.Error("a replica sends more than a detour holds")
	}
	if message.MayDetour(roster, pool.Replica(1), pool.Replica(2), &message.ReplicaStatus{Retired: make([]pool.Hash, limits.MaxPeerDetourBytes/32)}) {
		t.Error("a replica sends a peer what would hold up its statuses")
	}
}
