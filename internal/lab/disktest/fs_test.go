package disktest

import (
	"math/rand/v2"
	"testing"
)

// afterPowerLoss returns what is left of a file with synced and unsynced parts.
func afterPowerLoss(seed uint64, syncDir bool) string {
	d := New()
	f, _ := d.Create("a")
	f.WriteAt([]byte("old"), 0)
	f.Sync()
	if syncDir {
		d.SyncDir()
	}
	f.WriteAt([]byte("NEW"), 2)
	d.PowerLoss(rand.New(rand.NewPCG(seed, 0)))
	if _, err := f.WriteAt([]byte("ghost"), 0); err == nil {
		return "a file stayed open"
	}
	if d.files["a"] == nil {
		return "missing"
	}
	return string(d.files["a"].data)
}

// A disk that never lost anything would make every crash test pass.
func TestPowerLossHarmsWhatIsUnsyncedAndNothingElse(t *testing.T) {
	for _, syncDir := range []bool{true, false} {
		want := map[string]bool{"old": true, "olN": true, "olNE": true, "olNEW": true,
			"oldEW": true, "old\x00W": true, "old\x00\x00": true}
		if !syncDir {
			want["missing"] = true
		}
		seen := map[string]bool{}
		for seed := range uint64(1000) {
			got := afterPowerLoss(seed, syncDir)
			if seen[got] = true; !want[got] || got != afterPowerLoss(seed, syncDir) {
				t.Fatalf("seed %d left %q, or does not replay", seed, got)
			}
		}
		if len(seen) != len(want) {
			t.Fatalf("saw only %v", seen)
		}
	}
}

func TestACloneSharesNothing(t *testing.T) {
	d := New()
	f, _ := d.Create("a")
	f.WriteAt([]byte("old"), 0)
	clone := d.Clone()
	if name := d.FlipBit(rand.New(rand.NewPCG(1, 0))); name != "a" || string(d.files["a"].data) == "old" {
		t.Fatal("no bit flipped")
	}
	if string(clone.files["a"].data) != "old" {
		t.Fatal("the clone changed")
	}
}
