package inputs_test

import (
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// restartWith starts on a file with more generators than the usual one, in a pool in which another region has had generator 5.
func (f *fixture) restartWith(gens ...int) {
	f.Helper()
	r, rules := TwoBuses(), f.Rules
	for _, id := range gens {
		g := r.Gens[0]
		g.ID = id
		r.Gens = append(r.Gens, g)
	}
	rules.Others = []*pool.Member{{Territory: pool.Territory{Buses: []int{50}, Gens: []int{5}}}}
	f.Expect(f.StartOn(r, rules), nil)
}

func TestEquipmentThatIsTakenOverIsNotBidAtItsFilesFigures(t *testing.T) {
	f := newFixture(t)
	whole := grid.Inputs{Loads: []grid.Load{{Bus: 1, MW: 11}}, Offers: []grid.Offer{}}
	f.restartWith(4) // a unit that has just been built has no inputs elsewhere
	f.ExpectAwaited()
	f.Expect(f.Put(1, 0, whole), nil)

	f.restartWith(4, 5)
	if problem := f.Status().Problem; !strings.Contains(problem, "taken over") {
		t.Errorf("the operator is told %q", problem)
	}
	f.restartWith(4, 5)
	f.Expect(f.Put(2, 0, grid.Inputs{}), nil)
	if data, _ := f.Open(2, true); data != nil {
		t.Fatal("the region bids, though nobody has spoken of its new unit")
	}

	f.restartWith(4) // what is restated under the old file does not count
	f.Expect(f.Put(1, 0, whole), nil)
	f.restartWith(4, 5)
	f.ExpectAwaited("offers")

	f.Expect(f.Put(1, 0, whole), nil) // the feed's usual lists, which do not speak of the new unit
	f.restartWith(4, 5)
	f.ExpectAwaited("offers")
	if problem := f.Status().Problem; !strings.Contains(problem, "generator 5") {
		t.Errorf("the operator is told %q", problem)
	}
	whole.Offers = []grid.Offer{{Gen: 5, Limits: &grid.Limits{}}}
	f.Expect(f.Put(1, 0, whole), nil)
	f.restartWith(4, 5)
	f.ExpectLoads(1, true, 11, 20)
}

// enrolledWith is the usual region's enrolment, with more generators.
func enrolledWith(gens ...int) *pool.Member {
	m := enrolledUnder("")
	m.Territory.Gens = append(m.Territory.Gens, gens...)
	return m
}

func TestAStartOnAFileThatIsNotYetEnrolledCostsNothingOnceTheOldOneIsBack(t *testing.T) {
	f := newFixture(t)
	f.Rules.Enrolments = []*pool.Member{enrolledWith()}
	f.restartWith(5)
	f.ExpectAwaited("offers") // the amendment may come while it runs
	f.restartWith()
	f.ExpectAwaited()
}

func TestAnUpgradeAsksNothingForEquipmentThatWasTakenOverBeforeIt(t *testing.T) {
	f := newFixture(t)
	f.Dispatch(1)
	f.Forget("equipment")
	f.Rules.Enrolments = []*pool.Member{enrolledWith(), enrolledWith(5)}
	f.Rules.CoveredAs = enrolledWith(5)
	f.restartWith(5)
	f.ExpectAwaited()
}

func TestATakeoverIsFoundThoughItsFirstStartIsAlsoTheUpgrade(t *testing.T) {
	for name, c := range map[string]struct{ founded, coveredAs *pool.Member }{
		"no dispatch has followed the amendment": {enrolledWith(), enrolledWith()},
		"the region has been absent since":       {enrolledWith(), nil},
		"the unit has come back":                 {enrolledWith(5), nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Dispatch(1)
			f.Forget("equipment")
			f.Rules.Enrolments, f.Rules.CoveredAs = []*pool.Member{c.founded, enrolledWith(), enrolledWith(5)}, c.coveredAs
			f.restartWith(5)
			f.ExpectAwaited("offers")
		})
	}
}

func TestATakeoverIsFoundInAStoreThatDoesNotSayWhatTheRegionHad(t *testing.T) {
	f := newFixture(t)
	f.Forget("equipment")
	f.restartWith()
	f.ExpectAwaited()
	f.Forget("equipment")
	f.restartWith(5)
	f.ExpectAwaited("offers")
}

func TestABusThatIsTakenOverIsNotBidAtItsFilesLoad(t *testing.T) {
	takeOverABus(t, 0)
	takeOverABus(t, 9)
}

