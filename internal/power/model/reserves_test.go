package model

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// eachIsRejected makes each change to a fresh value, which is valid until then.
func eachIsRejected[T any](t *testing.T, fresh func() T, validate func(T) error, changes ...func(T)) {
	t.Helper()
	if err := validate(fresh()); err != nil {
		t.Fatal(err)
	}
	for i, change := range changes {
		v := fresh()
		if change(v); validate(v) == nil {
			t.Errorf("the %T passes after change %d", v, i)
		}
	}
}

// withEntries has the bids of one generator's output and award.
func withEntries() *Report {
	return &Report{
		BaseMW: []float64{0}, SlopeScale: 1,
		Entries: []Entry{{EntryName{RequirementSum, 1, 0}, 5, 0}, {EntryName{RoomSum, 7, 0}, 90, 100}, {EntryName{RoomSum, 7, 1}, 5, 20}},
		Bids: &Bids{Offers: []Bid{
			{HighMW: 10, Rise: 1, ShiftFactors: []float64{1}, Effects: []Effect{{1, 1}}},
			{HighMW: 10, Rise: 1, Effects: []Effect{{0, 1}, {1, 1}, {2, 1}}},
		}},
	}
}

func TestMalformedEntriesAreRejected(t *testing.T) {
	type R = *Report
	grow := func(r R, entries int) {
		for id := len(r.Entries); id < entries; id++ {
			r.Entries = append(r.Entries, Entry{EntryName: EntryName{Kind: RequirementSum, ID: id}})
		}
	}
	eachIsRejected(t, withEntries, func(r R) error { return r.ValidateShape(&Equivalent{Buses: []int{1}}) },
		func(r R) { r.Bids = nil },
		func(r R) { grow(r, MaxReportEntries+1) },
		func(r R) { r.Entries[2].Case = 0 },
		func(r R) { r.Entries[0].ID = 0 },
		func(r R) { r.Entries[0].ID = MaxID + 1 },
		func(r R) { r.Entries[0].BaseMW = math.NaN() },
		func(r R) { r.Entries[0].Case = 1 },
		func(r R) { r.Entries[0].HighMW = 1 },
		func(r R) { r.Entries[1].HighMW = math.Inf(1) },
		func(r R) { r.Entries[1].Kind = InterfaceSum },
		func(r R) { r.Entries[1].Case = 2 * grid.MaxProducts },
		func(r R) { r.Entries[2].ID = 8 },
		func(r R) { r.Bids.Offers = slices.Repeat(r.Bids.Offers[:1], grid.MaxCurvePoints+grid.MaxProducts+2) },
		func(r R) { r.Bids.Offers[0].ShiftFactors = []float64{1, 1} },
		func(r R) { r.Bids.Offers[1].Effects = nil },
		func(r R) { r.Bids.Offers[1].Effects[1].Entry = 0 },
		func(r R) { r.Bids.Offers[1].Effects[2].Entry = 3 },
		func(r R) { r.Bids.Offers[1].Effects[0].PerMW = 3 },
		func(r R) {
			grow(r, MaxEffects+1)
			for b := &r.Bids.Offers[1]; len(b.Effects) <= MaxEffects; {
				b.Effects = append(b.Effects, Effect{len(b.Effects), 1})
			}
		},
	)
}

func TestAReportExtendsAnotherOnlyWithItsEntries(t *testing.T) {
	for i, change := range []func(*Report){
		func(r *Report) { r.Entries = append(r.Entries, Entry{}) },
		func(r *Report) { r.Entries[1].HighMW++ },
		func(r *Report) { r.Bids.Offers[1].Effects[0].PerMW++ },
		func(r *Report) { r.Bids.Offers[1].ShiftFactors = []float64{1} },
	} {
		r := withEntries()
		if change(r); r.Extends(withEntries()) != (i == 0) {
			t.Errorf("change %d is misjudged", i)
		}
	}
}

