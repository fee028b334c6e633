package replica

import (
	"io"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/wire"
)

// Reruns starts the second replicas that solve saved intervals again, in the idle time after one dispatch.
// They start cold, and share with the binding replica only what nobody modifies. It is safe for concurrent use.
type Reruns struct {
	*signer.Reruns
	evidenceStore *evidence.Store
	standInKeys   map[pool.Hash]pool.Hash
}

// Reruns returns those that may follow a step, or nil. It returns them once for each dispatch.
func (r *Replica) Reruns(random io.Reader) *Reruns {
	signers := r.signer.Reruns(random)
	if signers == nil {
		return nil
	}
	return &Reruns{signers, r.evidenceStore.Copy(r.it.roster), maps.Clone(r.self.standInKeys)}
}

// Start makes the second replica for a correction, on a ledger that ends just before its first dispatch.
// kept returns what StandIns gave after a dispatch, as far as the replica still has that: it asks its peers for the rest.
// stuck is as for an outlook. Any goroutine may call abandon, which ends a solve that is under way.
func (g *Reruns) Start(c *signed.Correction, first *signed.Outcome, ledger history.Ledger, kept func(interval uint64) map[string][]byte,
	stuck func(error)) (second *Replica, abandon func(), err error) {
	s, err := g.Replica(c, first)
	if err != nil {
		return nil, nil, err
	}
	r, err := newSecond(s, ledger, stuck)
	if err != nil {
		return nil, nil, err
	}
	*r.evidenceStore, r.self.standInKeys = *g.evidenceStore.Copy(r.it.roster), maps.Clone(g.standInKeys)
	r.worker.solver = r.worker.solver.Offshoot(r.it.roster.Settings.Market)
	if inForce := r.chain.InForce(); inForce != nil && len(r.it.roster.LeftOut()) > 0 {
		held := slices.DeleteFunc(slices.Clone(inForce.Parts), func(p dispatch.Part) bool { return !slices.Contains(r.it.roster.LeftOut(), p.Region) })
		r.dispatchStore.Recall(held, kept(inForce.Last()))
	}
	return r, r.worker.solver.Abandon, nil
}

// StandIns returns those that the dispatch in force has left, for a later rerun, and its interval. It returns none
// if that is no later than after, or the pool has no period. Nobody modifies them.
func (r *Replica) StandIns(after uint64) (interval uint64, entries map[string]wire.Value) {
	inForce := r.chain.InForce()
	if inForce.Last() <= after || r.it.roster.Settings.OnDemand() {
		return after, nil
	}
	return inForce.Last(), r.dispatchStore.Entries(inForce.Parts)
}
