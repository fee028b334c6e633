package operator

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/power/grid"
)

// loseDisk has the agent come back with an empty store and the default feeds, after it was dispatched in interval 2.
func (f *fixture) loseDisk() {
	f.rules.Feeds, f.disk = nil, disktest.New()
	f.restart()
	f.Passed(2, 2, 2)
}

func (f *fixture) expectAwaited(want ...string) {
	f.Helper()
	s := f.Status()
	if !slices.Equal(s.Awaited, want) || !strings.Contains(s.Problem, strings.Join(want, ", ")) {
		f.Fatalf("the agent waits for %q, want %q; its problem is %q", s.Awaited, want, s.Problem)
	}
}

func TestAfterALossTheAgentWaitsOnlyForListsThatItsRegionCanHave(t *testing.T) {
	bare := &grid.Region{ID: 7, Buses: []grid.Bus{{ID: 1}}}
	gateway := &grid.Region{ID: 7, Buses: bare.Buses, Ties: make([]grid.Tie, 1), Outside: make([]grid.Outside, 1)}
	for _, c := range []struct {
		region      *grid.Region
		feeds, want []string
	}{
		{testRegion(), nil, []string{"loads", "offers", "curves", "ramps", "outages", "ratings", "interfaces"}},
		{bare, nil, []string{"loads"}},
		{gateway, nil, []string{"loads", "outages", "ratings", "interchange"}},
		{testRegion(), []string{"outages", "interchange", "telemetry"}, []string{"loads", "outages"}},
	} {
		f := newFixture(t)
		var err error
		f.Inputs, err = OpenInputs(c.region, Rules{Feeds: c.feeds}, f.folder, disktest.New())
		f.expect(err, nil)
		f.Passed(2, 2, 2)
		f.expectAwaited(c.want...)
	}
}

func TestAnOperatorThatUsesOnlyFilesRestatesAnEmptyListWithItsHeader(t *testing.T) {
	f := newFixture(t)
	f.loseDisk()
	f.expect(f.writeLoads("3,1,81\n"), nil)
	f.expect(f.writeFile("outages.csv", "interval,branch,status\n9000,1,0\n"), nil)
	f.expectAwaited("offers", "curves", "ramps", "ratings", "interfaces")
	for name, header := range map[string]string{
		"offers": "gen,pmin,pmax,c2,c1", "curves": "gen,mw,price", "ramps": "gen,up,down", "ratings": "branch,rate_a,rate_c", "interfaces": "interface,min_mw,max_mw",
	} {
		f.expectLoads(3, false)
		f.expect(f.writeFile(name+".csv", "interval,"+header+"\n"), nil)
	}
	f.expectLoads(3, false, 81, 20)
}

func TestOldLoadsAreNotRestatedByAnotherFileThatIsCurrent(t *testing.T) {
	f := newFixture(t)
	f.Passed(2, 2, 2)
	f.expect(f.writeLoads("1,1,11\n"), nil)
	f.expect(f.writeFile("telemetry.csv", "interval,gen,mw\n3,1,99\n"), nil)
	f.expectLoads(3, false)
}

// The folder comes back without its store, and with something wrong that has nothing to do with the forecast.
func TestMendingOneFileDoesNotPassTheOthersOffAsRestated(t *testing.T) {
	for name, text := range map[string]string{"outage.csv": "misnamed", "offers.csv": "interval,gen,pmin,pmax,c2,c1"} {
		f := newFixture(t)
		f.putFileBack("loads.csv", "interval,bus,mw\n3,1,13\n")
		f.putFileBack("outages.csv", "interval,branch,status\n")
		f.putFileBack(name, text)
		f.loseDisk()
		f.expectAwaited("loads", "offers", "curves", "ramps", "outages", "ratings", "interfaces")
		f.expect(os.Remove(filepath.Join(f.folder, name)), nil)
		f.expect(f.poll(), nil)
		f.expectAwaited("loads", "offers", "curves", "ramps", "outages", "ratings", "interfaces")
	}
}

