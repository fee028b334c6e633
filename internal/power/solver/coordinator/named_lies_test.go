package coordinator

import (
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/wire"
)

func towers() []*grid.Region {
	data, named := gridtest.Towers(200)
	for _, r := range data {
		r.Penalties, r.Contingencies.Named = grid.DefaultMarket().Penalties, named
	}
	return data
}

// A docketLie changes what region 1 is shown, which is at first every contingency. Its parts are in numbers 3 and 5.
type docketLie struct {
	want   string
	change func(d *contingency.Docket, own *model.Boundary)
}

func docketLies() []docketLie {
	type D = *contingency.Docket
	type B = *model.Boundary
	withhold := func(d D, number int) { d.Shown = slices.Delete(d.Shown, number-1, number) }
	foreign := func(d D) *contingency.Part { return &d.Shown[1].Parts[0] }
	return []docketLie{
		{"not those of the pool", func(d D, _ B) { d.Entries = d.Entries[:5] }},
		{"not those of the pool", func(d D, _ B) { d.Busy = append(d.Busy, nil) }},
		{"not those of the pool", func(d D, _ B) { d.Entries[1].Regions[0] = 4 }},
		{"shown twice", func(d D, _ B) { d.Shown = append(d.Shown, d.Shown[0]) }},
		{"is not the pool's", func(d D, _ B) { d.Shown[1].Number = 0 }},
		{"is not the pool's", func(d D, _ B) { d.Shown[1].Number = 7 }},
		{"1 matters here", func(d D, _ B) { withhold(d, 1) }},
		{"5 matters here", func(d D, _ B) { withhold(d, 5) }},
		{"idle buses are misstated", func(d D, _ B) { d.Busy[0] = nil }},
		{"wrongly skipped", func(d D, _ B) { d.Entries[2].Grade-- }},
		{"wrongly skipped", func(d D, _ B) { d.Entries[2].Fate++ }},
		{"wrongly skipped", func(d D, _ B) { d.Entries[2].Regions = []int{0} }},
		{"part of named contingency 5 is misstated", func(d D, _ B) { d.Shown[4].Parts[0].Members[0].FlowMW-- }},
		{"is left out", func(d D, _ B) {
			d.Entries[2] = contingency.Entry{}
			withhold(d, 3)
		}},
		{"miscounted", func(_ D, own B) { own.Named.Skipped++ }},
		{"not described", func(d D, _ B) { d.Shown[1].Parts = nil }},
		{"not described", func(d D, _ B) { slices.Reverse(d.Shown[3].Parts) }},
		{"not described", func(d D, _ B) { foreign(d).Index = 4 }},
		{"not described", func(d D, _ B) { foreign(d).Members = nil }},
		{"not described", func(d D, _ B) { foreign(d).Members[0].Branch = 11 }},
		{"not described", func(d D, _ B) { foreign(d).Members[0].Ends[1] = 2 }},
		{"not described", func(d D, _ B) { foreign(d).Members[0].Terms[1].Bus = 2 }},
		{"not described", func(d D, _ B) { foreign(d).Pieces[0].Buses = []int{2} }},
		{"which is not guarded against", func(_ D, own B) { renamePriced(own, 1, 4) }},
		{"branch 99 has a price", func(_ D, own B) { renumberLine(own, 7, 99) }},
		{"not real or not reached", func(_ D, own B) { renamePriced(own, 1, 2) }},
	}
}

func renamePriced(b *model.Boundary, from, to int) {
	for i, s := range b.Sums {
		if side := s.Case / grid.NamedOutage(from); s.Case == side*grid.NamedOutage(from) {
			b.Sums[i].Case = side * grid.NamedOutage(to)
		}
	}
}

func renumberLine(b *model.Boundary, from, to int) {
	for i, s := range b.Sums {
		if s.Group == from {
			b.Sums[i].Group, s.Parts[0].Branch = to, to
		}
	}
	b.Meters, b.Binding = append(b.Meters, model.Meter{Branch: to}), append(b.Binding, model.Constraint{Branch: to, Shadow: b.Shadow(from)})
	b.Binding = slices.DeleteFunc(b.Binding, func(c model.Constraint) bool { return c.Branch == from })
}

