// Package longtest keeps `go test ./...` within ten minutes on two cores, compiling included.
// TIELINE_LONG_TESTS chooses what runs besides:
//
//	not set  the short tests, which the README's command runs
//	race     also the medium ones; CI sets this under the race detector, where the long ones would take hours
//	1        every test, with all its cases and seeds; CI sets this for the rest
//
// It is a variable of the environment because a flag would have to be known to
// the tests of every package.
package longtest

import (
	"flag"
	"os"
	"testing"
)

const variable = "TIELINE_LONG_TESTS"

// Enabled says whether the long tests were asked for.
//
// They add the costliest cases and seeds, and are off because they take several processor hours. Before a merge,
// run those that the change can reach. See journal/decisions/test-time.md.
func Enabled() bool { return os.Getenv(variable) != "" && os.Getenv(variable) != "race" }

// Only skips a test, unless the long tests were asked for.
func Only(t *testing.T) {
	t.Helper()
	if !Enabled() {
		t.Skip("a long test: set TIELINE_LONG_TESTS=1 to run it")
	}
}

// Medium skips a test that is too costly for the short ones, but that the race detector should see.
// It does run if -run chooses the tests, so that a command which names it never passes with nothing done.
func Medium(t *testing.T) {
	t.Helper()
	if os.Getenv(variable) == "" && flag.Lookup("test.run").Value.String() == "" {
		t.Skip("a medium test: set TIELINE_LONG_TESTS=1 to run it")
	}
}

// Choose returns the size of a sweep. The long one should include the usual one.
func Choose[T any](usual, long T) T {
	if Enabled() {
		return long
	}
	return usual
}
