package model

import (
	"errors"

	"tieline.dev/tieline/internal/wire"
)

// A Result is a region's part of a dispatch.
type Result struct {
	Outputs  Outputs
	Boundary Boundary
	// Priced describes each of Boundary.Binding, so that replicas can check the
	// prices at the region's border. It is no part of the dispatch.
	Priced []Limit
	// Points let replicas work out the loss parts of its prices. They too are no part of the dispatch.
	Points LossPoints
}

// LossPoints go by the lines of a region's wiring, and then by its ties. They are empty if it has no losses.
type LossPoints struct{ Resistances, MW []float64 }

// code must come just before the priced lines.
func (p *LossPoints) code(c *wire.Coder) {
	codeIfAny(c, &p.Resistances, MaxLineLimits)
	if len(p.Resistances) > 0 {
		wire.Each(c, &p.MW, MaxLineLimits, CodeDecimal)
	}
}

// Code implements wire.Value.
func (r *Result) Code(c *wire.Coder) {
	r.Outputs.Code(c)
	r.Boundary.Code(c)
	r.Points.code(c)
	wire.List(c, &r.Priced, MaxLineLimits)
}

// Validate checks the shape of a result from a sender who may be hostile.
func (r *Result) Validate() error { return errors.Join(r.Outputs.Validate(), r.Boundary.Validate()) }

// Describes reports whether the boundary values and the stand-in are both for
// the network of this equivalent.
func (e *Equivalent) Describes(b *Boundary, s *StandIn) bool {
	return b.IsOf(e) && e.Equal(&s.Equivalent)
}
