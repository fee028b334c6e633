package region

import (
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model/interior"
)

// The pool's ruling on the outside networks changes the loads at a region's gateways, and so its units: see model/outside.go.
// Each state belongs to the ruling that its report echoes.

// setData makes the units of the region's data under a ruling.
func (r *Region) setData(ruling grid.Terms) {
	r.ruling, r.Data = ruling, r.given.Ruled(ruling)
	units := interior.Units(r.Data, r.Network)
	r.Bidders, r.plants = interior.WithAwards(r.Data, units)
	r.Units = r.Bidders[:len(units)]
	r.IdleMW, r.size = interior.IdleMW(r.Data, r.Network, r.Units), interior.Size(r.Units)
	r.exports = r.spans()
}

// obey is setData, unless the region has that ruling already.
func (r *Region) obey(ruling grid.Terms) {
	if !ruling.Equal(r.ruling) {
		r.setData(ruling)
	}
}

// carryOver moves a new state, which has these prices, to its slice's ruling. Each source starts from where it stands.
func (r *Region) carryOver(s *state, prices []float64) {
	old, amountsMW := s.supplies, injectedMW(r.Bidders, s.supplies)
	r.obey(s.slice.Ruling.Terms)
	s.supplies, s.backMW = make([]supply, len(r.Units)), nil
	for i := range r.Units {
		u := &r.Units[i]
		if u.Kind == interior.Generator { // those come first, and no ruling changes them
			s.supplies[i] = old[i]
			continue
		}
		s.supplies[i] = wake(u, supply{mw: u.Start(amountsMW[u.Source])}, prices[u.BusIndex])
		s.supplies[i].anchor = prices[u.BusIndex]
	}
	if s.book.exact() {
		s.book = r.startBidding(s.supplies, prices, nil)
	} else if s.book != nil {
		s.book = r.sketch(s.supplies)
	}
}
