package docs_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

// readByBoth wants the readers in Go and in Python to object to a sealed outcome in some words, or else to take it.
func readByBoth(t *testing.T, p *pooltest.Pool, o *signed.Outcome, objection string) {
	t.Helper()
	need(t, "python3")
	text, dir := must(document.WriteOutcome(p.Pool, o)), t.TempDir()
	poolPath, path := filepath.Join(dir, "pool.json"), filepath.Join(dir, "dispatch.json")
	write(poolPath, p.Pool.Marshal())
	write(path, text)
	if _, err := document.ReadOutcome(p.Pool, text); (err == nil) != (objection == "") || err != nil && !strings.Contains(err.Error(), objection) {
		t.Errorf("wanted %q, but Go says: %v", objection, err)
	}
	out, err := exec.Command("python3", "-B", "../examples/python/verify.py", poolPath, p.Pool.Fingerprint().String(), path).CombinedOutput()
	if (err == nil) != (objection == "") || !strings.Contains(string(out), objection) {
		t.Errorf("wanted %q, but Python says: %s", objection, out)
	}
}

func TestEveryReaderWorksOutALinksCost(t *testing.T) {
	curve := grid.Curve{{MW: -10, Price: -3}, {MW: 10, Price: 1}, {MW: 10, Price: 2}, {MW: 20, Price: 4}}
	for _, c := range []struct {
		offer    grid.LinkOutline
		mw, cost float64
	}{
		{grid.LinkOutline{C2: 0.5, C1: 2, C0: 7}, 1.0 / 3, 7.7222},
		{grid.LinkOutline{Curve: curve}, 15, 12.5},
		{grid.LinkOutline{Curve: curve, C0: 1}, 25, 51},
		{grid.LinkOutline{Curve: curve}, -12, 26},
	} {
		for extra, objection := range map[float64]string{0: "", 0.0001: "the cost of its MW"} {
			l := c.offer
			l.ID, l.From, l.To, l.FromRegion, l.ToRegion = 4, 1, 3, 1, 3
			p := pooltest.New(4, 2, func(m *pool.Member) {
				if m.Party == pool.Agent(1) || m.Party == pool.Agent(3) {
					m.Territory.Links = []grid.LinkOutline{l}
				}
			})
			readByBoth(t, p, p.SaveAltered(func(parts []dispatch.Part) {
				listed := model.LinksMW{{Link: l.ID, Buses: l.Buses(), Regions: l.Regions(), InService: true, MW: c.mw, CostPerH: model.RoundedPerH(c.cost + extra)}}
				parts[0].Listing.HVDC, parts[2].Listing.HVDC = listed, listed
			}), objection)
		}
	}
}

func TestEveryReaderLetsAnUnguardedRegionCountWhatIsUnchecked(t *testing.T) {
	p := pooltest.New(4, 3)
	p.SaveSecure()
	readByBoth(t, p, p.SaveAltered(func(parts []dispatch.Part) {
		parts[3].Listing, parts[3].Outputs.Watched = model.Listing{Count: contingency.Count{Singular: 2, Unguarded: true}}, 0
	}, 4), "")
}
