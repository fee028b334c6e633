package launch

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tieline.dev/tieline/internal/sleep"
)

const (
	stopGrace    = 10 * time.Second
	restartDelay = 250 * time.Millisecond // doubles with each failure in a row
	steadyAfter  = 10 * time.Second       // a process that lived this long had started well
	maxFailures  = 4                      // exits in a row, by a process's own choice, at its start
	maxDoublings = 5
)

// Supervise runs the processes until ctx ends, and then stops them all. It
// restarts one that ends, and tells ended, perhaps from several goroutines at
// once. If one keeps refusing to start, it stops the rest and returns the reason.
func Supervise(ctx context.Context, specs []Spec, ended func(p *Process)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first error
	var once sync.Once
	var wg sync.WaitGroup
	for _, spec := range specs {
		wg.Go(func() {
			if err := keepRunning(ctx, spec, ended); err != nil {
				once.Do(func() { first = err })
				cancel()
			}
		})
	}
	wg.Wait()
	return first
}

func keepRunning(ctx context.Context, spec Spec, ended func(p *Process)) error {
	for quick, refusals := 0, 0; ctx.Err() == nil; quick++ {
		began := time.Now()
		p, err := Start(spec)
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			p.Stop(stopGrace)
			return nil
		case <-p.Done():
		}
		if time.Since(began) > steadyAfter {
			quick, refusals = 0, 0
		} else if p.cmd.ProcessState.ExitCode() > 0 { // not if someone killed it
			refusals++
		}
		if refusals == maxFailures {
			return fmt.Errorf("%s cannot start (see %s): %s", spec.Name, spec.Log, p.LastWords())
		}
		ended(p)
		sleep.For(ctx, restartDelay<<min(quick, maxDoublings))
	}
	return nil
}
