package spool_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/protocol/vault"
)

// backUp copies the folder, and returns what restarts the agent on that copy.
func (f *fixture) backUp() (restore func()) {
	files := f.TempDir()
	f.Expect(os.CopyFS(files, os.DirFS(f.Folder)), nil)
	kept, err := disk.OpenStore(f.Kept)
	f.Expect(err, nil)
	return func() {
		f.Folder, f.Kept = files, disktest.New()
		copied, err := disk.OpenStore(f.Kept)
		f.Expect(err, nil)
		f.Expect(copied.Write(disk.Changes(kept.All())), nil)
		f.Restart()
	}
}

func TestARestoredFolderDoesNotBidItsOldFiles(t *testing.T) {
	const old = "1,1,11\n2,1,11\n3,1,11\n"
	for name, write := range map[string]func(*fixture){
		"copied once they were taken":  func(f *fixture) { f.Expect(f.WriteLoads(old), nil) },
		"copied before they were read": func(f *fixture) { f.PlaceFile("loads.csv", "interval,bus,mw\n"+old) },
		"copied while they were turned away": func(f *fixture) {
			f.NoteVault(vault.Status{MaxMapBytes: 1})
			f.Expect(f.WriteLoads(old), inputs.ErrTooMany)
			f.NoteVault(vault.Status{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			write(f)
			restore := f.backUp()
			f.Expect(f.WriteLoads("1,1,31.0\n"), nil)
			f.Dispatch(1)
			restore()
			f.ExpectProblem("loads.csv in " + f.Folder + " may be older")

			// Nor does another desk's file, a new mode or another start let it in.
			f.Expect(os.Chmod(filepath.Join(f.Folder, "loads.csv"), 0o640), nil)
			f.Expect(f.WriteFile("outages.csv", "interval,branch,status\n2,1,0\n"), nil)
			f.Restart()
			if data, dated := f.Open(2, false); dated != 1 || data.Buses[0].LoadMW != 31 || data.Lines[0].InService {
				t.Fatalf("the bid is %+v, with loads of interval %d", data, dated)
			}
			f.Expect(os.Chtimes(filepath.Join(f.Folder, "loads.csv"), time.Time{}, time.Now().Add(time.Second)), nil)
			f.Expect(f.Poll(), nil)
			f.ExpectProblem("")
			f.ExpectLoads(3, false, 11, 20)
		})
	}
}

func TestAFileThatIsEditedWhileTheAgentIsDownIsTaken(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,11\n"), nil)
	f.Dispatch(1)
	f.PlaceFile("loads.csv", "interval,bus,mw\n2,1,12\n")
	f.Restart()
	f.LoseUnwritten() // and again, before the vault has heard of it
	f.Restart()
	f.ExpectProblem("")
	f.ExpectLoads(2, false, 12, 20)
}

func TestAnEmptyDiskLosesNoRowsAndAsksForNothing(t *testing.T) {
	f := newFixture(t)
	restore := f.backUp()
	f.Expect(f.WriteLoads("1,1,11\n2,1,12\n"), nil)
	f.Dispatch(1)
	restore()
	f.ExpectProblem("")
	f.ExpectLoads(2, true, 12, 20)
}

func TestAFileThatIsRestoredByItselfWithItsOldDateIsNotTaken(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,31\n"), nil)
	f.PlaceFile("loads.csv", "interval,bus,mw\n1,1,11\n")
	f.Expect(os.Chtimes(filepath.Join(f.Folder, "loads.csv"), time.Time{}, time.Now().Add(-time.Hour)), nil)
	f.Restart()
	f.ExpectProblem("may be older")
	f.ExpectLoads(1, false, 31, 20)
}

func TestABackupThatIsCopiedInAfterAStartOnAnEmptyDiskIsNotTaken(t *testing.T) {
	f := newFixture(t)
	restore := f.backUp()
	f.Expect(f.WriteLoads("1,1,31\n"), nil)
	restore()
	f.PlaceFile("loads.csv", "interval,bus,mw\n1,1,11\n")
	f.Expect(os.Chtimes(filepath.Join(f.Folder, "loads.csv"), time.Time{}, time.Now().Add(-time.Hour)), nil)
	f.Expect(f.Poll(), nil)
	f.ExpectProblem("may be older")
	f.ExpectLoads(1, false, 31, 20)
}
