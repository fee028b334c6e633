package agent

import (
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
)

// A syncMeter times the agent's writes. It does so only in an open interval, when one step closely follows another.
type syncMeter struct {
	began           time.Time     // of the step that is being written, or zero
	wroteAt         time.Duration // the running time of the last such step
	longest, before time.Duration // since the last outcome, and in the interval before that
}

// read takes each reading of the agent's clock. A wait of a whole deadline was a pause, and no sync.
func (m *syncMeter) read(now time.Time) {
	if wait := now.Sub(m.began); !m.began.IsZero() && wait < limits.UsualDeadline {
		m.longest = max(m.longest, wait)
	}
	m.began = time.Time{}
}

func (m *syncMeter) endInterval() { m.longest, m.before = 0, m.longest }

func (m *syncMeter) vaultPause() time.Duration { return limits.VaultPause(max(m.longest, m.before)) }
