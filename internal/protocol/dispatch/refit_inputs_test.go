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

// uneven gives line 6 angle limits.
func uneven(lowMW, highMW grid.Bound) func(*grid.Region) {
	return func(r *grid.Region) {
		r.Interfaces = []grid.LimitedInterface{{Interface: grid.Interface{ID: 1_000_000_006, Branches: []int{6}}, MinMW: lowMW, MaxMW: highMW}}
	}
}

func sum(lowMW, highMW grid.Bound, branches ...int) func(*grid.Region) {
	return func(r *grid.Region) {
		r.Interfaces = []grid.LimitedInterface{{Interface: grid.Interface{ID: 1, Branches: branches}, MinMW: lowMW, MaxMW: highMW}}
	}
}

func TestAHeldBranchWithOtherEndsKeepsItsInputsIfItIsTheSameBranch(t *testing.T) {
	const open = -1
	for name, c := range map[string]struct {
		rebuilding
		branch int
		wantMW float64
	}{
		"an open tie is turned":            {rebuilding{input: out(12), next: ends(12, 3, 14)}, 12, open},
		"a derated tie is turned":          {rebuilding{input: rated(12, 20), next: ends(12, 3, 14)}, 12, 20},
		"an open tie lands elsewhere":      {rebuilding{first: called(12, "A"), input: out(12), next: ends(12, 14, 7)}, 12, open},
		"an uprated line is turned":        {rebuilding{input: rated(6, 950), next: ends(6, 10, 6)}, 6, 950},
		"a named line moves":               {rebuilding{first: called(6, "A"), input: rated(6, 950), next: ends(6, 2, 14)}, 6, 950},
		"its file rerates it too":          {rebuilding{next: all(ends(6, 10, 6), rated(6, 950))}, 6, 950},
		"its file has it open":             {rebuilding{first: all(newLine(6, 10), out(6)), input: closed(6), next: ends(6, 10, 6)}, 6, 900},
		"a derated one may have moved":     {rebuilding{input: rated(6, 20), next: ends(6, 2, 10)}, 6, 20},
		"an uprated one may have":          {rebuilding{input: rated(6, 950), next: ends(6, 2, 10)}, 6, 900},
		"an open one may have":             {rebuilding{input: out(12), next: ends(12, 14, 7)}, 12, open},
		"two files came between":           {rebuilding{input: rated(6, 20), next: ends(6, 10, 6), twice: true}, 6, 20},
		"closed, and turned two files ago": {rebuilding{first: out(6), input: closed(6), next: all(ends(6, 10, 6), newLine(2, 10)), twice: true}, 6, 900},
		"uprated, and turned then":         {rebuilding{input: rated(6, 950), next: all(ends(6, 10, 6), newLine(2, 10)), twice: true}, 6, 950},
		"turned and derated then":          {rebuilding{next: all(ends(6, 10, 6), rated(6, 20)), twice: true}, 6, 20},
		"and with a new line":              {rebuilding{next: all(ends(6, 10, 6), rated(6, 20), newLine(2, 10)), twice: true}, 6, 20},
		"it can no longer be closed":       {rebuilding{first: all(newLine(6, 10), out(6)), input: closed(6), next: func(r *grid.Region) { r.Branch(6).MWPerRad = 1e-10 }}, 6, open},
		"another has its number":           {rebuilding{first: called(6, "A"), input: rated(6, 20), next: all(ends(6, 2, 10), called(6, "B"))}, 6, 900},
		"another has an open one's":        {rebuilding{first: all(newLine(6, 10), called(6, "A")), input: out(6), next: all(ends(6, 2, 10), called(6, "B"))}, 6, 900},
		"another has its name":             {rebuilding{first: called(6, "A"), input: rated(6, 20), next: all(ends(6, 10, 6), called(11, "A"))}, 6, 900},
		"another has its place":            {rebuilding{input: rated(6, 20), next: all(ends(6, 2, 10), newLine(6, 10))}, 6, 900},
		"it keeps no end":                  {rebuilding{first: newLine(6, 10), input: out(6), next: ends(6, 2, 14)}, 6, 900},
		"nor after two files":              {rebuilding{input: rated(6, 20), next: ends(6, 2, 14), twice: true}, 6, 900},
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
	first := all(newLine(6, 10), uneven(-50, 60))
	if f := (rebuilding{first: first, input: out(6), next: uneven(5, 70)}).heldRegion(t).Interfaces[0]; !f.Equal(f.Unlimited()) {
		t.Errorf("an open line has %+v", f)
	}
	if f := (rebuilding{first: all(first, out(6)), next: uneven(5, 70)}).heldRegion(t).Interfaces[0]; !f.Equal(f.Unlimited()) {
		t.Errorf("a line that is open in the files has %+v", f)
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
	none, first := grid.NoBound(), sum(-500, 20, 6)
	for name, c := range map[string]struct {
		rebuilding
		want [2]grid.Bound
	}{
		"reversed":                     {rebuilding{next: sum(-20, 500, -6)}, [2]grid.Bound{-20, 500}},
		"another sum":                  {rebuilding{input: sum(-5, 5, 6), next: sum(-500, 20, 11)}, [2]grid.Bound{-500, 20}},
		"new limits":                   {rebuilding{next: sum(-400, 10, 6)}, [2]grid.Bound{-400, 10}},
		"new limits that cross":        {rebuilding{next: sum(30, 40, 6)}, [2]grid.Bound{30, 40}},
		"new limits, two files ago":    {rebuilding{next: all(newLine(2, 10), sum(-400, 10, 6)), twice: true}, [2]grid.Bound{-400, 10}},
		"an input has one old limit":   {rebuilding{input: sum(-100, 20, 6), next: sum(-500, 500, 6)}, [2]grid.Bound{-100, 20}},
		"an input has both":            {rebuilding{input: first, next: sum(-600, 30, 6)}, [2]grid.Bound{-500, 20}},
		"it has an earlier file's":     {rebuilding{input: first, next: all(newLine(2, 10), sum(-600, 30, 6)), twice: true}, [2]grid.Bound{-500, 20}},
		"enlarged":                     {rebuilding{input: sum(-600, 20, 6), next: sum(-500, 10, 6, 11)}, [2]grid.Bound{-600, 10}},
		"dropped":                      {rebuilding{input: sum(-5, 5, 6), next: func(r *grid.Region) { r.Interfaces = nil }}, [2]grid.Bound{-none, none}},
		"turned with its sign":         {rebuilding{input: sum(-600, 30, 6), next: all(ends(6, 10, 6), sum(-500, 20, -6))}, [2]grid.Bound{-600, 30}},
		"other equipment changes":      {rebuilding{input: sum(-600, 30, 6), next: newLine(2, 10)}, [2]grid.Bound{-600, 30}},
		"tighter inputs":               {rebuilding{input: sum(-5, 5, 6), next: sum(-600, 30, 6)}, [2]grid.Bound{-5, 5}},
		"looser inputs":                {rebuilding{input: sum(-600, 30, 6), next: sum(-400, 10, 6)}, [2]grid.Bound{-400, 10}},
		"an input crosses it":          {rebuilding{input: sum(-500, 5, 6), next: sum(10, 20, 6)}, [2]grid.Bound{-500, 5}},
		"reversed, two files ago":      {rebuilding{next: sum(-20, 500, -6), twice: true}, [2]grid.Bound{-20, 20}},
		"replaced, two files ago":      {rebuilding{next: sum(-600, 10, 11), twice: true}, [2]grid.Bound{-500, 10}},
		"and with other new equipment": {rebuilding{next: all(newLine(2, 10), sum(-20, 500, -6)), twice: true}, [2]grid.Bound{-20, 20}},
	} {
		t.Run(name, func(t *testing.T) {
			c.first = first
			if f := c.heldRegion(t).Interfaces[0]; [2]grid.Bound{f.MinMW, f.MaxMW} != c.want {
				t.Errorf("it is held as %+v", f)
			}
		})
	}
}

func TestAHeldLineThatWasOpenSomewhereHasItsNewFilesAngleLimits(t *testing.T) {
	for name, c := range map[string]struct {
		rebuilding
		want [2]grid.Bound
	}{
		"turned":             {rebuilding{input: closed(6), next: all(ends(6, 10, 6), uneven(-60, 50))}, [2]grid.Bound{-60, 50}},
		"tighter":            {rebuilding{input: closed(6), next: uneven(-50, 30)}, [2]grid.Bound{-50, 30}},
		"wider":              {rebuilding{input: closed(6), next: uneven(-50, 70)}, [2]grid.Bound{-50, 70}},
		"closed by the file": {rebuilding{next: closed(6)}, [2]grid.Bound{-50, 60}},
	} {
		t.Run(name, func(t *testing.T) {
			c.first = all(newLine(6, 10), uneven(-50, 60), out(6))
			if f := c.heldRegion(t).Interfaces[0]; [2]grid.Bound{f.MinMW, f.MaxMW} != c.want {
				t.Errorf("it is held as %+v", f)
			}
		})
	}
}

func TestAnUndispatchedRegionsOpenLineHasNoAngleLimit(t *testing.T) {
	regions := pooltest.Regions(4, 4)
	all(newLine(6, 10), uneven(5, 60), out(6))(regions[1])
	p := pooltest.NewOn(regions, grid.Market{Penalties: grid.DefaultMarket().Penalties, Interfaces: []grid.Interface{regions[1].Interfaces[0].Interface}})
	key := p.EnrolStandIn(2)
	held, err := dispatch.EnrolledUnder(p.Pool.Current(), 2, key)
	if err != nil {
		t.Fatal(err)
	}
	if f := held.Ratings.Interfaces[0]; !f.Equal(f.Unlimited()) {
		t.Errorf("it is held as %+v", f)
	}
}

// reEnded refits region 2 after branch 200 has gone from its own bus 10 to region 3's bus 3, or back. It reports whether that is held closed.
func reEnded(t *testing.T, toTie, filedClosed, signedClosed bool) bool {
	t.Helper()
	files := func(tie, closed bool) []*grid.Region {
		regions := pooltest.Regions(4, 4)
		b := grid.Branch{ID: 200, From: 2, To: 10, InService: closed, MWPerRad: 800, LimitMW: 900}
		if own, far := regions[1], regions[2]; tie {
			b.To = 3
			own.Ties, far.Ties = append(own.Ties, grid.Tie{Branch: b, Neighbour: 3}), append(far.Ties, grid.Tie{Branch: b, Neighbour: 2})
		} else {
			own.Lines = append(own.Lines, b)
		}
		called(200, "A")(regions[1])
		return regions
	}
	before := files(!toTie, filedClosed)
	p := pooltest.NewOn(files(!toTie, filedClosed), grid.Market{Penalties: grid.DefaultMarket().Penalties})
	basis := &dispatch.Basis{EarlierKey: p.EnrolStandIn(2)}
	copy(p.Regions, files(!toTie, signedClosed))
	last := p.Open().Save()
	basis.Signed = p.StandIns(last)[1]
	copy(p.Regions, files(toTie, filedClosed))
	basis.Key = p.EnrolStandInsAfter(map[int]*grid.Region{2: before[1], 3: before[2]})[2]
	g, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), last.Head, []int{2})
	_, f, err := g.Refit(last.Parts[1], basis)
	if err != nil {
		t.Fatal(err)
	}
	pooltest.Expect(t, "opening it", pooltest.ErrorOf(dispatch.OpenStandIn(p.Pool.Current(), 2, f)), "")
	x, _ := interior.Thaw(f)
	b := x.Equipment.Branch(200)
	return b != nil && b.InService
}

