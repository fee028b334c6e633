package region

import (
	"math"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// A region that knows no prices cannot tell which offers to bid. So it opens with a sketch, which bids every generator, but
// only by the cells of prices that hide its offer (blur.go). One round of sketches finds the flows, and so the limits that
// matter. The next finds the prices under those limits, to within a cell. Only then does the region bid any exact offer, and
// start a new book for that. See journal/decisions/sketches.md.
//
// A sketch has reserves, shortages and surpluses only as aggregates, and so shows no generator's rooms.

const (
	// A curve is halved so many times at most, so that its detail cannot make a sketch large.
	mostHalvings = 3
	// A sketch shows the cell of every generator, so its cells are wider than an aggregate's. With
	// wider ones still, the first exact bids would start from prices so far out that they showed more offers.
	strokeBlur = 2 * interior.WidestBlur
)

// A stroke is a straight line that stands for some pieces of one generator's curve.
type stroke struct {
	interior.Unit
	fromMW float64 // its bid is measured from this output
}

// sketch returns the book of a region whose generators are at these supplies, and that shows none of their offers.
func (r *Region) sketch(supplies []supply) *book {
	b, amountsMW := &book{fromMW: make([]float64, len(r.Bidders)), sketched: true}, injectedMW(r.Units, supplies)
	for i := range r.Units {
		if u := &r.Units[i]; u.Kind == interior.Generator {
			b.fromMW[i] = u.Clip(amountsMW[u.Source])
		} else {
			b.fromMW[i] = u.Start(0)
		}
	}
	for _, pieces := range interior.BySource(r.Units) {
		if pieces[0].Kind != interior.Generator {
			continue
		}
		for _, line := range trace(pieces, mostHalvings) {
			b.strokes = append(b.strokes, stroke{line, line.Clip(amountsMW[line.Source])})
		}
	}
	return b
}

// trace follows some pieces of a curve with lines that pass near their cells, as far as so many halvings allow.
func trace(pieces []interior.Unit, halvings int) []interior.Unit {
	first, last := &pieces[0], &pieces[len(pieces)-1]
	line := interior.Unit{UnitKey: first.UnitKey, BusIndex: first.BusIndex}
	line.MinMW, line.MaxMW = first.MinMW, last.MaxMW
	if !line.Movable() {
		return nil
	}
	low := cellAt(first, first.MinMW) - strokeBlur/2
	high := max(cellAt(last, last.MaxMW)+strokeBlur/2, low+strokeBlur)
	line.Rise = min((high-low)/(line.MaxMW-line.MinMW), model.MaxPrice/2)
	line.C1 = low - line.Rise*line.MinMW

	corner, worst := 0, 1.5*strokeBlur // the cells alone can put a line that far off
	for k := 1; k < len(pieces); k++ {
		mw := pieces[k].MinMW
		if off := max(line.Offer(mw)-cellAt(&pieces[k-1], mw), cellAt(&pieces[k], mw)-line.Offer(mw)); off > worst {
			corner, worst = k, off
		}
	}
	if corner == 0 || halvings == 0 {
		return []interior.Unit{line}
	}
	return append(trace(pieces[:corner], halvings-1), trace(pieces[corner:], halvings-1)...)
}

// cellAt is the middle of a cell that is near a unit's offer at some output. It rounds the offer's rise too, and so hides that.
// Every cheap offer is drawn as one of $0.
func cellAt(u *interior.Unit, mw float64) float64 {
	if isCheap(u) {
		free := *u
		free.C1, free.Rise = 0, 0
		u = &free
	}
	return u.Blurred(strokeBlur).C1 + strokeBlur*math.Round(u.Rise*mw/strokeBlur)
}

// takenOfPieces turns what a slice takes of a sketch's strokes into what that takes of each unit.
func (r *Region) takenOfPieces(b *book, strokesMW []float64) []float64 {
	amountsMW := map[interior.Source]float64{}
	for k := range b.strokes {
		s := &b.strokes[k]
		if _, begun := amountsMW[s.Source]; !begun {
			amountsMW[s.Source] = s.MinMW
		}
		amountsMW[s.Source] += outputMW(&s.Unit, s.fromMW, strokesMW[k]) - s.MinMW
	}
	takenMW := make([]float64, len(r.Bidders))
	for i := range r.Units {
		if mw, sketched := amountsMW[r.Units[i].Source]; sketched {
			takenMW[i] = r.Units[i].Clip(mw) - b.fromMW[i]
		}
	}
	return takenMW
}

// settle moves each unit of a sketch's round to the limit that its true offer calls for, unless that offer is within its window.
// A sketch leaves every generator marginal whose cell holds its price, and a marginal one would have to show its offer.
func (r *Region) settle(supplies []supply, prices []float64) {
	for i := range r.Units {
		u := &r.Units[i]
		price := prices[u.BusIndex]
		switch window := r.windowOf(u, price, 1); {
		case u.Kind != interior.Generator || !u.Movable():
		case price > u.Offer(u.MaxMW)+window:
			supplies[i].mw, supplies[i].atLimit = u.MaxMW, true
		case price < u.Offer(u.MinMW)-window:
			supplies[i].mw, supplies[i].atLimit = u.MinMW, true
		}
	}
}
