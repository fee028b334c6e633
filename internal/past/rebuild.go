package past

import "slices"

// Parts is the reverse of [Lay]. It believes the figures, and passes over those that follow from others.
// So the caller must check the parts, lay them out again, and compare.
func (f *Figures) Parts() []*Part {
	var parts []*Part
	byRegion, unlisted := map[int]*Part{}, new(Part)
	for _, r := range f.Regions {
		byRegion[r.Region] = r.part()
		parts = append(parts, byRegion[r.Region])
	}
	of := func(region int) *Part {
		if p := byRegion[region]; p != nil {
			return p
		}
		return unlisted
	}
	for _, g := range f.Generators {
		add(&of(g.Region).Gens, Entry{g.Gen, g.MW})
	}
	for _, b := range f.Buses {
		add(&of(b.Region).Prices, Entry{b.Bus, b.LMP})
	}
	for _, x := range f.Exchanges {
		add(&of(x.Region).Exchanges, x.Exchange)
	}
	overMW := map[limit]float64{}
	for _, v := range f.Violations {
		if v.isRating() {
			of(v.Region).addViolation(v)
		} else {
			overMW[v.limit] = v.MW
		}
	}
	for _, c := range f.Constraints {
		if c.isRating() {
			add(&of(c.Region).Constraints, Entry{c.Branch, c.ShadowPrice})
			continue
		}
		add(&of(c.Region).Sums, Sum{c.Branch, c.Contingency, c.Interface, c.ShadowPrice, overMW[c.limit]})
		delete(overMW, c.limit) // an interface that is at both its limits has one overload
	}
	for _, p := range parts { // the document lists its shortages before its surpluses
		slices.SortFunc(p.Curtailed, func(a, b Entry) int { return a.ID - b.ID })
	}
	return parts
}

func add[T any](list *[]T, entry T) { *list = append(*list, entry) }

func (p *Part) addViolation(v Violation) {
	switch {
	case v.Held && v.Kind == shortage:
		add(&p.Curtailed, Entry{v.Bus, v.MW})
	case v.Held:
		add(&p.Curtailed, Entry{v.Bus, -v.MW})
	case v.Kind == shortage:
		add(&p.Shortages, Entry{v.Bus, v.MW})
	case v.Kind == surplus:
		add(&p.Surpluses, Entry{v.Bus, v.MW})
	default:
		add(&p.Overloads, Entry{v.Branch, v.MW})
	}
}

func (r *Region) part() *Part {
	p := &Part{
		Region: r.Region, Covered: r.Covered, Inputs: r.Inputs, HeadroomMW: r.HeadroomMW,
		CostPerH: r.CostPerH, LoadMW: r.LoadMW, Count: r.Count, Boundary: r.Boundary, StandIn: r.StandIn,
	}
	if r.LoadPaymentPerH != nil && r.GenRevenuePerH != nil {
		p.LoadPaymentPerH, p.GenRevenuePerH = *r.LoadPaymentPerH, *r.GenRevenuePerH
	}
	for _, s := range r.Starts {
		add(&p.Starts, Entry{s.Gen, s.MW})
	}
	return p
}
