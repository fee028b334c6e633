package signed_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/figures"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestARoundHoldsExactlyWhatItsHeaderCommitsTo(t *testing.T) {
	p, run := pooltest.Running()
	type round = *signed.Round
	verify := func(rd round) error { return rd.Verify(p.Pool.Current()) }
	pooltest.EachSpoiled(t, run.Round(), verify, []pooltest.Spoiler[round]{
		{"signature is not", func(rd round) { rd.Header.Signature[0]++ }},
		{"not for 4 regions", func(rd round) { rd.Inputs = rd.Inputs[1:] }},
		{"not for 4 regions", func(rd round) { rd.Update.Slices = append(rd.Update.Slices, rd.Update.Slices[0]) }},
		{"not what its header", func(rd round) { rd.Update.Slices[0].Prices[0]++ }},
	}...)
	pooltest.EachSpoiled(t, run.Finish().Final(), verify, []pooltest.Spoiler[round]{
		{"not what its header", func(rd round) { rd.Draft.Endorsements[0][0]++ }},
		{"not for this roster", func(rd round) { rd.Draft.Head.Roster[0]++ }},
		{"not those that the digest covers", func(rd round) { rd.Draft.Parts[0].Outputs.CostPerH = 1 }},
		{"differ in length", func(rd round) { rd.Draft.Boundaries = nil }},
		{"differ in length", func(rd round) { rd.Draft.Endorsements = nil }},
		{"not those of its part", func(rd round) { rd.Draft.Boundaries[0].Prices[0]++ }},
	}...)
}

func TestASliceOpensOnlyInItsOwnPlaceOfAnUpdate(t *testing.T) {
	p, run := pooltest.Running()
	r, u := p.Pool.Current(), run.Round().Updates()(1)
	if !u.Opens(r, 1) || u.Opens(r, 0) || pooltest.Changed(u, func(u *signed.Update) { u.Header.Final = true }).Opens(r, 1) {
		t.Error("a slice must open for its own region, and never under a final header")
	}
}

func TestObjectsAreExactlyThoseThatTheInputsName(t *testing.T) {
	p, run := pooltest.Running(3)
	type objects = *signed.Objects
	const unnamed = "not the one that the header names"
	inputs, good := run.Inputs()
	problem := func(m objects, interval uint64, inputs signed.Inputs) error {
		_, err := m.Problem(p.Pool.Current(), interval, inputs)
		return err
	}
	pooltest.EachSpoiled(t, &good, func(m objects) error { return problem(m, 2, inputs) }, []pooltest.Spoiler[objects]{
		{"for each region", func(m objects) { m.Equivalents = nil }},
		{"for each region", func(m objects) { m.StandIns = append(m.StandIns, m.StandIns[0]) }},
		{unnamed, func(m objects) { m.StandIns[0].InjectionsMW[0]++ }},
		{unnamed, func(m objects) { m.Reports[0].Incarnation++ }},
		{"signature is not", func(m objects) { m.Reports[0].Signature[0]++ }},
		{"not those of the roster", func(m objects) { m.Equivalents[0] = m.Equivalents[1] }},
	}...)
	type list = *signed.Inputs
	pooltest.EachSpoiled(t, &inputs, func(in list) error { return problem(&good, 2, *in) }, []pooltest.Spoiler[list]{
		{unnamed, func(in list) { (*in)[0].Absent = true }},
		{unnamed, func(in list) { (*in)[2].Absent = false }},
		{unnamed, func(in list) { (*in)[3] = (*in)[2] }},
		{"not its own", func(in list) { (*in)[0], (*in)[1], (*in)[2] = (*in)[2], (*in)[0], (*in)[1] }},
	}...)
	pooltest.Expect(t, "another interval's reports", problem(&good, 3, inputs), "not its own")
	empty := &signed.Objects{StandIns: []*model.Frozen{{Equivalent: model.Equivalent{Region: 1}, InjectionsMW: []float64{1}}}}
	pooltest.Expect(t, "a malformed stand-in", problem(empty, 2, signed.Inputs{{Absent: true, Digest: dispatch.StandInDigest(empty.StandIns[0])}}), "must be empty")
	pooltest.Expect(t, "a stand-in for a report", problem(empty, 2, inputs[:1]), unnamed)
}

