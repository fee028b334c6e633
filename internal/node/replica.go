package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tieline.dev/tieline/internal/node/corrections"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/node/outlooks"
	"tieline.dev/tieline/internal/node/revisions"
	"tieline.dev/tieline/internal/node/rights"
	"tieline.dev/tieline/internal/node/transport"
	"tieline.dev/tieline/internal/node/volumes"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/explain"
	"tieline.dev/tieline/internal/sleep"
)

// A Replica is a running replica. Its exported methods are safe for concurrent
// use, and show nothing that is not on its disk.
type Replica struct {
	*group
	*host
	ledger    *ledger.Ledger
	vaults    *volumes.Files // they outlast a machine, whose last job may still be writing
	advice    *outlooks.Shelf
	revisions *revisions.Keeper
	docket    corrections.Docket
	metrics   *replicaMetrics
	lobby     *transport.Lobby
	port      *gate.Port
	standIns  *corrections.StandIns

	networks explain.Archive

	calls    chan *call
	finished chan finishedJob

	growth    sync.Mutex     // guards the next three
	committed uint64         // the end of the ledger, as last announced
	notice    *signed.Notice // likewise
	grown     chan struct{}  // closed and replaced when either changes
	view      atomic.Pointer[view]
	newest    atomic.Pointer[machine.Record]

	reads, views batcher

	// These belong to the loop.
	machine  *replica.Replica // nil after a failed write
	anchored bool             // what the next machine is told: see replica.Config
	heldUpTo uint64           // see keepStandIns
	stepping []*call          // wait for this step's write
	reading  []*call          // wait at the read barrier, in the order of their tickets
}

// StartReplica runs the replica of this folder until ctx ends.
func StartReplica(ctx context.Context, party *folder.Party, log *slog.Logger) (*Replica, error) {
	return startReplica(ctx, party, log, openFolder)
}

func startReplica(ctx context.Context, party *folder.Party, log *slog.Logger, open opener) (*Replica, error) {
	r := &Replica{
		group: newGroup(ctx), grown: make(chan struct{}),
		calls: make(chan *call, maxCalls), finished: make(chan finishedJob),
	}
	var l net.Listener
	err := r.load(party, log, open)
	if err == nil {
		l, err = r.listen(party.Config.Listen)
	}
	if err != nil {
		r.abort(err)
		return nil, r.Wait()
	}
	r.running.Go(r.run)
	r.running.Go(r.scrub)
	r.running.Go(r.keepRevisions)
	r.running.Go(func() { r.abort(r.serve(r.ctx, l, r.lobby)) })
	if next := listenAlso(party.NextListen, party.Config.Listen, r.listen, r.log.Logger); next != nil {
		r.running.Go(func() { r.abort(r.serve(r.ctx, next, r.lobby)) })
	}
	r.running.Go(func() { warmUp(r.Pool().Current()) })
	return r, nil
}

func (r *Replica) listen(address string) (net.Listener, error) { return listen(r.network, address) }

func (r *Replica) load(party *folder.Party, log *slog.Logger, open opener) error {
	if !party.Config.Party.IsReplica() {
		return fmt.Errorf("%s is the folder of %s; run it with 'tieline agent'", party.Dir, party.Config.Party)
	}
	if party.Config.Listen == "" {
		return fmt.Errorf(`%s must say, as "listen", where to accept links`, party.Path(folder.ConfigFile))
	}
	p, err := party.LoadPool()
	if err != nil {
		return err
	}
	data, err := open.data(r.group, party)
	if err != nil {
		return err
	}
	r.host, err = newHost(party, p, data, log, r.running.Go)
	if err != nil {
		return err
	}
	r.ledger, err = ledger.Open(r.data)
	if err != nil {
		return fmt.Errorf("%s: %w", party.DataDir(), err)
	}
	r.vaults = volumes.Open(r.data)
	r.openOutlooks(open)
	if err := r.openRevisions(); err != nil {
		return err
	}
	r.openStandIns(open)
	r.committed, r.metrics = r.ledger.Last(), newReplicaMetrics(r)
	if err := r.build(r.now()); err != nil {
		return fmt.Errorf("%s: %w", party.Dir, err)
	}
	r.look()
	room := places(descriptorsPerPeer*len(r.Pool().Current().Members()), r.log.Logger)
	r.lobby, r.port = transport.NewLobby(room), gate.NewPort(room, r.uplink)
	return nil
}

