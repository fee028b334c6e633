package document

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Reserves are a dispatch's lists of them, which are all left out in a pool that has none.
type Reserves struct {
	Awards       []Award       `json:"reserves,omitempty"`
	Obligations  []Obligation  `json:"obligations,omitempty"`
	Requirements []Requirement `json:"requirements,omitempty"`
}

// An Award is reserve that a generator keeps, and what that earns in $/MWh.
type Award struct {
	Gen     int     `json:"gen"`
	Product int     `json:"product"`
	MW      float64 `json:"mw"`
	Price   float64 `json:"price"`
	Region  int     `json:"region"`
}

// An Obligation is one region's part of a requirement.
type Obligation = grid.ObligationSetting

// A Requirement is the sum of the obligations for one product in one zone, with the awards that count toward it.
type Requirement struct {
	grid.Requirement
	RequiredMW float64 `json:"required_mw"`
	MW         float64 `json:"mw"`
	HeldMW     float64 `json:"held_mw"` // the part of MW that absent regions hold
	ShortMW    float64 `json:"short_mw"`
	Shadow     float64 `json:"shadow_price"`
}

// NewReserves lays out those of some parts. Awards are sorted by generator, and obligations by region.
func NewReserves(rules grid.ReserveRules, cleared model.Requirements, parts []dispatch.Part) (r Reserves) {
	for i := range parts {
		for _, a := range parts[i].Outputs.Awards {
			r.Awards = append(r.Awards, Award{a.Gen, a.Product, a.MW, cleared.PriceOf(rules, a), parts[i].Region})
		}
		for _, o := range parts[i].Outputs.Obligations {
			r.Obligations = append(r.Obligations, Obligation{Region: parts[i].Region, Obligation: o})
		}
	}
	slices.SortStableFunc(r.Awards, func(a, b Award) int { return a.Gen - b.Gen })
	r.Requirements = Requirements(cleared)
	return r
}

// Requirements lays out those of a dispatch's head.
func Requirements(cleared model.Requirements) (list []Requirement) {
	for _, c := range cleared {
		list = append(list, Requirement(c))
	}
	return list
}

// Cleared is the inverse of Requirements.
func (r *Reserves) Cleared() (list model.Requirements) {
	for _, q := range r.Requirements {
		list = append(list, model.Cleared(q))
	}
	return list
}

// listIn is the inverse of NewReserves.
func (r *Reserves) listIn(head *dispatch.Head, parts map[int]*dispatch.Part) {
	for _, a := range r.Awards {
		if p := parts[a.Region]; p != nil {
			p.Outputs.Awards = append(p.Outputs.Awards, model.Award{Gen: a.Gen, Product: a.Product, MW: a.MW})
		}
	}
	for _, o := range r.Obligations {
		if p := parts[o.Region]; p != nil {
			p.Outputs.Obligations = append(p.Outputs.Obligations, o.Obligation)
		}
	}
	head.Requirements = r.Cleared()
}

// reserveValues is how many values reserves can add to a document: for each generator, and for each region.
func reserveValues(p *pool.Pool) (perGen, perRegion int) {
	const perAward, perRequirement = 5, 4 + 7 + 6 // an obligation, and the requirement and its shortfall too
	count := func(s *pool.Settings) {
		if s != nil {
			perGen = max(perGen, perAward*len(s.Market.Products))
			perRegion = max(perRegion, perRequirement*len(s.Market.Products)*(len(s.Market.Zones)+1))
		}
	}
	count(&p.Founding.Settings)
	for _, a := range p.Amendments {
		count(a.Settings)
	}
	return perGen, perRegion
}
