package evidence

import (
	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// Recipients are the agents' signatures that one replica received on a header. An
// agent signs only a header that it was sent, so they show who was told it. They say
// nothing of an agent that did not sign.
//
// They are no part of a proof, and are kept unchecked so that they cost the
// interval no time. Whoever reads them checks them, with Regions.
type Recipients struct {
	Aggregate *signed.Aggregate // of those whose shares had been added up, or nil
	Shares    []SingleShare     // of the others
}

// A SingleShare is the share of the agent at an index in the roster.
type SingleShare struct {
	Index int
	Share bls.Share
}

// Regions lists, in order, the regions that truly signed the header. A sum that
// verifies cannot be made without the signature of each honest agent in it.
func (rs *Recipients) Regions(p *pool.Pool, h *signed.Header) (regions []int) {
	r, err := p.Roster(h.Roster)
	if err != nil {
		return nil
	}
	group, err := r.RoundGroup()
	if err != nil {
		return nil
	}
	digest, shares := h.Digest(), map[int]bls.Share{}
	for _, s := range rs.Shares {
		shares[s.Index] = s.Share
	}
	_, singly, _ := group.Aggregate(digest[:], shares)
	var together bls.Bitmap
	if a := rs.Aggregate; a != nil && group.Verify(digest[:], a.Signers, a.Signature) == nil {
		together = a.Signers
	}
	for index := range r.Agents {
		if singly.Has(index) || together.Has(index) {
			regions = append(regions, r.Region(index))
		}
	}
	return regions
}

func (rs *Recipients) Code(c *wire.Coder) {
	wire.Optional(c, &rs.Aggregate)
	wire.List(c, &rs.Shares, pool.MaxAgents)
}

func (s *SingleShare) Code(c *wire.Coder) {
	wire.Uint(c, &s.Index)
	c.Fixed(s.Share[:])
}
