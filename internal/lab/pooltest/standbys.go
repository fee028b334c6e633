package pooltest

import (
	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// WithStandby is a detail that gives every region a standby.
func WithStandby(m *pool.Member) {
	if !m.Party.IsReplica() {
		m.Standby = new(pool.StandbyKeys)
	}
}

// StandbysDraft is the next amendment, without consents, in which some regions get standbys or lose them. Their keys stay.
func (p *Pool) StandbysDraft(have bool, regions ...int) *pool.Amendment {
	now := p.Pool.Current()
	a := &pool.Amendment{Version: now.Version + 1, Parent: now.Hash, Reason: "standbys"}
	for _, region := range regions {
		m := *now.Member(pool.Agent(region))
		m.Standby = nil
		if have {
			WithStandby(&m)
		}
		a.Enrol = append(a.Enrol, pool.Enrol(p.Pool.Founding.Name, m, p.Secret(m.Party)))
	}
	return a
}

// SetStandbys makes that amendment, with every agent's consent.
func (p *Pool) SetStandbys(have bool, regions ...int) *pool.Amendment {
	return p.amend(p.StandbysDraft(have, regions...))
}

// SignedBy is the signature on a digest by some keys of the RoundGroup.
func (p *Pool) SignedBy(digest pool.Hash, keys ...int) *signed.Aggregate {
	r, shares := p.Pool.Current(), map[int]bls.Share{}
	for _, key := range keys {
		voter := pool.Voter{Party: r.KeyHolder(key), Halves: r.HalvesOf(key)}
		shares[key] = p.Secret(voter.Party.Member()).RoundOf(voter).Sign(digest[:])
	}
	signature, signers, _ := must(r.RoundGroup()).Aggregate(digest[:], shares)
	return &signed.Aggregate{Signers: signers, Signature: signature}
}
