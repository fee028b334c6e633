package coordinator

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// eachFails checks that good passes, and that no changed copy of it does. Each change
// breaks one rule and no other, so that no check can stand in for a missing one.
func eachFails[T any, P wire.Pointer[T]](t *testing.T, good P, check func(P) error, changes ...func(P)) {
	t.Helper()
	if err := check(resend(t, good)); err != nil {
		t.Fatalf("the unchanged %T fails: %v", good, err)
	}
	for i, change := range changes {
		v := resend(t, good)
		if change(v); check(v) == nil {
			t.Errorf("the %T passes after change %d", good, i)
		}
	}
}

// honest is region 2's claim on the congested ring. It has two boundary buses, two
// ties, and one binding line.
func honest(t *testing.T) *closed {
	_, fresh := newTestPool().close(t, congested(), 1)
	return fresh()
}

// counted lists the values for the IDs from 1 to n.
func counted[T any](n int, value func(id int) T) []T {
	list := make([]T, n)
	for i := range list {
		list[i] = value(i + 1)
	}
	return list
}

var nan = math.NaN()

func TestAMalformedEquivalentIsRejected(t *testing.T) {
	type E = *model.Equivalent
	eachFails(t, &honest(t).StandIn.Equivalent, E.Validate,
		func(e E) { e.Region = 0 },
		func(e E) { e.Buses = append(e.Buses, 4) },
		func(e E) { e.Buses = append(e.Buses, model.MaxID+1) },
		func(e E) { e.Buses, e.Ties = counted(model.MaxBoundaryBuses+1, func(id int) int { return id }), nil },
		func(e E) { slices.Reverse(e.Ties) },
		func(e E) {
			e.Ties = counted(model.MaxTies+1, func(id int) grid.Tie { tie := e.Ties[0]; tie.ID = id; return tie })
		},
		func(e E) { e.Ties[0].From = 4 },
		func(e E) { e.Ties[0].Neighbour = e.Region },
		func(e E) { e.Ties[0].MWPerRad = math.Inf(1) },
		func(e E) { e.Ties[0].MWPerRad = 0 },
		func(e E) { e.Ties[0].ShiftMW = 2 * model.MaxMWPerRad },
		func(e E) { e.Ties[0].LimitMW = 2 * model.MaxMWPerRad },
		func(e E) { e.Ties[0].LimitMW = -1 },
		func(e E) { e.Links = append(e.Links, e.Links[0]) },
		func(e E) {
			e.Buses, e.Links = []int{3, 4, 8, 9}, []sparse.Edge{{From: 1, To: 2, Weight: 1}, {From: 0, To: 3, Weight: 1}}
		},
		func(e E) { e.Links[0].From = 1 },
		func(e E) { e.Links[0].To = 2 },
		func(e E) { e.Links[0].Weight = 0 },
		func(e E) { e.Links[0].Weight = nan },
		func(e E) { // it makes boundary buses of those inside, to swell the skeleton
			for range model.MaxKeptInside + 1 {
				e.Buses = append(e.Buses, e.Buses[len(e.Buses)-1]+1000)
				e.Links = append(e.Links, sparse.Edge{From: len(e.Buses) - 2, To: len(e.Buses) - 1, Weight: 1})
			}
		},
		func(e E) {
			e.Buses, e.Ties, e.Links = counted(1500, func(id int) int { return id }), nil, nil
			for from := range e.Buses {
				for to := from + 1; to < len(e.Buses); to++ {
					e.Links = append(e.Links, sparse.Edge{From: from, To: to, Weight: 1})
				}
			}
		},
	)
}

func TestAMalformedStandInIsRejected(t *testing.T) {
	type S = *model.StandIn
	eachFails(t, honest(t).StandIn, S.Validate,
		func(s S) { s.Equivalent.Region = 0 },
		func(s S) { s.InjectionsMW = nil },
		func(s S) { s.InjectionsMW[0] = nan },
		func(s S) { s.Angles = nil },
		func(s S) { s.Angles[0] = nan },
		func(s S) { s.FineAngles = []float64{1, 1} },
		func(s S) { s.RelaxedMW = []float64{0} },
		func(s S) { s.RelaxedMW = []float64{0, nan} },
		func(s S) { s.LineLimits = append(s.LineLimits, s.LineLimits[0]) },
		func(s S) {
			s.LineLimits = counted(model.MaxLineLimits+1, func(id int) model.Limit { return model.Limit{Branch: 100 + id, HighMW: 1} })
		},
		func(s S) { s.LineLimits[0].LowMW = s.LineLimits[0].HighMW },
		func(s S) { s.LineLimits[0].HighMW = math.Inf(1) },
		func(s S) { s.LineLimits[0].Terms = []model.Term{{1, 1}, {0, -1}} },
		func(s S) { s.LineLimits[0].Terms = []model.Term{{0, 1}, {2, -1}} },
		func(s S) { s.LineLimits[0].Terms = []model.Term{{0, 1}, {1, -2}} },
		func(s S) { s.LineLimits[0].Terms = []model.Term{{0, model.MaxMWPerRad}, {1, -model.MaxMWPerRad}} },
		func(s S) {
			s.Equivalent.Links[0].Weight, s.LineLimits[0].Terms = 1e20, []model.Term{{0, 1e30}, {1, -1e30}}
		},
		func(s S) { s.Equivalent.Links = nil },
		func(s S) { s.Screened = &model.Screened{RatesMW: []float64{1}} },
	)
}

