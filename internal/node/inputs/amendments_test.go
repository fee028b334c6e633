package inputs_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
	"tieline.dev/tieline/internal/protocol/pool"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// An amended agent is in a pool that a test amends. Another region of that has had bus 50 and generator 5.
// Each file gets its register from the last, as 'pool recut' would give it.
type amended struct {
	*fixture
	rosters   []inputs.Terms
	open      uint64 // the first interval that has no outcome
	unmatched bool   // its files have no registers, as before format 5
}

func newAmended(t *testing.T, r *grid.Region, products ...grid.Product) *amended {
	a := &amended{fixture: newFixture(t), open: 1}
	a.enrol(0, r, products...)
	return a
}

// enrol amends the pool from an interval on, or with 0 at once.
func (a *amended) enrol(from uint64, r *grid.Region, products ...grid.Product) {
	a.enrolUnseen(from, r, products...)
	a.follow()
}

func (a *amended) enrolUnseen(from uint64, r *grid.Region, products ...grid.Product) {
	if len(a.rosters) > 0 && !a.unmatched {
		r = a.matched(r, max(from, a.open))
	}
	t := TermsOf(r, from)
	t.Version, t.Reserves.Products = len(a.rosters)+1, products
	a.rosters = append(a.rosters, t)
}

// matched returns a file with its register. Its numbers are the permanent ones already.
func (a *amended) matched(file *grid.Region, first uint64) *grid.Region {
	r, last := file.Clone(), a.rosters[len(a.rosters)-1].Region
	r.Register = grid.Register{Edition: fmt.Sprint(len(a.rosters)), FeedsUse: file.Register.FeedsUse}
	for _, k := range grid.Kinds {
		for id := 1; id <= 50; id++ {
			e, comes := last.Register.Entry(k, id), r.Has(k, id) && !last.Has(k, id)
			e.InputsFrom = max(e.InputsFrom, file.Register.Entry(k, id).InputsFrom)
			switch {
			case last.Has(k, id) && !r.Has(k, id):
				e.Retired = new(grid.Retired)
			case comes && id == [...]int{50, 5, 9, 0}[k]:
				e.Retired, e.Transferred, e.InputsFrom = nil, true, first
			case comes:
				e.Retired, e.Added = nil, e.Retired == nil || e.Added
			}
			if name := last.Names.Of(k).Of(id); name != "" && name != r.Names.Of(k).Of(id) {
				e.Keys = append(slices.Clip(e.Keys), name)
			}
			if r.Has(k, id) || e.Retired != nil {
				*r.Register.Of(k) = append(*r.Register.Of(k), e)
			}
		}
	}
	return r
}

func (a *amended) follow() {
	now := len(a.rosters) - 1
	for a.rosters[now].From > a.open {
		now--
	}
	o := inputs.Outlook{Present: a.rosters[now], Coming: slices.Clone(a.rosters[now+1:])}
	o.Others = []*pool.Member{{Territory: pool.Territory{Buses: []int{50}, Gens: []int{5}}}}
	for _, t := range a.rosters {
		if t.From != 0 && t.Version < o.Present.Version {
			o.Passed = append(o.Passed, t)
		}
		o.Filed, o.ReserveHistory = append(o.Filed, t.Region), append(o.ReserveHistory, t.Reserves)
		o.Enrolments = append(o.Enrolments, &pool.Member{Territory: pool.TerritoryOf(t.Region), OutsideModel: t.Region.OutsideModel()})
	}
	a.Amend(o)
}

// runTo dispatches the intervals before one.
func (a *amended) runTo(interval uint64) {
	a.Helper()
	for a.open < interval {
		a.Dispatch(a.open)
		a.open++
		a.follow()
	}
}

// expectBid dispatches the open interval, whose bid must have some JSON, or with a leading ! must lack it.
func (a *amended) expectBid(parts ...string) {
	a.Helper()
	a.runTo(a.open + 1)
	read, err := a.Read(a.open - 1)
	a.Expect(err, nil)
	text, _ := json.Marshal(read.InForce)
	for _, part := range parts {
		if words, lacks := strings.CutPrefix(part, "!"); strings.Contains(string(text), words) == lacks {
			a.Fatalf("interval %d has the bid %s, want %s", a.open-1, text, part)
		}
	}
}

