// Package explain says why a bus's price is what it is:
//
//	lmp[b] = energy + loss + island + Σ -shadow[l] × factor[l,b]     over the binding limits l
//
// A signed dispatch has the price, the energy and each shadow price, so anyone can work those out. The shift
// factors need every region's network, with its loads. Only the replicas hold those, in the regions' stand-ins,
// and must not pass them on. So a replica works out the [Factors] when it is asked, and nothing signs them.
//
//	explain.go  a price's parts, from a dispatch and some factors
//	factors.go  the factors, from the whole network
//	network.go  that network, from the stand-ins
//	archive.go  the networks of a replica's last dispatches
package explain

import (
	"errors"
	"math"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/tables"
)

// An Explanation is one bus's price in a dispatch, in $/MWh. All but its Split follows from that dispatch alone.
type Explanation struct {
	Interval uint64  `json:"interval"`
	Bus      int     `json:"bus"`
	Region   int     `json:"region"`
	LMP      float64 `json:"lmp"`
	dispatch.PriceStatus
	// These three add up to the price, and are those of the table of prices.
	Energy     float64 `json:"energy"`
	Loss       float64 `json:"loss"`
	Congestion float64 `json:"congestion"`

	Split   *Split `json:"split,omitempty"`
	NoSplit string `json:"no_split,omitempty"` // why there is none
}

// A Split divides a price's congestion. Its island, its limits' prices and what is unexplained add up to that.
type Split struct {
	// Island is how much dearer than the pool the bus's island is, which is 0 while the grid is in one piece.
	// With losses, energy is a mean by their shares, and this is the congestion from there to the loads.
	Island float64 `json:"island"`
	Limits []Part  `json:"limits"` // every binding limit, in the order of the dispatch
	// Unexplained is rounding, unless a region has published prices that do not follow from its own network.
	Unexplained float64 `json:"unexplained"`
}

// A Part is what one binding limit adds to a price.
type Part struct {
	tables.Binding
	Factor
	Price float64 `json:"price"`
}

// Factors are all that an explanation takes from the network.
type Factors struct {
	Island float64
	Limits []Factor
}

// A Factor is a binding limit, as one bus bears on it. A branch's flow counts from→to, and a pair's is that after the loss.
type Factor struct {
	// ShiftFactor is the MW on the limit for each that is put in at the bus, and taken out by the loads of its island.
	ShiftFactor float64 `json:"shift_factor"`
	FlowMW      float64 `json:"flow_mw"`
	// LimitMW is a branch's rating, a pair's emergency rating, or an interface's limit on the side that binds.
	LimitMW float64 `json:"limit_mw"`
}

// ErrNoPrice is for a bus that the pool lacked, or whose region was absent with no stand-in.
var ErrNoPrice = errors.New("that dispatch has no price for that bus")

// Price explains a bus's price in a saved dispatch, but for its split.
func Price(o *signed.Outcome, bus int) (*Explanation, error) {
	for i := range o.Parts {
		part := &o.Parts[i]
		if lmp, found := part.Outputs.Price(bus); found {
			e := &Explanation{Interval: o.Head.Interval, Bus: bus, Region: part.Region, LMP: lmp, PriceStatus: part.StatusOf(bus, o.Head.Interval)}
			e.Energy, e.Congestion, e.Loss = tables.Split(&part.Outputs, model.Price{Bus: bus, LMP: lmp}, tables.Sum(o.Parts...).MeanLMP)
			return e, nil
		}
	}
	return nil, ErrNoPrice
}

// Divide gives e its split. The factors may be a stranger's: the limits and their shadow prices are the dispatch's
// own, and whatever the factors fail to account for is shown as unexplained.
func (e *Explanation) Divide(o *signed.Outcome, f *Factors) error {
	binding := tables.BindingIn(o.Parts...)
	if len(f.Limits) != len(binding) {
		return errors.New("the shift factors are not those of the dispatch's binding limits")
	}
	split := &Split{Island: f.Island, Limits: make([]Part, len(binding))}
	left := e.Congestion - f.Island
	for i, limit := range binding {
		price := round(-limit.ShadowPrice*f.Limits[i].ShiftFactor, perUnit)
		split.Limits[i], left = Part{limit, f.Limits[i], price}, left-price
	}
	split.Unexplained = round(left, perUnit)
	if math.IsNaN(split.Unexplained) || math.IsInf(split.Unexplained, 0) {
		return errors.New("the shift factors are out of range")
	}
	e.Split = split
	return nil
}

// Factors takes from a split just what a dispatch cannot show.
func (s *Split) Factors() *Factors {
	f := &Factors{Island: s.Island}
	for _, part := range s.Limits {
		f.Limits = append(f.Limits, part.Factor)
	}
	return f
}

// Figures are rounded to so many steps. A shadow price of thousands multiplies a shift factor, so that has more.
const perUnit, perFactor = 1e6, 1e9

// round adds zero to drop the sign of a zero.
func round(x, steps float64) float64 { return math.Round(x*steps)/steps + 0 }
