package inputs_test

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

const limitsHeader = "interval,gen,pmin,pmax\n"

func limitOf(gen int, mw float64) grid.Inputs {
	return grid.Inputs{Offers: []grid.Offer{{Gen: gen, Limits: &grid.Limits{MaxMW: mw}}}}
}

func namedUnit(id, bus int, name string) func(*grid.Region) {
	return func(r *grid.Region) {
		r.Gens = append(r.Gens, grid.Gen{ID: id, Bus: bus, InService: true, MaxMW: 20, C1: 200})
		r.Names.Gens = append(r.Names.Gens, grid.Name{ID: id, Name: name})
	}
}

// split moves 8 MW of bus 2's load, and line 1's end, to a new bus.
func split(r *grid.Region) {
	r.Buses[1].LoadMW, r.Lines[0].To = 12, 3
	r.Buses = append(r.Buses, grid.Bus{ID: 3, LoadMW: 8})
	r.Lines = append(r.Lines, grid.Branch{ID: 2, From: 2, To: 3, InService: true, MWPerRad: 1e4})
}

func rated(mw float64) func(*grid.Region) { return func(r *grid.Region) { r.Gens[0].MaxMW = mw } }

func TestAMovedLineOrUnitKeepsItsPlans(t *testing.T) {
	a := newAmended(t, TwoBuses())
	a.Expect(a.Put(1, 0, LineOut), nil)
	a.Expect(a.WriteFile("offers.csv", limitsHeader+"5,1,0,40\n"), nil)
	a.enrol(3, changed(split, func(r *grid.Region) { r.Gens[0].Bus = 3 }))
	a.expectWarning("")
	a.runTo(5)
	a.expectBid(`"branch":1,"status":false`, `"pmax":40`)
}

func TestANewBusHasNoLoadUntilItIsGivenOneInARegionThatIsFed(t *testing.T) {
	a := newAmended(t, TwoBuses())
	a.Rules.InputBounds = grid.InputBounds{MaxJumpMW: 5}
	a.Restart()
	a.Expect(a.Put(1, 0, Load(2, 22)), nil)
	a.enrol(3, changed(split))
	a.expectWarning("from interval 3, bus 3 is new, and has no load until it is given one")
	a.runTo(3)
	a.Expect(a.Put(3, 0, Load(2, 23)), nil) // the file's figure is no jump, since it is not bid
	a.expectBid(`{"bus":2,"mw":23},{"bus":3,"mw":0}`)
	a.Restart()
	a.expectWarning("bus 3 is new")
	a.Expect(a.Put(4, 0, Load(3, 30)), nil) // nor is its first load
	a.expectWarning("")
	a.expectBid(`{"bus":3,"mw":30}`)
	a.Expect(a.Put(5, 0, Load(3, 60)), inputs.ErrBeyondBound)
}

func TestANewBusHasItsFilesLoadInARegionThatIsNotFed(t *testing.T) {
	a := newAmended(t, TwoBuses())
	a.enrol(2, changed(split))
	a.runTo(2)
	a.expectBid(`!"loads"`)
	a.expectWarning("")
}

func TestNoOldOfferRunsAUnitAboveARatingThatALaterFileHasLowered(t *testing.T) {
	const rows = limitsHeader + "7,1,0,30\n8,1,0,95\n"
	for how, lower := range map[string]func(*amended){
		"an amendment": func(a *amended) {
			a.enrol(3, changed(rated(50), newLine))
			a.expectWarning("from interval 3, the offer of interval 1 for generator 1 has a pmax of 100 MW")
			a.runTo(3)
		},
		"an edit": func(a *amended) {
			a.runTo(3)
			a.unmatched = true
			a.enrolUnseen(0, changed(rated(50)))
			a.follow()
		},
		"while the unit was away": func(a *amended) {
			a.enrol(2, changed(func(r *grid.Region) { r.Gens = nil }))
			a.enrol(3, changed(rated(50)))
			a.runTo(3)
		},
	} {
		t.Run(how, func(t *testing.T) {
			a := newAmended(t, TwoBuses())
			a.Rules.InputBounds = grid.InputBounds{MaxBeyondUnitMW: 20}
			a.Restart()
			a.Expect(a.Put(1, 0, grid.Inputs{Offers: []grid.Offer{{Gen: 1, Limits: &grid.Limits{MinMW: 60, MaxMW: 100}}}}), nil)
			a.Expect(a.WriteFile("offers.csv", rows), nil)
			lower(a)
			a.runTo(4)
			a.Restart()
			a.expectWarning("older than the file that lowers that to 50 MW")
			a.Expect(a.Put(4, 0, grid.Inputs{Offers: []grid.Offer{{Gen: 1, InService: new(true)}}}), nil)
			a.expectBid(`"pmin":50,"pmax":50`)
			a.Expect(a.Put(5, 0, limitOf(1, 100)), inputs.ErrBeyondBound)
			a.Expect(a.Put(5, 0, limitOf(1, 65)), nil) // a new offer overrules the file, as ever
			a.expectBid(`"pmax":65`)
			a.Expect(a.WriteFile("offers.csv", rows+"10,1,0,66\n"), nil) // which says nothing new of the plan for 8
			a.runTo(7)
			a.expectBid(`"pmax":30`)
			a.expectBid(`"pmax":50`)
			a.runTo(10)
			a.expectBid(`"pmax":66`)
			a.expectWarning("")
		})
	}
}