func TestMalformedAwardsAndObligationsAreRejected(t *testing.T) {
	type O = *Outputs
	fresh := func() O {
		return &Outputs{Gens: []Output{{Gen: 1}}, Awards: Awards{{1, 1, 5}, {1, 2, 5}},
			Obligations: []grid.Obligation{{Requirement: grid.Requirement{Product: 1}, MW: 3}, {Requirement: grid.Requirement{Product: 2}, MW: 3}}}
	}
	eachIsRejected(t, fresh, O.Validate,
		func(o O) { o.Awards[1].Gen = 2 },
		func(o O) { o.Awards[1].MW = 0 },
		func(o O) { o.Obligations[0].MW = 0 },
		func(o O) { o.Obligations[0].MW += 1e-7 },
		func(o O) { o.Obligations[1].Product = 1 },
	)
	eachIsRejected(t, fresh, func(o O) error { return (&Ratings{Obligations: o.Obligations}).Validate(nil) }, func(o O) { o.Obligations[0].MW = 0 })
	eachIsRejected(t, func() Awards { return fresh().Awards }, Awards.Validate,
		func(a Awards) { a[1].Product = 1 },
		func(a Awards) { a[0].Gen = 0 },
		func(a Awards) { a[0].Gen = 2 },
		func(a Awards) { a[1].Gen = MaxID + 1 },
		func(a Awards) { a[0].Product = 0 },
		func(a Awards) { a[1].Product = grid.MaxProducts + 1 },
		func(a Awards) { a[1].MW = 3 * MaxMW },
	)
}

func TestMalformedRequirementsAndTalliesAreRejected(t *testing.T) {
	first, second := grid.Requirement{Product: 1}, grid.Requirement{Product: 2}
	eachIsRejected(t, func() Requirements { return Requirements{{first, 10, 8, 1, 2, 30}, {second, 10, 8, 1, 2, 30}} }, Requirements.Validate,
		func(r Requirements) { r[1].Product = 1 },
		func(r Requirements) { r[0].Product = 0 },
		func(r Requirements) { r[0].RequiredMW = 0 },
		func(r Requirements) { r[0].ShortMW = -1 },
		func(r Requirements) { r[0].Shadow += 1e-7 },
	)
	eachIsRejected(t, func() Tallies { return Tallies{{Requirement: first}, {Requirement: second}} }, Tallies.Validate,
		func(r Tallies) { r[1].Product = 1 },
		func(r Tallies) { r[0].Product = 0 },
		func(r Tallies) { r[0].Below.BackMW = math.NaN() },
	)
	eachIsRejected(t, func() *Pricing {
		return &Pricing{Sums: []PricedSum{{Sum: Sum{Kind: RoomSum, Group: 1}, Shadow: 1, Lister: 1}}}
	}, (*Pricing).ValidateRanges,
		func(p *Pricing) { p.Sums[0].Kind = RequirementSum + 100 },
		func(p *Pricing) { p.Sums[0].Parts = []Part{{1, 1, 1}} },
	)
	if (&Support{Requirements: []Constraint{{Branch: 1, Shadow: math.NaN()}}}).valid(new(Equivalent), 0) {
		t.Error("a support passes with a price that is no number")
	}
}

func TestARegionPaysForItsShareOfTheAwardsAndIsPaidForItsOwn(t *testing.T) {
	rules := grid.ReserveRules{Zones: [][]int{{2}}, Products: []grid.Product{{CountsToward: []int{2}}, {}}}
	regulation, spinning, zonal := grid.Requirement{Product: 1}, grid.Requirement{Product: 2}, grid.Requirement{Zone: 1, Product: 2}
	cleared := Requirements{{Requirement: regulation, RequiredMW: 10, MW: 10, Shadow: 4},
		{Requirement: spinning, RequiredMW: 100, MW: 80, ShortMW: 20, Shadow: 300}, {Requirement: zonal, RequiredMW: 30, MW: 30, Shadow: 7}}
	own := &Outputs{Awards: Awards{{1, 1, 10}, {2, 2, 30}}, Obligations: []grid.Obligation{{Requirement: spinning, MW: 75}}}
	if first, second := cleared.PriceOf(rules, own.Awards[0]), cleared.PriceOf(rules, own.Awards[1]); first != 304 || second != 307 {
		t.Errorf("the awards earn %v and %v", first, second)
	}
	if got := cleared.SettlementPerH(rules, own); got != 300*60-304*10-307*30 {
		t.Errorf("it owes %v", got)
	}
}

func TestABidWithoutShiftFactorsGainsNoneWhenAReportIsRestored(t *testing.T) {
	later := withEntries()
	later.Monitored, later.BaseMW = []Limit{{Branch: 5}}, []float64{0, 0}
	later.Bids.Offers[0].ShiftFactors = []float64{1, 0.5}
	whole, err := later.Abridged(withEntries(), 1).Restored(withEntries())
	if err != nil {
		t.Fatal(err)
	}
	for k, b := range whole.Bids.Offers {
		if want := later.Bids.Offers[k].ShiftFactors; !slices.Equal(b.ShiftFactors, want) {
			t.Errorf("bid %d has the shift factors %v, not %v", k, b.ShiftFactors, want)
		}
	}
}
