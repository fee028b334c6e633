package contingency_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// A lattice is a grid that is wide enough for the bounds to rule most contingencies out. It has spurs, some of which cross
// a border, and by its seed capacitors and closed breakers. Its flows are arbitrary, since no bound rests on their balance.
type lattice struct {
	*rand.Rand
	grid.Case
	regionOf     map[int]int
	under        grid.Contingencies
	ratesMW      map[int]float64 // by branch
	flowsMW      map[int]float64 // local ones, likewise
	keepsRatings bool
	tight        bool // every branch is just over after its worst contingency
	sided        bool // every region has sides, however few its ports
	known        map[int]*studied
	readers      [regionCount]contingency.Reader
	// These count the bytes of the dockets, whole and as they are sent.
	wholeBytes, sentBytes int
}

// A studied region is kept until its lines change, as a party keeps it.
type studied struct {
	*interior.Network
	inside *contingency.Inside
}

const latticeSide, blockSide, regionCount = 15, 3, 25

func newLattice(seed uint64) *lattice {
	return newLatticeOf(seed, latticeSide, latticeSide, func(row, column int) int {
		return 1 + row/blockSide*(latticeSide/blockSide) + column/blockSide
	})
}

func newLatticeOf(seed uint64, rows, columns int, regionAt func(row, column int) int) *lattice {
	g := &lattice{Rand: rand.New(rand.NewPCG(seed, 67)), regionOf: map[int]int{}, known: map[int]*studied{}}
	g.BaseMVA, g.ratesMW, g.flowsMW = 100, map[int]float64{}, map[int]float64{}
	for at := range rows * columns {
		row, column := at/columns, at%columns
		bus := g.addBus(regionAt(row, column))
		if column > 0 {
			g.join(seed, bus-1, bus)
		}
		if row > 0 && (column == 0 || g.IntN(3) > 0) {
			g.join(seed, bus-columns, bus)
		}
	}
	for i := 0; seed&2 != 0 && i < 25; i++ {
		g.detail(1 + g.IntN(rows*columns))
	}
	for range 90 {
		at := 1 + g.IntN(len(g.Buses))
		region := g.regionOf[at]
		if g.IntN(5) == 0 {
			region = g.regionOf[max(1, at-blockSide)]
		}
		g.join(seed, at, g.addBus(region))
	}
	for id := 1; id <= 70; id++ {
		unit := grid.Gen{ID: id, Bus: 1 + g.IntN(len(g.Buses)), InService: true, MaxMW: math.Pow(10, 3*g.Float64())}
		g.Gens = append(g.Gens, unit)
	}
	g.under.Named = g.drawContingencies()
	return g
}

func (g *lattice) addBus(region int) (id int) {
	id = len(g.Buses) + 1
	g.Buses, g.regionOf[id] = append(g.Buses, grid.CaseBus{Bus: grid.Bus{ID: id, LoadMW: float64(g.IntN(3))}}), region
	return id
}

func (g *lattice) join(seed uint64, from, to int) {
	reactance := math.Pow(10, -2.5+2*g.Float64())
	switch kind := g.IntN(60); {
	case kind == 0 && seed&1 != 0:
		reactance *= -0.1
	case kind == 1 && seed&2 != 0:
		reactance = 1e-12
	}
	line := grid.CaseBranch{ID: len(g.Branches) + 1, From: from, To: to, InService: true, ReactancePU: reactance}
	g.Branches = append(g.Branches, line)
}

// detail gives each line at a bus a node of its own, in a ring of closed breakers.
func (g *lattice) detail(bus int) {
	last, reactance := bus, []float64{0, 1e-9, 1e-13}[g.IntN(3)]
	closeBreaker := func(to int) {
		breaker := grid.CaseBranch{ID: len(g.Branches) + 1, From: last, To: to, InService: true, ReactancePU: reactance}
		g.Branches, last = append(g.Branches, breaker), to
	}
	for i := range g.Branches {
		if g.Branches[i].To == bus || g.Branches[i].From == bus && g.IntN(2) == 0 {
			node := g.addBus(g.regionOf[bus])
			if g.Branches[i].To == bus {
				g.Branches[i].To = node
			} else {
				g.Branches[i].From = node
			}
			closeBreaker(node)
		}
	}
	if last != bus {
		closeBreaker(bus)
	}
}