func TestAMalformedReportIsGarbageEvenIfItsAgentSignedIt(t *testing.T) {
	p, run := pooltest.Running()
	r, e := p.Pool.Current(), run.Finish().Equivalents[0]
	type report = *signed.Report
	sign := func(rep report) { rep.Sign(p.Secret(pool.Agent(1))) }
	pooltest.EachSpoiled(t, run.Reports[0], func(rep report) error { sign(rep); return rep.Verify(r) }, []pooltest.Spoiler[report]{
		{"signature is not", func(rep report) { rep.Roster[0]++ }},
		{"signature is not", func(rep report) { rep.Region = 9 }},
		{"exactly its own", func(rep report) { rep.Result.Outputs.Gens = nil }},
		{"nonce", func(rep report) { rep.Result.Nonce = musig.PublicNonce{2} }},
	}...)
	unendorsed := pooltest.Changed(run.Reports[0], func(rep report) { rep.Result.Endorsement[0]++ })
	unendorsed.Signature = p.Secret(pool.Agent(1)).Sign(unendorsed.Digest())
	pooltest.Expect(t, "a false endorsement", unendorsed.Verify(r), "not those that it signed")

	lines := r.Agents[0].Territory.Lines
	pooltest.EachSpoiled(t, run.Reports[0], func(rep report) error { return rep.Fits(r, e) }, []pooltest.Spoiler[report]{
		{"no residuals", func(rep report) { rep.Values.Residuals = nil }},
		{"no residuals", func(rep report) { rep.Round = 0 }},
		{"not the region's", func(rep report) {
			rep.Values.Monitored = []model.Limit{{Branch: lines[0]}, {Branch: lines[0]}, {Branch: lines[0]}}
		}},
		{"not for the region's territory", func(rep report) { rep.Values.Disclosure = &model.Disclosure{Region: *p.Regions[1]} }},
		{"one sane base value", func(rep report) { rep.Values.BaseMW = nil }},
	}...)

	topology := run.Topologies[0]
	pooltest.EachSpoiled(t, run.Reports[0], func(rep report) error {
		sign(rep)
		_, err := rep.Whole(r, topology)
		return err
	}, []pooltest.Spoiler[report]{
		{"boundary", func(rep report) { rep.Result.Boundary.Angles = nil }},
		{"boundary buses are not", func(rep report) { rep.Result.StandIn.InjectionsMW = nil }},
		{"do not give those at its boundary", func(rep report) { rep.Result.StandIn.InjectionsMW[0]++ }},
		{"one sane injection for each bus", func(rep report) { rep.Result.StandIn.BusMW = nil }},
		{"one sane injection for each bus", func(rep report) { rep.Result.StandIn.BusMW[0] = 2 * model.MaxMWPerRad }},
		{"sane ratings", func(rep report) { rep.Result.StandIn.LineRatings = nil }},
		{"sane ratings", func(rep report) { rep.Result.StandIn.LineRatings[0].EmergencyMW = 2 * grid.MaxMW }},
		{"must state its pairs", func(rep report) { rep.Result.StandIn.Screened = new(model.Screened) }},
		{"more power than any grid", func(rep report) {
			rep.Result.StandIn.InjectionsMW[0] += 3e8
			rep.Result.StandIn.BusMW[0] += 3e8
		}},
		{"another network", func(rep report) { rep.Result.StandIn.Wiring.Lines[0].MWPerRad++ }},
		{"another network", func(rep report) { rep.Result.Boundary.Ties[0].MWPerRad++ }},
		{"another network", func(rep report) {
			for branch := range len(lines) + 1 {
				pooltest.PriceLine(&rep.Result.Boundary, 100+branch, 1)
			}
		}},
	}...)
	pooltest.EachSpoiled(t, topology.Lines, func(l *signed.Lines) error {
		named := signed.Topology{Equivalent: &signed.Equivalent{Network: e.Network, Lines: l.Digest()}, Lines: l}
		_, err := run.Reports[0].Whole(r, named)
		return err
	}, []pooltest.Spoiler[*signed.Lines]{
		{"not the region's", func(l *signed.Lines) { l.Region = 2 }},
		{"not the region's", func(l *signed.Lines) { l.Wiring.Lines[len(lines)-1].ID = 99 }},
		{"not the region's", func(l *signed.Lines) { l.Wiring.Lines[0].InService = false }},
		{"not the region's", func(l *signed.Lines) { l.Wiring.Buses = l.Wiring.Buses[1:] }},
		{"not the region's", func(l *signed.Lines) { l.Wiring.Buses[len(l.Wiring.Buses)-1] = 99 }},
		{"not that of the region's network", func(l *signed.Lines) { l.Wiring.Lines[0].MWPerRad++ }},
		{"other contingencies", func(l *signed.Lines) { l.Wiring.Screened = true }},
		{"other contingencies", func(l *signed.Lines) { l.Wiring.Listed.All = true }},
		{"ascending order", func(l *signed.Lines) { slices.Reverse(l.Wiring.Buses) }},
		{"ascending order", func(l *signed.Lines) { l.Wiring.Lines = slices.Repeat(l.Wiring.Lines, 2) }},
	}...)

	type equivalent = *signed.Equivalent
	opening := p.Open().Reports[0]
	pooltest.EachSpoiled(t, e, func(e equivalent) error {
		return pooltest.Changed(opening, func(rep report) { rep.Equivalent = e.Digest() }).Fits(r, e)
	}, []pooltest.Spoiler[equivalent]{
		{"links must join", func(e equivalent) { e.Network.Links[0].Weight = 0 }},
		{"not those of the roster", func(e equivalent) { e.Network.Region = 3 }},
		{"not those of the roster", func(e equivalent) { e.Network.Ties = []grid.Tie{e.Network.Ties[0]} }},
		{"not those of the roster", func(e equivalent) { e.Network.Buses = append(e.Network.Buses, 99) }},
	}...)
}

