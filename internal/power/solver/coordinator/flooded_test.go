package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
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

// floods demands that nobody is blamed, and reports whether a region is flooded, which no other may be. The dispatch must be
// the optimum with all but the magnified pairs on that region's lines, and list those that are over.
func (p *testPool) floods(t *testing.T, region int, data []*grid.Region) bool {
	t.Helper()
	iv := p.playFlooded(t, data)
	for id, b := range iv.boundaries {
		if id != region && b.Flooded {
			t.Errorf("region %d is flooded", id)
		}
	}
	return iv.boundaries[region].Flooded
}

func (p *testPool) playFlooded(t *testing.T, data []*grid.Region) *interval {
	t.Helper()
	var judged []*grid.Region
	p.judge = func(regions []*grid.Region) { judged = regions }
	iv := p.playUnjudged(t, data)
	s := iv.security(judged)
	if len(iv.leftOut) > 0 || len(s.Optional) > 0 {
		t.Fatalf("left out: %v; unguarded lines: %d", iv.leftOut, len(s.Optional))
	}
	s.Flooded = iv.floodedBranches(judged)
	iv.doubtLongPrices()
	if err := gridtest.CheckSecure(judged, iv.dispatch, s); err != nil {
		t.Error(err)
	}
	return iv
}

// floodedBranches marks those that only flooded regions have.
func (iv *interval) floodedBranches(regions []*grid.Region) map[int]bool {
	flooded, ends := map[int]bool{}, map[int]int{}
	for _, r := range regions {
		if !iv.boundaries[r.ID].Flooded {
			continue
		}
		for _, l := range r.Lines {
			flooded[l.ID] = true
		}
		for _, tie := range r.Ties {
			ends[tie.ID]++
			flooded[tie.ID] = ends[tie.ID] == 2
		}
	}
	return flooded
}

func (p *testPool) wantFlooded(t *testing.T, region int, data []*grid.Region) {
	t.Helper()
	if !p.floods(t, region, data) {
		t.Error("the solve did not stall, so this shows nothing")
	}
}

func (p *testPool) wantEveryPairPriced(t *testing.T, data []*grid.Region) {
	t.Helper()
	if p.floods(t, 1, data) {
		t.Error("region 1 is flooded")
	}
}

// floodsWhoeverIsAbsent plays a ring with a row in region 1, and counts the intervals in which that is flooded.
// The phase shifters force so small a flow that the row is within its ratings, and so is not absurd. If it is stuck, no unit can undo that flow.
func floodsWhoeverIsAbsent(t *testing.T, factor float64, stuck bool) (count int) {
	p := newTestPool().centrally()
	for _, absent := range []map[int]bool{nil, {1: true}, {2: true}, {1: true, 2: true}} {
		data := besideARow(factor, stuck)
		p.absent = absent
		if p.floods(t, 1, data) {
			count++
		}
	}
	return count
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
	t.Parallel()
	for _, factor := range longtest.Choose([]float64{90_000}, []float64{300, 9000, 90_000}) {
		if count := floodsWhoeverIsAbsent(t, factor, false); count > 0 {
			t.Errorf("at a factor of %v, %d solves stalled", factor, count)
		}
	}
}

func TestAMagnifiedOutageWhosePricesAreLongStallsNoCentralSolve(t *testing.T) {
	t.Parallel()
	for _, factor := range longtest.Choose([]float64{90_000}, []float64{900, 9000, 90_000}) {
		if count := floodsWhoeverIsAbsent(t, factor, true); count > 0 {
			t.Errorf("at a factor of %v, %d solves stalled", factor, count)
		}
	}
}

// The loop is inside region 2, and leaves its equivalent as it was. Its factor is one at which an outage counts as checked.
func TestAnOutageThatIsMagnifiedOnlyInsideItsRegionIsPricedToo(t *testing.T) {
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
	for _, p := range []*testPool{newTestPool().underFormat3(), newTestPool()} {
		iv := p.centrally().playUnjudged(t, data)
		if b := iv.boundaries[2]; b.Contingencies != (contingency.Count{Checked: 1}) || b.Flooded || len(b.Pairs()) <= heldPairs {
			t.Errorf("region 2 counts %+v, and prices %d pairs", b.Contingencies, len(b.Pairs()))
		}
	}
}

