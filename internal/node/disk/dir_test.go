package disk_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/node/disk"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestTwoNodesCannotShareAFolder(t *testing.T) {
	path := t.TempDir()
	first := must(disk.Open(path))
	if _, err := disk.Open(path); !errors.Is(err, disk.ErrLocked) {
		t.Fatalf("second Open: %v", err)
	}
	first.Close()
	must(disk.Open(path)).Close()
}

func TestOtherUsersCannotReadTheState(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pool", "node")
	dir := must(disk.Open(path))
	defer dir.Close()
	write(t, must(disk.OpenStore(dir)), set("key", "secret"))
	for _, name := range append(must(dir.List()), ".") {
		if mode := must(os.Stat(filepath.Join(path, name))).Mode(); mode&0o077 != 0 {
			t.Errorf("%s has mode %v", name, mode)
		}
	}
	expect(t, must(disk.OpenStore(dir)), state{"key": "secret"})
}

func TestAReadOnlyFolderCannotBeChanged(t *testing.T) {
	path := t.TempDir()
	owner := must(disk.Open(path))
	defer owner.Close()
	must(owner.Create("a")).Close()
	dir := must(disk.OpenReadOnly(path))
	defer dir.Close()
	_, created := dir.Create("b")
	for _, err := range []error{created, dir.Rename("a", "b"), dir.Remove("a")} {
		if !errors.Is(err, fs.ErrPermission) {
			t.Errorf("got %v", err)
		}
	}
	f := must(dir.Open("a"))
	defer f.Close()
	if _, err := f.WriteAt([]byte{1}, 0); err == nil {
		t.Error("wrote to a file")
	}
}
