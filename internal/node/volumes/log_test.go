package volumes

import (
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
)

// The first process makes the volumes' files, and is killed before it syncs the folder. The second finds them there.
func TestALogOutlastsTheVolumesThatAKilledProcessLeftUnlisted(t *testing.T) {
	const steps = 40
	kept, next := atOnce(1, 20), atOnce(2, 20)
	for seed := range steps * steps * 4 {
		folder := disktest.New()
		write(t, Open(folder), kept...)
		for _, step := range []int{seed % steps, seed / steps % steps} {
			f := Open(folder)
			f.AtOnce = 1
			folder.FailAfter(step)
			_ = f.Write(next)
		}
		folder.PowerLoss(rand.New(rand.NewPCG(uint64(seed), 1)))
		folder.FailAfter(-1)
		if lost := lacking(t, Open(folder), kept...); lost > 0 {
			t.Fatalf("seed %d loses %d records", seed, lost)
		}
	}
}
