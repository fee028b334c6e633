package referee

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// withoutLinks judges the HVDC links of a dispatch, and then restates it with each as a load at both its ends. The other rules
// know no links. regions may have nil entries, and is changed.
func withoutLinks(f *facts, regions []*grid.Region, parts []dispatch.Part, interval uint64, d gridtest.Dispatch) ([]dispatch.Part, error) {
	parts = slices.Clone(parts)
	present := func(region int) bool {
		return slices.ContainsFunc(parts, func(p dispatch.Part) bool { return p.Region == region && p.Covered == interval })
	}
	ends := map[int][]grid.Link{} // as the honest regions that are present have them
	for _, r := range regions {
		if r != nil && present(r.ID) && f.honest(pool.Agent(r.ID)) {
			for _, l := range r.Links {
				ends[l.ID] = append(ends[l.ID], l)
			}
		}
	}
	for i := range parts {
		p := &parts[i]
		if len(p.Listing.HVDC) == 0 {
			continue
		}
		regions[i] = regions[i].Clone()
		for _, l := range p.Listing.HVDC {
			outline := regions[i].Link(l.Link)
			if err := checkLink(l, ends[l.Link], d.LMP); err != nil {
				return nil, fmt.Errorf("link %d %w", l.Link, err)
			}
			for side, mw := range []float64{-l.MW, l.MW - outline.Loss0MW - outline.Loss1*max(l.MW, -l.MW/(1-outline.Loss1))} {
				if at := slices.IndexFunc(regions[i].Buses, func(b grid.Bus) bool { return b.ID == l.Buses[side] }); at >= 0 && l.InService {
					regions[i].Buses[at].ShuntMW -= mw + l.ReliefMW[side]
					p.Outputs.LoadMW -= mw + l.ReliefMW[side]
				}
			}
		}
		p.Listing.HVDC, p.Exchanges = nil, overTies(p.Exchanges, regions[i])
	}
	return parts, nil
}

// checkLink judges a link whose cost is flat, if both its ends are honest and present.
func checkLink(l model.LinkMW, ends []grid.Link, lmp map[int]float64) error {
	if len(ends) == 0 || len(ends) == 1 && l.Regions[0] != l.Regions[1] {
		return nil
	}
	from, to := ends[0], ends[len(ends)-1]
	if l.InService != (from.InService && to.InService) {
		return errors.New("has another status than its ends gave it")
	}
	lowMW, highMW := max(from.MinMW, to.MinMW), min(from.MaxMW, to.MaxMW)
	if !l.InService || lowMW > highMW {
		return nil
	}
	margin := (1-from.Loss1)*lmp[from.To] - lmp[from.From] - from.C1
	for _, end := range ends {
		if r := end.Reach; r.Bounded {
			lowMW, highMW = min(max(r.LowMW, lowMW), highMW), min(max(r.HighMW, lowMW), highMW)
		}
	}
	switch {
	case l.MW < lowMW || l.MW > highMW:
		return fmt.Errorf("carries %g MW, which is beyond its limits or its ramp window", l.MW)
	case margin > 0.01 && l.MW < highMW-gridtest.ToleranceMW || margin < -0.01 && l.MW > lowMW+gridtest.ToleranceMW:
		return fmt.Errorf("carries %g MW, though one more would earn $%.2f", l.MW, margin)
	}
	return nil
}

// overTies returns a region's exchanges without what its links bring.
func overTies(all model.Exchanges, r *grid.Region) (list model.Exchanges) {
	for _, x := range all {
		if slices.ContainsFunc(r.Ties, func(t grid.Tie) bool { return t.InService && t.Neighbour == x.Neighbour }) {
			x.ImportMW, x.PaymentPerH = x.ImportMW-x.LinksMW, x.PaymentPerH-x.LinksPerH
			list = append(list, x)
		}
	}
	return list
}
