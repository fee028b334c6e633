package dispatch_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// In a rebuilding, region 2 has the buses 2, 6, 10 and 14 in a row, on the lines 2, 6 and 11, and tie 12 from bus 14 to bus 3.
// Every branch is rated 900 MW.
type rebuilding struct {
	// first, input and next edit its first file, what it signs, and the file that it enrols while it is away.
	first, input, next func(r *grid.Region)
	// twice has it enrol that file again, so that the newest stand-in names no change.
	twice  bool
	secure bool // the pool has N-1
}

// heldRegion returns the equipment on which it is then held.
func (c rebuilding) heldRegion(t *testing.T) *grid.Region {
	t.Helper()
	edited := func(r *grid.Region, edit func(*grid.Region)) *grid.Region {
		next := r.Clone()
		next.Names.Branches, next.Interfaces = slices.Clone(r.Names.Branches), slices.Clone(r.Interfaces)
		if edit != nil {
			edit(next)
		}
		return next
	}
	marketOf := func(r *grid.Region) grid.Market {
		m := grid.Market{Penalties: grid.DefaultMarket().Penalties}
		m.Contingencies.All = c.secure
		for _, f := range r.Interfaces {
			m.Interfaces = append(m.Interfaces, f.Interface)
		}
		return m
	}
	regions := pooltest.Regions(4, 4)
	for _, id := range []int{2, 6, 11, 12} {
		regions[1].Branch(id).LimitMW = 900
	}
	regions[1] = edited(regions[1], c.first)
	file := edited(regions[1], nil)
	p := pooltest.NewOn(regions, marketOf(file))
	basis := &dispatch.Basis{EarlierKey: p.EnrolStandIn(2)}
	p.Regions[1] = edited(file, c.input)
	last := p.Open().Save()

	next := edited(file, c.next)
	p.Regions[1] = next
	if tie := next.Branch(12); tie.From != 14 || tie.To != 3 {
		far := p.Regions[2].Branch(12)
		far.From, far.To = tie.From, tie.To
		basis.Key = p.EnrolStandInsAfter(map[int]*grid.Region{2: file, 3: nil})[2]
	} else {
		basis.Key = p.EnrolStandInsAfter(map[int]*grid.Region{2: file})[2]
	}
	if c.twice {
		basis.Key = p.EnrolStandInsAfter(map[int]*grid.Region{2: next})[2]
	}
	if len(next.Interfaces) > 0 {
		p.SetMarket(marketOf(next))
	}
	g, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), last.Head, []int{2})
	if basis.Signed = p.StandIns(last)[1]; !g.Needs(2, last.Parts[1].Covered).EarlierKey {
		basis.EarlierKey = pool.Hash{}
	}
	_, f, err := g.Refit(last.Parts[1], basis)
	if err != nil {
		t.Fatal(err)
	}
	pooltest.Expect(t, "opening it", pooltest.ErrorOf(dispatch.OpenStandIn(p.Pool.Current(), 2, f)), "")
	x, _ := interior.Thaw(f)
	return &x.Equipment
}

func all(edits ...func(*grid.Region)) func(*grid.Region) {
	return func(r *grid.Region) {
		for _, edit := range edits {
			edit(r)
		}
	}
}

func ends(branch, from, to int) func(*grid.Region) {
	return func(r *grid.Region) { r.Branch(branch).From, r.Branch(branch).To = from, to }
}

func rated(branch int, mw float64) func(*grid.Region) {
	return func(r *grid.Region) { r.Branch(branch).LimitMW = mw }
}

func called(branch int, name string) func(*grid.Region) {
	return func(r *grid.Region) { r.Names.Branches = grid.NameList{{ID: branch, Name: name}} }
}

func out(branch int) func(*grid.Region) {
	return func(r *grid.Region) { r.Branch(branch).InService = false }
}

func closed(branch int) func(*grid.Region) {
	return func(r *grid.Region) { r.Branch(branch).InService = true }
}

func newLine(from, to int) func(*grid.Region) {
	return func(r *grid.Region) {
		r.Lines = append(r.Lines, grid.Branch{ID: 200, From: from, To: to, InService: true, MWPerRad: 800, LimitMW: 900})
	}
}

