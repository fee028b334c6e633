package casefile

import (
	"cmp"
	"fmt"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// nameList gives the rows of a case's table their names. If there are not as many
// names as rows, nobody can tell which is whose, and none is used.
func nameList[T any](rows []T, names []string, id func(T) int) (list grid.NameList) {
	if len(names) != len(rows) {
		return nil
	}
	for i, row := range rows {
		if name := tidyName(names[i], grid.MaxNameBytes); name != "" {
			list = append(list, grid.Name{ID: id(row), Name: name})
		}
	}
	list.Sort()
	return list
}

// tidyName is needed because cases pad their names with spaces, and may have any bytes in them.
func tidyName(name string, maxBytes int) string {
	name = strings.ToValidUTF8(strings.Join(strings.Fields(name), " "), "?")
	return strings.TrimSpace(strings.ToValidUTF8(name[:min(len(name), maxBytes)], ""))
}

// KeyedName joins what people call a thing to the key by which the file tells it from all
// others. An Index finds it by either. The name is cut to fit, and a key that is too long gives way.
func KeyedName(name, key string) string {
	if len(key) > grid.MaxNameBytes {
		return tidyName(cmp.Or(strings.TrimSpace(name), key), grid.MaxNameBytes)
	}
	name = tidyName(name, max(0, grid.MaxNameBytes-len(key)-len(" ()")))
	if name == "" {
		return key
	}
	return fmt.Sprintf("%s (%s)", name, key)
}
