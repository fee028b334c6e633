package coordinator

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// A sketch is a small grid. Its buses, generators and branches are numbered from 1, in the order given.
type sketch struct {
	regions  []int     // by bus
	loadsMW  []float64 // likewise
	gens     []grid.Gen
	branches []grid.CaseBranch
}

func sketchedLine(from, to int, reactancePU, limitMW float64) grid.CaseBranch {
	return grid.CaseBranch{From: from, To: to, InService: true, ReactancePU: reactancePU, LimitMW: limitMW}
}

func (s sketch) split() []*grid.Region {
	c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{}
	for i, region := range s.regions {
		c.Buses, regionOf[1+i] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: 1 + i, LoadMW: s.loadsMW[i]}}), region
	}
	for i, g := range s.gens {
		g.ID, g.InService, g.MaxMW = 1+i, true, 400
		c.Gens = append(c.Gens, g)
	}
	for i, b := range s.branches {
		b.ID = 1 + i
		c.Branches = append(c.Branches, b)
	}
	return priced(c.Split(regionOf))
}

// wantNeighbourKept has region 1, which is ordinary and has bus 1, fall silent. Region 2's first bus is bus 2, which lies
// on a loop of its own that magnifies 1,500 times. Region 1's ties end at a bus of the caller's choice.
func wantNeighbourKept(t *testing.T, border int) {
	s := sketch{regions: []int{1, 2, 2, 3, 4, 1}, loadsMW: []float64{50, 0, 50, 50, 50, 0},
		gens: []grid.Gen{{Bus: 1, C1: 20, C2: 0.02}, {Bus: 2, C1: 10, C2: 0.02}, {Bus: 3, C1: 22, C2: 0.02}, {Bus: 4, C1: 23, C2: 0.02}, {Bus: 5, C1: 24, C2: 0.02}},
		branches: []grid.CaseBranch{sketchedLine(2, 3, 0.1, 200), sketchedLine(2, 3, -0.1*1500/1499, 0), sketchedLine(1, 6, 0.1, 0),
			sketchedLine(border, 3, 0.1, 0), sketchedLine(3, 4, 0.1, 0), sketchedLine(4, 5, 0.1, 0), sketchedLine(5, border, 0.1, 0)}}
	p := newTestPool()
	p.solve(t, s.split())
	p.absent = map[int]bool{1: true}
	p.solve(t, s.split())
}

func TestARegionThatHasTheFirstBusCannotHaveAnotherLeftOutByStayingAway(t *testing.T) {
	wantNeighbourKept(t, 1)
}

// Bus 1 is now inside region 1, and a stand-in shows only the boundary.
func TestARegionWithTheFirstBusInsideItCannotHaveAnotherLeftOutByStayingAway(t *testing.T) {
	wantNeighbourKept(t, 6)
}

// Buses 5 to 7 are region 1's, and each feeds one of region 2's as an island. While region 1 is held, region 2 joins the three.
func TestIslandsThatOnlyAHeldRegionFeedsAreNotShortOnceTheyAreJoined(t *testing.T) { joinPockets(t, 3) }

func TestADozenIslandsThatOnlyAHeldRegionFeedsAreNotShortOnceTheyAreJoined(t *testing.T) {
	joinPockets(t, 12)
}

// Region 4 was absent when region 1 was last dispatched, so each island was left 25 W short, and the two together are allowed only a little less than that sum.
func TestTwoIslandsLeftDuringAnotherAbsenceAreNotShortOnceTheyAreJoined(t *testing.T) {
	joinPockets(t, 2, 4)
}

// joinPockets first has some other regions absent by turns, for an interval each.
func joinPockets(t *testing.T, count int, absentBefore ...int) {
	s := sketch{regions: slices.Concat([]int{1, 2, 3, 4}, slices.Repeat([]int{1}, count), slices.Repeat([]int{2}, count)),
		loadsMW: slices.Concat([]float64{50, 50, 50, 50}, slices.Repeat([]float64{10}, count), slices.Repeat([]float64{20}, count))}
	for bus := 1; bus <= 4+count; bus++ {
		s.gens = append(s.gens, grid.Gen{Bus: bus, C1: float64(20 + bus), C2: 0.02})
		if bus <= 4 {
			s.branches = append(s.branches, sketchedLine(bus, bus%4+1, 0.1, 0))
		} else {
			s.branches = append(s.branches, sketchedLine(bus, bus+count, 0.1, 0))
		}
	}
	for bus := 5 + count; bus < 4+2*count; bus++ {
		s.branches = append(s.branches, sketchedLine(bus, bus+1, 0.1, 0))
	}
	p := newTestPool()
	for _, absent := range slices.Concat([]int{0}, absentBefore, []int{1}) {
		if absent != 0 {
			p.absent = map[int]bool{absent: true}
		}
		for i := 4 + count; i < len(s.branches); i++ {
			s.branches[i].InService = absent == 1
		}
		o := p.solve(t, s.split()).results[2].Outputs
		for _, v := range o.Shortages {
			t.Errorf("bus %d is short by %v MW, at a price of $5,000", v.Bus, v.MW)
		}
		if pocket := o.Prices[1]; len(o.Shortages) == 0 && pocket.LMP > 4999 {
			t.Errorf("bus %d has the shortage price, for less than a watt", pocket.Bus)
		}
	}
}

// Bus 1 is between a line and its capacitor, so 1 MW there reaches the boundary as 90 MW each way. Tie 3 carries 90 times that.
func TestACapacitorThatMagnifiesInTwoStagesOverloadsNoTie(t *testing.T) {
	const share = 1.0 / 90
	data := sketch{regions: []int{1, 1, 1, 2, 3}, loadsMW: []float64{0, 100, 100, 0, 0},
		gens: []grid.Gen{{Bus: 2, C1: 20}, {Bus: 3, C1: 30}, {Bus: 5, C1: 90}},
		branches: []grid.CaseBranch{sketchedLine(2, 1, 1, 0), sketchedLine(1, 3, -1-share, 0),
			sketchedLine(2, 4, share*(1+share)/2, 200), sketchedLine(4, 3, share*(1+share)/2, 0), sketchedLine(4, 5, 0.1, 0)}}.split()
	iv, err := newTestPool().play(data)
	if iv.results == nil {
		t.Fatal(err)
	}
	if mw := unlistedMW(t, data, iv, nil); mw > 0.01 {
		t.Errorf("a tie is %.3f MW over", mw)
	}
}