func TestAnOldOfferCountsAgainOnceItsRatingIsRestored(t *testing.T) {
	a := newAmended(t, TwoBuses())
	a.Expect(a.Put(1, 0, limitOf(1, 110)), nil)
	a.enrol(2, changed(rated(50)))
	a.enrol(3, changed(rated(70)))
	a.enrol(4, TwoBuses())
	for _, mw := range []string{"110", "50", "70", "110"} {
		a.expectBid(`"pmax":` + mw)
	}
}

func TestABidAtALoweredRatingIsMadeAgainByARunThatLacksIt(t *testing.T) {
	a := newAmended(t, TwoBuses())
	a.Expect(a.Put(1, 0, limitOf(1, 100)), nil)
	a.enrol(2, changed(rated(50)))
	a.Dispatch(1)
	a.Flush()
	a.open++
	a.follow()
	a.runTo(3)
	a.LoseUnwritten()
	a.Store = nil
	a.Restart()
	a.ExpectProblem("")
	if read, err := a.Read(2); err != nil || read.Opening == nil || read.InForce.Offers[0].MaxMW != 50 {
		t.Errorf("interval 2 reads as %+v: %v", read, err)
	}
}

func TestAnEntryForRetiredEquipmentCostsNothingElse(t *testing.T) {
	a := newAmended(t, changed(namedUnit(6, 1, "Gas")))
	a.enrol(2, TwoBuses())
	a.runTo(2)
	request := grid.Inputs{Loads: Load(1, 11).Loads, Telemetry: []grid.Telemetry{{Gen: 6, MW: 5}, {Gen: 1, MW: 9}}}
	a.Expect(a.Put(2, 0, request), nil)
	if said := strings.Join(a.Uncounted(2, request), "; "); !strings.Contains(said, "no longer has generator 6") {
		t.Errorf("the answer says %q", said)
	}
	a.expectWarning("the telemetry of interval 2 for generator 6 “Gas” does not count")
	a.expectBid(`"mw":11`, `"gen":1`, `!"gen":6`)
	a.Expect(a.WriteFile("offers.csv", limitsHeader+"3,Gas,0,17\n3,1,0,18\n"), nil)
	a.expectBid(`"pmax":18`, `!"gen":6`)
	a.runTo(6)
	a.expectWarning("")

	a.Expect(a.Put(6, 0, limitOf(6, -1)), inputs.ErrInvalid) // an undoing would bid that
	a.Expect(a.Put(6, 0, limitOf(7, 1)), inputs.ErrInvalid)
	a.enrol(0, changed(namedUnit(6, 1, "Gas")))
	a.expectBid(`"pmax":17`)
}

func TestARowKeepsItsEquipmentUnderAFormerName(t *testing.T) {
	a := newAmended(t, changed(namedUnit(6, 1, "Gas")))
	a.Expect(a.WriteFile("offers.csv", limitsHeader+"1,Gas,0,17\n"), nil)
	a.enrol(2, changed(namedUnit(6, 2, "Harbour")))
	a.runTo(3)
	a.expectBid(`"pmax":17`)
	a.Expect(a.WriteFile("offers.csv", limitsHeader+"1,Gas,0,17\n4,Gas,0,16\n5,Harbour,0,15\n"), nil)
	a.expectBid(`"pmax":16`)
	a.expectBid(`"pmax":15`)
}

func TestNoNewRowHasABareNumberOnceTheFeedsUseKeys(t *testing.T) {
	const old = limitsHeader + "1,6,0,17\n9,6,0,19\n"
	a := newAmended(t, changed(namedUnit(6, 1, "Gas")))
	a.Expect(a.WriteFile("offers.csv", old), nil)
	a.enrol(3, changed(namedUnit(6, 1, "Gas"), func(r *grid.Region) { r.Register.FeedsUse = grid.FeedsUseKeys }))
	a.Expect(a.WriteFile("offers.csv", old+"2,6,0,16\n"), nil)
	a.Expect(a.WriteFile("offers.csv", old+"3,6,0,16\n"), inputs.ErrBareNumber)
	a.Expect(a.WriteFile("offers.csv", old+"3,Gas,0,15\n"), nil)
	a.Expect(a.WriteLoads("3,1,11\n"), nil)
	a.runTo(3)
	a.expectBid(`"pmax":15`)
	a.runTo(9)
	a.expectBid(`"pmax":19`)
}
