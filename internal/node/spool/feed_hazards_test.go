package spool_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
)

func TestAFileOfNothingButALineBreakCancelsNoOutage(t *testing.T) {
	for _, text := range []string{"\n", "\ufeff\r\n", " \n\t\n", "\"\"\n"} {
		f := newFixture(t)
		f.Expect(f.WriteFile("outages.csv", "interval,branch,status\n1,1,0\n"), nil)
		if f.WriteFile("outages.csv", text) == nil {
			t.Errorf("%q is taken for a file with no outages", text)
		}
	}
}

func newWaitingAndBounded(t *testing.T) *fixture {
	f := newBounded(t)
	f.Rules.WaitForInputs = true
	f.Restart()
	f.Expect(f.WriteLoads("1,1,50\nend\n"), nil)
	f.Dispatch(1)
	return f
}

func TestFilesAreNotHeldToAnIntervalThatPassedWithoutTheRegion(t *testing.T) {
	t.Run("the feed misses an interval", func(t *testing.T) {
		f := newWaitingAndBounded(t)
		f.Passed(2, 1)
		f.Expect(f.WriteLoads("3,1,61\nend\n"), inputs.ErrBeyondBound)
		f.Expect(f.WriteLoads("2,1,61\n3,1,61\nend\n"), inputs.ErrBeyondBound)
		f.Expect(f.WriteLoads("3,1,51\nend\n"), nil)
		f.ExpectLoads(3, true, 51, 20)
	})
	t.Run("it writes again while that interval is open", func(t *testing.T) {
		f := newWaitingAndBounded(t)
		f.Expect(f.WriteLoads("3,1,51\nend\n"), inputs.ErrBeyondBound) // a request could still have interval 2 bid, with the base case's load
		f.Passed(2, 1)
		f.Expect(f.Poll(), nil)
		f.ExpectLoads(3, true, 51, 20)
	})
	t.Run("a true step gets in by halves", func(t *testing.T) {
		f := newWaitingAndBounded(t)
		f.Expect(f.WriteLoads("1,1,50\n2,1,58\nend\n"), inputs.ErrBeyondBound)
		f.Passed(2, 1)
		if read, _ := f.Look(); read {
			t.Error("files that were beyond a bound are read again, though nobody has written them")
		}
		f.Expect(f.WriteLoads("1,1,50\n2,1,58\n3,1,58\nend\n"), inputs.ErrBeyondBound)
		f.Expect(f.WriteLoads("1,1,50\n3,1,54.0\n4,1,58\nend\n"), nil)
		f.ExpectLoads(4, true, 58, 20)
	})
}

func TestFilesAreReadAgainAfterAnErrorThatPasses(t *testing.T) {
	f := newFixture(t)
	f.Expect(os.WriteFile(filepath.Join(f.Folder, "loads.csv"), []byte("interval,bus,mw\n1,1,11\nend\n"), 0o600), nil)
	var limit syscall.Rlimit
	f.Expect(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit), nil)
	f.Expect(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}), nil)
	first := f.Poll()
	_, again := f.Look()
	f.Expect(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit), nil)
	f.Expect(first, syscall.EMFILE)
	f.Expect(again, nil) // it is told of once
	f.Expect(f.Poll(), nil)
	f.ExpectLoads(1, true, 11, 20)
}

func TestMendedFilesCatchUpThoughAnotherDeskKeepsSpeaking(t *testing.T) {
	f := newBounded(t)
	f.Expect(f.WriteLoads("1,1,50\n"), nil)
	f.Dispatch(1)
	rows := "1,1,50\n"
	for i, want := range []error{inputs.ErrBeyondBound, inputs.ErrBeyondBound, nil} { // 5 MW are allowed for each interval
		interval := uint64(i + 2)
		rows += fmt.Sprintf("%d,1,%d\n", interval, []int{99, 99, 62}[i])
		f.Expect(f.Put(interval, 0, grid.Inputs{Telemetry: []grid.Telemetry{{Gen: 1, MW: 70}}}), nil)
		f.Expect(f.WriteLoads(rows), want)
		f.Dispatch(interval)
	}
	f.Expect(f.WriteLoads(rows+"5,1,68\n"), inputs.ErrBeyondBound) // the count begins anew
}

func TestASecondFileForTheComingIntervalIsHeldToTheJump(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		f := newBounded(t)
		f.Expect(f.WriteLoads("1,1,20\nend\n"), nil)
		f.Dispatch(1)
		f.Expect(f.WriteLoads("2,1,21\nend\n"), nil)
		if restarts {
			f.Restart()
			f.Passed(1, 1)
		}
		f.Expect(f.WriteLoads("2,1,90.0\nend\n"), inputs.ErrBeyondBound)
		f.Passed(2, 1)
		f.Expect(f.WriteLoads("3,1,22\nend\n"), nil)
		f.Expect(f.WriteLoads("3,1,90.0\nend\n"), inputs.ErrBeyondBound)
	}
}

func TestFilesThatAreJudgedBeforeTheAgentHasCaughtUpAreJudgedAgain(t *testing.T) {
	for _, standing := range []string{"", "1,2,20\n"} {
		f := newBounded(t)
		f.Expect(f.WriteLoads("1,1,50\nend\n"), nil)
		f.Dispatch(1)
		f.PlaceFile("loads.csv", "interval,bus,mw\n"+standing+"3,1,51\nend\n")
		f.Restart()
		f.Passed(2, 1)
		f.Expect(f.Poll(), nil)
		f.ExpectLoads(3, true, 51, 20)
	}
}

func TestAFileThatWasTurnedAwayWidensNoJumpFromLoadsThatAreFresh(t *testing.T) {
	f := newBounded(t)
	f.Expect(f.WriteLoads("1,1,50\n2,1,50\n3,1,50\n4,1,50\n"), nil)
	f.Dispatch(1)
	f.Expect(f.WriteLoads("1,1,50\n2,1,2000\n"), inputs.ErrBeyondBound)
	f.Dispatch(2)
	f.Dispatch(3)
	f.Expect(f.WriteLoads("3,1,50\n4,1,60\n"), inputs.ErrBeyondBound)
}
