package inputs_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// An amended agent is in a pool that a test amends. Another region of that has had bus 50 and generator 5.
type amended struct {
	*fixture
	rosters []inputs.Terms
	open    uint64 // the first interval that has no outcome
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
	t := TermsOf(r, from)
	t.Version, t.Reserves.Products = len(a.rosters)+1, products
	a.rosters = append(a.rosters, t)
}

func (a *amended) follow() {
	now := len(a.rosters) - 1
	for a.rosters[now].From > a.open {
		now--
	}
	o := inputs.Outlook{Present: a.rosters[now], Coming: slices.Clone(a.rosters[now+1:])}
	o.Others = []*pool.Member{{Territory: pool.Territory{Buses: []int{50}, Gens: []int{5}}}}
	for i, t := range a.rosters[:now] {
		o.Filed = append(o.Filed, t.Region)
		o.Earlier = append(o.Earlier, inputs.EarlierRoster{Version: t.Version, From: t.From, Reserves: t.Reserves,
			Territory: new(pool.TerritoryOf(t.Region)), MayBeUndone: t.From > 0 && a.rosters[i+1].From == 0})
	}
	for _, t := range a.rosters {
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

func TestASecondChangeThatWasWaitingErasesNoOutage(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		a := newAmended(t, TwoBuses())
		a.enrol(2, changed(newLine))
		a.enrol(9, changed(newLine, plant))
		a.Expect(a.Put(3, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 8}}}), nil)
		a.Expect(a.Put(9, 0, plantsNeeds), nil)
		a.runTo(8)
		if upgraded { // from a program that had not noted the first change
			a.Forget("fitting")
			a.Vault.Write(vault.Change{Key: "equipment", Value: []byte(`{"buses":[1,2],"generators":[1],"branches":[1]}`)})
			a.Restart()
		}
		a.runTo(9)
		a.expectBid(`"branch":8`)
	}
}

func TestInputsForATransferThatIsPostponedHoldWhenItComes(t *testing.T) {
	a := newAmended(t, TwoBuses())
	a.enrol(3, changed(plant))
	a.Expect(a.Put(3, 0, plantsNeeds), nil)
	a.Expect(a.Put(3, 0, plantsCurve), nil)
	a.Expect(a.WriteFile("ratings.csv", "interval,branch,rate_a\n3,9,11\n"), nil)
	a.enrol(0, TwoBuses())
	a.Expect(a.WriteLoads("1,1,12\n"), nil) // the row that has been overtaken keeps out no other file
	a.enrol(12, changed(plant))
	a.runTo(11)
	a.Restart()
	a.expectWarning("")
	a.runTo(12)
	a.expectBid(`"price":900`, `"rate_a":11`, `"pmax":77`)
}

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
			a.expectWarning("the curves of interval 2 for generator 5")
			a.Expect(a.Put(5, 0, plantsNeeds), nil)
			a.expectBid(`!"price":900`)
			a.expectBid(`"branch":9`) // a plan for after the return
		})
	}
}

