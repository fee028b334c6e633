package spool

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/plaintext"
)

// A copy can lose its date, and nothing in the file system then tells a backup from an edit. A file that says when it was
// written needs no such guess: that time goes wherever its bytes do, and the vault keeps the last.

var writtenLine = regexp.MustCompile(`^"?# tieline-written:([^",;\t|\r\n]*)`)

// maxAhead allows for the clock of whatever writes the files. A time far ahead would keep out all that follow it.
const maxAhead = 10 * time.Minute

// writtenAt returns the time in a file's first line, or zero if that has none.
func writtenAt(name string, data []byte) (time.Time, error) {
	text, _ := plaintext.Decode(name, data) // Parse reports a bad byte
	found := writtenLine.FindSubmatch(text)
	if found == nil {
		return time.Time{}, nil
	}
	at, err := time.Parse(time.RFC3339Nano, strings.TrimSpace(string(found[1])))
	if err != nil {
		return at, fmt.Errorf("%s, line 1: %.40q is not a time such as 2027-03-01T06:00:00-05:00", name, found[1])
	}
	return at.UTC(), nil
}

// isOlder reports whether a file that differs from the store's was written before that. It is sure if the store's has a time.
func isOlder(name string, data []byte, held inputs.Source) (older, sure bool, err error) {
	at, err := writtenAt(name, data)
	switch {
	case err != nil:
	case at.After(time.Now().Add(maxAhead)):
		err = fmt.Errorf("%s says that it was written at %s, which is still to come", name, at.Format(time.RFC3339))
	case held.Written.IsZero():
	case at.Equal(held.Written):
		err = fmt.Errorf("%s has changed, but not the time in its first line: put the present time there", name)
	default:
		return at.Before(held.Written), true, nil
	}
	return false, false, err
}
