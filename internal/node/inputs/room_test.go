package inputs_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/vault"
)

// A feed numbers its intervals wrongly.
func TestFarPlansLeaveRoomForTheComingInterval(t *testing.T) {
	for name, limits := range map[string]vault.Status{
		"intervals": {}, "bytes": {MaxMapBytes: 4000}, "the quota": {Full: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Expect(f.Put(900, 0, LineOut), nil)
			if name == "intervals" { // to put each would take seconds
				f.Flush()
				plan := f.Vault.Map()["api/900/outages"]
				for n := range inputs.MaxAhead - 10 {
					f.Vault.Write(vault.Change{Key: fmt.Sprintf("api/%d/outages", 9000+n), Value: plan})
				}
				f.Restart()
			}
			f.NoteVault(limits)
			var err error
			for n := uint64(1000); err == nil && n < 2000; n++ {
				err = f.Put(n, 0, Load(1, 1))
			}
			f.Expect(err, inputs.ErrTooMany)
			for n := uint64(1); n <= 12; n++ {
				f.Expect(f.Put(n, 0, Load(1, float64(n))), nil)
				f.ExpectLoads(n, false, float64(n), 20)
				f.Passed(n, n)
			}
			f.Expect(f.Put(900, 0, LineOut), nil) // a repeat
			f.Expect(f.Delete(900, ""), nil)
		})
	}
}

// Every replica stores each byte, for years. The standing offers are copied once, by the second bid.
func TestAnIntervalCostsTheVaultLittleMoreThanWhatChanged(t *testing.T) {
	const buses, loadBytes = 500, 10
	r := TwoBuses()
	for id := 3; id <= buses; id++ {
		r.Buses = append(r.Buses, grid.Bus{ID: id})
		r.Gens = append(r.Gens, grid.Gen{ID: id, Bus: id, InService: true, MaxMW: 9, C1: 20})
	}
	for name, feed := range map[string]func(f *fixture, n uint64) error{
		"requests": func(f *fixture, n uint64) error {
			loads := r.Restated().Loads
			loads[0].MW = float64(n)
			return f.Put(n, 0, grid.Inputs{Loads: loads})
		},
		"a file with a rolling forecast": func(f *fixture, n uint64) error {
			var rows []byte
			for at := n; at < n+12; at++ {
				for _, b := range r.Buses {
					rows = fmt.Appendf(rows, "%d,%d,%[1]d\n", at, b.ID)
				}
			}
			return f.WriteLoads(string(rows))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			copies := 1
			if name != "requests" { // the file drops the rows that were bid, so the bid needs a copy of its own
				copies = 2
			}
			f.Expect(f.StartOn(r, f.Rules), nil)
			f.Expect(f.Put(1, 0, grid.Inputs{Offers: r.Restated().Offers}), nil)
			for n := uint64(1); n <= 9; n++ {
				before := len(f.Vault.Writes)
				f.Expect(feed(f, n), nil)
				f.Dispatch(n)
				f.Flush()
				written := 0
				for _, c := range slices.Concat(f.Vault.Writes[before:]...) {
					written += len(c.Key) + len(c.Value)
				}
				if n > 2 && written > copies*buses*loadBytes+400 {
					t.Errorf("interval %d wrote %d bytes for %d loads", n, written, buses)
				}
			}
		})
	}
}

func TestARegionThatJoinsLateMayGiveItsStandingInputsForInterval1(t *testing.T) {
	f := newFixture(t)
	f.Passed(5000, 0)
	f.Restart()
	f.Expect(f.Put(1, 0, HourlyLimits), nil)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.ExpectLoads(5001, false, 11, 20)
}

func TestStorageIsBoundedWhileTheRegionIsAbsent(t *testing.T) {
	f := newFixture(t)
	for n := uint64(1); n <= 700; n++ {
		f.Expect(f.Put(n, n-1, Load(1, float64(n))), nil)
		f.Passed(n, 0)
	}
	if kept := f.KeptIntervals(); kept > 300 {
		t.Errorf("%d intervals are kept", kept)
	}
	f.ExpectLoads(701, false, 700, 20)
}

