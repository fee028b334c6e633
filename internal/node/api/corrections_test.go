package api

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

func stagedCorrector(t *testing.T, p *pooltest.Pool) (*apitest.Corrector, *caller) {
	replica, s, c := staged(t, p)
	corrector := replica.Correcting(t)
	s.replica = corrector
	return corrector, c
}

// post sees that a POST has a status, and that its answer holds a text.
func (c *caller) post(status int, path string, body []byte, text string) {
	c.t.Helper()
	if answer := string(c.call(status, http.MethodPost, path, body)); !strings.Contains(answer, text) {
		c.t.Errorf("%s: want %s in %.400s", path, text, answer)
	}
}

func TestACorrectionGoesFromItsLeavesToARevision(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.NewSaved()
		replica, c := stagedCorrector(t, p)
		v := p.Revise(1)
		path, key, few := "/v1/corrections/"+v.Correction.Digest().String(), v.Key(p.Pool).String(), v.Correction
		few.Leaves = few.Leaves[:2]
		c.post(400, "/v1/corrections", []byte(`{"leave":[]}`), "not a correction")
		c.post(409, "/v1/corrections", must(json.Marshal(few)), "leave of 2 operators")
		c.expect(404, path, "submit it again")
		c.expect(400, "/v1/corrections/spike")
		c.post(200, "/v1/corrections", must(json.Marshal(v.Correction)), v.Correction.Digest().String())
		c.expect(200, path, `"drafted":false,"waiting":true`)
		c.expect(404, path+"/draft", "no draft here yet")
		replica.Docket.Finish(&v.Rerun)
		must(document.ReadDraft(p.Pool, c.get(path+"/draft")))

		c.expect(200, "/v1/revisions", `"revisions":[]`)
		c.expect(404, "/v1/revisions/"+key, "no such revision")
		c.expect(400, "/v1/revisions/1")
		c.expect(400, "/v1/revisions?after=1")
		c.post(200, "/v1/revisions", must(document.WriteRevision(p.Pool, v)), key)
		c.expect(200, "/v1/revisions", key)
		c.expect(200, "/v1/revisions?after="+key, `"revisions":[]`)
		must(document.ReadRevision(p.Pool, c.get("/v1/revisions/"+key)))
	})
}

func TestAReplicaSavesNoRevisionThatThePoolHasNotAgreedTo(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		other := p.Fork()
		p.Save()
		other.Save()
		replica, c := stagedCorrector(t, p)
		post := func(status int, v *signed.Revision, text string) {
			t.Helper()
			c.post(status, "/v1/revisions", must(document.WriteRevision(p.Pool, v)), text)
		}
		saved, late := p.Revise(1), p.Revise(1)
		rebid := p.DraftOf(1, func(_ *dispatch.Head, parts []dispatch.Part) { parts[2].Commitment[0]++ })
		post(409, p.Agree(saved), "it is a draft")
		post(409, p.Agree(saved, 1, 2), "needs 3")
		post(409, other.Revise(1), "another dispatch")
		post(409, p.Agree(rebid, 1, 2, 3, 4), "region 3 has bid other inputs")
		c.expect(200, "/v1/revisions", `"revisions":[]`)

		replica.Change(func(s *apitest.State) { s.Alone = true })
		post(503, saved, "not_spread")
		p.Rotate(pool.Agent(1))
		replica.Change(func(s *apitest.State) { s.Alone, s.History = false, *p })
		post(409, late, "amended since")
		post(200, saved, saved.Key(p.Pool).String())
	})
}

func TestOnlyAReplicaThatHasComparedItsRevisionsListsThem(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		replica, s, c := staged(t, pooltest.NewSaved())
		c.expect(404, "/v1/revisions", "ask a replica")
		replica.Change(func(s *apitest.State) { s.Alone = true })
		s.replica = replica.Correcting(t)
		c.expect(503, "/v1/revisions", "may lack a revision")
	})
}