func TestAHeldBranchWithOtherEndsKeepsItsInputsIfItIsTheSameBranch(t *testing.T) {
	const open = -1
	for name, c := range map[string]struct {
		rebuilding
		branch int
		wantMW float64
	}{
		"an open tie is turned":        {rebuilding{input: out(12), next: ends(12, 3, 14)}, 12, open},
		"a derated tie is turned":      {rebuilding{input: rated(12, 20), next: ends(12, 3, 14)}, 12, 20},
		"an open tie lands elsewhere":  {rebuilding{first: called(12, "A"), input: out(12), next: ends(12, 14, 7)}, 12, open},
		"an uprated line is turned":    {rebuilding{input: rated(6, 950), next: ends(6, 10, 6)}, 6, 950},
		"a named line moves":           {rebuilding{first: called(6, "A"), input: rated(6, 950), next: ends(6, 2, 14)}, 6, 950},
		"its file rerates it too":      {rebuilding{next: all(ends(6, 10, 6), rated(6, 950))}, 6, 950},
		"its file has it open":         {rebuilding{first: all(newLine(6, 10), out(6)), input: closed(6), next: ends(6, 10, 6)}, 6, 900},
		"a derated one may have moved": {rebuilding{input: rated(6, 20), next: ends(6, 2, 10)}, 6, 20},
		"an uprated one may have":      {rebuilding{input: rated(6, 950), next: ends(6, 2, 10)}, 6, 900},
		"an open one may have":         {rebuilding{input: out(12), next: ends(12, 14, 7)}, 12, open},
		"two files came between":       {rebuilding{input: rated(6, 20), next: ends(6, 10, 6), twice: true}, 6, 20},
		"another has its number":       {rebuilding{first: called(6, "A"), input: rated(6, 20), next: all(ends(6, 2, 10), called(6, "B"))}, 6, 900},
		"another has an open one's":    {rebuilding{first: all(newLine(6, 10), called(6, "A")), input: out(6), next: all(ends(6, 2, 10), called(6, "B"))}, 6, 900},
		"another has its name":         {rebuilding{first: called(6, "A"), input: rated(6, 20), next: all(ends(6, 10, 6), called(11, "A"))}, 6, 900},
		"another has its place":        {rebuilding{input: rated(6, 20), next: all(ends(6, 2, 10), newLine(6, 10))}, 6, 900},
		"it keeps no end":              {rebuilding{first: newLine(6, 10), input: out(6), next: ends(6, 2, 14)}, 6, 900},
		"nor after two files":          {rebuilding{input: rated(6, 20), next: ends(6, 2, 14), twice: true}, 6, 900},
	} {
		t.Run(name, func(t *testing.T) {
			file := pooltest.Regions(4, 4)[1]
			newLine(6, 10)(file)
			c.next(file)
			switch b, want := c.heldRegion(t).Branch(c.branch), file.Branch(c.branch); {
			case b == nil || !b.InService:
				if c.wantMW != open {
					t.Error("it is open")
				}
			case b.LimitMW != c.wantMW || b.From != want.From || b.To != want.To:
				t.Errorf("it is held as %+v", b)
			}
		})
	}
}

func TestANewFileRaisesNoRatingThatAHeldRegionGaveByAnInput(t *testing.T) {
	angle := func(mw float64) func(*grid.Region) { return func(r *grid.Region) { r.Branch(6).AngleLimitMW = mw } }
	emergency := func(mw float64) func(*grid.Region) { return func(r *grid.Region) { r.Branch(6).EmergencyMW = mw } }
	for name, c := range map[string]struct {
		rebuilding
		want [2]float64
	}{
		"a derating, under a new angle limit": {rebuilding{first: angle(500), input: rated(6, 20), next: angle(450)}, [2]float64{20}},
		"a derating, over it":                 {rebuilding{first: angle(500), input: rated(6, 480), next: angle(450)}, [2]float64{450}},
		"an uprating, under it":               {rebuilding{first: angle(2000), input: rated(6, 950), next: angle(1900)}, [2]float64{950}},
		"no input, and a wider one":           {rebuilding{first: angle(500), next: angle(550)}, [2]float64{550}},
		"a derating, under a new rating":      {rebuilding{input: rated(6, 20), next: rated(6, 950)}, [2]float64{20}},
		"a derating, over one":                {rebuilding{input: rated(6, 800), next: rated(6, 700)}, [2]float64{700}},
		"an emergency derating":               {rebuilding{first: emergency(910), input: emergency(905), next: emergency(950), secure: true}, [2]float64{900, 905}},
		"none":                                {rebuilding{first: emergency(910), next: emergency(950), secure: true}, [2]float64{900, 950}},
	} {
		t.Run(name, func(t *testing.T) {
			if b := c.heldRegion(t).Branch(6); [2]float64{b.LimitMW, b.EmergencyMW} != c.want {
				t.Errorf("it is held as %+v", b)
			}
		})
	}
}