func changed(changes ...func(*grid.Region)) *grid.Region {
	r := TwoBuses()
	for _, change := range changes {
		change(r)
	}
	return r
}

func newLine(r *grid.Region) {
	r.Lines = append(r.Lines, grid.Branch{ID: 8, From: 1, To: 2, InService: true, MWPerRad: 100})
}

// plant is a bus of the other region's, with its unit and its line.
func plant(r *grid.Region) {
	r.Buses = append(r.Buses, grid.Bus{ID: 50})
	r.Gens = append(r.Gens, grid.Gen{ID: 5, Bus: 50, InService: true, MaxMW: 100, C1: 20})
	r.Lines = append(r.Lines, grid.Branch{ID: 9, From: 2, To: 50, InService: true, MWPerRad: 100})
}

var (
	plantsNeeds = grid.Inputs{Loads: Load(50, 7).Loads, Offers: []grid.Offer{{Gen: 5, Limits: &grid.Limits{MaxMW: 77}}}}
	plantsCurve = grid.Inputs{Curves: []grid.OfferCurve{{Gen: 5, Points: grid.Curve{{MW: 100, Price: 900}}}}}
)

func TestAUnitThatWasLentDoesNotReturnOnItsOldInputs(t *testing.T) {
	const offers = "interval,gen,pmin,pmax\n1,5,0,77\n"
	for name, give := range map[string]func(*amended){
		"requests": func(a *amended) { a.Expect(a.Put(1, 0, plantsNeeds), nil) },
		"files": func(a *amended) {
			a.Expect(a.WriteLoads("1,50,7\n"), nil)
			a.Expect(a.WriteFile("offers.csv", offers), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAmended(t, changed(plant))
			give(a)
			a.Expect(a.Put(2, 0, plantsCurve), nil)
			a.Expect(a.Put(6, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 9}}}), nil)
			a.enrol(3, TwoBuses())
			a.enrol(5, changed(plant))
			a.expectWarning("would sit out interval 5")
			a.runTo(5)
			a.Expect(a.WriteFile("offers.csv", offers+"1,1,0,90\n"), nil)
			a.Restart()
			if name == "files" { // in which the row is not new
				a.ExpectAwaited("loads", "offers")
			}
			a.ExpectLoads(5, false)
			a.expectWarning("the cost of interval 2 for generator 5 is from before a change of owner")
			a.Expect(a.Put(5, 0, plantsNeeds), nil)
			a.expectBid(`!"price":900`)
			a.expectBid(`"branch":9`) // a plan for after the return
		})
	}
}

func TestALineThatWasOnlyLeftOutOfTheModelKeepsItsOutage(t *testing.T) {
	a := newAmended(t, changed(newLine))
	a.Expect(a.Put(1, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 8}}}), nil)
	a.enrol(2, TwoBuses())
	a.enrol(9, changed(newLine))
	a.runTo(9)
	a.expectBid(`"branch":8`)
}

func TestALoadThatIsGivenForAFormerGatewayIsBid(t *testing.T) {
	a := newAmended(t, changed(func(r *grid.Region) {
		r.Outside = []grid.Outside{{ID: 9, Gateways: []grid.Gateway{{Bus: 2, Share: 1}}, Model: "old"}}
	}))
	a.enrol(3, TwoBuses())
	a.Expect(a.Put(3, 0, Load(2, 55)), nil)
	a.Expect(a.WriteLoads("4,2,56\n"), nil)
	a.expectWarning("")
	a.runTo(3)
	a.expectBid(`"mw":55`)
	a.expectBid(`"mw":56`)
}

func unitAt(bus int) func(*grid.Region) {
	return func(r *grid.Region) {
		r.Gens = append(r.Gens, grid.Gen{ID: 6, Bus: bus, InService: true, MaxMW: 20, C1: 200})
	}
}

