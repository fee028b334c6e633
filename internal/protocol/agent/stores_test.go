package agent

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
)

// storeOf makes a store of up to 90 MWh of a generator. readingMWh may be nil.
func storeOf(gen int, readingMWh *float64) []grid.Store {
	setting := grid.StoreSetting{Gen: gen, MinMWh: new(0.0), MaxMWh: new(90.0), Charge: new(1.0), Discharge: new(0.5)}
	return []grid.Store{{StoreSetting: setting, ReadingMWh: readingMWh}}
}

func TestAStoreKeepsItsEnergyUnderAnotherOwnerWhoIsToldIfItIsNotGivenAsOne(t *testing.T) {
	for _, given := range []bool{true, false} {
		b := ramping(t)
		own, other := b.p.Regions[0], b.p.Regions[1]
		gen := other.Gens[0].ID
		other.Stores = storeOf(gen, new(80.0))
		first := b.save()
		b.commit(first)
		other.Stores = nil
		b.takeOver()
		if given {
			own.Stores = storeOf(gen, nil)
		}
		b.send(2, formerPart(first, 1))
		if b.notes(machine.Trouble) == given {
			t.Errorf("given: %v; the agent says %v", given, b.events)
		}
		mw, stored := first.Parts[1].Outputs.Gens[0].MW, b.interval.data.StoredIn(gen)
		if given && (mw == 0 || stored == nil || math.Abs(stored.MWh-(80-mw/12/0.5)) > 1e-6) {
			t.Errorf("after %v MW it has %+v", mw, stored)
		}
	}
}

func TestAnEmptyStoreGivesNothingThoughItsNewOwnerHasNotDeclaredIt(t *testing.T) {
	b := ramping(t)
	other := b.p.Regions[1]
	gen := other.Gens[0].ID
	other.Stores = storeOf(gen, new(0.0))
	first := b.save()
	b.commit(first)
	other.Stores = nil
	b.takeOver()
	b.send(2, formerPart(first, 1))
	if mw := b.interval.offered.Gen(gen).MaxMW; mw > 0 {
		t.Errorf("the empty store is bid at up to %v MW", mw)
	}
}

func TestAStoreKeepsItsEnergyThoughItsRegionWasUndispatched(t *testing.T) {
	b := ramping(t)
	own := b.p.Regions[0]
	gen, spare := own.Gens[0].ID, own.Gens[0]
	enrol := func(gens ...grid.Gen) {
		own.Gens = gens
		b.p.Rotate(pool.Agent(1), func(m *pool.Member) { m.Territory = pool.TerritoryOf(own) })
		b.keys = append(b.keys, b.p.Secret(pool.Agent(1)))
	}
	spare.ID = 1000
	enrol(own.Gens[0], spare)
	own.Stores = storeOf(gen, new(80.0))
	first := b.save()
	own.Stores = storeOf(gen, nil)
	enrol(own.Gens[0])
	holding, _ := dispatch.NewHolding(b.p.Pool, b.p.Pool.Current(), first.Head, []int{1})
	away := b.p.SaveAltered(func(parts []dispatch.Part) {
		parts[0] = dispatch.Undispatched(1)
		holding.Restart(&parts[0], []dispatch.Source{{Part: first.Parts[0]}})
	}, 1)
	b.restart()
	b.admit()
	b.commit(away)
	b.open()
	mw, stored := first.Parts[0].SetPointsMW()[gen], b.interval.data.StoredIn(gen)
	if mw == 0 || stored == nil || math.Abs(stored.MWh-(80-2*mw/12/0.5)) > 1e-6 {
		t.Errorf("after two intervals at %v MW it has %+v", mw, stored)
	}
}
