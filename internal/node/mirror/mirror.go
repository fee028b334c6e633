// Package mirror shows a pool on the reader's own machine, and trusts no replica.
//
// A Mirror stands in for a replica behind package api, so the console's pages
// and every table are made here, by the same code, from documents whose
// signatures have been checked here. It calls an outcome the newest only when a
// majority of replicas have just said that they know of none newer.
//
//	mirror.go    the pool, and the replicas that it lists
//	serve.go     the mirror behind the API
//	newest.go    what is in force, and which replicas answered wrongly
//	notice.go    the intervals that can now only be refused
//	records.go   older outcomes
//	excerpts.go  one region's part of many outcomes
//	outlooks.go  advisory dispatches
//	proofs.go    the proofs that any replica holds
//	snapshot.go  the running interval, which is only ever one replica's word
//
// It asks the replicas only while it is being asked itself. So a console that
// nobody has open costs nothing.
package mirror

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

const (
	// keptRecords covers the console's page of intervals, with some to spare.
	keptRecords = 64
	// keptExcerptBytes is a week of a region of 2,000 buses.
	keptExcerptBytes = 32 << 20
	// penalty is how long a replica is left alone after an answer that did not
	// verify, since each such answer may be large.
	penalty = 5 * time.Second
	// silentAfter is how long a replica may keep a question before it is shown as silent.
	silentAfter = 5 * time.Second
	// proofsEvery and snapshotEvery are the least time between two such questions.
	proofsEvery   = time.Second
	snapshotEvery = 100 * time.Millisecond
	// readTimeout bounds the search for one older outcome.
	readTimeout = 30 * time.Second
	// yieldAtMost is how long each read of history waits for the line to be free.
	yieldAtMost = 5 * time.Second
	// maxDetailBytes cuts short a text that may come from a hostile replica.
	maxDetailBytes = 300
)

// Config says which pool to mirror.
type Config struct {
	// Pool is the one thing that is taken on trust. It follows amendments from there.
	Pool *pool.Pool
	// Client has the URLs, tokens and HTTP client. Without URLs, the mirror reads
	// those in the roster, and follows a replica that an amendment moves.
	Client client.Config
	// Busy, if set, says when the reader's line is needed for an interval's rounds.
	// The mirror then fetches history only at a trickle.
	Busy func() bool
}

// A Mirror is safe for concurrent use.
type Mirror struct {
	ctx    context.Context
	config Config

	following sync.Mutex // held while amendments are taken over
	advice    shownAdvice

	mu       sync.Mutex
	pool     *pool.Pool
	client   *client.Client
	replicas []*upstream
	answered chan struct{} // closed when a replica has answered, or failed to

	latest      *machine.Record // the newest that any replica has shown
	inForce     *machine.Record
	notice      *signed.Notice // the last that any replica has shown, of those that reach furthest
	grown       chan struct{}  // closed when latest or notice changes
	records     []*machine.Record
	tickets     uint64 // counts the calls of Sync
	forked      string // how two fully signed outcomes contradict each other, if they do
	needsFormat int    // see api.Findings

	word  word
	shelf shelf
}

var _ api.Mirror = (*Mirror)(nil)

// An upstream is what the mirror has seen of one replica. The mirror's lock guards it.
type upstream struct {
	source client.Source
	number int // 0 if the roster lists no replica at its URL

	asked    time.Time // when the question that it now has was put; zero without one
	restTill time.Time
	last     *client.InForce // its last answer that verified
	heard    uint64          // the newest call of Sync that it has answered, in any way
	vouched  uint64          // the newest that it has answered rightly, with a majority behind it
	view     api.Source

	docket docket
}

// New returns a mirror that works until ctx ends. It makes no connection.
func New(ctx context.Context, config Config) (*Mirror, error) {
	m := &Mirror{ctx: ctx, config: config, answered: make(chan struct{}), grown: make(chan struct{})}
	if m.config.Client.HTTPClient == nil {
		m.config.Client.HTTPClient = &http.Client{Transport: transport()}
	}
	context.AfterFunc(ctx, m.config.Client.HTTPClient.CloseIdleConnections)
	return m, m.adopt(config.Pool)
}

// transport asks for compressed answers, unlike a client's own. A control room's
// line is dearer than a millisecond.
func transport() *http.Transport {
	return &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: 8, IdleConnTimeout: time.Minute}
}

// adopt takes a pool, and turns to its replicas if they have moved.
func (m *Mirror) adopt(p *pool.Pool) error {
	config := m.config.Client
	config.Pool, config.Fingerprint, config.Unverified = p.Marshal(), p.Fingerprint().String(), m.unverified
	c, err := client.New(config)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.pool = p
	if slices.EqualFunc(m.replicas, c.Sources(), func(r *upstream, s client.Source) bool { return r.source.URL() == s.URL() }) {
		return nil // the old client keeps what it has seen, and learns the amendments by itself
	}
	var replicas []*upstream
	for _, s := range c.Sources() {
		r := &upstream{source: s, number: numberAt(p.Current(), s.URL())}
		r.view = api.Source{Replica: r.number, URL: s.URL(), State: api.Asking}
		if old := m.replicaAt(s.URL()); old != nil {
			r.view.Wrong = old.view.Wrong
		}
		replicas = append(replicas, r)
	}
	m.client, m.replicas = c, replicas
	return nil
}

// numberAt goes by the roster. A replica's own word for its number could put
// the blame for its answers on another.
func numberAt(r *pool.Roster, address string) int {
	for _, member := range r.Replicas {
		if strings.TrimRight(member.API, "/") == address {
			return member.Party.ID
		}
	}
	return 0
}

func (m *Mirror) replicaAt(address string) *upstream {
	if i := slices.IndexFunc(m.replicas, func(r *upstream) bool { return r.source.URL() == address }); i >= 0 {
		return m.replicas[i]
	}
	return nil
}

func (m *Mirror) currentClient() *client.Client {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.client
}

// follow takes over the amendments that a client has verified. It must come
// before anything that the client has returned is shown.
func (m *Mirror) follow(c *client.Client) error {
	m.following.Lock()
	defer m.following.Unlock()
	known := m.Pool()
	if c.Version() <= known.Current().Version {
		return nil
	}
	amended, err := pool.ParseConfirmed(c.Pool(), known.Fingerprint())
	if err != nil {
		return err
	}
	return m.adopt(amended)
}

// Pool is the pool, with every amendment met so far.
func (m *Mirror) Pool() *pool.Pool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.pool
}
