package spool_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/node/disk"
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
	f.Dispatch(1)
	f.moveLoadsIn(11, time.Now().Add(-time.Hour))
	f.ExpectProblem("has an earlier date")
	f.Restart()
	f.ExpectProblem("has an earlier date")
	f.ExpectLoads(2, false, 11, 20)
	f.moveLoadsIn(12, time.Now().Add(-time.Minute))
	f.ExpectProblem("")
	f.ExpectLoads(3, false, 12, 20)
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
	f := newFixture(t)
	f.Expect(f.WriteFile("outages.csv", outage), nil)
	f.Expect(f.StartOnUnreadableVault(), nil)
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

func TestAPreparedFileIsTakenByAFolderThatHasForgottenNoVersion(t *testing.T) {
	for name, before := range map[string]func(*fixture){
		"at a standby": func(f *fixture) {
			f.Kept = disktest.New()
			f.Restart()
			f.moveLoadsIn(32, time.Now())
		},
		"after a program that kept no lineage": func(f *fixture) {
			const key = "version/loads.csv"
			kept, err := disk.OpenStore(f.Kept)
			f.Expect(err, nil)
			var fields map[string]json.RawMessage
			f.Expect(json.Unmarshal(kept.All()[key], &fields), nil)
			delete(fields, "lineage")
			old, _ := json.Marshal(fields)
			f.Expect(kept.Write([]disk.Change{{Key: key, Value: old}}), nil)
			f.Restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.moveLoadsIn(31, time.Now())
			f.Dispatch(1)
			f.Flush()
			before(f)
			f.moveLoadsIn(11, time.Now().Add(-time.Hour))
			f.ExpectProblem("has an earlier date")
			f.ExpectLoads(2, false, 11, 20)
		})
	}
}

func TestAFileThatWasNeverTakenIsNoEarlierVersion(t *testing.T) {
	f, prepared := newFixture(t), time.Now().Add(-time.Hour)
	f.PlaceFile("loads.csv", "interval,bus,mw\n1,1,11\n")
	f.Expect(os.Chtimes(filepath.Join(f.Folder, "loads.csv"), time.Time{}, prepared), nil)
	if f.WriteFile("outages.csv", "interval,branch,status\n1,99,0\n") == nil {
		t.Fatal("an unknown branch is taken")
	}
	f.PlaceFile("outages.csv", "interval,branch,status\n")
	f.moveLoadsIn(31, time.Now())
	f.Dispatch(1)
	f.moveLoadsIn(11, prepared)
	f.ExpectLoads(2, false, 11, 20)
}
