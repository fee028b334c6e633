package modeltest

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Change makes up to so many random changes, and names them. No place changes twice in a week, except where one change
// does two things. So it never does what no export could show, such as to swap a line for its like.
func (w *World) Change(count int) (made []string) {
	clear(w.busy)
	changes := []struct {
		name string
		kind grid.Kind
		make func(*Piece) bool
	}{
		{"load", grid.BusKind, w.refigure}, {"new line", grid.BusKind, w.newLine}, {"new unit", grid.BusKind, w.newUnit},
		{"split", grid.BusKind, w.splitBus}, {"merge", grid.BusKind, w.mergeBus}, {"renumber", grid.BusKind, w.renumberBus},
		{"hand over", grid.BusKind, w.handOver}, {"rename bus", grid.BusKind, w.rename},
		{"rerate unit", grid.GenKind, w.refigure}, {"sister", grid.GenKind, w.twin}, {"retire unit", grid.GenKind, w.retire},
		{"move unit", grid.GenKind, w.move}, {"rename unit", grid.GenKind, w.rename}, {"unit returns", grid.GenKind, w.bringBack},
		{"unit's successor", grid.GenKind, w.moveAndReplace}, {"switch unit", grid.GenKind, w.toggle},
		{"rerate line", grid.BranchKind, w.refigure}, {"second circuit", grid.BranchKind, w.twin},
		{"retire line", grid.BranchKind, w.retire}, {"move line", grid.BranchKind, w.move}, {"rename line", grid.BranchKind, w.rename},
		{"line returns", grid.BranchKind, w.bringBack}, {"line's successor", grid.BranchKind, w.moveAndReplace},
		{"rebuild", grid.BranchKind, w.rebuild}, {"redraw", grid.BranchKind, w.redraw}, {"angle limit", grid.BranchKind, w.limitAngle},
		{"rerate link", grid.LinkKind, w.refigure}, {"move link", grid.LinkKind, w.move},
	}
	for range count {
		change := changes[w.random.IntN(len(changes))]
		if p := w.pick(w.Live(change.kind)); p != nil && p.ID != 0 && change.make(p) {
			made = append(made, fmt.Sprint(change.name, " ", p.ID))
		}
	}
	return made
}

func (w *World) pick(from []*Piece) *Piece {
	if len(from) == 0 {
		return nil
	}
	return from[w.random.IntN(len(from))]
}

// claim reserves some places for one change.
func (w *World) claim(places ...[2]*Piece) bool {
	if slices.ContainsFunc(places, func(at [2]*Piece) bool { return w.busy[at] }) {
		return false
	}
	for _, at := range places {
		w.busy[at], w.busy[[2]*Piece{at[1], at[0]}] = true, true
	}
	return true
}

// itself is the place that stands for a bus, as against the units at it.
func itself(bus *Piece) [2]*Piece { return [2]*Piece{bus, bus} }

func (w *World) claimPiece(p *Piece) bool {
	if p.Kind == grid.BusKind {
		return w.claim(itself(p))
	}
	return w.claim(p.At)
}

// retag gives a piece the lowest identifier that is free at its place.
func (w *World) retag(p *Piece) *Piece {
	rivals := slices.DeleteFunc(w.Live(p.Kind), func(q *Piece) bool { return q == p || placeOf(q) != placeOf(p) })
	for p.tag = 1; slices.ContainsFunc(rivals, func(q *Piece) bool { return q.tag == p.tag }); {
		p.tag++
	}
	return p
}

func (w *World) at(bus *Piece) (all []*Piece) {
	for _, p := range w.Pieces {
		if !p.Gone && slices.Contains(p.At[:], bus) {
			all = append(all, p)
		}
	}
	return all
}

// near is another bus, which is two branches away at most.
func (w *World) near(bus *Piece) *Piece {
	far := bus
	for range 1 + w.random.IntN(2) {
		if p := w.pick(w.at(far)); p != nil && p.Kind == grid.BranchKind {
			far = p.At[1-slices.Index(p.At[:], far)]
		}
	}
	if far == bus || far.ID == 0 {
		return nil
	}
	return far
}

func (w *World) refigure(p *Piece) bool {
	if !w.claimPiece(p) {
		return false
	}
	p.mw = w.figure(p.mw*0.8, p.mw*1.25)
	return true
}

func (w *World) toggle(p *Piece) bool {
	if !w.claimPiece(p) {
		return false
	}
	p.off = !p.off
	return true
}

func (w *World) rebuild(p *Piece) bool {
	if !w.refigure(p) {
		return false
	}
	p.reactance = w.figure(0.02, 0.9)
	return true
}

func (w *World) limitAngle(p *Piece) bool {
	if w.Style == Raw || !w.claimPiece(p) {
		return false
	}
	p.angleDeg = w.figure(10, 30)
	return true
}

func (w *World) redraw(p *Piece) bool {
	if w.Style == Raw || p.sign != 0 || !w.claimPiece(p) {
		return false
	}
	p.sign = 1
	return true
}

