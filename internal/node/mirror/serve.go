package mirror

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
)

// Handler serves the API, and the pages that it is given, to readers on this machine.
func (m *Mirror) Handler(pages http.Handler) http.Handler {
	return readOnly(api.New(api.Config{Replica: m, Outlooks: advisor{m}, Console: pages}))
}

// OnDemand is the handler of a mirror that is made at the first request, and then
// keeps up with the pool that its owner holds. The owner decides who may read.
func OnDemand(ctx context.Context, held func() *pool.Pool, config Config, pages http.Handler) *Lazy {
	var mu sync.Mutex
	var m *Mirror
	var server http.Handler
	return &Lazy{func() (*Mirror, http.Handler, error) {
		mu.Lock()
		defer mu.Unlock()
		if m != nil {
			return m, server, m.catchUp(held())
		}
		config.Pool = held()
		made, err := New(ctx, config)
		if err == nil {
			m, server = made, readOnly(api.New(api.Config{Replica: made, Outlooks: advisor{made}, PublicRead: true, Console: pages}))
		}
		return m, server, err
	}}
}

// A Lazy is a mirror that is made when it is first needed.
type Lazy struct {
	current func() (*Mirror, http.Handler, error)
}

func (l *Lazy) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	if _, server, err := l.current(); err != nil {
		http.Error(w, "the console cannot read the pool: "+err.Error(), http.StatusServiceUnavailable)
	} else {
		server.ServeHTTP(w, req)
	}
}

// Excerpts is [Mirror.Excerpts].
func (l *Lazy) Excerpts(ctx context.Context, region int, from, to uint64) ([]*document.Excerpt, error) {
	m, _, err := l.current()
	if err != nil {
		return nil, err
	}
	return m.Excerpts(ctx, region, from, to)
}

// catchUp adopts a later version of the pool, which the caller has verified.
func (m *Mirror) catchUp(p *pool.Pool) error {
	m.following.Lock()
	defer m.following.Unlock()
	if p.Current().Version <= m.Pool().Current().Version {
		return nil
	}
	return m.adopt(p)
}

var errReadOnly = errors.New("a console only reads; send this to a replica")

func readOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.Method != http.MethodGet && req.Method != http.MethodHead {
			w.Header().Set("Allow", "GET, HEAD")
			http.Error(w, errReadOnly.Error(), http.StatusMethodNotAllowed)
			return
		}
		next.ServeHTTP(w, req)
	})
}

// Recovering is false: a mirror has no disk that could be old.
func (m *Mirror) Recovering() bool { return false }

// Metrics are none. Each replica serves its own.
func (m *Mirror) Metrics() prometheus.Gatherer { return prometheus.Gatherers{} }

// Amend fails, since a mirror only reads.
func (m *Mirror) Amend(context.Context, *pool.Amendment) error { return errReadOnly }

// AwaitSpread fails likewise.
func (m *Mirror) AwaitSpread(context.Context, int) error { return errReadOnly }

// Open fails, since a mirror only reads.
func (m *Mirror) Open(uint64) error { return errReadOnly }
