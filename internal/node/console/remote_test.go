package console

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/node/rights"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Whichever replica is asked first for an earlier interval answers with a genuine document of another, or else alters it.
func TestNoOldOrAlteredDocumentStandsInForAnEarlierInterval(t *testing.T) {
	longtest.Medium(t)
	b := newBrowser(t)
	p, sites := apitest.NewSites(t, stagedRegions, func(id int, r *apitest.Replica) http.Handler {
		honest := replicaAPI(id, r)
		return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			if id == 1 && req.URL.Path == "/v1/intervals/2" {
				req.URL.Path = "/v1/intervals/1"
			}
			if id != 3 && strings.HasSuffix(req.URL.Path, "/excerpts") {
				req.URL.RawQuery = "from=1&to=1"
			}
			honest.ServeHTTP(w, req)
		})
	})
	p.Save()
	second := p.Save(7)
	p.Save()
	sites.Show(p)
	sites[2].Alters.Store(true)
	sites[3].Change(func(s *apitest.State) { s.Damaged = 2 })

	console := serveMirror(t, p.Pool)
	b.open(console + "/#/intervals/2")
	b.shows(".strip", "This interval cannot be shown")
	b.shows("#banner", "Replica 2 served a document that does not verify")
	b.counts(pricedCells, 0)

	sites[3].Change(func(s *apitest.State) { s.Damaged = 0 })
	b.shows("main", second.Digest().String(), meanPrice(second.Parts...))
	b.open(console + "/#/history?region=4&at=2")
	b.shows("#span", "Interval 2", "3 intervals")
	b.shows(".reading", meanPrice(second.Parts[3]))
}

func TestAForkedHistoryIsOnEveryPage(t *testing.T) {
	b := newBrowser(t)
	p, sites := apitest.NewSites(t, stagedRegions, replicaAPI)
	p.Save()
	fork := p.Fork()
	fork.Refuse(1, "another history")
	p.Save()
	sites.Show(p)
	sites[1].Show(fork)
	b.open(serveMirror(t, p.Pool))
	b.shows("#banner .bad", "The pool has signed two histories", "Act on nothing here")
	b.shows("#source", "Unconfirmed")
	b.click(`nav a[href="#/history"]`)
	b.shows("#banner .bad", "two histories")
}

// guardedPool has saved one dispatch. Each of its replicas is behind TLS, and wants a token of its own.
func guardedPool(t *testing.T) (p *pooltest.Pool, servers map[int]*httptest.Server) {
	servers = map[int]*httptest.Server{}
	p = pooltest.Congested(func(m *pool.Member) {
		if m.Party.IsReplica() {
			servers[m.Party.ID] = httptest.NewUnstartedServer(nil)
			m.API = "https://" + servers[m.Party.ID].Listener.Addr().String()
		}
	})
	p.Open().Save()
	for id, server := range servers {
		tokens := rights.NewTokens(rights.Grants{tokenOf(id): rights.Read})
		served := api.New(api.Config{Replica: apitest.NewReplica(p), ID: id, Tokens: tokens, Console: Handler()})
		server.Config.ErrorLog = log.New(io.Discard, "", 0) // a reader is meant to refuse the certificate
		server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			req.Header.Set("Forwarded", "for=192.0.2.1") // so that being on this machine counts for nothing
			served.ServeHTTP(w, req)
		})
		server.StartTLS()
		t.Cleanup(server.Close)
	}
	return p, servers
}

func tokenOf(replica int) string { return fmt.Sprint("token-of-replica-", replica) }

func TestTheVerifiedConsoleReadsThroughTLSAndTokensOrSaysWhyNot(t *testing.T) {
	longtest.Medium(t)
	b := newBrowser(t)
	p, servers := guardedPool(t)
	trusting := servers[1].Client() // they have one certificate
	tokens := func(of ...int) map[string]string {
		return map[string]string{servers[1].URL: tokenOf(of[0]), servers[2].URL: tokenOf(of[1]), servers[3].URL: tokenOf(of[2])}
	}

	b.open(serveMirrorWith(t, p.Pool, client.Config{Tokens: tokens(1, 2, 3)}))
	b.shows("#replicas", "0 of 3 up", "certificate signed by unknown authority")
	b.counts(pricedCells, 0)

	b.open(serveMirrorWith(t, p.Pool, client.Config{Tokens: tokens(1, 1, 1), HTTPClient: trusting}))
	b.shows("#banner", "cannot confirm", "does not accept this console’s token")
	b.shows("#replicas tr", "Replica 3", "No access")

	b.open(serveMirrorWith(t, p.Pool, client.Config{Tokens: tokens(1, 2, 1), HTTPClient: trusting}) + "/#/history?bus=2")
	b.shows("#source", "Verified here", "Live")
	b.shows("#why", whyOf(p.Latest(), 2), "Interface 1")
}

func TestAReplicasOwnPagesWorkBehindTLSWithATokenAsThePassword(t *testing.T) {
	longtest.Medium(t)
	b := newBrowser(t)
	p, servers := guardedPool(t)
	key := sha256.Sum256(servers[2].Certificate().RawSubjectPublicKeyInfo)
	b = b.another(chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(key[:])))
	b.open(strings.Replace(servers[2].URL, "://", "://reader:"+tokenOf(2)+"@", 1) + "/#/history?bus=2")
	b.shows("#caveat", "Unverified", "replica 2’s word")
	b.shows("#why", whyOf(p.Latest(), 2), "Interface 1")
	b.until(`!document.querySelector('#why').textContent.includes('verified')`)
}
