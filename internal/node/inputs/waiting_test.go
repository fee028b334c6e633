package inputs_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/vault"
)

func TestRowsThatWaitForRoomAreBidThoughAFileHasGoneBadSince(t *testing.T) {
	for _, bad := range []string{"telemetry.csv", "loads.csv"} {
		f := newFixture(t)
		f.NoteVault(vault.Status{Full: true})
		f.Expect(f.WriteLoads("1,1,11\n6,1,16\n"), nil)
		if f.WriteFile(bad, "interval,") == nil {
			t.Fatal("a file that is cut off is taken")
		}
		for n := uint64(1); n < 6; n++ {
			f.Dispatch(n)
			f.Expect(f.Poll(), nil)
		}
		f.ExpectLoads(6, false, 16, 20)
		f.ExpectProblem("rejected")
	}
}

func TestAPlannedOutageReachesAStandbyThoughForecastsWaitForRoom(t *testing.T) {
	f := newFixture(t)
	f.NoteVault(vault.Status{Full: true})
	f.PlaceFile("outages.csv", "interval,branch,status\n6,1,0\n")
	f.PlaceFile("offers.csv", "interval,gen,status\n6,1,0\n")
	f.Expect(f.WriteLoads("1,1,11\n6,1,16\n"), nil)
	f.ExpectProblem("the new rows of loads.csv for")
	f.Folder, f.Kept = t.TempDir(), disktest.New()
	f.Restart()
	if data, _ := f.Open(6, false); data.Lines[0].InService || data.Gens[0].InService {
		t.Fatalf("the standby bids %+v", data)
	}
}

func TestRowsThatWaitForRoomOutlastARestartWhileTheirFileIsBad(t *testing.T) {
	f := newFixture(t)
	f.NoteVault(vault.Status{Full: true})
	f.Expect(f.WriteLoads("1,1,11\n6,1,16\n"), nil)
	f.PlaceFile("loads.csv", "interval,")
	f.Restart()
	for n := uint64(1); n < 6; n++ {
		f.Dispatch(n)
		_ = f.Poll() // the file is still bad
	}
	f.ExpectLoads(6, false, 16, 20)
}

func TestAStandbyBidsNoOlderFigureInPlaceOfARowThatWasWaitingForRoom(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,11\n6,1,15\n"), nil)
	f.NoteVault(vault.Status{Full: true})
	f.Expect(f.WriteLoads("1,1,11\n6,1,16\n"), nil)
	f.Folder, f.Kept = t.TempDir(), disktest.New()
	f.Restart()
	f.ExpectLoads(5, false, 11, 20)
	f.Passed(5, 5)
	f.ExpectLoads(6, false)
	f.ExpectAwaited("loads")
	f.NoteVault(vault.Status{Full: true})
	f.Expect(f.WriteLoads("1,1,11\n6,1,16\n20,1,12\n"), nil)
	for n := uint64(6); n < 20; n++ {
		f.ExpectLoads(n, false, 16, 20)
		f.Passed(n, n)
		f.Expect(f.Poll(), nil)
	}
	f.ExpectLoads(20, false, 12, 20)
}

func TestAStandbyBidsARowThatWasWaitingForRoom(t *testing.T) {
	if openbug.Expect(t, `has the loads \[11 20\], want \[16 20\]`) {
		return
	}
	f := newFixture(t)
	f.NoteVault(vault.Status{Full: true})
	f.Expect(f.WriteLoads("1,1,11\n6,1,16\n"), nil)
	f.Folder, f.Kept = t.TempDir(), disktest.New()
	f.Restart()
	f.ExpectLoads(6, false, 16, 20)
}
