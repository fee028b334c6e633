package message

import (
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/bounds"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// A Switching gives its sender's new equivalent by how that differs from the last. It proves nothing. A replica
// that lacks the last one drops it, and asks for the new one whole once a report names that.
type Switching struct {
	Base, Lines pool.Hash // the last equivalent, and the new one's lines
	Packed      []byte    // a model.Difference
}

// Describing returns the message that tells a replica of an equivalent, if it holds an earlier one. That may be nil.
func Describing(e, earlier *signed.Equivalent) Message {
	const leastSavedBytes = 2000 // or it is not worth the risk of a round trip
	if earlier == nil || Size(e) < leastSavedBytes || earlier.Verify() != nil || e.Verify() != nil {
		return e
	}
	m := &Switching{Base: earlier.Digest(), Lines: e.Lines, Packed: wire.Encode(e.Network.Since(&earlier.Network))}
	if Size(m)+leastSavedBytes > Size(e) {
		return e
	}
	return m
}

// On returns the new equivalent, given the verified base, and holds it to the limits that it would have had to keep if it had been sent whole.
func (m *Switching) On(p *pool.Pool, base *signed.Equivalent) (*signed.Equivalent, error) {
	r, from := p.Current(), pool.Agent(base.Network.Region)
	var d model.Difference
	if err := wire.DecodeWithin(m.Packed, &d, limits.MemoryPerByte*limits.OwnCeiling(&r.Extents, from.ID)); err != nil {
		return nil, err
	}
	if err := bounds.Check(p, &d); err != nil {
		return nil, err
	}
	network, err := d.On(&base.Network)
	if err != nil {
		return nil, err
	}
	whole, err := Read(r, Encode(&signed.Equivalent{Network: network, Lines: m.Lines}), from, pool.ReplicaRole)
	if err != nil {
		return nil, err
	}
	return whole.(*signed.Equivalent), Precheck(p, whole)
}

func (m *Switching) Code(c *wire.Coder) {
	m.Base.Code(c)
	m.Lines.Code(c)
	c.Bytes(&m.Packed)
}
