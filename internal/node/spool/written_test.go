package spool_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
)

func writtenAgo(minutes int, rows string) string {
	at := time.Now().Truncate(time.Hour).Add(-time.Duration(minutes) * time.Minute)
	return "# tieline-written: " + at.Format(time.RFC3339) + "\ninterval,bus,mw\n" + rows
}

func TestABackupWithAnEarlierTimeChangesNoPlanWhateverItsDate(t *testing.T) {
	for name, backup := range map[string]string{
		"it has another figure":      writtenAgo(2, "1,1,11\n9,1,5\n"),
		"it lacks the plan":          writtenAgo(2, "1,1,11\n"),
		"it is from before the line": "interval,bus,mw\n1,1,11\n9,1,5\n",
		"a spreadsheet has saved it": "\ufeff" + `"# tieline-written: 2020-01-01T00:00:00Z",,` + "\r\ninterval,bus,mw\r\n1,1,11\r\nend,,\r\n",
	} {
		for where, before := range map[string]func(*fixture){
			"under a running agent": func(*fixture) {},
			"at a standby":          func(f *fixture) { f.Folder, f.Kept = f.TempDir(), disktest.New(); f.Restart() },
		} {
			t.Run(name+" "+where, func(t *testing.T) {
				f := newFixture(t)
				f.Expect(f.WriteFile("loads.csv", writtenAgo(1, "1,1,11\n9,1,19\n")), nil)
				before(f)
				f.Expect(f.WriteFile("loads.csv", backup), nil)
				f.ExpectProblem("is older than the one of")
				f.ExpectLoads(9, false, 19, 20)
			})
		}
	}
}

func TestAFileWithALaterTimeCallsOffAPlanWhateverItsDate(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteFile("loads.csv", writtenAgo(2, "1,1,11\n9,1,19\n")), nil)
	f.PlaceFile("loads.csv", writtenAgo(1, "1,1,11\n"))
	longAgo := time.Now().AddDate(-1, 0, 0)
	f.Expect(os.Chtimes(filepath.Join(f.Folder, "loads.csv"), longAgo, longAgo), nil)
	f.Expect(f.Poll(), nil)
	f.ExpectProblem("")
	if warnings := f.Warnings().All(); len(warnings) > 0 {
		t.Error(warnings)
	}
	f.ExpectLoads(9, false, 11, 20)
}

func TestATimeThatCannotOrderAFileIsAnError(t *testing.T) {
	f, first := newFixture(t), writtenAgo(1, "1,1,11\n")
	f.Expect(f.WriteFile("loads.csv", first), nil)
	for says, text := range map[string]string{
		"but not the time": first + "2,1,12\n",
		"still to come":    writtenAgo(-90, "1,1,12\n"),
		"is not a time":    "# tieline-written: today\ninterval,bus,mw\n1,1,12\n",
	} {
		_ = f.WriteFile("loads.csv", text)
		f.ExpectProblem(says)
	}
	f.ExpectLoads(2, false, 11, 20)
}
