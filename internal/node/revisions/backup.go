package revisions

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/node/disk"
)

// Copy durably gives a folder each revision that it lacks whole and another has. It returns the keys of all that it then lists.
// One that is whole in neither, though it is listed or expected, gets an empty file. So a replica that is restored knows what it lacks.
func Copy(from, to disk.FS, expected []Key) ([]Key, error) {
	source, errSource := Open(from, nil)
	target, errTarget := Open(to, nil)
	if err := errors.Join(errSource, errTarget); err != nil {
		return nil, err
	}
	for _, k := range slices.Concat(source.keys, expected) {
		if _, err := target.Encoding(k); err == nil {
			continue
		}
		encoding, _ := source.Encoding(k)
		if err := target.write(k, encoding); err != nil {
			return nil, err
		}
	}
	return target.keys, nil
}

// Check says which revisions are damaged in a folder, or are expected there and missing. It is nil if none is.
func Check(folder disk.FS, expected []Key) error {
	s, err := Open(folder, nil)
	if err != nil {
		return err
	}
	all := slices.Concat(s.keys, expected)
	slices.SortFunc(all, Key.Compare)
	lost := slices.DeleteFunc(slices.Compact(all), func(k Key) bool {
		_, err := s.Encoding(k)
		return err == nil
	})
	if len(lost) > 0 {
		return fmt.Errorf("revisions are damaged or missing: %d, of which the first is of interval %d", len(lost), lost[0].Interval)
	}
	return nil
}
