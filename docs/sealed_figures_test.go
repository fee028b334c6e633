package docs_test

import (
	"math"
	"path/filepath"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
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
	out, err := verifyPy(t, poolPath, p.Pool.Fingerprint().String(), path).CombinedOutput()
	if (err == nil) != (objection == "") || !strings.Contains(string(out), objection) {
		t.Errorf("wanted %q, but Python says: %s", objection, out)
	}
}

func TestEveryReaderWorksOutALinksCost(t *testing.T) {
	longtest.Medium(t)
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
	p := pooltest.New(4, 3).InFormat(3)
	p.SaveSecure()
	readByBoth(t, p, p.SaveAltered(func(parts []dispatch.Part) {
		parts[3].Listing, parts[3].Outputs.Watched = model.Listing{Count: contingency.Count{Singular: 2}}, 0
		parts[3] = parts[3].AsFormat3or4(true)
	}, 4), "")
}

// Once line 4 is lost, the capacitor all but cancels the ring. Buses 5 and 6 follow the long prices with short ones.
func TestEveryReaderTakesPricesAndOverloadsOfOver15Digits(t *testing.T) {
	c := grid.Case{BaseMVA: 100, Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 1000, C1: 10}}}
	for i, ends := range [][2]int{{1, 2}, {1, 3}, {4, 2}, {3, 4}, {3, 4}, {1, 5}, {5, 6}} {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: 1 + i, From: ends[0], To: ends[1], InService: true, ReactancePU: 0.01, EmergencyMW: 50})
	}
	for i := range 6 {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: 1 + i, LoadMW: 10}})
	}
	c.Branches[0].ReactancePU, c.Branches[0].ShiftDeg = -0.0299998, 180
	market := grid.Market{Penalties: grid.DefaultMarket().Penalties, Contingencies: grid.Contingencies{Branches: []int{4}}}
	market.ContingencyPriceCap = 4000
	p := pooltest.NewOn(c.Split(map[int]int{1: 1, 2: 1, 3: 2, 4: 2, 5: 1, 6: 1}), market)
	o := p.Open().Save()
	if price, overMW := o.Parts[0].Outputs.Prices[1].LMP, o.Parts[1].Listing.Sums[0].OverMW; math.Abs(price) < 1e9 || overMW < 1e9 {
		t.Errorf("bus 2 has the price %v, and the overload is %v MW", price, overMW)
	}
	readByBoth(t, p, o, "")
}