// The loss of either region's line leaves the ring in resonance, and overloads the row.
func TestARegionThatTwoRegionsOutagesFloodListsTheWorseOfThem(t *testing.T) {
	t.Parallel()
	data := unratedThrough()
	data[1].Lines[0].EmergencyMW = 0
	r := data[0]
	addRow(r, 1, 2, 0)
	r.Buses = slices.Insert(r.Buses, 2, grid.Bus{ID: 100})
	r.Lines[len(r.Lines)-1].To, r.Lines[0].To = 100, 100
	for _, id := range []int{9000, 9001} {
		r.Lines = append(r.Lines, grid.Branch{ID: id, From: 100, To: 2, InService: true, MWPerRad: 1000})
	}
	r.Lines[0].MWPerRad, r.Lines[0].ShiftMW = -1/(0.0035*(1-1./270_000))-1000, floodingMW
	for _, r := range data {
		r.Contingencies.Branches = []int{2, 3, 4, 9000}
	}
	newTestPool().underFormat3().centrally().wantFlooded(t, 1, data)
}

// floodedByAll plays an interval in which every replica floods every region, though nothing has stalled. One branch is rated at 1 MW.
func floodedByAll(t *testing.T, data []*grid.Region, branch int, absent ...int) *interval {
	for _, r := range data {
		for i := range r.Lines {
			if r.Lines[i].ID == branch {
				r.Lines[i].EmergencyMW = 1
			}
		}
		for i := range r.Ties {
			if r.Ties[i].ID == branch {
				r.Ties[i].EmergencyMW = 1
			}
		}
	}
	p := newTestPool().underFormat3().centrally()
	for _, region := range absent {
		p.solve(t, data)
		other := data[2-region].Clone()
		other.Lines[len(other.Lines)-1].ShiftMW += 10 // since the outputs that are held were secure
		p.absent, data[2-region] = map[int]bool{region: true}, other
	}
	p.before = floodAll
	return p.playFlooded(t, data)
}

func floodAll(iv *interval) {
	disclosed := slices.ContainsFunc(iv.in, func(in model.Input) bool { return in.Report != nil && in.Report.Disclosure != nil })
	for i := range iv.in {
		iv.in[i].Flooded = disclosed
	}
}

func TestReplicasThatAllLieCannotLetGoOfAPlainPairNorHideThatOneIsOver(t *testing.T) {
	for factor, plain := range map[float64]bool{4: true, 9.995: true, 10.005: false, 11: false} {
		b := floodedByAll(t, magnifying(factor), 1).boundaries[1]
		priced := slices.ContainsFunc(b.Pairs(), func(p contingency.Pair) bool { return p.Line == 1 && p.Outage == 4 })
		listed := slices.ContainsFunc(b.Breaches, func(x contingency.Breach) bool { return x.Line == 1 && x.Outage == 4 })
		if !b.Flooded || priced != plain || listed == plain {
			t.Errorf("at a factor of %v it is flooded: %v, priced: %v, and listed with no price: %v", factor, b.Flooded, priced, listed)
		}
	}
}

func TestACentralSolveThatFloodsARegionNeedlesslyIsDoubted(t *testing.T) {
	iv := floodedByAll(t, magnifying(50), 1)
	in := slices.Clone(iv.inputs[iv.final-1])
	for i := range in {
		in[i].Flooded = false
	}
	if SolverUnder(iv.leader.rules()).Check(in, resend(t, iv.updates[iv.final-1])) == check.Follows {
		t.Error("an honest witness countersigns it")
	}
	b, slice := resend(t, iv.boundaries[1]), resend(t, &iv.updates[iv.final-1].Slices[0])
	if !b.Repeats(slice) {
		t.Error("the mark or the list is lost on the way")
	}
	if b.Flooded = false; b.Repeats(slice) {
		t.Error("a region may deny that it was flooded")
	}
	if b.Flooded, b.Breaches = true, nil; b.Repeats(slice) {
		t.Error("a region may keep its overloads to itself")
	}
}

func TestOnlyACentralSolveFloodsARegion(t *testing.T) {
	iv := newTestPool().solve(t, securedRing())
	u := resend(t, iv.updates[iv.final-1])
	u.Slices[0].Flooded = true
	if verdict := iv.witness.Check(iv.inputs[iv.final-1], u); verdict != check.Contradicts {
		t.Errorf("an ordinary round that does so %v", verdict)
	}
}

func TestDisprovingAPairThatWasLetGoConvictsNoLeader(t *testing.T) {
	iv := floodedByAll(t, magnifying(50), 1)
	var in []model.Input
	var boundaries []model.Boundary
	for _, x := range iv.in {
		in = append(in, model.Input{Region: x.Region, StandIn: iv.standIns[x.Region], Present: true})
		boundaries = append(boundaries, *iv.boundaries[x.Region])
	}
	evidence := iv.leader.Evidence(contingency.Name{Line: 1, Outage: 4})
	for _, flooded := range []bool{true, false} {
		boundaries[0].Flooded = flooded
		if flaw := check.DisproveSecure(in, iv.leader.Contingencies, boundaries, evidence); (flaw == nil) != flooded {
			t.Errorf("with flooded %v, the flaw is %v", flooded, flaw)
		}
	}
}

