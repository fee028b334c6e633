// Package longtest keeps `go test ./...` to a few minutes on two cores. The costliest
// cases run only if TIELINE_LONG_TESTS is set, as it is in every step of .ci/run.
//
// It is a variable of the environment because a flag would have to be known to
// the tests of every package.
package longtest

import (
	"os"
	"testing"
)

// Enabled says whether the long tests were asked for.
//
// They add the costliest cases and seeds. They are off because leaving them out cut the simulator's processor time
// from 490 s to 166 s, when that was measured. Turn them on before a change is merged, as CI does. See
// journal/decisions/test-time.md.
func Enabled() bool { return os.Getenv("TIELINE_LONG_TESTS") != "" }

// Only skips a test, unless the long tests were asked for.
func Only(t *testing.T) {
	t.Helper()
	if !Enabled() {
		t.Skip("a long test: set TIELINE_LONG_TESTS=1 to run it")
	}
}

// Choose returns the size of a sweep. The long one should include the usual one.
func Choose[T any](usual, long T) T {
	if Enabled() {
		return long
	}
	return usual
}
