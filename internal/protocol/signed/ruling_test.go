package signed_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

func alongAnOutside() *pooltest.Pool {
	return pooltest.NewOn(pooltest.AlongAnOutside(3, 30, 30), grid.DefaultMarket())
}

func TestALeaderThatChoosesTheScheduleIsConvicted(t *testing.T) {
	p := alongAnOutside()
	run := p.Open()
	var in []model.Input
	for i, rep := range run.Reports {
		in = append(in, model.Input{Region: rep.Region, Interval: rep.Interval, Equivalent: &run.Equivalents[i].Network, Report: &rep.Values})
	}
	u, penalties := run.Round().Update, p.Pool.Current().Settings.Market.Penalties
	if flaw := examine.Disprove(in, penalties, u); flaw != nil {
		t.Fatal(flaw)
	}
	u.Slices[0].Ruling.Interchange = nil
	if examine.Disprove(in, penalties, u) == nil {
		t.Error("region 1 is left on its own schedule, and nothing shows that")
	}
}

func TestAHolderCannotMakeUpItsRuling(t *testing.T) {
	run := alongAnOutside().Open()
	opening, round := run.Reports[0].Values, run.Round()
	run.Answer(round)
	answer := run.Reports[0].Values
	pooltest.Expect(t, "an honest answer", check.Answer(&opening, &round.Update.Slices[0], &answer), "")
	answer.Ruling.Firm.InnerMW++
	pooltest.WantError(t, check.Answer(&opening, &round.Update.Slices[0], &answer), "misquoted the ruling")
	opening.Ruling = answer.Ruling
	pooltest.WantError(t, check.Opening(&opening), "quotes a ruling")
}

func TestAHolderPassesTheOfferCapOnlyForTheLoopFlowThatOthersConfirm(t *testing.T) {
	p := alongAnOutside()
	run, r := p.Open().Finish(), p.Pool.Current()
	r.Settings.Offers = grid.OfferLimits{Floor: new(0.0), Cap: new(1000.0)}
	price := interior.FirmPrice(r.Settings.Market.Penalties)
	for _, c := range []struct {
		price, mw float64
		want      string
	}{{price, 35, ""}, {price, 36, "as firm"}, {-price, 5, ""}, {-price, 6, "as firm"}, {500, 99, ""}, {5000, 99, ""}} {
		rep := pooltest.Copy(run.Reports[2])
		rep.Result, rep.Values.Ruling.Firm = nil, grid.FirmFlow{NetMW: 30, InnerMW: 5}
		bid := &rep.Values.Bids.Offers[0]
		bid.LowMW, bid.HighMW, bid.Price, bid.Rise = 0, c.mw, c.price, model.TieRise/c.mw
		pooltest.Expect(t, "a bid", rep.Consistent(r, run.Equivalents[2]), c.want)
		wide := grid.OfferLimits{Cap: new(2 * price)}
		pooltest.Expect(t, "within the cap", check.FirmBids(&rep.Values, wide, r.Settings.Market.Penalties), "")
	}
}
