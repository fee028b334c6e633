package storage

import (
	"slices"
	"sort"

	"tieline.dev/tieline/internal/power/grid"
)

// huge keeps the adder finite, however small an efficiency is. It is far beyond any limit or price that can be bid.
const huge = 1e18

// adder is what the worth adds to the price of each output: it is the worth at the energy which that output would leave,
// with the losses on the way.
func (s *store) adder() (adder grid.Curve) {
	// As the output rises the store ends emptier, so this is the worth by the MWh that are drawn. It never falls.
	var byDrawn grid.Curve
	for _, p := range slices.Backward(s.worth) {
		next := grid.Point{MW: s.e - p.MWh, Price: p.Price}
		if n := len(byDrawn); n > 0 && byDrawn[n-1].Price < 0 && next.Price > 0 { // the losses count only above 0
			byDrawn = append(byDrawn, byDrawn[n-1].Toward(next, 0))
		}
		byDrawn = append(byDrawn, next)
	}
	add := func(mw, price float64) {
		adder = append(adder, grid.Point{MW: rounded(min(max(mw, -huge), huge)), Price: min(price, huge)})
	}
	take := func(drawnMWh, w float64) { add(drawnMWh/s.charge/s.h, min(w, w*s.charge)) }
	give := func(drawnMWh, w float64) { add(drawnMWh*s.discharge/s.h, max(w, w/s.discharge)) }
	for _, p := range byDrawn {
		if p.MW < 0 {
			take(p.MW, p.Price)
		}
	}
	fuller, emptier := pricesAt(byDrawn, 0)
	take(0, fuller)
	give(0, emptier)
	for _, p := range byDrawn {
		if p.MW > 0 {
			give(p.MW, p.Price)
		}
	}
	return adder
}

// ownCurve is a generator's offer as a curve. A polynomial's holds between its limits.
func ownCurve(g *grid.Gen) grid.Curve {
	if len(g.Curve) > 0 {
		return g.Curve
	}
	return grid.Curve{g.PointAt(g.MinMW), g.PointAt(g.MaxMW)}
}

// sum adds two curves between two outputs. It has no more points than they have together.
func sum(a, b grid.Curve, minMW, maxMW float64) (total grid.Curve) {
	var corners []float64
	for _, p := range slices.Concat(a, b) {
		corners = append(corners, min(max(p.MW, minMW), maxMW))
	}
	slices.Sort(corners)
	for _, mw := range slices.Compact(corners) {
		aBelow, aAbove := pricesAt(a, mw)
		bBelow, bAbove := pricesAt(b, mw)
		if mw > minMW || minMW == maxMW {
			total = append(total, grid.Point{MW: mw, Price: aBelow + bBelow})
		}
		if mw < maxMW {
			total = append(total, grid.Point{MW: mw, Price: aAbove + bAbove})
		}
	}
	for i := 1; i < len(total); i++ { // rounding must not make it fall
		total[i].Price = max(total[i].Price, total[i-1].Price)
	}
	return slices.Compact(total)
}

// pricesAt returns a curve's price just below an output, and just above it. They differ at a step. An empty curve is 0.
func pricesAt(c grid.Curve, mw float64) (below, above float64) {
	from := sort.Search(len(c), func(i int) bool { return c[i].MW >= mw })
	to := sort.Search(len(c), func(i int) bool { return c[i].MW > mw })
	switch {
	case len(c) == 0:
		return 0, 0
	case from < to:
		return c[from].Price, c[to-1].Price
	case from == 0:
		return c[0].Price, c[0].Price
	case from == len(c):
		return c[from-1].Price, c[from-1].Price
	}
	p, q := c[from-1], c[from]
	price := p.Price + float64((q.Price-p.Price)*((mw-p.MW)/(q.MW-p.MW)))
	return price, price
}
