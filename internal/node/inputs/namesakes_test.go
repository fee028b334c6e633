package inputs_test

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

const limitsHeader = "interval,gen,pmin,pmax\n"

// withRetiredUnit has had unit 6, "Gas", and has these rows for it. Interval 2 is open.
func withRetiredUnit(t *testing.T, file, text string) *amended {
	a := newAmended(t, changed(namedUnit(6, 1, "Gas")))
	a.Expect(a.WriteFile(file, text), nil)
	a.runTo(2)
	a.enrol(0, TwoBuses())
	return a
}

func TestARowThatNamesANewUnitCountsThoughARetiredOneWithItsNumberHadTheSame(t *testing.T) {
	for _, writtenIn := range []uint64{2, 3} {
		a := withRetiredUnit(t, "offers.csv", limitsHeader+"5,Gas,0,17\n")
		a.enrol(3, changed(namedUnit(6, 2, "Wind")))
		a.runTo(writtenIn)
		a.Expect(a.WriteFile("offers.csv", limitsHeader+"5,Wind,0,17\n"), nil)
		a.runTo(5)
		a.expectBid(`"pmax":17`)
	}
}

func TestARetiredUnitsPastRowIsNotBidForOneThatGetsItsName(t *testing.T) {
	for file, text := range map[string]string{
		"offers.csv": limitsHeader + "1,Gas,0,17\n",
		"ramps.csv":  "interval,gen,up,down\n1,Gas,17,17\n",
	} {
		for _, writtenIn := range []uint64{2, 3} {
			t.Run(fmt.Sprint(file, writtenIn), func(t *testing.T) {
				a := withRetiredUnit(t, file, text)
				a.enrol(3, changed(namedUnit(7, 2, "Gas")))
				a.runTo(writtenIn)
				a.Expect(a.WriteFile(file, "# again\n"+text), nil)
				a.runTo(3)
				a.expectWarning("for generator 7 are from before a change")
				a.expectBid(`!:17`)
				a.Restart()
				a.Expect(a.WriteFile(file, text), nil)
				a.expectBid(`!:17`)
			})
		}
	}
}

func TestARowWithOnlyThePartOfANameThatTwoUnitsShareStaysWithTheRetiredOne(t *testing.T) {
	for _, number := range []int{6, 7} {
		text := limitsHeader + "1,Harbour,0,17\n"
		a := newAmended(t, changed(namedUnit(6, 1, "Harbour (1-1)")))
		a.Expect(a.WriteFile("offers.csv", text), nil)
		a.expectBid(`"pmax":17`)
		a.enrol(0, TwoBuses())
		a.enrol(0, changed(namedUnit(number, 2, "Harbour (2-1)")))
		a.Expect(a.WriteFile("offers.csv", "# again\n"+text), nil)
		a.expectBid(`!"pmax":17`)
	}
}

func TestARetiredUnitsPlanIsDoubtedIfAnotherGetsItsName(t *testing.T) {
	a := withRetiredUnit(t, "offers.csv", limitsHeader+"5,Gas,0,17\n")
	a.enrol(0, changed(namedUnit(7, 2, "Gas")))
	a.expectWarning("would sit out interval 5")
	a.runTo(5)
	a.sitOutTo(6, 4)
	a.Expect(a.Put(6, 0, limitOf(7, 18)), nil)
	a.expectBid(`"pmax":18`)
}

func TestARowIsDoubtedIfItsNameGoesToAnotherNumberAndAnotherBusAtOnce(t *testing.T) {
	a := newAmended(t, changed(namedUnit(6, 1, "Gas")))
	a.Expect(a.WriteFile("offers.csv", limitsHeader+"1,Gas,0,17\n"), nil)
	a.enrol(2, changed(namedUnit(7, 2, "Gas")))
	a.runTo(2)
	a.sitOutTo(3, 1)
	a.Expect(a.Put(3, 0, limitOf(7, 18)), nil)
	a.expectBid(`"pmax":18`)
}

func TestARowThatIsWrittenForTheNewBearerOfANameCounts(t *testing.T) {
	for _, rows := range [][2]string{
		{"5,Gas,0,16\n", "5,Gas,0,17\n"},
		{"1,Gas,0,17\n", "1,Gas,0,17\n5,Gas,0,17\n"},
		{"5,6,0,17\n", "5,6,0,17\n5,Gas,0,17\n"},
	} {
		a := withRetiredUnit(t, "offers.csv", limitsHeader+rows[0])
		a.enrol(3, changed(namedUnit(7, 2, "Gas")))
		a.Expect(a.WriteFile("offers.csv", limitsHeader+rows[1]), nil)
		a.runTo(5)
		a.expectBid(`"gen":7`, `"pmax":17`)
	}
}