func (g *lattice) drawContingencies() (list []grid.NamedContingency) {
	for i := range 150 {
		var named grid.NamedContingency
		if i%3 == 0 {
			named.Gens = slices.Compact([]int{1 + g.IntN(len(g.Gens)), 1 + g.IntN(len(g.Gens))}[:1+i%15/12])
		}
		bus := g.Branches[g.IntN(len(g.Branches))].From
		for _, b := range g.Branches {
			meets := (b.From == bus || b.To == bus) && g.IntN(3) > 0
			if (meets || g.IntN(4000) == 0) && (i%3 != 0 || i%12 == 0) {
				named.Branches = append(named.Branches, b.ID)
			}
		}
		if len(named.Members()) > 0 {
			list = append(list, named)
		}
	}
	return list
}

// switchSome opens and closes a few branches, which parts islands and joins them, and moves some units.
func (g *lattice) switchSome(count int) {
	for range count {
		b := &g.Branches[g.IntN(len(g.Branches))]
		b.InService = !b.InService
		if back := &g.Branches[g.IntN(len(g.Branches))]; back != b {
			back.InService = true
		}
	}
	unit := &g.Gens[g.IntN(len(g.Gens))]
	unit.InService, unit.MaxMW = g.IntN(4) > 0, math.Pow(10, 3*g.Float64())
}

// A snapshot is what the regions have signed, by index.
type snapshot struct {
	equivalents []contingency.Equivalent
	views       []contingency.View
	angles      []sparse.Vector
	localMW     [][]float64
}

func (g *lattice) flowMW(line int) float64 {
	if _, drawn := g.flowsMW[line]; !drawn || g.IntN(20) == 0 {
		g.flowsMW[line] = 30 * g.NormFloat64()
		if grid.IsLead(line) { // a few take power
			g.flowsMW[line] = g.Gens[grid.GenOfLead(line)-1].MaxMW * (g.Float64() - 0.1) / 3
		}
	}
	return g.flowsMW[line]
}

func (g *lattice) snapshot(t *testing.T) (s snapshot) {
	for _, r := range g.Split(g.regionOf) {
		r.Contingencies = g.under
		gridtest.AddLeads(r, g.under)
		n, err := interior.New(r)
		if err != nil {
			t.Fatal(err)
		}
		e := n.Equivalent.ForScreening()
		for i := range e.Ties { // a tie's flow is its shift, since the angles are all zero
			e.Ties[i].ShiftMW = float64(e.Ties[i].ID*37%101 - 50)
		}
		if last := g.known[r.ID]; last == nil || !slices.Equal(last.Lines, n.Lines) || !last.Equivalent.ForScreening().Equal(e) {
			g.known[r.ID] = &studied{n, contingency.NewInside(e, n.Lines, g.under, n)}
		}
		in, rateMW := g.known[r.ID].inside, func(id int) float64 { return g.ratesMW[id] }
		v := contingency.View{Sheet: in.Sheet, TieRateMW: rateMW, LineRateMW: rateMW}
		v.Network, v.FixedMW = func(grid.Contingencies) *contingency.Inside { return in }, func(id int) float64 { return g.flowsMW[id] }
		v.Idle, v.Capacities, v.RatesMW = interior.Idle(r, n), interior.Capacities(r, n), make([]float64, len(in.Sheet))
		for _, l := range n.Lines {
			g.flowMW(l.ID)
		}
		for _, l := range in.Sheet {
			v.LocalMW = append(v.LocalMW, g.flowsMW[l.Branch])
		}
		s.equivalents, s.views, s.localMW = append(s.equivalents, e), append(s.views, v), append(s.localMW, v.LocalMW)
		s.angles = append(s.angles, sparse.Plain(make([]float64, len(e.Buses))))
	}
	return s
}

var noGive = contingency.Give{OverMW: func(int) float64 { return 0 }, RelaxationMW: func(int, int, float64) float64 { return 0 }}

