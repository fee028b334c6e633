package internal

import (
	"fmt"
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

func readText(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestKnownIssuesListEveryOpenBugAndNoOther(t *testing.T) {
	listed, open := testName.FindAllString(readText(t, "../docs/known-issues.md"), -1), testsOfOpenBugs(t)
	for _, name := range open {
		if !slices.Contains(listed, name) {
			t.Errorf("%s is expected to fail, but docs/known-issues.md does not name it", name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(open, name) {
			t.Errorf("docs/known-issues.md names %s, but no such test is expected to fail", name)
		}
	}
}

func TestTheReadmeCountsEachClassOfKnownIssues(t *testing.T) {
	page, row := readText(t, "../docs/known-issues.md"), "|"
	for _, class := range "LWSRNVE" {
		row += fmt.Sprintf(" %d |", strings.Count(page, fmt.Sprintf("\n- **%c", class)))
	}
	if !strings.Contains(readText(t, "../README.md"), "\n"+row+"\n") {
		t.Error("the README's table of known issues should have the row", row)
	}
}
