package signed

import (
	"slices"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// Recipients are the agents' signatures that a replica holds on a header. An
// agent signs only a header that it was sent, so they show who was told it. They say
// nothing of an agent that did not sign.
//
// They are no part of a proof, and are kept unchecked so that they cost the
// interval no time. Whoever reads them checks them, with Regions.
type Recipients struct {
	Aggregate *Aggregate    // of those whose shares had been added up, or nil
	Shares    []SingleShare // of the others
}

// A SingleShare is the share of the key at an index in the RoundGroup.
type SingleShare struct {
	Index int
	Share bls.Share
}

// Genuine returns those of the signatures that are truly on the header. A sum that
// verifies cannot be made without the signature of each honest agent in it.
func (rs *Recipients) Genuine(p *pool.Pool, h *Header) (genuine Recipients) {
	r, err := p.Roster(h.Roster)
	if err != nil {
		return genuine
	}
	group, err := r.RoundGroup()
	if err != nil {
		return genuine
	}
	digest, shares := h.Digest(), map[int]bls.Share{}
	for _, s := range rs.Shares {
		shares[s.Index] = s.Share
	}
	_, singly, _ := group.Aggregate(digest[:], shares)
	for index := range r.RoundKeys() {
		if singly.Has(index) {
			genuine.Shares = append(genuine.Shares, SingleShare{index, shares[index]})
		}
	}
	if a := rs.Aggregate; a != nil && group.Verify(digest[:], a.Signers, a.Signature) == nil {
		genuine.Aggregate = a
	}
	return genuine
}

// Regions lists, in order, the regions that truly signed the header.
func (rs *Recipients) Regions(p *pool.Pool, h *Header) (regions []int) {
	r, err := p.Roster(h.Roster)
	if err != nil {
		return nil
	}
	genuine, signers := rs.Genuine(p, h), bls.NewBitmap(r.RoundKeys())
	for _, s := range genuine.Shares {
		signers.Set(s.Index)
	}
	for index := range r.RoundKeys() {
		if signers.Has(index) || genuine.Aggregate != nil && genuine.Aggregate.Signers.Has(index) {
			regions = append(regions, r.KeyHolder(index).ID)
		}
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// With returns the signatures of both, and reports whether the other's name any more agents. It checks none, and
// changes neither. Two aggregates may overlap, and so cannot be added. It keeps the one that names more besides the shares.
func (rs *Recipients) With(other *Recipients) (both Recipients, more bool) {
	singly := map[int]bool{}
	for _, s := range slices.Concat(rs.Shares, other.Shares) {
		if !singly[s.Index] {
			singly[s.Index], both.Shares = true, append(both.Shares, s)
		}
	}
	besides := func(a *Aggregate) (count int) {
		for index := 0; a != nil && index < 8*len(a.Signers); index++ {
			if a.Signers.Has(index) && !singly[index] {
				count++
			}
		}
		return count
	}
	both.Aggregate = rs.Aggregate
	if besides(other.Aggregate) > besides(rs.Aggregate) {
		both.Aggregate = other.Aggregate
	}
	return both, len(both.Shares) > len(rs.Shares) || both.Aggregate != rs.Aggregate
}

func (rs *Recipients) Code(c *wire.Coder) {
	wire.Optional(c, &rs.Aggregate)
	wire.List(c, &rs.Shares, pool.MaxRoundKeys)
}

func (s *SingleShare) Code(c *wire.Coder) {
	wire.Uint(c, &s.Index)
	c.Fixed(s.Share[:])
}
