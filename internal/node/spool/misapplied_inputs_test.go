package spool_test

import (
	"os"
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// The runbook: "an agent will not start on a file that gives a number for which it holds inputs to other equipment."
func TestARowOfAFileNeverPassesToAnotherBranchWithItsNumber(t *testing.T) {
	withCircuits := func(names ...string) *grid.Region {
		r := TwoBuses()
		r.Lines = nil
		for i, name := range names {
			r.Lines = append(r.Lines, grid.Branch{ID: i + 1, From: 1, To: 2, InService: true, MWPerRad: 100})
			r.Names.Branches = append(r.Names.Branches, grid.Name{ID: i + 1, Name: name})
		}
		return r
	}
	for row, starts := range map[string]bool{"9,1,0": false, "9,Coast,0": true} {
		f := newFixture(t)
		f.Expect(os.WriteFile(filepath.Join(f.Folder, "outages.csv"), []byte("interval,branch,status\n"+row+"\nend\n"), 0o600), nil)
		err := f.StartOn(withCircuits("Coast"), inputs.Rules{})
		f.Expect(err, nil)
		for range 2 {
			err := f.StartOn(withCircuits("New", "Coast"), inputs.Rules{})
			if err != nil {
				if starts {
					t.Errorf("with the row %s: %v", row, err)
				}
				continue
			}
			if data, _ := f.Open(9, false); data != nil && (!data.Lines[0].InService || data.Lines[1].InService) {
				t.Fatalf("the row %s was for Coast, but New is out of service and Coast is in", row)
			}
		}
	}
}

// The whole folder is on a share that goes down, and not only one file.
func TestAFolderThatHasGoneCancelsNoOutage(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteFile("outages.csv", "interval,branch,status\n1,1,0\n"), nil)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Expect(f.Put(2, 0, Load(1, 12)), nil)
	f.Dispatch(1)
	f.Expect(os.Rename(f.Folder, filepath.Join(t.TempDir(), "elsewhere")), nil)
	_ = f.Poll()
	if data, _ := f.Open(2, false); data != nil && data.Lines[0].InService {
		t.Errorf("the outage was cancelled, and the problem is %q", f.Status().Problem)
	}
}
