package replica

import (
	"errors"
	"io"
	"maps"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/protocol/vault"
)

// An Outlook is what a second replica starts from, to solve the advisory intervals after a dispatch. It shares with the first
// only what nobody modifies. So the second may have its own goroutine, and nothing that it does or learns reaches the first.
type Outlook struct {
	signer.Outlook

	signer        *signer.Replica
	dispatchStore *history.DispatchStore
	evidenceStore *evidence.Store
	standInKeys   map[pool.Hash]pool.Hash
	skeleton      *message.Skeleton
	solver        *coordinator.Solver
}

// Outlook returns the one that is due after a step, or nil. It returns each only once.
func (r *Replica) Outlook(random io.Reader) *Outlook {
	second, terms := r.signer.Outlook(random)
	if second == nil {
		return nil
	}
	roster := terms.Pool.Current()
	o := &Outlook{
		Outlook: terms, signer: second, dispatchStore: r.dispatchStore.Copy(), evidenceStore: r.evidenceStore.Copy(roster),
		standInKeys: maps.Clone(r.self.standInKeys), skeleton: r.library.skeletons.Last(), solver: r.worker.solver.Offshoot(roster.Settings.Market),
	}
	if !r.worker.busy {
		o.solver.StartFrom(r.worker.solver)
	}
	return o
}

// IsOpen reports whether the replica has an interval under way, by its own clock or by the agents' reports.
func (r *Replica) IsOpen() bool { return r.it.opening.open || r.it.register.Opened() }

// ErrNeedsCentralSolve is why a second run ends early, if the rounds cannot finish one of its intervals.
var ErrNeedsCentralSolve = errors.New("an interval needs a central solve, which a second run never has")

// Start makes the second replica, on a ledger that ends with the base. The machine's jobs call stuck, if it could
// only go on by asking for the regions' data. What it asks to have stored is of no use afterwards.
func (o *Outlook) Start(ledger history.Ledger, stuck func(error)) (*Replica, error) {
	r, err := newSecond(o.signer, ledger, stuck)
	if err != nil {
		return nil, err
	}
	*r.dispatchStore, *r.evidenceStore = *o.dispatchStore, *o.evidenceStore
	r.self.standInKeys, r.worker.solver = o.standInKeys, o.solver
	r.receiver.topologies.Expect(r.dispatchStore.Topologies())
	r.library.skeletons.Add(o.skeleton)
	r.surveyor.forecaster.roster = r.it.roster // its network is the base's
	return r, nil
}

// newSecond makes a replica that writes nothing down, and never asks for a central solve.
func newSecond(s *signer.Replica, ledger history.Ledger, stuck func(error)) (*Replica, error) {
	solve := func(solver *coordinator.Solver, inputs []model.Input) (*model.Update, error) {
		update, err := solver.Solve(inputs)
		if err == nil && update.Slices[0].Disclose {
			stuck(ErrNeedsCentralSolve)
			return nil, ErrNeedsCentralSolve
		}
		return update, err
	}
	return New(Config{Signer: s, Stored: Founded(), History: ledger, VaultFiles: vault.NoFiles{}, Solve: solve})
}

// Abandon ends the second replica's solve, if one is under way. Any goroutine may call it.
func (o *Outlook) Abandon() { o.solver.Abandon() }

// keepOut begins an advisory interval without the regions that the dispatch before it went without. So one that stalls
// costs an outlook the patience only once. A rerun begins without those that its terms name.
func (r *Replica) keepOut() {
	absent, why := r.it.roster.LeftOut(), "the first dispatch or its correction goes without it"
	if r.it.roster.IsAdvisory() && r.chain.Head() != nil {
		absent, why = r.chain.Head().Absent, "the dispatch before this advisory one went without it"
	}
	for _, region := range absent {
		index, _ := r.it.roster.Index(region)
		r.it.register.Fault(index, why, r.clock.Running)
	}
}
