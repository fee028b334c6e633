package operator

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/signed"
)

var lineBack = grid.Inputs{Outages: []grid.Outage{{Branch: 1, InService: true}}}

// findOld restarts on a disk that last bid in interval 1, and of which a replica has a later note.
func (f *fixture) findOld() {
	f.rules.Feeds = []string{"loads", "outages"}
	f.restart()
	f.Passed(1, 1, 1)
	f.Lose(signed.Revision{Version: 1, Count: 9})
}

// restate gives bus 1 its load, and says that there is no outage.
func (f *fixture) restate(interval uint64) {
	f.Helper()
	f.expect(f.Put(interval, 0, grid.Inputs{Loads: load(1, 12).Loads, Outages: []grid.Outage{}}), nil)
}

func (f *fixture) expectProblem(words string) {
	f.Helper()
	if problem := f.Status().Problem; !strings.Contains(problem, words) || words == "" && problem != "" {
		f.Fatalf("the problem is %q, want %q", problem, words)
	}
}

func TestAPlanThatWasCalledOffDoesNotComeBackWithAnOldDisk(t *testing.T) {
	for name, settle := range map[string]func(*fixture){
		"it is put again": func(f *fixture) { f.expect(f.Put(3, 0, load(2, 70)), nil); f.expectLoads(3, false, 12, 70) },
		"it is deleted":   func(f *fixture) { f.expect(f.Delete(3, "loads"), nil); f.expectLoads(3, false, 12, 20) },
		"it is replaced":  func(f *fixture) { f.restate(3); f.expectLoads(3, false, 12, 20) },
		"it is overruled": func(f *fixture) { f.expect(f.Put(4, 0, load(2, 21)), nil); f.expectLoads(4, false, 12, 21) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.expect(f.Put(1, 0, load(1, 11)), nil)
			f.expect(f.Put(3, 0, load(2, 70)), nil)
			f.dispatch(1)
			f.findOld()
			f.restate(2)
			f.expectProblem("the loads of interval 3")
			f.dispatch(2)
			f.restart()
			f.Passed(2, 2, 2)
			f.expect(f.Put(3, 0, grid.Inputs{}), nil)
			f.expect(f.Put(3, 0, lineBack), nil)
			f.expect(f.Delete(3, "outages"), nil) // another list's coming and going says nothing of the plan
			f.expectLoads(3, false)
			f.expectAwaited("loads")
			f.expectProblem("bus 2")
			f.expect(f.Put(4, 3, load(1, 13)), ErrGap)
			settle(f)
			f.expect(f.KeepBid(), nil)
			f.expectProblem("")
		})
	}
}

func TestAnOutageThatHasEndedDoesNotComeBackWithAnOldDisk(t *testing.T) {
	f := newFixture(t)
	f.expect(f.Put(1, 0, lineOut), nil)
	f.expect(f.Put(1, 0, load(1, 11)), nil)
	f.dispatch(1)
	f.rules.Feeds = []string{"loads", "outages"}
	f.restart()
	f.Passed(1, 1, 1)
	f.expect(f.Put(1, 0, lineOut), nil) // a late retry says nothing of what came after it
	f.disk.SetCapacity(0)
	f.Lose(signed.Revision{Version: 1, Count: 9})
	f.disk.SetCapacity(-1)
	f.restate(2)
	f.restart()
	f.Passed(1, 1, 1)
	f.expectLoads(2, false)
	f.expectProblem("branch 1")
	f.expect(f.Put(2, 0, lineBack), nil)
	f.dispatch(2)
	f.expectProblem("")
}

// The old plan puts the line back, as the region's file has it. Pruning must not drop the newer word that it is out.
func TestAnOldPlanDoesNotOverruleARestatementOnceBothAreLongPast(t *testing.T) {
	f := newFixture(t)
	f.expect(f.Put(1, 0, load(1, 11)), nil)
	f.expect(f.Put(3, 0, lineBack), nil)
	f.dispatch(1)
	f.findOld()
	f.restate(2)
	f.expect(f.Put(2, 0, lineOut), nil)
	f.dispatch(2)
	for n := uint64(3); n < 5+2*keptWhole; n++ {
		f.expect(f.Put(n, 0, load(1, 12)), nil)
		f.expectLoads(n, false)
		f.Passed(n, 2, 2)
	}
}

func TestWhatAnOldDiskHoldsToNoEffectKeepsNoRegionOut(t *testing.T) {
	f := newFixture(t)
	f.expect(f.Put(1, 0, grid.Inputs{Loads: load(1, 11).Loads, Outages: lineBack.Outages, Telemetry: []grid.Telemetry{{Gen: 1, MW: 70}}}), nil)
	f.dispatch(1)
	f.rules.Feeds = []string{"loads", "outages"}
	f.restart()
	f.Passed(1, 1, 1)
	f.restate(2) // before the loss is found
	f.expect(f.Put(5, 0, lineOut), nil)
	f.Lose(signed.Revision{Version: 1, Count: 9})
	for n := uint64(2); n < 9+keptWhole; n++ {
		f.expectProblem("")
		f.restate(n + 4)
		f.dispatch(n)
	}
	if held := f.Held(); held[0].Interval == 1 && len(held[0].Inputs.Loads) > 0 {
		t.Error("what the old disk held is never pruned")
	}
}

