package coordinator

import (
	"cmp"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

func TestEachKindOfMisconductIsNamed(t *testing.T) {
	// Region 3 answers an ordinary update, a request and a schedule.
	type exchange struct {
		basedOn, answer *model.Report
		slice           *model.Slice
	}
	p, exchanges := newTestPool(), []exchange{}
	p.before = func(iv *interval) { p.leader.Overdue, p.witness.Overdue = iv.round > 0, true }
	p.observe = func(iv *interval, u *model.Update) {
		exchanges = append(exchanges, exchange{basedOn: iv.in[2].Report, slice: &u.Slices[2]})
	}
	e := p.solve(t, ring()).in[2].Equivalent
	for i := range exchanges {
		exchanges[i].answer = p.regions[3].Reported(uint64(i + 1))
	}
	const ordinary, request, schedule = 0, 1, 2
	reach := func(x *exchange) {
		x.answer.Support, x.answer.Exports = &model.Support{Prices: []float64{1, 2}}, []model.Span{{}}
	}
	for _, c := range []struct {
		round int
		want  string
		alter func(*exchange)
	}{
		{ordinary, "sane base value", func(x *exchange) { x.answer.BaseMW[0] = 1e15 }},
		{ordinary, "did not say", func(x *exchange) { x.answer.Residuals = nil }},
		{ordinary, "misquoted", func(x *exchange) { x.answer.SlopeScale *= 2 }},
		{ordinary, "misquoted", func(x *exchange) { x.answer.LargestMultiplier++ }},
		{ordinary, "misquoted", func(x *exchange) { x.answer.Closing = true }},
		{ordinary, "miscounted", func(x *exchange) { x.answer.Steps = 0 }},
		{ordinary, "number of generators", func(x *exchange) { x.answer.Movable++ }},
		{ordinary, "not running away", reach},
		{ordinary, "other prices", func(x *exchange) {
			reach(x)
			x.slice.LargestMultiplier, x.answer.LargestMultiplier = model.ProbePrice, model.ProbePrice
		}},
		{request, "unasked", func(x *exchange) { x.slice.Disclose = false }},
		{request, "would not disclose", func(x *exchange) { x.answer.Disclosure = nil }},
		{request, "model blank", func(x *exchange) { x.answer.BaseMW[0] = 1 }},
		{request, "not valid", func(x *exchange) { x.answer.Disclosure.Gens[0].MinMW = 1000 }},
		{request, "other boundary buses or ties", func(x *exchange) { x.answer.Disclosure.Ties[0].MWPerRad++ }},
		{request, "other ratings", func(x *exchange) { x.answer.Disclosure.Ties[0].LimitMW++ }},
		{ordinary, "ratings or interfaces changed", func(x *exchange) { x.answer.Ratings.Ties[0].LimitMW++ }},
		{schedule, "changed its data", func(x *exchange) { x.answer.Disclosure.Buses[0].LoadMW++ }},
		{schedule, "would not converge", func(x *exchange) { x.answer.Residuals.Price = 1 }},
	} {
		x := exchanges[c.round]
		x.answer, x.slice = resend(t, x.answer), resend(t, x.slice)
		c.alter(&x)
		if err := cmp.Or(region.ValidateReport(x.answer, e), check.Answer(x.basedOn, x.slice, x.answer)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("want an error about %q, got %v", c.want, err)
		}
	}
	for _, x := range exchanges {
		if check.Opening(x.answer) == nil {
			t.Error("an answer passes for an opening report")
		}
	}
}

func TestClearingStopsAtItsBudget(t *testing.T) {
	p := newTestPool()
	p.before = func(iv *interval) {
		s := NewSolver(hard)
		m, _ := s.market(iv.in)
		if _, err := s.clear(m); err != nil || m.Work < 1000 {
			return
		}
		m.Budget, m.AuctionBudget, m.Work = m.Work/4, m.Work/4, 0
		s.last = nil
		if _, err := s.clear(m); err == nil {
			t.Error("a market was cleared in a quarter of the work that it takes")
		}
		p.before = nil
	}
	if p.solve(t, flatAndTight(t, 300)); p.before != nil {
		t.Error("no market took enough work to test")
	}
}

func TestItIsMisconductToRerateALineOrNotToBid(t *testing.T) {
	rated := func(mw float64) *contingency.Note { return &contingency.Note{RatesMW: []float64{mw}} }
	for i, c := range []struct {
		want            string
		basedOn, answer model.Report
	}{
		{"emergency ratings changed", model.Report{Note: rated(1)}, model.Report{Note: rated(2)}},
		{"would not bid", model.Report{Bids: new(model.Bids)}, model.Report{}},
		{"would not bid", model.Report{Steps: model.BidStep}, model.Report{Steps: model.BidStep}},
	} {
		c.answer.Residuals = new(model.Residuals)
		wantReason(t, i, check.Answer(&c.basedOn, new(model.Slice), &c.answer), c.want)
	}
}

func TestARegionMayWithdrawABidOnlyUnderAnotherRuling(t *testing.T) {
	basedOn := &model.Report{Bids: &model.Bids{Offers: []model.Bid{{HighMW: 1}}}}
	for _, firmMW := range []float64{0, 10} {
		slice := new(model.Slice)
		slice.Ruling.Terms.Firm.NetMW = firmMW
		answer := &model.Report{Bids: new(model.Bids), Residuals: new(model.Residuals)}
		answer.Echo(basedOn, slice)
		if err := check.Answer(basedOn, slice, answer); (err == nil) != (firmMW != 0) {
			t.Errorf("with a firm flow that changes by %g MW: %v", firmMW, err)
		}
	}
}