func TestAPastRowMayNameAUnitThatLeftSeveralChangesAgo(t *testing.T) {
	const offers = "interval,gen,pmin,pmax\n1,6,0,9\n"
	a := newAmended(t, changed(unitAt(1)))
	a.Expect(a.WriteFile("offers.csv", offers), nil)
	a.enrol(2, TwoBuses())
	a.enrol(3, changed(newLine))
	a.runTo(3)
	a.Expect(a.WriteFile("offers.csv", offers+"3,1,0,0\n"), nil)
}

func TestARunThatBeginsUnderAnOlderRosterSetsNothingAside(t *testing.T) {
	a := newAmended(t, TwoBuses())
	a.enrol(0, changed(plant))
	a.Expect(a.Put(1, 0, plantsNeeds), nil)
	a.Expect(a.Put(1, 0, plantsCurve), nil)
	a.runTo(2)
	a.Amend(inputs.Outlook{Present: a.rosters[0]})
	a.Restart()
	a.follow()
	a.expectBid(`"price":900`)
}

func TestFilesThatComeJustAsTheVaultIsLostAreOfferedAgain(t *testing.T) {
	f := newFixture(t)
	f.Restore(nil)
	files := inputs.Files{Sources: map[string]inputs.Source{"loads": {}}, Rows: schedule.Rows{9: Load(1, 11)}}
	f.Expect(f.TakeFiles(files), inputs.ErrUnsure)
}

func TestAnInputIsPromisedForWhenItsNumberIsToBePutBack(t *testing.T) {
	a := newAmended(t, changed(unitAt(1)))
	a.Expect(a.Put(1, 0, grid.Inputs{Offers: []grid.Offer{{Gen: 6, Limits: &grid.Limits{MaxMW: 9}}}}), nil)
	a.enrol(3, changed(unitAt(2)))
	a.enrol(4, changed(unitAt(1)))
	if read, err := a.Read(4); err != nil || len(read.InForce.Offers) != 1 {
		t.Errorf("interval 4 reads as %+v: %v", read, err)
	}
}

func TestASecondChangeThatWasWaitingErasesNoOutage(t *testing.T) {
	a := newAmended(t, TwoBuses())
	a.enrol(2, changed(newLine))
	a.enrol(9, changed(newLine, plant))
	a.Expect(a.Put(3, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 8}}}), nil)
	a.Expect(a.Put(9, 0, plantsNeeds), nil)
	a.runTo(9)
	a.expectBid(`"branch":8`)
}

func TestInputsForATransferThatIsPostponedHoldWhenItComes(t *testing.T) {
	a := newAmended(t, TwoBuses())
	a.enrol(3, changed(plant))
	a.Expect(a.Put(3, 0, plantsNeeds), nil)
	a.Expect(a.Put(3, 0, plantsCurve), nil)
	a.Expect(a.WriteFile("ratings.csv", "interval,branch,rate_a\n3,9,11\n"), nil)
	a.unmatched = true // the same two files are enrolled again
	a.enrol(0, a.rosters[0].Region)
	a.Expect(a.WriteLoads("1,1,12\n"), nil) // the row that has been overtaken keeps out no other file
	a.enrol(12, a.rosters[1].Region)
	a.runTo(11)
	a.Restart()
	a.expectWarning("")
	a.runTo(12)
	a.expectBid(`"price":900`, `"rate_a":11`, `"pmax":77`)
}

func TestALoanIsFoundThoughTheAgentWasDownForAllOfIt(t *testing.T) {
	a := newAmended(t, changed(plant))
	a.Expect(a.Put(1, 0, plantsNeeds), nil)
	a.Expect(a.Put(1, 0, plantsCurve), nil)
	a.runTo(2)
	a.enrolUnseen(3, TwoBuses())
	a.enrolUnseen(5, changed(plant))
	a.Passed(5, 1)
	a.open = 6
	a.follow()
	a.ExpectAwaited("loads", "offers")
	a.Expect(a.Put(6, 0, plantsNeeds), nil)
	a.expectBid(`!"price":900`)
}

