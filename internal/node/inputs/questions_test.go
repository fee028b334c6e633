package inputs_test

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/vault"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// upgrade starts on the vault as an earlier format would have left it, with some of its notes.
func (a *amended) upgrade(notes map[string]string) {
	a.Helper()
	a.Forget("ratings")
	for key, value := range notes {
		a.Vault.Write(vault.Change{Key: key, Value: []byte(value)})
	}
	a.Expect(a.StartOn(a.Region(), a.Rules), nil)
}

func newUnmatched(t *testing.T, r *grid.Region, products ...grid.Product) *amended {
	a := newAmended(t, r, products...)
	a.unmatched = true
	return a
}

const outagesHeader = "interval,branch,status\n"

func TestARowThatHadLapsedDoesNotComeBackWithItsFile(t *testing.T) {
	a := newUnmatched(t, changed(newLine))
	a.Expect(a.WriteFile("outages.csv", outagesHeader+"1,8,0\n"), nil)
	a.runTo(3)
	a.upgrade(map[string]string{"claims/file": `[{"list":5,"ids":[8,0],"first":1,"last":1,"standing":"lapsed","since":2}]`})
	a.expectWarning(`the row of interval 1 in outages.csv for branch 8, {"outages":[{"branch":8,"status":false}]}, is from before`)
	a.expectBid(`!"branch":8`)
	a.Expect(a.WriteFile("outages.csv", outagesHeader+"1,8,0\n4,1,0\n"), nil)
	a.Restart()
	a.expectBid(`"branch":1`, `!"branch":8`)
	a.Expect(a.WriteFile("outages.csv", outagesHeader+"4,1,0\n"), nil)
	a.Expect(a.WriteFile("outages.csv", outagesHeader+"1,8,0\n4,1,0\n"), nil) // now it is a new row
	a.expectBid(`"branch":8`)
}

func TestAPlanThatWasInDoubtKeepsItsRegionOutUntilItIsAnswered(t *testing.T) {
	const doubt = `[{"list":5,"ids":[8,0],"first":5,"last":5,"standing":"doubted","or":[1,0]}]`
	both := grid.Inputs{Outages: []grid.Outage{{Branch: 1, InService: true}, {Branch: 8}}}
	for name, c := range map[string]struct {
		claims string
		answer func(*amended) error
		bid    string
	}{
		"a request is given again": {"claims/api", func(a *amended) error { return a.Put(5, 0, both) }, `"branch":8`},
		"a request is taken back":  {"claims/api", func(a *amended) error { return a.Delete(5, "outages") }, `!"branch":8`},
		"a row is answered":        {"claims/file", func(a *amended) error { return a.Put(5, 0, both) }, `"branch":8`},
		"a row is removed":         {"claims/file", func(a *amended) error { return a.WriteFile("outages.csv", outagesHeader) }, `[{"branch":8,"status":false}]`},
	} {
		t.Run(name, func(t *testing.T) {
			a := newUnmatched(t, changed(newLine))
			if c.claims == "claims/api" {
				a.Expect(a.Put(5, 0, grid.Inputs{Outages: both.Outages[1:]}), nil)
			} else {
				a.Expect(a.WriteFile("outages.csv", outagesHeader+"5,8,0\n"), nil)
			}
			a.runTo(2)
			a.upgrade(map[string]string{c.claims: doubt})
			a.expectWarning("would sit out interval 5")
			a.Expect(a.Put(4, 0, both), nil) // which is too early to answer it
			a.Expect(a.Delete(4, ""), nil)
			if c.claims == "claims/file" {
				a.Expect(a.WriteFile("outages.csv", "# the same row says nothing\n"+outagesHeader+"5,8,0\n"), nil)
				a.Expect(a.Put(5, 0, grid.Inputs{Outages: both.Outages[1:]}), nil) // nor does one of the two numbers
			}
			a.runTo(5)
			a.Restart()
			a.ExpectLoads(5, false)
			a.ExpectProblem("anew for branch 8, and for branch 1")
			a.Expect(c.answer(a), nil)
			a.expectBid(c.bid)
			a.runTo(12)
			if a.Flush(); c.claims == "claims/api" && a.Vault.Map()["aside"] != nil {
				t.Errorf("the vault still has %s", a.Vault.Map()["aside"])
			}
		})
	}
}

