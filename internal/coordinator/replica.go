package coordinator

import (
	"errors"
	"fmt"
	"io"
	"time"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/ledger"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/raftlog"
)

// Config is what a replica starts from.
type Config struct {
	ID      int
	Pool    *pool.Pool
	Keys    pool.Keyring
	Random  io.Reader
	Stored  map[string][]byte // all that earlier outputs stored, as far as the disk knows
	History History
}

// History is the ledger as earlier outputs left it. Jobs read it too, so it
// must be safe for concurrent use. A record's Data is a protocol.Record.
type History interface {
	Last() uint64
	Get(interval uint64) (ledger.Record, error)
}

// Output is what one step asks of the node. Append and Repair, like Store, must
// be durable before anything is sent or served.
type Output struct {
	protocol.Output
	Append []ledger.Record
	Repair []ledger.Record
	Jobs   []Job
	Read   uint64 // reads with tickets up to this may be served
}

// A Job is slow work that touches nothing that the replica does. Run it on any
// goroutine, then call done where the replica runs, and then Step.
type Job func() (done func())

// A Replica is not safe for concurrent use.
type Replica struct {
	cfg    Config
	self   pool.Party
	pool   *pool.Pool
	secret *pool.Secret // nil if the roster lists none of its keys
	out    Output

	now time.Time
	// clock counts only the time during which the replica was running, so that
	// waking from a pause does not make everyone else look late.
	clock time.Duration

	log    *raftlog.Log
	peers  []*peer // by ID; nil for this replica and for 0
	agents map[int]*agentLink
	rejoining
	election
	chain
	evidence
	gossip
	fetching

	interval *interval // the oldest that is not settled
	solver   *admm.Solver
	solving  bool // a job has the solver

	lastTrace []Progress // of the interval just settled, for snapshots
}

// Keys of what a replica stores.
const (
	foundedKey  = "founded"
	raftKey     = "raft"
	voteKey     = "vote"
	resolvedKey = "resolved"
	waveringKey = "wavering"
	proofKeys   = "proof/"
	standInKeys = "stand-ins/"
)

// Founded is what the command that creates a pool puts in each replica's store.
// Replicas whose disks are all empty wait for ever, rather than start a second
// history.
func Founded() map[string][]byte { return map[string][]byte{foundedKey: {1}} }

// New starts a replica. It is held back until the others have told it what its
// disk may have forgotten.
func New(cfg Config) (*Replica, error) {
	p, err := protocol.StoredPool(cfg.Pool, cfg.Stored)
	if err != nil {
		return nil, err
	}
	roster, self := p.Current(), pool.Replica(cfg.ID)
	if roster.Member(self) == nil {
		return nil, fmt.Errorf("the pool has no %s", self)
	}
	state := raftlog.Initial()
	if _, stored := cfg.Stored[raftKey]; stored {
		state = raftlog.State{}
	}
	if err := protocol.Load(cfg.Stored, raftKey, &state); err != nil {
		return nil, err
	}
	r := &Replica{
		cfg: cfg, self: self, pool: p, secret: cfg.Keys.For(roster, self),
		log: raftlog.New(cfg.ID, len(roster.Replicas), state), peers: make([]*peer, len(roster.Replicas)+1),
		agents: map[int]*agentLink{}, solver: admm.NewSolver(),
	}
	for _, m := range roster.Replicas {
		if m.Party != self {
			r.peers[m.Party.ID] = &peer{party: m.Party}
		}
	}
	r.heldBack, r.nonce, r.salt = true, r.random(), r.random()
	r.probe = r.random() >> 2
	_, r.founded = cfg.Stored[foundedKey]
	if err := errors.Join(r.loadProofs(cfg.Stored), r.loadChain(cfg.Stored)); err != nil {
		return nil, err
	}
	r.cfg.Stored = nil
	r.nextInterval()
	return r, nil
}

// Receive hands the replica a message. Call Step after a batch of them.
func (r *Replica) Receive(now time.Time, from pool.Party, m protocol.Message) {
	r.setTime(now)
	var err error
	switch m := m.(type) {
	case *protocol.Amendments: // these two are as good from anyone
		err = r.Amend(now, m.List...)
	case *protocol.Proof:
		err = r.onProof(from, m)
	default:
		if from == r.self || r.roster().Member(from) == nil || r.barred[from] {
			return
		}
		if from.IsReplica() {
			err = r.fromReplica(r.peers[from.ID], m)
		} else {
			err = r.fromAgent(from.ID, m)
		}
	}
	r.reject(from, err)
}

