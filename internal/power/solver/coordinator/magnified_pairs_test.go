package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// magnifying is a ring in which the loss of region 2's line 4 has about this factor, by a capacitor in region 1.
// The loss of tie 2, which is region 1's, and of tie 3, which is region 2's, are contingencies too.
func magnifying(factor float64) []*grid.Region {
	data := throughFlow(2, 4, 400)
	data[0].Lines[0].MWPerRad = -1 / (0.003 * (1 - 1/(3*factor)))
	for _, r := range data {
		r.Contingencies.Branches = []int{2, 3, 4}
	}
	return withBystander(data)
}

// playUnjudged plays an interval in which an outage may be left unchecked.
func (p *testPool) playUnjudged(t *testing.T, data []*grid.Region) *interval {
	t.Helper()
	p.unjudged = true
	iv, err := p.play(data)
	if err == nil {
		err = iv.checkOutages(iv.standIns)
	}
	if err != nil {
		t.Fatal(err)
	}
	return iv
}

// wantEveryPairPriced demands that nobody is blamed, and that the dispatch is the optimum.
func (p *testPool) wantEveryPairPriced(t *testing.T, data []*grid.Region) {
	t.Helper()
	var judged []*grid.Region
	p.judge = func(regions []*grid.Region) { judged = regions }
	iv := p.playUnjudged(t, data)
	s := iv.security(judged)
	if len(iv.leftOut) > 0 {
		t.Fatalf("left out: %v", iv.leftOut)
	}
	iv.doubtLongPrices()
	if err := gridtest.CheckSecure(judged, iv.dispatch, s); err != nil {
		t.Error(err)
	}
}

// priceWhoeverIsAbsent plays a ring with a row in region 1. The phase shifters force so small a flow that the row is within
// its ratings. If it is stuck, no unit can undo that flow.
func priceWhoeverIsAbsent(t *testing.T, factor float64, stuck bool) {
	p := newTestPool().centrally()
	for _, p.absent = range []map[int]bool{nil, {1: true}, {2: true}, {1: true, 2: true}} {
		p.wantEveryPairPriced(t, besideARow(factor, stuck))
	}
}

func besideARow(factor float64, stuck bool) []*grid.Region {
	data := magnifying(factor)
	data[0].Buses[1].LoadMW, data[1].Lines[0].ShiftMW = 0.001, 0.1
	data[0].Lines[0].MWPerRad -= 1000
	addRow(data[0], 1, 2, 0)
	if stuck {
		data[0].Gens = data[0].Gens[:1]
		data[1].Lines[1].ShiftMW, data[1].Lines[1].EmergencyMW = 0.15, factor
	}
	return data
}

// What is left of the prices of the row's 599 lines that are all but full, times the factor, once failed the exact checks.
func TestAMagnifiedOutageWhosePricesAreOrdinaryStallsNoCentralSolve(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, factor := range longtest.Choose([]float64{90_000}, []float64{300, 9000, 90_000}) {
		priceWhoeverIsAbsent(t, factor, false)
	}
}

func TestAMagnifiedOutageWhosePricesAreLongStallsNoCentralSolve(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, factor := range longtest.Choose([]float64{90_000}, []float64{900, 9000, 90_000}) {
		priceWhoeverIsAbsent(t, factor, true)
	}
}

// The loop is inside region 2, and leaves its equivalent as it was. Its factor is one at which an outage counts as checked.
func TestAnOutageThatIsMagnifiedOnlyInsideItsRegionIsPricedToo(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	data := underPenalties(ring())
	for _, r := range data {
		r.Contingencies.Branches = []int{9001}
	}
	r := data[1]
	r.Buses = append(r.Buses, grid.Bus{ID: 100})
	addRow(r, 100, 4, 100)
	r.Lines = append(r.Lines, grid.Branch{ID: 9000, From: 4, To: 100, InService: true, MWPerRad: -998.99},
		grid.Branch{ID: 9001, From: 4, To: 100, InService: true, MWPerRad: 1000})
	newTestPool().centrally().wantEveryPairPriced(t, data)
}

