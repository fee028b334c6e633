// Package fakeclock runs a test on the clock of testing/synctest, which moves only when every goroutine of the
// test waits. A busy machine then makes no party late, and a wait of a minute costs only the work done in it.
//
// The test must use package memnet in place of sockets. Two things stop that clock for good: a goroutine
// that never waits, such as a flood, and one that waits for a mutex whose holder sleeps.
// Work takes no time on it, so it cannot show what anything costs.
//
// A test that needs the real clock has a name that begins with TestRealTime. CI gives those a quiet machine.
package fakeclock

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// lingering is how long a goroutine may outlast its test, to wait for a timeout. One that stays longer fails the test.
const lingering = time.Minute

// Test runs the body of a test on a clock of its own, beside other tests. The body may not call Run or Parallel.
// A TestRealTime stays on the real clock, so that a harness can serve both kinds.
func Test(t *testing.T, body func(*testing.T)) {
	t.Helper()
	t.Parallel()
	if RealTime(t) {
		body(t)
		return
	}
	today := time.Now()
	synctest.Test(t, func(t *testing.T) {
		// The clock starts in the year 2000, before this process did and before any file or sample was written.
		time.Sleep(time.Until(today))
		t.Cleanup(func() { time.Sleep(lingering) })
		body(t)
	})
}

// Run is t.Run for a subtest whose body Test runs.
func Run(t *testing.T, name string, body func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Test(t, body) })
}

// RealTime says whether a test's name claims the real clock.
func RealTime(t testing.TB) bool { return strings.HasPrefix(t.Name(), "TestRealTime") }

// Require fails a test that is on the real clock and does not say so in its name. A harness with deadlines calls it.
func Require(t testing.TB) {
	t.Helper()
	now := time.Now()
	fake := now == now.Round(0) // only the real clock has a monotonic reading
	if !fake && !RealTime(t) {
		t.Fatal("this test has deadlines: wrap its body in fakeclock.Test, or begin its name with TestRealTime")
	}
}
