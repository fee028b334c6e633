package admin

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/grid"
)

// ReadNamed reads the files of --named-contingencies, in order.
func ReadNamed(paths []string, branches grid.Index) (list []grid.NamedContingency, err error) {
	if slices.Equal(paths, []string{"none"}) {
		return nil, nil
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if !strings.EqualFold(filepath.Ext(path), ".json") {
			c, err := casefile.Parse(path, text, casefile.RawOptions{Ignored: casefile.UnmodelledTables})
			if err != nil {
				return nil, err
			}
			if len(c.Transformers) == 0 {
				return nil, fmt.Errorf("%s has no three-winding transformer", path)
			}
			list = c.WithTransformers(list)
			continue
		}
		more, err := grid.ParseNamed(text, branches)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		list = append(list, more...)
	}
	return list, nil
}

// describeNamed says what a list has at an index.
func describeNamed(list []grid.NamedContingency, i int) string {
	if i >= len(list) {
		return "nothing"
	}
	return fmt.Sprintf("%q, the loss of branches %s", list[i].Name, formatNumbers(list[i].Branches))
}

// namedChanges has a line for each named contingency that differs. There may be thousands, so DescribeMarket only counts them.
func namedChanges(was, is []grid.NamedContingency) (changes []string) {
	for i := range max(len(was), len(is)) {
		if before, after := describeNamed(was, i), describeNamed(is, i); before != after {
			changes = append(changes, fmt.Sprintf("named contingency %d becomes %s (it was %s)", i+1, after, before))
		}
	}
	return changes
}

func (r *Report) namedContingencies(list []grid.NamedContingency) {
	for i := range list {
		r.Say("  named %-6d %s", i+1, describeNamed(list, i))
	}
}