// lostBothWays has a magnifying ring, and the same with the loss of line 4 as a named contingency.
func lostBothWays() [][]*grid.Region {
	named := magnifying(50)
	for _, r := range named {
		r.Contingencies = grid.Contingencies{Named: []grid.NamedContingency{{Name: "four", Branches: []int{4}}}}
	}
	return [][]*grid.Region{magnifying(50), named}
}

// Each branch is over after the loss of line 4. Tie 2 joins regions 1 and 2.
func TestAuditorsHoldABranchToAMagnifiedOutageUnlessAllItsRegionsAreFlooded(t *testing.T) {
	for i, c := range []struct{ branch, spared int }{{1, 1}, {2, 1}, {2, 2}} {
		for _, data := range lostBothWays() {
			iv := floodedByAll(t, data, c.branch)
			iv.boundaries[c.spared].Flooded, iv.boundaries[c.spared].Breaches = false, nil
			wantReason(t, i, iv.checkOutages(iv.standIns), fmt.Sprintf("branch %d is", c.branch))
		}
	}
}

// eachMisstatement shows a check every false list that differs from a true one in a branch's entry.
func eachMisstatement(t *testing.T, breaches []contingency.Breach, branch int, judge func([]contingency.Breach) error) {
	t.Helper()
	at := slices.IndexFunc(breaches, func(b contingency.Breach) bool { return b.Line == branch })
	if err := judge(breaches); err != nil || at < 0 {
		t.Fatalf("the true list for branch %d is %v: %v", branch, breaches, err)
	}
	changed := func(outage int, byMW float64) []contingency.Breach {
		return slices.Replace(slices.Clone(breaches), at, at+1, contingency.Breach{Line: branch, Outage: outage, OverMW: breaches[at].OverMW + byMW})
	}
	wantReason(t, 0, judge(slices.Delete(slices.Clone(breaches), at, at+1)), "more than is listed")
	wantReason(t, 1, judge(changed(breaches[at].Outage, -0.01)), "more than is listed")
	wantReason(t, 2, judge(changed(breaches[at].Outage, 0.01)), "is not true")
}

// auditOf makes the check of one region's agent, or of its auditors. It is shown only its neighbours' borders.
func (iv *interval) auditOf(region int) error {
	return iv.auditChanged(region, func(*contingency.Brief) {})
}

// auditChanged is auditOf, for a brief that is changed on its way.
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
	view := boundaries[i].Conceding(standIns[i].View(iv.absent[region]))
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

// Line 1 and tie 2 are region 1's. Line 5 is region 2's, as is line 4, whose loss overloads them.
func TestNoAgentSealsAFloodThatIsMisstated(t *testing.T) {
	for _, c := range []struct {
		branch, lister, auditor int
		absent                  []int
	}{{1, 1, 1, nil}, {1, 1, 1, []int{1}}, {2, 1, 1, nil}, {2, 1, 2, nil}, {5, 2, 2, []int{2}}} {
		for _, data := range lostBothWays() {
			iv := floodedByAll(t, data, c.branch, c.absent...)
			eachMisstatement(t, iv.boundaries[c.lister].Breaches, c.branch, func(list []contingency.Breach) error {
				iv.boundaries[c.lister].Breaches = list
				if err := iv.auditOf(c.auditor); err != nil || c.auditor == c.lister {
					return err
				}
				if err := iv.auditOf(c.lister); err != nil && strings.Contains(err.Error(), "is not true") { // only its owner minds that a tie's is overstated
					return err
				}
				return nil
			})
		}
	}
}

func TestNoRegionAnswersAScheduleThatMisstatesAFloodAmongItsOwnLines(t *testing.T) {
	iv := floodedByAll(t, magnifying(50), 5)
	in, slice := iv.inputs[iv.final-1][1], iv.updates[iv.final-1].Slices[1]
	r, err := region.OpenCopy(in.Report.Disclosure, in.Equivalent, iv.leader.rules())
	if err != nil {
		t.Fatal(err)
	}
	eachMisstatement(t, slice.Breaches, 5, func(list []contingency.Breach) error {
		slice.Breaches = list
		return cmp.Or(r.Resurvey(iv.leader.Skeleton()), r.CheckExact(&slice, 1))
	})
}

func TestReplicasThatAllLieCannotInventAFloodOnAPlainGrid(t *testing.T) {
	iv := floodedByAll(t, withBystander(throughFlow(2, 4, 400)), 1)
	for i, x := range []contingency.Breach{{Line: 1, Outage: 4, OverMW: 1}, {Line: 2, Outage: 99, OverMW: 1}, {Line: 99, Outage: 4, OverMW: 1}} {
		iv.boundaries[1].Breaches = []contingency.Breach{x}
		wantReason(t, i, iv.auditOf(1), "is not true")
	}
}

