package coordinator

import (
	"encoding/binary"
	"fmt"
	"math"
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

// A docketLie changes a region's docket, or its boundary values.
type docketLie struct {
	want   string
	change func(d *contingency.Docket, own *model.Boundary)
}

// shownIn returns the entry that has a contingency's parts, and its start.
func shownIn(d *contingency.Docket, number int) (*contingency.Entry, *contingency.Start) {
	for i := range d.Starts {
		s := &d.Starts[i]
		for at := range s.Entries {
			if e := &s.Entries[at]; e.Number == number && len(e.Parts) > 0 {
				return e, s
			}
		}
	}
	panic(fmt.Sprint("the docket does not show named contingency ", number))
}

func entryOf(d *contingency.Docket, number int) *contingency.Entry {
	e, _ := shownIn(d, number)
	return e
}

// withhold leaves an entry only its digest.
func withhold(d *contingency.Docket, number int) {
	e := entryOf(d, number)
	e.Parts, e.Digest = nil, digestOfEntry(*e)
}

// besideFirst adds an entry to the list that shows named contingency 1.
func besideFirst(d *contingency.Docket, e contingency.Entry) {
	_, s := shownIn(d, 1)
	s.Entries = append(s.Entries, e)
}

// docketLies are told to region 1. It has all of number 5, and shares number 3. It is shown numbers 1 and 2, which are region 2's.
func docketLies() []docketLie {
	type D = *contingency.Docket
	type B = *model.Boundary
	foreign := func(d D) *contingency.Part { return &entryOf(d, 2).Parts[0] }
	renumbered := func(number int) func(D, B) { return func(d D, _ B) { entryOf(d, 2).Number = number } }
	gaps := func(list ...contingency.Gap) func(D, B) { // of three members in all
		return func(d D, _ B) { d.Census.Held[1], d.Census.Gaps = d.Census.Held[1]-3, list }
	}
	return []docketLie{
		{"not those of the pool", func(d D, _ B) { d.Tops = d.Tops[:15] }},
		{"not those of the pool", func(d D, _ B) { d.Busy = append(d.Busy, nil) }},
		{"do not add up", func(d D, _ B) { d.Census.Held = append(d.Census.Held, 0) }},
		{"do not add up", func(d D, _ B) { // unless the sum wraps round
			held := d.Census.Held
			held[1], held[2], held[3] = held[1]+held[2]+held[3]+2, math.MaxInt, math.MaxInt
		}},
		{"do not add up", func(d D, _ B) { d.Census.Gaps = []contingency.Gap{{Number: 7}} }},
		{"do not add up", gaps(contingency.Gap{Number: 6, Members: 3})},
		{"do not add up", gaps(contingency.Gap{Number: 6, Members: 2}, contingency.Gap{Number: 6, Members: 1})},
		{"idle buses are misstated", func(d D, _ B) { d.Busy[0] = nil }},

		{"other parts of named contingency 3 are not shown", func(d D, _ B) { d.Shared = nil }},
		{"other parts of named contingency 3 are not shown", func(d D, _ B) { d.Shared[0].Number = 4 }},
		{"does not share named contingency 5", func(d D, _ B) { d.Shared = append(d.Shared, contingency.Shared{Number: 5}) }},
		{"part of named contingency 3 is misstated", func(d D, _ B) { d.Shared[0].Own[0]++ }},
		{"not described", func(d D, _ B) { slices.Reverse(d.Shared[0].Others) }},
		{"not described", func(d D, _ B) { d.Shared[0].Others[0].Index = 0 }},

		{"own named contingencies are hidden", func(d D, _ B) { d.Shared[0].Others[0].Members[0].FlowMW-- }},
		{"own named contingencies are hidden", func(d D, _ B) { d.Starts[0].Rest.Grade-- }},
		{"own named contingencies are hidden", func(d D, _ B) { d.Starts[0].Rest.Hash[0]++ }},
		{"own named contingencies are hidden", func(d D, _ B) { d.Starts, d.Tops[0] = d.Starts[1:], 0 }},
		{"own list of named contingencies is not shown", func(d D, _ B) { d.Starts = d.Starts[1:] }},
		{"miscounted", func(_ D, own B) { own.Named.Skipped++ }},

		{"not shown as the dispatch has it", func(d D, _ B) { d.Starts = slices.Insert(d.Starts, 0, d.Starts[0]) }},
		{"shown twice", func(d D, _ B) { besideFirst(d, *entryOf(d, 1)) }},
		{"two accounts", func(d D, _ B) { besideFirst(d, contingency.Entry{Number: 1, Grade: entryOf(d, 1).Grade}) }},
		{"no named contingency 0", renumbered(0)},
		{"no named contingency 7", renumbered(7)},
		{"speaks for the region's part", renumbered(5)},
		{"speaks for the region's part", func(d D, _ B) { foreign(d).Index = 0 }},

		{"region 2 that matter here", func(d D, _ B) { withhold(d, 1) }},
		{"region 3 that matter here", func(d D, _ B) { d.Tops[4+2] = math.MaxUint8 }},
		{"region 3 that matter here", func(d D, _ B) { d.Tops[8+2] = math.MaxUint8 }},
		{"region 3 that matter here", func(d D, _ B) { d.Tops[12+2] = 1 }}, // too weak for any bound, but the only one of its kind
		{"4 has a price, but is not shown", func(_ D, own B) { renamePriced(own, 1, 4) }},

		{"wrongly guarded against, or graded", func(d D, _ B) { entryOf(d, 2).Grade-- }},
		{"wrongly guarded against, or graded", func(d D, _ B) { // which cuts off a busy bus
			e := entryOf(d, 2)
			e.Grade, e.Parts[0].Pieces[1].Busy = 0, true
		}},
		{"not described", func(d D, _ B) { foreign(d).Index = 4 }},
		{"not described", func(d D, _ B) { foreign(d).Members = nil }},
		{"not described", func(d D, _ B) { foreign(d).Members[0].Branch = 11 }},
		{"not described", func(d D, _ B) { foreign(d).Members[0].Ends[1] = 2 }},
		{"not described", func(d D, _ B) { foreign(d).Members[0].Terms[1].Bus = 2 }},
		{"not described", func(d D, _ B) { foreign(d).Pieces[0].Buses = []int{2} }},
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

func digestsOfParts(parts []contingency.Part) (digests []merkle.Hash) {
	for i := range parts {
		digests = append(digests, parts[i].Digest())
	}
	return digests
}

func digestOfParts(digests []merkle.Hash) merkle.Hash {
	all := []byte("tieline/v1/named-parts")
	for _, digest := range digests {
		all = append(all, digest[:]...)
	}
	return merkle.Leaf(all)
}

func digestOfEntry(e contingency.Entry) merkle.Hash {
	if len(e.Parts) == 0 {
		return e.Digest
	}
	return digestOfParts(digestsOfParts(e.Parts))
}

// recommit gives the docket of the region at an index the roots, tops and paths of what it shows, as replicas that all lie could.
func recommit(d *contingency.Docket, index, count int) {
	lists, shared := make([]merkle.Hash, len(d.Tops)), make([]merkle.Hash, count)
	for _, s := range d.Starts {
		tail := s.Rest
		for _, e := range slices.Backward(s.Entries) {
			digest, link := digestOfEntry(e), binary.BigEndian.AppendUint64([]byte("tieline/v1/named-list"), uint64(e.Number))
			link = slices.Concat(link, []byte{e.Grade}, digest[:], []byte{tail.Grade}, tail.Hash[:])
			tail = contingency.Tail{Hash: merkle.Leaf(link), Grade: e.Grade}
		}
		lists[s.List], d.Tops[s.List] = merkle.Leaf(wire.Encode(&tail)), tail.Grade
	}
	for _, s := range d.Shared {
		at := 0
		for at < len(s.Others) && s.Others[at].Index < index {
			at++
		}
		shared[s.Number-1] = digestOfParts(slices.Insert(digestsOfParts(s.Others), at, s.Own))
	}
	ofLists, ofShared := merkle.New(lists), merkle.New(shared)
	d.Root, d.SharedRoot = ofLists.Root(), ofShared.Root()
	for i, s := range d.Starts {
		d.Starts[i].Path = ofLists.Path(s.List)
	}
	for i, s := range d.Shared {
		d.Shared[i].Path = ofShared.Path(s.Number - 1)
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
	boundaries[0] = *resend(t, &boundaries[0])
	renamePriced(&boundaries[0], 1, 2) // so that it is shown both
	_, briefs, err := p.leader.Briefs(0, standIns, nil, boundaries, nil)
	if err != nil {
		t.Fatal(err)
	}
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
	for _, spoil := range []func(*contingency.Docket){
		func(d *contingency.Docket) { entryOf(d, 1).Parts[0].Members[0].BackMW += 1e-9 },
		func(d *contingency.Docket) { d.Shared[0].Others[0].Members[0].BackMW += 1e-9 },
		func(d *contingency.Docket) { d.Tops[1]-- },
	} {
		audit("as the dispatch has it", func(b *contingency.Brief, _ *model.Boundary) { spoil(b.Docket) })
	}
	for _, lie := range docketLies() {
		audit(lie.want, func(b *contingency.Brief, own *model.Boundary) {
			lie.change(b.Docket, own)
			recommit(b.Docket, 0, len(p.leader.Contingencies.Named))
		})
	}
}

func TestASkippedNamedContingencyHasNoPrice(t *testing.T) {
	data := towers()
	for _, r := range data { // number 7 cuts off region 1's spur
		r.Contingencies.Named = append(slices.Clip(r.Contingencies.Named), grid.NamedContingency{Branches: []int{7, 8, 9}})
	}
	iv := newTestPool().solve(t, data)
	renamePriced(iv.boundaries[1], 1, 7)
	wantAbout(t, "7, which is not guarded against", iv.auditChanged(1, func(*contingency.Brief) {}))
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
