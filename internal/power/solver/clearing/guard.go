package clearing

import (
	"math"
	"slices"
)

// A plant that has no mode stays as it is while its prices move, until a member's margin or a full room's price comes to zero.
// Each of those follows a few columns' prices along a straight line. So the plant can rest behind some guards: see rest.go.
// It does so even while it is listed, since its guards take a tenth of the time that its members do.

// A guard says how far a weighted sum of columns' travels may rise before its plant must wake.
type guard struct {
	terms []term
	most  float64
}

type term struct {
	column *column
	weight float64
}

// guards are a plant's. It has none while it is awake.
type guards []guard

// usualGuards are for an output either way, a few awards, and a room or two.
const usualGuards = 7

func (g *guard) left() float64 {
	left := g.most
	for _, t := range g.terms {
		left -= float64(t.weight * t.column.travel)
	}
	return left
}

// gap is about how far the plant's prices must move to wake it.
func (list guards) gap() float64 {
	gap := math.Inf(1)
	for i := range list {
		if left := list[i].left(); left < gap {
			gap = left
		}
	}
	return gap
}

// reach is the length of step at which the columns' moves wake the plant.
func (list guards) reach() float64 {
	reach := math.Inf(1)
	for i := range list {
		left, rate := list[i].most, 0.0
		for _, t := range list[i].terms {
			left, rate = left-float64(t.weight*t.column.travel), rate+float64(t.weight*t.column.move)
		}
		if left < -cancelled*math.Abs(list[i].most) { // listed columns have travelled past it
			return 0
		}
		if rate > 0 && left < reach*rate {
			reach = max(0, left) / rate
		}
	}
	return reach
}

// rest is for a plant that has no mode. Unless it is listed, the auction's point must have its amounts.
func (p *plant) rest() {
	p.resting = true
	for i := range p.members {
		v := &p.members[i]
		v.restedAt = v.column.travel
		switch {
		case v.free:
		case v.mw < v.highMW:
			p.addGuard(i, 1, -v.margin)
		case v.mw > v.lowMW:
			p.addGuard(i, -1, v.margin)
		}
	}
	for k := range p.rooms {
		if r := &p.rooms[k]; r.full {
			p.addGuard(len(p.members)+k, 1, r.price.Coarse)
		}
	}
}

// addGuard guards against an event. Its terms are the MW that each column would gain for each MW by which
// the member moved that way, or the room emptied.
func (p *plant) addGuard(event int, way, left float64) {
	const compared = 8 // guards, for one that has the same terms; a hostile plant may have thousands
	first := len(p.terms)
	add := func(c *column, weight float64) {
		for i := first; i < len(p.terms); i++ {
			if p.terms[i].column != c {
				continue
			}
			p.terms[i].weight += weight
			if p.terms[i].weight == 0 {
				p.terms = slices.Delete(p.terms, i, i+1)
			}
			return
		}
		p.terms = append(p.terms, term{c, weight})
	}
	if event < len(p.members) {
		add(p.members[event].column, way)
	}
	for k := range p.rooms {
		if share := p.tableauRow(k)[event]; share != 0 && p.rooms[k].full {
			add(p.members[p.rooms[k].key].column, float64(-way*share))
		}
	}
	g := guard{terms: p.terms[first:]}
	if len(g.terms) == 0 {
		return
	}
	g.most = left - g.left()
	for i := max(0, len(p.guards)-compared); i < len(p.guards); i++ {
		if same := &p.guards[i]; slices.Equal(same.terms, g.terms) {
			same.most, p.terms = min(same.most, g.most), p.terms[:first]
			return
		}
	}
	p.guards = append(p.guards, g)
}

// wake brings a resting plant up to date, and returns how many events that took.
func (p *plant) wake() (events int) {
	p.resting, p.guards, p.terms = false, p.guards[:0], p.terms[:0]
	for i := range p.members {
		v := &p.members[i]
		v.move = v.column.travel - v.restedAt
	}
	return p.follow(1, nil)
}
