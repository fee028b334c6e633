package proxy

import (
	"syscall"
	"time"
)

// nap sleeps in the kernel, whose timers are finer than the runtime's.
func nap(d time.Duration) {
	t := syscall.NsecToTimespec(d.Nanoseconds())
	_ = syscall.Nanosleep(&t, nil) // waking early does no harm
}
