package coordinator

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

// wantReason checks that err mentions want. Naming the reason keeps one check from
// standing in for another that has been removed.
func wantReason(t *testing.T, i int, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("case %d: got %v, want %q", i, err, want)
	}
}

func holds(ok bool) error {
	if !ok {
		return errors.New("it does not hold")
	}
	return nil
}

func TestASpoiledResultIsDeclinedForWhatIsWrongWithIt(t *testing.T) {
	iv, fresh := newTestPool().close(t, congested(), 1)
	for i, c := range []struct {
		want  string
		spoil func(*grid.Region, *model.Result)
	}{
		{"bus", func(data *grid.Region, _ *model.Result) { data.Buses[0].LoadMW = nan }},
		{"six decimals", func(_ *grid.Region, r *model.Result) { r.Outputs.Prices[0].LMP += 1e-9 }},
		{"must be sane", func(_ *grid.Region, r *model.Result) { r.Boundary.Angles = nil }},
		{"bus", func(_ *grid.Region, r *model.Result) {
			b := &r.Boundary
			b.Buses, b.Angles, b.Prices = append(b.Buses, 99), append(b.Angles, 0), append(b.Prices, 0)
		}},
		{"not in service in this region", func(_ *grid.Region, r *model.Result) { priceBranch(&r.Boundary, 99, 1) }},
		{"does not list", func(_ *grid.Region, r *model.Result) { r.Boundary.Ratings.Ties[0].LimitMW = 9999 }},
		{"does not list", func(_ *grid.Region, r *model.Result) { r.Boundary.Ties[0].MWPerRad++ }},
		{"do not follow", func(_ *grid.Region, r *model.Result) { r.Outputs.Gens[0].Gen++ }},
		{"do not follow", func(_ *grid.Region, r *model.Result) { r.Outputs.Constraints = nil }},
		{"do not follow", func(_ *grid.Region, r *model.Result) { r.Outputs.LoadMW++ }},
		{"do not follow", func(_ *grid.Region, r *model.Result) { r.Outputs.LoadPaymentPerH = 1 }},
		{"outside its limits", func(data *grid.Region, _ *model.Result) { data.Gens[0].MaxMW-- }},
	} {
		data, result := congested()[1], fresh().Result
		c.spoil(data, result)
		wantReason(t, i, check.Result(data, result, iv.boundaries), c.want)
	}
	s := fresh().StandIn
	eachFails(t, &fresh().Result.Boundary, func(b *model.Boundary) error { return check.StandIn(s, b, iv.boundaries) },
		func(b *model.Boundary) { b.Angles = nil },
		func(b *model.Boundary) { b.Ratings.Ties[0].LimitMW = 9999 },
		func(b *model.Boundary) { b.Ties[0].ID-- },
	)
}

func TestASpoiledClaimIsNotTheOneThatItsRoundScheduled(t *testing.T) {
	_, fresh := newTestPool().close(t, congested(), 1)
	scale := func(l *model.Limit) {
		l.Terms[0].MWPerRad, l.Terms[1].MWPerRad = l.Terms[0].MWPerRad+1e-9, l.Terms[1].MWPerRad-1e-9
	}
	for i, c := range []struct {
		want  string
		spoil func(*closed)
	}{
		{"does not fit", func(c *closed) { c.slice = new(model.Slice) }},
		{"does not repeat", func(c *closed) { c.Result.Boundary.FineAngles = []float64{0, 0} }},
		{"does not repeat", func(c *closed) { c.Result.Boundary.FinePrices = []float64{0, 0} }},
		{"does not repeat", func(c *closed) { c.Result.Boundary.RelaxationMW *= 1.01 }},
		{"describes a binding line", func(c *closed) { c.Result.Priced[0].Branch++ }},
		{"describes a binding line", func(c *closed) { c.Result.Priced[0].HighMW++ }},
		{"describes a binding line", func(c *closed) { scale(&c.Result.Priced[0]) }},
		{"the room", func(c *closed) { scale(&c.StandIn.LineLimits[0]) }},
	} {
		claim := fresh()
		c.spoil(claim)
		wantReason(t, i, region.CheckFollows(claim.Claim, claim.basedOn, claim.slice), c.want)
	}
	for i, c := range []struct {
		want  string
		spoil func(*closed)
	}{
		{"needs sane bounds", func(c *closed) { c.Result.Priced[0].Terms[0].Bus = 9 }},
		{"differently", func(c *closed) { scale(&c.StandIn.LineLimits[0]) }},
		{"other ratings", func(c *closed) { c.StandIn.Ratings.Ties[0].LimitMW++ }},
		{"other ratings", func(c *closed) { c.Result.Boundary.Ratings.Ties[0].EmergencyMW++ }},
		{"published prices", func(c *closed) { c.Result.Outputs.Prices, c.Result.Boundary.Prices[0] = c.Result.Outputs.Prices[1:], 0 }},
		{"price at bus 7", func(c *closed) {
			c.Result.Outputs.Prices[2].LMP = -9000
			c.Result.Outputs.GenRevenuePerH, _ = check.RevenuePerH(&c.Result.Outputs, c.outline.GenBuses)
		}},
	} {
		claim := fresh()
		c.spoil(claim)
		wantReason(t, i, claim.Consistent(&claim.outline), c.want)
	}
	c := fresh()
	e, b := &fresh().StandIn.Equivalent, &c.Result.Boundary
	others := []func(*model.Equivalent){func(e *model.Equivalent) { e.Buses[1]++ }, func(e *model.Equivalent) { e.Ties[0].LimitMW++ }, func(e *model.Equivalent) { e.Links[0].Weight++ },
		func(e *model.Equivalent) { e.Gain = 10 }}
	eachFails(t, e, func(e *model.Equivalent) error { return holds(e.Describes(b, c.StandIn)) }, others...)
	eachFails(t, e, func(other *model.Equivalent) error {
		return holds(e.Describes(b, &model.StandIn{Frozen: model.Frozen{Equivalent: *other}}))
	}, others...)
}

