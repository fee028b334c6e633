package solve

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/wire"
)

// A Dispatch is a solved interval, in the form of a result folder's
// dispatches/N.json. Nobody has signed it, so its certificate is empty.
type Dispatch struct {
	Interval    int             `json:"interval"`
	Digest      string          `json:"digest"`
	Previous    string          `json:"previous"`
	CostPerH    float64         `json:"cost"`
	PenaltyPerH float64         `json:"penalty,omitempty"`
	LoadMW      float64         `json:"load_mw"`
	Generators  []Generator     `json:"generators"`
	Buses       []Bus           `json:"buses"`
	Constraints []Constraint    `json:"constraints"`
	Violations  []Violation     `json:"violations,omitempty"`
	Links       []document.Link `json:"links,omitempty"`
	Losses      []document.Lost `json:"losses,omitempty"`
	document.Reserves
	Regions     []Region `json:"regions,omitempty"`
	Checked     int      `json:"checked_contingencies,omitempty"`
	Skipped     int      `json:"skipped_contingencies,omitempty"`
	Singular    int      `json:"singular_contingencies,omitempty"`
	Watched     int      `json:"watched_branches,omitempty"`
	Absent      []int    `json:"absent"`
	Certificate struct{} `json:"certificate"`
}

// A Region has what one owes its neighbours, in $/h.
type Region struct {
	Region                int     `json:"region"`
	SettlementPerH        float64 `json:"settlement"`
	ReserveSettlementPerH float64 `json:"reserve_settlement,omitempty"`
	AdderPerH             float64 `json:"adder_cost,omitempty"`
}

// A Generator is what one generator produces.
type Generator struct {
	Gen int      `json:"gen"`
	MW  float64  `json:"mw"`
	LMP *float64 `json:"lmp,omitempty"`
	MWh *float64 `json:"mwh,omitempty"`
}

// A Bus is the price at one bus, in $/MWh.
type Bus struct {
	Bus    int     `json:"bus"`
	LMP    float64 `json:"lmp"`
	Energy float64 `json:"energy,omitempty"`
	Loss   float64 `json:"loss,omitempty"`
	dispatch.PriceStatus
}

// A Constraint is a binding branch. Its price is positive if it binds from→to.
type Constraint struct {
	Branch      int     `json:"branch,omitempty"`
	Interface   int     `json:"interface,omitempty"`
	Contingency int     `json:"contingency,omitempty"`
	Named       int     `json:"named_contingency,omitempty"`
	Shadow      float64 `json:"shadow_price"`
}

// A Violation is a limit that gave way: a bus's shortage or surplus, a branch's overload, or a requirement's shortfall.
type Violation struct {
	Kind        string  `json:"kind"`
	Bus         int     `json:"bus,omitempty"`
	Branch      int     `json:"branch,omitempty"`
	Interface   int     `json:"interface,omitempty"`
	Contingency int     `json:"contingency,omitempty"`
	Named       int     `json:"named_contingency,omitempty"`
	Zone        *int    `json:"zone,omitempty"`
	Product     int     `json:"product,omitempty"`
	MW          float64 `json:"mw"`
}

// digestLabel keeps an unsigned digest from ever equalling one that a pool signs.
const digestLabel = "tieline/v1/unsigned-dispatch"