const plannedOutage = "interval,branch,status\n3,1,0\n"

func TestAPlanThatWasCalledOffDoesNotComeBackWithAnOldFile(t *testing.T) {
	for name, c := range map[string]struct {
		settle    func(*fixture)
		inService bool
	}{
		"the file is written again": {func(f *fixture) { f.expect(f.writeFile("outages.csv", plannedOutage+"\n"), nil) }, false},
		"its row is taken out":      {func(f *fixture) { f.expect(f.writeFile("outages.csv", "interval,branch,status\n"), nil) }, true},
		"it is overruled":           {func(f *fixture) { f.expect(f.Put(3, 0, lineBack), nil) }, true},
		"it is put by the API":      {func(f *fixture) { f.expect(f.Put(3, 0, lineOut), nil) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.expect(f.Put(1, 0, load(1, 11)), nil)
			f.expect(f.writeFile("outages.csv", plannedOutage), nil)
			f.dispatch(1)
			f.findOld()
			f.restate(2)
			f.expectProblem("outages.csv")
			f.dispatch(2)
			f.restart()
			f.Passed(2, 2, 2)
			f.expect(f.writeLoads("3,1,13\n"), nil) // another file says nothing of the plan
			f.expect(f.writeFile("outages.csv", plannedOutage), nil)
			f.expectLoads(3, false)
			f.expectAwaited("outages")
			f.expectProblem("branch 1")
			f.expectProblem("outages.csv")
			c.settle(f)
			f.restart()
			f.Passed(2, 2, 2)
			f.dispatch(3)
			f.expectProblem("")
			if f.Used(3).Lines[0].InService != c.inService || f.kept.OldFiles != "" {
				t.Errorf("the line is bid as %+v, and the files %q are still old", f.Used(3).Lines[0], f.kept.OldFiles)
			}
		})
	}
}

// Were either one's leftovers left out alone, the other's would hide that they make a difference.
func TestAnOldFileAndAnOldRequestDoNotVouchForEachOther(t *testing.T) {
	f := newFixture(t)
	f.expect(f.Put(1, 0, lineOut), nil)
	f.expect(f.writeFile("outages.csv", "interval,branch,status\n1,1,0\n"), nil)
	f.dispatch(1)
	f.findOld()
	f.restate(2)
	f.expectLoads(2, false)
}

func TestAnOldFileOfAnyListKeepsTheRegionOutUntilItIsWrittenAgain(t *testing.T) {
	for list, text := range map[string]string{
		"loads": "bus,mw\n2,2,70\n", "offers": "gen,pmin,pmax,c2,c1\n2,1,0,100,0,99\n", "curves": "gen,mw,price\n2,1,0,5\n2,1,100,9\n", "ramps": "gen,up,down\n2,1,5,5\n",
		"outages": "branch,status\n2,1,0\n", "ratings": "branch,rate_a,rate_c\n2,1,40,45\n", "interfaces": "interface,min_mw,max_mw\n2,5,-5,5\n",
	} {
		t.Run(list, func(t *testing.T) {
			f := newFixture(t)
			f.rules.Feeds = nil
			f.expect(f.writeFile(list+".csv", "interval,"+text), nil)
			f.dispatch(1)
			f.restart()
			f.Passed(1, 1, 0)
			f.Lose(signed.Revision{Version: 1, Count: 9})
			f.expect(f.Put(2, 0, grid.Inputs{Loads: load(1, 12).Loads, Offers: []grid.Offer{}, Curves: []grid.OfferCurve{}, Ramps: []grid.Ramp{},
				Outages: []grid.Outage{}, Ratings: []grid.Rating{}, Interfaces: []grid.InterfaceLimit{}}), nil)
			f.expectAwaited(list)
			f.expect(f.writeFile(list+".csv", "interval,"+text+"\n"), nil)
			f.expectAwaited()
		})
	}
}

// That is what "feeds" is for, and the guide says what it risks.
func TestNoListThatFeedsLeavesOutKeepsTheRegionOut(t *testing.T) {
	f := newFixture(t)
	f.expect(f.Put(2, 0, lineOut), nil)
	f.expect(f.writeFile("ratings.csv", "interval,branch,rate_a,rate_c\n2,1,40,45\n"), nil)
	f.dispatch(1)
	f.restart()
	f.Passed(1, 1, 0)
	f.Lose(signed.Revision{Version: 1, Count: 9})
	f.expect(f.Put(2, 0, load(1, 12)), nil)
	f.expectLoads(2, false, 12, 20)
}