func (s snapshot) flowIn(t *testing.T, c *contingency.Screener, under grid.Contingencies) *contingency.Flow {
	if err := c.Use(s.equivalents, s.views, under); err != nil {
		t.Fatal(err)
	}
	return c.Flow(s.angles, s.localMW, noGive)
}

// rate leaves most branches far from their worst flows, and some a little over or under. It returns those flows.
func (g *lattice) rate(s snapshot, f *contingency.Flow) (worstMW map[int]float64) {
	worstMW, nowMW := map[int]float64{}, map[int]float64{}
	f.EachNamedPair(func(_ int, pair contingency.Name, beforeMW, afterMW float64) {
		worstMW[pair.Line], nowMW[pair.Line] = max(worstMW[pair.Line], math.Abs(afterMW)), math.Abs(beforeMW)
	})
	for i := 0; !g.keepsRatings && i < len(g.Branches); i++ {
		b := g.Branches[i]
		room := 1 + 2*g.Float64()
		if g.IntN(12) == 0 {
			room = math.Pow(g.Float64(), 2)
		}
		if g.tight {
			room = 0.99
		}
		g.ratesMW[b.ID] = max(nowMW[b.ID]+room*(worstMW[b.ID]-nowMW[b.ID]), 1e-3)
	}
	for _, v := range s.views {
		for i, l := range v.Sheet {
			v.RatesMW[i] = g.ratesMW[l.Branch]
		}
	}
	return worstMW
}

// checkFindings sees that a screening gives each branch that is over its rating its worst pair.
func (g *lattice) checkFindings(found []contingency.Finding, worstMW map[int]float64) (over int, _ error) {
	foundMW := map[int]float64{}
	for _, f := range found {
		foundMW[f.Line] = max(foundMW[f.Line], f.BreachMW)
	}
	for line, rateMW := range g.ratesMW {
		wantMW := max(worstMW[line]-rateMW, 0)
		if math.Abs(foundMW[line]-wantMW) > 1e-8*(1+wantMW) {
			return 0, fmt.Errorf("branch %d is found %g MW over, but is %g", line, foundMW[line], wantMW)
		}
		if wantMW > 0 {
			over++
		}
	}
	return over, nil
}

// deliver returns each brief as its reader restores it.
func (g *lattice) deliver(briefs []*contingency.Brief) (arrived []*contingency.Brief, _ error) {
	for i, b := range briefs {
		memory := g.readers[i].Recall()
		b.Abridge(memory.Known)
		restored := memory.Restore(pooltest.Copy(b.AsSent()))
		if !wire.Equal(restored, b) {
			return nil, fmt.Errorf("region %d restores its brief as another", i+1)
		}
		memory.Opened(restored)
		g.wholeBytes, g.sentBytes = g.wholeBytes+wire.Measure(b.Docket).Bytes, g.sentBytes+wire.Measure(b.AsSent().Docket).Bytes
		arrived = append(arrived, restored)
	}
	return arrived, nil
}

func (s snapshot) standing(c *contingency.Screener, i int) contingency.Standing {
	angles := func(region int) sparse.Vector { return s.angles[region-1] }
	return contingency.Standing{View: s.views[i], Angles: angles, BackAngles: angles, Give: noGive, Named: c.CountNamed(i)}
}

// audit returns the pairs that each region looks at, by index, and how many contingencies they are shown in all.
func (s snapshot) audit(c *contingency.Screener, patch func(i int) *contingency.Patch, briefs []*contingency.Brief) (
	seen []map[contingency.Name]float64, shown int, _ error) {
	for i, b := range briefs {
		a, err := patch(i).Open(s.standing(c, i), b)
		if err != nil {
			return nil, 0, err
		}
		pairs, err := a.NamedPairsSeen()
		if err != nil {
			return nil, 0, err
		}
		seen, shown = append(seen, pairs), shown+a.NamedShown()
	}
	return seen, shown, nil
}

type committed struct{ *contingency.Docket }

func (d committed) Code(c *wire.Coder) { d.CodeCommitted(c) }

