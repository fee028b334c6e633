package pooltest

import "tieline.dev/tieline/internal/protocol/pool"

// Schedule amends the pool's settings from an interval on.
func (p *Pool) Schedule(settings pool.Settings, firstInterval uint64) *pool.Amendment {
	return p.amend(&pool.Amendment{Reason: "new settings", Settings: &settings, FirstInterval: firstInterval})
}

// ScheduleEnrolment amends a member's enrolment from an interval on, with the keys that it has.
func (p *Pool) ScheduleEnrolment(m pool.Member, firstInterval uint64) *pool.Amendment {
	enrolled := pool.Enrol(p.Pool.Founding.Name, m, p.Secret(m.Party))
	return p.amend(&pool.Amendment{Reason: "a new enrolment", Enrol: []*pool.Member{enrolled}, FirstInterval: firstInterval})
}
