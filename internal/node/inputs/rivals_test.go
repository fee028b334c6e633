package inputs_test

import (
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

func (f *fixture) expectOpens(interval uint64, commitment pool.Hash) {
	f.Helper()
	read, err := f.Read(interval)
	if err != nil || read.Opening == nil {
		f.Fatalf("interval %d has no opening: %+v (%v)", interval, read, err)
	}
	checkOpening(f.T, read, commitment)
	_, file, _ := f.ReadWithFile(interval)
	if _, err := file(); err != nil {
		f.Errorf("interval %d cannot be exported: %v", interval, err)
	}
}

func (f *fixture) dispatchUpTo(first, last uint64) {
	f.Helper()
	for n := first; n <= last; n++ {
		f.Dispatch(n)
	}
}

// cappedAt is an outlook with an offer cap, or with none for 0. The unit of TwoBuses costs 30.
func cappedAt(price float64) inputs.Outlook {
	o := inputs.Outlook{Present: TermsOf(TwoBuses(), 0)}
	if price != 0 {
		o.Present.Offers.Cap = &price
	}
	return o
}

func withAnotherLine() inputs.Outlook {
	wider := TwoBuses()
	wider.Lines = append(wider.Lines, grid.Branch{ID: 2, From: 1, To: 2, InService: true, MWPerRad: 100})
	return inputs.Outlook{Present: TermsOf(wider, 0), Former: TermsOf(TwoBuses(), 0)}
}

func TestASealedBidOutlastsAnAmendmentThatStartsItsIntervalOver(t *testing.T) {
	for name, amended := range map[string]inputs.Outlook{
		"a new line": withAnotherLine(),
		"a cap":      cappedAt(25),
	} {
		for fault, happens := range map[string]func(*fixture){
			"no fault":            func(*fixture) {},
			"the deadline passes": func(f *fixture) { f.Release(1) },
			"a restart":           func(f *fixture) { f.Restart() },
		} {
			t.Run(name+", "+fault, func(t *testing.T) {
				f := newFixture(t)
				f.Expect(f.WriteLoads("1,1,11\n"), nil)
				f.Seal(1)
				sealed := f.Commitment(1)
				f.Expect(f.WriteLoads("2,1,12.0\n"), nil) // so that the bid cannot be made again
				f.Amend(amended)
				if f.ExpectLoads(1, false, 11, 20); f.Commitment(1) == sealed {
					t.Error("the new roster has the old one's bid")
				}
				happens(f)
				f.Expect(f.Put(1, 0, LineOut), inputs.ErrOpened)
				f.Passed(1, 1)
				f.dispatchUpTo(2, 9)
				f.expectOpens(1, sealed)
			})
		}
	}
}

func TestAnOpenIntervalIsBidUnderEachRostersCap(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(1, 0, grid.Inputs{Curves: []grid.OfferCurve{{Gen: 1, Points: grid.Curve{{MW: 100, Price: 40}}}}}), nil)
	for _, c := range []struct{ limit, want float64 }{{35, 35}, {25, 25}, {38, 38}, {0, 40}} {
		f.Amend(cappedAt(c.limit))
		f.Seal(1)
		if read, err := f.Read(1); err != nil || read.InForce.Curves[0].Points[0].Price != c.want {
			t.Errorf("under a cap of %g the bid is %+v (%v)", c.limit, read, err)
		}
		f.Restart()
	}
}

func TestABidThatWasNeverWrittenDownOutlastsWhatChangedWhileTheAgentWasDown(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,11\n"), nil)
	f.Passed(1, 0)
	f.Flush()
	f.Seal(2)
	sealed := f.Commitment(2)
	f.Amend(cappedAt(25))
	f.LoseUnwritten()
	f.PlaceFile("loads.csv", "interval,bus,mw\n2,1,50.0\n")
	f.Restart()
	f.Passed(2, 2)
	f.expectOpens(2, sealed)
}

func TestAnIntervalThatEndedWithoutTheRegionTakesNoChange(t *testing.T) {
	for _, onDemand := range []bool{false, true} {
		f := newFixture(t)
		f.Dispatch(1)
		f.Clock.NoTimetable.Store(onDemand)
		f.Expect(f.Put(2, 0, Load(1, 11)), nil)
		f.Flush()
		f.Open(2, onDemand)
		f.Passed(2, 1)
		f.LoseUnwritten()
		f.Restart()
		f.Expect(f.Put(2, 0, Load(1, 22)), inputs.ErrOpened)
		f.Expect(f.Put(2, 0, Load(1, 11)), nil)
		if read, err := f.Read(2); err != nil || !read.Opened || read.Opening != nil {
			t.Errorf("it reads back as %+v (%v)", read, err)
		}
	}
}

func TestTheLastBidOfARegionThatHasSinceBecomeUndispatchedOpens(t *testing.T) {
	for _, bidTwice := range []bool{false, true} {
		f := newCounted(t, pool.NewestFormat)
		f.Expect(f.Put(1, 0, Load(1, 11)), nil)
		f.confirmAll()
		f.Dispatch(1)
		f.Seal(2)
		sealed := f.Commitment(2)
		if bidTwice {
			f.Amend(withAnotherLine())
			f.Seal(2)
		}
		f.Flush()
		f.Restore(nil)
		f.Passed(3, 0)
		f.Restart()
		f.expectOpens(2, sealed)
	}
}

func TestAnEditKeepsTheFileOfABidThatMayYetBeSaved(t *testing.T) {
	f, edited := newFixture(t), TwoBuses()
	f.Passed(1, 0)
	f.Seal(2)
	sealed := f.Commitment(2)
	edited.Gens[0].C1++
	f.Expect(f.StartOn(edited, f.Rules), nil)
	f.Passed(2, 2)
	f.expectOpens(2, sealed)
}

func TestAStandbyOpensTheLastBidOfARegionThatHasBecomeUndispatched(t *testing.T) {
	f := newCounted(t, pool.NewestFormat)
	f.Dispatch(1)
	f.Expect(f.Put(2, 0, Load(1, 11)), nil)
	f.confirmAll()
	f.Seal(2)
	sealed := f.Commitment(2)
	f.Restore(nil)
	f.loseFolder(pool.NewestFormat)
	f.Passed(3, 0)
	f.Restart()
	f.expectOpens(2, sealed)
}
