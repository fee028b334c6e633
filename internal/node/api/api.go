// Package api is a replica's public HTTP interface, as docs/openapi.yaml
// describes it.
//
// An outcome in the local ledger never changes, and is served at once. Any
// answer that implies "and nothing newer" first passes the replica's read
// barrier, so that a read never goes back in time, whichever replica answers.
package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/node/rights"
	"tieline.dev/tieline/internal/node/web"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/waits"
	"tieline.dev/tieline/internal/publish/document"
)

// A Replica is what the API serves. Its methods are safe for concurrent use.
type Replica interface {
	Pool() *pool.Pool
	Snapshot() replica.Snapshot
	// Recovering is the snapshot's field, without the wait for a snapshot.
	Recovering() bool
	Incidents() []evidence.Incident
	Metrics() prometheus.Gatherer
	// Record reads the ledger, and never returns a damaged record.
	Record(interval uint64) (*machine.Record, error)
	// Committed is the end of the local ledger. changed closes when it grows, or the notice changes.
	Committed() (latest uint64, changed <-chan struct{})
	// Notice is that of the intervals which can now only be refused, or nil. It goes only once Committed has reached its end.
	Notice() *signed.Notice
	// Sync returns once the local ledger holds all that was committed when it
	// was called. It fails without a majority, or with replica.ErrAgentsUnheard or ErrRefusing.
	Sync(ctx context.Context) (latest uint64, err error)
	Amend(ctx context.Context, a *pool.Amendment) error
	// AwaitSpread returns once a majority of the replicas hold a version that this one has adopted.
	AwaitSpread(ctx context.Context, version int) error
	Open(interval uint64) error
	// Waits are the words on a committed interval: a replica's own, or at a Mirror every replica's.
	Waits(ctx context.Context, interval uint64) []waits.Word
}

// Config says what to serve, and to whom.
type Config struct {
	Replica Replica
	ID      int // the replica's number
	// Newest is optional. It has a record of the ledger in memory, or nil, so that those who wait for that need not have it read back.
	Newest func() *machine.Record

	// Outlooks is optional.
	Outlooks Outlooks

	Tokens     *rights.Tokens
	PublicRead bool // anyone may read, from anywhere

	Console http.Handler // serves the paths that are not the API's; optional
	Log     *slog.Logger // optional
}

// A Server is the API's handler. It counts on a gate.Port to bound the number
// of requests, and gives all costly work to gate.Work.
type Server struct {
	config  Config
	replica Replica
	log     *slog.Logger
	mux     *http.ServeMux
	scrapes http.Handler

	recent    cache[uint64, *record]
	encodings cache[uint64, *record]
	glances   cache[uint64, *glance]
	excerpted cache[excerptKey, *document.Excerpt]

	zippers compressors
}

// A route is one operation of docs/openapi.yaml.
type route struct {
	pattern string
	query   string // the parameters that it takes
	access  access
	// always marks the few that a replica serves even while it is recovering:
	// they say how it is, and nothing about the ledger.
	always bool
	serve  handler
}

// A handler returns an error only if it has written nothing.
type handler func(http.ResponseWriter, *http.Request) error

