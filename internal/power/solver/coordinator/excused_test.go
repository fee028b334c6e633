package coordinator

import (
	"fmt"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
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

// concedes demands that nobody is blamed, and reports whether region 2 is excused. If so, the dispatch must count one
// of its outages as unchecked, and be the optimum with all but its pairs on flooded branches. If not, it must be the optimum with them all.
func (p *testPool) concedes(t *testing.T, outage int, data []*grid.Region) bool {
	t.Helper()
	var judged []*grid.Region
	p.judge = func(regions []*grid.Region) { judged = regions }
	iv := p.playUnjudged(t, data)
	s := iv.security(judged)
	if len(iv.leftOut) > 0 || len(s.Optional) > 0 || iv.boundaries[1].Excused {
		t.Fatalf("left out: %v; unguarded lines: %d; region 1 excused: %v", iv.leftOut, len(s.Optional), iv.boundaries[1].Excused)
	}
	if iv.boundaries[2].Excused {
		s.Singular--
		s.Conceded, s.Flooded = map[int]bool{outage: true}, iv.floodedBranches(judged)
	}
	if err := gridtest.CheckSecure(judged, iv.dispatch, s); err != nil {
		t.Error(err)
	}
	return iv.boundaries[2].Excused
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

func (p *testPool) wantAllBut(t *testing.T, outage int, data []*grid.Region) {
	t.Helper()
	if !p.concedes(t, outage, data) {
		t.Error("the solve did not stall, so this shows nothing")
	}
}

// A phase shifter forces so small a flow that the row is within its ratings, and so is not absurd.
func TestAMagnifiedOutageThatStallsTheCentralSolveIsAllThatIsConceded(t *testing.T) {
	t.Parallel()
	stalled := false
	for _, factor := range longtest.Choose([]float64{90_000}, []float64{300, 9000, 90_000}) {
		t.Run(fmt.Sprint(factor), func(t *testing.T) {
			p := newTestPool().centrally()
			for _, absent := range []map[int]bool{nil, {1: true}, {2: true}, {1: true, 2: true}} {
				data := magnifying(factor)
				data[0].Buses[1].LoadMW, data[1].Lines[0].ShiftMW = 0.001, 0.1
				data[0].Lines[0].MWPerRad -= 1000
				addRow(data[0], 1, 2, 0)
				p.absent = absent
				stalled = p.concedes(t, 4, data) || stalled
			}
		})
	}
	if !stalled {
		t.Error("no solve stalled")
	}
}

// The loop is inside region 2, and leaves its equivalent as it was. Its factor is one at which an outage counts as checked.
func TestAnOutageThatIsMagnifiedOnlyInsideItsRegionIsConcededToo(t *testing.T) {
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
	newTestPool().centrally().wantAllBut(t, 9001, data)
}

// Nothing fails here, since a factor of 20 leaves every price short enough.
func TestAMagnifiedOutageThatFloodsTheCentralSolveIsConceded(t *testing.T) {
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
	if n := iv.boundaries[2].Contingencies; n != (contingency.Count{Singular: 1}) {
		t.Errorf("region 2 counts %+v", n)
	}
}

// The loss of either region's line leaves the ring in resonance, and overloads the row.
func TestTwoRegionsAreExcusedIfOneIsNotEnough(t *testing.T) {
	t.Parallel()
	data := throughFlow(2, 4, 400)
	r := data[0]
	addRow(r, 1, 2, 0)
	r.Buses = slices.Insert(r.Buses, 2, grid.Bus{ID: 100})
	r.Lines[len(r.Lines)-1].To, r.Lines[0].To = 100, 100
	for _, id := range []int{9000, 9001} {
		r.Lines = append(r.Lines, grid.Branch{ID: id, From: 100, To: 2, InService: true, MWPerRad: 1000})
	}
	r.Lines[0].MWPerRad = -1/(0.0035*(1-1./27000)) - 1000
	for _, r := range data {
		r.Contingencies.Branches = []int{2, 3, 4, 9000}
	}
	iv := newTestPool().centrally().playUnjudged(t, data)
	for _, b := range iv.boundaries {
		if b.Contingencies != (contingency.Count{Checked: 1, Singular: 1}) {
			t.Errorf("region %d counts %+v", b.Region, b.Contingencies)
		}
	}
}

// excusedByAll plays an interval in which every replica excuses and floods every region, though nothing has stalled.
func excusedByAll(t *testing.T, factor float64) *interval { return excusedOn(t, magnifying(factor), 1) }

// excusedOn does so with a rating of 1 MW on line 1, or else on a tie.
func excusedOn(t *testing.T, data []*grid.Region, branch int) *interval {
	p := newTestPool().centrally()
	p.before = func(iv *interval) {
		for i := range iv.in {
			iv.in[i].Excused = iv.in[i].Report.Disclosure != nil
			iv.in[i].Flooded = iv.in[i].Excused
		}
	}
	if branch == 1 {
		data[0].Lines[0].EmergencyMW = 1
	}
	for _, r := range data {
		for i := range r.Ties {
			if r.Ties[i].ID == branch {
				r.Ties[i].EmergencyMW = 1
			}
		}
	}
	return p.playUnjudged(t, data)
}

func TestReplicasThatAllLieCannotExcuseAPlainOutageNorHideThatOneIsUnchecked(t *testing.T) {
	for factor, want := range map[float64]contingency.Count{4: {Checked: 2}, 11: {Checked: 1, Singular: 1}} {
		b := excusedByAll(t, factor).boundaries[2]
		priced := slices.ContainsFunc(b.Pairs(), func(p contingency.Pair) bool { return p.Outage == 4 })
		if !b.Excused || b.Contingencies != want || priced != (want.Singular == 0) {
			t.Errorf("at a factor of %v it counts %+v, with excused %v and priced %v", factor, b.Contingencies, b.Excused, priced)
		}
	}
}

func TestACentralSolveThatExcusesARegionNeedlesslyIsDoubted(t *testing.T) {
	iv := excusedByAll(t, 50)
	in := slices.Clone(iv.inputs[iv.final-1])
	for i := range in {
		in[i].Excused, in[i].Flooded = false, false
	}
	if SolverUnder(iv.leader.rules()).Check(in, resend(t, iv.updates[iv.final-1])) == check.Follows {
		t.Error("an honest witness countersigns it")
	}
	b := resend(t, iv.boundaries[2])
	if !b.Repeats(&iv.updates[iv.final-1].Slices[1]) {
		t.Error("the boundary has lost its mark on the way")
	}
	if b.Excused = false; b.Repeats(&iv.updates[iv.final-1].Slices[1]) {
		t.Error("a region may deny that it was excused")
	}
	if b.Excused, b.Flooded = true, false; b.Repeats(&iv.updates[iv.final-1].Slices[1]) {
		t.Error("a region may deny that it was flooded")
	}
}

func TestOnlyACentralSolveExcusesARegion(t *testing.T) {
	iv := newTestPool().solve(t, securedRing())
	u := resend(t, iv.updates[iv.final-1])
	for _, excused := range []bool{true, false} {
		u.Slices[0].Excused, u.Slices[0].Flooded = excused, !excused
		if verdict := iv.witness.Check(iv.inputs[iv.final-1], u); verdict != check.Contradicts {
			t.Errorf("an ordinary round that does so %v", verdict)
		}
	}
}

func TestDisprovingAnExcusedOutageConvictsNoLeader(t *testing.T) {
	iv := excusedByAll(t, 50)
	var in []model.Input
	var boundaries []model.Boundary
	for _, x := range iv.in {
		in = append(in, model.Input{Region: x.Region, StandIn: iv.standIns[x.Region], Present: true})
		boundaries = append(boundaries, *iv.boundaries[x.Region])
	}
	evidence := iv.leader.Evidence(contingency.Name{Line: 1, Outage: 4})
	for _, marks := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		excused, flooded := marks[0], marks[1]
		boundaries[1].Excused, boundaries[0].Flooded = excused, flooded
		if flaw := check.DisproveSecure(in, iv.leader.Contingencies, boundaries, evidence); (flaw == nil) != (excused && flooded) {
			t.Errorf("with excused %v and flooded %v, the flaw is %v", excused, flooded, flaw)
		}
	}
}

// Each branch is over after the loss of line 4, whether that is listed or named. Tie 2 joins regions 1 and 2.
func TestAuditorsHoldABranchToAConcededOutageUnlessAllItsRegionsAreFlooded(t *testing.T) {
	for i, c := range []struct{ branch, spared int }{{1, 1}, {2, 1}, {2, 2}} {
		named := magnifying(50)
		for _, r := range named {
			r.Contingencies = grid.Contingencies{Named: []grid.NamedContingency{{Name: "four", Branches: []int{4}}}}
		}
		for _, data := range [][]*grid.Region{magnifying(50), named} {
			iv := excusedOn(t, data, c.branch)
			if n := iv.boundaries[2].Listing().Count; n.Singular != 1 {
				t.Errorf("region 2 counts %+v", n)
			}
			iv.boundaries[c.spared].Flooded = false
			wantReason(t, i, iv.checkOutages(iv.standIns), fmt.Sprintf("branch %d is", c.branch))
		}
	}
}

func TestAuditorsRefuseToConcedeAnOutageThatItsRegionCountsAsChecked(t *testing.T) {
	iv := excusedByAll(t, 50)
	var standIns []*model.StandIn
	var boundaries []model.Boundary
	for _, in := range iv.in {
		standIns, boundaries = append(standIns, iv.standIns[in.Region]), append(boundaries, *iv.boundaries[in.Region])
	}
	_, briefs, err := iv.leader.Briefs(0, standIns, nil, boundaries, nil)
	if err != nil {
		t.Fatal(err)
	}
	unexcused, err := check.PatchOf(standIns[1], iv.leader.Skeleton(), iv.leader.Contingencies, false)
	if err == nil {
		_, err = check.OpenBrief(unexcused, standIns[1], &boundaries[1], iv.boundaries, false, briefs[1])
	}
	wantReason(t, 0, err, "whether the loss of branch 4 is conceded")
}

// besideATunedRow judges an interval in which region 2 is ordinary: twenty spans in a row, each a strong line beside a weak one, and no two alike. Region 1
// tunes the ring until the loss of any weak line has a factor over 10, and stalls the solve with lines of its own. Without their ratings, all twenty are checked.
func besideATunedRow(t *testing.T, absent map[int]bool) {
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
	liar.Lines[0].From, liar.Lines[0].MWPerRad, liar.Lines[0].ShiftMW = 1000+heldPairs, -1/((radPerMW+0.001)*(1-1./900)), 1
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
	if b := iv.boundaries[2]; len(iv.leftOut) > 0 || b.Flooded || !iv.boundaries[1].Flooded || len(b.Pairs()) == 0 {
		t.Fatalf("left out: %v; flooded: %v and %v; priced pairs: %d", iv.leftOut, iv.boundaries[1].Flooded, b.Flooded, len(b.Pairs()))
	}

	// The judge's work is the cube of the buses, so it is given the row as the one line that it amounts to.
	s, short := iv.security(judged), judged[0].Clone()
	short.Buses = append(short.Buses[:2], grid.Bus{ID: from})
	short.Lines = append(short.Lines[:1], grid.Branch{ID: from, From: 1, To: from, InService: true, MWPerRad: 1000})
	s.Singular, s.Conceded, s.Flooded = s.Singular-spans, map[int]bool{}, map[int]bool{from: true}
	for _, id := range outages {
		s.Conceded[id] = true
	}
	if err := gridtest.CheckSecure([]*grid.Region{short, judged[1], judged[2]}, iv.dispatch, s); err != nil {
		t.Error(err)
	}
}

func TestARegionThatFloodsItsOwnLinesLeavesItsNeighboursGuarded(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	besideATunedRow(t, nil)
	besideATunedRow(t, map[int]bool{2: true})
}

// Region 2 has no capacitor, but a row of lines on the ring. Region 1 magnifies the loss of line 4 until that row's prices cannot be published.
func TestOneRegionCannotHaveAPlainNeighboursLinesFlooded(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `region 2's lines are not held`) {
		return
	}
	data := throughFlow(2, 4, 400)
	data[1].Lines = data[1].Lines[:1]
	addRow(data[1], 3, 4, 0)
	if iv := newTestPool().centrally().playUnjudged(t, resonating(data)); iv.boundaries[2].Flooded {
		t.Error("region 2's lines are not held to any conceded outage, and nothing lists what is over")
	}
}
