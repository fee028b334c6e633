package spool

import (
	"bytes"
	"crypto/sha256"
	"encoding/csv"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/csvfile"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
)

// listOf names the list whose rows a file has.
func listOf(file string) string { return strings.TrimSuffix(file, ".csv") }

// Parse makes a request of some files, by name. Its sources have no generation yet.
func Parse(contents map[string][]byte, region *grid.Region) inputs.Files {
	files := inputs.Files{Sources: map[string]inputs.Source{}}
	files.Rows, files.Err = schedule.ParseRows(contents, region)
	for name, text := range contents {
		source := inputs.Source{Digest: sha256.Sum256(text), Ended: csvfile.Ended(text)}
		if name != "loads.csv" { // a bus has no other identity than its number
			source.Numbered = numbersIn(text)
		}
		files.Sources[listOf(name)] = source
	}
	return files
}

// numbersIn lists the equipment that a good file gives by number, and not by name.
func numbersIn(file []byte) []int {
	r, ids := csv.NewReader(bytes.NewReader(file)), map[int]bool{}
	r.TrimLeadingSpace, r.FieldsPerRecord, r.LazyQuotes, r.ReuseRecord = true, -1, true, true
	for row, err := r.Read(); err == nil; row, err = r.Read() {
		if id, err := strconv.ParseFloat(strings.TrimSpace(row[min(1, len(row)-1)]), 64); err == nil {
			ids[int(id)] = true
		}
	}
	return slices.Sorted(maps.Keys(ids))
}