func TestABranchThatIsTurnedRoundKeepsItsOutageButNotItsLossPoint(t *testing.T) {
	point := func(mw float64) grid.Inputs { return grid.Inputs{Flows: []grid.Flow{{Branch: 8, MW: mw}}} }
	for _, from := range []uint64{0, 3} {
		a := newAmended(t, withLine8(1, 3))
		a.Expect(a.WriteFile("flows.csv", "interval,branch,mw\n1,8,41\n"), nil)
		a.Expect(a.Put(2, 0, point(42)), nil)
		a.Expect(a.Put(2, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 8}}}), nil)
		a.enrol(from, withLine8(3, 1))
		a.expectWarning("the flows of interval 2 for branch 8")
		a.Expect(a.Put(4, 0, point(-43)), nil)
		a.runTo(3)
		a.Restart()
		a.expectBid(`!"mw":41`, `!"mw":42`, `"branch":8`)
		a.expectBid(`"mw":-43`)
	}
}

func TestAnOutageIsDoubtedIfItsBranchGoesAsAnotherComesInItsPlace(t *testing.T) {
	a := newAmended(t, withLine8(1, 3))
	a.Expect(a.Put(1, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 8}}, Flows: []grid.Flow{{Branch: 8, MW: 41}}}), nil)
	next := withLine8(1, 3)
	line := &next.Lines[len(next.Lines)-1]
	line.ID, line.MWPerRad = 9, 120
	a.enrol(2, next)
	a.expectWarning("would sit out interval 2")
	a.expectWarning("the flows of interval 1 for branch 8")
	a.runTo(2)
	a.sitOutTo(3, 1)
	a.Expect(a.Put(3, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 9}}}), nil)
	a.expectBid(`"branch":9`)
}

func TestARowWithAUnitsWholeNameCountsThoughARetiredSisterHadTheSame(t *testing.T) {
	first, second := namedUnit(7, 1, "Harbour (1-1)"), namedUnit(6, 1, "Harbour (1-2)")
	for name, next := range map[string]*grid.Region{
		"Harbour (1-2)": changed(second),
		"Harbour (1-3)": changed(second, namedUnit(7, 1, "Harbour (1-3)")),
	} {
		for _, interval := range []string{"1,", "4,"} {
			t.Run(interval+name, func(t *testing.T) {
				a := newAmended(t, changed(second, first))
				a.Expect(a.WriteFile("offers.csv", limitsHeader+interval+"Harbour (1-1),0,17\n"), nil)
				a.runTo(2)
				a.enrol(0, changed(second))
				a.enrol(0, next)
				a.Expect(a.WriteFile("offers.csv", limitsHeader+interval+name+",0,17\n"), nil)
				a.runTo(4)
				a.expectBid(`"pmax":17`)
			})
		}
	}
}

func namedLine(id, from, to int, name string) *grid.Region {
	r := withLine8(from, to)
	r.Lines[len(r.Lines)-1].ID, r.Names.Branches = id, grid.NameList{{ID: id, Name: name}}
	return r
}

func TestALapsedRowDoesNotComeBackUnderANewName(t *testing.T) {
	for _, writtenIn := range []uint64{2, 3} {
		a := newAmended(t, namedLine(8, 1, 3, "Coast"))
		a.Expect(a.WriteFile("flows.csv", "interval,branch,mw\n4,Coast,41\n"), nil)
		a.enrol(0, namedLine(8, 3, 1, "Coast"))
		a.enrol(3, namedLine(8, 3, 1, "Shore"))
		a.runTo(writtenIn)
		a.Expect(a.WriteFile("flows.csv", "interval,branch,mw\n4,Shore,41\n"), nil)
		a.runTo(4)
		a.Restart()
		a.expectBid(`!"mw":41`)
	}
}

func TestAUnitThatComesBackUnderANewNameDoesSoWithoutItsOldRows(t *testing.T) {
	called := func(name string) *grid.Region {
		return changed(plant, func(r *grid.Region) { r.Names.Gens = grid.NameList{{ID: 5, Name: name}} })
	}
	a := newAmended(t, called("Gas"))
	a.Expect(a.Put(1, 0, plantsNeeds), nil)
	a.Expect(a.WriteFile("offers.csv", "interval,gen,pmin,pmax,c2,c1\n1,Gas,,,0,17\n"), nil)
	a.runTo(2)
	a.enrol(0, TwoBuses())
	a.enrol(3, called("Harbour"))
	a.Expect(a.Put(3, 0, plantsNeeds), nil)
	a.runTo(3)
	a.Expect(a.WriteFile("offers.csv", "interval,gen,pmin,pmax,c2,c1\n1,Harbour,,,0,17\n"), nil)
	a.expectBid(`"pmax":77`, `!"c1":17`)
}

