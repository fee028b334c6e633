package inputs_test

import (
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// Nothing is set in config.json but a bound.
func TestOffersDoNotMakeOldLoadsFreshByDefault(t *testing.T) {
	t.Run("the loads are turned away", func(t *testing.T) {
		f := newFixture(t)
		f.Rules.MaxLoadMW = 1000
		f.Restart()
		f.Expect(f.Put(1, 0, Load(1, 11)), nil)
		f.Dispatch(1)
		f.Expect(f.Put(2, 0, HourlyLimits), nil)
		f.Expect(f.Put(2, 0, Load(1, 5000)), inputs.ErrBeyondBound)
		if _, dated := f.Open(2, false); dated != 1 {
			t.Errorf("the loads are those of interval 1, and the dispatch will say %d", dated)
		}
	})
	t.Run("loads.csv has moved on to the next interval", func(t *testing.T) {
		f := newFixture(t)
		f.Expect(f.WriteFile("offers.csv", "interval,gen,pmin,pmax,c2,c1\n1,1,0,90,,\n2,1,0,91,,\n3,1,0,92,,\n"), nil)
		f.Expect(f.WriteLoads("1,1,80\n"), nil)
		f.Dispatch(1)
		f.Expect(f.WriteLoads("3,1,82.0\n"), nil)
		if data, dated := f.Open(2, false); data != nil && dated == 2 {
			t.Errorf("the base case's load of %g MW is bid as fresh, after 80 MW in interval 1", data.Buses[0].LoadMW)
		}
	})
}

// The agent has sealed interval 1 and restarts. It leaves the interval at the deadline, and the dispatch is saved after that.
func TestLeavingASealedIntervalDoesNotReopenIt(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, Load(1, 12)), nil)
	f.Seal(1)
	f.Restart()
	f.Open(1, false)
	f.Release(1)
	f.Expect(f.Put(1, 0, Load(1, 90)), inputs.ErrOpened)
}

// As in TestACorrectionOfThePast..., but the agent has an empty data folder, and has not caught up.
func TestACorrectionOfThePastBeforeTheAgentHasCaughtUp(t *testing.T) {
	both := func(firstMW, secondMW float64) grid.Inputs {
		return grid.Inputs{Loads: []grid.Load{{Bus: 1, MW: firstMW}, {Bus: 2, MW: secondMW}}}
	}
	for name, correct := range map[string]func(*fixture) error{
		"a shorter list": func(f *fixture) error { return f.Put(2, 0, Load(1, 13)) },
		"a deletion":     func(f *fixture) error { return f.Delete(2, "") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Expect(f.Put(1, 0, both(11, 21)), nil)
			f.Dispatch(1)
			f.Expect(f.Put(2, 0, both(12, 22)), nil)
			f.Passed(9, 1)
			f.Expect(f.Put(10, 0, grid.Inputs{}), nil)
			f.Restart()
			err := correct(f)
			f.Passed(9, 1)
			if data, _ := f.Open(10, false); data.Buses[1].LoadMW == 20 {
				t.Errorf("the answer was %v, and the base case's 20 MW are bid in place of 21 or 22", err)
			}
		})
	}
}

// The loads never change, so only the offers desk speaks. A feed of zeros is still a jump.
func TestTheBoundOnCapacityDoesNotWidenWhileOnlyOffersAreSent(t *testing.T) {
	f := newFixture(t)
	f.Rules.MaxCapacityJumpMW = 20
	f.Restart()
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	for n := uint64(1); n <= 9; n++ {
		f.Expect(f.Put(n, 0, HourlyLimits), nil)
		f.Dispatch(n)
	}
	f.Expect(f.Put(10, 0, grid.Inputs{Offers: []grid.Offer{{Gen: 1, Limits: &grid.Limits{}}}}), inputs.ErrBeyondBound)
}