func TestEquipmentThatIsTakenOverIsNotBidAtItsFilesFigures(t *testing.T) {
	a := newAmended(t, TwoBuses())
	a.runTo(2)
	a.enrol(0, changed(plant, unitAt(1))) // a unit that has just been built has no inputs elsewhere
	a.Expect(a.Put(2, 0, grid.Inputs{Loads: Load(1, 11).Loads, Offers: []grid.Offer{}}), nil)
	a.Restart()
	a.ExpectAwaited("loads", "offers")
	a.ExpectProblem("bus 50 and generator 5")
	a.ExpectLoads(2, false)
	a.Expect(a.Put(2, 0, Load(50, 0)), nil)
	a.ExpectAwaited("offers")
	a.Expect(a.Put(2, 0, grid.Inputs{Offers: []grid.Offer{{Gen: 5, InService: new(false)}}}), nil)
	a.expectBid(`"status":false`)
}

func TestABidFromBeforeATakeoverIsNotMadeAgainWithTheNewEquipment(t *testing.T) {
	a := newAmended(t, TwoBuses())
	a.Expect(a.Put(1, 0, Load(1, 11)), nil)
	a.Seal(1)
	a.enrol(0, changed(plant))
	a.Expect(a.Put(2, 0, plantsNeeds), nil)
	a.Restart()
	a.ExpectLoads(1, false)
}

// underModel has bus 2 as a gateway, whose inputs count from an interval.
func underModel(model string, loadMW float64, from uint64) *grid.Region {
	r := TwoBuses()
	r.Buses[1].LoadMW, r.Register.Buses = loadMW, grid.Entries{{ID: 2, InputsFrom: from}}
	r.Outside = []grid.Outside{{ID: 9, Gateways: []grid.Gateway{{Bus: 2, Share: 1}}, Model: model}}
	return r
}

func TestAGatewaysLoadKeepsToItsModelThoughThatIsPostponed(t *testing.T) {
	a := newAmended(t, underModel("old", 80, 0))
	a.enrol(5, underModel("new", 50, 3))
	a.Expect(a.Put(4, 0, Load(2, 75)), nil)
	a.runTo(5)
	a.ExpectLoads(5, false, 10, 50)
	a.Restart()
	a.ExpectLoads(5, false, 10, 50)
	a.expectWarning("the load of interval 4 for bus 2 is from before a change of owner or meaning")
	a.Expect(a.Put(6, 0, Load(2, 55)), nil)
	a.ExpectLoads(6, false, 10, 55)
}

func TestAGatewaysLoadDoesNotOutliveItsModel(t *testing.T) {
	for _, filed := range []bool{false, true} {
		a := newAmended(t, underModel("old", 80, 0))
		if filed {
			a.Expect(a.WriteLoads("1,1,11\n1,2,75\n"), nil)
		} else {
			a.Expect(a.Put(1, 0, grid.Inputs{Loads: []grid.Load{{Bus: 1, MW: 11}, {Bus: 2, MW: 75}}}), nil)
		}
		a.enrol(3, underModel("new", 50, 3))
		a.expectWarning("from interval 3, the load of interval 1 for bus 2 is from before a change of owner or meaning")
		a.runTo(3)
		a.Restart()
		a.ExpectLoads(3, false, 11, 50)
		a.Expect(a.Put(4, 0, Load(2, 80)), nil)
		a.ExpectLoads(4, false, 11, 80)
		a.expectWarning("")
	}
}

func TestAnAgentWarnsOfABranchThatThePoolsMapCountsTheOtherWay(t *testing.T) {
	a := newAmended(t, TwoBuses())
	o := *a.Outlook()
	o.Markets = []grid.Market{{Interfaces: []grid.Interface{{ID: 5, Branches: []int{-1}}}}}
	a.Amend(o)
	a.expectWarning("interface 5 has 1 in the region's file, but -1 on the pool's map")
}
