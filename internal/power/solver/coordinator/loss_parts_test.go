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

func inFormat3(r *grid.Region) { r.Penalties.Format3 = true }

func TestUnderFormat3LossesMoveAnInsidePriceOnlyByTheFactorsThatWereStated(t *testing.T) {
	const beyond, uncounted = "its factors allow only", "but the round counted"
	for _, offset := range []float64{0, -100} { // the second makes energy's price negative
		_, fresh := reservingPool().close(t, lossy(func(r *grid.Region) {
			inFormat3(r)
			for i := range r.Gens {
				r.Gens[i].C1 += offset
			}
		}), 0)
		for i, lie := range []struct {
			want       string
			share      float64 // of the price of energy. The bus's true factor is 0.02.
			stated     float64 // in place of the true range, either way
			capacitors bool
		}{
			{"", 0, 0, false}, {beyond, -1e-6, 0, false}, {uncounted, 0.02, 0, false}, {beyond, 0.02 + 1e-6, 0, false},
			{uncounted, 20, 1e6, false}, {beyond, 21, 1e6, false}, {beyond, -20, 1e6, false}, {"", 21, 0, true},
		} {
			c := fresh()
			for _, r := range []*model.Ratings{&c.Report.Ratings, &c.StandIn.Ratings, &c.Result.Boundary.Ratings} {
				if p := &r.Tangents.Pieces[0]; lie.stated > 0 {
					p.LowFactor, p.HighFactor = -lie.stated, lie.stated
				}
			}
			c.outline.Capacitors = lie.capacitors
			callLoss(&c.Result.Outputs, lie.share*c.Result.Outputs.Parts[0].Energy)
			wantVerdict(t, i, c.Consistent(&c.outline), lie.want)
		}
	}
}

// The region's bids and its losses still have the bus's true factor of 0.02, so its own figures contradict the price.
func TestAFalseRangeOfLossFactorsAloneMovesNoInsidePrice(t *testing.T) {
	_, fresh := reservingPool().close(t, lossy(nil), 0)
	c := fresh()
	for _, r := range []*model.Ratings{&c.Report.Ratings, &c.StandIn.Ratings, &c.Result.Boundary.Ratings} {
		r.Tangents.Pieces[0].LowFactor = -20
	}
	callLoss(&c.Result.Outputs, 20*c.Result.Outputs.Parts[0].Energy)
	if c.Consistent(&c.outline) == nil {
		t.Error("the price was raised by 20 times that of energy")
	}
}

func TestACapacitorLeavesLossesNoRoomAtTheBoundary(t *testing.T) {
	for want, format := range map[string]func(*grid.Region){"not that of its boundary values": inFormat3, "its points give": nil} {
		_, fresh := reservingPool().close(t, lossy(format), 0)
		c := fresh()
		c.outline.Capacitors = true
		c.Result.Outputs.Parts[1].Loss -= 1e-5
		wantVerdict(t, 0, c.Consistent(&c.outline), want)
	}
}

func TestTheFactorsOfLossesAreSaneAndNeverChange(t *testing.T) {
	in := reservingPool().solve(t, lossy(nil)).in[0]
	type R = *model.Report
	lies := []func(R){
		func(r R) { r.Ratings.Tangents.Pieces[0].LowFactor = 0.01 },
		func(r R) { r.Ratings.Tangents.Pieces[0].HighFactor = -0.01 },
		func(r R) { r.Ratings.Tangents.Pieces[0].LowFactor = -1e300 },
		func(r R) { r.Ratings.Tangents.Pieces[0].HighFactor = nan },
	}
	eachFails(t, in.Report, func(r R) error { return r.ValidateShape(in.Equivalent) }, lies...)
	for i, lie := range lies {
		later := resend(t, in.Report)
		if lie(later); later.Ratings.Equal(&in.Report.Ratings) {
			t.Errorf("lie %d leaves the ratings equal", i)
		}
	}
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
