package coordinator

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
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

var townPair = []contingency.Name{{Line: 10, Outage: 2}}

// The names are taken out after the witness has looked, as if that lied too. No agent can miss them.
func TestReplicasThatAllLieCannotKeepARegionFromLearningOfAPricedPair(t *testing.T) {
	p, f := newTestPool(), feeder{1, 1, 3, false}
	p.observe = func(_ *interval, u *model.Update) { u.Slices[1].LeftAlone = nil }
	f.solve(t, p, 1, 1, false)
	p.absent = map[int]bool{2: true}
	f.solve(t, p, 2, 1, true)
}

func TestAWitnessLetsNoPairBeNamedInAPoolWithoutContingencies(t *testing.T) {
	p, data := newTestPool(), magnifyingRing(1, nil)
	for _, r := range data {
		r.Contingencies = grid.Contingencies{}
	}
	iv := p.solve(t, data)
	u := iv.updates[0]
	u.Slices[1].LeftAlone = townPair
	if verdict := p.witness.Check(iv.inputs[0], u); verdict != check.Doubtful {
		t.Errorf("the update %v", verdict)
	}
}

// A slice without such pairs keeps the bytes that it had before there was a list of them.
func TestTheListOfPairsThatAreLeftAloneIsWrittenOnlyIfThereAreAny(t *testing.T) {
	var decoded model.Slice
	with := wire.Encode(&model.Slice{Elsewhere: true, LeftAlone: townPair})
	if err := wire.Decode(with, &decoded); err != nil || !decoded.Elsewhere || !slices.Equal(decoded.LeftAlone, townPair) {
		t.Errorf("it is read as %+v: %v", decoded, err)
	}
	written := []byte{3, 1, 10, 2, 0}
	if !bytes.Equal(bytes.Replace(with, written, []byte{1}, 1), wire.Encode(&model.Slice{Elsewhere: true})) {
		t.Errorf("it is written as %x", with)
	}
	if wire.Decode(bytes.Replace(with, written, []byte{3, 0}, 1), new(model.Slice)) == nil {
		t.Error("an empty list may be written out")
	}
}
