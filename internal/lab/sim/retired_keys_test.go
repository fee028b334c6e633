package sim

import (
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// signedByRetiredKeys gives a refusal the receipts of all the founding keys, in any ballot.
func (p handPool) signedByRetiredKeys(refusal signed.Refusal, at signed.Ballot) *signed.Outcome {
	o := &signed.Outcome{Refusal: &refusal, Voters: p.pool.Fingerprint(), Ballot: at}
	for _, n := range p.replicas {
		o.AddReceipt(signed.NewReceipt(o, n.party.ID, n.keys[0]))
	}
	return o
}

// Replica 1 misses the first two dispatches under the new keys. Replica 3 then lies to it, with all the old ones.
func TestRetiredKeysCannotRefuseSavedIntervalsAtAReplicaThatMissedThem(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"it restarts, and is sent the refusal", "it was cut off, and is sent history"} {
		t.Run(name, func(t *testing.T) {
			p, wide, _ := justRekeyed(t)
			victim, liar, refusal := p.replicas[0], p.replicas[2], *wide.Refusal
			refusal.Last = 3
			forged, restarts := p.signedByRetiredKeys(refusal, signed.Ballot{}), name[3] == 'r'
			heal := p.sever(func(pk packet) bool { return pk.To == victim.party || pk.From == victim.party })
			p.reach(3, p.nodes[1:]...)
			heal()
			p.hatch(func(pk packet) []packet {
				if pk.To != victim.party {
					return []packet{pk}
				}
				switch m := pk.Message.(type) {
				case *message.Records, *signed.Outcome: // the true history is slow to come
					return nil
				case *message.ReplicaStatus:
					if behind := *m; pk.From == liar.party && restarts {
						behind.Committed = 1
						return append(carrying(pk, &behind), carrying(pk, forged)...)
					} else if pk.From == liar.party {
						return append([]packet{pk}, carrying(pk, &message.Records{Outcomes: []*signed.Outcome{forged}})...)
					}
				}
				return []packet{pk}
			})
			if restarts {
				p.stop(victim, false)
				p.start(victim)
			}
			p.idle(5 * time.Second)
			if o := p.outcomeAt(victim, 2); o != nil && !o.Saved() {
				t.Error("intervals 2 and 3 were saved, and the honest replica's ledger refuses them")
			}
		})
	}
}

// Replica 3 has all the old keys. Whatever it makes with them, the other two must save the next interval without it.
func TestKeysThatWereJustRetiredCannotStopThePool(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, name := range []string{"view changes", "a certificate for the last round of the turn", "a lock for the agents"} {
		t.Run(name, func(t *testing.T) {
			p, wide, _ := justRekeyed(t)
			liar, refusal, founding := p.replicas[2], *wide.Refusal, must(p.pool.Roster(p.pool.Fingerprint()))
			refusal.Last = 2
			ahead, victims := p.lockByRetiredKeys(&refusal, 1000), p.replicas[:2]
			var m message.Message = &ahead.Certificate
			switch name {
			case "view changes":
				// Each replica signs anew under the new roster, which hides these until it restarts on an empty disk.
				view := &signed.NewView{}
				for _, n := range p.replicas {
					view.Changes = append(view.Changes, signed.SignViewChange(founding, limits.MaxTurn-1, n.party.ID, n.keys[0]))
				}
				p.hatch(func(pk packet) []packet {
					if status, is := pk.Message.(*message.ReplicaStatus); is && pk.From == liar.party {
						lie := *status
						lie.NewView = *view
						return carrying(pk, &lie)
					}
					return []packet{pk}
				})
				p.greetWith(p.replicas[0], liar, view)
				m = view
			case "a lock for the agents":
				m, victims = ahead, p.agents
			}
			for _, victim := range victims {
				p.transmit(packet{From: liar.party, To: victim.party, Message: m})
			}
			p.idle(time.Second)
			for _, n := range p.replicas[:2] {
				if turn := n.replica.Snapshot().Turn; turn >= 1000 {
					t.Fatalf("%s is in turn %d", n.party, turn)
				}
			}
			p.stop(liar, true)
			if p.reach(2, p.nodes...); !p.outcomeAt(p.replicas[0], 2).Saved() {
				t.Error("the interval is refused")
			}
		})
	}
}

