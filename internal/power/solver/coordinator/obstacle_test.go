package coordinator

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
)

// A long chain of absences leaves a hard limit that can barely be met. Holding one more region would make room, but it has done nothing wrong.
func TestARegionIsNotLeftOutBecauseHardLimitsCanBarelyBeMet(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	p, data := newTestPool(), awkward(54)
	p.solve(t, data)
	for turn := range 30 {
		p.absent = map[int]bool{}
		for i, r := range data {
			if i%3 == turn%3 {
				p.absent[r.ID] = true
			}
		}
		if _, err := p.play(data); err != nil && !strings.Contains(err.Error(), barelyFeasible) {
			t.Fatalf("turn %d: %v", turn, err)
		}
	}
}

// Region 1 is the first suspect of a failed solve. With it held, the solve proves that region 2's load, which has grown, cannot be served.
func TestAnHonestRegionIsNotBlamedBecauseThePoolIsInfeasibleWithoutTheSuspect(t *testing.T) {
	city := func(loadMW float64) []*grid.Region {
		c := grid.Case{BaseMVA: 100, Buses: []grid.CaseBus{{Bus: grid.Bus{ID: 1}}, {Bus: grid.Bus{ID: 2, LoadMW: loadMW}}},
			Gens:     []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 500, C1: 10}},
			Branches: []grid.CaseBranch{{ID: 1, From: 1, To: 2, InService: true, ReactancePU: 0.1}}}
		return c.Split(map[int]int{1: 1, 2: 2})
	}
	p := newTestPool().centrally()
	p.solve(t, city(90))
	iv := p.solve(t, city(100))
	m, err := p.leader.market(iv.inputs[len(iv.inputs)-1])
	if err != nil || !m.Disclosed() {
		t.Fatal("the last round is no central solve", err)
	}
	if unfit := p.leader.obstacle(m, []suspicion{{input: 0}, {input: 1}}); unfit == nil || unfit.Region != 1 {
		t.Errorf("the blame is %+v", unfit)
	}
}
