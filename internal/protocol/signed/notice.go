package signed

import (
	"errors"
	"fmt"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// Nothing is committed without a quorum of the agents, but readers are owed a verdict by the deadline.
// So all the replicas together give notice, in two steps: each signs a Pledge, and once it holds every
// replica's pledge it signs a Notice. signer/notice.go has what each step promises, and why.

// A Lapse says that the time for the intervals from First to Last has run out with no dispatch.
type Lapse struct {
	Roster      pool.Hash // names the pool too
	First, Last uint64    // First is the oldest interval that is not committed
	InForce     uint64    // the last saved interval, or 0
	Previous    pool.Hash // and its digest
	Turn        uint64    // in which the replicas signed
}

// A Notice with every replica's signature shows that its intervals can only be refused, and which
// dispatch stays in force. It is no outcome: the ledger gets their refusal once the agents are back.
type Notice struct {
	Lapse
	Signatures []Receipt // sorted by replica
}

// A Pledge with every replica's signature shows that no dispatch of its first interval has been
// committed in its turn or an earlier one, nor ever will be. It tells a reader nothing.
type Pledge struct {
	Lapse
	Signatures []Receipt // sorted by replica
}

// NoticeDigest is what each replica signs in a Notice.
func (l *Lapse) NoticeDigest() pool.Hash { return pool.Digest("notice", l) }

// PledgeDigest is what each replica signs in a Pledge.
func (l *Lapse) PledgeDigest() pool.Hash { return pool.Digest("pledge", l) }

// Follows reports whether l starts right after latest, which is nil before the first outcome.
func (l *Lapse) Follows(latest *Outcome) bool {
	inForce, previous := latest.InForce()
	return l.First == latest.Last()+1 && l.InForce == inForce && l.Previous == previous
}

// Verify checks that every replica has signed n, with the keys that are still in force.
// Retired keys may be stolen, so their notice counts for nothing. The replicas sign it again.
func (n *Notice) Verify(p *pool.Pool) error {
	if err := n.verifyWhole(p, n.NoticeDigest(), n.Signatures); err != nil {
		return err
	}
	if !p.Current().HasTurn(n.Turn) {
		return errors.New("the notice is not signed with the replicas' keys that are in force")
	}
	return nil
}

// Covers reports whether n, which may be nil, is about an interval.
func (n *Notice) Covers(interval uint64) bool {
	return n != nil && n.First <= interval && interval <= n.Last
}

// Verify checks that every replica has signed g, under the roster that it names.
func (g *Pledge) Verify(p *pool.Pool) error { return g.verifyWhole(p, g.PledgeDigest(), g.Signatures) }

// Voids reports whether g shows that a lock can never be committed. Either may be nil.
func (g *Pledge) Voids(l *Lock) bool {
	if g == nil || l == nil || l.Head == nil {
		return false
	}
	return l.Head.Interval == g.First && l.Ballot().Turn <= g.Turn
}

func (l *Lapse) verifyWhole(p *pool.Pool, digest pool.Hash, signatures []Receipt) error {
	r, err := p.Roster(l.Roster)
	switch {
	case err != nil:
		return err
	case l.Last < l.First || l.InForce >= l.First || r.IsSupersededIn(l.Last):
		return errors.New("its intervals are out of order")
	case !r.HasTurn(l.Turn):
		return errors.New("its turn does not belong to its roster's keys")
	case len(signatures) != len(r.Replicas):
		return fmt.Errorf("it has %d signatures and needs those of all %d replicas", len(signatures), len(r.Replicas))
	}
	for i, m := range r.Replicas {
		if signatures[i].Replica != m.Party.ID || !m.Keys.Message.Verify(digest, signatures[i].Signature) {
			return fmt.Errorf("the signature of %s is missing or not genuine", m.Party)
		}
	}
	return nil
}

func (l *Lapse) Code(c *wire.Coder) {
	l.Roster.Code(c)
	wire.Uint(c, &l.First)
	wire.Uint(c, &l.Last)
	wire.Uint(c, &l.InForce)
	l.Previous.Code(c)
	codeTurn(c, &l.Turn)
}

func (n *Notice) Code(c *wire.Coder) {
	n.Lapse.Code(c)
	wire.List(c, &n.Signatures, pool.MaxReplicas)
}

func (g *Pledge) Code(c *wire.Coder) {
	g.Lapse.Code(c)
	wire.List(c, &g.Signatures, pool.MaxReplicas)
}
