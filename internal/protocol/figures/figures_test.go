package figures_test

import (
	"testing"

	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/figures"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestOnlyAReportThatContradictsItselfIsAProof(t *testing.T) {
	p := pooltest.New(4, 6)
	if err := p.Contradiction().Verify(p.Pool); err != nil {
		t.Fatal(err)
	}
	c := p.Close()
	rep, err := c.Answers.Reports[1].Whole(p.Pool.Current(), c.Topologies[1])
	if err != nil {
		t.Fatal(err)
	}
	e := c.Topologies[1].Equivalent
	pooltest.WantError(t, signed.ProveContradiction(rep, e).Verify(p.Pool), "figures agree")

	// An accuser cannot leave out the lines, or show others than the agent named.
	proof := signed.ProveContradiction(rep, e)
	proof.Lines = nil
	pooltest.WantError(t, proof.Verify(p.Pool), "must hold the region's lines")
	proof.Lines = &signed.Lines{Region: 2, Wiring: &model.Wiring{Lines: p.Regions[1].Lines[:1]}}
	pooltest.WantError(t, proof.Verify(p.Pool), "not those that its equivalent names")

	// Nor can it supply the fault, in the equivalent or in the report.
	other := &signed.Equivalent{Network: e.Network}
	other.Network.Links = append(other.Network.Links[:0:0], other.Network.Links...)
	other.Network.Links[0].Weight *= -1
	pooltest.WantError(t, signed.ProveContradiction(rep, other).Verify(p.Pool), "not those of the roster")
	forged := p.Close().Answers.Reports[1]
	forged.Result.Outputs.LoadMW++
	pooltest.WantError(t, signed.ProveContradiction(forged, e).Verify(p.Pool), "signature")

	tie := e.Network.Ties[0].ID
	rep.Result.Boundary.Binding, rep.Result.Priced = []model.Constraint{{Branch: tie, Shadow: 5000}}, []model.Limit{{Branch: tie, LowMW: -1}}
	rep.Result.Outputs.Constraints = rep.Result.Boundary.Constraints()
	rep.Sign(p.Secret(pool.Agent(2)))
	pooltest.WantError(t, rep.Consistent(p.Pool.Current(), e), "lists a tie")

	rep.Round = 0
	rep.Sign(p.Secret(pool.Agent(2)))
	pooltest.WantError(t, rep.Consistent(p.Pool.Current(), e), "opening report")
}

func TestNobodyMayBidInAPoolThatChosePlainRounds(t *testing.T) {
	p := pooltest.New(4, 6)
	run, roster := p.Open(), *p.Pool.Current()
	rep := run.Alter(0, func(rep *signed.Report) {
		rep.Values.Bids, rep.Values.Slopes = &model.Bids{}, nil
	})
	if roster.Settings.Method = ""; rep.Consistent(&roster, run.Equivalents[0]) != nil {
		t.Error("a pool that bids should take the report")
	}
	roster.Settings.Method = pool.ADMM
	pooltest.WantError(t, rep.Consistent(&roster, run.Equivalents[0]), "chosen ADMM rounds")
	for steps, want := range map[int]string{0: "", 50: "chosen ADMM rounds"} {
		rep = run.Alter(0, func(rep *signed.Report) { rep.Values.Bids, rep.Values.Steps = nil, steps })
		pooltest.Expect(t, "an opening", rep.Consistent(&roster, run.Equivalents[0]), want)
	}
}

func TestAnAnswerMustFollowFromItsRound(t *testing.T) {
	p := pooltest.New(4, 6)
	for about, lie := range map[string]func(*signed.Report, *signed.Equivalent){
		"":                       nil,
		"another incarnation":    func(rep *signed.Report, _ *signed.Equivalent) { rep.Incarnation++ },
		"of another incarnation": func(rep *signed.Report, _ *signed.Equivalent) { rep.BornMs++ },
		"is of another":          func(rep *signed.Report, _ *signed.Equivalent) { rep.After++ },
		"miscounted":             func(rep *signed.Report, _ *signed.Equivalent) { rep.Values.Steps++ },
		"shows no result":        func(rep *signed.Report, _ *signed.Equivalent) { rep.Result = nil },
		"does not repeat":        func(rep *signed.Report, _ *signed.Equivalent) { rep.Result.Boundary.Prices = []float64{1, 2} },
		"another network": func(rep *signed.Report, e *signed.Equivalent) {
			e.Network.Ties[0].InService = false
			rep.Equivalent = e.Digest()
		},
	} {
		c := p.Close()
		rep, e := c.Answers.Reports[1], c.Answers.Equivalents[1]
		if lie != nil {
			lie(rep, e)
			pooltest.WantError(t, figures.CheckAnswer(rep, p.Pool.Current(), c.BasedOn[1], e, &c.Update.Slices[1]), about)
		} else if err := figures.CheckAnswer(rep, p.Pool.Current(), c.BasedOn[1], e, &c.Update.Slices[1]); err != nil {
			t.Error(err)
		}
	}
}

