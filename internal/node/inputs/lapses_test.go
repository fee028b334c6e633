package inputs_test

import (
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

func namedUnit(id, bus int, name string) func(*grid.Region) {
	return func(r *grid.Region) {
		r.Gens = append(r.Gens, grid.Gen{ID: id, Bus: bus, InService: true, MaxMW: 20, C1: 200})
		r.Names.Gens = append(r.Names.Gens, grid.Name{ID: id, Name: name})
	}
}

func limitOf(gen int, mw float64) grid.Inputs {
	return grid.Inputs{Offers: []grid.Offer{{Gen: gen, Limits: &grid.Limits{MaxMW: mw}}}}
}

// withLine8 has four buses in a row, and perhaps a line with no name across them.
func withLine8(ends ...int) *grid.Region {
	r := TwoBuses()
	for bus := 3; bus <= 4; bus++ {
		r.Buses = append(r.Buses, grid.Bus{ID: bus})
		r.Lines = append(r.Lines, grid.Branch{ID: bus, From: bus - 1, To: bus, InService: true, MWPerRad: 100})
	}
	if ends != nil {
		r.Lines = append(r.Lines, grid.Branch{ID: 8, From: ends[0], To: ends[1], InService: true, MWPerRad: 100})
	}
	return r
}

var line8Out = grid.Inputs{Outages: []grid.Outage{{Branch: 8}}}

func TestNoOutagePassesToAnUnnamedLineWithAnotherEndUntilTheOperatorSaysSo(t *testing.T) {
	for _, first := range []*grid.Region{withLine8(), withLine8(1, 4), withLine8(1, 3)} {
		for _, answersAt := range []uint64{1, 3} {
			a := newAmended(t, first)
			a.enrol(3, withLine8(1, 3))
			a.Expect(a.Put(3, 0, line8Out), nil)
			a.Expect(a.WriteFile("ratings.csv", "interval,branch,rate_a\n3,8,11\n"), nil)
			a.enrol(0, first)
			a.enrol(3, withLine8(1, 4))
			a.expectWarning("would sit out interval 3: the outages of interval 3 are for branch 8")
			if a.runTo(answersAt); answersAt == 3 {
				a.ExpectLoads(3, false)
				a.ExpectAwaited("outages", "ratings")
			}
			a.Expect(a.Put(3, 0, line8Out), nil)
			a.Expect(a.Put(3, 0, grid.Inputs{Ratings: []grid.Rating{{Branch: 8, RateC: new(12.0)}}}), nil)
			a.expectWarning("the ratings of interval 3 in ratings.csv")
			a.Expect(a.Put(3, 0, grid.Inputs{Ratings: []grid.Rating{{Branch: 8, RateA: new(11.0)}}}), nil)
			a.expectWarning("")
			a.runTo(3)
			a.expectBid(`"outages":[{"branch":8`, `"rate_a":11`)
		}
	}
}

func TestAnOutageForALineThatWasCalledOffOpensNoOtherAndIsNamed(t *testing.T) {
	for from, other := range map[uint64]*grid.Region{3: withLine8(2, 4), 9: withLine8(1, 4)} {
		a := newAmended(t, withLine8())
		a.enrol(3, withLine8(1, 3))
		a.Expect(a.Put(3, 0, line8Out), nil)
		a.enrol(0, withLine8())
		a.enrol(from, other)
		a.expectWarning("the outages of interval 3 for branch 8")
		a.runTo(20)
		a.expectBid(`!"branch":8`)
		a.expectWarning("the outages of interval 3 for branch 8")
		a.Expect(a.Put(21, 0, line8Out), nil)
		a.expectWarning("")
	}
}

func TestAPastOfferThatNeverCountedKeepsNoRegionOut(t *testing.T) {
	a := newAmended(t, TwoBuses())
	a.enrol(2, changed(namedUnit(6, 1, "Wind")))
	a.Expect(a.Put(2, 0, limitOf(6, 300)), nil)
	a.enrol(0, TwoBuses())
	a.enrol(4, changed(namedUnit(6, 2, "Diesel")))
	a.enrol(6, changed(namedUnit(6, 2, "Diesel"), namedUnit(7, 1, "Wind")))
	a.Expect(a.Put(6, 0, limitOf(7, 250)), nil)
	a.runTo(6)
	a.expectBid(`!"gen":6`, `"pmax":250`)
	a.expectWarning("the offers of interval 2 for generator 6")
}

// afterAUnitThatWasNeverBid has sat out interval 3, in which diesel had wind's number. Solar now has that, at wind's bus.
func afterAUnitThatWasNeverBid(t *testing.T, scheduledTwice bool) *amended {
	wind, diesel := changed(namedUnit(7, 1, "wind")), changed(namedUnit(7, 2, "diesel"))
	a := newAmended(t, wind)
	a.Expect(a.Put(1, 0, limitOf(7, 5)), nil)
	a.enrol(3, diesel)
	a.Expect(a.Put(3, 0, limitOf(7, 17)), nil)
	if scheduledTwice {
		a.enrol(0, wind)
		a.enrol(3, diesel)
	}
	a.enrol(4, changed(namedUnit(7, 1, "solar")))
	a.expectWarning("would sit out interval 3")
	a.runTo(3)
	a.ExpectLoads(3, false)
	a.Passed(3, 2)
	a.open++
	a.follow()
	return a
}

func TestAnOfferWaitsAndIsNamedIfItsUnitCameAndWentWhileTheRegionSatOut(t *testing.T) {
	a := afterAUnitThatWasNeverBid(t, true)
	for range 2 + inputs.KeptWhole {
		a.expectWarning("the offers of interval 3 for generator 7 are for a change that was undone")
		a.expectBid(`"pmax":5`, `!"pmax":17`)
		a.Restart()
	}
	a.enrol(0, TwoBuses())
	a.enrol(0, changed(namedUnit(7, 2, "diesel")))
	a.expectBid(`"pmax":17`)
}

func TestAnOfferKeepsARegionOutIfTheVeryAmendmentThatItWasForHasHeld(t *testing.T) {
	a := afterAUnitThatWasNeverBid(t, false)
	a.ExpectLoads(4, false)
	a.ExpectProblem("offers of interval 3 for generator 7, but that number no longer stands for the same thing")
}

func TestAUnitThatWasNotThereHasNotBeenRenamed(t *testing.T) {
	for _, undone := range []uint64{1, 3} {
		a := newAmended(t, TwoBuses())
		a.enrol(2, changed(namedUnit(6, 1, "Wind")))
		a.Expect(a.Put(2, 0, limitOf(6, 300)), nil)
		a.runTo(undone)
		a.enrol(0, TwoBuses())
		a.enrol(5, changed(namedUnit(6, 1, "Diesel")))
		a.expectWarning("the offers of interval 2 for generator 6")
		a.runTo(5)
		a.expectBid(`!"gen":6`)
	}
}

func obligation(zone, product int, mw float64) grid.Inputs {
	o := grid.ObligationSetting{Region: 7}
	o.Zone, o.Product, o.MW = zone, product, mw
	return grid.Inputs{Obligations: []grid.ObligationSetting{o}}
}

func upward(name string, minutes float64) grid.Product {
	return grid.Product{Name: name, Direction: "up", Minutes: minutes}
}

func TestWhatMovesIntoADroppedProductsOrZonesPlaceDoesNotTakeItsInputs(t *testing.T) {
	for _, was := range []grid.ReserveRules{
		{Products: []grid.Product{upward("spinning", 10), upward("standing", 10)}},
		{Products: []grid.Product{upward("", 10), upward("", 30)}},
		{Products: []grid.Product{upward("", 10)}, Zones: [][]int{{1, 2, 3}, {3}}},
	} {
		a := newAmended(t, TwoBuses())
		amend := func(rules grid.ReserveRules) {
			a.enrolUnseen(0, TwoBuses())
			a.rosters[len(a.rosters)-1].Reserves = rules
			a.follow()
		}
		zone := min(len(was.Zones), 1)
		amend(was)
		a.Expect(a.Put(1, 0, obligation(zone, 1, 180)), nil)
		a.expectBid(`"mw":180`)
		amend(grid.ReserveRules{Products: was.Products[1-zone:], Zones: was.Zones[zone:]})
		a.expectBid(`!"mw":180`)
		a.expectWarning("the obligations of interval 1")
	}
}

func TestALapseIsForetoldAndIsNamedUntilItIsMendedOrLongPast(t *testing.T) {
	for _, mended := range []bool{true, false} {
		a := newAmended(t, TwoBuses(), upward("spin 10", 10))
		a.Expect(a.Put(1, 0, obligation(0, 1, 180)), nil)
		a.enrol(9, TwoBuses(), upward("spin 15", 15))
		a.expectWarning("will not count from interval 9")
		a.runTo(20)
		a.Restart()
		a.expectBid(`!"mw":180`)
		a.expectWarning("the obligations of interval 1")
		if mended {
			a.Expect(a.Put(21, 0, obligation(0, 1, 170)), nil)
		} else {
			a.Dispatch(3000)
		}
		a.expectWarning("")
	}
}

func TestARetiredUnitsRowKeepsOutNoFileOnceItsNumberIsAnothers(t *testing.T) {
	const offers = "interval,gen,pmin,pmax\n1,Spare,0,9\n7,Spare,0,8\n"
	for bus, between := range map[int]*grid.Region{1: TwoBuses(), 2: changed(namedUnit(6, 1, "Spare"))} {
		a := newAmended(t, changed(namedUnit(6, 1, "Spare")))
		a.Expect(a.WriteFile("offers.csv", offers), nil)
		a.enrol(2, between)
		a.runTo(3)
		a.enrol(5, changed(namedUnit(6, bus, "Wind")))
		a.Expect(a.WriteFile("offers.csv", offers+"3,1,0,70\n"), nil)
		a.runTo(7)
		a.Expect(a.WriteFile("offers.csv", offers+"7,1,0,66.5\n"), nil)
		a.expectBid(`!"gen":6`, `"pmax":66.5`)
		if a.WriteFile("offers.csv", offers+"9,Spare,0,0\n") == nil {
			t.Error("a new row for the retired unit is taken")
		}
		a.Expect(a.WriteFile("offers.csv", offers+"1,Wind,0,19.5\n"), nil)
		a.expectBid(`"pmax":19.5`)
	}
}

func TestARowUnderARenamedUnitsOldNameIsNotPassedOver(t *testing.T) {
	a := newAmended(t, changed(namedUnit(6, 1, "Spare")))
	a.Expect(a.WriteFile("offers.csv", "interval,gen,pmin,pmax\n1,Spare,0,9\n"), nil)
	a.enrol(0, changed(namedUnit(6, 1, "Reserve")))
	a.ExpectProblem("")
	a.expectBid(`"pmax":9`)
	const offers = "interval,gen,pmin,pmax\n1,Spare,0,9\n"
	if a.WriteFile("offers.csv", offers+"3,Spare,0,7\n") == nil {
		t.Error("a new row under the old name is neither bid nor turned away")
	}
	a.Expect(a.WriteFile("offers.csv", offers+"3,Reserve,0,8\n"), nil)
	a.expectBid(`"pmax":9`)
	a.expectBid(`"pmax":8`)
}

func TestARowUnderARenamedBussOldNameKeepsOutNoFile(t *testing.T) {
	named := func(name string) *grid.Region {
		return changed(func(r *grid.Region) { r.Names.Buses = grid.NameList{{ID: 1, Name: name}} })
	}
	a := newAmended(t, named("Dock"))
	a.Expect(a.WriteLoads("1,Dock,11\n"), nil)
	a.enrol(0, named("Harbour"))
	a.Expect(a.WriteLoads("1,Dock,11\n3,Harbour,13\n"), nil)
	a.runTo(2)
	a.expectBid(`"mw":11`)
	a.expectBid(`"mw":13`)
}

func TestARowIsNewIfItNamesAnotherUnit(t *testing.T) {
	a := newAmended(t, TwoBuses())
	for _, name := range []string{"Wind", "Diesel"} {
		a.enrol(0, TwoBuses())
		a.enrol(2, changed(namedUnit(6, 1, name)))
		a.Expect(a.WriteFile("offers.csv", "interval,gen,pmin,pmax\n2,"+name+",0,9\n"), nil)
	}
	a.runTo(2)
	a.expectBid(`"pmax":9`)
}

func TestAnOfferUnderAComingNameHoldsHoweverThatNameComesOrIfItDoesNot(t *testing.T) {
	solar, wind := changed(namedUnit(6, 1, "Solar")), changed(namedUnit(6, 1, "Wind"))
	for _, then := range [][2]*grid.Region{{TwoBuses(), wind}, {solar, solar}} {
		a := newAmended(t, solar)
		a.enrol(3, wind)
		a.Expect(a.Put(3, 0, limitOf(6, 7)), nil)
		a.enrol(0, then[0])
		a.enrol(3, then[1])
		a.runTo(3)
		a.expectBid(`"pmax":7`)
	}
}

func TestALossPointForABranchThatHasMovedKeepsNoRegionOut(t *testing.T) {
	point := func(mw float64) grid.Inputs { return grid.Inputs{Flows: []grid.Flow{{Branch: 8, MW: mw}}} }
	for _, from := range []uint64{0, 3} {
		a := newAmended(t, withLine8(1, 3))
		a.Expect(a.WriteFile("flows.csv", "interval,branch,mw\n1,8,41\n"), nil)
		a.Expect(a.Put(2, 0, point(42)), nil)
		a.enrol(from, withLine8(1, 4))
		a.expectWarning("the flows of interval 2 for branch 8")
		a.runTo(3)
		a.Restart()
		a.expectBid(`!"branch":8`)
		a.Expect(a.Put(4, 0, point(43)), nil)
		a.runTo(4)
		a.expectBid(`"mw":43`)
		a.expectWarning("")
	}

	a, shifted := newAmended(t, withLine8(1, 3)), withLine8(1, 4) // the branch is still there, under another number
	shifted.Lines = append(shifted.Lines, grid.Branch{ID: 9, From: 1, To: 3, InService: true, MWPerRad: 100})
	a.Expect(a.Put(1, 0, point(42)), nil)
	a.enrol(3, shifted)
	a.expectWarning("would sit out interval 3")
}