// One replica keeps all that it can from switching to switching, and another starts afresh each time.
func TestNoBoundHidesANamedPairWhateverAReplicaHasKept(t *testing.T) {
	for seed := range longtest.Choose[uint64](4, 16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g, kept, over, shown, all := newLattice(seed), new(contingency.Screener), 0, 0, 0
			for step := range longtest.Choose(5, 40) {
				g.switchSome(step % 4)
				o, s, err := g.play(t, kept)
				if err != nil {
					t.Fatalf("step %d: %v", step, err)
				}
				over, shown, all = over+o, shown+s, all+len(g.known)*len(g.under.Named)
			}
			if over < 50 || shown > all/2 {
				t.Errorf("only %d branches were over, or the regions were shown %d contingencies of %d", over, shown, all)
			}
			if g.sentBytes >= g.wholeBytes {
				t.Error("no reader was spared a part that it held")
			}
		})
	}
}

// play returns how many branches are over their ratings, and how many contingencies the regions are shown.
func (g *lattice) play(t *testing.T, kept *contingency.Screener) (over, shown int, err error) {
	s := g.snapshot(t)
	truth := s.flowIn(t, new(contingency.Screener), g.under)
	worstMW := g.rate(s, truth)
	var dockets [][]byte
	for _, c := range []*contingency.Screener{kept, new(contingency.Screener)} {
		f := s.flowIn(t, c, g.under)
		if g.sided {
			c.Skeleton().GiveSides()
		}
		if over, err = g.checkFindings(f.Screen(), worstMW); err != nil {
			return 0, 0, err
		}
		briefs, err := f.Briefs(f.Grades(), make([][]contingency.Priced, len(s.views)))
		if err != nil {
			return 0, 0, err
		}
		dockets = append(dockets, wire.Encode(committed{briefs[0].Docket}))
		seenByReplica, _, err := s.audit(c, c.Patch, briefs)
		if err != nil {
			return 0, 0, err
		}
		briefs, err = g.deliver(briefs)
		if err != nil {
			return 0, 0, err
		}
		var seen []map[contingency.Name]float64
		asAgent := func(i int) *contingency.Patch {
			p := c.Skeleton().Patch(i, &s.views[i], g.under)
			if c == kept { // with other buses idle than there will be
				p.Rehearse(&contingency.View{Network: s.views[i].Network})
			}
			return p
		}
		if seen, shown, err = s.audit(c, asAgent, briefs); err != nil {
			return 0, 0, err
		}
		truth.EachNamedPair(func(i int, pair contingency.Name, beforeMW, afterMW float64) {
			if afterMW == beforeMW && g.keepsRatings { // the line may be over as it is, and then any one such pair stands for all
				return
			}
			const signedMW = 4e-4 // by which a pair that is not shown may be over
			rateMW := g.ratesMW[pair.Line]
			for _, seenMW := range []float64{seen[i][pair], seenByReplica[i][pair]} {
				if rateMW > 0 && math.Abs(afterMW) > rateMW+signedMW && math.Abs(seenMW-afterMW) > 1e-6 {
					err = fmt.Errorf("region %d sees %+v at %g MW, but it carries %g of %g", i+1, pair, seenMW, afterMW, rateMW)
				}
			}
		})
		if err != nil {
			return 0, 0, err
		}
	}
	if !bytes.Equal(dockets[0], dockets[1]) {
		return 0, 0, errors.New("the two replicas commit to different dockets")
	}
	return over, shown, nil
}

func TestATameTripHasTheFactorsThatFinePartsGive(t *testing.T) {
	t.Parallel()
	var errs []float64
	lifted := 0
	for seed := range longtest.Choose[uint64](6, 60) {
		g, c := newLattice(4*seed+2+seed%2), new(contingency.Screener)
		g.switchSome(int(seed % 20))
		g.snapshot(t).flowIn(t, c, g.under)
		some, count := c.TameErrors()
		errs, lifted = append(errs, some...), lifted+count
	}
	if len(errs) < 30 || lifted < 10 || !(slices.Max(errs) <= 2e-10) { // a factor of 1e-10 counts as zero
		t.Errorf("the factors of %d trips, of which %d have lifts, are off by up to %g", len(errs), lifted, slices.Max(errs))
	}
}

