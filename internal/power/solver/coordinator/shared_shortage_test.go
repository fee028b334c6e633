package coordinator

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/clearing"
)

// row is four regions in a row, with no limit on their ties. Each has one bus with this load and these generators.
func row(loadMW float64, gens ...grid.Gen) []*grid.Region {
	c, regionOf := grid.Case{BaseMVA: 100}, map[int]int{}
	for id := 1; id <= 4; id++ {
		regionOf[id], c.Buses = id, append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id, LoadMW: loadMW}, Area: id})
		for _, g := range gens {
			g.ID, g.Bus, g.InService = len(c.Gens)+1, id, true
			c.Gens = append(c.Gens, g)
		}
		if id > 1 {
			c.Branches = append(c.Branches, grid.CaseBranch{ID: id, From: id - 1, To: id, InService: true, ReactancePU: 0.01})
		}
	}
	return c.Split(regionOf)
}

// The pool is short everywhere, so only the tilt on the shortages says whose load is cut. The witness is honest.
func TestLeaderCannotMoveAThousandDollarsOfASharedShortage(t *testing.T) {
	for _, loadMW := range []float64{300, 3000, 20_000} {
		s := new(choices)
		s.add(t, day{"a short pool", 2, grid.DefaultMarket(), func(int) []*grid.Region { return row(loadMW, grid.Gen{MaxMW: 0.9 * loadMW, C1: 35}) }}, usualMethod)
		if s.failed > 0 || slices.ContainsFunc(s.favoured, func(x gap) bool { return x.cutMW*grid.DefaultMarket().ShortagePrice > 1000 }) {
			t.Errorf("with loads of %g MW, %d honest intervals failed; %s", loadMW, s.failed, summary(s.favoured))
		}
		if s.fellBack > 0 {
			t.Errorf("with loads of %g MW the regions had to disclose their data", loadMW)
		}
	}
}

// The pool is short by so little that the leader can put all of it on one region. The others' shortages are then at zero, and not marginal.
func TestLeaderCannotEndAnIntervalWithASmallShortageAllInOneRegion(t *testing.T) {
	data := row(3000, grid.Gen{MaxMW: 2999.93, C1: 35})
	for _, r := range data {
		r.Penalties = grid.DefaultMarket().Penalties
	}
	iv := newTestPool().solve(t, data)
	if movedMW := mostMoved(t, iv); movedMW > 1e-5 {
		t.Errorf("%.2g MW of the shortage moves", movedMW)
	}
}

// mostMoved has the leader shade the first region's offers against the others' in an interval's last round, by ever less. It
// returns the most that moves in a round that a witness lets be the last.
func mostMoved(t *testing.T, iv *interval) (mostMW float64) {
	in := iv.inputs[iv.final-1]
	m, err := iv.leader.market(in)
	if err != nil || m.Factorise() != nil || m.Disclosed() {
		t.Fatal("the interval did not end in bids: ", err)
	}
	honest, triedMW := iv.updates[iv.final-1], 0.0
	for by := 1e-9; by > 1e-22; by /= 3 {
		p, _ := check.Measure(m, honest)
		for i := range in {
			for k, b := range in[i].Bids().Offers {
				if mw := &m.Taken(p.TakenMW, i)[k]; *mw > b.LowMW && *mw < b.HighMW {
					*mw += by / b.Rise * []float64{3, -1, -1, -1}[i]
				}
			}
		}
		m.Flow(p)
		m.Flow(p)
		u := clearing.Update(m, p)
		movedMW := model.DistanceMW(u.Slices[0].TakenMW, honest.Slices[0].TakenMW)
		if verdict := iv.witness.Check(in, u); verdict == check.Follows && u.Slices[0].Closing {
			mostMW = max(mostMW, movedMW)
		} else if verdict == check.Doubtful {
			triedMW = max(triedMW, movedMW)
		}
	}
	t.Logf("%.2g MW moves within the allowance on prices, and %.2g MW with the witness's consent", triedMW, mostMW)
	if triedMW < 0.01 || mostMW == 0 {
		t.Error("the leader's tries do not span what a witness allows")
	}
	return mostMW
}

// The leader shades half of 400 equal offers, by less than the exact checks allow. That moves no output by as much as 10 kW.
func TestSmallShiftsInACentralSolveCannotAddUp(t *testing.T) {
	iv := newTestPool().centrally().solve(t, row(1000, slices.Repeat([]grid.Gen{{MaxMW: 20, C1: 4000}}, 100)...))
	in := iv.inputs[iv.final-1]
	shaded := slices.Clone(in)
	for i := range shaded {
		shaded[i].Report = resend(t, in[i].Report)
		for k := range shaded[i].Report.Disclosure.Gens {
			shaded[i].Report.Disclosure.Gens[k].C1 += 4e-10 * float64(2*(i%2)-1)
		}
	}
	lie, err := NewSolver(hard).Solve(shaded)
	if err != nil {
		t.Fatal(err)
	}
	movedMW := 0.0
	for i, s := range lie.Slices {
		movedMW += model.DistanceMW(s.Schedule.OutputMW, iv.updates[iv.final-1].Slices[i].Schedule.OutputMW) / 2
	}
	if verdict := NewSolver(hard).Check(in, lie); verdict != check.Doubtful || movedMW < 0.5 {
		t.Errorf("a central solve that moves %.2f MW %v", movedMW, verdict)
	}
}

// Each region has 100,000 MW of equal offers at the shortage price, as it would if its loads were at many buses.
func TestTheShortageOfAnInterconnectionEndsInBids(t *testing.T) {
	longtest.Medium(t)
	data := row(90_000, slices.Repeat([]grid.Gen{{MaxMW: 100, C1: 5000}}, 1000)...)
	if movedMW := mostMoved(t, newTestPool().solve(t, data)); movedMW > 1e-5 {
		t.Errorf("%.2g MW moves", movedMW)
	}
}

func TestAThousandEqualUnitsAtOneBusFailNoCentralSolve(t *testing.T) {
	longtest.Medium(t)
	for _, units := range []int{1000, 3000} {
		for _, share := range []float64{0.9, 0.77, 0.31} {
			regions := func() []*grid.Region {
				return row(100*share*float64(units), slices.Repeat([]grid.Gen{{MaxMW: 100, C1: 5000}}, units)...)
			}
			newTestPool().centrally().solve(t, regions())
			newTestPool().solve(t, regions())
		}
	}
}
