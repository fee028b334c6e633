package internal

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var testName = regexp.MustCompile(`\bTest[A-Z]\w*`)

// testsOfOpenBugs names every test that is expected to fail.
func testsOfOpenBugs(t *testing.T) (names []string) {
	err := filepath.WalkDir("..", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := os.ReadFile(name)
		for _, function := range strings.Split(string(text), "\nfunc ")[1:] {
			if strings.HasPrefix(function, "Test") && strings.Contains(function, "openbug.Expect(t,") {
				names = append(names, testName.FindString(function))
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return names
}

func TestReadmeListsEveryOpenBugAndNoOther(t *testing.T) {
	readme, err := os.ReadFile("../README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	listed, open := testName.FindAllString(section, -1), testsOfOpenBugs(t)
	for _, name := range open {
		if !slices.Contains(listed, name) {
			t.Errorf("%s is expected to fail, but the README's known issues do not name it", name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(open, name) {
			t.Errorf("the README's known issues name %s, but no such test is expected to fail", name)
		}
	}
}
