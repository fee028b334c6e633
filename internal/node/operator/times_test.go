package operator

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

func TestAnOutageIsPlannedReadAndCalledOffByItsTime(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		s := newStaged(t)
		start := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
		terms := TermsOf(s.Region(), 0)
		terms.Offers.Cap = new(100.0)
		s.Amend(inputs.Outlook{Present: terms, Settings: pool.Settings{StartMs: start.UnixMilli(), PeriodMs: 300_000}})
		const path = "/v1/regions/7/inputs/"
		s.call(http.StatusNoContent, "PUT", path+"2027-03-01T01:05:00+01:00", "ours", `{}`)
		s.call(http.StatusNoContent, "PUT", path+"3?after=2027-03-01T01:05:00%2B01:00", "ours", `{}`)
		s.call(http.StatusPreconditionFailed, "PUT", path+"5?after=2027-03-01T01:15:00+01:00", "ours", `{}`)
		s.call(http.StatusOK, "GET", path+"2027-03-01T00:07:00Z", "ours", "")
		s.call(http.StatusUnprocessableEntity, "PUT", path+"3", "ours", `{"offers": [{"gen": 1, "c2": 0, "c1": 101}]}`)
		for _, ambiguous := range []string{"2027-03-01T00:07:00Z", "2027-03-01T00:05:00", "2027-03-01"} {
			s.call(http.StatusBadRequest, "PUT", path+ambiguous, "ours", `{}`)
			s.call(http.StatusBadRequest, "DELETE", path+ambiguous, "ours", "")
		}
		s.call(http.StatusBadRequest, "GET", path+"2027-03-01T00:05:00", "ours", "")

		c := Client{URL: s.url, Region: 7, Token: "ours", HTTP: s.network.HTTP}
		noon := start.Add(12 * time.Hour).In(time.FixedZone("", -5*3600))
		plan := grid.Inputs{Outages: LineOut.Outages, Telemetry: []grid.Telemetry{{Gen: 1, MW: 900}}}
		if warnings, err := c.PutInputsFrom(t.Context(), noon, plan); len(warnings) != 1 || !strings.Contains(warnings[0], "900 MW") {
			t.Fatal(warnings, err)
		}
		for _, outages := range []int{1, 0} {
			read, err := c.InputsDuring(t.Context(), noon.Add(299*time.Second))
			if err != nil || read.Interval != 145 || !read.Opens.Equal(noon) || len(read.InForce.Outages) != outages {
				t.Fatal(read, err)
			}
			s.Expect(c.DeleteInputsFrom(t.Context(), noon, "outages"), nil)
		}
		s.call(http.StatusNoContent, "PUT", path+"1", "ours", `{"telemetry": [{"gen": 1, "mw": 900}]}`)
		s.call(http.StatusOK, "GET", "/v1/regions/7/detail", "ours", "")
		if d, err := c.Dispatch(t.Context()); err != nil || len(d.Warnings) != 1 {
			t.Error(d, err)
		}
	})
}