// The feed has never had anything but loads, and sends only what has changed, which may be nothing.
func TestAFeedOfChangesIsToldWhichListsAreMissing(t *testing.T) {
	f := newFixture(t)
	f.loseDisk()
	f.expect(f.Put(3, 0, load(1, 13)), nil)
	for _, changes := range []grid.Inputs{load(1, 14), {}} {
		if err := f.Put(4, 3, changes); !errors.Is(err, ErrGap) || !strings.Contains(err.Error(), "offers, curves, ramps, outages") {
			t.Errorf("the region sits out, and its feed is told %v", err)
		}
	}
}

// Nothing is lost, but loads.csv has moved on to the interval after the next.
func TestTrimmedLoadsDoNotMakeTheOtherListsAwaited(t *testing.T) {
	f := newFixture(t)
	f.rules.Feeds = nil
	f.restart()
	f.expect(f.writeLoads("1,1,80\n"), nil)
	f.dispatch(1)
	f.expect(f.writeLoads("3,1,82.0\n"), nil)
	f.expectAwaited("loads")
}

// The outage was confirmed and signed for. With the settings that `pool enrol` writes, the next routine
// loads bring the region back without it, and the dispatch that sends power over the dead line is called fresh.
func TestRoutineLoadsDoNotBringAnAgentBackWithoutItsLostOutage(t *testing.T) {
	f := newFixture(t)
	f.rules = Rules{}
	f.restart()
	f.expect(f.Put(1, 0, lineOut), nil)
	f.expect(f.Put(1, 0, load(1, 11)), nil)
	if r, _ := f.Open(1, false); r == nil || r.Lines[0].InService {
		t.Fatal("the outage was not taken")
	}
	f.expect(f.KeepBid(), nil)

	f.disk = disktest.New()
	f.restart()
	f.Passed(1, 1, 1)
	f.expect(f.Put(2, 0, load(1, 12)), nil)
	if r, date := f.Open(2, false); r != nil && r.Lines[0].InService {
		t.Errorf("the agent bids the line as in service, with inputs dated %d, and its only problem is %q", date, f.Status().Problem)
	}
}

// The agent is killed with its disk whole at each step, up to the opening of the interval that it would have bid.
func TestAPlainRestartDoesNotForgetWhatWasRestated(t *testing.T) {
	f := newFixture(t)
	f.rules.Feeds = []string{"loads", "outages", "ratings"}
	restart := func(awaited ...string) {
		f.Helper()
		f.restart()
		f.Passed(2, 2, 2)
		f.expectAwaited(awaited...)
	}
	restart("loads", "outages", "ratings")
	f.expect(f.Put(3, 0, lineOut), nil)
	restart("loads", "ratings")
	f.expect(f.Delete(3, "outages"), nil)
	f.expect(f.writeFile("ratings.csv", "interval,branch,rate_a,rate_c\n"), nil)
	restart("loads", "outages")
	f.expect(f.Put(3, 0, grid.Inputs{Loads: load(1, 81).Loads, Outages: []grid.Outage{}}), nil)
	restart()
	f.expectLoads(3, false, 81, 20)
	f.expect(f.Put(4, 3, load(1, 82)), ErrGap)
	f.expect(f.Put(4, 0, hourlyLimits), nil)
	restart()
	f.dispatch(3)
	if f.store.All()[restatedKey] != nil {
		t.Error("the restatement outlasts the bid that it led to")
	}
}

// The feed is quicker than the replicas, so the agent has its lists before it learns of the loss.
func TestARestatementThatCameBeforeTheLossWasFoundOutlastsARestart(t *testing.T) {
	f := newFixture(t)
	f.expect(f.Put(3, 0, load(1, 81)), nil)
	f.Passed(2, 2, 2)
	f.restart()
	f.Passed(2, 2, 2)
	f.expectLoads(3, false, 81, 20)
}
