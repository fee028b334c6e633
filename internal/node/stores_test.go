package node

import (
	"math"
	"os"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A battery of region 4 is worth so little that it gives its 48 MW whenever it can. That draws 1 MWh in each minute.
// It is read once, and all that follows must come from the dispatches.
func TestAStoresEnergyOutlastsARestartALostDiskAnAbsenceAndARefusal(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		market := grid.DefaultMarket()
		market.RampMinutes = 1
		settings := pool.Settings{StartMs: time.Now().Add(time.Minute).UnixMilli(), PeriodMs: 60_000, DeadlineMs: 20_000, MaxAbsent: 1, Market: market}
		settings.Offers.Floor = new(-400.0)
		p := newPool(t, settings)
		p.startAll()
		gen := p.party(agent4).Region.Gens[0].ID
		p.store(1, grid.Inputs{
			Offers: []grid.Offer{{Gen: gen, Limits: &grid.Limits{MinMW: -48, MaxMW: 48}, Polynomial: &grid.Polynomial{C1: -100}, InService: new(true)}},
			Stores: []grid.StoreSetting{{Gen: gen, MinMWh: new(10.5), MaxMWh: new(50.0), Charge: new(0.9), Discharge: new(0.8)}},
			Energy: []grid.Reading{{Gen: gen, MWh: 20}},
			Worth:  []grid.Worth{{Gen: gen, Points: []grid.WorthPoint{{Price: -900}}}},
		})
		// The floor leaves -300 of the worth as the adder.
		expect := func(n int, covered uint64, mwh, mw float64) *dispatch.Part {
			t.Helper()
			time.Sleep(time.Until(settings.Opening(uint64(n))))
			part := &p.await(n).Parts[3]
			out := &part.Outputs
			if got := out.Energy(gen); part.Covered != covered || got == nil || *got != mwh || out.SetPointsMW()[gen] != mw || math.Abs(out.AdderPerH+300*mw) > 1e-3 {
				t.Fatalf("interval %d dates from %d, and has %v at %v MW, with adders of %v", n, part.Covered, out.Energies, out.SetPointsMW()[gen], out.AdderPerH)
			}
			return part
		}
		loseDisk := func() {
			p.stop(agent4)
			p.wipe(agent4)
			check(os.RemoveAll(p.party(agent4).InputsDir()))
		}
		expect(1, 1, 20, 48)
		p.stop(agent4)
		p.start(agent4)
		expect(2, 2, 19, 48)
		loseDisk()
		p.start(agent4)
		expect(3, 3, 18, 48)

		p.store(4, grid.Inputs{Energy: []grid.Reading{{Gen: gen, MWh: 49}}}) // which the absence loses
		loseDisk()
		expect(4, 3, 18, 48)
		expect(5, 3, 18, 48)
		p.start(agent4)
		expect(6, 6, 15, 48)

		p.stop(agent4)
		p.stop(pool.Agent(3))
		time.Sleep(time.Until(settings.Opening(7).Add(settings.Deadline() + 5*time.Second)))
		p.start(agent4)
		p.start(pool.Agent(3))
		expect(8, 8, 13, 48)
		if p.read(1, 7).Saved() {
			t.Fatal("interval 7 should have been refused")
		}
		expect(9, 9, 12, 48)
		if last := expect(10, 10, 11, 24); p.dispatch(4).InForce.AdderPerH != last.Outputs.AdderPerH {
			t.Error("the agent tells its operator of another adder_cost")
		}
		expect(11, 11, 10.5, 0)
	})
}
