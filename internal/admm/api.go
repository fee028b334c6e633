// Package admm finds the least-cost dispatch of a grid whose regions keep their offers and loads to themselves.
package admm

import (
	"errors"

	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/wire"
)

var errPending = errors.New("admm: not written yet")

type Result struct {
	Outputs  Outputs
	Boundary Boundary
}
type Boundary struct {
	Region       int
	Buses        []int
	Angles       []float64
	Prices       []float64
	Ties         []grid.Tie
	TieShadows   []float64
	GuardShadows []float64
	Relaxed      bool
}
type StandIn struct {
	Equivalent   Equivalent
	InjectionsMW []float64
	Guards       []Limit
}
type Infeasible struct {
	Cause  string
	MissMW float64
}
type Verdict int

const (
	Follows Verdict = iota
	Doubtful
	Contradicts
)

type Region struct{}
type Solver struct{}
type Progress struct{}

func (r *Result) Code(c *wire.Coder)                                    { r.Outputs.Code(c); r.Boundary.Code(c) }
func (b *Boundary) Code(c *wire.Coder)                                  {}
func (s *StandIn) Code(c *wire.Coder)                                   {}
func (f *Infeasible) Code(c *wire.Coder)                                {}
func (f *Infeasible) Error() string                                     { return f.Cause }
func (e *Equivalent) Validate() error                                   { return errPending }
func (r *Report) Validate(e *Equivalent) error                          { return errPending }
func (s *StandIn) Validate() error                                      { return errPending }
func (r *Report) Settled() bool                                         { return false }
func NewRegion() *Region                                                { return &Region{} }
func (r *Region) Open(data *grid.Region) (*Equivalent, *Report, error)  { return nil, nil, errPending }
func (r *Region) Step(round, basedOn uint32, s *Slice) (*Report, error) { return nil, errPending }
func (r *Region) Result(round uint32) (*Result, *StandIn, bool)         { return nil, nil, false }
func (r *Region) Keep(round uint32)                                     {}
func NewSolver() *Solver                                                { return &Solver{} }
func (s *Solver) Solve(in []Input) (*Update, error)                     { return nil, errPending }
func (s *Solver) Check(in []Input, u *Update) Verdict                   { return Doubtful }
func (s *Solver) CheckInfeasible(in []Input, c *Infeasible) bool        { return false }
func (s *StandIn) Boundary(sl *Slice) (*Boundary, error)                { return nil, errPending }
func CheckResult(data *grid.Region, own *Result, neighbours map[int]*Boundary) error {
	return errPending
}
func CheckStandIn(s *StandIn, own *Boundary, neighbours map[int]*Boundary) error    { return errPending }
func NewProgress(regions []int) *Progress                                           { return &Progress{} }
func (p *Progress) Issued(round uint32, basedOn map[int]uint32)                     {}
func (p *Progress) Heard(region int, round uint32, r *Report)                       {}
func (p *Progress) Converged(ok func(round uint32) bool) (round uint32, found bool) { return 0, false }
func (p *Progress) Worthwhile() bool                                                { return true }
func (p *Progress) Residuals() Residuals                                            { return Residuals{} }
