package coordinator

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// withVastLoop gives region 2 of a ring a loop round which a phase shifter drives so much, and a capacitor
// which magnifies that 40,000 times if the shifter is lost. No dispatch could price such an overload.
func withVastLoop(f *model.Frozen, mw float64) {
	w := f.Wiring
	w.Buses, f.BusMW, f.BackMW = append(w.Buses, 98), append(f.BusMW, 0), nil
	for i, l := range []grid.Branch{{MWPerRad: 1000}, {MWPerRad: 1000./40_000 - 1000}, {MWPerRad: 1000, ShiftMW: mw}} {
		l.ID, l.From, l.To, l.InService = 101+i, w.Buses[0], 98, true
		w.Lines, f.LineRatings = append(w.Lines, l), append(f.LineRatings, model.Rating{})
	}
	f.LineRatings[len(w.Lines)-3].EmergencyMW = 1
}

// leftUnguarded plays an interval in which region 2 has that loop, and is absent. Its lines 4 and 5 carry far more than
// they could after the loss of the other, which would also overload line 1 of region 1.
func leftUnguarded(t *testing.T, named ...grid.NamedContingency) (*interval, []*grid.Region) {
	regions := func(loadMW float64) []*grid.Region {
		data := throughFlow(2, 4, loadMW)
		data[0].Lines[0].EmergencyMW = 440
		for _, r := range data {
			r.Contingencies.Branches, r.Contingencies.Named = []int{4, 103}, named
		}
		return data
	}
	p := newTestPool().underFormat3().centrally()
	p.solve(t, regions(10))
	lie, err := refrozen(p.standIns[2], func(f *model.Frozen) { withVastLoop(f, 1e7) })
	if !takes(lie, err) {
		t.Fatal("the region could not leave this stand-in:", err)
	}
	p.absent, p.standIns[2] = map[int]bool{2: true}, lie
	iv, err := p.play(regions(600))
	if err := iv.declined(0, err); err != nil || !iv.boundaries[2].Contingencies.Unguarded {
		t.Fatal("the region should be left unguarded:", err)
	}
	return iv, regions(600)
}

// With line 4 lost, 600 MW divide in the ratio 3 to 1 between line 1 and the way through line 5.
func TestWhatAnUnguardedRegionLeavesOverIsListed(t *testing.T) {
	iv, data := leftUnguarded(t)
	want := []model.BindingSum{
		{Branch: 1, Contingency: 4, OverMW: 450 - 440},
		{Branch: 5, Contingency: 4, OverMW: 150 - 50},
		{Branch: 101, Contingency: 103, OverMW: contingency.MostBreachMW},
	}
	listing := resend(t, iv.boundaries[2]).Listing()
	if !slices.EqualFunc(listing.Sums, want, func(got, want model.BindingSum) bool {
		got.OverMW = math.Round(got.OverMW*1000) / 1000
		return got == want
	}) {
		t.Errorf("it lists %+v, and not %+v", listing.Sums, want)
	}
	if err := cmp.Or(listing.Validate(), check.Caps(&listing, data[0].Penalties)); err != nil || !listing.Equal(resend(t, &listing)) {
		t.Error("that cannot be published:", err)
	}
}

func TestANamedContingencyWithinAnUnguardedRegionCountsAsUnchecked(t *testing.T) {
	iv, _ := leftUnguarded(t, grid.NamedContingency{Name: "tower", Branches: []int{4, 5}})
	listing := resend(t, iv.boundaries[2]).Listing()
	if got := resend(t, &listing).Count; got != (contingency.Count{Singular: 1, Unguarded: true}) {
		t.Errorf("its region counts %+v", got)
	}
	iv.boundaries[2].Named = contingency.Count{}
	if err := iv.checkOutages(iv.standIns); err == nil || !strings.Contains(err.Error(), "miscounted") {
		t.Errorf("without it, the auditors say: %v", err)
	}
}

func TestAuditorsDeclineAnUnguardedRegionThatHidesAnOverload(t *testing.T) {
	iv, _ := leftUnguarded(t)
	iv.boundaries[2].Breaches[1].OverMW -= 0.01
	if err := iv.checkOutages(iv.standIns); err == nil || !strings.Contains(err.Error(), "branch 5 is 0.01 MW over") {
		t.Errorf("got %v", err)
	}
}

func TestAWitnessInsistsOnEveryOverloadThatAnUnguardedRegionLeaves(t *testing.T) {
	iv, _ := leftUnguarded(t)
	for name, spoil := range map[string]func(s *model.Slice){
		"left out":    func(s *model.Slice) { s.Breaches = s.Breaches[1:] },
		"understated": func(s *model.Slice) { s.Breaches[0].OverMW -= 0.01 },
		"overstated":  func(s *model.Slice) { s.Breaches[1].OverMW += 0.01 },
	} {
		lie := resend(t, iv.updates[iv.final-1])
		spoil(&lie.Slices[1])
		if iv.witness.Check(iv.inputs[iv.final-1], lie) == check.Follows {
			t.Errorf("one may be %s", name)
		}
	}
}

func TestAnUndispatchedRegionCannotBeCalledUnguarded(t *testing.T) {
	p := newTestPool()
	p.absent, p.standIns[2], p.covered[2], p.published[2] = map[int]bool{2: true}, model.EmptyStandIn(2), &grid.Region{ID: 2}, &model.Outputs{}
	iv, err := p.play(throughFlow(2, 1, 10))
	if err := iv.declined(0, err); err != nil {
		t.Fatal(err)
	}
	iv.boundaries[2].Contingencies.Unguarded = true
	if iv.checkOutages(iv.standIns) == nil {
		t.Error("the auditors pass it")
	}
}

func TestOnlyAnUnguardedOrAFloodedRegionListsOverloadsWithoutAPrice(t *testing.T) {
	type L = *model.Listing
	good := func() L {
		return &model.Listing{Count: contingency.Count{Unguarded: true}, Sums: []model.BindingSum{
			{Branch: 1, Contingency: 2, Shadow: 5, OverMW: 1}, {Branch: 1, Contingency: 3, OverMW: 2}, {Branch: 4, Contingency: 3, OverMW: 2},
		}}
	}
	if err := good().Validate(); err != nil {
		t.Fatal(err)
	}
	for i, spoil := range []func(L){
		func(l L) { l.Sums[1].Contingency = 2 },
		func(l L) { l.Sums[2].OverMW = 0 },
		func(l L) { l.Sums[2].OverMW = 1.0000001 },
		func(l L) { l.Sums[2].OverMW = contingency.MostBreachMW + 1 },
		func(l L) { l.Sums[2].Interface = 1 },
		func(l L) { l.Sums[2].Contingency = 0 },
		func(l L) { l.Sums[2].Contingency = 4 },
		func(l L) { l.Sums[2].Branch = 1 },
	} {
		l := good()
		spoil(l)
		if l.Validate() == nil {
			t.Errorf("it passes after change %d", i)
		}
	}
	b := honest(t).Result.Boundary
	b.Breaches = []contingency.Breach{{Line: 1, Outage: 3, OverMW: 2}}
	if b.Validate() == nil {
		t.Error("a region that is guarded may list one")
	}
}
