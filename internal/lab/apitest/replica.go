// Package apitest stages a replica behind the API, for the tests of those who read it.
package apitest

import (
	"context"
	"errors"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/node/outlooks"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/waits"
	"tieline.dev/tieline/internal/publish/explain"
)

// A Replica shows the API whatever history a test gives it. That lets a test
// stage what no honest node would do, such as vouching for a stale ledger.
type Replica struct {
	mu      sync.Mutex
	state   State
	changed chan struct{}

	shelved  sync.Once
	outlooks *outlooks.Shelf
}

// A State is what a Replica shows.
type State struct {
	History pooltest.Pool
	// Ahead, if set, is what it catches up with in its next read barrier.
	Ahead      *pooltest.Pool
	Notice     *signed.Notice
	Incidents  []evidence.Incident
	Damaged    uint64 // an interval that it cannot read
	Recovering bool
	Account    *waits.Account // of every interval
	Alone      bool           // its read barrier fails, and it hears of nobody who has its amendments

	AgentsUnheard bool // it passes only the replicas' probe
	Refusing      bool // a refusal is locked, and the notice stands for it
	AwaitsNotes   bool // its disk is new
}

// NewReplica shows the history that p has signed up to now.
func NewReplica(p *pooltest.Pool) *Replica {
	return &Replica{state: State{History: *p, Incidents: p.Incidents}, changed: make(chan struct{})}
}

// Change alters what the replica shows, and wakes those who wait on it.
func (r *Replica) Change(change func(*State)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.state)
	close(r.changed)
	r.changed = make(chan struct{})
}

// Show catches the replica up with p.
func (r *Replica) Show(p *pooltest.Pool) { r.Change(func(s *State) { s.History = *p }) }

func (r *Replica) now() *State {
	r.mu.Lock()
	defer r.mu.Unlock()
	return new(r.state)
}

func (r *Replica) Pool() *pool.Pool               { return r.now().History.Pool }
func (r *Replica) Incidents() []evidence.Incident { return r.now().Incidents }
func (r *Replica) Metrics() prometheus.Gatherer   { return prometheus.NewRegistry() }
func (r *Replica) Recovering() bool               { return r.now().Recovering }
func (r *Replica) Notice() *signed.Notice         { return r.now().Notice }
func (r *Replica) Open(uint64) error              { return nil }

// Networks are those of the dispatches that real regions have solved.
func (r *Replica) Networks() *explain.Archive {
	history, archive := r.now().History, new(explain.Archive)
	for _, record := range history.Records {
		if standIns := history.StandIns(&record.Outcome); standIns != nil {
			archive.Keep(record.Outcome.Last(), standIns)
		}
	}
	return archive
}

// Waits has the state's account, if it has one.
func (r *Replica) Waits(context.Context, uint64) []waits.Word {
	if a := r.now().Account; a != nil {
		return []waits.Word{{Replica: 1, Account: a}}
	}
	return []waits.Word{{Replica: 1, Missing: "it keeps none"}}
}

func (r *Replica) Snapshot() replica.Snapshot {
	latest, _ := r.Committed()
	return replica.Snapshot{
		Recovering: r.Recovering(), Committed: latest, Interval: latest + 1, Phase: replica.Idle, AwaitsNotes: r.now().AwaitsNotes,
		Peers: []replica.Peer{}, Progress: []replica.Convergence{}, LastProgress: []replica.Convergence{},
		Late: []int{}, Absent: []int{}, LeftOut: []replica.LeftOut{}, Disconnected: []int{}, Barred: []pool.Party{},
	}
}

func (r *Replica) Record(interval uint64) (*machine.Record, error) {
	s := r.now()
	if interval == s.Damaged {
		return nil, ledger.ErrDamaged
	}
	if record := s.History.Record(interval); record != nil {
		return record, nil
	}
	return nil, ledger.ErrNotFound
}

func (r *Replica) Committed() (uint64, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state.History.Latest().Last(), r.changed
}

func (r *Replica) Sync(context.Context) (uint64, error) {
	if s := r.now(); s.Alone || s.Recovering {
		return 0, errors.New("no majority")
	} else if s.Refusing {
		return 0, replica.ErrRefusing
	} else if s.AgentsUnheard {
		return 0, replica.ErrAgentsUnheard
	} else if s.Ahead != nil {
		r.Show(s.Ahead)
	}
	latest, _ := r.Committed()
	return latest, nil
}

func (r *Replica) Amend(_ context.Context, a *pool.Amendment) error {
	amended, err := r.Pool().Amend(a)
	if err == nil {
		r.Change(func(s *State) { s.History.Pool = amended })
	}
	return err
}

func (r *Replica) AwaitSpread(context.Context, int) error {
	if r.now().Alone {
		return errors.New("no majority")
	}
	return nil
}

// Stalled is the account of an interval in which a region's agent stood still for four seconds.
func Stalled(region int) *waits.Account {
	return &waits.Account{
		Led: true, ElapsedMs: 4200, Steps: []waits.Spent{{Step: waits.Seal, Ms: 4100}, {Step: "solve", Ms: 100}},
		Awaited: []waits.Wait{{Party: pool.Agent(region), Ms: 4050, For: waits.Seal, LateMs: 4000}},
	}
}