func takeOverABus(t *testing.T, loadMW float64) {
	f := newFixture(t)
	r, rules := TwoBuses(), f.Rules
	r.Buses, rules.Others = append(r.Buses, grid.Bus{ID: 50, LoadMW: loadMW}), []*pool.Member{{Territory: pool.Territory{Buses: []int{50}}}}
	err := f.StartOn(r, rules)
	if err != nil || !slices.Contains(f.Status().Awaited, "loads") {
		t.Fatalf("it does not wait for its loads (%v)", err)
	}
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.ExpectAwaited("loads")
	f.Expect(f.Put(1, 0, Load(50, 12)), nil)
	f.ExpectAwaited()
}

func TestAUnitThatComesBackIsNotBidAtTheOfferThatItLeftWith(t *testing.T) {
	f := newFixture(t)
	usual := grid.Inputs{Loads: []grid.Load{{Bus: 1, MW: 11}}, Offers: []grid.Offer{}}
	f.restartWith(5)
	f.Expect(f.Put(1, 0, grid.Inputs{Loads: usual.Loads, Offers: []grid.Offer{{Gen: 5, Limits: &grid.Limits{MaxMW: 90}}}}), nil)
	f.Dispatch(1)
	f.restartWith()
	f.Dispatch(2)
	f.restartWith(5)
	f.Expect(f.Put(3, 0, usual), nil)
	f.ExpectAwaited("offers")
}

// The agent stops in interval 1, and starts on the new file before its pool.json has the amendment.
func TestABidFromBeforeATakeoverIsNotMadeAgainWithTheNewEquipment(t *testing.T) {
	f := newFixture(t)
	f.Rules.Enrolments = []*pool.Member{enrolledWith()}
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Seal(1)
	f.restartWith(5)
	f.ExpectLoads(1, false)
	f.Expect(f.Put(2, 0, grid.Inputs{Loads: Load(1, 12).Loads, Offers: []grid.Offer{{Gen: 5, Limits: &grid.Limits{}}}}), nil)
	f.ExpectLoads(1, false)
	f.restartWith()
	f.ExpectLoads(1, false, 11, 20)

	f.restartWith(5)
	f.Expect(f.Put(2, 0, grid.Inputs{Loads: Load(1, 12).Loads, Offers: []grid.Offer{{Gen: 5, Limits: &grid.Limits{}}}}), nil)
	f.Seal(2)
	f.restartWith(5)
	f.ExpectLoads(2, false, 12, 20) // this bid has the new unit
}

// While another region has bus 50 and its line, this one cannot say that the line is back in service.
func TestALineThatComesBackDoesNotBringTheOutageThatItLeftWith(t *testing.T) {
	f := newFixture(t)
	restart := func(withLine bool) {
		r, rules := TwoBuses(), f.Rules
		if withLine {
			r.Buses = append(r.Buses, grid.Bus{ID: 50})
			r.Lines = append(r.Lines, grid.Branch{ID: 9, From: 2, To: 50, InService: true, MWPerRad: 100})
		}
		rules.Others = []*pool.Member{{Territory: pool.Territory{Buses: []int{50}}}}
		f.Expect(f.StartOn(r, rules), nil)
	}
	loads := []grid.Load{{Bus: 1, MW: 11}, {Bus: 50, MW: 1}}
	restart(true)
	f.Expect(f.Put(1, 0, grid.Inputs{Loads: loads, Outages: []grid.Outage{{Branch: 1}, {Branch: 9}}}), nil)
	f.Dispatch(1)
	restart(false)
	f.Dispatch(2)
	restart(true)
	f.Expect(f.Put(3, 0, grid.Inputs{Loads: loads, Outages: []grid.Outage{}}), nil)
	restart(true)
	data, _ := f.Open(3, true)
	if data == nil {
		t.Fatal("the region sits out")
	}
	if data.Lines[0].InService || !data.Lines[1].InService {
		t.Errorf("in service: the line that never left: %t, and the one that is back: %t", data.Lines[0].InService, data.Lines[1].InService)
	}
}

func TestAnUpgradeDropsNoInputsForEquipmentThatItOnlySuspectsToBeNew(t *testing.T) {
	f := newFixture(t)
	f.restartWith(5)
	f.Expect(f.Put(1, 0, grid.Inputs{Loads: Load(1, 11).Loads, Offers: []grid.Offer{{Gen: 5, Limits: &grid.Limits{MaxMW: 90}}}}), nil)
	f.Dispatch(1)
	f.Forget("equipment")
	f.Rules.Enrolments = []*pool.Member{enrolledWith(), enrolledWith(5)}
	f.restartWith(5)
	if read, err := f.Read(1); err != nil || len(read.Given.Offers) != 1 {
		t.Error("a confirmed offer is gone from a whole disk")
	}
}

func TestAFeedOfChangesGoesOnFromItsLateRetry(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Dispatch(1)
	f.Restart()
	f.Passed(1, 1)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Expect(f.Put(2, 1, Load(2, 22)), nil)
	f.Expect(f.Put(3, 2, Load(2, 23)), nil)
	f.ExpectLoads(3, true, 11, 23)
}
