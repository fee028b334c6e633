package inputs_test

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

func TestAMendedFeedCatchesUpThoughAnotherDeskSpeaksInEveryInterval(t *testing.T) {
	f := newBounded(t)
	f.Expect(f.Put(1, 0, Load(1, 50)), nil)
	for n, want := range []error{inputs.ErrBeyondBound, inputs.ErrBeyondBound, nil} {
		f.Dispatch(uint64(n + 1))
		f.Expect(f.Put(uint64(n+2), 0, grid.Inputs{Telemetry: []grid.Telemetry{{Gen: 1, MW: 70}}}), nil)
		f.Expect(f.Put(uint64(n+2), 0, Load(1, []float64{99, 99, 64}[n])), want)
	}
	f.Dispatch(4)
	f.Expect(f.Put(5, 0, Load(1, 70)), inputs.ErrBeyondBound)
}

func TestALoadThatWasTurnedAwayDoesNotGetInByBeingRepeated(t *testing.T) {
	for name, send := range map[string]func(f *fixture, n uint64, firstMW, secondMW float64) error{
		"requests": func(f *fixture, n uint64, firstMW, secondMW float64) error {
			return f.Put(n, 0, grid.Inputs{Loads: []grid.Load{{Bus: 1, MW: firstMW}, {Bus: 2, MW: secondMW}}})
		},
		"files": func(f *fixture, n uint64, firstMW, secondMW float64) error {
			return f.WriteLoads(fmt.Sprintf("%d,1,%g\n%[1]d,2,%[3]g\nend\n", n, firstMW, secondMW))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newBounded(t)
			f.Expect(send(f, 1, 50, 20), nil)
			for n := uint64(2); n <= 12; n++ {
				f.Dispatch(n - 1)
				if n == 9 {
					f.Restart()
				}
				f.Expect(send(f, n, 80+float64(n%3), 45), inputs.ErrBeyondBound)
			}
			f.Expect(send(f, 12, 50.25, 45), inputs.ErrBeyondBound)
			f.Expect(send(f, 12, 60, 28), nil) // the true loads have moved meanwhile
		})
	}
}

func TestTheFirstFiguresOfWhatIsTakenOverAreNoJump(t *testing.T) {
	a := &amended{fixture: newFixture(t), open: 1}
	a.Rules.MaxJumpMW, a.Rules.MaxCapacityJumpMW = 5, 5
	a.Restart()
	a.enrol(0, TwoBuses())
	a.enrol(2, changed(plant))
	a.Expect(a.Put(1, 0, Load(1, 11)), nil)
	a.Expect(a.Put(2, 0, plantsNeeds), nil)
	a.Expect(a.Put(3, 0, Load(50, 13)), inputs.ErrBeyondBound)
}

func TestNothingThatARequestOverruledIsUncoveredBeyondABound(t *testing.T) {
	curve := grid.Inputs{Curves: []grid.OfferCurve{{Gen: 1, Points: grid.Curve{{MW: 100, Price: 30}}}}}
	for name, c := range map[string]struct {
		cover      grid.Inputs
		file, text string
		uncover    func(*fixture) error
	}{
		"an earlier interval's row": {Load(1, 51), "loads.csv", "interval,bus,mw\n1,1,110000\n",
			func(f *fixture) error { return f.Delete(3, "") }},
		"by a list for another bus": {Load(1, 51), "loads.csv", "interval,bus,mw\n3,1,110000\n",
			func(f *fixture) error { return f.Put(3, 0, Load(2, 21)) }},
		"another list's row": {curve, "offers.csv", "interval,gen,pmin,pmax,c2,c1\n1,1,,,0,9000\n",
			func(f *fixture) error { return f.Delete(3, "curves") }},
	} {
		for _, lastBid := range []uint64{1, 2} {
			t.Run(fmt.Sprint(name, ", after a bid in interval ", lastBid), func(t *testing.T) {
				f := newFixture(t)
				f.Rules.MaxLoadMW, f.Rules.MaxOfferPrice = 100, 100
				f.Restart()
				f.Dispatch(lastBid)
				f.Passed(2, lastBid)
				f.Expect(f.Put(3, 0, c.cover), nil)
				f.Expect(f.WriteFile(c.file, c.text), nil)
				f.Expect(c.uncover(f), inputs.ErrBeyondBound)
			})
		}
	}
}