func TestAMalformedReportIsRejected(t *testing.T) {
	type R = *model.Report
	c := honest(t)
	valid := func(r R) error { return region.ValidateReport(r, &c.StandIn.Equivalent) }
	afterRound := func(r R, lines []model.Limit) {
		r.Monitored, r.BaseMW, r.Slopes = lines, make([]float64, 2+len(lines)), nil
	}
	c.Report.Bids = nil // a report with bids may have no slopes at all, which would stand in for the rules on those
	c.Report.Support, c.Report.Exports = &model.Support{Prices: []float64{1, 2}}, []model.Span{{LeastMW: 0, MostMW: 1}}
	eachFails(t, c.Report, valid,
		func(r R) {
			afterRound(r, counted(model.MaxMonitored+1, func(id int) model.Limit { return model.Limit{Branch: 100 + id, HighMW: 1} }))
		},
		func(r R) { afterRound(r, []model.Limit{r.Monitored[0], r.Monitored[0]}) },
		func(r R) { r.Monitored[0].Branch = 0 },
		func(r R) { r.Monitored[0].Branch = model.MaxID + 1 },
		func(r R) { r.BaseMW = r.BaseMW[1:] },
		func(r R) { r.BaseMW[0] = nan },
		func(r R) { r.Slopes = [][]float64{{}} },
		func(r R) { r.Slopes = [][]float64{{1}, {1}} },
		func(r R) { r.Slopes = [][]float64{{2 * model.MaxSlope}} },
		func(r R) { r.Steps = -1 },
		func(r R) { r.Steps = model.CentralStep + 1 },
		func(r R) { r.Movable = -1 },
		func(r R) { r.Movable = model.MaxEntries + 1 },
		func(r R) { r.SlopeScale = 0 },
		func(r R) { r.LargestMultiplier = nan },
		func(r R) { r.Residuals.Weighted = math.Inf(1) },
		func(r R) { r.Residuals.Price = -1 },
		func(r R) { r.Support.Prices = nil },
		func(r R) { r.Support.Prices = make([]float64, 9) },
		func(r R) { r.Support.Prices[0] = nan },
		func(r R) { r.Support.PerH = nan },
		func(r R) { r.Exports = nil },
		func(r R) { r.Exports = append(r.Exports, model.Span{}) },
		func(r R) { r.Exports[0].LeastMW = nan },
		func(r R) { r.Exports[0].MostMW = nan },
		func(r R) { r.Note = &contingency.Note{LocalMW: []float64{0}, RatesMW: []float64{-1}} },
	)
	_, fresh := newTestPool().centrally().close(t, congested(), 1)
	eachFails(t, fresh().basedOn, valid,
		func(r R) { r.BaseMW[0] = 1 },
		func(r R) { r.Slopes = [][]float64{{1}} },
		func(r R) { r.Support, r.Exports = c.Report.Support, c.Report.Exports },
		func(r R) { r.Note = new(contingency.Note) },
		func(r R) { r.Disclosure.Region.Ties = nil },
	)
}

func TestAMalformedSliceIsRejected(t *testing.T) {
	type S = *model.Slice
	c := honest(t)
	eachFails(t, c.slice, func(s S) error {
		return s.Validate(&c.StandIn.Equivalent, len(c.basedOn.Monitored), c.basedOn.Bids.Count())
	},
		func(s S) { s.Prices = nil },
		func(s S) { s.Angles = nil },
		func(s S) { s.TieShadows = nil },
		func(s S) { s.LineShadows = nil },
		func(s S) { s.Schedule = new(model.Schedule) },
		func(s S) { s.Schedule, s.Disclose, s.Closing = new(model.Schedule), true, false },
		func(s S) { s.Prices[0] = nan },
		func(s S) { s.Angles[0] = nan },
		func(s S) { s.FinePrices = []float64{1, 1} },
		func(s S) { s.FineAngles = []float64{1, 1} },
		func(s S) { s.TieShadows[0] = nan },
		func(s S) { s.LineShadows[0] = nan },
		func(s S) { s.ErrorMW = nan },
		func(s S) { s.ErrorMW = -1 },
		func(s S) { s.LargestMultiplier = nan },
		func(s S) { s.SlopeScale = 0 },
		func(s S) { s.RelaxationMW = 1 },
		func(s S) { s.Curtail = []float64{2e100, 2e100} },
		func(s S) { s.Islands = make(model.IslandTies, 9) },
		func(s S) { s.Step = -1 },
	)
}