// The ratings stay, so that most of a replica's looks are spared.
func TestNoSightingHidesANamedPairAsTheFlowsDrift(t *testing.T) {
	for seed := range longtest.Choose[uint64](2, 8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g, kept := newLattice(3*seed), new(contingency.Screener)
			for step := range longtest.Choose(4, 12) {
				g.keepsRatings = step > 0
				if _, _, err := g.play(t, kept); err != nil {
					t.Fatalf("step %d: %v", step, err)
				}
			}
		})
	}
}

func TestEveryBranchFindsItsWorstPairBesideASplitKnot(t *testing.T) {
	t.Parallel()
	for seed := range longtest.Choose[uint64](1, 8) {
		g := newLattice(4*seed + 2)
		g.tight, g.under.Named = true, nil
		for _, b := range g.Branches { // both breakers at a node of a ring, and with some a unit
			both := grid.NamedContingency{Branches: []int{b.ID - 1, b.ID}}
			if b.ID%3 == 0 {
				both.Gens = []int{1 + b.ID%len(g.Gens)}
			}
			if b.ID > 1 && max(b.ReactancePU, g.Branches[b.ID-2].ReactancePU) < 1e-8 {
				g.under.Named = append(g.under.Named, both)
			}
		}
		if _, _, err := g.play(t, new(contingency.Screener)); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// No branch has a rating, so the bounds rule out all else.
func TestARegionMustBeShownWhatSplitsAKnotAtTheEndOfItsTie(t *testing.T) {
	t.Parallel()
	g, c, lies := newLattice(2), new(contingency.Screener), 0
	s := g.snapshot(t)
	f := s.flowIn(t, c, g.under)
	briefs, err := f.Briefs(f.Grades(), make([][]contingency.Priced, len(s.views)))
	if err != nil {
		t.Fatal(err)
	}
	for i, b := range briefs {
		told := pooltest.Copy(b)
		if !told.WithholdSplitting() {
			continue
		}
		lies++
		_, err := c.Skeleton().Patch(i, &s.views[i], g.under).Open(s.standing(c, i), told)
		if err == nil || !strings.Contains(err.Error(), "that matter here are not shown") {
			t.Errorf("region %d: %v", i+1, err)
		}
	}
	if lies == 0 {
		t.Error("no region was shown two")
	}
}

// After a switching, a reader that has had a preview is sent no shape of what it was shown before.
func TestAPreviewSparesAReaderThePartsOfARegionThatHasSwitched(t *testing.T) {
	t.Parallel()
	g, c := newLattice(2), new(contingency.Screener)
	briefs := func(s snapshot) []*contingency.Brief {
		f := s.flowIn(t, c, g.under)
		briefs, err := f.Briefs(f.Grades(), make([][]contingency.Priced, len(s.views)))
		if err != nil {
			t.Fatal(err)
		}
		return briefs
	}
	s := g.snapshot(t)
	g.rate(s, s.flowIn(t, c, g.under))
	before := briefs(s)
	for i := range g.Branches {
		g.Branches[i].ReactancePU *= 1 + 1e-3*g.Float64()
	}
	s = g.snapshot(t)
	g.keepsRatings = true
	g.rate(s, s.flowIn(t, c, g.under))
	var sentBytes [2]int
	for previewed := range sentBytes {
		g.readers = [regionCount]contingency.Reader{}
		if _, err := g.deliver(before); err != nil {
			t.Fatal(err)
		}
		for i, b := range before {
			g.readers[i].Keep()
			if preview := contingency.NewPreviewer(s.equivalents, s.views, g.under).Preview(b.Outline()); previewed == 1 && preview != nil {
				g.readers[i].Expect(pooltest.Copy(preview))
			}
		}
		g.sentBytes = 0
		if _, err := g.deliver(briefs(s)); err != nil {
			t.Fatal(err)
		}
		sentBytes[previewed] = g.sentBytes
	}
	if 10*sentBytes[1] > 7*sentBytes[0] {
		t.Errorf("the dockets take %d bytes without previews, and %d with them", sentBytes[0], sentBytes[1])
	}
}
