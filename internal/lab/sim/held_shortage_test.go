package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// A close call ends in the central solve. At 400 agents a round of that takes four times as long as one of bids,
// so a pool that spent 150 rounds on it had the interval refused.
func TestAPoolThatIsHeldToManyRoundsLeavesTheCentralSolveForTheLast(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	disclosesOnlyAtTheEnd(t, bazaar(3, func(_ uint64, c *grid.Case) { // a shortage, which needs none
		for i := range 4 {
			c.Buses[i].LoadMW = 6000
		}
	}))
	// Two ties in series fill together, to the last digit of their relaxations.
	closeCall := onPlainRing(1, func(_ uint64, c *plainRing) {
		c.Branches[7].InService, c.Gens[0].MaxMW, c.Gens[0].C2 = false, 500, 0
		for i := 2; i < 4; i++ {
			c.Buses[i].LoadMW, c.Gens[i].InService = 0, false
			tie := &c.Branches[2+i]
			tie.LimitMW = 100 - model.BranchRelaxationMW(tie.ID, model.LeastRelaxationMW(1))
		}
	})
	if !disclosesOnlyAtTheEnd(t, closeCall) {
		t.Error("the close call was decided without the central solve")
	}
}

// disclosesOnlyAtTheEnd holds a pool to many rounds, and reports whether its regions were asked for their data at all.
func disclosesOnlyAtTheEnd(t *testing.T, s Scenario) bool {
	const rounds = 60
	s.Settings.MinRounds = rounds
	w := newWorld(held(traced(s)))
	judged(t, s, w.run(), allSaved, namesNobody)
	disclosed := false
	for _, rep := range w.wiretap.reports {
		if rep.Values.Disclosure == nil {
			continue
		}
		if disclosed = true; rep.Round < rounds-1 {
			t.Fatalf("region %d was asked for its data in round %d of %d", rep.Region, rep.Round, rounds)
		}
	}
	return disclosed
}
