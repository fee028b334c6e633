package turn

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
)

// A LagMeter measures how long a replica keeps being held up, by its disk or for want of a processor.
// It takes the longest wait from one write to the end of the next. The zero LagMeter is ready to use.
type LagMeter struct {
	readAt    time.Time
	writing   bool
	starved   time.Duration // the longest wait since the last write
	lastWrite time.Duration
	recent    [3]time.Duration
}

// Writing notes that the replica is about to wait for its disk.
func (m *LagMeter) Writing() { m.writing = true }

// Read takes each reading of the replica's clock. It returns how long a write has stopped the running time since the last.
func (m *LagMeter) Read(now time.Time) (stopped time.Duration) {
	wait := now.Sub(m.readAt)
	if wait <= limits.LongestStep || m.readAt.IsZero() {
		wait = 0
	}
	m.readAt = now
	if !m.writing {
		m.starved = max(m.starved, min(wait, limits.LongestStarvation))
		return 0
	}
	m.recent = [3]time.Duration{m.recent[1], m.recent[2], max(m.starved, wait)}
	m.writing, m.starved, m.lastWrite = false, 0, wait
	return max(wait-limits.LongestStep, 0)
}

// Lag is sure of the median of the last three waits. So one pause does not count, and two quick writes end a lag.
// One slow write makes it likely, since the change of leader that would confirm it takes several more.
func (m *LagMeter) Lag() limits.Lag {
	sorted := m.recent
	slices.Sort(sorted[:])
	return limits.Lag{Likely: max(sorted[1], m.lastWrite), Sure: sorted[1]}
}