// The check of net shadow prices would catch most of these too, but only by reading them.
func TestMalformedBoundaryValuesAreRejectedBeforeTheyAreUsed(t *testing.T) {
	type B = *model.Boundary
	good := &honest(t).Result.Boundary
	for i, change := range []func(B){
		func(b B) { b.TieShadows[0] = nan },
		func(b B) { b.InterfaceLinesMW = []float64{1} },
		func(b B) {
			b.Ratings.Interfaces, b.InterfaceLinesMW = []grid.LimitedInterface{grid.Interface{ID: 4}.Unlimited()}, []float64{nan}
		},
		func(b B) { b.Islands = make(model.IslandTies, 9) },
		func(b B) { b.Binding = append(b.Binding, b.Binding[0]) },
		func(b B) { b.Binding[0].Shadow = 0 },
		func(b B) { b.Binding[0].Shadow = nan },
	} {
		b := resend(t, good)
		change(b)
		wantReason(t, i, b.Validate(), "must be sane")
	}
	eachFails(t, good, B.Validate, func(b B) { slices.Reverse(b.Buses) }, func(b B) { b.Ratings.Ties[0].LimitMW = -1 })
	e := &honest(t).StandIn.Equivalent
	e.Links = make([]sparse.Edge, model.MaxLinks+1)
	wantReason(t, 0, e.Validate(), "may have at most")
}

func TestAMalformedResultIsRejected(t *testing.T) {
	type R = *model.Result
	eachFails(t, honest(t).Result, R.Validate,
		func(r R) { r.Boundary.Region = 0 },
		func(r R) { r.Boundary.Angles = nil },
		func(r R) { r.Boundary.Prices = nil },
		func(r R) { r.Boundary.TieShadows = nil },
		func(r R) { r.Boundary.Angles[0] = nan },
		func(r R) { r.Boundary.Prices[0] = nan },
		func(r R) { r.Boundary.TieShadows[0] = nan },
		func(r R) { r.Boundary.FineAngles = []float64{1, 1} },
		func(r R) { r.Boundary.FinePrices = []float64{1, 1} },
		func(r R) { r.Boundary.RelaxationMW = 1 },
		func(r R) { r.Boundary.Binding = append(r.Boundary.Binding, r.Boundary.Binding[0]) },
		func(r R) { r.Boundary.Binding[0].Shadow = 0 },
		func(r R) { r.Boundary.Binding[0].Shadow = nan },
		func(r R) { r.Outputs.Gens[0].MW = nan },
		func(r R) { r.Outputs.Gens[0].Gen = model.MaxID + 1 },
		func(r R) { slices.Reverse(r.Outputs.Prices) },
		func(r R) { r.Outputs.Constraints[0].Shadow = math.Pi },
		func(r R) { r.Outputs.CostPerH = math.Pi },
		func(r R) { r.Outputs.LoadMW = math.Pi },
		func(r R) { r.Outputs.LoadPaymentPerH = math.Pi },
		func(r R) { r.Outputs.GenRevenuePerH = math.Pi },
	)
}

func TestAMalformedAnswerBreaksOneRuleOfConduct(t *testing.T) {
	type R = *model.Report
	_, opening, _ := region.New().Open(ring()[0])
	eachFails(t, opening, check.Opening,
		func(r R) { r.Residuals = new(model.Residuals) },
		func(r R) { r.Support = new(model.Support) },
		func(r R) { r.Disclosure = new(model.Disclosure) },
		func(r R) { r.Steps = 1 },
		func(r R) { r.Closing = true },
		func(r R) { r.LargestMultiplier = 1 },
		func(r R) { r.SlopeScale *= 3 },
	)
	c := honest(t)
	answers := func(r R) error { return check.Answer(c.basedOn, c.slice, r) }
	eachFails(t, c.Report, answers,
		func(r R) { r.Residuals = nil },
		func(r R) { r.SlopeScale *= 2 },
		func(r R) { r.LargestMultiplier++ },
		func(r R) { r.Closing = false },
		func(r R) { r.Steps++ },
		func(r R) { r.Movable++ },
		func(r R) { r.Support = &model.Support{Prices: c.slice.Prices} },
		func(r R) { r.Disclosure = new(model.Disclosure) },
	)
	c.slice.LargestMultiplier, c.Report.LargestMultiplier, c.Report.Support = model.ProbePrice, model.ProbePrice, &model.Support{Prices: c.slice.Prices}
	eachFails(t, c.Report, answers, func(r R) { r.Support.Prices[0]++ })

	_, fresh := newTestPool().centrally().close(t, congested(), 1)
	c = fresh()
	eachFails(t, c.Report, answers,
		func(r R) { r.Disclosure = nil },
		func(r R) { r.Disclosure.Region.Buses[0].LoadMW++ },
		func(r R) { r.Residuals.Price = 1 },
	)
}
