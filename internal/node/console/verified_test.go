package console

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/node/mirror"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/tables"
)

func replicaAPI(id int, r *apitest.Replica) http.Handler {
	return api.New(api.Config{Replica: r, Outlooks: r.Outlooks(), ID: id, Console: Handler()})
}

// serveMirror is 'tieline console'.
func serveMirror(t *testing.T, p *pool.Pool) (url string) {
	return serveMirrorWith(t, p, client.Config{})
}

func serveMirrorWith(t *testing.T, p *pool.Pool, config client.Config) (url string) {
	m, err := mirror.New(t.Context(), mirror.Config{Pool: p, Client: config})
	if err != nil {
		t.Error(err)
	}
	server := httptest.NewServer(m.Handler(Handler()))
	t.Cleanup(server.Close)
	return server.URL
}

func meanPrice(parts ...dispatch.Part) string {
	return fmt.Sprintf("$%.2f", tables.Sum(parts...).MeanLMP)
}

func TestNoReplicaCanLieToTheVerifiedConsole(t *testing.T) {
	b := newBrowser(t)
	p, sites := apitest.NewSites(t, stagedRegions, replicaAPI, func(m *pool.Member) {
		if m.Party == pool.Agent(4) {
			m.Name, m.Names.Buses = "North", grid.NameList{{ID: 4, Name: "Harbour" + hostile}}
		}
	})
	first := p.Save()
	sites.Show(p)
	lie, second := p.Equivocation(), p.Save()
	sites[1].Show(p)
	sites[3].Show(p)
	// Replica 1 alters every price and keeps back the proof against it. Replica 2
	// swears that interval 1 is the newest.
	sites[1].Alters.Store(true)
	accuse := func(replica int, told ...signed.Recipients) {
		sites[replica].Change(func(s *apitest.State) {
			s.Incidents = []evidence.Incident{{Proof: lie, Recipients: [2]signed.Recipients(told)}}
		})
	}
	accuse(3, p.Recipients(&lie.Headers[0], 1, 2, 4, 5, 6, 7, 8), p.Recipients(&lie.Headers[1], 3))

	// Their own pages show what they like.
	b.open(sites[1].URL())
	b.shows("#standing", "Interval 2", strings.Replace(meanPrice(second.Parts...), "$", "$9", 1))
	b.open(sites[2].URL())
	b.shows("#standing", "Interval 1", meanPrice(first.Parts...))

	b.open(serveMirror(t, p.Pool))
	b.shows("#source", "Verified here")
	b.counts("#caveat *", 0)
	b.shows("#banner", "Replica 1 served a document that does not verify", "Replica 2 passed off an old dispatch as the newest", "cannot confirm")
	b.shows("#standing", "Interval 2Unconfirmed", meanPrice(second.Parts...))
	b.shows("#replicas", "1 of 3 up", "it called interval 1 the newest, after interval 2 was committed")
	b.shows("#running .word", "replica 3’s word")
	b.shows("#recent tbody tr", "replica-1 signed two updates")
	b.counts("#banner .bad", 2)
	price := fmt.Sprintf(",Node,%v,", second.Parts[0].Outputs.Prices[0].LMP)
	if csv := b.download(".downloads a"); !strings.Contains(csv, price) {
		t.Errorf("the table of prices lacks %s:\n%.300s", price, csv)
	}

	// One liar of three cannot even delay it, and the other is not forgotten.
	sites[2].Show(p)
	b.shows("#source", "Live")
	third := p.Save()
	sites.Show(p)
	b.shows("#standing", "Interval 3", meanPrice(third.Parts...))
	b.shows(".wrongs", "Replica 1", "Replica 2")
	b.click(`#recent a[href="#/intervals/1"]`)
	b.shows(".strip", "Dispatch", meanPrice(first.Parts...))

	// Replica 1 passes off a share of region 1 as region 9's.
	forged := p.Recipients(&lie.Headers[1], 1)
	forged.Shares[0].Index = 8
	accuse(1, signed.Recipients{}, forged)
	accuse(2, p.Recipients(&lie.Headers[0], 1, 2, 4, 5, 6, 7, 8), p.Recipients(&lie.Headers[1], 3))
	b.click(`nav a[href="#/incidents"]`)
	b.click("a.incident")
	b.shows("#told", "7 regions1–24–8", "1 regionRegion 3", "4 regionsRegion 9")
	b.counts(".told path.many", 7)
	b.click(`.strip a[href="#/intervals/2"]`)

	// The pictures have what was signed, with every gap in it marked.
	p.Save(4)
	p.Refuse(10, "region 4 adds most to this")
	last := p.Save()
	sites.Show(p)
	b.click(`a[href="#/history?region=4&at=2"]`)
	b.shows("#span", "Reading, pinned", "Interval 2")
	b.click("#steps button:last-child")
	b.shows("#span", "Interval 15", "12 intervals", "Refused10", "Region absent1", "Incidents0")
	b.shows(".reading", meanPrice(last.Parts[3]))
	b.counts(".band.refused, .band.absent", 2*4)
	b.click(`a[href$="over=day"]`)
	b.shows("#span", "15 intervals", "Incidents1")
	b.counts(".plot a.lie", 4)
	b.press(".title input", "harb\r")
	b.shows("h1", "Harbour"+hostile+" · bus 4 in Region 4 · North")
	b.shows(".reading", fmt.Sprintf("%.2f", math.Abs(last.Parts[3].Outputs.Prices[0].LMP)))
	b.shows(".reading", fmt.Sprintf("%.1f MW", last.Parts[3].Outputs.Gens[0].MW))
	b.click(`nav a[href="#/intervals"]`)
	b.shows("tbody tr", "Refused", "region 4 “North” adds most")
}

// A browser runs out of stack on the first of these accounts, and out of time on the second. Either
// would leave old prices on a page that calls itself live.
func TestNoReplicasAccountFreezesTheVerifiedConsole(t *testing.T) {
	longtest.Medium(t)
	for _, list := range []string{"progress", "left_out"} {
		t.Run(list, func(t *testing.T) {
			b := newBrowser(t)
			account := fmt.Sprintf(`{"snapshot":{"phase":"optimising","%s":[%s{}]}}`, list, strings.Repeat("{},", 70_000))
			p, sites := apitest.NewSites(t, stagedRegions, func(id int, r *apitest.Replica) http.Handler {
				honest := replicaAPI(id, r)
				return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
					if req.URL.Path == "/v1/status" { // only one is asked, so any may be the liar
						fmt.Fprint(w, account)
					} else {
						honest.ServeHTTP(w, req)
					}
				})
			})
			p.Save()
			sites.Show(p)
			b.open(serveMirror(t, p.Pool))
			b.shows("#attendance .word", "word")
			p.Save()
			sites.Show(p)
			b.shows(".map .heading", "Interval 2")
		})
	}
}
