package sim

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestALossPartCannotHideAnAbsurdInsidePrice(t *testing.T) {
	const raise = 100000
	liar := altering("calls a false price a loss", func(res *signed.Result) {
		out := &res.Outputs
		out.Prices, out.Parts = slices.Clone(out.Prices), slices.Clone(out.Parts)
		out.Prices[1].LMP = model.Rounded(out.Prices[1].LMP+raise, model.StepsPerUnit)
		out.Parts[1].Loss = model.Rounded(out.Parts[1].Loss+raise, model.StepsPerUnit)
		out.GenRevenuePerH = model.RoundedPerH(out.GenRevenuePerH + raise*out.Gens[0].MW)
		out.LoadPaymentPerH = model.RoundedPerH(out.LoadPaymentPerH + raise*out.Gens[0].MW)
	})
	o := play(t, withLosses(Fault{At: Moment{Interval: 2}, Whom: Agents(0), What: liar}), onlyAbsent(2, 0), namesTheLiars).Intervals[2].Outcome
	if out := &o.Parts[0].Outputs; out.Prices[1].LMP > raise {
		t.Errorf("a price of %v is saved, and the region's units earn %v $/h", out.Prices[1].LMP, out.GenRevenuePerH)
	}
}
