// Package fakeclock runs a test on the clock of testing/synctest, which moves only when every goroutine of the
// test waits. A busy machine then makes no party late, and a wait of a minute costs only the work done in it.
//
// The test must use package testnet in place of sockets. Two things stop that clock for good: a goroutine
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

// start is later than all that the real clock has dated: this process, the samples, and each file that a test writes.
// So no comparison with such a date depends on the machine's speed. A test must itself date a file that is to look new.
var start = time.Date(2050, time.January, 1, 0, 0, 0, 0, time.UTC)

// lingering is how long a goroutine may outlast its test, to wait for a timeout. One that stays longer fails the test.
const lingering = time.Minute

// Test runs the body of a test on a clock of its own, beside other tests. The body may not call Run or Parallel.
// A TestRealTime stays on the real clock, so that a harness can serve both kinds.
func Test(t *testing.T, body func(*testing.T)) {
	t.Helper()
	t.Parallel()
	Alone(t, body)
}

// Alone is Test with no other test beside it, for one that measures the whole process.
func Alone(t *testing.T, body func(*testing.T)) {
	t.Helper()
	if realTime(t) {
		body(t)
		return
	}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(start))
		t.Cleanup(func() { time.Sleep(lingering) })
		body(t)
	})
}

// Run is t.Run for a subtest whose body Test runs.
func Run(t *testing.T, name string, body func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Test(t, body) })
}

// Running says whether the caller is on a fake clock.
func Running() bool {
	now := time.Now()
	return now == now.Round(0) // only the real clock has a monotonic reading
}

// realTime says whether a test's name claims the real clock.
func realTime(t testing.TB) bool { return strings.HasPrefix(t.Name(), "TestRealTime") }

// Require fails a test that is on the real clock and does not say so in its name. A harness with deadlines calls it.
func Require(t testing.TB) {
	t.Helper()
	if !Running() && !realTime(t) {
		t.Fatal("this test has deadlines: wrap its body in fakeclock.Test, or begin its name with TestRealTime")
	}
}
