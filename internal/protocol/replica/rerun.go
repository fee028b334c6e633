package replica

import (
	"io"
	"maps"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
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
// held are the stand-ins of the regions that were absent from that, as far as this replica has kept them: it asks its peers for the rest.
// stuck is as for an outlook. Any goroutine may call abandon, which ends a solve that is under way.
func (g *Reruns) Start(c *signed.Correction, first *signed.Outcome, ledger history.Ledger, held map[pool.Hash]*model.Frozen,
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
	for digest, standIn := range held {
		if err := r.dispatchStore.PutStandIn(digest, standIn); err != nil {
			return nil, nil, err
		}
	}
	return r, r.worker.solver.Abandon, nil
}

// Held returns the stand-ins of the regions that the dispatch in force went without, by digest. Nobody modifies them.
func (r *Replica) Held() map[pool.Hash]*model.Frozen {
	held, head := map[pool.Hash]*model.Frozen{}, r.chain.Head()
	if head == nil {
		return held
	}
	for _, region := range head.Absent {
		digest := r.chain.Part(region).StandIn
		if standIn := r.dispatchStore.StandIn(digest); standIn != nil {
			held[digest] = &standIn.Frozen
		}
	}
	return held
}