func TestASpoiledAnswerToACentralSolveFails(t *testing.T) {
	_, fresh := newTestPool().centrally().close(t, congested(), 1)
	for i, c := range []struct {
		want  string
		spoil func(*closed)
	}{
		{"", func(c *closed) { c.StandIn.Equivalent.Ties[0].LimitMW++ }},
		{"a schedule needs", func(c *closed) { c.slice = resend(t, c.slice); c.slice.Schedule.OutputMW, c.slice.BackMW = nil, nil }},
	} {
		claim := fresh()
		c.spoil(claim)
		wantReason(t, i, region.CheckFollows(claim.Claim, claim.basedOn, claim.slice), c.want)
	}
	// Where nothing binds all prices are alike, so only the flows show a false link.
	_, fresh = newTestPool().centrally().close(t, ring(), 1)
	claim := fresh()
	claim.StandIn.Equivalent.Links[0].Weight *= 1.001
	wantReason(t, 2, region.CheckFollows(claim.Claim, claim.basedOn, claim.slice), "not those of the data")
}

// contradicts is an error if an update is proof of a lie. A malformed one must be,
// since no honest leader issues it.
func contradicts(in []model.Input) func(*model.Update) error {
	return func(u *model.Update) error { return holds(NewSolver(hard).Check(in, u) != check.Contradicts) }
}

func TestASpoiledUpdateIsProof(t *testing.T) {
	iv := newTestPool().solve(t, congested())
	in, honest := iv.inputs[0], iv.updates[0]
	eachFails(t, honest, contradicts(in),
		func(u *model.Update) { u.Slices = u.Slices[:2] },
		func(u *model.Update) { u.Slices[0].FinePrices = nil },
		func(u *model.Update) { u.Slices[1].TieShadows[0] = 1; u.Slices[2].TieShadows[1] = 1 },
	)
	if NewSolver(hard).Check(in, nil) != check.Contradicts {
		t.Error("no update at all is not")
	}
	if NewSolver(hard).Check([]model.Input{in[0], in[0], in[2]}, honest) != check.Doubtful || NewSolver(hard).CheckInfeasible([]model.Input{in[0], in[0]}, new(model.Infeasible)) {
		t.Error("inputs that a replica has laid out wrongly are held against the leader, or excuse it")
	}
	mismatched := slices.Clone(in)
	mismatched[0].Equivalent = resend(t, in[0].Equivalent)
	if mismatched[0].Equivalent.Ties[0].From = 1; NewSolver(hard).Check(mismatched, honest) != check.Contradicts {
		t.Error("a leader may solve reports whose ties do not meet")
	}
	if NewSolver(hard).CheckInfeasible(in, nil) || NewSolver(hard).CheckInfeasible(in, &model.Infeasible{Cause: new(check.Finding).Cause(0, nil)}) {
		t.Error("an empty proof of infeasibility holds")
	}

	open := congested()
	open[0].Ties[0].InService = false
	iv = newTestPool().solve(t, open)
	eachFails(t, iv.updates[0], contradicts(iv.inputs[0]), func(u *model.Update) { u.Slices[0].TieShadows[0] = 1 })
}