func TestNoInputPassesToOtherEquipmentWithAFileFromBeforeTheUpgrade(t *testing.T) {
	for _, restored := range []bool{false, true} {
		a := newUnmatched(t, changed(unitAt(1)))
		a.Expect(a.Put(1, 0, grid.Inputs{Loads: Load(1, 11).Loads, Offers: limitOf(6, 9).Offers}), nil)
		a.Dispatch(1)
		a.Forget("ratings")
		old := *a.Vault
		a.upgrade(nil)
		a.enrol(2, changed(unitAt(2)))
		a.expectWarning("would sit out interval 2: the request of interval 1 for generator 6")
		a.open++
		a.follow()
		if restored { // the vault is from before that file, and before the upgrade
			a.Store, a.Vault = nil, &old
			a.Restart()
		}
		a.ExpectLoads(2, false)
		a.Expect(a.Put(2, 0, limitOf(6, 8)), nil)
		a.expectBid(`"pmax":8`, `"mw":11`)
	}
}

func TestEquipmentThatAFileFromBeforeTheUpgradeTakesOverIsNotBidAtItsFigures(t *testing.T) {
	a := newUnmatched(t, TwoBuses())
	a.enrol(2, changed(plant))
	a.upgrade(nil)
	a.expectWarning("would sit out interval 2: the region has taken over bus 50")
	a.runTo(2)
	a.ExpectAwaited("loads", "offers")
	a.Expect(a.Put(2, 0, plantsNeeds), nil)
	a.expectBid(`"pmax":77`)
}

func TestAFigureOfFormat3ForAProductThatWasEverMovedIsAQuestion(t *testing.T) {
	standing := changed(func(r *grid.Region) {
		r.Obligations = []grid.Obligation{obligation(0, 1, 70).Obligations[0].Obligation}
	})
	for name, give := range map[string]func(*amended){
		"a request": func(a *amended) { a.Expect(a.Put(1, 0, obligation(0, 1, 80)), nil) },
		"a row": func(a *amended) {
			a.Expect(a.WriteFile("obligations.csv", "interval,region,zone,product,mw\n1,7,0,1,80\n"), nil)
		},
		"region.json": func(a *amended) { a.enrol(0, standing, spinning) },
	} {
		t.Run(name, func(t *testing.T) {
			a := newUnmatched(t, TwoBuses(), spinning)
			give(a)
			a.enrol(0, a.Region(), regulation, spinning)
			a.runTo(2)
			a.upgrade(nil)
			a.ExpectAwaited("obligations")
			a.Expect(a.Put(2, 0, obligation(0, 1, 5)), nil)
			a.expectBid(`"mw":5`, `!"mw":80`)
		})
	}
}

func TestAVaultThatIsBegunAnewBidsNoOldRowUnderAMovedProductsNumber(t *testing.T) {
	const header, oldRow = "interval,region,zone,product,mw\n", "1,7,0,1,80\n"
	for name, oldRows := range map[string]string{"with an old row": oldRow, "with no file": ""} {
		t.Run(name, func(t *testing.T) {
			a := newUnmatched(t, TwoBuses(), spinning)
			if oldRows != "" {
				a.Expect(a.WriteFile("obligations.csv", header+oldRows), nil)
			}
			a.enrol(0, a.Region(), regulation, spinning)
			a.upgrade(nil)
			a.LoseUnwritten()
			a.Vault = new(Vault)
			a.Restart()
			a.Restart()
			if oldRows != "" {
				a.ExpectAwaited("obligations")
			}
			a.Expect(a.WriteFile("obligations.csv", header+oldRows+"2,7,0,1,5\n"), nil)
			a.open = 2
			a.expectBid(`"mw":5`, `!"mw":80`)
		})
	}
}

func TestALoadOfFormat1IsAQuestionOnlyIfItMayBeAGatewaysUnderAnotherModel(t *testing.T) {
	gateway := changed(func(r *grid.Region) {
		r.Outside = []grid.Outside{{ID: 9, Gateways: []grid.Gateway{{Bus: 2, Share: 1}}, Model: "new"}}
	})
	for name, c := range map[string]struct {
		founded *grid.Region
		bus     int
		awaited []string
	}{
		"the model has never changed":  {gateway, 2, nil},
		"the bus has become a gateway": {TwoBuses(), 2, []string{"loads"}},
		"the bus has never been such":  {TwoBuses(), 1, nil},
	} {
		t.Run(name, func(t *testing.T) {
			a := newUnmatched(t, c.founded)
			a.enrol(0, gateway)
			a.Expect(a.Put(1, 0, Load(c.bus, 120)), nil)
			a.upgrade(nil)
			a.ExpectAwaited(c.awaited...)
		})
	}
}