func TestAForecastForWhichThereIsNoRoomKeepsOutNoTripAndNoRemoval(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.Put(5, 0, LineOut), nil)
	f.NoteVault(vault.Status{Full: true})
	f.Expect(f.Put(5, 0, grid.Inputs{Outages: []grid.Outage{}}), nil)
	f.PlaceFile("offers.csv", "interval,gen,pmin,pmax,c2,c1,status\n1,1,,,,,0\n")
	f.Expect(f.WriteLoads("1,1,11\n6,1,16\n"), nil)
	f.ExpectProblem("wait until those are near")
	f.Expect(f.TakeFiles(inputs.Files{}), nil) // as in a standby that lacks the files
	f.ExpectProblem("wait until those are near")
	f.Expect(f.WriteLoads("1,1,11\n6,1,16.0\n"), nil)
	for n := uint64(1); n <= 6; n++ {
		f.Dispatch(n)
		f.Expect(f.Poll(), nil)
		if data := f.Used(n); data.Gens[0].InService || !data.Lines[0].InService {
			t.Fatalf("interval %d has %+v", n, data)
		}
	}
	f.ExpectLoads(6, false, 16, 20)
	f.ExpectProblem("")
}

func TestTheLastOfTheQuotaIsKeptForTrips(t *testing.T) {
	f := newFixture(t)
	f.NoteVault(vault.Status{Full: true, Scarce: true})
	var err error
	for price := 1.0; price < 99 && err == nil; price++ {
		err = f.Put(1, 0, cost(0, price))
	}
	f.Expect(err, inputs.ErrTooMany)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Expect(f.Put(1, 0, grid.Inputs{Offers: []grid.Offer{{Gen: 1, InService: new(false)}}}), nil)
	f.Dispatch(1)
	f.Expect(f.Put(2, 0, cost(0, 7)), nil)
}

func TestAnAgentThatCannotConfirmOrThatSitsOutIsNotReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAmended(t, TwoBuses())
		expect := func(words string) {
			t.Helper()
			if got := a.WhyNotReady(); !strings.Contains(got, words) || words == "" && got != "" {
				t.Fatalf("it is not ready because %q, want %q", got, words)
			}
		}
		a.Confirm(0)
		a.Expect(a.Put(1, 0, Load(1, 11)), nil)
		expect("")
		time.Sleep(20 * time.Second)
		expect("do not confirm")
		a.Confirm(math.MaxUint64)
		a.enrol(0, changed(plant))
		a.Passed(1, 0)
		expect("sits out")
		a.Expect(a.Put(2, 0, plantsNeeds), nil)
		expect("")
	})
}

func TestRowsThatWaitAreNamedOnlyWhileTheyDo(t *testing.T) {
	a := newAmended(t, changed(unitAt(1)))
	a.Expect(a.Put(1, 0, limitOf(6, 9)), nil)
	a.NoteVault(vault.Status{Full: true})
	a.Expect(a.WriteLoads("1,1,11\n6,1,16\n"), nil)
	a.Expect(a.StartOnUnreadableVault(), nil)
	a.Expect(a.Discard(), nil)
	a.Expect(a.Poll(), nil)
	expectWaiting := func(want bool) {
		t.Helper()
		if problem := a.Status().Problem; strings.Contains(problem, "wait until") != want {
			t.Errorf("the problem is %q", problem)
		}
	}
	expectWaiting(false)
	a.NoteVault(vault.Status{Full: true})
	a.Expect(a.WriteLoads("1,1,11\n7,1,17.5\n"), nil)
	expectWaiting(true)
	a.Expect(a.WriteLoads("1,1,11\n"), nil)
	expectWaiting(false)
}

func TestAnAgentWithoutTheEnrolledEquipmentIsNotReady(t *testing.T) {
	a, terms := New(t), TermsOf(TwoBuses(), 0)
	for _, terms.StandIn = range []bool{true, false} {
		a.Amend(inputs.Outlook{Present: terms})
		if why := a.WhyNotReady(); (why != "") != terms.StandIn {
			t.Errorf("it lacks the file: %v, but says %q", terms.StandIn, why)
		}
	}
}
