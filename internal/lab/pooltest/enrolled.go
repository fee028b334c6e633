package pooltest

import "tieline.dev/tieline/internal/protocol/pool"

// EnrolStandIn has a region enrol again as its data now are, with every agent's consent. It returns the key of its stand-in.
func (p *Pool) EnrolStandIn(region int) pool.Hash {
	return p.EnrolStandIns(region)[region]
}

// EnrolStandIns is the same for some regions at once, which are ascending.
func (p *Pool) EnrolStandIns(regions ...int) map[int]pool.Hash {
	now, a, keys := p.Pool.Current(), &pool.Amendment{Reason: "a stand-in"}, map[int]pool.Hash{}
	for _, region := range regions {
		described, secret, data := *now.Member(pool.Agent(region)), p.Secret(pool.Agent(region)), p.Regions[region-1]
		described.Describe(data)
		m := pool.Enrol("Example", described, secret)
		e, key, err := pool.EnrolStandIn(m, data, secret)
		a.Enrol, a.StandIns, keys[region] = append(a.Enrol, m), append(a.StandIns, must(e, err).WrappedFor(now.Replicas, key)), key
	}
	p.amend(a)
	return keys
}
