package drill

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/drill/proxy"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A duel is a bare stage on which leaders take turns to send rounds to agent 1, whom a fault lies to.
type duel struct {
	*stage
	keys *pooltest.Pool
}

func newDuel(t *testing.T, others ...workload.Fault) duel {
	d := duel{bareStage(t, append(others, scripted{Kind: workload.Equivocate, Interval: 1, Round: 1, Agents: regions{1}})...), pooltest.New(4, 3)}
	m := &membership{pool: d.keys.Pool, keys: map[pool.Party]pool.Keyring{}}
	for _, replica := range m.pool.Current().Replicas {
		m.keys[replica.Party] = pool.Keyring{d.keys.Secret(replica.Party)}
	}
	d.membership.Store(m)
	return d
}

// lead has a replica begin a round in its turn, and reports whether agent 1 was lied to. Unless
// the round goes to a witness whole, an attacker has too little to make a lie of.
func (d duel) lead(replica int, whole bool) (lied bool) {
	leader := pool.Replica(replica)
	round := &signed.Round{
		Header: signed.Header{Roster: d.roster().Hash, Interval: 1, Turn: uint64(replica), Round: uint64(replica), Leader: replica},
		Inputs: make(signed.Inputs, 4), Update: &model.Update{Slices: slices.Repeat([]model.Slice{{Prices: []float64{30}}}, 4)},
	}
	round.Sign(d.keys.Secret(leader))
	arrive := func(f proxy.Frame) {
		h, _ := message.PeekHeader(f.Data)
		lied = lied || f.To == pool.Agent(1) && h != round.Header
	}
	d.tap(proxy.Frame{From: leader, To: pool.Agent(1), Data: message.Encode(round.Updates()(0))}, arrive)
	if whole {
		d.tap(proxy.Frame{From: leader, To: pool.Replica(replica%3 + 1), Data: message.Encode(round)}, arrive)
	}
	return lied
}

func TestALieThatADeposedLeaderLeftUntoldFallsToTheNext(t *testing.T) {
	d := newDuel(t)
	if d.lead(1, false) || d.lead(2, false) {
		t.Fatal("a lie was told with no round to make it of")
	}
	if d.lead(1, true) {
		t.Error("a leader lied after it had been replaced")
	}
	if !d.lead(3, true) || !d.hampers(pool.Replica(3)) || d.hampers(pool.Replica(1)) {
		t.Errorf("the third leader should have told the lie, and be its one target, but those are %v", d.faults[0].targets)
	}
}

func TestALieIsToldOnce(t *testing.T) {
	if d := newDuel(t); !d.lead(1, true) || d.lead(2, true) {
		t.Error("the first leader should lie, and not the second")
	}
}

func TestALieTakesNoSecondReplicaWhileAnotherFaultHasOne(t *testing.T) {
	d := newDuel(t, scripted{Kind: workload.Cut, Interval: 1, Round: 1, Replica: 1})
	if d.lead(1, false) || d.lead(2, true) {
		t.Error("one replica of three is cut off, and another was made to lie")
	}
}
