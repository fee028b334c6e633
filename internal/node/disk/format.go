package disk

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/protocol/pool"
)

// A folder's format is in the name of an empty file, such as "format-2". A name cannot be torn
// or have a bit flipped, and any program can read it before it touches anything else. Without it,
// an older program would take newer records for damage, and cut them off.
const formatPrefix = "format-"

// FormatOf returns the newest format that a folder is marked with, or 0. It fails if this program
// does not know that format.
func FormatOf(folder FS) (format int, err error) {
	names, err := folder.List()
	if err != nil {
		return 0, err
	}
	for _, name := range names {
		if digits, isMark := strings.CutPrefix(name, formatPrefix); isMark {
			marked, _ := strconv.Atoi(digits) // 0 if the file is someone else's
			format = max(format, marked)
		}
	}
	if format > pool.NewestFormat {
		return 0, fmt.Errorf("a newer program has written to this folder, and nothing has been changed: %w", &pool.FormatError{Format: format})
	}
	return format, nil
}

// MarkFormat durably marks a folder, before anything in that format is written to it. The marks
// of earlier formats stay, as their records do.
func MarkFormat(folder FS, format int) error {
	f, err := folder.Create(formatPrefix + strconv.Itoa(format))
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), folder.SyncDir())
}
