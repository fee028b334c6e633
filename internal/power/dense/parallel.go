package dense

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// InParallel calls do for each number below n. No call may depend on another,
// so the result does not depend on the number of processors.
func InParallel(n int, do func(i int)) {
	var next atomic.Int64
	work := func() {
		for i := next.Add(1) - 1; i < int64(n); i = next.Add(1) - 1 {
			do(int(i))
		}
	}
	var workers sync.WaitGroup
	for range min(n/4, runtime.GOMAXPROCS(0), maxWorkers) - 1 {
		workers.Go(work)
	}
	work()
	workers.Wait()
}

// Bounds on work and memory.
const (
	maxWorkers = 8
)
