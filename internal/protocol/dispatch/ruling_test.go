package dispatch_test

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/message"
)

// Region 1 is outvoted only with the figure of region 3, which is not its neighbour.
func TestAHolderWorksOutItsRulingFromAllTheHoldersFigures(t *testing.T) {
	p := pooltest.NewOn(pooltest.AlongAnOutside(3, 30, 30), grid.DefaultMarket())
	r, final := p.Pool.Current(), p.Open().Finish().Final()
	opened, err := message.FinalsOf(final, r)(0).Open(r, 1)
	if err != nil {
		t.Fatal(err)
	}
	pooltest.Expect(t, "the true ruling", opened.CheckExchanges(r, &final.Draft.Head, 1), "")
	opened[1].Boundary.Ruling.Interchange[0].ExportMW = 3
	pooltest.WantError(t, opened.CheckExchanges(r, &final.Draft.Head, 1), "its ruling")
}

func TestAScheduleThatChangesWhileAHolderIsAbsentIsDispatchedWhole(t *testing.T) {
	p := pooltest.NewOn(pooltest.AlongAnOutside(0, 0, 0), grid.DefaultMarket())
	before := p.Open().Save()
	p.Regions = pooltest.AlongAnOutside(30, 30, 30)
	fallMW := 0.0
	for i, part := range p.Open(1).Save().Parts {
		fallMW += before.Parts[i].Outputs.LoadMW - part.Outputs.LoadMW
	}
	if math.Abs(fallMW-30) > 0.01 {
		t.Errorf("the neighbour exports 30 MW more, and the pool's load falls by %g MW", fallMW)
	}
}

func TestAStandInWithAbsurdSharesIsNotMovedByASchedule(t *testing.T) {
	regions := pooltest.AlongAnOutside(0, 0, 0)
	regions[0].Outside[0].Gateways[0].Share = 900
	p := pooltest.NewOn(regions, grid.DefaultMarket())
	before := p.Open().Save().Parts[0].Outputs
	p.Regions = pooltest.AlongAnOutside(30, 30, 30)
	if after := p.Open(1).Save().Parts[0].Outputs; after.LoadMW != before.LoadMW || len(after.Ruled) > 0 {
		t.Errorf("its load goes from %g to %g MW, on %v", before.LoadMW, after.LoadMW, after.Ruled)
	}
}

func TestAResultMustBeOnTheSchedulesThatWereRuled(t *testing.T) {
	p := pooltest.NewOn(pooltest.AlongAnOutside(3, 30, 30), grid.DefaultMarket())
	r, run := p.Pool.Current(), p.Open().Finish()
	for _, stated := range []bool{false, true} {
		rep := pooltest.Copy(run.Reports[0])
		pooltest.Expect(t, "the true result", rep.Claim(r).Consistent(&r.Modelled(1).Outline), "")
		rep.Result.StandIn.Trade.Networks[0].ExportMW = 900
		if stated {
			rep.Result.Outputs.Ruled[0].ExportMW = 900
		}
		pooltest.WantError(t, rep.Claim(r).Consistent(&r.Modelled(1).Outline), "schedules that were ruled")
	}
	for _, spoil := range []func(*grid.Trade){
		func(t *grid.Trade) { t.Networks = nil },
		func(t *grid.Trade) { t.Unserved = []grid.Load{{Bus: 102, MW: 900}} },
	} {
		rep := pooltest.Copy(run.Reports[1])
		spoil(&rep.Result.StandIn.Trade)
		pooltest.WantError(t, rep.Claim(r).Consistent(&r.Modelled(2).Outline), "schedules that were ruled")
	}
	twice := pooltest.Copy(run.Reports[1])
	s := &twice.Result.StandIn
	s.Trade.Networks = slices.Repeat(s.Trade.Networks, 2)
	s.Ratings.Outside.Interchange = s.Trade.Figures()
	twice.Values.Ratings.Outside, twice.Result.Boundary.Ratings.Outside = s.Ratings.Outside, s.Ratings.Outside
	pooltest.WantError(t, twice.Claim(r).Consistent(&r.Modelled(2).Outline), "schedules that were ruled")
	stranger := pooltest.Copy(run.Reports[3])
	stranger.Values.Ratings.Outside.Interchange = []grid.Interchange{{Network: 11}}
	pooltest.WantError(t, stranger.Fits(r, run.Equivalents[3]), "has enrolled no gateway")
}

func TestAHolderThatIsAloneCanRaiseATrueSchedule(t *testing.T) {
	if openbug.Expect(t, "it is dispatched on") {
		return
	}
	p := pooltest.SharingAnOutside()
	p.Open().Save()
	p.Regions[0], _ = p.Regions[0].With(grid.Inputs{Interchange: []grid.Interchange{{Network: 11, ExportMW: 4}}})
	if ruled := p.Open(2).Save().Parts[0].Outputs.Ruled; len(ruled) > 0 {
		t.Errorf("it gives 4 MW, and it is dispatched on %v", ruled)
	}
}

