package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

// A usage is what a piece of work has cost. None of it grows while the process is stopped, or waits for a core.
type usage struct {
	thread  time.Duration // the processor time of the calling thread, to which its goroutine must be locked
	process time.Duration // that of all threads, so the process must do nothing else meanwhile
	asleep  time.Duration // by the clock of synctest, which moves only while every goroutine waits
}

// spared is the work that the calling thread has been saved by remembered signatures: see .ci/recall.
// It counts as used, or a liar could have one signature checked without end, and the hunt would not notice.
var spared = func() time.Duration { return 0 }

func usageNow() usage {
	saved := spared()
	return usage{
		thread:  kernelClock(unix.CLOCK_THREAD_CPUTIME_ID) + saved,
		process: kernelClock(unix.CLOCK_PROCESS_CPUTIME_ID) + saved,
		asleep:  time.Duration(time.Now().UnixNano()),
	}
}

// kernelClock reads a clock that synctest does not replace.
func kernelClock(id int32) time.Duration {
	var now unix.Timespec
	noError(unix.ClockGettime(id, &now))
	return time.Duration(now.Nano())
}

func (u usage) less(v usage) usage {
	return usage{u.thread - v.thread, u.process - v.process, u.asleep - v.asleep}
}

func (u usage) plus(v usage) usage {
	return usage{u.thread + v.thread, u.process + v.process, u.asleep + v.asleep}
}

// checkOneStep bounds a step of a state machine. The simulator charges only jobs for their work, and a step is free.
func (u usage) checkOneStep() error {
	if u.thread > time.Second {
		return fmt.Errorf("one step took %v of its thread's processor time", u.thread)
	}
	if u.process+u.asleep > 5*time.Second {
		return fmt.Errorf("one step took %v of processor time in all goroutines, and slept for %v", u.process, u.asleep)
	}
	return nil
}

// A stepWatch catches a step that never ends, and so is never checked.
type stepWatch struct {
	steps   atomic.Int64
	playing atomic.Pointer[strategy]
}

var endless stepWatch

// guard ends the process if one step uses half a minute of processor time. Call it outside synctest.
func (w *stepWatch) guard(ctx context.Context) {
	var step int64
	for began := kernelClock(unix.CLOCK_PROCESS_CPUTIME_ID); ctx.Err() == nil; time.Sleep(time.Second) {
		used := kernelClock(unix.CLOCK_PROCESS_CPUTIME_ID)
		if newest := w.steps.Load(); newest != step {
			step, began = newest, used
		} else if used-began > 30*time.Second {
			debug.SetTraceback("all")
			panic(fmt.Sprintf("bounded work: a step does not end in %s", must(json.Marshal(w.playing.Load()))))
		}
	}
}

func TestAStepIsChargedForSleepAndForOtherGoroutinesButNotForAPause(t *testing.T) {
	const span = 50 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		began, done := usageNow(), make(chan struct{})
		go func() {
			defer close(done)
			// usageNow would add what this other thread has been spared.
			for end := kernelClock(unix.CLOCK_PROCESS_CPUTIME_ID) + span; kernelClock(unix.CLOCK_PROCESS_CPUTIME_ID) < end; {
			}
			time.Sleep(6 * time.Second)
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(span))), nil) // as if the host had taken the core
		}()
		<-done
		took := usageNow().less(began)
		if took.process < span || took.asleep != 6*time.Second || took.checkOneStep() == nil {
			t.Errorf("the step was charged %+v", took)
		}
	})
}
