package internal

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// interpreter matches a test that starts a program which reads the repository's files.
var interpreter = regexp.MustCompile(`exec\.Command(Context)?\(([^,]+, )?"(go|python3|bash|node)"`)

func TestGosCacheIsToldWhatChildProcessesRead(t *testing.T) {
	starts, tells := map[string]string{}, map[string]bool{}
	err := filepath.WalkDir("..", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := os.ReadFile(name)
		dir := filepath.Dir(name)
		if interpreter.Match(text) {
			starts[dir] = name
		}
		tells[dir] = tells[dir] || strings.Contains(string(text), "childtest.")
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for dir, name := range starts {
		if !tells[dir] {
			t.Errorf("%s starts a program, so its pass may outlive a change: see internal/lab/childtest", name)
		}
	}
}
