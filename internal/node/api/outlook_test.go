package api

import (
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
)

func TestTheOutlookIsServedApartFromTheLedger(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2, func(m *pool.Member) { m.Name = "The " + m.Party.String() })
		replica, _, c := staged(t, p)
		c.expect(404, "/v1/outlook", `"no_outlook"`, "--outlook")
		p.AskForOutlook(3)
		p.Save()
		replica.Show(p)
		c.expect(200, "/v1/outlook", `{"committed":1,"asked":3,"advisory":[]}`)
		c.expect(404, "/v1/outlook/market/prices", `"unknown"`)

		replica.Advise(p.Advise(pooltest.Calm, pooltest.Short)...)
		c.expect(200, "/v1/outlook", `{"after":1,"interval":2,"opens_ms":1767225900000,`, `"scarcity":[]}`, `{"kind":"shortage","region":`)
		c.expect(200, "/v1/outlook?regions=true", `{"region":3,"name":"The agent-3","inputs":3,"load_mw":`)
		c.expect(200, "/v1/outlook/market/prices", ",Advised After\n2026-01-01T00:05:00Z,2026-01-01T00:10:00Z,ADVISORY_5_MIN,1,", ",3,advisory,3,3,")
		if a, err := document.ReadAdvice(p.Pool, c.get("/v1/outlook/intervals/3")); err != nil || a.Interval() != 3 {
			t.Errorf("the document gives %v: %v", a, err)
		}
		c.expect(404, "/v1/intervals/2", "not committed yet")
		c.expect(200, "/v1/dispatch", `"latest":1,"in_force":1`)

		p.Save()
		replica.Show(p)
		c.expect(200, "/v1/outlook", `"advisory":[{"after":1,"interval":3,`)
		c.expect(404, "/v1/outlook/intervals/2", "name its outlook with after")
		c.expect(200, "/v1/outlook/intervals/2?after=2026-01-01T00:04:00Z", `{"kind":"advisory"`)
		c.expect(404, "/v1/outlook/intervals/4?after=1", "no such advisory dispatch")
		c.expect(400, "/v1/outlook/intervals/2?after=2", "must be before")
		c.expect(400, "/v1/outlook?after=0", "from 1")
		c.expect(400, "/v1/outlook?regions=all", "true or false")
		c.expect(404, "/v1/outlook/market/weather", "choose one of")
	})
}
