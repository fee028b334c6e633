package probe

import (
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A Past bounds what a replica may have done before it started, by where it has seen
// the other voters stand since. A sound voter only moves forward. So if it is seen in
// an early turn after the start, it cannot have followed the replica in a later one
// before the start.
//
// A probe shows as much, but may be passed by the replicas alone, when the replica had
// led with the agents, or the other way round. Two such sets may share only a liar and
// the replica itself, whose disk may be old. A Past answers for each kind of set apart.
type Past struct{ earliest map[pool.Party]sighting }

type sighting struct {
	turn      uint64
	confirmed uint64 // the voter has confirmed no outcome of a later interval
}

// NewPast has seen nobody.
func NewPast() *Past { return &Past{map[pool.Party]sighting{}} }

// Saw takes a position that a voter has sent over a link since the start. A voter's
// lowest counts, so that one false claim does not spoil its later, true ones.
func (p *Past) Saw(voter pool.Party, at protocol.Position) {
	s := sighting{at.Turn, at.Settled}
	if at.Locked != (protocol.Ballot{}) {
		s.confirmed++
	}
	if old, seen := p.earliest[voter]; seen {
		s = sighting{min(s.turn, old.turn), min(s.confirmed, old.confirmed)}
	}
	p.earliest[voter] = s
}

// NeverLedAgents reports whether the replica cannot have had a quorum of agents follow
// it in this turn, or a later one, before it started.
func (p *Past) NeverLedAgents(r *pool.Roster, turn uint64) bool {
	return p.count(r.Agents, func(s sighting) bool { return s.turn < turn }) >= r.Quorum()
}

// NeverLedReplicas is like NeverLedAgents for all the replicas together. The replica
// does not see itself, so that is all but one.
func (p *Past) NeverLedReplicas(r *pool.Roster, turn uint64) bool {
	return p.count(r.Replicas, func(s sighting) bool { return s.turn < turn }) >= len(r.Replicas)-1
}

// SavedSinceStart reports whether an interval's dispatch cannot have been saved before
// the start. The replica then never reached a later interval before it started.
func (p *Past) SavedSinceStart(r *pool.Roster, interval uint64) bool {
	return p.count(r.Agents, func(s sighting) bool { return s.confirmed < interval }) >= r.Quorum()
}

func (p *Past) count(members []*pool.Member, early func(sighting) bool) (count int) {
	for _, m := range members {
		if s, seen := p.earliest[m.Party]; seen && early(s) {
			count++
		}
	}
	return count
}