// A refusal is known by its digest, which does not cover the ballot. So the old keys can sign a true one again, in the last turn.
func TestATrueRefusalThatRetiredKeysSignAgainMovesNoTurn(t *testing.T) {
	t.Parallel()
	p := newHandPool(t, 4)
	p.reach(1, p.nodes...)
	for _, n := range p.agents {
		p.stop(n, false)
	}
	p.reach(2, p.replicas...)
	p.readmit(pool.Replica(1), pool.Replica(2), pool.Replica(3))
	forged := p.signedByRetiredKeys(*p.outcomeAt(p.replicas[0], 2).Refusal, signed.Ballot{Turn: limits.MaxTurn})
	p.hatch(func(pk packet) []packet { // whichever copy comes last is the forged one
		switch m := pk.Message.(type) {
		case *message.Decision:
			if again := *m; m.Latest.Digest() == forged.Digest() {
				again.Latest = forged
				return carrying(pk, &again)
			}
		case *message.Records:
			again := *m
			again.Outcomes = nil
			for _, o := range m.Outcomes {
				if o.Digest() == forged.Digest() {
					o = forged
				}
				again.Outcomes = append(again.Outcomes, o)
			}
			return carrying(pk, &again)
		}
		return []packet{pk}
	})
	victim := p.replicas[0]
	p.idle(time.Second)
	p.stop(victim, true)
	p.swapDisk(victim, EmptyDisk)
	for _, n := range append(p.agents[:4:4], victim) {
		p.start(n)
	}
	p.reach(2, p.nodes...)
	p.stop(victim, false)
	p.start(victim)
	if p.idle(time.Second); victim.replica.Snapshot().Turn == limits.MaxTurn {
		t.Error("the replica is in the last turn")
	}
	if p.reach(4, p.nodes...); !p.outcomeAt(victim, 4).Saved() {
		t.Error("the agents are in the last turn, and nothing is saved")
	}
}

// Only the old keys have signed that the present turn began, and only one replica has seen that. The agents are away.
func TestReplicasInDifferentTurnsMeetAgainAfterAllTheirKeysChange(t *testing.T) {
	t.Parallel()
	for _, replaced := range []bool{false, true} {
		t.Run(fmt.Sprint("with an empty disk: ", replaced), func(t *testing.T) {
			p := newHandPool(t, 4)
			p.reach(1, p.nodes...)
			for _, n := range p.agents {
				p.stop(n, false)
			}
			ahead, founding := p.replicas[0], p.pool.Current()
			heal := p.sever(func(pk packet) bool { _, amends := pk.Message.(*message.Amendments); return !amends })
			view, turn := &signed.NewView{}, ahead.replica.Snapshot().Turn+3
			for _, n := range p.replicas[1:] {
				view.Changes = append(view.Changes, signed.SignViewChange(founding, turn-1, n.party.ID, n.keys[0]))
			}
			p.input(ahead, ahead.process, func() { ahead.replica.Receive(p.clock(ahead), pool.Replica(2), view) })
			p.idle(200 * time.Millisecond)
			p.readmit(pool.Replica(1), pool.Replica(2), pool.Replica(3))
			p.idle(200 * time.Millisecond)
			for _, n := range p.replicas {
				p.stop(n, false)
			}
			if heal(); replaced {
				p.swapDisk(p.replicas[2], EmptyDisk)
			}
			for _, n := range p.replicas {
				p.start(n)
			}
			if ahead.replica.Snapshot().Turn != turn || p.replicas[1].replica.Snapshot().Turn >= turn {
				t.Fatal("the replicas are in the same turn")
			}
			p.agentsLookIn()
			p.reach(2, p.replicas...)
		})
	}
}

