// Package parallel runs the turns of a loop side by side.
package parallel

import (
	"cmp"
	"sync"
	"sync/atomic"
)

// Each calls do for 0 to n-1, on at most this many goroutines, and waits for
// every call. Of several errors it returns the one with the lowest i, so that
// the result does not depend on timing.
func Each(n, workers int, do func(i int) error) error {
	errs := make([]error, n)
	var next atomic.Int64
	var wg sync.WaitGroup
	for range min(n, workers) {
		wg.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				errs[i] = do(i)
			}
		})
	}
	wg.Wait()
	return cmp.Or(errs...)
}
