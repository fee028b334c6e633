package volumes

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/node/disk"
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

// In a faltering folder, the first read of the log fails.
type (
	faltering     struct{ disk.FS }
	falteringFile struct {
		disk.File
		failed bool
	}
)

func (f faltering) Open(name string) (disk.File, error) {
	file, err := f.FS.Open(name)
	return &falteringFile{file, name != logName}, err
}

func (f *falteringFile) ReadAt(b []byte, offset int64) (int, error) {
	if !f.failed {
		f.failed = true
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

func TestASectorOfTheLogThatFailsOnceLosesNothing(t *testing.T) {
	folder, kept := disktest.New(), atOnce(1, 20)
	write(t, Open(folder), kept...)
	write(t, Open(faltering{folder}), atOnce(2, 20)...)
	if lost := lacking(t, Open(folder), kept...); lost > 0 {
		t.Errorf("%d records are lost", lost)
	}
}
