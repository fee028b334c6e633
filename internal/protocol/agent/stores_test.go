package agent

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/machine"
)

func TestAStoreKeepsItsEnergyUnderAnotherOwnerWhoIsToldIfItIsNotGivenAsOne(t *testing.T) {
	for _, given := range []bool{true, false} {
		b := ramping(t)
		own, other := b.p.Regions[0], b.p.Regions[1]
		store := grid.Store{StoreSetting: grid.StoreSetting{Gen: other.Gens[0].ID, MinMWh: new(0.0), MaxMWh: new(90.0), Charge: new(1.0), Discharge: new(0.5)}}
		other.Stores = []grid.Store{{StoreSetting: store.StoreSetting, ReadingMWh: new(80.0)}}
		first := b.save()
		b.commit(first)
		other.Stores = nil
		b.takeOver()
		if given {
			own.Stores = []grid.Store{store}
		}
		b.send(2, formerPart(first, 1))
		if b.notes(machine.Trouble) == given {
			t.Errorf("given: %v; the agent says %v", given, b.events)
		}
		mw, stored := first.Parts[1].Outputs.Gens[0].MW, b.interval.data.StoredIn(store.Gen)
		if given && (mw == 0 || stored == nil || math.Abs(stored.MWh-(80-mw/12/0.5)) > 1e-6) {
			t.Errorf("after %v MW it has %+v", mw, stored)
		}
	}
}
