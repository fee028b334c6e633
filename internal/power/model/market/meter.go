package market

import (
	"math"
	"sync/atomic"
	"time"
)

// The solver has no clock, so that a seed replays it and every replica gives up on the same
// inputs. It counts its work instead, and states that as the time that one ordinary core would
// take. The estimate is good to a factor of about two: see journal/decisions/bounded-solving.md.

// What each kind of work costs, in nanoseconds.
const (
	MultiplicationNs = 0.7    // as market.work counts them
	BlockedProductNs = 0.25   // in a product of matrices
	SparseEntryNs    = 2      // of a factor, in one solve
	ReportNumberNs   = 8      // to read one number of a report, and check an update against it
	FoundPairNs      = 20_000 // in a central solve's screening
	CopiedBusNs      = 10_000
	// Fine parts at every bus (model/stiff.go) make an auction and a sparse solve so many times slower.
	WideAuction, WideSolve = 3, 10
)

// A Meter counts the work of a solver, and of the solver that it starts for a central solve.
type Meter struct {
	Spent time.Duration
	Limit time.Duration // the reading at which the present call gives up
	// Unwanted, if it is not nil, lets another goroutine make that call give up at once.
	Unwanted *atomic.Bool
}

// NewMeter returns a meter without a limit.
func NewMeter() *Meter { return &Meter{Limit: math.MaxInt64} }

// Add counts so many steps of work.
func (g *Meter) Add(count int64, eachNs float64) { g.Spent += time.Duration(float64(count) * eachNs) }

// Exhausted reports whether the present call should give up.
func (g *Meter) Exhausted() bool { return g.Spent >= g.Limit || g.Abandoned() }

// Abandoned reports whether another goroutine has told it to.
func (g *Meter) Abandoned() bool { return g.Unwanted != nil && g.Unwanted.Load() }