func TestAHeldLineThatBecomesATieKeepsItsStatusAndSoDoesATieThatBecomesALine(t *testing.T) {
	for i := range 8 {
		toTie, filed, signed := i&1 != 0, i&2 != 0, i&4 != 0
		if held := reEnded(t, toTie, filed, signed); held != signed {
			t.Errorf("becoming a tie: %v, closed in the files: %v, as signed: %v, as held: %v", toTie, filed, signed, held)
		}
	}
}

func TestAHeldRegionTellsItsInputsFromItsFormerFilesFigures(t *testing.T) {
	rating := func(r *grid.Region) float64 { return r.Branch(6).LimitMW }
	limit := func(r *grid.Region) float64 { return float64(r.Interfaces[0].MaxMW) }
	for name, c := range map[string]struct {
		rebuilding
		figure func(*grid.Region) float64
		wantMW float64
	}{
		"a file lifts a limit":         {rebuilding{first: sum(-500, 20, 6), next: sum(-500, 30, 6)}, limit, 30},
		"it was lowered two files ago": {rebuilding{first: sum(-500, 20, 6), next: sum(-500, 10, 6), twice: true}, limit, 10},
		"so was a rating":              {rebuilding{next: rated(6, 20), twice: true}, rating, 20},
		"a rating was raised then":     {rebuilding{next: rated(6, 950), twice: true}, rating, 950},
		"an input repeats a rating":    {rebuilding{input: rated(6, 900), next: rated(6, 950)}, rating, 900},
	} {
		t.Run(name, func(t *testing.T) {
			if openbug.Expect(t, "it is held at") {
				return
			}
			if mw := c.figure(c.heldRegion(t)); mw != c.wantMW {
				t.Errorf("it is held at %g MW", mw)
			}
		})
	}
}

