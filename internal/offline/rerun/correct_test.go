package rerun

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/publish/document"
)

// firstCase saves a pool's first interval.
func firstCase(t *testing.T, p *pooltest.Pool) *Case {
	var bids []*document.Bid
	for _, r := range p.Regions {
		bids = append(bids, &document.Bid{Region: r.ID, Interval: 1, Data: r})
	}
	c, err := NewCase(p.Pool, p.Open().Save(), nil, bids, nil)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func correct(c *Case, body string) (*Case, error) {
	return c.Corrected(1, func(bid *grid.Region) (grid.Inputs, error) {
		return operator.DecodeInputs(strings.NewReader(body), bid)
	})
}

func TestACorrectionThatNoAgentWouldTakeIsRefused(t *testing.T) {
	p := pooltest.ShortOfReserve()
	settings := p.Pool.Current().Settings
	settings.Offers.Cap = new(1000.0)
	p.Schedule(settings, 1)
	c := firstCase(t, p)
	load := fmt.Sprintf(`{"bus": %d, "mw": 1}`, p.Regions[0].Buses[0].ID)
	for body, want := range map[string]string{
		`{"offers": [{"gen": 1, "c2": 0, "c1": 900}]}`:           "",
		`{"offers": [{"gen": 1, "c2": 0, "c1": 4000}]}`:          "beyond the pool's limits",
		`{"obligations": [{"zone": 9, "product": 1, "mw": 15}]}`: "the pool has no reserve",
		`{"loads": [` + load + `,` + load + `]}`:                 "again",
	} {
		pooltest.Expect(t, body, pooltest.ErrorOf(correct(c, body)), want)
	}
}

func TestTheGainsAddUpToTheFallInCostWhenALinkHasOne(t *testing.T) {
	regions := pooltest.Regions(4, 2)
	link := grid.CaseLink{ID: 1, From: 1, To: regions[0].Buses[1].ID, InService: true, MaxMW: 5, C1: 24}
	regions[0].Links = []grid.Link{link.Between(1, 1)}
	c := firstCase(t, pooltest.NewOn(regions, grid.DefaultMarket()))
	corrected, err := correct(c, `{"links": [{"link": 1, "min_mw": 5}]}`)
	if err != nil {
		t.Fatal(err)
	}
	before, errBefore := c.Solve(t.Context(), func(int, model.Residuals) {})
	after, errAfter := corrected.Solve(t.Context(), func(int, model.Residuals) {})
	if errBefore != nil || errAfter != nil {
		t.Fatal(errBefore, errAfter)
	}
	_, gains := Changes(before, after)
	var total float64
	for _, g := range gains {
		total += g.Total
	}
	if want := -24.0 * 5 / 12; math.Abs(total-want) > 0.05 {
		t.Errorf("the gains add up to $%.2f, not $%.2f", total, want)
	}
}
