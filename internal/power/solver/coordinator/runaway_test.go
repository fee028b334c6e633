package coordinator

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
)

// One region's absurd report drives its own prices as high as they go. That must not
// hide a lie about the prices of a region that is far from it.
func TestRunawayPricesHideNoLieElsewhere(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	tried := 0
	for seed := range 100 {
		in := newTestPool().solve(t, awkward(5*seed+4)).in
		for i := range in {
			in[i].Report = resend(t, in[i].Report)
			in[i].Report.LargestMultiplier = model.MaxMultiplier
		}
		hostile := in[seed%len(in)].Report
		hostile.BaseMW[0] -= 1e12
		honest, err := NewSolver(hard).Solve(in)
		if err != nil || honest.Slices[0].Disclose {
			continue
		}
		for i, s := range honest.Slices {
			if s.LargestMultiplier < model.MaxMultiplier || dense.Largest(s.Prices, s.TieShadows) > 1e6 || len(honest.Slices) == 1 {
				continue
			}
			lie := resend(t, honest)
			shift(lie.Slices[i].Prices, 0.05)
			if tried++; NewSolver(hard).Check(in, lie) != check.Contradicts {
				t.Errorf("seed %d: a lie to region %d passed", seed, in[i].Region)
			}
		}
	}
	if tried < 20 {
		t.Errorf("only %d regions kept ordinary prices", tried)
	}
}

// A dispatch may have a shadow price of hundreds of millions. The region at the cheap
// end of that tie must still notice a tenth of a cent on its own prices.
func TestAHugeShadowPriceOpensNoGapAtABorder(t *testing.T) {
	const shadow = 0.9 * model.MaxPublishedPrice
	data := ring()
	data[1].Lines[0].InService, data[2].Ties[1].LimitMW, data[0].Ties[1].LimitMW = false, 100, 100
	iv := newTestPool().solve(t, data)
	// Only tie 13 is left between regions 1 and 3, and it binds. Region 3 is made dearer.
	cheap, dear := iv.boundaries[1], iv.boundaries[3]
	shift(dear.Prices, shadow)
	raised := cheap.TieShadows[1] + math.Copysign(shadow, cheap.TieShadows[1])
	priceBranch(cheap, 13, raised)
	priceBranch(dear, 13, raised)
	standIn := iv.standIns[1]
	standIn.InjectionsMW = standIn.RoundMW()
	if err := check.StandIn(standIn, cheap, iv.boundaries); err != nil {
		t.Fatal(err)
	}
	if shift(cheap.Prices, 0.001); check.StandIn(standIn, cheap, iv.boundaries) == nil {
		t.Error("prices that are a tenth of a cent off passed")
	}
}
