package mirror

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/lab/testnet"
	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/explain"
)

// explainedThrough asks a mirror for a price's parts, of replicas that each put a 9 before one field. It also asks an honest one.
func explainedThrough(t *testing.T, altered [3]string) (got, honest *explain.Explanation) {
	n := testnet.New(t)
	sites := apitest.Sites{1: apitest.NewSiteOn(n), 2: apitest.NewSiteOn(n), 3: apitest.NewSiteOn(n)}
	p := pooltest.Congested(func(m *pool.Member) {
		if m.Party.IsReplica() {
			m.API = sites[m.Party.ID].URL()
		}
	})
	p.Open().Save()
	const path = "/v1/intervals/1/buses/2"
	truthful := api.New(api.Config{Replica: apitest.NewReplica(p)})
	for id, site := range sites {
		site.Serve(id, p, func(int, *apitest.Replica) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
				answer, key := httptest.NewRecorder(), []byte(`"`+altered[id-1]+`":`)
				truthful.ServeHTTP(answer, req)
				if req.URL.Path == path {
					answer.Body = bytes.NewBuffer(bytes.ReplaceAll(answer.Body.Bytes(), key, append(key, '9')))
				}
				w.Write(answer.Body.Bytes())
			})
		})
	}
	m := mirrorOf(t, p, sites)
	ask := func(h http.Handler) (e *explain.Explanation) {
		resp, err := n.HTTP.Get(n.Serve(h) + path)
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		if err := json.NewDecoder(resp.Body).Decode(&e); err != nil {
			t.Fatal(err)
		}
		return e
	}
	return ask(m.Handler(nil)), ask(truthful)
}

func TestASplitNeedsAMajorityAndNoMajorityCanAlterWhatWasSigned(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		for _, altered := range [][3]string{{"limit_mw"}, {2: "limit_mw"}, {"lmp", "lmp", "lmp"}, {"region", "region", "region"}} {
			if got, honest := explainedThrough(t, altered); got.Split == nil || !reflect.DeepEqual(got, honest) {
				t.Errorf("with %q altered, the price is explained as %+v, %+v", altered, got, got.Split)
			}
		}
		if got, honest := explainedThrough(t, [3]string{"limit_mw", "energy"}); got.Split != nil || got.NoSplit == "" || got.Energy != honest.Energy {
			t.Errorf("with no two replicas alike, the price is explained as %+v", got)
		}
	})
}
