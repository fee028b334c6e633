package model

import (
	"bytes"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// withAwards adds offers that inject nothing to a placed report, and makes it valid.
func withAwards(r *Report, awards int) *Report {
	r.SlopeScale, r.Entries = 1, []Entry{{EntryName: EntryName{Kind: RequirementSum, ID: 1}}}
	for p := r.Placing(); awards > 0; awards-- {
		r.Bids.Offers, p.Buses = append(r.Bids.Offers, Bid{HighMW: 1, Rise: 1, Effects: []Effect{{0, 1}}}), append(p.Buses, p.Mesh.Nowhere())
	}
	return r
}

// A region sends whatever passes ValidateShape. So no bound on the way may be tighter than that.
func TestAValidReportAtTheBoundsArrivesWholeAndAbridged(t *testing.T) {
	const offers = 3
	m := lattice(t, 40)
	e := &Equivalent{Buses: m.Keep}
	for bus := range len(e.Buses) - 1 {
		e.Links = append(e.Links, sparse.Edge{From: bus, To: bus + 1, Weight: 1e9})
	}
	for name, c := range map[string]struct {
		lines  int
		placed bool
	}{"placed": {MaxMonitored + 1, true}, "written out": {MaxMonitored, false}} {
		earlier, later := withAwards(placed(t, m, offers, 10), 10), withAwards(placed(t, m, offers, c.lines), MaxBids-offers)
		if !c.placed {
			earlier.Bids.Placing, later.Bids.Placing = nil, nil
		}
		if err := later.ValidateShape(e); err != nil || len(later.Bids.Offers)*len(later.BaseMW) <= later.Placing().mostFactors() {
			t.Fatalf("%s: it is not valid, or not at the bounds: %v", name, err)
		}
		whole, err := received(t, later.Abridged(earlier, 1)).Restored(earlier)
		if err != nil || !bytes.Equal(wire.Encode(whole), wire.Encode(received(t, later))) {
			t.Errorf("%s: it is not restored: %v", name, err)
		}
	}
}

// Open breakers can make thousands of boundary buses, in a region that monitors thousands of lines too.
func TestAnAggregateAndAnIntakeMayBeAsWideAsAValidReport(t *testing.T) {
	row := slices.Repeat([]float64{1}, MaxBoundaryBuses+MaxPlacedLines)
	received(t, &Report{Bids: &Bids{Aggregates: []Bid{{ShiftFactors: row}}}, Intakes: []Intake{{ShiftFactors: row}}})
}
