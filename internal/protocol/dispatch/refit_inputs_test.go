package dispatch_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/schedule"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// In a rebuilding, region 2 has the buses 2, 6, 10 and 14 in a row, on the lines 2, 6 and 11, and tie 12 from bus 14 to bus 3.
// Every branch is rated 900 MW.
type rebuilding struct {
	// first edits its first file. It signs under that, with the inputs, and is away while next edits the file again.
	first, next func(r *grid.Region)
	inputs      grid.Inputs
	// before makes a file that comes into force ahead of that one, with no dispatch between.
	before func(r *grid.Region)
	secure bool // the pool has N-1
}

func edited(r *grid.Region, edit func(*grid.Region)) *grid.Region {
	next := r.Clone()
	if edit != nil {
		edit(next)
	}
	return next
}

func marketOf(r *grid.Region, secure bool) grid.Market {
	m := grid.Market{Penalties: grid.DefaultMarket().Penalties}
	m.Contingencies.All = secure
	for _, f := range r.Interfaces {
		m.Interfaces = append(m.Interfaces, f.Interface)
	}
	return m
}

// An absence is region 2's, from the interval after the one in which it signs.
type absence struct {
	*pooltest.Pool
	secure  bool
	head    *dispatch.Head
	part    dispatch.Part
	standIn *model.Frozen
	key     pool.Hash
}

func signThenLeave(t *testing.T, file *grid.Region, in grid.Inputs, secure bool) *absence {
	t.Helper()
	regions := pooltest.Regions(4, 4)
	regions[1] = file
	sameTies(regions)
	a := &absence{Pool: pooltest.NewOn(regions, marketOf(file, secure)), secure: secure}
	a.EnrolStandIn(2)
	var err error
	a.Regions[1], err = file.With(in)
	pooltest.Expect(t, "the inputs", err, "")
	last := a.Open().Save()
	a.head, a.part, a.standIn = last.Head, last.Parts[1], pooltest.Copy(a.StandIns(last)[1])
	return a
}

// sameTies gives region 3 the ties that region 2 has to it.
func sameTies(regions []*grid.Region) {
	far := regions[2].Clone()
	far.Ties = slices.DeleteFunc(far.Ties, func(t grid.Tie) bool { return t.Neighbour == 2 })
	for _, tie := range regions[1].Ties {
		if tie.Neighbour == 3 {
			far.Ties = append(far.Ties, grid.Tie{Branch: tie.Branch, Neighbour: 2})
		}
	}
	slices.SortFunc(far.Ties, func(a, b grid.Tie) int { return a.ID - b.ID })
	regions[2] = far
}

func (a *absence) enrol(file *grid.Region) {
	a.Regions[1] = file
	sameTies(a.Regions)
	a.key = a.EnrolStandIns(2, 3)[2]
	if m := marketOf(file, a.secure); !slices.EqualFunc(m.Interfaces, a.Pool.Pool.Current().Settings.Market.Interfaces, grid.Interface.Equal) {
		a.SetMarket(m)
	}
}

// refit does what the next dispatch would, and returns the equipment on which the region is then held.
func (a *absence) refit(t *testing.T) *grid.Region {
	t.Helper()
	roster := a.Pool.Pool.Current()
	g, _ := dispatch.NewHolding(a.Pool.Pool, roster, a.head, []int{2})
	part, f, err := g.Refit(a.part, pooltest.Copy(&dispatch.Basis{Signed: a.standIn, Key: a.key}))
	if err != nil || part.Covered == 0 || !g.Keeps(2) {
		t.Fatal("it is not held:", err)
	}
	pooltest.Expect(t, "opening it", pooltest.ErrorOf(dispatch.OpenStandIn(roster, 2, f)), "")
	a.head, a.part, a.standIn = &dispatch.Head{Roster: roster.Hash}, part, f
	x, _ := interior.Thaw(f)
	return &x.Equipment
}

func firstFile(edit func(*grid.Region)) *grid.Region {
	r := pooltest.Regions(4, 4)[1]
	for _, id := range []int{2, 6, 11, 12} {
		r.Branch(id).LimitMW = 900
	}
	return edited(r, edit)
}

// heldRegion returns the equipment on which it is then held.
func (c rebuilding) heldRegion(t *testing.T) *grid.Region {
	t.Helper()
	file := firstFile(c.first)
	a := signThenLeave(t, file, c.inputs, c.secure)
	if c.before != nil {
		a.enrol(edited(file, c.before))
	}
	a.enrol(edited(file, c.next))
	return a.refit(t)
}

