package trace

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func open(t *testing.T, dir string, stopped func(error)) *Log {
	t.Helper()
	l, err := Open(dir, Record{Party: "agent-1"}, stopped)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// written is what a trace in a folder has of some kind.
func written(t *testing.T, dir string, kind Kind) []Record {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(dir, "agent-1"+Suffix))
	if err != nil {
		t.Fatal(err)
	}
	records, err := Read(strings.NewReader(string(text)))
	if err != nil {
		t.Fatal(err)
	}
	return slices.DeleteFunc(records, func(r Record) bool { return r.Kind != kind })
}

func TestAProcessThatIsKilledKeepsAllButItsLastMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		l := open(t, dir, func(err error) { t.Error(err) })
		defer l.Close()
		span := l.Begin()
		time.Sleep(2 * time.Second)
		l.End(span, Record{Kind: Job, What: "solve"})
		time.Sleep(2 * writeEvery)
		if jobs := written(t, dir, Job); len(jobs) != 1 || jobs[0].End-jobs[0].At != 2e6 || jobs[0].What != "solve" {
			t.Errorf("the file has %+v", jobs)
		}
	})
}

func TestARestartAddsToATraceWhoseLastLineIsTorn(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "agent-1"+Suffix), []byte(`{"is":"step","at":1}`+"\n"+`{"is":"st`), 0o600); err != nil {
		t.Fatal(err)
	}
	l := open(t, dir, func(err error) { t.Error(err) })
	l.Add(Record{Kind: Step, At: 2})
	if l.Close(); len(written(t, dir, Step)) != 2 || len(written(t, dir, Start)) != 1 {
		t.Error("a record is lost")
	}
}

func TestATraceThatCannotGoOnStopsAndSaysSoOnce(t *testing.T) {
	for want, harm := range map[string]func(*Log){
		"is full":  func(l *Log) { l.roomBytes = 10 },
		"closed":   func(l *Log) { l.file.Close() },
		"too slow": func(l *Log) { l.pending = make([]Record, maxPending) },
	} {
		synctest.Test(t, func(t *testing.T) {
			dir, reasons := t.TempDir(), make(chan error, 9)
			l := open(t, dir, func(err error) { reasons <- err })
			harm(l)
			for range 3 {
				l.Add(Record{Kind: Step})
				time.Sleep(2 * writeEvery)
			}
			if l.Close(); len(reasons) != 1 || !strings.Contains((<-reasons).Error(), want) || len(written(t, dir, Step)) > 0 {
				t.Errorf("it did not stop once, as %q", want)
			}
		})
	}
}

func TestAFolderThatCannotBeWrittenIsNamed(t *testing.T) {
	dir := filepath.Join(os.DevNull, "traces")
	if _, err := Open(dir, Record{Party: "agent-1"}, nil); err == nil || !strings.Contains(err.Error(), dir) {
		t.Errorf("got %v", err)
	}
}

func TestAnotherFileIsNotTakenForATrace(t *testing.T) {
	if _, err := Read(strings.NewReader("\nbus,mw\n")); err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("got %v", err)
	}
}

func TestATraceThatIsOffAllocatesNothing(t *testing.T) {
	l := open(t, "", nil)
	if n := testing.AllocsPerRun(10, func() { l.End(l.Begin(), Record{Kind: Step}); l.Close() }); n != 0 || l != nil {
		t.Errorf("%v allocations", n)
	}
}
