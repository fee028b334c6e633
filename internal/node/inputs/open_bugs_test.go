package inputs_test

import (
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/pool"
)

// dispatchedOnce has bid a load of 11 MW in interval 1, and has had all its writes confirmed.
func dispatchedOnce(t *testing.T, format int) *fixture {
	f := newCounted(t, format)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.confirmAll()
	f.Dispatch(1)
	f.confirmAll()
	return f
}

func TestAPlanSinceTheLastDispatchDoesNotVanishInSilence(t *testing.T) {
	if openbug.Expect(t, `has the loads \[11 20\], want \[\]`) {
		return
	}
	f := dispatchedOnce(t, pool.NewestFormat)
	backup := *f.Vault
	f.Expect(f.Put(500, 0, LineOut), nil)
	f.confirmAll()
	f.LoseUnwritten()
	f.Vault = &backup
	f.loseFolder(pool.NewestFormat)
	f.Restart()
	f.ExpectLoads(2, false) // the region must sit out
}

func TestAStandbyUnderFormat3GoesOnAfterAnUnconfirmedChangeWasBid(t *testing.T) {
	if openbug.Expect(t, `has the loads \[\], want \[11 20\]`) {
		return
	}
	f := dispatchedOnce(t, 3)
	f.Expect(f.WriteLoads("2,2,22\n"), nil)
	f.Dispatch(2)
	f.LoseUnwritten()
	f.loseFolder(3)
	f.Restart()
	f.ExpectLoads(3, false, 11, 20)
}

func TestANewVaultKeepsAFilesFiguresWithTheirProduct(t *testing.T) {
	if openbug.Expect(t, `has map\[1:80\] map\[\], want map\[2:80\]`) {
		return
	}
	a := newAmended(t, TwoBuses(), upward("spinning", 10))
	_, rows := owing(1, []float64{80})
	a.Expect(a.WriteFile("obligations.csv", rows), nil)
	a.enrol(0, TwoBuses(), upward("regulation", 5), upward("spinning", 10))
	a.LoseUnwritten()
	a.Vault = new(Vault)
	a.Restart()
	a.expectReserves("map[2:80] map[]")
}

func TestAnUpgradeGivesANewProductNoFarPlanOfTheOneThatItReplaces(t *testing.T) {
	if openbug.Expect(t, `has map\[1:80\] map\[\], want map\[\]`) {
		return
	}
	a := newAmended(t, TwoBuses(), upward("spin", 10))
	a.Expect(a.Put(5, 0, obligation(0, 1, 80)), nil)
	a.enrol(4, TwoBuses(), upward("supplemental", 30))
	a.upgrade(nil)
	a.runTo(5)
	a.expectReserves("map[] map[]")
}