func (w *World) rename(p *Piece) bool {
	if !w.claimPiece(p) {
		return false
	}
	p.name = fmt.Sprintf("N%d-%c", p.truth, 'a'+w.random.IntN(26))
	return true
}

func (w *World) newLine(bus *Piece) bool {
	far := w.near(bus)
	return far != nil && w.claim([2]*Piece{bus, far}) && w.retag(w.addBranch(bus, far)) != nil
}

func (w *World) newUnit(bus *Piece) bool {
	return w.claim([2]*Piece{bus}) && w.retag(w.addUnit(bus)) != nil
}

func (w *World) twin(p *Piece) bool { return w.claimPiece(p) && w.retag(w.addTwin(p)) != nil }

func (w *World) retire(p *Piece) bool {
	if p.sign != 0 || !w.claimPiece(p) {
		return false
	}
	p.Gone = true
	return true
}

// bringBack builds the like of something that has gone. It may get that one's number, but must not get its inputs.
func (w *World) bringBack(like *Piece) bool {
	p := w.pick(slices.DeleteFunc(slices.Clone(w.Pieces), func(p *Piece) bool { return !p.Gone || p.Kind != like.Kind }))
	if p == nil || slices.ContainsFunc(p.At[:], func(bus *Piece) bool { return bus != nil && bus.Gone }) || !w.claimPiece(p) {
		return false
	}
	back := w.addTwin(p)
	back.Gone = false
	return w.retag(back) != nil
}

// move takes one end of a piece to a bus nearby, in the same region.
func (w *World) move(p *Piece) bool {
	end := w.random.IntN(2)
	if p.At[end] == nil {
		end = 0
	}
	to := w.near(p.At[end])
	return to != nil && to.area == p.At[end].area && w.moveEnd(p, end, to)
}

func (w *World) moveEnd(p *Piece, end int, to *Piece) bool {
	at := p.At
	at[end] = to
	if at[0] == at[1] || !w.claim(p.At, at) {
		return false
	}
	p.At = at
	return w.retag(p) != nil
}

// moveAndReplace leaves a piece's place, and with it its name in a RAW file, to a new one.
func (w *World) moveAndReplace(p *Piece) bool {
	at := p.At
	if !w.move(p) {
		return false
	}
	if p.Kind == grid.GenKind {
		return w.retag(w.addUnit(at[0])) != nil
	}
	return w.retag(w.addBranch(at[0], at[1])) != nil
}

func (w *World) splitBus(bus *Piece) bool {
	if !w.claimPiece(bus) {
		return false
	}
	part := w.addBus(bus.area)
	part.mw, bus.mw = bus.mw/2, bus.mw/2
	for _, p := range w.at(bus) {
		if p.ID != 0 && w.chance(0.5) {
			w.moveEnd(p, slices.Index(p.At[:], bus), part)
		}
	}
	coupler := w.retag(w.addBranch(bus, part))
	coupler.reactance, coupler.shiftDeg = 0.0001, 0
	return w.claim(itself(part), coupler.At)
}

// claimAround reserves a bus, with all that is at it.
func (w *World) claimAround(bus *Piece) bool {
	places := [][2]*Piece{itself(bus), {bus}}
	for _, p := range w.at(bus) {
		places = append(places, p.At)
	}
	return w.claim(places...)
}

func (w *World) canSpare(bus *Piece) bool {
	return len(slices.DeleteFunc(w.Live(grid.BusKind), func(p *Piece) bool { return p.area != bus.area })) > 3
}

// mergeBus retires a bus, with all that is at it.
func (w *World) mergeBus(bus *Piece) bool {
	lasts := func(p *Piece) bool { return p.sign != 0 || p.Kind == grid.LinkKind }
	if !w.canSpare(bus) || len(w.at(bus)) > 3 || slices.ContainsFunc(w.at(bus), lasts) || !w.claimAround(bus) {
		return false
	}
	for _, p := range append(w.at(bus), bus) {
		p.Gone = true
	}
	return true
}

func (w *World) renumberBus(bus *Piece) bool {
	isTied := slices.ContainsFunc(w.at(bus), func(p *Piece) bool { return p.Kind == grid.BranchKind })
	if !isTied || !w.claimAround(bus) {
		return false
	}
	w.highest++
	bus.number = w.highest
	return true
}

// handOver gives a bus, with its units and its ends of branches, to a region that has a tie to it.
func (w *World) handOver(bus *Piece) bool {
	p := w.pick(w.at(bus))
	if p == nil || p.Kind != grid.BranchKind || p.At[0].area == p.At[1].area || !w.canSpare(bus) {
		return false
	}
	far := p.At[1-slices.Index(p.At[:], bus)]
	if w.busy[itself(far)] || !w.claimAround(bus) {
		return false
	}
	bus.area = far.area
	return w.claim(itself(far))
}
