// Package sleep waits, but never for longer than a context lasts.
package sleep

import (
	"context"
	"time"
)

var started = time.Now()

// Beat is the time until the next multiple of a period since this process started.
// Goroutines that poll on the beat wake their process once between them, and waking
// costs more than most polls do.
func Beat(period time.Duration) time.Duration { return period - time.Since(started)%period }

// For waits for d, and reports false if ctx ended first.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
