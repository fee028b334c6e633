package pooltest

import "tieline.dev/tieline/internal/protocol/pool"

// Schedule amends the pool's settings from an interval on.
func (p *Pool) Schedule(settings pool.Settings, firstInterval uint64) *pool.Amendment {
	return p.amend(&pool.Amendment{Reason: "new settings", Settings: &settings, FirstInterval: firstInterval})
}
