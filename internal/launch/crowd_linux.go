package launch

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	crowdSlack    = time.Millisecond
	crowdNiceness = 5
)

// joinCrowd sets how Linux schedules the calling thread, and so any child that it
// starts. A setting that is refused costs only time.
//
// Go's monitor thread naps for 20 µs at a time whenever its process has work. In
// hundreds of processes those naps, and each process's preempting the others as it
// wakes, take more processor time than the work does. So timers may be a little
// late, and a process that wakes waits for its turn. Replicas come first, as they
// would on machines of their own, since the whole pool waits for each one's loop.
func joinCrowd() {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(crowdSlack.Nanoseconds()), 0, 0, 0)
	if attr, err := unix.SchedGetAttr(0, 0); err == nil {
		attr.Policy, attr.Nice = unix.SCHED_BATCH, attr.Nice+crowdNiceness
		_ = unix.SchedSetAttr(0, attr, 0)
	}
}
