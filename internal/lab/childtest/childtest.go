// Package childtest is for tests that start another program.
//
// Go keeps a test's pass until something that it was built from, or has itself opened, changes. It does not see what
// a child process reads. So such a test must name those files here, or it would go on passing when they are broken.
// Go notes nothing that TestMain opens.
package childtest

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Reads says that a child of the test reads what is in these folders, which are named from the repository's root.
func Reads(t testing.TB, folders ...string) {
	t.Helper()
	for _, folder := range folders {
		// Of a folder that is opened, Go notes the size and the date of each file.
		err := filepath.WalkDir(filepath.Join(root(t), folder), func(_ string, _ fs.DirEntry, err error) error { return err })
		if err != nil {
			t.Fatal(err)
		}
	}
}

// ReadsProgram says that a child of the test is the program tieline, or builds a part of it.
func ReadsProgram(t testing.TB) {
	t.Helper()
	Reads(t, "client", "cmd", "internal")
}

// Build builds the program tieline for the test, and returns its path.
func Build(t testing.TB) string {
	t.Helper()
	ReadsProgram(t)
	binary := filepath.Join(t.TempDir(), "tieline")
	if out, err := exec.Command("go", "build", "-o", binary, "tieline.dev/tieline/cmd/tieline").CombinedOutput(); err != nil {
		t.Fatalf("building tieline: %v\n%s", err, out)
	}
	return binary
}

// root finds go.mod above the test's folder. Go thereby notes that file too, and so the versions of the libraries.
func root(t testing.TB) string {
	dir, err := os.Getwd()
	for ; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir
		}
	}
	t.Fatal("the test does not run inside the repository")
	return ""
}