func TestAReadingThatCannotBeTrueIsNotBid(t *testing.T) {
	f := newFixture(t)
	for i, c := range []struct {
		mw  float64
		bid bool
	}{{40_000, false}, {-300, false}, {190, false}, {125, false}, {-25, false}, {112, true}, {-2, true}} {
		n := uint64(i + 1)
		f.Expect(f.Put(n, 0, grid.Inputs{Telemetry: []grid.Telemetry{{Gen: 1, MW: c.mw}}}), nil)
		f.Dispatch(n)
		if bid := f.Used(n).Gens[0].TelemetryMW != nil; bid != c.bid {
			t.Errorf("a reading of %g MW, for a unit of 100, is bid: %t", c.mw, bid)
		} else if !bid {
			f.expectWarning("is not bid")
		}
		f.Expect(f.Put(n, 0, grid.Inputs{Telemetry: []grid.Telemetry{{Gen: 1, MW: c.mw}}}), nil) // a late repeat
	}
}

// The mistyped row was never checked, because the request for that interval overruled it.
func TestTakingARequestBackUncoversNoRowThatIsBeyondABound(t *testing.T) {
	f := newBounded(t)
	f.Expect(f.WriteLoads("1,1,50\n"), nil)
	f.Dispatch(1)
	f.Expect(f.Put(2, 0, Load(1, 51)), nil)
	f.Expect(f.WriteLoads("1,1,50\n2,1,95\n"), nil)
	f.Expect(f.Delete(2, ""), inputs.ErrBeyondBound)
	f.Expect(f.Delete(2, "loads"), inputs.ErrBeyondBound)
	f.Expect(f.Put(2, 0, grid.Inputs{Loads: []grid.Load{}}), inputs.ErrBeyondBound)
	f.Expect(f.WriteLoads("1,1,50\n2,1,52.0\n"), nil)
	f.Expect(f.Delete(2, ""), nil)
	f.ExpectLoads(2, true, 52, 20)
}

func TestAWrongLoadDoesNotGetInOverAForecast(t *testing.T) {
	f := newBounded(t)
	for n := uint64(1); n <= 12; n++ {
		f.Expect(f.Put(n, 0, Load(1, 50+float64(n%3))), nil)
	}
	for n := uint64(2); n <= 12; n++ {
		f.Dispatch(n - 1)
		f.Expect(f.Put(n, 0, Load(1, 80)), inputs.ErrBeyondBound)
	}
}

func TestAPastRowForEquipmentThatIsToComeIsHeldToTheBounds(t *testing.T) {
	a := newAmended(t, TwoBuses())
	a.Rules.InputBounds = grid.InputBounds{MaxLoadMW: 100, MaxJumpMW: 5}
	a.Restart()
	a.runTo(3)
	a.enrol(6, changed(split))
	a.Expect(a.WriteLoads("1,3,30000\n"), inputs.ErrBeyondBound)
	a.Expect(a.WriteLoads("1,3,30\n"), nil)
	a.runTo(6)
	a.expectBid(`"mw":30}`)
}

func TestALoadThatFormat3sProgramTurnedAwayStaysOut(t *testing.T) {
	for _, interval := range []int{2, 3, 5} {
		f := newBounded(t)
		f.Expect(f.WriteLoads("1,1,50\nend\n"), nil)
		f.Dispatch(1)
		f.Expect(f.WriteLoads(fmt.Sprintf("1,1,50\n%d,1,80\nend\n", interval)), inputs.ErrBeyondBound)
		for n := uint64(2); n <= 12; n++ {
			f.Dispatch(n)
		}
		f.Forget("refused") // which that program does not note
		f.Restart()
		f.Expect(f.WriteFile("outages.csv", "interval,branch,status\nend\n"), inputs.ErrBeyondBound)
		f.Expect(f.WriteLoads("1,1,50\n2,1,53\nend\n"), nil)
	}
}
