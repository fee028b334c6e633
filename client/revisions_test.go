package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/wire"
)

// correcting has each replica of a cluster take corrections. lie replaces the first one's manners.
func correcting(t *testing.T, c *cluster) (replicas [3]*apitest.Corrector, lie func(misbehaviour)) {
	var servers [3]http.Handler
	behave := func(i int, fault misbehaviour) {
		c.faults[i].Store(new(misbehaviour(func(w http.ResponseWriter, req *http.Request, _ http.Handler) {
			if fault == nil {
				servers[i].ServeHTTP(w, req)
			} else {
				fault(w, req, servers[i])
			}
		})))
	}
	for i, r := range c.replicas {
		replicas[i] = r.Correcting(t)
		servers[i] = api.New(api.Config{Replica: replicas[i], ID: i + 1})
		behave(i, nil)
	}
	return replicas, func(fault misbehaviour) { behave(0, fault) }
}

// claiming lists some keys, and answers for each with one revision.
func claiming(sent *signed.Revision, keys ...signed.RevisionKey) misbehaviour {
	return func(w http.ResponseWriter, req *http.Request, honest http.Handler) {
		switch {
		case req.URL.Path == "/v1/revisions":
			json.NewEncoder(w).Encode(map[string]any{"revisions": keys})
		case strings.HasPrefix(req.URL.Path, "/v1/revisions/"):
			w.Write(wire.Encode(sent))
		default:
			honest.ServeHTTP(w, req)
		}
	}
}

func TestNoReplicaCanHideForgeOrBringBackARevision(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.NewSaved()
		replaced := p.Revise(1)
		p.Save()
		final := p.Revise(1)
		p.Save()
		forged := p.Agree(p.DraftOf(1), 1, 2)
		c := newCluster(t, p)
		replicas, lie := correcting(t, c)
		must(0, errors.Join(replicas[0].Revisions().Add(final), replicas[2].Revisions().Add(final), replicas[1].Revisions().Add(replaced)))
		for name, fault := range map[string]misbehaviour{
			"honest":           nil,
			"silent":           silent,
			"nothing":          claiming(final),
			"the one before":   claiming(replaced, replaced.Key(p.Pool)),
			"too few consents": claiming(forged, forged.Key(p.Pool)),
			"a false rank":     claiming(replaced, forged.Key(p.Pool)),
			"out of order":     claiming(replaced, forged.Key(p.Pool), replaced.Key(p.Pool)),
		} {
			lie(fault)
			s, err := c.client().RevisedStatement(c.ctx, 0, 1, 3)
			if err != nil || len(s.Revisions) != 1 || s.Revisions[0].Digest != final.Digest() {
				t.Errorf("%s: the statement is %+v: %v", name, s, err)
			}
		}
	})
}

func TestARevisionThatIsListedAndThenOutOfReachIsNotPassedOver(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.NewSaved()
		c := newCluster(t, p)
		replicas, lie := correcting(t, c)
		v := p.Revise(1)
		must(0, errors.Join(replicas[0].Revisions().Add(v), replicas[2].Revisions().Add(v)))
		c.faults[2].Store(new(misbehaviour(silent)))
		all := must(c.client().Revisions(c.ctx))
		lie(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(503) })
		pooltest.WantError(t, pooltest.ErrorOf(all.Final(c.ctx, 1)), "lists a revision of interval 1, and does not show it")
		pooltest.WantError(t, pooltest.ErrorOf(c.client().Revisions(c.ctx)), "cannot tell which intervals are revised")
	})
}

func TestAClientTakesOnlyTheDraftOfItsOwnCorrection(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.NewSaved()
		c := newCluster(t, p)
		replicas, lie := correcting(t, c)
		draft, rival := p.DraftOf(1), must(document.WriteRevision(p.Pool, p.DraftOf(1)))
		lie(func(w http.ResponseWriter, req *http.Request, honest http.Handler) {
			switch {
			case strings.HasSuffix(req.URL.Path, "/draft"):
				w.Write(rival)
			case strings.HasPrefix(req.URL.Path, "/v1/corrections/"):
				fmt.Fprint(w, `{"drafted":true}`)
			default:
				honest.ServeHTTP(w, req)
			}
		})
		time.AfterFunc(time.Second, func() { replicas[1].Docket.Fail(&draft.Correction, errors.New("a region is away"), []int{4}) })
		time.AfterFunc(3*time.Second, func() { replicas[2].Docket.Finish(&draft.Rerun) })
		var told []Progress
		got := must(c.client().Correct(c.ctx, must(json.Marshal(draft.Correction)), func(p Progress) { told = append(told, p) }))
		if got.Digest != draft.Digest().String() || len(got.Consents) > 0 || len(told) != 1 || told[0].Awaited[0] != 4 {
			t.Errorf("it took %+v, and was told %+v", got, told)
		}

		v := must(document.WriteRevision(p.Pool, p.Agree(draft, 2, 3, 4)))
		must(0, c.client().SaveRevision(c.ctx, v))
		if saved := must(must(c.client().Revisions(c.ctx)).Final(c.ctx, 1)); saved.Buses()[0].LMP != draft.Outcome.Parts[0].Outputs.Prices[0].LMP {
			t.Errorf("it has saved %+v", saved)
		}
		rebid := p.DraftOf(1, func(_ *dispatch.Head, parts []dispatch.Part) { parts[2].Commitment[0]++ })
		v = must(document.WriteRevision(p.Pool, p.Agree(rebid, 1, 2, 3)))
		pooltest.WantError(t, pooltest.ErrorOf(c.client().VerifyRevision(c.ctx, v)), "region 3 has bid other inputs")
	})
}