// ServeAPI serves the public API where the config says, until the replica stops.
func (r *Replica) ServeAPI(handler gate.Handler) error {
	l, certificate, err := r.listenAPI(r.party)
	if err != nil {
		return err
	}
	r.serveHTTP(r.port, l, certificate, handler, r.log.Logger)
	safely := r.listen
	if certificate == nil {
		safely = func(address string) (net.Listener, error) {
			return listenLoopback(r.network, address, "set tls_cert and tls_key")
		}
	}
	if next := listenAlso(r.party.NextAPI, r.party.Config.API, safely, r.log.Logger); next != nil {
		r.serveHTTP(r.port, next, certificate, handler, r.log.Logger)
	}
	return nil
}

// LoadTokens reads the tokens for the replica's API. Reload keeps them up to date.
func (r *Replica) LoadTokens() (*rights.Tokens, error) { return r.secrets.loadTokens(r.party, r.Pool) }

// Pool is the pool with every amendment that the replica knows of.
func (r *Replica) Pool() *pool.Pool { return r.pool.Load() }

// Metrics are the replica's figures for Prometheus.
func (r *Replica) Metrics() prometheus.Gatherer { return r.metrics.registry }

// Record returns the ledger's record that covers an interval. It fails with
// ledger.ErrNotFound, or with ledger.ErrDamaged, which the scrub takes up.
func (r *Replica) Record(interval uint64) (*machine.Record, error) {
	return history.Get(r.ledger, interval)
}

// Newest is the record that this run last put in the ledger, or nil. It must not be modified.
func (r *Replica) Newest() *machine.Record { return r.newest.Load() }

// Committed is the newest interval in this replica's ledger, which may be behind
// the pool: see Sync. The channel is closed when the ledger grows, or the notice changes.
func (r *Replica) Committed() (latest uint64, changed <-chan struct{}) {
	r.growth.Lock()
	defer r.growth.Unlock()
	return r.committed, r.grown
}

// Notice is that of the intervals which can now only be refused, or nil.
func (r *Replica) Notice() *signed.Notice {
	r.growth.Lock()
	defer r.growth.Unlock()
	return r.notice
}

// announceGrowth wakes whoever waits for the ledger to grow, or for a notice.
func (r *Replica) announceGrowth() {
	r.growth.Lock()
	defer r.growth.Unlock()
	last, notice := r.ledger.Last(), r.notice
	if r.machine != nil {
		notice = r.machine.Notice()
	}
	if last != r.committed || notice != r.notice {
		close(r.grown)
		r.committed, r.notice, r.grown = last, notice, make(chan struct{})
	}
}

// scrub reads the whole ledger, slowly and for ever, so that damage is found
// while the other replicas still have good copies. It also passes on the damage
// that reads and the start have found.
func (r *Replica) scrub() {
	next, restUntil := uint64(1), time.Time{}
	for ; r.ctx.Err() == nil; sleep.For(r.ctx, scrubEvery) {
		if next <= r.ledger.Last() && time.Now().After(restUntil) {
			after, err := r.ledger.Scrub(next, scrubRecords)
			if err != nil && !errors.Is(err, ledger.ErrDamaged) {
				r.alarm("scrub", "the ledger fails its check: "+err.Error())
			}
			next = max(next, after)
			if next > r.ledger.Last() {
				next, restUntil = 1, time.Now().Add(scrubRest)
			}
		}
		if damaged := r.ledger.Damaged(); len(damaged) > 0 {
			r.alarm("damage", fmt.Sprintf("the ledger is damaged from interval %d, and is being repaired from the other replicas; check the disk", damaged[0]))
			_ = r.do(r.ctx, func(time.Time) error { // if this fails, the next pass asks again
				for _, interval := range damaged {
					r.machine.Repair(interval)
				}
				return nil
			})
		}
	}
}
