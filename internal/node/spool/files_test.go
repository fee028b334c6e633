package spool_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/spool"
	"tieline.dev/tieline/internal/power/schedule"
)

func TestRowsThatGoMissingAreHeldToTheBounds(t *testing.T) {
	f := newBounded(t)
	f.Expect(f.WriteFile("ramps.csv", "interval,gen,up,down\n1,1,5,5\n"), nil)
	f.Expect(f.WriteLoads("1,1,80\n"), nil)
	f.Dispatch(1)
	f.Expect(f.WriteLoads(""), inputs.ErrBeyondBound)
	f.ExpectLoads(2, false, 80, 20)
}

func TestARestartDoesNotLetInAJumpThatWasTurnedAway(t *testing.T) {
	f := newBounded(t)
	f.Expect(f.WriteLoads("7,1,50\n"), nil)
	f.Dispatch(7)
	f.Expect(f.WriteLoads("8,1,95.0\n"), inputs.ErrBeyondBound)
	f.Restart()
	f.Passed(7, 7)
	f.ExpectLoads(8, false, 50, 20)
}

func TestALinkToAFileThatHasGoneIsNotAFileThatWasRemoved(t *testing.T) {
	f, mounted := newFixture(t), filepath.Join(t.TempDir(), "outages.csv")
	f.Expect(os.WriteFile(mounted, []byte("interval,branch,status\n1,1,0\nend\n"), 0o600), nil)
	f.Expect(os.Symlink(mounted, filepath.Join(f.Folder, "outages.csv")), nil)
	f.Expect(f.Poll(), nil)
	f.Expect(os.Remove(mounted), nil)
	f.Expect(f.Poll(), os.ErrNotExist)
	if data, _ := f.Open(1, false); data.Lines[0].InService {
		t.Error("the outage was cancelled")
	}
}

func TestAFileThatIsReplacedIsReadWhateverItsDate(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,11\n"), nil)
	path := filepath.Join(f.Folder, "loads.csv")
	info, err := os.Stat(path)
	f.Expect(err, nil)
	f.Expect(os.WriteFile(path+".new", []byte("interval,bus,mw\n1,1,12\nend\n"), 0o600), nil)
	f.Expect(os.Chtimes(path+".new", info.ModTime(), info.ModTime()), nil)
	f.Expect(os.Rename(path+".new", path), nil)
	f.Expect(f.Poll(), nil)
	f.ExpectLoads(1, false, 12, 20)
}

// This is what 'cp -p' does.
func TestAFileThatIsOverwrittenWithItsSizeAndDateKeptIsRead(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,11\n"), nil)
	path := filepath.Join(f.Folder, "loads.csv")
	info, err := os.Stat(path)
	f.Expect(err, nil)
	time.Sleep(20 * time.Millisecond) // the kernel's clock for files moves in steps of up to 10 ms
	f.Expect(os.WriteFile(path, []byte("interval,bus,mw\n1,1,12\nend\n"), 0o600), nil)
	f.Expect(os.Chtimes(path, info.ModTime(), info.ModTime()), nil)
	f.Expect(f.Poll(), nil)
	f.ExpectLoads(1, false, 12, 20)
}

// A pipe stands in for a network share that has stopped answering.
func TestAFileThatIsSlowToReadDoesNotHoldUpAnInterval(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,11\n"), nil)
	path := filepath.Join(f.Folder, "outages.csv")
	f.Expect(syscall.Mkfifo(path, 0o600), nil)
	polled := make(chan error)
	go func() { polled <- f.Poll() }()
	share, err := os.OpenFile(path, os.O_WRONLY, 0) // which returns once the agent is reading
	f.Expect(err, nil)
	f.ExpectLoads(1, false, 11, 20) // which would never return if the reader had the lock
	share.Close()
	<-polled
}

func TestAStartTakesNoFileThatIsStillBeingWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const firstHalf = "interval,bus,mw\n1,1,80\n1,2,90\n2,1,81\n"
		f := newFixture(t)
		f.Expect(f.WriteLoads("1,1,80\n1,2,90\n"), nil)
		f.Dispatch(1)
		path := filepath.Join(f.Folder, "loads.csv")
		f.PlaceFile("loads.csv", firstHalf)
		sleepUntilWritten(t, path)
		go func() {
			time.Sleep(spool.PollEvery / 10)
			_ = os.WriteFile(path, []byte(firstHalf+"2,2,91\nend\n"), 0o600)
		}()
		f.Restart()
		f.ExpectLoads(2, false, 81, 91)
	})
}

func TestAFirstStartTakesNoFileThatIsStillBeingWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const firstHalf = "interval,bus,mw\n1,1,80\n"
		f := newFixture(t)
		path := filepath.Join(f.Folder, "loads.csv")
		f.PlaceFile("loads.csv", firstHalf)
		sleepUntilWritten(t, path)
		go func() {
			time.Sleep(spool.PollEvery / 10)
			_ = os.WriteFile(path, []byte(firstHalf+"1,2,90\nend\n"), 0o600)
		}()
		f.Restart()
		f.ExpectLoads(1, false, 80, 90)
	})
}

func TestFilesPastALimitAreRefusedBriefly(t *testing.T) {
	var many []byte
	for n := range schedule.MaxIntervals + 1 {
		many = fmt.Appendf(many, "%d,1,1\n", n+1)
	}
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,11\n"), nil)
	for want, rows := range map[string]string{
		"at most 131072 intervals": string(many),
		"exceed 16 MiB":            strings.Repeat("\n", inputs.MaxBytes),
		"no bus is called":         "1," + strings.Repeat("x", 1<<15) + ",1\n",
		"longer than 64 KiB":       "1," + strings.Repeat("x", 1<<20) + ",1\n",
		"loads.csv:2":              "1,1," + strings.Repeat("9", 2<<20) + "\n",
	} {
		if got := fmt.Sprint(f.WriteLoads(rows)); !strings.Contains(got, want) || len(got) > 400 {
			t.Errorf("got %.400s, want %s", got, want)
		}
	}
	f.ExpectLoads(1, false, 11, 20)
}

// sleepUntilWritten brings the fake clock up to a file's date. From behind, the file would seem to be on a share
// whose clock is ahead, and would be waited for even by a start that took other new files at once.
func sleepUntilWritten(t *testing.T, path string) {
	info, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Until(info.ModTime()))
}