func (s *Server) routes() []route {
	return []route{
		{"GET /v1/dispatch", "have", readers, false, s.inForce},
		{"GET /v1/intervals", "from to", readers, false, s.history},
		{"GET /v1/intervals/{n}", "wait committed", readers, false, s.interval},
		{"GET /v1/intervals/{n}/encoding", "", readers, false, s.encoding},
		{"GET /v1/intervals/{n}/regions", "wait", readers, false, s.regions},
		{"GET /v1/intervals/{n}/buses/{bus}", "wait", readers, false, s.explainPrice},
		{"GET /v1/intervals/{n}/waits", "wait", readers, false, s.waits},
		{"GET /v1/summaries", "from to count", readers, false, s.summaries},
		{"GET /v1/regions/{region}/excerpts", "from to", readers, false, s.excerpts},
		{"GET /v1/regions/{region}/series", "from to bus", readers, false, s.series},
		{streamPattern, "from view", readers, false, s.stream},
		{"GET /v1/market/{table}", "from to view", readers, false, s.market},
		{"GET /v1/outlook", "after regions", readers, false, s.outlook},
		{"GET /v1/outlook/intervals/{n}", "after", readers, false, s.advisoryInterval},
		{"GET /v1/outlook/market/{table}", "after view", readers, false, s.advisoryMarket},
		{"GET /v1/statement", "from to region view", readers, false, s.statement},
		{"GET /v1/proofs", "from to", readers, false, s.proofs},
		{"GET /v1/proofs/{digest}", "from to", readers, false, s.proof},
		{"GET /v1/proofs/{digest}/contrast", "from to", readers, false, s.contrast},
		{"GET /v1/proofs/{digest}/recipients", "from to", readers, false, s.recipients},
		{"GET /v1/pool", "", readers, false, s.pool},
		{"GET /v1/amendments", "after", readers, false, s.amendments},
		{"POST /v1/amendments", "", clerks, false, s.amend},
		{"POST /v1/corrections", "", clerks, false, s.correcting(s.correct)},
		{"GET /v1/corrections/{digest}", "", readers, false, s.correcting(s.progress)},
		{"GET /v1/corrections/{digest}/draft", "", readers, false, s.correcting(s.draft)},
		{"POST /v1/revisions", "", clerks, false, s.correcting(s.revise)},
		{"GET /v1/revisions", "after", readers, false, s.correcting(s.revisions)},
		{"GET /v1/revisions/{key}", "", readers, false, s.correcting(s.revision)},
		{"POST /v1/intervals/{n}/open", "", administrators, false, s.open},
		{"GET /v1/status", "", readers, true, s.status},
		{"GET /v1/openapi.yaml", "", readers, true, s.openAPI},
		{"GET /metrics", "", readers, true, s.metrics},
		{"GET /readyz", "", anyone, false, s.ready},
		{"GET /livez", "", anyone, true, s.live},
	}
}

// New returns the API of a replica.
func New(config Config) *Server {
	s := &Server{
		config: config, replica: config.Replica, log: config.Log, mux: http.NewServeMux(),
		scrapes: gate.Metrics(config.Replica.Metrics), zippers: newCompressors(gate.Workers()),
	}
	s.recent.room, s.encodings.room, s.glances.room = cachedOutcomes, cachedOutcomes, cachedGlances
	s.excerpted.room, s.excerpted.weigh = cachedExcerptBytes, excerptBytes
	if s.log == nil {
		s.log = slog.New(slog.DiscardHandler)
	}
	for _, r := range append(s.routes(), route{"/v1/", "", readers, true, s.noSuchRoute}, route{"/", "", readers, true, s.console}) {
		s.mux.HandleFunc(r.pattern, func(w http.ResponseWriter, req *http.Request) {
			holder, local := s.config.Tokens.Caller(req)
			holder.Serve(req, func(req *http.Request) {
				if err := s.serve(r, holder.Right, local, w, req); err != nil {
					s.fail(w, req, err)
				}
			})
		})
	}
	return s
}

func (s *Server) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	out := newResponse(w, req, s.zippers)
	s.mux.ServeHTTP(out, req)
	out.finish()
}

func (s *Server) serve(r route, right rights.Right, local bool, w http.ResponseWriter, req *http.Request) error {
	if err := s.authorise(w, req, right, local, r.access); err != nil {
		return err
	}
	if strings.Contains(r.pattern, " /v1/") { // probes, scrapers and browsers add parameters of their own
		if err := web.CheckQuery(req, strings.Fields(r.query)...); err != nil {
			return badRequest("%v", err)
		}
	}
	if r.pattern == streamPattern && isReconnecting(req) {
		return r.serve(w, req) // which ends at once if the replica is recovering
	}
	if !r.always && s.replica.Recovering() {
		return errRecovering
	}
	return r.serve(w, req)
}

func (s *Server) console(w http.ResponseWriter, req *http.Request) error {
	if s.config.Console == nil || req.Method != http.MethodGet && req.Method != http.MethodHead {
		return s.noSuchRoute(w, req)
	}
	s.config.Console.ServeHTTP(w, req)
	return nil
}

// noSuchRoute tells a wrong method from a wrong path.
func (s *Server) noSuchRoute(w http.ResponseWriter, req *http.Request) error {
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPost} {
		_, pattern := s.mux.Handler(&http.Request{Method: method, URL: req.URL})
		if strings.Contains(pattern, " ") { // the patterns that catch all the rest name no method
			allowed = append(allowed, method)
		}
	}
	if list := strings.Join(allowed, ", "); list != "" {
		w.Header().Set("Allow", list)
		return &failure{http.StatusMethodNotAllowed, "bad_request", "this path takes only " + list}
	}
	return &failure{http.StatusNotFound, "not_found", fmt.Sprintf("there is no %s %.80s; see /v1/openapi.yaml", req.Method, req.URL.Path)}
}

