package inputs_test

import (
	"bytes"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/power/grid"
)

func TestTheVaultDropsAFileThatNoBidNamesAndItsHistoryKeepsIt(t *testing.T) {
	f, large := inputstest.New(t), inputstest.TwoBuses()
	for id := 3; id < 5000; id++ {
		large.Buses = append(large.Buses, grid.Bus{ID: id})
	}
	pieces := func() (count int) {
		f.Flush()
		for key := range f.Vault.Map() {
			if strings.HasPrefix(key, "network/") {
				count++
			}
		}
		return count
	}
	f.Expect(f.StartOn(large, f.Rules), nil)
	f.Dispatch(1)
	f.Restart()
	both := pieces()
	for n := uint64(2); n <= 8; n++ {
		f.Dispatch(n)
	}
	if both < 3 || pieces() != 1 {
		t.Errorf("the vault had %d pieces, and now has %d", both, pieces())
	}
	f.NoteVault(f.Vault.Status())
	for n, r := range map[uint64]*grid.Region{1: large, 2: inputstest.TwoBuses(), 8: inputstest.TwoBuses()} {
		_, file, err := f.ReadWithFile(n)
		f.Expect(err, nil)
		if text, err := file(); !bytes.Equal(text, inputstest.TermsOf(r, 0).Text) {
			t.Errorf("interval %d has another file than was bid: %v", n, err)
		}
	}
}

func TestARunDropsNoFileOfAnAmendmentThatItHasNotHeardOf(t *testing.T) {
	a, next := newAmended(t, inputstest.TwoBuses()), changed(newLine)
	unaware := *a.Outlook()
	expectKept := func(want bool) {
		t.Helper()
		if _, err := a.RegionFile(inputstest.TermsOf(a.rosters[1].Region, 0).File); (err == nil) != want {
			t.Fatalf("the file should be kept: %v, but got %v", want, err)
		}
	}
	a.enrol(9, next)
	a.Amend(unaware)
	for range 2 {
		a.Restart()
		expectKept(true)
	}
	a.enrol(0, inputstest.TwoBuses()) // which calls the change off
	expectKept(false)
}

func TestARunDropsNoFileOfAnAmendmentFromAVaultOfFormat3sProgram(t *testing.T) {
	a, next := newAmended(t, inputstest.TwoBuses()), changed(newLine)
	unaware := *a.Outlook()
	a.enrol(9, next)
	a.Amend(unaware)
	a.Forget("newest-roster")
	for range 2 {
		a.Restart()
		_, err := a.RegionFile(inputstest.TermsOf(a.rosters[1].Region, 0).File)
		a.Expect(err, nil)
	}
	a.Dispatch(1)
	a.Expect(a.Put(2, 0, inputstest.Load(1, 12)), nil)
	a.Restart()
	if _, err := a.RegionFile(inputstest.TermsOf(a.rosters[1].Region, 0).File); err == nil {
		t.Error("a file that no roster has is kept for good")
	}
}
