package probe

import (
	"testing"

	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/pool"
)

// fourAndThree has four agents, of whom three are a quorum, and three replicas.
func fourAndThree() *pool.Roster {
	r := new(pool.Roster)
	for id := 1; id <= 4; id++ {
		if r.Agents = append(r.Agents, &pool.Member{Party: pool.Agent(id)}); id <= 3 {
			r.Replicas = append(r.Replicas, &pool.Member{Party: pool.Replica(id)})
		}
	}
	return r
}

func TestOneKindOfSetSaysNothingOfTheOther(t *testing.T) {
	r, p := fourAndThree(), NewPast()
	p.Saw(pool.Replica(2), protocol.Position{})
	if p.NeverLedReplicas(r, 4) {
		t.Error("one replica, which may be the liar, was enough")
	}
	p.Saw(pool.Replica(3), protocol.Position{Turn: 3})
	if !p.NeverLedReplicas(r, 4) || p.NeverLedReplicas(r, 3) || p.NeverLedAgents(r, 4) {
		t.Error("the replicas should vouch for turn 4, not for turn 3, and not for the agents")
	}
	for id, turn := range []uint64{0, 3, 4} {
		p.Saw(pool.Agent(id+1), protocol.Position{Turn: turn})
	}
	p.Saw(pool.Agent(1), protocol.Position{Turn: 9}) // it has moved on since
	if p.NeverLedAgents(r, 4) || !p.NeverLedAgents(r, 5) {
		t.Error("the agents should vouch for turn 5, and not for turn 4")
	}
}

func TestLockedAgentMayHaveSavedTheNextInterval(t *testing.T) {
	r, p := fourAndThree(), NewPast()
	p.Saw(pool.Agent(1), protocol.Position{Settled: 6})
	p.Saw(pool.Agent(2), protocol.Position{Settled: 6})
	p.Saw(pool.Agent(3), protocol.Position{Settled: 6, Locked: protocol.Ballot{Turn: 1, Round: 5}})
	if p.SavedSinceStart(r, 7) || !p.SavedSinceStart(r, 8) {
		t.Error("interval 7 may have been saved before the start, and interval 8 cannot")
	}
}