func TestABranchThatIsTurnedRoundAndRenumberedLosesItsLossPoint(t *testing.T) {
	a := newAmended(t, namedLine(8, 1, 3, "Coast"))
	a.Expect(a.WriteFile("flows.csv", "interval,branch,mw\n1,Coast,41\n"), nil)
	a.enrol(2, namedLine(9, 3, 1, "Coast"))
	a.runTo(2)
	a.expectWarning("the flows of interval 1 for branch 9")
	a.expectBid(`!"mw":41`)
}

func rebuiltLine8() *grid.Region {
	r := withLine8(1, 3)
	line := &r.Lines[len(r.Lines)-1]
	line.ID, line.MWPerRad, line.LimitMW = 9, 120, 70
	return r
}

func TestInputsThatHaveEndedAreNotDoubtedWhenTheirBranchIsRebuilt(t *testing.T) {
	inService := grid.Inputs{Outages: []grid.Outage{{Branch: 8, InService: true}}}
	a := newAmended(t, withLine8(1, 3))
	a.Expect(a.WriteFile("outages.csv", "interval,branch,status\n1,8,0\n"), nil)
	a.Expect(a.WriteFile("ratings.csv", "interval,branch,rate_a\n1,8,11\n2,8,70\n"), nil)
	a.Expect(a.Put(2, 0, inService), nil)
	a.Expect(a.Put(4, 0, inService), nil)
	a.enrol(3, rebuiltLine8())
	a.runTo(4)
	a.Restart()
	a.expectBid(`!"branch"`)
}

func TestAPlanIsDoubtedWhenItsBranchIsRebuiltThoughAnEarlierOutageHasEnded(t *testing.T) {
	a := newAmended(t, withLine8(1, 3))
	a.Expect(a.WriteFile("outages.csv", "interval,branch,status\n1,8,0\n2,8,1\n5,8,0\n"), nil)
	a.enrol(3, rebuiltLine8())
	a.expectWarning("anew for branch 9")
	a.runTo(5)
	a.sitOutTo(6, 4)
}

func TestARatingIsDoubtedIfARebuiltBranchHasAnother(t *testing.T) {
	a := newAmended(t, withLine8(1, 3))
	a.Expect(a.WriteFile("ratings.csv", "interval,branch,rate_a\n1,8,70\n2,8,11\n"), nil)
	a.enrol(3, rebuiltLine8())
	a.runTo(3)
	a.sitOutTo(4, 2)
}

func withInterface(signed, from, to int) *grid.Region {
	r := withLine8(from, to)
	r.Interfaces = []grid.LimitedInterface{grid.Interface{ID: 1, Branches: []int{signed}}.Unlimited()}
	return r
}

func TestAnInterfaceKeepsItsLimitIfItsSignChangesWithItsBranch(t *testing.T) {
	limit := grid.Inputs{Interfaces: []grid.InterfaceLimit{{Interface: 1, MaxMW: new(grid.Bound(23))}}}
	a := newAmended(t, withInterface(8, 1, 3))
	a.Expect(a.Put(1, 0, limit), nil)
	a.enrol(2, withInterface(-8, 3, 1))
	a.runTo(2)
	a.expectBid(`"max_mw":23`)
	a.enrol(4, withInterface(8, 3, 1)) // which does reverse it
	a.expectWarning("no longer stands for the same thing")
}

// withTurnedLine has turned line 8 round in its file, but not on the pool's map.
func withTurnedLine(t *testing.T) *amended {
	a := newAmended(t, withInterface(8, 1, 3))
	a.enrol(0, withInterface(-8, 3, 1))
	o := *a.Outlook()
	o.Markets = []grid.Market{{Interfaces: []grid.Interface{{ID: 1, Branches: []int{8}}}}}
	a.Amend(o)
	return a
}

func TestAnAgentWarnsOfABranchThatThePoolsMapCountsTheOtherWay(t *testing.T) {
	withTurnedLine(t).expectWarning("interface 1 has -8 in the region's file, but 8 on the pool's map")
}
