package parallel

import (
	"context"
	"sync"
)

// InOrder reads items 0 to n-1 on several goroutines, and uses each in order on the caller's. It holds
// at most two for each worker, and stops at the first error in that order. No read outlasts it.
// With one worker or none, it starts no goroutine. A panic in a read is its error.
func InOrder[T any](ctx context.Context, n uint64, workers int, read func(context.Context, uint64) (T, error), use func(T) error) error {
	type result struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer cancel()
	get := func(i uint64) (r result) {
		r.err = ctx.Err()
		if r.err == nil {
			r.value, r.err = Contain(func() (T, error) { return read(ctx, i) })
		}
		return r
	}
	next := get
	if workers > 1 {
		tasks, results := make(chan uint64, 2*workers), make([]chan result, 2*workers)
		defer close(tasks)
		ahead, asked := uint64(len(results)), uint64(0)
		for i := range results {
			results[i] = make(chan result, 1)
		}
		for range workers {
			reading.Go(func() {
				for i := range tasks {
					results[i%ahead] <- get(i)
				}
			})
		}
		next = func(i uint64) result {
			for ; asked < min(n, i+ahead); asked++ {
				tasks <- asked
			}
			return <-results[i%ahead]
		}
	}
	for i := range n {
		r := next(i)
		if r.err != nil {
			return r.err
		}
		if err := use(r.value); err != nil {
			return err
		}
	}
	return nil
}
