// Package agent is the state machine of one region's agent. Messages and the
// time go in; what to store and send comes out. It has no socket, disk, clock
// or goroutine.
//
// An agent trusts no single replica. It acts on an update only with a
// certificate (round.go), seals only a dispatch whose own part it has checked,
// and only one for each interval (seal.go), and puts a dispatch in force only
// on a majority's receipts (outcome.go).
package agent

import (
	"errors"
	"fmt"
	"io"
	"time"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// Config is what an agent starts from.
type Config struct {
	Region int
	Pool   *pool.Pool
	Keys   pool.Keyring
	Random io.Reader         // must be secure: nonces come from it
	Stored map[string][]byte // all that earlier outputs stored, as far as the disk knows

	// Inputs returns the region's data for an interval, or nil if its operator
	// has not given it yet. It is asked at each step until it returns some.
	// dated is the interval that the data dates from: see protocol.Part.Inputs.
	Inputs func(interval uint64) (data *grid.Region, dated uint64)
}

// An Agent serves one region. It is not safe for concurrent use.
type Agent struct {
	cfg  Config
	self pool.Party
	pool *pool.Pool
	now  time.Time
	out  protocol.Output

	promises promises         // on disk
	notice   *protocol.Notice // on disk; nil until the first outcome

	challenge uint64
	views     map[int]*protocol.View // by replica
	// rejoined is set once a majority has shown that the agent has missed no
	// outcome. Until then it signs nothing.
	rejoined bool
	// doubtful is the newest interval for which it may have made a promise
	// that its disk has forgotten.
	doubtful uint64

	optimiser  *admm.Region
	equivalent *protocol.Equivalent
	interval   *interval // nil between intervals
	pledge     *protocol.Pledge
	proofs     [pool.MaxReplicas + 1]*protocol.Proof // by the replica accused
	quietSince time.Time
	complained uint64 // the last interval whose inputs it could not use
}

// Keys of what an agent stores.
const (
	promisesKey = "promises"
	noticeKey   = "notice"
)

// New starts an agent. It cannot tell whether what was stored is up to date,
// so it begins by asking the replicas.
func New(cfg Config) (*Agent, error) {
	p, err := protocol.StoredPool(cfg.Pool, cfg.Stored)
	if err != nil {
		return nil, err
	}
	a := &Agent{
		cfg: cfg, self: pool.Agent(cfg.Region), pool: p,
		challenge: protocol.RandomNumber(cfg.Random), views: map[int]*protocol.View{},
		optimiser: admm.NewRegion(),
	}
	var notice protocol.Notice
	if err := errors.Join(protocol.Load(cfg.Stored, promisesKey, &a.promises), protocol.Load(cfg.Stored, noticeKey, &notice)); err != nil {
		return nil, err
	}
	if notice.Latest != nil {
		if err := a.checkNotice(&notice); err != nil {
			return nil, fmt.Errorf("the data folder does not match pool.json and region %d: %w", cfg.Region, err)
		}
		a.notice = &notice
	}
	a.cfg.Stored = nil
	return a, nil
}

// Pool is the pool as the agent knows it, with amendments learned since New.
func (a *Agent) Pool() *pool.Pool { return a.pool }

// Connected tells the agent that a link to a replica has come up.
func (a *Agent) Connected(now time.Time, replica int) {
	a.now = now
	a.repeat(pool.Replica(replica), true)
}

// Receive hands the agent a message from a replica. Call Step afterwards.
func (a *Agent) Receive(now time.Time, replica int, m protocol.Message) {
	a.now = now
	if a.pool.Current().Member(pool.Replica(replica)) == nil {
		return
	}
	var err error
	switch m := m.(type) {
	case *protocol.View:
		a.onView(replica, m)
	case *protocol.Update:
		err = a.onUpdate(m)
	case *protocol.Final:
		err = a.onFinal(m)
	case *protocol.Certificate:
		err = a.onCertificate(m)
	case *protocol.SealRequest:
		a.onSealRequest(replica, m)
	case *protocol.Notice:
		err = a.onNotice(m)
	case *protocol.Amendments:
		err = a.onAmendments(m)
	}
	if err != nil {
		a.event(protocol.Event{Kind: protocol.Rejected, Party: pool.Replica(replica), Detail: err.Error()})
	}
}

// Step does whatever has become possible. Call it after each message, and at
// least every 50 ms.
func (a *Agent) Step(now time.Time) protocol.Output {
	a.now = now
	a.rejoin()
	if a.rejoined {
		a.open()
		a.givePledge()
	}
	if a.interval != nil {
		a.act()
	}
	if a.interval != nil {
		a.attest()
		a.seal()
	}
	a.nudge()
	out := a.out
	a.out = protocol.Output{}
	return out
}

// Status is what an agent tells its operator.
type Status struct {
	Rejoined bool   // it has caught up since it started
	Settled  uint64 // the newest interval whose outcome it holds
	Open     uint64 // the interval that it is working on, or 0
	Round    uint64 // the last round that it acted on
	// Notice has that outcome, and the region's part of the dispatch in force.
	// It is nil before the first outcome, and must not be modified.
	Notice *protocol.Notice
}

// Status says where the agent stands.
func (a *Agent) Status() Status {
	s := Status{Rejoined: a.rejoined, Settled: a.latest().Last(), Notice: a.notice}
	if it := a.interval; it != nil {
		s.Open, s.Round = it.number, it.acted
	}
	return s
}

func (a *Agent) broadcast(m protocol.Message) {
	for _, replica := range a.pool.Current().Replicas {
		a.out.Post(replica.Party, m)
	}
	a.quietSince = a.now
}

func (a *Agent) event(e protocol.Event) {
	if e.Interval == 0 && a.interval != nil {
		e.Interval = a.interval.number
	}
	a.out.Events = append(a.out.Events, e)
}
