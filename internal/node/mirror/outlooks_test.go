package mirror

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/api"
)

func TestFetchingAdviceGivesWayToAnIntervalsRounds(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		var busy, opensMidway atomic.Bool
		var asked atomic.Int32
		p, sites := apitest.NewSites(t, 4, func(id int, r *apitest.Replica) http.Handler {
			served := api.New(api.Config{Replica: r, Outlooks: r.Outlooks(), ID: id})
			return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
				asked.Add(1)
				if opensMidway.Load() && strings.HasPrefix(req.URL.Path, "/v1/outlook/") {
					busy.Store(true)
					<-req.Context().Done()
					return
				}
				served.ServeHTTP(w, req)
			})
		})
		p.AskForOutlook(2)
		advise := func() {
			p.Save()
			sites.Show(p)
			advice := p.Advise(pooltest.Calm, pooltest.Short)
			for _, site := range sites {
				site.Advise(advice...)
			}
		}
		advise()
		m := advisor{mirrorOf(t, p, sites)}
		m.config.Busy = busy.Load
		expect := func(committed uint64, count int, after uint64) {
			t.Helper()
			if list, err := m.Coming(committed); err != nil || len(list) != count || list[0].After != after {
				t.Fatalf("it has %v: %v", list, err)
			}
		}
		expect(1, 2, 1)

		advise()
		opensMidway.Store(true)
		expect(2, 1, 1)
		before := asked.Load()
		expect(2, 1, 1)
		if asked.Load() != before {
			t.Error("it used the line during the rounds")
		}

		opensMidway.Store(false)
		busy.Store(false)
		expect(2, 2, 2)
	})
}