func TestAReportIsHeldToItsOwnNetwork(t *testing.T) {
	p, run := pooltest.Running()
	r, e := p.Pool.Current(), run.Equivalents[0]
	other := pooltest.Changed(e, func(e *signed.Equivalent) { e.Network.Links[0].Weight *= -1 })
	pooltest.Expect(t, "an honest opening", pooltest.Changed(run.Reports[0], func(*signed.Report) {}).Consistent(r, e), "")

	basedOn, rd := run.Reports[0], run.Round()
	run.Answer(rd)
	slice := &rd.Update.Slices[0]
	pooltest.Expect(t, "an honest answer", figures.CheckAnswer(run.Reports[0], r, basedOn, e, slice), "")
	pooltest.Expect(t, "checked with another equivalent", figures.CheckAnswer(run.Reports[0], r, basedOn, other, slice), "another network")
	pooltest.Expect(t, "naming another", figures.CheckAnswer(run.Alter(0, func(rep *signed.Report) { rep.Equivalent[0]++ }), r, basedOn, e, slice), "another network")

	run = p.Open().Finish()
	pooltest.Expect(t, "a negative reactance", run.Reports[0].Consistent(r, other), "negative reactance")
	pooltest.Expect(t, "a result for another", run.Alter(0, func(rep *signed.Report) { rep.Result.Boundary.Region = 3 }).Consistent(r, e), "another network")
}

func TestNoResultIsOwedBeforeThePoolsLeastNumberOfRounds(t *testing.T) {
	p, run := pooltest.Running()
	var basedOn *signed.Report
	for !run.Closed() {
		basedOn = run.Reports[0]
		run.Answer(run.Round())
	}
	early := &pool.Roster{Settings: pool.Settings{MinRounds: 99}}
	silent := run.Alter(0, func(rep *signed.Report) { rep.Result = nil })
	pooltest.Expect(t, "too soon", figures.CheckAnswer(silent, early, basedOn, run.Equivalents[0], &run.Last.Update.Slices[0]), "")
	pooltest.Expect(t, "in time", figures.CheckAnswer(silent, p.Pool.Current(), basedOn, run.Equivalents[0], &run.Last.Update.Slices[0]), "shows no result")
}

func TestTwoRegionsReportsCannotChangePlaces(t *testing.T) {
	p, run := pooltest.Running()
	run.Reports[0], run.Reports[1] = run.Reports[1], run.Reports[0]
	run.Equivalents[0], run.Equivalents[1] = run.Equivalents[1], run.Equivalents[0]
	inputs, m := run.Inputs()
	_, err := m.Problem(p.Pool.Current(), 2, inputs)
	pooltest.WantError(t, err, "is not its own")
}

// A node does that work ahead of its loop, with the roster's ties. If Whole did not find it, the loop would do it again.
func TestWhatIsStudiedOfLinesAloneServesTheirReport(t *testing.T) {
	p := pooltest.NewSecure()
	sent := p.Open().Topologies[0]
	lines := pooltest.Copy(sent.Lines)
	ahead := lines.Study(p.Pool.Current()).Sheet()
	if sheet := (signed.Topology{Equivalent: sent.Equivalent, Lines: lines}).Sheet(); &sheet[0] != &ahead[0] || !contingency.SameSheet(sheet, sent.Sheet()) {
		t.Error("the sheet is made again, or is not the region's own")
	}
	for _, lines.Region = range []int{2, 99} {
		if lines.Study(p.Pool.Current()) != nil {
			t.Errorf("they are studied for region %d", lines.Region)
		}
	}
}
