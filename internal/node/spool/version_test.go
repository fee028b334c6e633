package spool_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/inputstest"
)

// moveLoadsIn gives bus 1 a load, in a file with some date.
func (f *fixture) moveLoadsIn(mw int, date time.Time) {
	f.Helper()
	f.PlaceFile("loads.csv", fmt.Sprintf("interval,bus,mw\n1,1,%d\n", mw))
	f.Expect(os.Chtimes(filepath.Join(f.Folder, "loads.csv"), time.Time{}, date), nil)
	f.Expect(f.Poll(), nil)
}

func TestAFileThatIsRestoredUnderARunningAgentIsNotTaken(t *testing.T) {
	for _, later := range []int{1, 100} { // the folder has forgotten the first of so many
		f, backedUp := newFixture(t), time.Now().Add(-24*time.Hour)
		f.moveLoadsIn(11, backedUp)
		for i := range later {
			f.moveLoadsIn(31, backedUp.Add(time.Duration(i+1)*time.Minute))
		}
		f.moveLoadsIn(11, backedUp.Truncate(time.Second)) // as tar keeps it
		f.ExpectProblem("may be older")
		f.ExpectLoads(1, false, 31, 20)
		f.moveLoadsIn(11, time.Now())
		f.ExpectProblem("")
		f.ExpectLoads(2, false, 11, 20)
	}
}

func TestAPreparedFileWithAnEarlierDateIsTakenButNotInSilence(t *testing.T) {
	f := newFixture(t)
	f.moveLoadsIn(31, time.Now())
	f.moveLoadsIn(11, time.Now().Add(-time.Hour))
	f.ExpectProblem("cancels any plan")
	f.Restart()
	f.ExpectProblem("cancels any plan")
	f.ExpectLoads(1, false, 11, 20)
	f.moveLoadsIn(12, time.Now().Add(-time.Minute))
	f.ExpectProblem("")
	f.ExpectLoads(2, false, 12, 20)
}

func TestAFileThatNeverReachedTheVaultDoesNotOutrankAnotherFolders(t *testing.T) {
	for _, atStandbyMW := range []int{11, 12} {
		f := newFixture(t)
		f.moveLoadsIn(11, time.Now())
		f.Flush()
		standby := newFixture(t)
		standby.Vault, standby.Kept = f.Vault, disktest.New()
		standby.Restart()
		standby.moveLoadsIn(atStandbyMW, time.Now())
		standby.Flush()

		f.moveLoadsIn(99, time.Now()) // the first copy is cut off, and goes on
		f.LoseUnwritten()
		f.Restart()
		f.ExpectProblem("may be older")
		f.ExpectLoads(1, false, float64(atStandbyMW), 20)
	}
}

func TestADiscardedFileCountsOnlyOnceItIsWrittenAgain(t *testing.T) {
	const outage = "interval,branch,status\n1,1,0\n"
	f, renumbered := newFixture(t), inputstest.TwoBuses()
	f.Expect(f.WriteFile("outages.csv", outage), nil)
	renumbered.Buses[1].ID, renumbered.Lines[0].To = 3, 3
	if f.StartOn(renumbered, f.Rules) == nil {
		t.Fatal("the outage fits another line")
	}
	f.Expect(f.WriteFile("outages.csv", outage+"2,1,0\n"), nil)
	f.Expect(f.WriteFile("ratings.csv", "interval,branch,rate_a,rate_c\n1,1,5,5\n"), nil)
	f.Expect(f.Discard(), nil)
	f.Expect(f.Poll(), nil)
	f.ExpectProblem("outages.csv and ratings.csv")
	if newest := f.Status().Newest; newest != 0 {
		t.Fatalf("it has rows for interval %d", newest)
	}
	f.Expect(f.WriteFile("outages.csv", outage), nil)
	if newest := f.Status().Newest; newest != 1 {
		t.Fatalf("the file that was written again has rows up to interval %d", newest)
	}
}
