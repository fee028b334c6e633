package inputs_test

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// restartUnder starts on a file in which bus 2 is a gateway.
func (f *fixture) restartUnder(model string, loadMW float64, enrolments ...*pool.Member) error {
	r := TwoBuses()
	r.Buses[1].LoadMW = loadMW
	r.Outside = []grid.Outside{{ID: 9, Gateways: []grid.Gateway{{Bus: 2, Share: 1}}, Model: model}}
	rules := f.Rules
	rules.Enrolments = enrolments
	err := f.StartOn(r, rules)
	return err
}

func TestAGatewaysLoadThatRepeatedTheOldModelGivesWayToTheNewOne(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.restartUnder("old", 80.0004), nil)
	f.Expect(f.Put(1, 0, grid.Inputs{Loads: []grid.Load{{Bus: 1, MW: 11}, {Bus: 2, MW: 80}}}), nil)
	f.ExpectLoads(1, true, 11, 80)
	for range 2 {
		f.Expect(f.restartUnder("new", 50), nil)
		f.ExpectLoads(1, true, 11, 50)
		f.ExpectLoads(2, false, 11, 50)
	}
	f.Expect(f.Put(3, 0, Load(2, 80)), nil)
	f.Expect(f.restartUnder("new", 50), nil)
	f.ExpectLoads(3, true, 11, 80)
}

func TestAnOperatorsOwnLoadForAGatewayDoesNotOutliveItsModel(t *testing.T) {
	for name, give := range map[string]func(*fixture) error{
		"a request": func(f *fixture) error { return f.Put(1, 0, Load(2, 75)) },
		"a file":    func(f *fixture) error { return f.WriteLoads("1,2,75\n") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Expect(f.restartUnder("old", 80), nil)
			f.Expect(give(f), nil)
			for range 2 {
				if err := f.restartUnder("new", 50); err == nil || !strings.Contains(err.Error(), "bus 2") {
					t.Fatalf("the start under the new model gives %v", err)
				}
			}
			f.Expect(f.restartUnder("old", 80), nil)
			f.ExpectLoads(1, true, 10, 75)
		})
	}
}

func TestABusThatBecomesAGatewayDoesNotKeepItsOwnLoad(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, grid.Inputs{Loads: []grid.Load{{Bus: 1, MW: 11}, {Bus: 2, MW: 120}}}), nil)
	f.Expect(f.restartUnder("new", 50), nil)
	f.ExpectLoads(1, true, 11, 50)

	f = newFixture(t)
	f.Expect(f.WriteLoads("1,2,120\n"), nil)
	if err := f.restartUnder("new", 50); err == nil || !strings.Contains(err.Error(), "bus 2") {
		t.Errorf("its file has a row for that bus, and the start gives %v", err)
	}
}

// An earlier program's store names no model. A crash in the first start may leave it naming its pool all the same.
func TestAGatewaysLoadOutlastsAnUpgradeThatChangesNoModel(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.restartUnder("same", 80), nil)
	f.Expect(f.Put(1, 0, Load(2, 75)), nil)
	f.Forget("outside")
	f.Expect(f.restartUnder("same", 80, enrolledUnder("same")), nil)
	f.ExpectLoads(1, true, 10, 75)
}

func enrolledUnder(model string) *pool.Member {
	return &pool.Member{Territory: pool.TerritoryOf(TwoBuses()), OutsideModel: model}
}

func TestABusThatBecomesAGatewayInTheSameRestartAsAnUpgradeDoesNotKeepItsOwnLoad(t *testing.T) {
	redrawn := enrolledUnder("") // format 1 enrolled no model
	redrawn.Territory.Lines = append(redrawn.Territory.Lines, grid.FirstEquivalent)
	for name, c := range map[string]struct {
		give       func(*fixture) error
		model      string
		enrolments []*pool.Member
		refused    string
	}{
		"a request, before the amendment": {func(f *fixture) error { return f.Put(1, 0, Load(2, 120)) }, "new", []*pool.Member{enrolledUnder("")}, "bus 2"},
		"a file, after the amendment":     {func(f *fixture) error { return f.WriteLoads("1,2,120\n") }, "new", []*pool.Member{enrolledUnder(""), enrolledUnder("new")}, "bus 2"},
		"a bus that may have been one":    {func(f *fixture) error { return f.Put(1, 0, Load(1, 120)) }, "", []*pool.Member{redrawn}, "bus 1"},
		"a bus that has never been one":   {func(f *fixture) error { return f.Put(1, 0, Load(1, 120)) }, "new", []*pool.Member{enrolledUnder("")}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Expect(c.give(f), nil)
			f.Forget("outside") // as an earlier program left it
			for range 2 {
				if err := f.restartUnder(c.model, 50, c.enrolments...); (err == nil) != (c.refused == "") || err != nil && !strings.Contains(err.Error(), c.refused) {
					t.Fatalf("the start gives %v", err)
				}
			}
		})
	}
}

func TestAStartOnAModelThatIsNotYetEnrolledDropsNoLoad(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, Load(2, 170)), nil)
	if err := f.restartUnder("new", 50, enrolledUnder("")); err == nil || !strings.Contains(err.Error(), "bus 2") {
		t.Errorf("the start before the amendment gives %v", err)
	}
	err := f.StartOn(TwoBuses(), f.Rules)
	f.Expect(err, nil)
	f.ExpectLoads(1, true, 10, 170)

	f.Expect(f.restartUnder("new", 50, enrolledUnder(""), enrolledUnder("new")), nil)
	f.ExpectLoads(2, false, 10, 50)
}

func TestAnUpgradeKeepsTheLoadsOfARegionThatHasAddedAnOrdinaryBus(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, Load(2, 75)), nil)
	f.Forget("outside")
	smaller := enrolledUnder("")
	smaller.Territory.Buses = []int{2}
	f.Expect(f.restartUnder("", 80, smaller, enrolledUnder("")), nil)
	f.ExpectLoads(1, true, 10, 75)
}
