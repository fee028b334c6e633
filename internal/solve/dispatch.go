package solve

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/wire"
)

// A Dispatch is a solved interval, in the form of a result folder's
// dispatches/N.json. Nobody has signed it, so its certificate is empty.
type Dispatch struct {
	Interval    int          `json:"interval"`
	Digest      string       `json:"digest"`
	Previous    string       `json:"previous"`
	CostPerH    float64      `json:"cost"`
	LoadMW      float64      `json:"load_mw"`
	Generators  []Generator  `json:"generators"`
	Buses       []Bus        `json:"buses"`
	Constraints []Constraint `json:"constraints"`
	Absent      []int        `json:"absent"`
	Certificate struct{}     `json:"certificate"`
}

// A Generator is what one generator produces.
type Generator struct {
	Gen int     `json:"gen"`
	MW  float64 `json:"mw"`
}

// A Bus is the price at one bus, in $/MWh.
type Bus struct {
	Bus int     `json:"bus"`
	LMP float64 `json:"lmp"`
}

// A Constraint is a binding branch. Its price is positive if it binds from→to.
type Constraint struct {
	Branch int     `json:"branch"`
	Shadow float64 `json:"shadow_price"`
}

// digestLabel keeps an unsigned digest from ever equalling one that a pool signs.
const digestLabel = "tieline/v1/unsigned-dispatch"

// NewDispatch joins the regions' results, and chains them to the previous digest.
func NewDispatch(interval int, previous string, results []*admm.Result) *Dispatch {
	d := &Dispatch{Interval: interval, Previous: previous, Generators: []Generator{}, Constraints: []Constraint{}, Absent: []int{}}
	preimage := fmt.Appendf(nil, "%s %d %s\n", digestLabel, interval, previous)
	for _, r := range results {
		preimage = wire.Append(preimage, &r.Outputs)
		d.add(&r.Outputs)
	}
	digest := sha256.Sum256(preimage)
	d.Digest = hex.EncodeToString(digest[:])
	d.CostPerH, d.LoadMW = math.Round(d.CostPerH*1e4)/1e4, math.Round(d.LoadMW*1e6)/1e6
	slices.SortFunc(d.Generators, func(a, b Generator) int { return a.Gen - b.Gen })
	slices.SortFunc(d.Buses, func(a, b Bus) int { return a.Bus - b.Bus })
	slices.SortFunc(d.Constraints, func(a, b Constraint) int { return a.Branch - b.Branch })
	return d
}

func (d *Dispatch) add(o *admm.Outputs) {
	d.CostPerH, d.LoadMW = d.CostPerH+o.CostPerH, d.LoadMW+o.LoadMW
	for _, g := range o.Gens {
		d.Generators = append(d.Generators, Generator(g))
	}
	for _, p := range o.Prices {
		d.Buses = append(d.Buses, Bus(p))
	}
	for _, c := range o.Constraints {
		d.Constraints = append(d.Constraints, Constraint(c))
	}
}

// PriceRange returns the lowest and the highest price at any bus.
func (d *Dispatch) PriceRange() (low, high float64) {
	low, high = math.Inf(1), math.Inf(-1)
	for _, b := range d.Buses {
		low, high = min(low, b.LMP), max(high, b.LMP)
	}
	return low, high
}