// Between what is signed and what is proof there must be updates that are neither.
func TestASpoiledUpdateIsDoubtfulBeforeItIsProof(t *testing.T) {
	iv := newTestPool().solve(t, congested())
	var verdicts []check.Verdict
	for by := 1e-16; by < 1; by *= 1.5 {
		u := resend(t, iv.updates[0])
		u.Slices[1].Prices[0] += by
		verdicts = append(verdicts, NewSolver(hard).Check(iv.inputs[0], u))
	}
	if verdicts = slices.Compact(verdicts); !slices.Equal(verdicts, []check.Verdict{check.Follows, check.Doubtful, check.Contradicts}) {
		t.Errorf("as the error grows the verdicts are %v", verdicts)
	}
}

func TestASpoiledScheduleIsProof(t *testing.T) {
	p := newTestPool()
	p.solve(t, congested())
	p.absent = map[int]bool{2: true}
	iv := p.centrally().solve(t, congested())
	in := iv.inputs[iv.final-1]
	eachFails(t, iv.updates[iv.final-1], contradicts(in),
		func(u *model.Update) {
			for i := range u.Slices {
				u.Slices[i].SlopeScale *= 2
			}
		},
		func(u *model.Update) { u.Slices[1].Schedule = new(model.Schedule) },
		func(u *model.Update) { u.Slices[0].Schedule.OutputMW = nil },
	)
}

func TestASpoiledMarketMayNotTakeADisclosureForAModel(t *testing.T) {
	iv := newTestPool().centrally().solve(t, ring())
	in := slices.Clone(iv.inputs[0])
	disclosed := iv.inputs[iv.final-1][1].Report
	in[1].Report = resend(t, disclosed)
	in[1].Report.Disclosure = nil
	blank, err := NewSolver(hard).Solve(in)
	if in[1].Report = disclosed; err != nil || NewSolver(hard).Check(in, blank) != check.Contradicts {
		t.Errorf("a leader can solve as if region 2 had no load: %v", err)
	}
}

func TestASpoiledShadowPriceAtEitherEndOfATieIsProof(t *testing.T) {
	data := ring()
	data[0].Ties[0].LimitMW, data[1].Ties[0].LimitMW = 60, 60
	iv := newTestPool().solve(t, data)
	eachFails(t, iv.updates[iv.final-1], contradicts(iv.inputs[iv.final-1]),
		func(u *model.Update) { u.Slices[0].TieShadows[0] *= 2 },
		func(u *model.Update) { u.Slices[1].TieShadows[0] *= 2 },
	)
}

func TestASpoiledMissIsCaughtEvenIfTheCauseRepeatsIt(t *testing.T) {
	data := ring()
	shortages["branch 2 (region 2)"](data, 1)
	iv, proof := newTestPool().refuse(t, data)
	m, _ := NewSolver(hard).market(iv.in)
	found := find(m, proof.Weights, 10*check.EchoError)
	proof.MissMW *= 2
	if proof.Cause = found.Cause(proof.MissMW, proof.Regions); NewSolver(hard).CheckInfeasible(iv.in, proof) {
		t.Error("the leader can publish any figure")
	}
}

func TestASpoiledUpdateInventsNoPairAndNoCurtailment(t *testing.T) {
	iv := newTestPool().solve(t, congested())
	in, honest := iv.inputs[0], iv.updates[0]
	eachFails(t, honest, contradicts(in),
		func(u *model.Update) { u.Pairs = make([]contingency.Pair, 1) },
		func(u *model.Update) { u.Slices[0].Curtail = []float64{0.5, 0.5} },
	)
	u := resend(t, honest)
	if u.Slices[0].Elsewhere = true; NewSolver(hard).Check(in, u) == check.Follows {
		t.Error("a region may be told of outages in a pool that has no contingencies")
	}
	NewSolver(hard).Check(nil, new(model.Update)) // with no region at all, it must not panic
}

func TestASpoiledScheduleThatIgnoresAnInterfaceIsProof(t *testing.T) {
	loose := newTestPool().centrally().solve(t, limited(t, hard, -1000))
	tight := newTestPool().centrally().solve(t, limited(t, hard, 1))
	if v := NewSolver(hard).Check(tight.inputs[tight.final-1], loose.updates[loose.final-1]); v != check.Contradicts {
		t.Errorf("the schedule %v", v)
	}
}