func TestAHeldRegionKeepsAnInputThatWidensItsAngleLimits(t *testing.T) {
	if openbug.Expect(t, "it is held as") {
		return
	}
	c := rebuilding{first: uneven(-50, 60), input: uneven(-500, 500), next: newLine(2, 10)}
	if f := c.heldRegion(t).Interfaces[0]; f.MinMW != -500 || f.MaxMW != 500 {
		t.Errorf("it is held as %+v", f)
	}
}

func TestAHeldInterfaceHasTheWiderLimitsOfItsNewFile(t *testing.T) {
	for name, c := range map[string]struct {
		rebuilding
		want [2]grid.Bound
	}{
		"new limits": {rebuilding{next: sum(-600, 30, 6)}, [2]grid.Bound{-600, 30}},
		"reversed two files ago, with other new equipment": {rebuilding{next: all(newLine(2, 10), sum(-20, 500, -6)), twice: true}, [2]grid.Bound{-20, 500}},
	} {
		t.Run(name, func(t *testing.T) {
			if openbug.Expect(t, "it is held as") {
				return
			}
			c.first = sum(-500, 20, 6)
			if f := c.heldRegion(t).Interfaces[0]; [2]grid.Bound{f.MinMW, f.MaxMW} != c.want {
				t.Errorf("it is held as %+v", f)
			}
		})
	}
}
