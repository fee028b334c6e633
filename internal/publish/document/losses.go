package document

import (
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Lost has an island's losses, and its price of energy. One of its buses names it.
type Lost struct {
	Bus    int     `json:"bus"`
	MW     float64 `json:"mw"`
	Price  float64 `json:"price"`
	Region int     `json:"region"` // of that bus
}

// Losses lists those of some parts, by bus.
func Losses(parts []dispatch.Part) (list []Lost) {
	for i := range parts {
		for _, x := range parts[i].Listing.Lost {
			list = append(list, Lost{x.Bus, x.MW, x.Price, parts[i].Region})
		}
	}
	slices.SortFunc(list, func(a, b Lost) int { return a.Bus - b.Bus })
	return list
}

// listLosses is the reverse, and takes how far each gave way from the violations.
func (d *Dispatch) listLosses(parts map[int]*dispatch.Part) {
	gapsMW := map[int]float64{}
	for _, v := range d.Violations {
		if v.Kind == dispatch.Losses {
			gapsMW[v.Bus] = v.MW
		}
	}
	for _, x := range d.Losses {
		if p := parts[x.Region]; p != nil {
			p.Listing.Lost = append(p.Listing.Lost, model.Lost{Bus: x.Bus, MW: x.MW, Price: x.Price, GapMW: gapsMW[x.Bus]})
		}
	}
}

// lossValues is how many values losses can add to a document of this pool, for each bus.
func lossValues(p *pool.Pool) int {
	const parts, island, gap = 2, 5, 6 // a bus may be an island
	has := func(a *pool.Amendment) bool { return a.Settings != nil && a.Settings.Market.LossPriceCap > 0 }
	if p.Founding.Settings.Market.LossPriceCap > 0 || slices.ContainsFunc(p.Amendments, has) {
		return parts + island + gap
	}
	return 0
}
