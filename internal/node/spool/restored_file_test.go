package spool_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// restoreLoads puts in a file of yesterday's that the folder has never had.
func (f *fixture) restoreLoads(rows string) {
	f.PlaceFile("loads.csv", "interval,bus,mw\n"+rows)
	f.Expect(os.Chtimes(filepath.Join(f.Folder, "loads.csv"), time.Time{}, time.Now().Add(-24*time.Hour)), nil)
}

func TestARestoredFileThatTheFolderNeverHadCancelsNothing(t *testing.T) {
	for name, old := range map[string]string{
		"it lacks a plan":             "1,1,11\n2,1,12\n2,2,22\n",
		"it has another plan":         "1,1,11\n2,1,12\n2,2,22\n4,1,99\n",
		"it lacks the row in force":   "1,1,11\n1,2,21\n2,1,12\n4,1,14\n",
		"it says nothing about a bus": "1,1,11\n2,1,12\n4,1,14\n",
		"it cannot be read":           "1,99,11\n",
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Expect(f.WriteLoads("1,1,11\n2,1,12\n2,2,22\n4,1,14\n"), nil)
			f.Dispatch(1)
			f.Dispatch(2)
			f.restoreLoads(old)
			// Nor does it get in behind another file, which is first wrong and then mended.
			if f.WriteFile("outages.csv", "interval,branch,status\n3,99,0\n") == nil {
				t.Fatal("an unknown branch is taken")
			}
			f.Expect(f.WriteFile("outages.csv", "interval,branch,status\n3,1,0\n"), nil)
			f.ExpectProblem("may be older")
			f.Dispatch(3)
			f.Restart()
			f.ExpectProblem("may be older")
			f.ExpectLoads(4, false, 14, 22)
		})
	}
}

func TestAnOlderFileCancelsAPlanOnceItIsTouched(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,31\n"), nil)
	f.moveLoadsIn(11, time.Now().Add(-24*time.Hour))
	f.ExpectLoads(1, false, 31, 20)
	f.Expect(os.Chtimes(filepath.Join(f.Folder, "loads.csv"), time.Time{}, time.Now()), nil)
	f.Expect(f.Poll(), nil)
	f.ExpectProblem("")
	f.ExpectLoads(2, false, 11, 20)
}

func TestAFeedRewritesItsPlansThoughItsLastFileWasDatedAhead(t *testing.T) {
	f := newFixture(t)
	f.moveLoadsIn(31, time.Now().Add(time.Hour))
	f.Expect(f.WriteLoads("1,1,11\n"), nil)
	f.ExpectLoads(1, false, 11, 20)
}

func TestAnEarlierVersionWithANewDateCallsOffNoPlanInSilence(t *testing.T) {
	f := newFixture(t)
	f.moveLoadsIn(11, time.Now().Add(-time.Hour))
	f.Expect(f.WriteLoads("1,1,11\n2,1,12\n"), nil)
	f.Expect(f.WriteLoads("1,1,11\n"), nil)
	f.Restart()
	f.ExpectProblem("calls off the row of interval 2 for bus 1")
	f.ExpectLoads(2, false, 11, 20)
	f.moveLoadsIn(11, time.Now().Add(time.Second))
	f.ExpectProblem("")
}
