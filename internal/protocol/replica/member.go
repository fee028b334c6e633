package replica

import (
	"time"

	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/turn"
)

// A member says where the replica stands in the pool: who leads, and whether the replica may
// speak. It only reads, so every part may ask it.
type member struct {
	it            *interval
	turns         *turn.Tracker
	chain         *history.Chain
	evidenceStore *evidence.Store

	party pool.Party
	// signer is the replica's signer, without the methods that sign.
	signer interface {
		Pool() *pool.Pool
		Ready() error
		Leads() bool
		StandInKey(*pool.EnrolledStandIn) (pool.Hash, bool)
	}
	rejoinedAt time.Duration // the barrier sets this, once
	anchored   bool          // and this: see barrier.anchor

	rival *signed.Outcome // a saved dispatch that the ledger contradicts, or nil: see forks.go

	standInKeys map[pool.Hash]pool.Hash // by their digests: see stand_in_keys.go
}

// standInKey returns the key of an enrolled stand-in, if that was encrypted for this replica or a peer has handed it over.
func (m *member) standInKey(e *pool.EnrolledStandIn) (pool.Hash, bool) {
	if key, known := m.standInKeys[e.KeyDigest]; known {
		return key, true
	}
	return m.signer.StandInKey(e)
}

// pool is the pool with every amendment that the replica knows.
func (m *member) pool() *pool.Pool { return m.signer.Pool() }

// active reports whether the replica may vote, sign and answer agents.
func (m *member) active() bool {
	return m.signer.Ready() == nil && !m.evidenceStore.Bars(m.party) && m.rival == nil
}

// leader is the replica whose turn it is.
func (m *member) leader() pool.Party {
	return pool.Replica(signed.LeaderOf(m.it.roster, m.turns.Turn()))
}

// leads reports whether the turn is this replica's, and began after it started. In
// an earlier incarnation it may have signed anything in any other.
func (m *member) leads() bool { return m.active() && m.signer.Leads() }

func (m *member) progress() signed.Progress {
	return signed.Progress{Version: m.it.roster.Version, Turn: m.turns.Turn(), Committed: m.chain.Latest().Last(), Locked: m.it.lock.Ballot()}
}

// turnsAfter is how many turns after another replica this one leads.
func (m *member) turnsAfter(other pool.Party) int {
	n := len(m.it.roster.Replicas)
	return (m.party.ID - other.ID + n) % n
}
