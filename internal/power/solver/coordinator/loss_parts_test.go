package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// callLoss moves the price inside region 1 of lossy, and its loss part and its payments to match.
func callLoss(o *model.Outputs, by float64) {
	o.Prices[0].LMP, o.Parts[0].Loss = o.Prices[0].LMP+by, o.Parts[0].Loss+by
	o.GenRevenuePerH, o.LoadPaymentPerH = o.GenRevenuePerH+by*o.Gens[0].MW, o.LoadPaymentPerH+by*o.Gens[0].MW
}

// The region's bids and its losses still have the bus's true factor of 0.02, so its own figures contradict the price.
func TestAFalseLossPartAloneMovesNoInsidePrice(t *testing.T) {
	_, fresh := reservingPool().close(t, lossy(nil), 0)
	c := fresh()
	callLoss(&c.Result.Outputs, 20*c.Result.Outputs.Parts[0].Energy)
	if c.Consistent(&c.outline) == nil {
		t.Error("the price was raised by 20 times that of energy")
	}
}

func TestACapacitorLeavesLossesNoRoomAtTheBoundary(t *testing.T) {
	_, fresh := reservingPool().close(t, lossy(nil), 0)
	c := fresh()
	c.outline.Capacitors = true
	c.Result.Outputs.Parts[1].Loss -= 1e-5
	wantVerdict(t, 0, c.Consistent(&c.outline), "its points give")
}

// Buses 1 and 2 hang by a line and a capacitor. Those magnify their factors, or cancel and leave them an island with its own losses.
func TestARegionWithLossesBehindACapacitorIsDispatched(t *testing.T) {
	for _, reactance := range []float64{-0.11, -0.1} {
		for _, p := range []*testPool{reservingPool(), reservingPool().centrally()} {
			data := sketch{regions: []int{1, 1, 1, 2}, loadsMW: []float64{0, 90, 0, 150},
				gens: []grid.Gen{{Bus: 1, C1: 10}, {Bus: 3, C1: 50}},
				branches: []grid.CaseBranch{
					sketchedLine(1, 2, 0.1, 0), sketchedLine(2, 3, 0.1, 0), sketchedLine(2, 3, reactance, 0), sketchedLine(3, 4, 0.1, 0),
				}}.split()
			parts := p.solve(t, withLosses(data, nil)).results[1].Outputs.Parts
			if len(parts) != 3 || (parts[0].Energy != parts[2].Energy) != (reactance == -0.1) {
				t.Errorf("with a reactance of %v, the parts are %v", reactance, parts)
			}
		}
	}
}
