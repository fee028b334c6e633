package spool

import (
	"crypto/sha256"
	"strings"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/schedule"
	"tieline.dev/tieline/internal/protocol/pool"
)

// listOf names the list whose rows a file has.
func listOf(file string) string { return strings.TrimSuffix(file, ".csv") }

// Parse makes a request of some files, by name. Its sources have no generation yet.
func Parse(contents map[string][]byte, networks schedule.Networks, timetable pool.Settings) inputs.Files {
	files := inputs.Files{Sources: map[string]inputs.Source{}}
	files.Rows, files.Bare, files.Err = schedule.ParseRows(contents, networks, timetable.IntervalFrom)
	for name, text := range contents {
		source := inputs.Source{Digest: sha256.Sum256(text), Ended: schedule.FormatOf(name).Ended(text)}
		source.Written, _ = writtenAt(name, text) // a file with a bad time is not offered
		files.Sources[listOf(name)] = source
	}
	return files
}