func TestAHeldLineHasAnUnevenAngleLimitJustWhileItIsClosed(t *testing.T) {
	uneven := func(lowMW, highMW grid.Bound) func(*grid.Region) {
		return func(r *grid.Region) {
			r.Interfaces = []grid.LimitedInterface{{Interface: grid.Interface{ID: 1_000_000_006, Branches: []int{6}}, MinMW: lowMW, MaxMW: highMW}}
		}
	}
	first := all(newLine(6, 10), uneven(-50, 60))
	if f := (rebuilding{first: first, input: out(6), next: uneven(5, 70)}).heldRegion(t).Interfaces[0]; !f.Equal(f.Unlimited()) {
		t.Errorf("an open line has %+v", f)
	}
	if f := (rebuilding{first: all(first, out(6)), input: closed(6), next: uneven(-50, 70)}).heldRegion(t).Interfaces[0]; f.MinMW != -50 {
		t.Errorf("a closed line has %+v", f)
	}
}

func TestAHeldLineKeepsEndsThatItSignedAfterItsEnrolment(t *testing.T) {
	p := pooltest.New(4, 4)
	key := p.EnrolStandIn(2)
	all(ends(6, 10, 6), rated(6, 20))(p.Regions[1])
	p.Open().Save()
	p.SetMarket(grid.Market{Contingencies: grid.Contingencies{All: true}})
	_, held, _ := refitted(t, p, key)
	if b, rating := held.StandIn.Wiring.Lines[1], held.StandIn.LineRatings[1]; b.From != 10 || rating.LimitMW != 20 {
		t.Errorf("it is held as %+v, with %+v", b, rating)
	}
}

func TestAHeldLineKeepsItsRatingUnderAnotherNumber(t *testing.T) {
	if openbug.Expect(t, "it is rated 900") {
		return
	}
	c := rebuilding{first: called(6, "A"), input: rated(6, 20), next: all(ends(6, 2, 10), newLine(6, 10), called(200, "A"))}
	if mw := c.heldRegion(t).Branch(200).LimitMW; mw != 20 {
		t.Errorf("it is rated %g", mw)
	}
}

func TestAHeldInterfaceHasItsNewFilesLimitsAndTheInputsThatOutlastThat(t *testing.T) {
	sum := func(lowMW, highMW grid.Bound, branches ...int) func(*grid.Region) {
		return func(r *grid.Region) {
			r.Interfaces = []grid.LimitedInterface{{Interface: grid.Interface{ID: 1, Branches: branches}, MinMW: lowMW, MaxMW: highMW}}
		}
	}
	none, first := grid.NoBound(), sum(-500, 20, 6)
	for name, c := range map[string]struct {
		rebuilding
		want [2]grid.Bound
	}{
		"reversed":                     {rebuilding{next: sum(-20, 500, -6)}, [2]grid.Bound{-20, 500}},
		"another sum":                  {rebuilding{input: sum(-5, 5, 6), next: sum(-500, 20, 11)}, [2]grid.Bound{-500, 20}},
		"new limits":                   {rebuilding{next: sum(-600, 30, 6)}, [2]grid.Bound{-600, 30}},
		"enlarged":                     {rebuilding{input: sum(-600, 20, 6), next: sum(-500, 10, 6, 11)}, [2]grid.Bound{-600, 10}},
		"dropped":                      {rebuilding{input: sum(-5, 5, 6), next: func(r *grid.Region) { r.Interfaces = nil }}, [2]grid.Bound{-none, none}},
		"turned with its sign":         {rebuilding{input: sum(-600, 30, 6), next: all(ends(6, 10, 6), sum(-500, 20, -6))}, [2]grid.Bound{-600, 30}},
		"other equipment changes":      {rebuilding{input: sum(-600, 30, 6), next: newLine(2, 10)}, [2]grid.Bound{-600, 30}},
		"tighter inputs":               {rebuilding{input: sum(-5, 5, 6), next: sum(-600, 30, 6)}, [2]grid.Bound{-5, 5}},
		"looser inputs":                {rebuilding{input: sum(-600, 30, 6), next: sum(-400, 10, 6)}, [2]grid.Bound{-400, 10}},
		"an input crosses it":          {rebuilding{input: sum(-500, 5, 6), next: sum(10, 20, 6)}, [2]grid.Bound{10, 20}},
		"reversed, two files ago":      {rebuilding{next: sum(-20, 500, -6), twice: true}, [2]grid.Bound{-20, 20}},
		"replaced, two files ago":      {rebuilding{next: sum(-600, 10, 11), twice: true}, [2]grid.Bound{-500, 10}},
		"and with other new equipment": {rebuilding{next: all(newLine(2, 10), sum(-20, 500, -6)), twice: true}, [2]grid.Bound{-20, 500}},
	} {
		t.Run(name, func(t *testing.T) {
			c.first = first
			if f := c.heldRegion(t).Interfaces[0]; [2]grid.Bound{f.MinMW, f.MaxMW} != c.want {
				t.Errorf("it is held as %+v", f)
			}
		})
	}
}