func TestAnAuditorFindsAHeldLoadThatIsNotOnTheRuledSchedule(t *testing.T) {
	p := pooltest.NewOn(pooltest.AlongAnOutside(0, 0, 0), grid.DefaultMarket())
	before := p.Open().Save()
	p.Regions = pooltest.AlongAnOutside(30, 30, 30)
	run := p.Open(1).Finish()
	final := run.Final()
	d, held := final.Draft, run.AuditReply(final, &dispatch.AuditRequest{Region: 1}).Held
	holding, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), before.Head, []int{1})
	opens := func() error {
		return pooltest.ErrorOf(held.Open(holding, &dispatch.Inclusion{Leaf: d.Parts[0].Leaf(), Boundary: d.Boundaries[0]}))
	}
	pooltest.Expect(t, "the true part", opens(), "")
	d.Parts[0].Outputs.LoadMW, d.Parts[0].Outputs.Ruled = before.Parts[0].Outputs.LoadMW, nil
	pooltest.WantError(t, opens(), "schedules that were ruled")
}

func TestAPoolsMarketKnowsWhetherItsOffersAreLimited(t *testing.T) {
	p := pooltest.SharingAnOutside()
	before := p.Pool.Current().Settings.Market
	p.SetOfferLimits(-100, 1000)
	if after := p.Pool.Current().Settings.Market; before.OffersLimited || !after.OffersLimited || !after.Equal(before) || !after.AllHard() {
		t.Errorf("a cap takes the market from %+v to %+v", before, after)
	}
}

func TestAHeldCutOfAScheduleGoesWithThatSchedule(t *testing.T) {
	for _, mw := range []float64{-9000, 9000} {
		p := pooltest.NewOn(pooltest.AlongAnOutside(mw, mw, mw), grid.Market{Penalties: grid.DefaultMarket().Penalties})
		cutMW := func(exportMW float64, absent ...int) (sum float64) {
			p.Regions = pooltest.AlongAnOutside(exportMW, exportMW, exportMW)
			saved := p.Open(absent...).Save()
			pooltest.Expect(t, "the dispatch", saved.Head.CheckSums(p.Pool.Current(), saved.Parts), "")
			for _, v := range slices.Concat(saved.Parts[1].Outputs.Shortages, saved.Parts[1].Outputs.Surpluses) {
				if v.Bus == 102 {
					sum += v.MW
				}
			}
			return sum
		}
		if signed, gone, back := cutMW(mw), cutMW(0, 2), cutMW(mw, 2); signed < 100 || gone > 1e-5 || math.Abs(back-signed) > 1e-5 {
			t.Errorf("%g MW were cut at its gateway, %g with no schedule, and %g with the first again", signed, gone, back)
		}
	}
}

func TestAnAuditorPassesAHeldSurplusThatWentWithItsSchedule(t *testing.T) {
	for _, mw := range []float64{-9000, 9000} {
		p := pooltest.NewOn(pooltest.AlongAnOutside(mw, mw, mw), grid.Market{Penalties: grid.DefaultMarket().Penalties})
		before := p.Open().Save()
		p.Regions = pooltest.AlongAnOutside(0, 0, 0)
		run := p.Open(2).Finish()
		final := run.Final()
		d, held := final.Draft, run.AuditReply(final, &dispatch.AuditRequest{Region: 2}).Held
		holding, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), before.Head, []int{2})
		_, err := held.Open(holding, &dispatch.Inclusion{Leaf: d.Parts[1].Leaf(), Boundary: d.Boundaries[1]})
		pooltest.Expect(t, "the true part", err, "")
	}
}

func TestAScheduleStaysWhenItsLastHolderGoesDown(t *testing.T) {
	p := pooltest.NewOn(pooltest.AlongAnOutside(30, 30, 30), grid.DefaultMarket())
	p.Open().Save()
	p.Regions = pooltest.AlongAnOutside(0, 0, 0)
	before, movedMW := p.Open(1, 2).Save(), 0.0
	for i, part := range p.Open(1, 2, 3).Save().Parts {
		movedMW += part.Outputs.LoadMW - before.Parts[i].Outputs.LoadMW
	}
	if math.Abs(movedMW) > 0.01 {
		t.Errorf("nobody has given another schedule, and the pool's load moves by %g MW", movedMW)
	}
}

// With a later date, a holder that then stays away would decide the schedule once the others leave too.
func TestAHolderDatesItsSchedulesByTheirInterval(t *testing.T) {
	p := pooltest.NewOn(pooltest.AlongAnOutside(30, 30, 30), grid.DefaultMarket())
	r, run := p.Pool.Current(), p.Open().Finish()
	for i, rep := range run.Reports {
		pooltest.Expect(t, "the true date", rep.Fits(r, run.Equivalents[i]), "")
	}
	for _, date := range []uint64{0, run.Reports[0].Interval + 1} {
		rep := pooltest.Copy(run.Reports[0])
		rep.Result.StandIn.Ratings.Outside.Interval = date
		pooltest.WantError(t, rep.Claim(r).Consistent(&r.Modelled(1).Outline), "other ratings")
		rep.Values.Ratings.Outside.Interval = date
		pooltest.WantError(t, rep.Fits(r, run.Equivalents[0]), "another interval")
	}
}
