package spool_test

import (
	"os"
	"path/filepath"
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// A share is unmounted and leaves its empty mount point, or a script removes a file and then fails to fetch the new one.
func TestAFileThatHasGoneCancelsNoOutage(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteFile("outages.csv", "interval,branch,status\n1,1,0\n"), nil)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Dispatch(1)
	f.Expect(os.Remove(filepath.Join(f.Folder, "outages.csv")), nil)
	_ = f.Poll()
	for n := uint64(2); n <= 3; n++ {
		f.Expect(f.Put(n, 0, Load(1, 12)), nil)
		f.Dispatch(n)
		if f.Used(n).Lines[0].InService || f.Status().Problem == "" {
			t.Fatalf("in interval %d the line is in service (%v), and the problem is %q", n, f.Used(n).Lines[0].InService, f.Status().Problem)
		}
		f.Restart()
		f.Passed(n, n)
	}
	f.Expect(f.WriteFile("outages.csv", "interval,branch,status\n"), nil)
	if data, _ := f.Open(4, false); data == nil || !data.Lines[0].InService {
		t.Error("a file with only its header should cancel the outage")
	}
}

// The API says of /detail that it has the offers, ratings and outages "that it was dispatched on".
func TestWhatWasUsedOutlastsARestartAndATrimmedFile(t *testing.T) {
	for name, next := range map[string]func(*fixture){
		"the agent restarts":                   func(f *fixture) { f.Restart() },
		"the next interval opens in that step": func(f *fixture) { f.Passed(1, 1); f.Open(2, false) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Expect(f.WriteLoads("1,1,80\n"), nil)
			f.Seal(1)
			f.Expect(f.WriteLoads("2,1,81.0\n"), nil)
			next(f)
			f.Passed(1, 1)
			if used := f.Used(1).Buses[0].LoadMW; used != 80 {
				t.Errorf("interval 1 was dispatched on 80 MW, and the agent says that it used %g MW", used)
			}
		})
	}
}
