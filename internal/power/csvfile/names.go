package csvfile

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// CheckNames rejects a file in dir whose name is nearly one of those wanted. A file that
// may be left out would otherwise go unread, and the answer would be for other inputs.
// Files with quite different names are none of our business.
func CheckNames(dir string, wanted []string) error {
	entries, _ := os.ReadDir(dir) // a folder that cannot be listed hides no file of ours
	listed := map[string]bool{}
	for _, e := range entries {
		listed[e.Name()] = true
	}
	for _, e := range entries {
		if e.IsDir() || slices.Contains(wanted, e.Name()) {
			continue
		}
		name := strings.ToLower(strings.TrimSpace(e.Name()))
		for _, right := range wanted {
			if isMisspelt(name, right) || !listed[right] && hasOtherEnding(name, right) {
				return fmt.Errorf("%s would not be read: name it %s, or move it away", filepath.Join(dir, e.Name()), right)
			}
		}
	}
	return nil
}

// isMisspelt reports whether name is right but for one letter that is added, dropped or
// changed, or two that are swapped. Hidden files are editors' own, and never count.
func isMisspelt(name, right string) bool {
	if strings.HasPrefix(name, ".") || strings.HasSuffix(name, "~") {
		return false
	}
	for name != "" && right != "" && name[0] == right[0] {
		name, right = name[1:], right[1:]
	}
	for name != "" && right != "" && name[len(name)-1] == right[len(right)-1] {
		name, right = name[:len(name)-1], right[:len(right)-1]
	}
	swapped := len(name) == 2 && len(right) == 2 && name[0] == right[1] && name[1] == right[0]
	return swapped || max(len(name), len(right)) <= 1
}

// hasOtherEnding reports whether name is right but for an ending that a spreadsheet or an editor
// would give it. An ending such as .old or .tmp says that the file is not meant to be read.
func hasOtherEnding(name, right string) bool {
	endings := []string{"", ".csv", ".tsv", ".txt", ".json", ".xls", ".xlsx", ".gz"}
	stem := strings.TrimSuffix(right, filepath.Ext(right))
	return slices.ContainsFunc(endings, func(ending string) bool { return name == stem+ending || name == right+ending })
}
