package sim

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
)

// besideAnOutside is a ring in which regions 3 and 4 hold the two gateways of an outside network. That exports
// nothing, and drives 80 MW into the pool at one gateway and out at the other.
func besideAnOutside(faults ...Fault) Scenario {
	s := ring(3, faults...)
	s.Intervals = 2
	s.Data = func(interval uint64) []*grid.Region {
		regions := meshed(10)(interval)
		equivalent := grid.Branch{ID: grid.FirstEquivalent, From: 3, To: 4, InService: true, MWPerRad: 500}
		for i, loadMW := range map[int]float64{2: 80, 3: -80} {
			r := regions[i]
			r.Buses[0].LoadMW += loadMW
			r.Ties = append(slices.Clone(r.Ties), grid.Tie{Branch: equivalent, Neighbour: 7 - r.ID})
		}
		return regions
	}
	return s
}

func TestThePoolServesNoGatewaysLoadWithoutTheOtherGateways(t *testing.T) {
	s := besideAnOutside(in(0, 4, Cut(Both)))
	if err := waitsFor(4)(s, Run(s)); err != nil { // the next test has the referee's complaint about that refusal
		t.Error(err)
	}

	// Once a holder has been dispatched, it is held like any other region.
	play(t, besideAnOutside(in(2, 4, Cut(Both))), covered(4, 1))
}

func TestAPoolGoesOnWhileTheHolderOfAGatewayIsUndispatched(t *testing.T) {
	if openbug.Expect(t, "holds a gateway", "with the faults") {
		return
	}
	play(t, besideAnOutside(in(0, 4, Cut(Both))))
}