// besideATunedRow judges an interval in which region 2 is ordinary: twenty spans in a row, each a strong line beside a weak one, and no two alike. Region 1
// tunes the ring until the loss of any weak line has a factor over 10, and stalls the solve with lines of its own. Without their ratings, all twenty are checked.
func besideATunedRow(t *testing.T, shiftMW float64, absent map[int]bool) (flooded bool) {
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
	if b := iv.boundaries[2]; len(iv.leftOut) > 0 || b.Flooded || len(b.Pairs()) == 0 {
		t.Fatalf("left out: %v; flooded: %v and %v; priced pairs: %d", iv.leftOut, iv.boundaries[1].Flooded, b.Flooded, len(b.Pairs()))
	}

	// The judge's work is the cube of the buses, so it is given the row as the one line that it amounts to.
	s, short := iv.security(judged), judged[0].Clone()
	short.Buses = append(short.Buses[:2], grid.Bus{ID: from})
	short.Lines = append(short.Lines[:1], grid.Branch{ID: from, From: 1, To: from, InService: true, MWPerRad: 1000})
	flooded = iv.boundaries[1].Flooded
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
	return flooded
}

func TestARegionThatFloodsItsOwnLinesLeavesItsNeighboursGuarded(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, absent := range []map[int]bool{nil, {2: true}} {
		if besideATunedRow(t, 1, absent) || besideATunedRow(t, 100, absent) {
			t.Errorf("with %v absent, it is flooded", absent)
		}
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
	t.Parallel()
	if newTestPool().centrally().playFlooded(t, besideATuner()).boundaries[2].Flooded {
		t.Error("region 2's lines are not held to the loss of line 4, though ordinary prices would hold them")
	}
}

// The tuner's phase shifter overloads the row whatever the outputs are, by more than can be priced.
func TestAPlainNeighbourThatOneRegionFloodsHasEveryOverloadListed(t *testing.T) {
	t.Parallel()
	data := besideATuner()
	data[0].Lines[0].MWPerRad, data[0].Lines[0].ShiftMW = -1/(0.003*(1-1./270_000)), floodingMW
	listing := newTestPool().underFormat3().centrally().playFlooded(t, data).boundaries[2].Listing()
	if err := cmp.Or(listing.Validate(), check.Caps(&listing, data[0].Penalties)); err != nil || len(listing.Sums) != len(data[1].Lines)-1 {
		t.Errorf("it lists %d overloads: %v", len(listing.Sums), err)
	}
}

// Each grid is played whole, and then with one region held.
func TestEveryPairOfATunedGridHoldsOrIsListedThoughEveryRegionIsFlooded(t *testing.T) {
	t.Parallel()
	listed := 0
	for seed := range longtest.Choose[uint64](150, 1500) {
		data := tunedGrid(seed, 1e-3, true)
		if data == nil || CheckResonance(data) != nil {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p := newTestPool().underFormat3().centrally()
			p.before = floodAll
			for _, absent := range []map[int]bool{nil, {1 + int(seed)%len(data): true}} {
				p.absent = absent
				for _, b := range p.playFlooded(t, data).boundaries {
					listed += len(b.Breaches)
				}
			}
		})
	}
	if listed < 100 {
		t.Errorf("only %d overloads were listed", listed)
	}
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
	for _, p := range []*testPool{newTestPool().underFormat3(), newTestPool()} {
		forced, usual := p.centrally().playUnjudged(t, data).boundaries[2], newTestPool().playUnjudged(t, data).boundaries[2]
		if forced.Flooded || !slices.EqualFunc(forced.Prices, usual.Prices, samePrice) {
			t.Errorf("flooded: %v, with prices of %v and not %v", forced.Flooded, forced.Prices, usual.Prices)
		}
	}
}

func TestEveryAgentSealsAFloodBesideLossesLinksAndLostUnits(t *testing.T) {
	t.Parallel()
	listed := 0
	for seed := range longtest.Choose[uint64](60, 600) {
		data := tunedGrid(seed, 1e-3, true)
		if data == nil || CheckResonance(data) != nil {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			gridtest.RandomPoints(seed, 0, addRandomLinks(data, seed, 0))
			losing(data, gridtest.RandomLosses(data, seed))
			p := newTestPool().underFormat3().centrally()
			p.before = floodAll
			for _, absent := range []map[int]bool{nil, {1 + int(seed)%len(data): true}} {
				p.absent = absent
				for _, b := range p.playUnjudged(t, data).boundaries {
					wantAbout(t, "", new(b.Listing()).Validate())
					listed += len(b.Breaches)
				}
			}
		})
	}
	if listed < 30 {
		t.Errorf("only %d overloads were listed", listed)
	}
}