func TestAWitnessPassesNoDispatchThatAnAgentWouldDecline(t *testing.T) {
	p := pooltest.New(4, 6)
	r := p.Pool.Current()
	check := func(inResult func(*signed.Result), inDraft func(*dispatch.Draft)) error {
		c := p.Close()
		for _, rep := range c.Answers.Reports {
			inResult(rep.Result)
			rep.Sign(p.Secret(pool.Agent(rep.Region)))
		}
		d := c.Draft(r)
		inDraft(d)
		return figures.CheckDraft(d, p.Pool, r, nil, nil, c.Answers)
	}
	result, draft := func(*signed.Result) {}, func(*dispatch.Draft) {}
	inRegion2 := func(alter func(*signed.Result)) func(*signed.Result) {
		return func(res *signed.Result) {
			if res.Boundary.Region == 2 {
				alter(res)
			}
		}
	}
	if err := check(result, draft); err != nil {
		t.Fatal(err)
	}
	pooltest.WantError(t, check(result, func(d *dispatch.Draft) { d.Head.OpenedMs++ }), "opened")
	pooltest.WantError(t, check(result, func(d *dispatch.Draft) { d.Parts[1].Outputs.CostPerH++ }), "not the result that it signed")
	pooltest.WantError(t, check(result, func(d *dispatch.Draft) { d.Parts[1].Inputs = 1 }), "not the result that it signed")
	pooltest.WantError(t, check(result, func(d *dispatch.Draft) { d.Parts[1].Listing.Checked++ }), "not the result that it signed")
	pooltest.WantError(t, check(result, func(d *dispatch.Draft) { d.Parts[1].Curtailed = make(model.Curtailments, 1) }), "not the result that it signed")
	pooltest.WantError(t, check(result, func(d *dispatch.Draft) { d.Parts[1].Exchanges = nil }), "at region 2")
	pooltest.WantError(t, check(inRegion2(func(res *signed.Result) { res.Inputs = 2 }), draft), "yet to come")
	foreignOutage := func(res *signed.Result) { res.StandIn.Given.Rest.Outages = []grid.Outage{{Branch: 1}} }
	pooltest.WantError(t, check(inRegion2(foreignOutage), draft), "inputs for branches")
	pooltest.WantError(t, check(result, func(d *dispatch.Draft) { d.Head.Absent = []int{2} }), "a result or a stand-in")
	pooltest.WantError(t, check(func(res *signed.Result) { res.Boundary.RelaxationMW = 1e-3 }, draft), "give way")
	pooltest.WantError(t, check(inRegion2(func(res *signed.Result) { res.Outputs.LoadMW++ }), draft), "less its load")
	pooltest.WantError(t, check(inRegion2(func(res *signed.Result) {
		res.Boundary.Angles[0] += 1e-8
		res.StandIn.Angles = res.Boundary.Published().Angles
	}), draft), "out of balance")
	pooltest.WantError(t, check(inRegion2(func(res *signed.Result) { res.Boundary.Prices[0] += 1e-7 }), draft), "does not follow")
	pooltest.WantError(t, check(inRegion2(func(res *signed.Result) { res.Boundary.Ratings.Ties[0].LimitMW = 1e-3 }), draft), "over its limit")
}

func TestAReaderRejectsWrongSumsThatEveryoneSigned(t *testing.T) {
	for about, alter := range map[string]func([]dispatch.Part){
		"out of place":             func(parts []dispatch.Part) { parts[1].Inputs++ },
		"the pool does not have":   func(parts []dispatch.Part) { parts[1].Listing.Sums = []model.BindingSum{{Interface: 1, Shadow: 1}} },
		"generators earn":          func(parts []dispatch.Part) { parts[1].Outputs.GenRevenuePerH = 1 },
		"generation less its load": func(parts []dispatch.Part) { parts[1].Outputs.LoadMW = 1000 },
	} {
		p := pooltest.New(4, 6)
		pooltest.WantError(t, p.SaveAltered(alter).Verify(p.Pool), about)
	}
}

