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
}

// Code implements wire.Value.
func (r *Result) Code(c *wire.Coder) {
	r.Outputs.Code(c)
	r.Boundary.Code(c)
	wire.List(c, &r.Priced, MaxLineLimits)
}

// Validate checks the shape of a result from a sender who may be hostile.
func (r *Result) Validate() error { return errors.Join(r.Outputs.Validate(), r.Boundary.Validate()) }

// Describes reports whether the boundary values and the stand-in are both for
// the network of this equivalent.
func (e *Equivalent) Describes(b *Boundary, s *StandIn) bool {
	return b.IsOf(e) && e.Equal(&s.Equivalent)
}
