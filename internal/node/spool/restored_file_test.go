package spool_test

import (
	"os"
	"path/filepath"
	"strings"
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

func TestABackupThatTheFolderNeverHadCallsOffNothingInSilenceThoughItHasLostItsDate(t *testing.T) {
	const header = "interval,gen,pmin,pmax,status\n"
	for rows, named := range map[string]string{
		"1,1,0,80,\n2,1,0,90,\n":          "the row of interval 9 for generator 1",
		"1,1,0,80,\n2,1,0,90,\n9,1,,,1\n": "the row of interval 9 for generator 1",
		"3,1,0,70,\n9,1,0,5,0\n":          "",
	} {
		f := newFixture(t)
		expectWarning := func(words string) {
			t.Helper()
			if got := strings.Join(f.Warnings().All(), ";"); !strings.Contains(got, words) || words == "" && got != "" {
				t.Errorf("with %q the warnings are %q, want %q", rows, got, words)
			}
		}
		f.PlaceFile("outages.csv", "interval,branch,status\n1,1,1\n2,1,0\n")
		f.Expect(f.WriteFile("offers.csv", header+"1,1,0,80,\n2,1,0,90,\n9,1,,,0\n# today\n"), nil)
		f.Dispatch(1)
		f.Dispatch(2)
		f.Expect(f.WriteFile("offers.csv", header+rows), nil)
		f.Restart()
		expectWarning(named)
		f.Expect(f.WriteFile("offers.csv", header+rows+"# it is right\n"), nil)
		expectWarning("")
		f.Expect(f.WriteFile("outages.csv", "interval,branch,status\n1,1,1\n"), nil)
		expectWarning("the row of interval 2 for branch 1")
	}
}