func TestOneMagnifiedOutageMayHaveAnyNumberOfPairs(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	data := throughFlow(2, 9001, 10)
	r := data[1]
	magnifyPrices(r, heldPairs+1)
	for i := 2; i < len(r.Lines); i++ {
		r.Lines[i].LimitMW, r.Lines[i].EmergencyMW = 0, 1
	}
	r.Lines[len(r.Lines)-2].ShiftMW = 1e5
	twin := r.Lines[len(r.Lines)-1]
	r.Lines[len(r.Lines)-1].MWPerRad, twin.ID, twin.MWPerRad = -950, 9001, 1000
	r.Lines = append(r.Lines, twin)
	iv := newTestPool().centrally().playUnjudged(t, data)
	if b := iv.boundaries[2]; b.Contingencies != (contingency.Count{Checked: 1}) || len(b.Pairs()) <= heldPairs {
		t.Errorf("region 2 counts %+v, and prices %d pairs", b.Contingencies, len(b.Pairs()))
	}
}

// auditChanged makes the check of one region's agent, or of its auditors, on a brief that is changed on its way.
func (iv *interval) auditChanged(region int, change func(*contingency.Brief)) error {
	var standIns []*model.StandIn
	var boundaries []model.Boundary
	borders := map[int]*model.Boundary{}
	for _, in := range iv.in {
		standIns, boundaries = append(standIns, cmp.Or(in.StandIn, iv.standIns[in.Region])), append(boundaries, *iv.boundaries[in.Region])
		borders[in.Region] = new(iv.boundaries[in.Region].Border())
	}
	_, briefs, err := iv.leader.Briefs(0, standIns, model.AbsentOf(iv.in), boundaries, nil)
	if err != nil {
		return err
	}
	i := region - 1
	view := standIns[i].View(iv.absent[region])
	patch, err := check.PatchWith(standIns[i], iv.leader.Skeleton(), iv.leader.Contingencies, view)
	if err != nil {
		return err
	}
	brief := new(contingency.Brief)
	if err := wire.Decode(wire.Encode(briefs[i]), brief); err != nil {
		return err
	}
	change(brief)
	audit, err := check.OpenBrief(patch, standIns[i], &boundaries[i], borders, iv.absent[region], brief)
	if err != nil {
		return err
	}
	return audit.Check(1)
}

