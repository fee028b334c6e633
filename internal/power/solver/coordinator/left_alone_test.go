package coordinator

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
)

// A feeder hangs a town on a magnifyingRing by branch 10, which the loss of line 2 leaves alone until a loop is closed.
type feeder struct {
	bus, town, via int // the bus that it hangs on, the town's region, and the region that the loop passes through
	reverse        bool
}

// ring has a loop that leads back to the next bus, by ties 11 and 12.
func (f feeder) ring(interval int, mwPerRad float64, closed bool) []*grid.Region {
	data, regionOf := magnifyingRing(interval, nil), map[int]int{9: f.town, 10: f.via}
	for bus := 1; bus <= 8; bus++ {
		regionOf[bus] = (bus + 1) / 2
	}
	data[f.town-1].Buses = append(data[f.town-1].Buses, grid.Bus{ID: 9, LoadMW: 50})
	data[f.via-1].Buses = append(data[f.via-1].Buses, grid.Bus{ID: 10})
	join := func(b grid.Branch) {
		from, to := data[regionOf[b.From]-1], data[regionOf[b.To]-1]
		if from == to {
			from.Lines = append(from.Lines, b)
		} else {
			from.Ties, to.Ties = append(from.Ties, grid.Tie{Branch: b, Neighbour: to.ID}), append(to.Ties, grid.Tie{Branch: b, Neighbour: from.ID})
		}
	}
	b := grid.Branch{ID: 10, From: f.bus, To: 9, InService: true, MWPerRad: 1000, EmergencyMW: 20}
	if f.reverse {
		b.From, b.To = b.To, b.From
	}
	join(b)
	for i, bus := range []int{f.bus + 1, 9} {
		join(grid.Branch{ID: 11 + i, From: bus, To: 10, InService: true, MWPerRad: mwPerRad})
		ties := data[f.via-1].Ties // the far end opens them, since the feeder's region may be absent
		ties[len(ties)-1].InService = closed
	}
	return data
}

// solve plays an interval of the ring. The independent check reads only one end of a tie, so it is shown both ends alike.
func (f feeder) solve(t *testing.T, p *testPool, number int, mwPerRad float64, closed bool) *interval {
	t.Helper()
	p.judge = func(data []*grid.Region) {
		for _, r := range data {
			for i := range r.Ties {
				r.Ties[i].InService = closed || r.Ties[i].ID <= 10
			}
		}
	}
	return p.solve(t, f.ring(number, mwPerRad, closed))
}

// The feeder is a neighbour's line, a tie, a line of the absent region, or one of a second absent region. The loop
// closes after an interval of absence, opens and closes again, and gives the outage a small factor or a large one.
func TestAPricedPairThatGainsAFactorIsKeptWhoeverOwnsItsBranch(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, c := range []struct {
		feeder
		absent map[int]bool
	}{
		{feeder{1, 1, 3, false}, map[int]bool{2: true}},
		{feeder{1, 1, 3, true}, map[int]bool{2: true}},
		{feeder{1, 4, 3, false}, map[int]bool{2: true}},
		{feeder{1, 2, 3, true}, map[int]bool{2: true}},
		{feeder{3, 2, 4, false}, map[int]bool{2: true}},
		{feeder{1, 1, 3, false}, map[int]bool{1: true, 2: true}},
	} {
		for _, mwPerRad := range []float64{1, 5} {
			for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
				t.Run(fmt.Sprint(c, mwPerRad), func(t *testing.T) {
					for i, closed := range []bool{false, false, true, false, true} {
						if iv := c.solve(t, p, 1+i, mwPerRad, closed); i == 0 && iv.security(iv.data).Shadow[[2]int{10, 2}] == 0 {
							t.Fatal("branch 10 has no price")
						}
						p.absent = c.absent
					}
				})
			}
		}
	}
}

// No round tells a region of a priced pair in which its outage has a factor of 0. Its stand-in must not need that.
func TestReplicasThatAllLieCannotKeepARegionFromLearningOfAPricedPair(t *testing.T) {
	p, f := newTestPool(), feeder{1, 1, 3, false}
	if told := f.solve(t, p, 1, 1, false).boundaries[2].Pairs(); len(told) > 0 {
		t.Fatalf("region 2 is told of %v", told)
	}
	p.absent = map[int]bool{2: true}
	f.solve(t, p, 2, 1, true)
}

func TestAWitnessLetsNoContingencyBeCountedInAPoolWithoutAny(t *testing.T) {
	p, data := newTestPool(), magnifyingRing(1, nil)
	for _, r := range data {
		r.Contingencies = grid.Contingencies{}
	}
	iv := p.solve(t, data)
	u := iv.updates[0]
	u.Slices[1].Held.Checked = 1
	if verdict := p.witness.Check(iv.inputs[0], u); verdict != check.Doubtful {
		t.Errorf("the update %v", verdict)
	}
}
