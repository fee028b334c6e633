package attack

import (
	"bytes"
	"crypto/rand"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// What the pool makes of these attackers is tested by the drill and the
// simulator. These tests see that the attackers do not go easy on it.

var leader, witness, victim = pool.Replica(1), pool.Replica(2), pool.Agent(3)

type rig struct {
	*testing.T
	*Attack
	pool *pool.Pool
	keys map[pool.Party]pool.Keyring
}

func newRig(t *testing.T, f workload.Fault) *rig {
	r := &rig{T: t, keys: map[pool.Party]pool.Keyring{}}
	founding := pool.Founding{Name: "test", Settings: pool.Settings{DeadlineMs: 60_000}}
	for _, party := range []pool.Party{leader, witness, pool.Replica(3), pool.Agent(1), pool.Agent(2), victim, pool.Agent(4)} {
		secret, _ := pool.NewSecret(rand.Reader)
		m := pool.Member{Party: party, Territory: pool.Territory{Buses: []int{party.ID}}}
		if party.IsReplica() {
			m = pool.Member{Party: party, Address: "127.0.0.1:1"}
		}
		r.keys[party], founding.Members = pool.Keyring{secret}, append(founding.Members, pool.Enrol(founding.Name, m, secret))
	}
	var err error
	if r.pool, err = pool.Found(founding); err != nil {
		t.Fatal(err)
	}
	f.Interval = 1
	if r.Attack, err = New(f, Loot{Pool: func() *pool.Pool { return r.pool }, Keys: func(p pool.Party) pool.Keyring { return r.keys[p] }}); err != nil {
		t.Fatal(err)
	}
	return r
}

func (r *rig) round(number uint64) *signed.Round {
	round := &signed.Round{
		Header: signed.Header{Roster: r.pool.Current().Hash, Interval: 1, Turn: 1, Round: number, Leader: leader.ID},
		Inputs: make(signed.Inputs, 4), Update: new(model.Update),
	}
	for range 4 {
		round.Update.Slices = append(round.Update.Slices, model.Slice{Prices: []float64{30}})
	}
	round.Sign(r.keys[leader][0])
	return round
}

func (r *rig) send(from, to pool.Party, m message.Message) []Packet {
	before := message.Encode(m)
	packets := r.Intercept(Packet{from, to, m})
	if !bytes.Equal(before, message.Encode(m)) {
		r.Fatalf("the attacker modified a %s", message.Name(m))
	}
	return packets
}

func TestAnEquivocatorHidesAllThatWouldGiveItAway(t *testing.T) {
	r := newRig(t, workload.Fault{Kind: workload.Equivocate, Round: 2, Agents: []int{victim.ID}})
	if out := r.send(leader, witness, r.round(1)); len(out) != 1 {
		t.Fatal("it lied before its round")
	}
	round := r.round(2)
	truth := round.Updates()(2)
	if out := r.send(leader, victim, truth); len(out) > 0 {
		t.Fatal("the victim got the true update, which overtook the witnesses' copy")
	}
	out := r.send(leader, witness, round)
	if len(out) != 2 || out[0].To != victim || out[1].Message != message.Message(round) {
		t.Fatalf("the victim should get a lie and the witness the truth: %+v", out)
	}
	lie := out[0].Message.(*signed.Update)
	proof := signed.ProveEquivocation(lie.Header, round.Header)
	if err := proof.Verify(r.pool); err != nil || !lie.Opens(r.pool.Current(), 2) || lie.Slice.Prices[0] < 30.05 {
		t.Errorf("the lie is not well formed, truly signed and skewed: %v", err)
	}
	if out := r.send(leader, victim, truth); len(out) != 1 || out[0].Message.(*signed.Update).Header != lie.Header {
		t.Error("a repeat did not repeat the lie")
	}
	for _, p := range []Packet{
		{leader, victim, &signed.Certificate{Header: round.Header}},
		{victim, leader, &message.Share{Header: lie.Header}},
		{witness, leader, proof},
	} {
		if len(r.send(p.From, p.To, p.Message)) > 0 {
			t.Errorf("a %s got from %s to %s", message.Name(p.Message), p.From, p.To)
		}
	}
	if len(r.send(victim, witness, &message.Share{Header: lie.Header})) != 1 {
		t.Error("it interfered with a link that is not its own")
	}
}

func TestASkewIsCertifiedIfAWitnessIsFooled(t *testing.T) {
	r := newRig(t, workload.Fault{Kind: workload.Skew, Round: 1})
	out := r.send(leader, witness, r.round(1))
	lie := out[len(out)-1].Message.(*signed.Round)
	if err := lie.Verify(r.pool.Current()); err != nil || len(out) != 5 || lie.Header == r.round(1).Header {
		t.Fatalf("four agents and the witness should get one skewed round: %v", err)
	}
	digest := lie.Header.Digest()
	for _, p := range out[:4] {
		r.send(p.To, leader, &message.Share{Header: lie.Header, Signed: true, Share: r.keys[p.To][0].Round.Sign(digest[:])})
	}
	out = r.send(witness, leader, signed.Countersign(digest, witness.ID, r.keys[witness][0]))
	if len(out) != 4 || out[0].Message.(*signed.Certificate).Verify(r.pool.Current()) != nil {
		t.Errorf("it did not carry the lie through: %+v", out)
	}
}

func TestACensorIgnoresWhatWitnessesForwardUntilItsIntervalEnds(t *testing.T) {
	r := newRig(t, workload.Fault{Kind: workload.Censor, Round: 1, Agents: []int{victim.ID}})
	r.Open(leader.ID)
	report := &signed.Report{Interval: 1, Region: victim.ID}
	if len(r.send(victim, leader, report)) != 0 || len(r.send(victim, witness, report)) != 1 {
		t.Error("only the leader should be deaf")
	}
	forwarded := &signed.Objects{Reports: []*signed.Report{report, {Region: 1}}}
	if m := r.send(witness, leader, forwarded)[0].Message.(*signed.Objects); len(m.Reports) != 1 || m.Reports[0].Region != 1 {
		t.Errorf("the leader was forwarded %+v", m)
	}
	if len(r.send(victim, leader, &signed.Report{Interval: 2, Region: victim.ID})) != 1 {
		t.Error("it went on into the next interval")
	}
}

func TestAFalseReportIsNotTheLeadersSignature(t *testing.T) {
	r := newRig(t, workload.Fault{Kind: workload.FalseReport, Round: 1, Agents: []int{victim.ID}})
	genuine := &message.Share{Header: r.round(1).Header}
	claimed := r.send(victim, witness, genuine)[0].Message.(*message.Share).Header
	if claimed.Slot() != genuine.Header.Slot() || claimed.Digest() == genuine.Header.Digest() || claimed.Verify(r.pool.Current()) == nil {
		t.Error("it should claim another header for the slot, which the leader has not signed")
	}
	if r.send(victim, witness, genuine)[0].Message != message.Message(genuine) {
		t.Error("it struck twice")
	}
}

// A link that was cut delivers old reports when it heals. An impostor that started over for
// those would sign a second opening, and be named for a lie that it was not told to tell.
func TestAnOldReportDoesNotMakeAnImpostorOpenTwice(t *testing.T) {
	p, agent := pooltest.New(4, 3), pool.Agent(1)
	im := NewImpostor(agent, Loot{
		Pool: func() *pool.Pool { return p.Pool }, Keys: func(party pool.Party) pool.Keyring { return pool.Keyring{p.Secret(party)} },
		Data: func(uint64, int) *grid.Region { return p.Regions[0] }, InForce: func(int) *model.Outputs { return nil }, Random: rand.Reader,
	}, func(*signed.Report, *signed.Equivalent) {})
	openings := map[pool.Hash]bool{}
	for _, interval := range []uint64{2, 1, 2} {
		for _, sent := range im.Intercept(Packet{agent, leader, &signed.Report{Roster: p.Pool.Current().Hash, Interval: interval, Region: agent.ID}}) {
			if rep, ok := sent.Message.(*signed.Report); ok && rep.Interval == 2 {
				openings[rep.Digest()] = true
			}
		}
	}
	if len(openings) != 1 {
		t.Errorf("it signed %d openings", len(openings))
	}
}

// The leader leaves the skeleton out if the core has said that it holds that. An impostor that answered
// all the same would sign a malformed report, and be left out before its lie was due.
func TestAnImpostorAnswersNoUpdateWhoseSkeletonItLacks(t *testing.T) {
	p, agent := pooltest.New(4, 3), pool.Agent(1)
	im := NewImpostor(agent, Loot{
		Pool: func() *pool.Pool { return p.Pool }, Keys: func(party pool.Party) pool.Keyring { return pool.Keyring{p.Secret(party)} },
		Data: func(uint64, int) *grid.Region { return p.Regions[0] }, InForce: func(int) *model.Outputs { return nil }, Random: rand.Reader,
	}, func(*signed.Report, *signed.Equivalent) {})
	h := signed.Header{Roster: p.Pool.Current().Hash, Interval: 1, Round: 1}
	im.Intercept(Packet{agent, leader, &signed.Report{Roster: h.Roster, Interval: 1, Region: agent.ID}})
	im.Intercept(Packet{leader, agent, &signed.Update{Header: h, Skeleton: pool.Hash{1}}})
	if sent := im.Intercept(Packet{leader, agent, &signed.Certificate{Header: h}}); len(sent) != 1 {
		t.Errorf("it sends %d messages", len(sent)-1)
	}
}

// A replica that has just restarted opens detours to the agents that have yet to dial it.
func TestACoreSendsNothingPastItsAttackerByADetour(t *testing.T) {
	r := newRig(t, workload.Fault{Kind: workload.Churn, Round: 1, Agents: []int{victim.ID}})
	if len(r.send(victim, witness, &message.Detour{From: victim, To: leader, Via: witness.ID})) > 0 {
		t.Error("a hostile agent's true reports can reach the leader")
	}
	r = newRig(t, workload.Fault{Kind: workload.Skew, Round: 1})
	r.send(leader, witness, r.round(1))
	if len(r.send(leader, witness, &message.Detour{From: leader, To: victim, Via: witness.ID})) > 0 {
		t.Error("a hostile leader's true update can reach an agent")
	}
	if len(r.send(victim, leader, &message.Detour{From: victim, To: witness, Via: leader.ID})) != 1 {
		t.Error("it drops a detour that it only carries")
	}
}
