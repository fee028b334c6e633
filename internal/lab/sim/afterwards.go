package sim

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/protocol/waits"
	"tieline.dev/tieline/internal/wire"
)

// checkAfterwards looks for harm that shows only once a run is over: something stored that
// keeps its owner from starting again, or that no client can read.
func (w *world) checkAfterwards() {
	if err := w.checkRestarts(); err != nil {
		w.fail("every party restarts", err)
	}
	if err := w.checkReaders(); err != nil {
		w.fail("readers are served", err)
	}
}

// honest lists the members that run, and have never been taken over.
func (w *world) honest() []*node {
	return slices.DeleteFunc(slices.Clone(w.members()), func(n *node) bool { return !n.up() || w.result.Dishonest[n.party] })
}

// checkRestarts starts each party from a copy of its disk.
func (w *world) checkRestarts() error {
	for _, n := range w.honest() {
		if err := w.startCopy(n); err != nil {
			return fmt.Errorf("%s: %w", n.party, err)
		}
	}
	return nil
}

// checkReaders has the real client read each honest replica's ledger through the real API.
// It must get the outcomes that the referee saw, and every proof.
func (w *world) checkReaders() error {
	replicas := slices.DeleteFunc(w.honest(), func(n *node) bool { return n.replica == nil })
	c, at := w.newClient()
	for upTo := uint64(1); upTo <= w.fresh; upTo = w.referee.Outcome(upTo).Last() + 1 {
		want := w.referee.Outcome(upTo)
		for _, n := range replicas {
			at.show(n, want.Last())
			got, err := c.InForce(context.Background())
			if err != nil {
				return fmt.Errorf("no client can read interval %d at %s: %s", upTo, n.party, strings.ReplaceAll(err.Error(), "\n", " "))
			}
			if got.Latest.Digest != want.Digest().String() {
				return fmt.Errorf("a client reads another outcome of interval %d at %s", upTo, n.party)
			}
		}
	}
	for _, n := range replicas {
		at.show(n, w.fresh)
		incidents := n.replica.Incidents()
		if proofs, err := c.Proofs(context.Background()); err != nil || len(proofs) < len(incidents) {
			return fmt.Errorf("a client gets %d of the %d proofs at %s: %v", len(proofs), len(incidents), n.party, err)
		}
		if err := at.browse(w.fresh, incidents); err != nil {
			return fmt.Errorf("%s: %w", n.party, err)
		}
	}
	return nil
}

func (w *world) newClient() (*client.Client, *site) {
	at := new(site)
	config := client.Config{Pool: w.pool.Marshal(), Fingerprint: w.pool.Fingerprint().String(), HTTPClient: &http.Client{Transport: at}}
	for _, n := range w.replicas {
		config.URLs = append(config.URLs, "https://"+n.party.String())
	}
	return must(client.New(config)), at
}

// A site answers all of a client's requests in memory, whichever replica they are for.
type site struct{ atomic.Pointer[api.Server] }

func (s *site) RoundTrip(req *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	req = req.Clone(context.WithoutCancel(req.Context())) // the client's timeouts are on the wall clock, which a seed does not replay
	req.RemoteAddr, req.TLS = "127.0.0.1:1", new(tls.ConnectionState)
	s.Load().ServeHTTP(answer, req)
	return answer.Result(), nil
}

// show puts the real API in front of a replica's ledger, as it was after some interval.
func (s *site) show(n *node, upTo uint64) {
	s.Store(api.New(api.Config{Replica: shown{n.replica, n.ledger, upTo}, ID: n.party.ID, PublicRead: true}))
}

// browse asks for what a console does.
func (s *site) browse(dispatch uint64, incidents []evidence.Incident) error {
	paths := []string{"summaries", fmt.Sprint("intervals/", dispatch, "/regions")}
	for _, in := range incidents {
		paths = append(paths, fmt.Sprint("proofs/", in.Proof.Digest(), "/contrast"), fmt.Sprint("proofs/", in.Proof.Digest(), "/recipients"))
	}
	for _, path := range paths {
		if answer, _ := s.RoundTrip(httptest.NewRequest(http.MethodGet, "/v1/"+path, nil)); answer.StatusCode != http.StatusOK {
			return fmt.Errorf("%s gives %s", path, answer.Status)
		}
	}
	return nil
}

// shown is a simulated replica as the API sees it, up to some interval.
type shown struct {
	*replica.Replica
	ledger *ledger.Ledger
	upTo   uint64
}

func (s shown) Metrics() prometheus.Gatherer                 { return prometheus.NewRegistry() }
func (s shown) Committed() (uint64, <-chan struct{})         { return s.upTo, nil }
func (s shown) Sync(context.Context) (uint64, error)         { return s.upTo, nil }
func (s shown) Amend(context.Context, *pool.Amendment) error { return nil }
func (s shown) AwaitSpread(context.Context, int) error       { return nil }
func (s shown) Open(uint64) error                            { return nil }
func (s shown) Recovering() bool                             { return false }

func (s shown) Record(interval uint64) (*machine.Record, error) {
	stored, err := s.ledger.Get(interval)
	if record := new(machine.Record); err == nil {
		return record, wire.Decode(stored.Data, record)
	}
	return nil, err
}

// startCopy builds a party's signer and state machine from a copy of its disk, and runs neither.
func (w *world) startCopy(n *node) error {
	copied := n.disk.Clone()
	store, err := disk.OpenStore(copied)
	if err != nil {
		return err
	}
	if n.party.IsReplica() {
		s, err := signer.NewReplica(w.signerConfig(n, store))
		if err == nil {
			_, err = replica.New(replica.Config{Signer: s, Stored: store.All(), History: must(ledger.Open(copied)), VaultFiles: vaultFiles(copied)})
		}
		return err
	}
	s, err := signer.NewAgent(w.signerConfig(n, store))
	if err == nil {
		_, err = agent.New(agent.Config{Signer: s, Random: w.entropy, Stored: store.All(), VaultFiles: vaultFiles(copied)})
	}
	return err
}

func (shown) Waits(context.Context, uint64) []waits.Word { return []waits.Word{} }