func (r *Replica) fromAgent(region int, m protocol.Message) error {
	seat := r.interval.seat(region)
	switch m := m.(type) {
	case *protocol.Standing:
		return r.onStanding(seat, m)
	case *protocol.Equivalent:
		return r.onEquivalent(region, m)
	case *protocol.Report:
		return r.onReport(region, m)
	case *protocol.Share:
		return r.onShare(seat, m)
	case *protocol.SealShare:
		r.onSealShare(seat, m)
	case *protocol.Pledge:
		r.onPledge(seat, m)
	case *protocol.Outcome:
		return r.onSettled(m)
	}
	return nil
}

func (r *Replica) fromReplica(p *peer, m protocol.Message) error {
	switch m := m.(type) {
	case *protocol.Status:
		r.onStatus(p, m)
	case *protocol.Raft:
		return r.onRaft(p, m)
	case *protocol.Round:
		return r.onRound(p, m)
	case *protocol.Countersignature:
		return r.onCountersignature(m)
	case *protocol.Certificate:
		return r.onCertificate(m)
	case *protocol.Need:
		p.need = m
	case *protocol.Lack:
		r.onLack(p, m)
	case *protocol.Relay:
		r.onRelay(p, m)
	case *protocol.Materials:
		return r.onMaterials(p, m)
	case *protocol.Outcome:
		return r.onVote(p, m)
	case *protocol.Fetch:
		r.onFetch(p, m)
	case *protocol.Records:
		r.onRecords(p, m)
	case *protocol.Challenge:
		r.onChallenge(p, m)
	case *protocol.Answer:
		return r.onAnswer(p, m)
	}
	return nil
}

// Step does whatever has become possible. Call it at least every 10 ms.
func (r *Replica) Step(now time.Time) Output {
	r.setTime(now)
	r.catchUp()
	r.rejoin()
	r.answerPeers()
	r.takeAttendance()
	if r.active() {
		r.elect()
		r.readLog()
		if r.leads() {
			r.lead()
		} else if r.leader != 0 {
			r.witness()
			r.watchLeader()
		}
		r.readLog()
		r.keepStandIns()
		r.considerRefusal()
		r.castVote()
	}
	r.tally()
	if r.active() {
		r.sendViews()
	}
	r.sendStatus()
	r.flushLog()
	r.confirmReads()
	out := r.out
	r.out = Output{}
	return out
}

// Amend adopts newer rosters. No dispatch mixes versions, so the rounds of an
// open interval start over; a dispatch that is already committed is sealed as
// it stands. The others learn of it when they next show their version.
func (r *Replica) Amend(now time.Time, amendments ...*pool.Amendment) error {
	r.setTime(now)
	p, err := r.pool.Amend(amendments...)
	if err != nil || p.Current() == r.roster() {
		return err
	}
	// Send it first: once a party's own key has changed, the links that it
	// holds are the only ones that the others would accept.
	news := &protocol.Amendments{List: p.Since(r.roster().Version)}
	for _, m := range r.roster().Members() {
		if m.Party != r.self {
			r.out.Post(m.Party, news)
		}
	}
	r.pool, r.secret = p, r.cfg.Keys.For(p.Current(), r.self)
	r.out.PutPool(p)
	r.reviewBars()
	r.restartInterval()
	r.event(protocol.Event{Kind: protocol.Amended, Digest: r.roster().Hash, Detail: fmt.Sprint("version ", r.roster().Version)})
	return nil
}

// Pool is the pool as the replica knows it, with amendments learned since New.
func (r *Replica) Pool() *pool.Pool { return r.pool }

func (r *Replica) roster() *pool.Roster { return r.pool.Current() }

// active reports whether the replica may vote, sign and answer agents.
func (r *Replica) active() bool { return !r.heldBack && r.secret != nil && !r.barred[r.self] }

func (r *Replica) setTime(now time.Time) {
	const longestStep = 250 * time.Millisecond
	r.clock += min(max(now.Sub(r.now), 0), longestStep)
	r.now = now
}

// since is how long the replica has run since a reading of its clock.
func (r *Replica) since(t time.Duration) time.Duration { return r.clock - t }

// every reports whether a timer has run out and, if so, winds it up again.
func (r *Replica) every(timer *time.Duration, period time.Duration) bool {
	if r.clock < *timer {
		return false
	}
	*timer = r.clock + period
	return true
}

func (r *Replica) random() uint64 { return protocol.RandomNumber(r.cfg.Random) }

func (r *Replica) event(e protocol.Event) {
	if e.Interval == 0 && r.interval != nil {
		e.Interval = r.interval.number
	}
	r.out.Events = append(r.out.Events, e)
}

// reject notes something bad that proves nothing: it is counted and shown.
func (r *Replica) reject(from pool.Party, err error) {
	if err != nil {
		r.event(protocol.Event{Kind: protocol.Rejected, Party: from, Detail: err.Error()})
	}
}

func (r *Replica) trouble(err error) {
	if err != nil {
		r.event(protocol.Event{Kind: protocol.Trouble, Detail: err.Error()})
	}
}