// NewDispatch joins the regions' results, of which some may be held, and chains them to the previous digest.
func NewDispatch(interval int, previous string, m grid.Market, results []*model.Result, absent ...int) *Dispatch {
	d := &Dispatch{Interval: interval, Previous: previous, Generators: []Generator{}, Constraints: []Constraint{}, Absent: append([]int{}, absent...)}
	boundaries := map[int]*model.Boundary{}
	for _, r := range results {
		boundaries[r.Boundary.Region] = &r.Boundary
	}
	present := func(region int) bool { return !slices.Contains(absent, region) }
	preimage := fmt.Appendf(nil, "%s %d %s\n", digestLabel, interval, previous)
	var parts []dispatch.Part
	var cleared model.Requirements
	for _, r := range results {
		overloads, listing := r.Boundary.Overloads(), r.Boundary.Listing()
		preimage = wire.Append(wire.Append(wire.Append(preimage, &r.Outputs), &overloads), &listing)
		d.add(&r.Outputs)
		d.addSums(&listing)
		cleared = r.Boundary.Requirements() // which all regions share
		d.Regions = append(d.Regions, Region{r.Boundary.Region, r.Boundary.Exchanges(boundaries, present, m.Penalties).SettlementPerH(),
			cleared.SettlementPerH(m.ReserveRules, &r.Outputs), r.Outputs.AdderPerH})
		parts = append(parts, dispatch.Part{Region: r.Boundary.Region, Outputs: r.Outputs, Overloads: overloads, Listing: listing})
	}
	d.Reserves, d.Losses = document.NewReserves(m.ReserveRules, cleared, parts), document.Losses(parts)
	violations := append(dispatch.Violations(m.Penalties, parts...), dispatch.Shortfalls(m.ReserveRules, cleared)...)
	for _, v := range violations {
		d.Violations = append(d.Violations, Violation{v.Kind, v.Bus, v.Branch, v.Interface, v.Contingency, v.Named, v.Zone, v.Product, v.MW})
	}
	d.CostPerH, d.PenaltyPerH, d.Links = document.CostPerH(parts), dispatch.PenaltyPerH(violations), document.NewHVDC(parts).Links
	digest := sha256.Sum256(preimage)
	d.Digest = hex.EncodeToString(digest[:])
	d.LoadMW = math.Round(d.LoadMW*1e6) / 1e6
	slices.SortFunc(d.Violations, func(a, b Violation) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), a.Bus-b.Bus, a.Branch-b.Branch) })
	slices.SortFunc(d.Generators, func(a, b Generator) int { return a.Gen - b.Gen })
	slices.SortFunc(d.Buses, func(a, b Bus) int { return a.Bus - b.Bus })
	slices.SortStableFunc(d.Constraints, func(a, b Constraint) int { return cmp.Or(a.Interface-b.Interface, a.Branch-b.Branch) })
	return d
}

func (d *Dispatch) add(o *model.Outputs) {
	d.LoadMW += o.LoadMW
	for _, g := range o.Gens {
		d.Generators = append(d.Generators, Generator{g.Gen, g.MW, o.OwnPrice(g.Gen), o.Energy(g.Gen)})
	}
	part := dispatch.Part{Outputs: *o}
	for _, p := range o.Prices {
		parts, _ := o.PartsAt(p.Bus)
		d.Buses = append(d.Buses, Bus{p.Bus, p.LMP, parts.Energy, parts.Loss, part.StatusOf(p.Bus, part.Covered)})
	}
	d.Watched += o.Watched
	for _, c := range o.Constraints {
		d.Constraints = append(d.Constraints, Constraint{Branch: c.Branch, Shadow: c.Shadow})
	}
}

// addSums lists the pairs and the interfaces that bind.
func (d *Dispatch) addSums(l *model.Listing) {
	d.Checked, d.Skipped, d.Singular = d.Checked+l.Checked, d.Skipped+l.Skipped, d.Singular+l.Singular
	for _, s := range l.Sums {
		lost, named := grid.SplitOutage(s.Contingency)
		d.Constraints = append(d.Constraints, Constraint{Branch: s.Branch, Contingency: lost, Named: named, Interface: s.Interface, Shadow: s.Shadow})
	}
}

// OutputsMW returns each generator's output, and each link's MW by grid.LinkStart.
func (d *Dispatch) OutputsMW() map[int]float64 {
	outputs := make(map[int]float64, len(d.Generators))
	for _, g := range d.Generators {
		outputs[g.Gen] = g.MW
	}
	for _, l := range d.Links {
		outputs[grid.LinkStart(l.Link)] = l.MW
	}
	return outputs
}

// PriceRange returns the lowest and the highest price at any bus.
func (d *Dispatch) PriceRange() (low, high float64) {
	low, high = math.Inf(1), math.Inf(-1)
	for _, b := range d.Buses {
		low, high = min(low, b.LMP), max(high, b.LMP)
	}
	return low, high
}