func status(branch int, closed bool) grid.Inputs {
	return grid.Inputs{Outages: []grid.Outage{{Branch: branch, InService: closed}}}
}

func rateA(branch int, mw float64) grid.Inputs {
	return grid.Inputs{Ratings: []grid.Rating{{Branch: branch, RateA: &mw}}}
}

func bounded(id int, lowMW, highMW grid.Bound) grid.Inputs {
	return grid.Inputs{Interfaces: []grid.InterfaceLimit{{Interface: id, MinMW: &lowMW, MaxMW: &highMW}}}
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

// newTie adds branch 200 from bus 2 to region 3.
func newTie(mwPerRad float64) func(*grid.Region) {
	return func(r *grid.Region) {
		b := grid.Branch{ID: 200, From: 2, To: 3, InService: true, MWPerRad: mwPerRad, LimitMW: 900}
		r.Ties = append(r.Ties, grid.Tie{Branch: b, Neighbour: 3})
	}
}

// retired takes branch 200 away.
func retired(r *grid.Region) {
	r.Lines = slices.DeleteFunc(r.Lines, func(l grid.Branch) bool { return l.ID == 200 })
	r.Ties = slices.DeleteFunc(r.Ties, func(t grid.Tie) bool { return t.ID == 200 })
}

func inputsFrom(branch int, interval uint64) func(*grid.Region) {
	return func(r *grid.Region) { r.Register.Branches = grid.Entries{{ID: branch, InputsFrom: interval}} }
}

func angle(mw float64) func(*grid.Region) {
	return func(r *grid.Region) { r.Branch(6).AngleLimitMW = mw }
}

func TestAHeldBranchHasItsFilesFiguresButForItsInputs(t *testing.T) {
	const open = -1
	spare, shut := newLine(6, 10), status(6, true)
	for name, c := range map[string]struct {
		rebuilding
		branch int
		wantMW float64
	}{
		"an open tie lands elsewhere":          {rebuilding{inputs: status(12, false), next: ends(12, 14, 7)}, 12, open},
		"a derated tie does":                   {rebuilding{inputs: rateA(12, 20), next: ends(12, 14, 7)}, 12, 20},
		"an uprated line moves":                {rebuilding{inputs: rateA(6, 950), next: ends(6, 2, 14)}, 6, 950},
		"an open one does":                     {rebuilding{first: spare, inputs: status(6, false), next: ends(6, 2, 14)}, 6, open},
		"its file rerates it":                  {rebuilding{next: rated(6, 950)}, 6, 950},
		"and did so two files ago":             {rebuilding{before: rated(6, 20), next: rated(6, 20)}, 6, 20},
		"its file has it open":                 {rebuilding{first: all(spare, out(6)), inputs: shut, next: ends(6, 2, 10)}, 6, 900},
		"its file opens it":                    {rebuilding{first: spare, next: out(6)}, 6, open},
		"but an input has it closed":           {rebuilding{first: spare, inputs: shut, next: out(6)}, 6, 900},
		"its file closes it, and it was rated": {rebuilding{first: all(spare, out(6)), inputs: rateA(6, 20), next: closed(6)}, 6, 20},
		"an input repeats the old rating":      {rebuilding{inputs: rateA(6, 900), next: rated(6, 950)}, 6, 900},
		"an input is above the new one":        {rebuilding{inputs: rateA(6, 800), next: rated(6, 700)}, 6, 800},
		"a derating, under a new angle limit":  {rebuilding{first: angle(500), inputs: rateA(6, 20), next: angle(450)}, 6, 20},
		"a derating, over it":                  {rebuilding{first: angle(500), inputs: rateA(6, 480), next: angle(450)}, 6, 450},
		"an input that an angle limit hid":     {rebuilding{first: angle(500), inputs: rateA(6, 700), next: angle(0)}, 6, 700},
		"no input, and a wider one":            {rebuilding{first: angle(500), next: angle(550)}, 6, 550},
		"its inputs count only from later":     {rebuilding{inputs: rateA(6, 20), next: inputsFrom(6, 2)}, 6, 900},
		"they count from when it signed":       {rebuilding{inputs: rateA(6, 20), next: inputsFrom(6, 1)}, 6, 20},
		"its outage no longer counts":          {rebuilding{first: spare, inputs: status(6, false), next: inputsFrom(6, 2)}, 6, 900},
		"it can no longer be closed": {rebuilding{first: all(spare, out(6)), inputs: shut,
			next: func(r *grid.Region) { r.Branch(6).MWPerRad = 1e-10 }}, 6, open},
		"nor can a tie": {rebuilding{first: all(newTie(800), out(200)), inputs: status(200, true),
			next: all(retired, newTie(1e-10), out(200))}, 200, open},
		"an open line became a closed tie two files ago": {rebuilding{first: all(spare, out(200)),
			before: all(retired, newTie(800)), next: all(retired, newTie(800))}, 200, 900},
		"a tie that an input closed became a line then": {rebuilding{first: all(newTie(800), out(200)), inputs: status(200, true),
			before: all(retired, spare, out(200)), next: all(retired, spare, out(200))}, 200, 900},
	} {
		t.Run(name, func(t *testing.T) {
			switch b, want := c.heldRegion(t).Branch(c.branch), edited(firstFile(c.first), c.next).Branch(c.branch); {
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

func TestAHeldLineThatBecomesATieKeepsItsStatusAndSoDoesATieThatBecomesALine(t *testing.T) {
	for i := range 8 {
		was, is, filed, signed := newTie(800), newLine(2, 10), out(200), i&4 != 0
		if i&1 != 0 {
			was, is = is, was
		}
		if i&2 != 0 {
			filed = closed(200)
		}
		c := rebuilding{first: all(was, filed), inputs: status(200, signed), next: all(retired, is, filed)}
		if b := c.heldRegion(t).Branch(200); (b != nil && b.InService) != signed {
			t.Errorf("in case %d it is held as %+v", i, b)
		}
	}
}

func TestAHeldInterfaceHasItsFilesLimitsButForItsInputs(t *testing.T) {
	const angles = 1_000_000_006
	none, first, spare := grid.NoBound(), sum(-500, 20, 6), all(newLine(6, 10), uneven(-50, 60))
	most := grid.Inputs{Interfaces: []grid.InterfaceLimit{{Interface: 1, MaxMW: new(grid.Bound(15))}}}
	for name, c := range map[string]struct {
		rebuilding
		want [2]grid.Bound
	}{
		"reversed":                 {rebuilding{first: first, next: sum(-20, 500, -6)}, [2]grid.Bound{-20, 500}},
		"wider":                    {rebuilding{first: first, next: sum(-600, 30, 6)}, [2]grid.Bound{-600, 30}},
		"tighter, two files ago":   {rebuilding{first: first, before: sum(-400, 10, 6), next: sum(-400, 10, 6)}, [2]grid.Bound{-400, 10}},
		"an input has one limit":   {rebuilding{first: first, inputs: most, next: sum(-600, 30, 6)}, [2]grid.Bound{-600, 15}},
		"it repeats the old ones":  {rebuilding{first: first, inputs: bounded(1, -500, 20), next: sum(-600, 30, 6)}, [2]grid.Bound{-500, 20}},
		"it is looser":             {rebuilding{first: first, inputs: bounded(1, -600, 30), next: sum(-400, 10, 6)}, [2]grid.Bound{-600, 30}},
		"it crosses the file's":    {rebuilding{first: first, inputs: most, next: sum(30, 40, 6)}, [2]grid.Bound{30, 40}},
		"the sum is redrawn":       {rebuilding{first: first, inputs: most, next: sum(-500, 20, 11)}, [2]grid.Bound{-500, 15}},
		"angle limits are widened": {rebuilding{first: spare, inputs: bounded(angles, -500, 500), next: rated(2, 800)}, [2]grid.Bound{-500, 500}},
		"their line is out":        {rebuilding{first: spare, inputs: status(6, false), next: uneven(5, 70)}, [2]grid.Bound{-none, none}},
		"it is open in the files":  {rebuilding{first: all(spare, out(6)), next: uneven(5, 70)}, [2]grid.Bound{-none, none}},
		"an input has closed it":   {rebuilding{first: all(spare, out(6)), inputs: status(6, true), next: uneven(-50, 70)}, [2]grid.Bound{-50, 70}},
		"the file closes it":       {rebuilding{first: all(spare, out(6)), next: closed(6)}, [2]grid.Bound{-50, 60}},
	} {
		t.Run(name, func(t *testing.T) {
			if f := c.heldRegion(t).Interfaces[0]; [2]grid.Bound{f.MinMW, f.MaxMW} != c.want {
				t.Errorf("it is held as %+v", f)
			}
		})
	}
}

// Region 2 signs, and is away while one to four files come into force, some of them with a dispatch between.
func TestARegionIsHeldOnTheNetworkThatItsAgentWouldBid(t *testing.T) {
	t.Parallel()
	for seed := range longtest.Choose[uint64](100, 1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		file, in, secure := firstFile(withSpares), randomInputs(random), random.IntN(3) == 0
		a := signThenLeave(t, file, in, secure)
		for left := random.IntN(4); left >= 0; left-- {
			file = edited(file, randomChange(random))
			file.Register.Edition += "i"
			a.enrol(file)
			if left > 0 && random.IntN(2) == 0 {
				continue
			}
			held, bid := a.refit(t), bidOf(t, file, in)
			closed := slices.DeleteFunc(bid.Lines, func(l grid.Branch) bool { return !l.InService })
			if !slices.Equal(held.Lines, closed) || !slices.Equal(held.Ties, bid.Ties) || !held.Interfaces[0].Equal(bid.Interfaces[0]) {
				t.Fatalf("seed %d: it is held on\n%+v\nand would bid\n%+v", seed, held, bid)
			}
		}
	}
}

func spareLine(id int) grid.Branch {
	ends := [][2]int{{6, 10}, {2, 10}, {2, 14}}[id-200]
	return grid.Branch{ID: id, From: ends[0], To: ends[1], InService: true, MWPerRad: 800, LimitMW: 900, EmergencyMW: 950}
}

func withSpares(r *grid.Region) {
	r.Lines = append(r.Lines, spareLine(200), spareLine(201), spareLine(202))
	sum(-900, 900, 6)(r)
}

func someMW(random *rand.Rand) float64 { return []float64{700, 800, 900, 950}[random.IntN(4)] }

func randomInputs(random *rand.Rand) (in grid.Inputs) {
	for range random.IntN(6) {
		switch spare := 200 + random.IntN(3); random.IntN(4) {
		case 0:
			in.Ratings = append(in.Ratings, grid.Rating{Branch: spare, RateA: new(someMW(random))})
		case 1:
			in.Ratings = append(in.Ratings, grid.Rating{Branch: spare, RateC: new(someMW(random))})
		case 2:
			in.Outages = append(in.Outages, grid.Outage{Branch: spare, InService: random.IntN(3) == 0})
		case 3:
			in.Interfaces = append(in.Interfaces, grid.InterfaceLimit{Interface: 1, MaxMW: new(grid.Bound(someMW(random)))})
		}
	}
	return in
}

func randomChange(random *rand.Rand) func(*grid.Region) {
	return func(r *grid.Region) {
		id := 200 + random.IntN(3)
		b := r.Branch(id)
		if b == nil { // its retirement is undone
			r.Lines = append(r.Lines, spareLine(id))
			slices.SortFunc(r.Lines, func(a, b grid.Branch) int { return a.ID - b.ID })
			return
		}
		switch random.IntN(8) {
		case 0:
			b.LimitMW = someMW(random)
		case 1:
			b.EmergencyMW = someMW(random)
		case 2:
			b.InService = !b.InService
		case 3:
			b.AngleLimitMW = someMW(random)
		case 4:
			b.From, b.To, b.MWPerRad = 6, 14, someMW(random)
		case 5:
			r.Interfaces[0].MaxMW = grid.Bound(someMW(random))
		case 6:
			r.Lines = append(r.Lines, grid.Branch{ID: max(300, r.Lines[len(r.Lines)-1].ID+1), From: 6, To: 14, InService: true, MWPerRad: 500})
		case 7:
			r.Lines = slices.DeleteFunc(r.Lines, func(l grid.Branch) bool { return l.ID == id })
		}
	}
}

// bidOf is what an agent with some inputs would bid under N-1. Those for a retired line wait.
func bidOf(t *testing.T, file *grid.Region, in grid.Inputs) *grid.Region {
	var plans schedule.Schedule
	plans.Add(1, in)
	bid, err := file.With(plans.Inputs(file, 9))
	pooltest.Expect(t, "the bid", err, "")
	return bid.Under(marketOf(file, true), nil)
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