// besideATunedRow judges an interval in which region 2 is ordinary: twenty spans in a row, each a strong line beside a weak one, and no two alike. Region 1
// tunes the ring until the loss of any weak line has a factor over 10, and stalls the solve with lines of its own. Without their ratings, all twenty are checked.
func besideATunedRow(t *testing.T, shiftMW float64, absent map[int]bool) {
	const spans, strongMWPerRad = 20, 1000.
	data := throughFlow(2, 4, 400)
	liar, honest := data[0], data[1]
	var outages []int
	honest.Lines = nil
	from, radPerMW := 3, 0.002 // of the ties
	for i := range spans {
		to, weakMWPerRad := 4, 40+float64(i)
		if i < spans-1 {
			to = 100 + i
			honest.Buses = append(honest.Buses, grid.Bus{ID: to})
		}
		honest.Lines = append(honest.Lines,
			grid.Branch{ID: 100 + 2*i, From: from, To: to, InService: true, MWPerRad: strongMWPerRad, EmergencyMW: 1000},
			grid.Branch{ID: 101 + 2*i, From: from, To: to, InService: true, MWPerRad: weakMWPerRad})
		from, radPerMW, outages = to, radPerMW+1/(strongMWPerRad+weakMWPerRad), append(outages, 101+2*i)
	}
	liar.Contingencies.Branches, honest.Contingencies.Branches = outages, outages
	p := newTestPool().centrally()
	p.solve(t, withBystander(data))

	liar = liar.Clone()
	liar.Lines[0].From, liar.Lines[0].MWPerRad, liar.Lines[0].ShiftMW = 1000+heldPairs, -1/((radPerMW+0.001)*(1-1./900)), shiftMW
	from = 1
	for id := 1000; id <= 1000+heldPairs; id++ {
		liar.Buses = append(liar.Buses, grid.Bus{ID: id})
		liar.Lines = append(liar.Lines, grid.Branch{ID: id, From: from, To: id, InService: true, MWPerRad: 1000 * (heldPairs + 1), EmergencyMW: 1})
		from = id
	}
	p.hostile = map[int]Optimiser{1: p.regions[1]}
	var judged []*grid.Region
	p.absent, p.judge = absent, func(regions []*grid.Region) { judged = regions }
	iv := p.playUnjudged(t, withBystander([]*grid.Region{liar, honest}))
	if b := iv.boundaries[2]; len(iv.leftOut) > 0 || len(b.Pairs()) == 0 {
		t.Fatalf("left out: %v; priced pairs: %d", iv.leftOut, len(b.Pairs()))
	}

	// The judge's work is the cube of the buses, so it is given the row as the one line that it amounts to.
	s, short := iv.security(judged), judged[0].Clone()
	short.Buses = append(short.Buses[:2], grid.Bus{ID: from})
	short.Lines = append(short.Lines[:1], grid.Branch{ID: from, From: 1, To: from, InService: true, MWPerRad: 1000})
	if s.OverMW[from] > 0 {
		s.Cap *= heldPairs + 1
	}
	for pair, shadow := range maps.Clone(s.Shadow) {
		if pair[0] >= 1000 && pair[0] < from {
			s.Shadow[[2]int{from, pair[1]}] += shadow
			delete(s.Shadow, pair)
		}
	}
	if err := gridtest.CheckSecure([]*grid.Region{short, judged[1], judged[2]}, iv.dispatch, s); err != nil {
		t.Error(err)
	}
}

func TestARegionThatFloodsItsOwnLinesLeavesItsNeighboursGuarded(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, absent := range []map[int]bool{nil, {2: true}} {
		besideATunedRow(t, 1, absent)
		besideATunedRow(t, 100, absent)
	}
}

// In besideATuner, region 2 has no capacitor, but a row of lines on the ring. Region 1 magnifies the loss of line 4 on them 9,000 times.
func besideATuner() []*grid.Region {
	data := throughFlow(2, 4, 400)
	data[1].Lines = data[1].Lines[:1]
	addRow(data[1], 3, 4, 0)
	return resonating(data)
}

func TestOneRegionCannotHaveAPlainNeighboursLinesFlooded(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	newTestPool().centrally().wantEveryPairPriced(t, besideATuner())
}

// The loss of line 4 overloads more lines than the solve may hold, but the tightest holds the rest. Rounds of bids find that too.
func TestWhoeverForcesTheCentralSolveCannotChooseAFloodByNumber(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const lines = heldPairs + 100
	data := throughFlow(2, 4, 400)
	data[0].Lines[0].MWPerRad = -1 / (0.003 * (1 - 1./150))
	r, from := data[1], 3
	r.Lines = r.Lines[:1]
	for id := 100; id < 100+lines; id++ {
		r.Buses = append(r.Buses, grid.Bus{ID: id})
		r.Lines = append(r.Lines, grid.Branch{ID: id, From: from, To: id, InService: true, MWPerRad: 1000 * lines, EmergencyMW: 1})
		from = id
	}
	r.Buses, r.Lines[lines].To = r.Buses[:len(r.Buses)-1], 4
	forced, usual := newTestPool().centrally().playUnjudged(t, data).boundaries[2], newTestPool().playUnjudged(t, data).boundaries[2]
	if !slices.EqualFunc(forced.Prices, usual.Prices, samePrice) {
		t.Errorf("the prices are %v and not %v", forced.Prices, usual.Prices)
	}
}
