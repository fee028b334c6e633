package vault

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A stage is a quick network on which a test moves each party by hand.
type stage struct {
	*world
	t                *testing.T
	replicas, agents []*node
	lost             func(from, to *node, m wire.Value) bool
}

func newStage(t *testing.T, replicas, agents int) *stage {
	s := &stage{world: newWorld(1, replicas, agents), t: t}
	s.delay = func(from, to *node, m wire.Value) (time.Duration, bool) {
		return time.Millisecond, s.lost != nil && s.lost(from, to, m)
	}
	for _, id := range s.cfg.Replicas {
		s.replicas = append(s.replicas, s.add(pool.Replica(id), 25*time.Millisecond))
	}
	for _, id := range s.cfg.Regions {
		s.agents = append(s.agents, s.add(pool.Agent(id), 50*time.Millisecond))
	}
	return s
}

// claims restarts an agent, and reports whether it comes to hold its vault.
func (s *stage) claims(n *node) bool {
	n.start()
	return s.run(20*time.Second, func() bool {
		if n.writer.Phase() == Idle {
			n.writer.Claim(n.clock())
		}
		return n.writer.Phase() == Writing
	})
}

// confirms reports whether a write is confirmed.
func (s *stage) confirms(n *node, list ...Change) bool {
	at := must(n.writer.Write(n.clock(), list...))
	n.step()
	return s.run(20*time.Second, func() bool { return n.writer.Confirmed().Includes(at.Stamp) })
}

// put gives a key of region 1 a value.
func (s *stage) put(key string, value []byte) Ref {
	s.t.Helper()
	n := s.agents[0]
	if n.writer.Phase() != Writing && !s.claims(n) || !s.confirms(n, Change{key, value}) {
		s.t.Fatalf("a write of %q is not confirmed", key)
	}
	return n.writer.Status().Head
}

// readBack gives region 1 an empty disk, and returns the map that it then reads.
func (s *stage) readBack() map[string][]byte {
	s.t.Helper()
	n := s.agents[0]
	n.disk = newMemory()
	if !s.claims(n) {
		s.t.Fatalf("the vault cannot be read back: %q", n.writer.Status().Problem)
	}
	return n.writer.All()
}

func (s *stage) expect(key, value string) {
	s.t.Helper()
	if read := s.readBack()[key]; string(read) != value {
		s.t.Errorf("%q is read back as %.20q, not %.20q", key, read, value)
	}
}

// cut loses all that goes to or from some parties.
func (s *stage) cut(away ...*node) {
	s.lost = func(from, to *node, _ wire.Value) bool {
		for _, n := range away {
			if n == from || n == to {
				return true
			}
		}
		return false
	}
}

// amend tells some parties, or else all, of the world's Config as the next version of the roster.
func (s *stage) amend(told ...*node) {
	s.cfg.Version++
	if told == nil {
		told = append(s.replicas[:len(s.replicas):len(s.replicas)], s.agents...)
	}
	for _, n := range told {
		s.inform(n)
	}
}

func (s *stage) inform(n *node) {
	sign := n.own.Sign
	n.own = s.cfg
	if n.own.Sign = sign; n.keeper != nil {
		n.keeper.Amend()
	}
}

// pass moves all clocks on, a few hours at a time.
func (s *stage) pass(d time.Duration) {
	for ; d > 0; d -= milestoneEvery {
		s.run(200*time.Millisecond, nil)
		for _, nodes := range s.nodes {
			nodes[0].skew += milestoneEvery
		}
	}
	s.run(200*time.Millisecond, nil)
}

// note is signed by the agent of region 1, or by a thief of its key.
func (s *stage) note(at Ref) Note {
	n := Note{Region: 1, Stamp: at.Stamp, Head: at.Digest}
	n.Signature = s.sign(pool.Agent(1), n.digest(s.cfg.Pool))
	return n
}

// plant has a thief give every replica an entry of region 1, and a note of it.
func (s *stage) plant(e Entry) {
	for _, r := range s.replicas {
		s.agents[0].send(r.party, &Offer{Notes: []Note{s.note(e.Ref())}, Tip: e.Ref(), Entries: []Entry{e}})
	}
}

func (s *stage) inventory(v Inventory) *Gossip {
	v.Signature = s.sign(pool.Replica(v.Replica), v.digest(s.cfg.Pool))
	return &Gossip{Inventories: []Inventory{v}}
}

// sentBytes measures the messages of one type that a party sends in some time.
func sentBytes[T any](s *stage, sender *node, d time.Duration) (sum int) {
	before := s.lost
	s.lost = func(from, to *node, m wire.Value) bool {
		if _, is := any(m).(*T); is && from == sender {
			sum += wire.Measure(m).Bytes
		}
		return before != nil && before(from, to, m)
	}
	s.run(d, nil)
	s.lost = before
	return sum
}

// thiefsRun is above all the runs that a clock gives in era 0.
const thiefsRun = 1 << (pool.EraShift - 1)