// The agents are away. Replica 3 keeps its receipt for a refusal from replica 1, shows replica 2 all three, and falls silent.
// Nothing of that reaches replica 1 until the keys have changed.
func TestALiarThatCompletesARefusalAtOneReplicaAsKeysChangeCannotStopThePool(t *testing.T) {
	p := newHandPool(t, 4)
	p.reach(1, p.nodes...)
	for _, n := range p.agents {
		p.stop(n, false)
	}
	liar := p.replicas[2]
	heal := p.hatch(func(pk packet) []packet {
		o, receipt := pk.Message.(*signed.Outcome)
		_, records := pk.Message.(*message.Records)
		if (receipt || records) && pk.To == pool.Replica(1) {
			return nil
		} else if receipt && pk.From == liar.party {
			return carrying(pk, p.signedByRetiredKeys(*o.Refusal, o.Ballot)) // which are still in force
		}
		return []packet{pk}
	})
	p.reach(2, p.replicas[1])
	p.stop(liar, true)
	p.readmit(pool.Replica(1))
	p.idle(3 * time.Second)
	heal()
	for _, n := range p.agents {
		p.start(n)
	}
	if !p.within(time.Minute, func() bool { return p.replicas[0].committed() >= 4 }) {
		t.Error("a majority of the replicas and every agent are up, and nothing is saved")
	}
	p.swapDisk(liar, EmptyDisk) // as when it is replaced
	p.start(liar)
	p.reach(7, p.nodes...)
}

// completedAtOneReplica has the agents away. Replica 3 keeps its receipt for a refusal from replica 1, and shows replica 2 all three.
// Nothing of that reaches replica 1 until heal is called.
func completedAtOneReplica(t *testing.T) (p handPool, heal func()) {
	p = newHandPool(t, 4)
	p.reach(1, p.nodes...)
	for _, n := range p.agents {
		p.stop(n, false)
	}
	heal = p.hatch(func(pk packet) []packet {
		m := pk.Message
		if d, is := m.(*message.Detour); is {
			m, _ = d.Open(p.pool.Current())
		}
		o, receipt := m.(*signed.Outcome)
		_, records := m.(*message.Records)
		if (receipt || records) && pk.To == pool.Replica(1) {
			return nil
		} else if receipt && pk.From == pool.Replica(3) && o.Last() == 2 {
			return carrying(pk, p.signedByRetiredKeys(*o.Refusal, o.Ballot)) // which are still in force
		}
		return []packet{pk}
	})
	p.reach(2, p.replicas[1])
	p.idle(100 * time.Millisecond) // by when replica 1 has confirmed it
	return p, heal
}

// resumesWithoutTheLiar changes some replicas' keys while replica 3 is silent, and sees that the rest go on.
func (p handPool) resumesWithoutTheLiar(heal func(), rekeyed ...pool.Party) {
	liar := p.replicas[2]
	p.readmit(rekeyed...)
	p.stop(liar, true)
	p.idle(3 * time.Second)
	heal()
	for _, n := range p.agents {
		p.start(n)
	}
	next := p.replicas[1].committed() + 2
	if !p.within(time.Minute, func() bool { return p.replicas[0].committed() >= next }) {
		p.t.Error("a majority of the replicas and every agent are up, and nothing is saved")
	}
	p.swapDisk(liar, EmptyDisk) // as when it is replaced
	p.start(liar)
	p.reach(next+3, p.nodes...)
}

