package coordinator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// spoilings are ways in which one region's data can make an interval infeasible.
var spoilings = map[string]func(*grid.Region, *rand.Rand){
	"a typo in a load": func(r *grid.Region, random *rand.Rand) { r.Buses[random.IntN(len(r.Buses))].LoadMW += 19700 },
	"a little more load": func(r *grid.Region, random *rand.Rand) {
		r.Buses[random.IntN(len(r.Buses))].LoadMW += 100 * random.NormFloat64()
	},
	"generators withheld": func(r *grid.Region, _ *rand.Rand) {
		for i := range r.Gens {
			r.Gens[i].InService = false
		}
	},
	"lines derated": func(r *grid.Region, _ *rand.Rand) {
		for i := range r.Lines {
			r.Lines[i].LimitMW /= 3
		}
	},
	"lines opened": func(r *grid.Region, random *rand.Rand) {
		for i := range r.Lines {
			r.Lines[i].InService = r.Lines[i].InService && (random.IntN(3) > 0 || r.Lines[i].MWPerRad < 0)
		}
	},
	"ties opened or derated": func(r *grid.Region, random *rand.Rand) {
		for i := range r.Ties {
			if r.Ties[i].LimitMW /= 3; random.IntN(2) == 0 {
				r.Ties[i].InService = false
			}
		}
	},
}

// joinTies gives both ends of each tie the same account of it, as the
// independent check expects.
func joinTies(data []*grid.Region) {
	for _, r := range data {
		for i := range r.Ties {
			near := &r.Ties[i]
			other := data[slices.IndexFunc(data, func(d *grid.Region) bool { return d.ID == near.Neighbour })]
			j, _ := model.FindTie(other.Ties, near.ID)
			near.Branch, _ = model.JoinTie(r.ID, near, other.ID, &other.Ties[j])
		}
	}
}

// The proof comes from the rounds for one half of the seeds, and from a central
// solve for the other.
func TestARefusalNamesTheRegionThatChangedAndNoOther(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for name, spoil := range spoilings {
		refused := 0
		for seed := range 5 * *Grids {
			p, data := newTestPool(), gridtest.Simulated(seed, 2)
			p.solve(t, gridtest.Simulated(seed, 1))
			culprit := data[seed/2%len(data)]
			spoil(culprit, rand.New(rand.NewPCG(uint64(seed), 0)))
			p.leader.Overdue, p.witness.Overdue = seed%2 == 0, true
			p.judge = joinTies
			iv, err := p.play(data)
			if err == nil {
				continue
			}
			refused++
			proof, ok := errors.AsType[*model.Infeasible](err)
			if !ok || !NewSolver(hard).CheckInfeasible(iv.in, resend(t, proof)) || !slices.Equal(proof.Regions, []int{culprit.ID}) ||
				!strings.HasSuffix(proof.Cause, fmt.Sprintf("region %d has added most to this", culprit.ID)) {
				t.Errorf("%s in region %d, seed %d: %v", name, culprit.ID, seed, err)
			}
		}
		if t.Logf("%s: %d refused", name, refused); refused < *Grids/2 {
			t.Errorf("%s was seldom infeasible, so little was tested", name)
		}
	}
}

func TestATypoIsNamedEvenInThePoolsFirstInterval(t *testing.T) {
	w := synthetic(t, 500, 10, 1)
	for i := range 10 {
		data := w.Regions(1)
		data[i].Buses[0].LoadMW += 19700
		if _, proof := newTestPool().refuse(t, data); !strings.HasSuffix(proof.Cause, fmt.Sprintf("; region %d adds most to this", data[i].ID)) {
			t.Errorf("the typo is in region %d, but %v", data[i].ID, proof)
		}
	}
}

// The absent region's export must now all cross its other tie. The neighbour has only told the truth.
func TestATieThatTripsAtAnAbsentRegionCountsForThatRegion(t *testing.T) {
	regions := func(closed bool) []*grid.Region {
		data := ring()
		data[0].Ties[0].LimitMW, data[1].Ties[0].LimitMW, data[2].Ties[1].InService = 120, 120, closed
		return data
	}
	p := newTestPool()
	p.solve(t, regions(true))
	p.absent = map[int]bool{1: true}
	if _, proof := p.refuse(t, regions(false)); !slices.Equal(proof.Regions, []int{1}) {
		t.Error(proof)
	}
}