// recommit gives a docket the root and the paths of what it shows, as replicas that all lie could.
func recommit(d *contingency.Docket, count int) {
	leaves := make([]merkle.Hash, count)
	place := func(s contingency.Shown) int { return min(max(s.Number, 1), count) - 1 }
	for _, s := range slices.Backward(d.Shown) {
		var encoded []byte
		for i := range s.Parts {
			encoded = wire.Append(encoded, &s.Parts[i])
		}
		leaves[place(s)] = merkle.Leaf(encoded)
	}
	tree := merkle.New(leaves)
	d.Root = tree.Root()
	for i, s := range d.Shown {
		d.Shown[i].Path = tree.Path(place(s))
	}
}

func TestNoRegionTakesAFalseDocketOfNamedContingencies(t *testing.T) {
	p := newTestPool()
	iv := p.solve(t, towers())
	var standIns []*model.StandIn
	var boundaries []model.Boundary
	for _, r := range iv.data {
		standIns, boundaries = append(standIns, p.standIns[r.ID]), append(boundaries, *iv.boundaries[r.ID])
	}
	_, briefs, err := p.leader.Briefs(0, standIns, nil, boundaries, nil)
	if err != nil {
		t.Fatal(err)
	}
	all := make([]contingency.Shown, len(p.leader.Contingencies.Named))
	for _, b := range briefs {
		for _, s := range b.Docket.Shown {
			all[s.Number-1] = s
		}
	}
	briefs[0].Docket.Shown = all
	audit := func(want string, change func(*contingency.Brief, *model.Boundary)) {
		brief, own := resend(t, briefs[0]), resend(t, iv.boundaries[1])
		change(brief, own)
		patch, _ := check.PatchOf(standIns[0], p.leader.Skeleton(), p.leader.Contingencies, false)
		a, err := check.OpenBrief(patch, standIns[0], own, iv.boundaries, false, brief)
		if err == nil {
			err = a.Check(1)
		}
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("want an error about %q, got %v", want, err)
		}
	}
	audit("", func(*contingency.Brief, *model.Boundary) {})
	audit("not those of the pool", func(b *contingency.Brief, _ *model.Boundary) { b.Docket = nil })
	audit("as the dispatch has it", func(b *contingency.Brief, _ *model.Boundary) { b.Docket.Shown[1].Parts[0].Members[0].BackMW += 1e-9 })
	for _, lie := range docketLies() {
		audit(lie.want, func(b *contingency.Brief, own *model.Boundary) {
			lie.change(b.Docket, own)
			recommit(b.Docket, len(all))
		})
	}
}

func TestARegionGivesOneAccountOfWhatNamedContingenciesNeed(t *testing.T) {
	p := newTestPool()
	iv := p.solve(t, towers())
	for name, lie := range map[string]func(*contingency.Note){
		"idle buses": func(n *contingency.Note) { n.Idle = nil },
		"ratings":    func(n *contingency.Note) { n.HiddenRatesMW[0]++ },
		"flows":      func(n *contingency.Note) { n.HiddenMW[0] += 1e-8 },
		"no flows":   func(n *contingency.Note) { n.HiddenMW = nil },
		"take-back":  func(n *contingency.Note) { n.HiddenBackMW[0] += 1e-6 },
	} {
		claim := *p.regions[1].Claim(iv.final)
		claim.Report = resend(t, claim.Report)
		lie(claim.Report.Note)
		if claim.Consistent(new(iv.data[0].Outline())) == nil {
			t.Errorf("its note and its stand-in may differ in their %s", name)
		}
		changed := check.Answer(iv.inputs[iv.final-1][0].Report, &iv.updates[iv.final-1].Slices[0], claim.Report) != nil
		if changed != (name == "idle buses" || name == "ratings") {
			t.Errorf("a change of %s within the interval is refused: %v", name, changed)
		}
	}
}

