package admin

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

// An operator has only its own region's data. So a trial dispatches that region alone, once under each file, with its ties
// and links held at their last flows. It has no ramps, reserves, losses or contingencies, which all depend on the others.

// Trials are the first interval of a new file, and the same under the last file.
type Trials struct {
	// HeldAt is the dispatch whose flows the ties carry. If it is 0 they carry nothing.
	HeldAt uint64 `json:"ties_held_at"`
	Last   Trial  `json:"last_file"`
	Next   Trial  `json:"new_file"`
}

// A Trial has either figures or a Problem.
type Trial struct {
	LoadMW     float64  `json:"load_mw"`
	CostPerH   float64  `json:"cost"`
	LowPrice   float64  `json:"lowest_lmp"`
	HighPrice  float64  `json:"highest_lmp"`
	Violations []string `json:"violations,omitempty"`
	// Off are the units that have no offer yet. The trial leaves them off, but the region would sit out.
	Off     []string `json:"units_without_offers,omitempty"`
	Problem string   `json:"problem,omitempty"`
}

// A Solver dispatches a region that is the whole of its pool.
type Solver func(*grid.Region) (*model.Result, error)

// Try solves a Recut that has no open question. last is what the agent says now, or nil.
func (c *Recut) Try(last *operator.Detail, solve Solver) *Trials {
	t, exportsMW := new(Trials), map[number]float64{}
	if last != nil && last.Dispatch != nil && last.InForce != nil {
		for _, tie := range last.Ties {
			if tie.Flow != nil {
				t.HeldAt, exportsMW[number{grid.BranchKind, tie.Branch}] = last.InForce.Interval, tie.ExportMW
			}
		}
		for _, l := range last.InForce.Links {
			t.HeldAt, exportsMW[number{grid.LinkKind, l.Link}] = last.InForce.Interval, l.MW
		}
	}
	t.Last, t.Next = c.trial(c.last, exportsMW, solve), c.trial(c.Region, exportsMW, solve)
	return t
}

func (c *Recut) trial(file *grid.Region, exportsMW map[number]float64, solve Solver) (t Trial) {
	bid, err := c.held.bid(file, c.options.From)
	if err != nil {
		return Trial{Problem: err.Error()}
	}
	for i, g := range bid.Gens {
		if g.InService && (g.Unpriced || g.Unrated && g.MaxMW == g.MinMW) {
			bid.Gens[i].InService, t.Off = false, append(t.Off, file.Label(grid.GenKind, g.ID))
		}
	}
	market := grid.Market{Penalties: grid.DefaultMarket().Penalties}
	for _, f := range c.options.Interfaces {
		if inside := f.Within(func(id int) bool { return isLine(bid, id) }); inside.Equal(f) {
			market.Interfaces = append(market.Interfaces, f)
		}
	}
	result, err := solve(alone(bid, exportsMW).Under(market, nil))
	if err != nil {
		return Trial{Problem: err.Error()}
	}
	for _, b := range bid.Buses {
		t.LoadMW += b.LoadMW + b.ShuntMW
	}
	t.CostPerH, t.LowPrice, t.HighPrice = result.Outputs.CostPerH, math.MaxFloat64, -math.MaxFloat64
	for _, p := range result.Outputs.Prices {
		t.LowPrice, t.HighPrice = min(t.LowPrice, p.LMP), max(t.HighPrice, p.LMP)
	}
	for _, v := range dispatch.Violations(market.Penalties, dispatch.Part{Region: bid.ID, Outputs: result.Outputs}) {
		what := fmt.Sprint("interface ", v.Interface)
		if v.Bus != 0 {
			what = file.Label(grid.BusKind, v.Bus)
		} else if v.Branch != 0 {
			what = file.Label(grid.BranchKind, v.Branch)
		}
		t.Violations = append(t.Violations, fmt.Sprintf("%s of %.1f MW at %s", v.Kind, v.MW, what))
	}
	return t
}

func isLine(r *grid.Region, branch int) bool {
	b := r.Branch(branch)
	return b != nil && r.Has(grid.BusKind, b.From) && r.Has(grid.BusKind, b.To)
}

// alone turns a region's ties, and its links to others, into loads at their own ends.
func alone(r *grid.Region, exportsMW map[number]float64) *grid.Region {
	r = r.Clone()
	draw := func(bus int, mw float64) {
		if b := r.Bus(bus); b != nil {
			b.LoadMW += mw
		}
	}
	for _, t := range r.Ties {
		if mw := exportsMW[number{grid.BranchKind, t.ID}]; t.InService {
			draw(t.From, mw)
			draw(t.To, mw)
		}
	}
	r.Links = slices.DeleteFunc(r.Links, func(l grid.Link) bool {
		if l.FromRegion != l.ToRegion && l.InService {
			injectionsMW := l.InjectionsMW(exportsMW[number{grid.LinkKind, l.ID}])
			draw(l.From, -injectionsMW[0])
			draw(l.To, -injectionsMW[1])
		}
		return l.FromRegion != l.ToRegion
	})
	r.Ties, r.Outside, r.OutsideLinks, r.Reserves, r.Obligations = nil, nil, nil, nil, nil
	return r
}

func (r *Report) trials(t *Trials) {
	const mostViolations = 10
	if t == nil {
		return
	}
	if t.HeldAt == 0 {
		r.Say("\nA trial of the region alone. No flows could be had from its agent, so its ties carry nothing:")
	} else {
		r.Say("\nA trial of the region alone, with its ties held at their flows of interval %d:", t.HeldAt)
	}
	for i, trial := range []Trial{t.Last, t.Next} {
		title := []string{"last file", "new file "}[i]
		if trial.Problem != "" {
			r.Say("  %s  has no dispatch: %s", title, trial.Problem)
			continue
		}
		r.Say("  %s  %.1f MW of load, $%.2f/h, prices of $%.2f to $%.2f/MWh",
			title, trial.LoadMW, trial.CostPerH, trial.LowPrice, trial.HighPrice)
		for _, v := range trial.Violations[:min(len(trial.Violations), mostViolations)] {
			r.Say("      %s", v)
		}
		if more := len(trial.Violations) - mostViolations; more > 0 {
			r.Say("      and %d more", more)
		}
		if len(trial.Off) > 0 {
			r.Say("      %s left off for want of an offer, such as %s", Plural(len(trial.Off), "unit is", "units are"), trial.Off[0])
		}
	}
}