func TestARefusalThatWasCompletedAtOneReplicaIsCommittedAgainWhicheverKeysChange(t *testing.T) {
	t.Parallel()
	for _, rekeyed := range [][]pool.Party{{pool.Replica(1)}, {pool.Replica(2)}, {pool.Replica(3)}, {pool.Replica(1), pool.Replica(2), pool.Replica(3)}} {
		t.Run(fmt.Sprint(rekeyed), func(t *testing.T) {
			p, heal := completedAtOneReplica(t)
			p.stop(p.replicas[2], true)
			p.resumesWithoutTheLiar(heal, rekeyed...)
		})
	}
}

// The agents return before the keys change, and the liar helps to save an interval without replica 1, which still hears of no outcome.
func TestALiarThatCompletesARefusalAtOneReplicaAndGoesOnWithoutTheOtherCannotStopThePool(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `a majority of the replicas and every agent are up, and nothing is saved`) {
		return
	}
	p, heal := completedAtOneReplica(t)
	for _, n := range p.agents {
		p.start(n)
	}
	p.reach(4, p.replicas[1])
	p.stop(p.replicas[2], true)
	p.resumesWithoutTheLiar(heal, pool.Replica(1))
}

// Two agents of four are away. Replica 3 keeps its receipt for a refusal from the other replicas, and shows agent 1 all three.
// The keys then change, and one agent returns, so the pool needs the vote of agent 1, which has closed that interval.
func TestALiarThatCompletesARefusalAtOneAgentAsKeysChangeCannotStopThePool(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, name := range []string{"and no more", "and at one replica", "and all restart", "and messages are lost"} {
		t.Run(name, func(t *testing.T) {
			p := newHandPool(t, 4)
			p.reach(1, p.nodes...)
			ahead, liar := p.agents[0], p.replicas[2]
			p.stop(p.agents[2], false)
			p.stop(p.agents[3], false)
			var whole *signed.Outcome
			heal := p.hatch(func(pk packet) []packet {
				switch m := pk.Message.(type) {
				case *signed.Outcome:
					if pk.From == liar.party && m.Last() == 2 {
						whole = p.signedByRetiredKeys(*m.Refusal, m.Ballot) // which are still in force
					}
					if pk.To != liar.party {
						return nil
					}
				case *message.Records, *message.Detour, *message.Decision:
					return nil
				}
				return []packet{pk}
			})
			if !p.within(2*time.Minute, func() bool { return whole != nil }) {
				t.Fatal("the liar confirms no refusal")
			}
			p.idle(100 * time.Millisecond) // by when the others have confirmed it
			decision := *ahead.agent.Status().Decision
			decision.Latest, decision.InForce = whole, decision.Latest
			p.input(ahead, ahead.process, func() { ahead.agent.Receive(p.clock(ahead), 3, &decision) })
			if n := p.replicas[1]; name == "and at one replica" {
				p.input(n, n.process, func() { n.replica.Receive(p.clock(n), liar.party, whole) })
			}
			p.stop(liar, true)
			p.reach(2, ahead)
			p.readmit(pool.Replica(1))
			p.idle(3 * time.Second)
			heal()
			if name == "and all restart" {
				for _, n := range []*node{ahead, p.replicas[0], p.replicas[1]} {
					p.stop(n, false)
					p.start(n)
				}
			}
			seen := map[string]int{}
			p.sever(func(pk packet) bool { // the first few of each kind, to that agent and from it
				kind := fmt.Sprintf("%v %v %T", pk.From, pk.To, pk.Message)
				seen[kind]++
				return name == "and messages are lost" && (pk.From == ahead.party || pk.To == ahead.party) && seen[kind] <= 2
			})
			p.start(p.agents[2])
			if !p.within(time.Minute, func() bool { return p.replicas[0].committed() >= 3 }) {
				t.Error("a majority of the replicas and a quorum of the agents are up, and nothing is committed")
			}
			p.swapDisk(liar, EmptyDisk) // as when it is replaced
			p.start(liar)
			p.start(p.agents[3])
			p.reach(p.replicas[0].committed()+2, p.nodes...)
		})
	}
}