func TestALeaderCannotMakeOldInputsLookNew(t *testing.T) {
	p := pooltest.New(4, 6)
	r := p.Pool.Current()
	for inputs, honest := range []bool{true, false} {
		d := p.Close().Draft(r)
		d.Parts[1].Inputs = uint64(inputs)
		d.Head.Parts = dispatch.PartsTree(d.Parts).Root()
		round := &signed.Round{Header: signed.Header{Interval: d.Head.Interval, Nonces: musig.PublicNonce{1}}, Draft: d}
		round.Sign(p.Secret(pool.Replica(1)))
		if _, err := message.FinalsOf(round, r)(1).Open(r, 2); (err == nil) != honest {
			t.Errorf("with inputs of interval %d, the agent says: %v", inputs, err)
		}
	}

	last := p.SaveAltered(func(parts []dispatch.Part) { parts[1].Inputs = 0 })
	c := p.Close()
	result := c.Answers.Reports[1].Result
	held := dispatch.Held{StandIn: result.StandIn.Frozen, Outputs: last.Parts[1].Outputs}
	last.Parts[1].StandIn = dispatch.StandInDigest(&held.StandIn)
	tree := dispatch.PartsTree(last.Parts)
	last.Head.Parts, held.Before, held.Path = tree.Root(), last.Parts[1].Leaf(), tree.Path(1)
	part := last.Parts[1].Hold(&result.Boundary).Priced(r, &result.StandIn, &result.Boundary)
	now := &dispatch.Inclusion{Leaf: part.Leaf(), Boundary: result.Boundary}
	holding, _ := dispatch.NewHolding(p.Pool, r, last.Head, []int{2})
	if _, err := held.Open(holding, now); err != nil {
		t.Fatal(err)
	}
	now.Leaf.Inputs = 1
	pooltest.WantError(t, pooltest.ErrorOf(held.Open(holding, now)), "not held as it last signed")
}

func BenchmarkDraftCheck(b *testing.B) {
	p := pooltest.New(400, 20)
	r, c := p.Pool.Current(), p.Close()
	for i, rep := range c.Answers.Reports {
		if err := rep.Verify(r); err != nil || rep.Fits(r, c.Answers.Equivalents[i]) != nil {
			b.Fatal(err)
		}
	}
	d := c.Draft(r)
	for b.Loop() {
		if err := figures.CheckDraft(d, p.Pool, r, nil, nil, c.Answers); err != nil {
			b.Fatal(err)
		}
	}
}

func TestNoPoolTakesTheResultOfAnADMMRound(t *testing.T) {
	for _, method := range []string{"", pool.ADMM} {
		p := pooltest.New(4, 6)
		roster := p.Pool.Current()
		roster.Settings.Method = method
		c := p.Close()
		answer, basedOn := c.Answers.Reports[1], *c.BasedOn[1]
		judge := func() error {
			return figures.CheckAnswer(answer, roster, &basedOn, c.Answers.Equivalents[1], &c.Update.Slices[1])
		}
		if err := judge(); err != nil {
			t.Fatal(err)
		}
		basedOn.Values.Bids = nil
		pooltest.WantError(t, judge(), "for an ADMM round")
	}
}

func TestARegionCannotInsistOnImportsWhereLoadMayBeShed(t *testing.T) {
	p := pooltest.NewStrained()
	run := p.Open()
	rep := run.Alter(0, func(rep *signed.Report) { rep.Values.Exports[0] = model.Span{LeastMW: -2, MostMW: -1} })
	pooltest.WantError(t, rep.Consistent(p.Pool.Current(), run.Equivalents[0]), "must import")
}

func TestAWitnessChecksAnAbsentRegionsExchanges(t *testing.T) {
	p, run := pooltest.Running(3)
	final := run.Finish().Final()
	held := *run.AuditReply(final, &dispatch.AuditRequest{Region: 3}).Held
	_, m := run.Inputs()
	final.Draft.Parts[2].Exchanges = nil
	pooltest.WantError(t, figures.CheckDraft(final.Draft, p.Pool, p.Pool.Current(), p.Latest().Head, []dispatch.Held{held}, m), "not its tie flows")
}
