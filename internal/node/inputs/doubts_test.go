package inputs_test

import (
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// sitOutTo has the region sit out the intervals before one.
func (a *amended) sitOutTo(interval, covered uint64) {
	a.Helper()
	for ; a.open < interval; a.open++ {
		a.ExpectLoads(a.open, false)
		a.Passed(a.open, covered)
		a.Expect(a.Put(a.open+1, 0, Load(1, 11)), nil)
	}
	a.ExpectProblem("change of meaning")
}

// afterAMove owed 80 MW of product 1 in a CSV file, which is now product 2.
func afterAMove(t *testing.T) (a *amended, rows string) {
	a = newAmended(t, TwoBuses(), upward("spinning", 10))
	_, rows = owing(1, []float64{80})
	a.Expect(a.WriteFile("obligations.csv", rows), nil)
	a.enrol(0, TwoBuses(), upward("regulation", 5), upward("spinning", 10))
	return a, rows
}

func (a *amended) beginNewVault() {
	a.LoseUnwritten()
	a.Vault = new(Vault)
	a.Restart()
}

func TestANewVaultKeepsAFilesFiguresWithTheirProduct(t *testing.T) {
	a, _ := afterAMove(t)
	a.beginNewVault()
	a.sitOutTo(2, 0)
	r, renumbered := owing(1, []float64{0, 80})
	r.Reserves = []grid.ReserveOffer{{Gen: 1, Product: 1, MW: 5}}
	a.Expect(a.WriteFile("obligations.csv", renumbered+"1,7,0,1,7\n"), nil)
	a.enrol(0, r, regulation, spinning)
	a.beginNewVault()
	a.expectReserves("map[1:7 2:80] map[1:5]")
}

func TestAFileWhoseClaimsAreLostIsNotReadUnderTodaysNumbers(t *testing.T) {
	for name, lose := range map[string]func(a *amended, rows string){
		"new folder": func(a *amended, rows string) {
			a.loseFolder(pool.NewestFormat)
			a.PlaceFile("obligations.csv", rows)
			a.beginNewVault()
		},
		"written since": func(a *amended, rows string) {
			a.PlaceFile("obligations.csv", "# today's\n"+rows)
			a.beginNewVault()
		},
		"discard": func(a *amended, rows string) {
			a.discardAll()
			a.Expect(a.WriteFile("obligations.csv", "# again\n"+rows), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, rows := afterAMove(t)
			lose(a, rows)
			a.sitOutTo(2, 0)
			a.Expect(a.WriteFile("obligations.csv", rows), nil) // a feed that writes it again says nothing new
			a.Restart()
			a.sitOutTo(3, 0)
			_, renumbered := owing(1, []float64{0, 80})
			a.Expect(a.WriteFile("obligations.csv", "# renumbered\n"+renumbered), nil)
			a.expectReserves("map[2:80] map[]")
		})
	}
}

func TestANewVaultDoesNotGuessWhatTheRegionsOwnFiguresAreFor(t *testing.T) {
	for _, keepsFolder := range []bool{false, true} {
		r, _ := owing(1, []float64{80})
		a := newAmended(t, r, upward("spinning", 10))
		if keepsFolder { // the amendment that begins the vault anew moves the product too
			a.Restore(nil)
		} else {
			a.loseFolder(pool.NewestFormat)
		}
		a.enrol(0, r, upward("regulation", 5), upward("spinning", 10))
		a.beginNewVault()
		a.sitOutTo(2, 0)
		a.Expect(a.Put(2, 0, obligation(0, 1, 5)), nil)
		a.sitOutTo(3, 0)
		a.Expect(a.Put(3, 0, obligation(0, 2, 80)), nil)
		a.expectReserves("map[1:5 2:80] map[]")
	}
}

func TestAnUpgradeGivesANewProductNoFarPlanOfTheOneThatItReplaces(t *testing.T) {
	for _, upgradeAt := range []uint64{1, 5} {
		a := newAmended(t, TwoBuses(), upward("spin", 10))
		a.Expect(a.Put(6, 0, obligation(0, 1, 80)), nil)
		a.enrol(4, TwoBuses(), upward("supplemental", 30))
		a.runTo(upgradeAt)
		a.upgrade(nil)
		a.expectWarning("would sit out interval 6")
		a.runTo(6)
		a.sitOutTo(20, 5)
		a.Expect(a.Put(20, 0, obligation(0, 1, 0)), nil)
		a.runTo(30)
		a.expectReserves("map[] map[]")
		a.expectWarning("")
	}
}

func TestAnUpgradeDoubtsNoPlanThatWasGivenOnceItsProductWasInForce(t *testing.T) {
	a := newAmended(t, TwoBuses(), upward("spin", 10))
	a.enrol(4, TwoBuses(), upward("supplemental", 30))
	a.runTo(6)
	a.Expect(a.Put(8, 0, obligation(0, 1, 80)), nil)
	a.upgrade(nil)
	a.runTo(8)
	a.expectReserves("map[1:80] map[]")
}

func TestALoadDoesNotStayWithItsNumberWhenItsBusGetsAnother(t *testing.T) {
	named := func(first, second string) *grid.Region {
		return changed(func(r *grid.Region) { r.Names.Buses = grid.NameList{{ID: 1, Name: first}, {ID: 2, Name: second}} })
	}
	a := newAmended(t, named("Harbour", "Mill"))
	a.Expect(a.Put(1, 0, Load(1, 80)), nil)
	a.enrol(2, named("Port", "Mill"))
	a.expectWarning("")
	a.enrol(3, named("Mill", "Port"))
	a.expectWarning("for bus 1, and for bus 2")
	a.runTo(3)
	a.ExpectLoads(3, false)
	a.Expect(a.Put(3, 0, grid.Inputs{Loads: []grid.Load{{Bus: 1, MW: 20}, {Bus: 2, MW: 80}}}), nil)
	a.ExpectLoads(3, false, 20, 80)
}

func TestARowThatIsWrittenAfterADiscardIsNotDoubted(t *testing.T) {
	a, _ := afterAMove(t)
	a.discardAll()
	_, rows := owing(1, []float64{7})
	a.Expect(a.WriteFile("obligations.csv", rows), nil)
	a.expectReserves("map[1:7] map[]")
}

// discardAll moves a unit that has an offer, discards all inputs, and gives the loads again.
func (a *amended) discardAll() {
	a.Rules.Feeds = []string{"loads"}
	a.Restart()
	a.Expect(a.Put(1, 0, HourlyLimits), nil)
	a.enrol(0, changed(func(r *grid.Region) { r.Gens[0].Bus = 2 }), regulation, spinning)
	a.Expect(a.Discard(), nil)
	a.Expect(a.WriteFile("loads.csv", "interval,bus,mw\n1,1,11\n"), nil)
}

func TestAProductThatHasChangedOnlyByAllowedStepsIsNotDoubted(t *testing.T) {
	for _, second := range []grid.Product{upward("sync", 10), upward("sync", 30)} {
		r, _ := owing(1, []float64{80})
		a := newAmended(t, r, upward("spin", 10))
		a.loseFolder(pool.NewestFormat)
		a.enrol(0, r, second)
		a.enrol(0, r, upward("sync", 15))
		a.beginNewVault()
		if second.Minutes == 10 {
			a.expectReserves("map[1:80] map[]")
		} else {
			a.sitOutTo(2, 0)
		}
	}
}