func TestAStandInGivesNamedContingenciesWhatItsRegionDisclosed(t *testing.T) {
	p := newTestPool().centrally()
	iv := p.solve(t, towers())
	for name, lie := range map[string]func(*model.StandIn){
		"":           func(*model.StandIn) {},
		"idle buses": func(s *model.StandIn) { s.Idle = nil },
		"ratings":    func(s *model.StandIn) { s.LineRatings[4].EmergencyMW++ },
		"lines":      func(s *model.StandIn) { s.Wiring.Lines[5].MWPerRad++ },
		"buses":      func(s *model.StandIn) { s.Wiring.Buses[3]++ },
	} {
		claim := *p.regions[1].Claim(iv.final)
		s := *claim.StandIn
		s.Wiring, s.LineRatings, claim.StandIn = resend(t, s.Wiring), slices.Clone(s.LineRatings), &s
		lie(&s)
		if err := region.CheckFollows(claim, iv.inputs[iv.final-1][0].Report, &iv.updates[iv.final-1].Slices[0]); (err == nil) != (name == "") {
			t.Errorf("a stand-in with other %s gives %v", name, err)
		}
	}
}

func TestWitnessesHoldALeaderToTheNamedContingencies(t *testing.T) {
	p := newTestPool()
	iv := p.solve(t, towers())
	u := resend(t, iv.updates[iv.final-1])
	u.Slices[0].Named.Skipped++
	if p.witness.Check(iv.inputs[iv.final-1], u) == check.Follows || iv.boundaries[1].Repeats(&u.Slices[0]) {
		t.Error("a false count passes")
	}
	pairs := resend(t, iv.updates[iv.final-1]).Pairs
	for _, pair := range pairs {
		slices.Reverse(pair.Shares) // which changes neither the market nor the largest
	}
	u, err := p.leader.SolveWith(iv.inputs[iv.final-1], pairs)
	if err != nil || p.witness.Check(iv.inputs[iv.final-1], u) == check.Follows {
		t.Errorf("other shares pass, or give %v", err)
	}
	plain := p.solve(t, priced(linkedIslands(nil)))
	u = resend(t, plain.updates[plain.final-1])
	u.Slices[0].Named.Checked++
	if p.witness.Check(plain.inputs[plain.final-1], u) == check.Follows {
		t.Error("a count passes in a pool without contingencies")
	}
}

func TestMalformedFiguresOfNamedContingenciesAreRefused(t *testing.T) {
	one := []float64{1}
	for _, h := range []contingency.Hidden{{HiddenMW: one}, {HiddenBackMW: one}, {HiddenRatesMW: []float64{-1}}, {HiddenRatesMW: []float64{1e13}}} {
		if (&contingency.Note{Hidden: h}).Validate() == nil {
			t.Errorf("a note may have %+v", h)
		}
	}
	for outage, factor := range map[int]float64{2: 1, grid.NamedOutage(1): 0.5, grid.MaxOutage + 1: 1} {
		pair := contingency.Pair{Name: contingency.Name{Line: 1, Outage: outage}, Factor: factor, RateMW: 1, Shares: []contingency.Share{{Region: 1, Branch: 2, Factor: 1}}}
		if contingency.ValidatePairs([]contingency.Pair{pair}) == nil {
			t.Errorf("a round may have %+v", pair)
		}
	}
}

// Evidence has room for only two branches, by which a true pair of a named contingency would look invented.
func TestNoProofAboutANamedContingencyConvictsAnHonestLeader(t *testing.T) {
	p := newTestPool()
	iv := p.solve(t, towers())
	in, u := iv.inputs[iv.final-1], iv.updates[iv.final-1]
	if len(u.Pairs) == 0 {
		t.Fatal("the round has no pairs")
	}
	for _, pair := range u.Pairs {
		e := p.leader.Evidence(pair.Name)
		e.Regions = pair.Regions
		if flaw := check.DisprovePair(in, p.leader.Contingencies, u, e); flaw != nil {
			t.Error(flaw.What)
		}
	}
}
