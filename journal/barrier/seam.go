package barrier

import (
	"errors"

	"tieline.dev/tieline/internal/power/admm"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// What does not depend on the method is shared with the product.
type (
	Constraint = admm.Constraint
	Infeasible = admm.Infeasible
	Limit      = admm.Limit
	Output     = admm.Output
	Outputs    = admm.Outputs
	Price      = admm.Price
	Residuals  = admm.Residuals
	Verdict    = admm.Verdict
)

// A witness's verdicts.
const (
	Follows     = admm.Follows
	Contradicts = admm.Contradicts
)

// A Result is a region's part of a dispatch.
type Result struct {
	Outputs  Outputs
	Boundary Boundary
}

// Code implements wire.Value.
func (r *Result) Code(c *wire.Coder) { r.Outputs.Code(c) }

// Validate checks that the outputs can be encoded.
func (r *Result) Validate() error { return r.Outputs.Validate() }

// The rest of this file is what the rival was excused from: catching a lie, and
// doing without a region. It costs the product time and bytes, and the rival none.

var errAbsent = errors.New("the barrier method has no stand-in for an absent region")

// A Boundary is empty, because no region checks its neighbours.
type Boundary struct{ admm.Boundary }

// A StandIn is empty, and cannot be used.
type StandIn struct {
	Equivalent Equivalent
	Guards     []Limit
}

func (*Boundary) Code(*wire.Coder)                 {}
func (*Boundary) Matches(*Equivalent, *Slice) bool { return true }

func (*StandIn) Code(*wire.Coder)                   {}
func (*StandIn) Validate() error                    { return nil }
func (*StandIn) Boundary(*Slice) (*Boundary, error) { return nil, errAbsent }

// Describes accepts every boundary and stand-in.
func (*Equivalent) Describes(*Boundary, *StandIn) bool { return true }

// Check accepts every update.
func (*Solver) Check([]Input, *Update) Verdict { return Follows }

// CheckResult accepts every result.
func CheckResult(*grid.Region, *Result, map[int]*Boundary) error { return nil }

// CheckStandIn accepts no stand-in.
func CheckStandIn(*StandIn, *Boundary, map[int]*Boundary) error { return errAbsent }
