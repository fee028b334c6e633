package disk_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/node/disk"
)

// A busyFolder has its owner write just after a reader has asked for a file's size.
type busyFolder struct {
	disk.FS
	write func()
}

type busyFile struct {
	disk.File
	write func()
}

func (b busyFolder) Open(name string) (disk.File, error) {
	f, err := b.FS.Open(name)
	return busyFile{f, b.write}, err
}

func (b busyFile) Size() (int64, error) {
	defer b.write()
	return b.File.Size()
}

func TestAStoreThatIsWrittenWhileItIsReadIsNotCalledDamaged(t *testing.T) {
	folder := disktest.New()
	owner, err := disk.OpenStore(folder)
	if err != nil {
		t.Fatal(err)
	}
	write := func() {
		if err := owner.Write([]disk.Change{{Key: "note", Value: []byte("changed")}}); err != nil {
			t.Fatal(err)
		}
	}
	write()
	if reader, err := disk.OpenStore(busyFolder{folder, write}); err != nil || reader.Damaged() {
		t.Errorf("it is called damaged, or gives %v", err)
	}
}