// securedRing is congested, with every branch a contingency.
func securedRing() []*grid.Region {
	data := congested()
	for _, r := range data {
		r.Contingencies.All = true
	}
	return data
}

func TestASpoiledScheduleThatARegionWouldNotSealIsDoubted(t *testing.T) {
	p := newTestPool().centrally()
	iv := p.solve(t, securedRing())
	u := resend(t, iv.updates[iv.final-1])
	if u.Slices[0].Elsewhere = false; p.witness.Check(iv.inputs[iv.final-1], u) == check.Follows {
		t.Error("a region may be told that the pool has no contingency outside it")
	}
}

// The region would have to repeat these meters, and its answer would then be out of bounds.
func TestASpoiledScheduleWithIdleMetersIsDoubted(t *testing.T) {
	p := newTestPool().centrally()
	iv := p.solve(t, ring())
	u := resend(t, iv.updates[iv.final-1])
	u.Slices[1].Meters = append(u.Slices[1].Meters, model.Meter{Branch: 101})
	if v := p.witness.Check(iv.inputs[iv.final-1], u); v != check.Doubtful {
		t.Errorf("the schedule %v", v)
	}
}

func TestASpoiledScheduleThatInventsAnOutageFailsItsAudit(t *testing.T) {
	data := securedRing()
	for _, r := range data {
		r.Penalties = grid.DefaultMarket().Penalties
	}
	data[0].Ties[0].EmergencyMW = 1
	p := newTestPool()
	p.leader, p.witness = NewSolver(data[0].Penalties), NewSolver(data[0].Penalties)
	secure := p.centrally().solve(t, data)
	m, err := p.witness.market(secure.inputs[secure.final-1])
	if err != nil {
		t.Fatal(err)
	}
	u := resend(t, secure.updates[secure.final-1])
	if err := secureSchedule(m, data[0].Contingencies, u); err != nil {
		t.Fatal(err)
	}
	for i := range u.Slices {
		for k := range u.Slices[i].Sums {
			if s := &u.Slices[i].Sums[k]; s.Kind == model.PairSum {
				s.Case *= 1000 // the loss of a branch that does not exist
			}
		}
	}
	if err := secureSchedule(m, data[0].Contingencies, u); err == nil {
		t.Error("a limit for the loss of no real branch has a price")
	}
}

func TestASpoiledSheetIsNotThatOfTheDisclosedData(t *testing.T) {
	_, fresh := newTestPool().centrally().close(t, securedRing(), 1)
	c := fresh()
	c.StandIn.Screened.RatesMW[0]++
	wantReason(t, 0, region.CheckFollows(c.Claim, c.basedOn, c.slice), "its sheet")
}

func TestASpoiledClaimStatesOtherLimitsOrSignalsThanItsRound(t *testing.T) {
	_, fresh := newTestPool().close(t, congested(), 1)
	for i, spoil := range []func(*model.Boundary){
		func(b *model.Boundary) { b.Elsewhere = true },
		func(b *model.Boundary) { b.Curtail = []float64{0.5, 0.5} },
		func(b *model.Boundary) { b.Islands[0].SurplusMW++ },
	} {
		c := fresh()
		spoil(&c.Result.Boundary)
		wantReason(t, i, region.CheckFollows(c.Claim, c.basedOn, c.slice), "does not repeat")
	}
	c := fresh()
	c.Result.Boundary.Contingencies.Checked++
	wantReason(t, 0, c.Consistent(&c.outline), "count of contingencies")
	c.Report.Monitored[0].LowMW++
	wantReason(t, 1, check.Report(c.Report, &c.StandIn.Equivalent, &c.outline, 3), "another limit each way")
}

func TestASpoiledBoundaryIsNotThatOfItsStandIn(t *testing.T) {
	p := newTestPool()
	iv := p.solve(t, congested())
	for i, spoil := range []func(*model.Boundary){
		func(b *model.Boundary) { b.Ties[0].MWPerRad++ },
		func(b *model.Boundary) { b.Contingencies.Checked++ },
	} {
		b := resend(t, iv.boundaries[2])
		spoil(b)
		wantReason(t, i, check.StandIn(p.standIns[2], b, iv.boundaries), "do not list the stand-in's")
	}
}
