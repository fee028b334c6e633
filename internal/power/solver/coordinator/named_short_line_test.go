package coordinator

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
)

type ringLine struct {
	from, to              int
	reactancePU, ratingMW float64
}

// A tunedRing has four regions of four buses, with a unit at the first two of each. One line is very short.
// Another is a capacitor, which all but cancels a loop after a named contingency.
type tunedRing struct {
	loadsMW []float64
	offers  [][2]float64 // C2 and C1
	lines   []ringLine
	lost    []int
	all     bool // every branch's loss is guarded against too, at a price
}

var tunedRings = []tunedRing{{
	loadsMW: []float64{0, 30, 60, 60, 0, 60, 0, 60, 60, 0, 60, 0, 60, 60, 60, 0},
	offers:  [][2]float64{{0.02, 38.77}, {0.02, 29.59}, {0, 19.03}, {0, 55.77}, {0.02, 43.34}, {0.02, 23.2}, {0.02, 41.28}, {0.02, 38.57}},
	lines: []ringLine{
		{11, 12, 0.1, 0}, {12, 13, 0.2, 150}, {11, 13, 1e-05, 400}, {13, 14, 0.2, 400},
		{21, 22, 0.05, 900}, {22, 23, 0.05, 900}, {21, 23, 0.05, 0}, {23, 24, 0.05, 0},
		{31, 32, 0.013, 150}, {32, 33, 0.2, 0}, {31, 33, 0.1, 0}, {33, 34, 0.013, 0},
		{41, 42, -0.07777487135812322, 0}, {42, 43, 0.013, 0}, {41, 43, 0.2, 0}, {43, 44, 0.05, 150},
		{11, 22, 0.1, 0}, {23, 32, 0.2, 400}, {31, 41, 0.05, 0}, {31, 43, 0.05, 0},
		{43, 12, 0.2, 0}, {43, 12, 0.1, 150},
	},
	lost: []int{2, 21},
}, {
	loadsMW: []float64{0, 0, 0, 30, 0, 60, 30, 30, 0, 0, 0, 30, 30, 30, 60, 0},
	offers:  [][2]float64{{0, 15.84}, {0.02, 50.41}, {0, 18.5}, {0, 35.5}, {0.02, 55.68}, {0, 58.02}, {0, 35.46}, {0.02, 53.51}},
	lines: []ringLine{
		{11, 12, 0.013, 900}, {12, 13, 0.013, 0}, {11, 13, 0.013, 150}, {13, 14, 0.1, 0},
		{21, 22, 0.013, 900}, {22, 23, 0.1, 0}, {21, 23, -0.06527206454251243, 0}, {23, 24, 0.05, 900},
		{31, 32, 0.013, 150}, {32, 33, 0.1, 900}, {31, 33, 0.1, 400}, {33, 34, 0.2, 150},
		{41, 42, 0.2, 0}, {42, 43, 0.1, 900}, {41, 43, 0.1, 0}, {43, 44, 0.2, 900},
		{13, 23, 0.05, 400}, {12, 23, 1e-05, 400}, {21, 31, 0.013, 900}, {22, 32, 0.1, 900},
		{33, 43, 0.05, 150}, {33, 43, 0.013, 400}, {41, 12, 0.05, 400}, {43, 13, 0.2, 150},
	},
	lost: []int{17}, all: true,
}}

func (ring tunedRing) regions() []*grid.Region {
	c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{}
	for i, mw := range ring.loadsMW {
		bus := 11 + i/4*10 + i%4
		c.Buses, regionOf[bus] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: bus, LoadMW: mw}}), bus/10
	}
	for i, offer := range ring.offers {
		c.Gens = append(c.Gens, grid.Gen{ID: i + 1, Bus: 11 + i/2*10 + i%2, InService: true, MaxMW: 400, C2: offer[0], C1: offer[1]})
	}
	for i, l := range ring.lines {
		b := grid.CaseBranch{ID: i + 1, From: l.from, To: l.to, InService: true, ReactancePU: l.reactancePU}
		b.LimitMW, b.EmergencyMW = l.ratingMW, l.ratingMW
		c.Branches = append(c.Branches, b)
	}
	data := c.Split(regionOf)
	for _, r := range data {
		r.Penalties = grid.Penalties{ShortagePrice: 5000, SurplusPrice: 1000, LinePriceCap: 7000}
		if ring.all {
			r.Contingencies.All, r.Penalties.ContingencyPriceCap = true, 2000
		}
	}
	return losing(data, []grid.NamedContingency{{Name: "lines", Branches: ring.lost}})
}

func TestALargeShareOfANamedContingencyBesideAVeryShortLineLeavesNoRegionOut(t *testing.T) {
	t.Parallel()
	for i, ring := range tunedRings {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			data := ring.regions()
			iv := newTestPool().playUnjudged(t, data)
			security := iv.security(data)
			security.Singular-- // the named contingency is published as unchecked, and the judge counts only single outages
			if err := gridtest.CheckSecure(data, iv.dispatch, security); err != nil {
				t.Error(err)
			}
		})
	}
}