func TestALoanIsFoundThoughTheAgentWasDownForAllOfIt(t *testing.T) {
	// A return that holds at once may have been the undoing of a loan that had yet to begin.
	for back, curve := range map[uint64]string{5: `!"price":900`, 0: `"price":900`} {
		a := newAmended(t, changed(plant))
		a.Expect(a.Put(1, 0, plantsNeeds), nil)
		a.Expect(a.Put(1, 0, plantsCurve), nil)
		a.runTo(2)
		a.enrolUnseen(3, TwoBuses())
		a.enrolUnseen(back, changed(plant))
		a.Passed(5, 1)
		a.open = 6
		a.follow()
		a.ExpectAwaited("loads", "offers")
		a.Expect(a.Put(6, 0, plantsNeeds), nil)
		a.expectBid(curve)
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

func links(ends ...[2]int) *grid.Region {
	r := TwoBuses()
	for i, e := range ends {
		outline := grid.LinkOutline{ID: i + 1, From: e[0], To: e[1], FromRegion: r.ID, ToRegion: r.ID}
		r.Links = append(r.Links, grid.Link{LinkOutline: outline, InService: true, MaxMW: 100})
	}
	return r
}

func TestNoLinkOrInterfaceTakesAnothersInputsWithItsNumber(t *testing.T) {
	old, added := [2]int{1, 2}, [2]int{2, 1}
	redrawn := changed(newLine, func(r *grid.Region) { r.Interfaces[0].Branches = []int{8} })
	for says, c := range map[string]struct {
		was, is *grid.Region
		given   grid.Inputs
	}{
		"link 1":      {links(old), links(added, old), grid.Inputs{Links: []grid.LinkSetting{{Link: 1, InService: new(false)}}}},
		"interface 5": {TwoBuses(), redrawn, grid.Inputs{Interfaces: []grid.InterfaceLimit{{Interface: 5, MaxMW: new(grid.Bound(3))}}}},
	} {
		a := newAmended(t, c.was)
		a.Expect(a.Put(1, 0, c.given), nil)
		a.enrol(3, c.is)
		a.expectWarning(says)
		a.runTo(3)
		a.ExpectLoads(3, false)
		a.ExpectProblem(says)

		a = newAmended(t, c.was) // what is given for the new one is in nobody's way
		a.enrol(3, c.is)
		a.Expect(a.Put(3, 0, c.given), nil)
		a.runTo(3)
		a.expectBid(`"` + strings.Replace(says, " ", `":`, 1))
	}
}

func TestANewProductDoesNotTakeADroppedOnesInputs(t *testing.T) {
	spinning, slow := grid.Product{Name: "spinning", Direction: "up"}, grid.Product{Name: "slow", Direction: "up"}
	for _, between := range [][]grid.Product{{spinning}, {spinning, slow}} {
		a := newAmended(t, TwoBuses(), spinning, slow)
		a.Expect(a.WriteFile("obligations.csv", "interval,region,zone,product,mw\n1,7,0,1,11\n1,7,0,2,180\n"), nil)
		a.Expect(a.Put(1, 0, grid.Inputs{Reserves: []grid.ReserveSetting{{Gen: 1, Product: 2, MW: new(20.0)}}}), nil)
		a.expectBid(`"mw":180`, `"mw":20`)
		a.enrol(0, TwoBuses(), between...)
		a.runTo(3)
		a.enrol(0, TwoBuses(), spinning, grid.Product{Name: "down", Direction: "down"})
		a.expectBid(`!"product":2`, `"mw":11`)
	}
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

func TestANameInAFileMeansWhatItDoesInItsRowsInterval(t *testing.T) {
	a := newAmended(t, changed(func(r *grid.Region) { r.Names.Gens = grid.NameList{{ID: 1, Name: "Gas"}} }))
	a.enrol(3, changed(func(r *grid.Region) { r.Gens[0].ID, r.Names.Gens = 6, grid.NameList{{ID: 6, Name: "Gas"}} }))
	a.Expect(a.WriteFile("offers.csv", "interval,gen,pmin,pmax\n2,Gas,0,20\n3,Gas,0,30\n"), nil)
	a.runTo(2)
	a.expectBid(`"gen":1`, `"pmax":20`)
	a.expectBid(`"gen":6`, `"pmax":30`)
}

func TestDiscardingTheInputsKeepsABidThatTheLastRunNeverWroteDown(t *testing.T) {
	a := newAmended(t, TwoBuses())
	a.Expect(a.Put(1, 0, HourlyLimits), nil)
	a.enrol(3, changed(func(r *grid.Region) { r.Gens[0].Bus = 2 }))
	a.runTo(2)
	a.Flush()
	a.runTo(3)
	a.LoseUnwritten()
	if a.StartOn(a.Region(), a.Rules) == nil {
		t.Fatal("the offer fits another unit")
	}
	a.Expect(a.Discard(), nil)
	a.Expect(a.Poll(), nil)
	a.Expect(a.Put(3, 0, a.Region().Restated()), nil)
	for _, list := range a.Status().Awaited {
		a.Expect(a.WriteFile(list+".csv", schedule.FormatOf(list+".csv").Header+"\n"), nil)
	}
	a.runTo(12)
	if read, err := a.Read(2); err != nil || read.Opening == nil {
		t.Errorf("interval 2 reads as %+v: %v", read, err)
	}
}

func TestOnlyARosterThatMayHaveHeldCountsAsAnEarlierOne(t *testing.T) {
	p := pooltest.New(4, 3)
	for _, from := range []uint64{20, 10, 30, 0, 40, 50} {
		p.Schedule(p.Pool.Current().Settings, from)
	}
	var got []string
	for _, r := range inputs.EarlierRosters(p.Pool.At(45), pool.Agent(1)) {
		got = append(got, fmt.Sprint(r.Version, r.MayBeUndone))
	}
	if want := []string{"1 false", "3 true", "4 true", "5 false"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func unitAt(bus int) func(*grid.Region) {
	return func(r *grid.Region) {
		r.Gens = append(r.Gens, grid.Gen{ID: 6, Bus: bus, InService: true, MaxMW: 20, C1: 200})
	}
}

func TestAnInputForAUnitThatWasCalledOffIsNotBidForAnother(t *testing.T) {
	a := newAmended(t, TwoBuses())
	a.enrol(3, changed(unitAt(1)))
	a.Expect(a.Put(3, 0, grid.Inputs{Offers: []grid.Offer{{Gen: 6, Limits: &grid.Limits{MaxMW: 300}}}}), nil)
	a.enrol(0, TwoBuses())
	a.enrol(4, changed(unitAt(2)))
	a.runTo(4)
	a.expectBid(`!"gen":6`)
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
