package disk

import (
	"os"
	"os/exec"
	"testing"
)

// A child holds every descriptor of its parent from its fork until its program starts. This one keeps the folder's for longer.
func TestAChildThatIsStartingHoldsNoClosedFoldersLock(t *testing.T) {
	path := t.TempDir()
	dir, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	child := exec.Command("sleep", "600")
	child.ExtraFiles = []*os.File{dir.handle}
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	defer child.Wait()
	defer child.Process.Kill()
	if err := dir.Close(); err != nil {
		t.Fatal(err)
	}
	if dir, err = Open(path); err != nil {
		t.Fatal(err)
	}
	dir.Close()
}