// A failure is an answer other than success. Programs go by its code.
type failure struct {
	status  int
	Code    string `json:"code"`
	Message string `json:"error"`
}

func (f *failure) Error() string { return f.Message }

var (
	errUnknown     = &failure{http.StatusNotFound, "unknown", "that interval is not committed yet"}
	errRecovering  = &failure{http.StatusServiceUnavailable, "recovering", "this replica has restarted and is catching up; ask another"}
	errNoMajority  = &failure{http.StatusServiceUnavailable, "no_majority", "this replica cannot reach a majority, or has heard too few agents since it started, so it cannot tell what is newest; ask another"}
	errAwaitsNotes = &failure{http.StatusServiceUnavailable, "recovering", "this replica's disk is new, and it waits for its peers' copies of the agents' inputs; leave the live replicas and their disks alone, but rebuild and start any that is dead"}
	errNotSpread   = &failure{http.StatusServiceUnavailable, "not_spread", "this replica has adopted the amendment, but has not heard that a majority have, so the pool may be going on without it; submit it to another"}
)

func badRequest(format string, args ...any) error {
	return &failure{http.StatusBadRequest, "bad_request", fmt.Sprintf(format, args...)}
}

func (s *Server) fail(w http.ResponseWriter, req *http.Request, err error) {
	f, ok := errors.AsType[*failure](err)
	if !ok {
		// The cause may name files on this machine, so it goes only to the log.
		if req.Context().Err() == nil {
			s.log.Warn("a request failed", "path", req.URL.Path, "error", err)
		}
		f = &failure{http.StatusServiceUnavailable, "unavailable", "this replica cannot read that now; ask another"}
	}
	writeJSON(w, f.status, f)
}

func writeJSON(w http.ResponseWriter, status int, v any) error {
	body, err := json.Marshal(v)
	if err == nil {
		writeBody(w, status, "application/json", body)
	}
	return err
}

// sync passes the read barrier. If that fails it returns the end of the local
// ledger, which the caller must mark as unconfirmed or not use.
func (s *Server) sync(ctx context.Context) (latest uint64, confirmed bool) {
	latest, err := s.barrier(ctx)
	return latest, err == nil
}

// level is sync for answers that do not say what is newest. Those need the other replicas, but no word from the agents.
func (s *Server) level(ctx context.Context) (latest uint64, level bool) {
	latest, err := s.barrier(ctx)
	return latest, err == nil || errors.Is(err, replica.ErrAgentsUnheard)
}

// knowsInForce is sync for the dispatch in force, which no refusal changes.
func (s *Server) knowsInForce(ctx context.Context) bool {
	_, err := s.barrier(ctx)
	return err == nil || errors.Is(err, replica.ErrRefusing)
}

func (s *Server) barrier(ctx context.Context) (latest uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	_, err = s.replica.Sync(ctx)
	latest, _ = s.replica.Committed()
	return latest, err
}

// reach returns how far the ledger goes, with the barrier only if it stops
// short of the interval wanted.
func (s *Server) reach(ctx context.Context, interval uint64) (latest uint64, confirmed bool) {
	latest, _ = s.replica.Committed()
	if latest >= interval {
		return latest, true
	}
	latest, confirmed = s.sync(ctx)
	return latest, confirmed || latest >= interval
}

// await waits, up to a limit, until the end of the local ledger and the notice, which may be nil, are as wanted.
func (s *Server) await(ctx context.Context, limit time.Duration, wanted func(latest uint64, n *signed.Notice) bool) bool {
	timeout := time.After(limit)
	defer gate.Idle(ctx)()
	var ask <-chan time.Time
	if _, isMirror := s.replica.(Mirror); isMirror { // which hears of nothing unless it asks
		ask = time.Tick(mirrorAsksEvery)
	}
	for {
		_, changed := s.replica.Committed()
		if wanted(s.newest()) {
			return true
		}
		select {
		case <-changed:
		case <-ask:
			s.sync(ctx)
		case <-timeout:
			return false
		case <-ctx.Done():
			return false
		}
	}
}
