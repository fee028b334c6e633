package pooltest

import "tieline.dev/tieline/internal/protocol/pool"

// EnrolStandIn has a region enrol again as its data now are, with every agent's consent. It returns the key of its stand-in.
func (p *Pool) EnrolStandIn(region int) pool.Hash {
	now, data := p.Pool.Current(), p.Regions[region-1]
	described, secret := *now.Member(pool.Agent(region)), p.Secret(pool.Agent(region))
	described.Describe(data)
	m := pool.Enrol("Example", described, secret)
	e, key, err := pool.EnrolStandIn(m, nil, data, secret)
	standIns := []pool.EnrolledStandIn{must(e, err).WrappedFor(now.Replicas, key)}
	p.amend(&pool.Amendment{Reason: "a stand-in", Enrol: []*pool.Member{m}, StandIns: standIns})
	return key
}
