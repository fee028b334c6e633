package launch

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

const (
	crowdSlack = time.Millisecond
	// Each step of niceness divides a thread's share of a busy core by this.
	nicenessStep = 1.25
	busyThreads  = 2 // in a process of agents
)

// joinCrowd sets how Linux schedules the calling thread, and so any child that it
// starts. A setting that is refused costs only time.
//
// Go's monitor thread naps for 20 µs at a time whenever its process has work. In
// hundreds of processes those naps, and each process's preempting the others as it
// wakes, take more processor time than the work does. So timers may be a little
// late, and a process that wakes waits for its turn. And a core's whole crowd weighs
// as much as one other thread, or a replica's loop would starve and seem silent.
func joinCrowd(perCore float64) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(crowdSlack.Nanoseconds()), 0, 0, 0)
	if attr, err := unix.SchedGetAttr(0, 0); err == nil {
		attr.Policy, attr.Nice = unix.SCHED_BATCH, attr.Nice+int32(math.Log(busyThreads*perCore)/math.Log(nicenessStep))
		_ = unix.SchedSetAttr(0, attr, 0)
	}
}
