// Package cputime is for tests that compare what two pieces of work cost. The wall clock will not do
// for that, since on a crowded machine either may wait for a core far longer than it computes.
package cputime

import (
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"
)

// Of returns the processor time that the whole process uses while it does some work, so the calling test must not be
// parallel. Garbage is collected first and not meanwhile, because that cost depends on what other tests have left.
func Of(work func()) time.Duration {
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(mostBytes))
	began := used()
	work()
	return used() - began
}

// mostBytes is when the collector runs after all.
const mostBytes = 2 << 30

func used() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t); err != nil {
		panic(err)
	}
	return time.Duration(t.Nano())
}
