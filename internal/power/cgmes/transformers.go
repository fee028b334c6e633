package cgmes

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// A winding is an ideal transformer from its bus to a voltage of 1 p.u. inside, and an impedance in there.
// So with two windings, P = (θ1 − α1 − θ2 + α2) / (t1·t2·(x1 + x2)), where t is a winding's ratio and α its shift.
type winding struct {
	*object
	terminal    *terminal
	at          *node
	live        bool
	kV          float64 // the nominal voltage of its bus
	ohmsPerUnit float64
	xPU, rPU    float64
	ratio       float64 // its rated voltage, in p.u. of its bus's
	clock       int
}

// A bank is a transformer of three windings.
type bank struct {
	star     *bus
	windings []*branch
}

func (b *builder) addTransformer(e *equipment) {
	windings := b.windingsOf(e)
	if b.err != nil {
		return
	}
	if len(windings) == 3 {
		b.addBank(e, windings)
		return
	}
	one, two := windings[0], windings[1]
	line := &branch{item: itemOf(e.object, e.region), clock: two.clock - one.clock}
	line.InService, line.Tap = one.live && two.live, 1
	line.ReactancePU, line.ResistancePU = one.xPU+two.xPU, one.rPU+two.rPU
	b.applyTaps(line, one, +1)
	b.applyTaps(line, two, -1)
	b.connect(line, one.at, two.at)
}

func (b *builder) addBank(e *equipment, windings []winding) {
	k := bank{star: b.newBus(itemOf(e.object, e.region))}
	k.star.beside = b.busOf(windings[0].at)
	for i, w := range windings {
		line := &branch{item: itemOf(e.object, e.region), from: b.busOf(w.at), to: k.star, clock: -w.clock}
		line.key += fmt.Sprint("/w", i+1) // package admin knows a winding by this
		line.InService, line.Tap, line.ReactancePU, line.ResistancePU = w.live, 1, w.xPU, w.rPU
		b.applyTaps(line, w, +1)
		k.windings = append(k.windings, line)
	}
	b.branches, b.banks = append(b.branches, k.windings...), append(b.banks, k)
}

// applyTaps gives a branch the ratio, the shift and the rating of a winding. The side is +1 at its From bus, and -1 at its To bus.
func (b *builder) applyTaps(line *branch, w winding, side float64) {
	line.Tap *= w.ratio
	rivals := map[bool]*object{}
	for _, changer := range b.childrenBy(tapEnd, w.object) {
		isRatio := changer.class == "RatioTapChanger"
		if rival := rivals[isRatio]; rival != nil {
			b.fail(changer, "its end has %s too, and may have only one of each kind", rival)
		}
		rivals[isRatio] = changer
		t := b.tapOf(changer, w.xPU*w.ohmsPerUnit, line.ReactancePU*w.ohmsPerUnit)
		if !(t.ratio > 0) {
			b.fail(changer, "its ratio at this step is %g", t.ratio)
		}
		line.Tap *= t.ratio
		line.ShiftDeg += side * t.shiftDeg
		line.ReactancePU *= t.xFactor
		line.ResistancePU *= t.rFactor
	}
	b.rate(line, w.terminal, w.kV)
}

func (b *builder) windingsOf(e *equipment) (all []winding) {
	ends := b.childrenBy(endTransformer, e.object)
	if len(ends) != len(e.terminals) {
		b.fail(e.object, "it has %d terminals, but %d PowerTransformerEnds", len(e.terminals), len(ends))
		return nil
	}
	slices.SortStableFunc(ends, func(x, y *object) int { return cmp.Compare(b.need(x, endNumber), b.need(y, endNumber)) })
	free := slices.Clone(e.terminals)
	for _, end := range ends {
		at := slices.IndexFunc(free, func(t *terminal) bool { return t.object == b.ref(end, endTerminal) })
		if at < 0 {
			b.fail(e.object, "its end %s has none of its terminals to itself", end.id)
			return nil
		}
		all = append(all, b.newWinding(e, end, free[at]))
		free = slices.Delete(free, at, at+1)
	}
	if !slices.ContainsFunc(ends, func(end *object) bool { return end.has(reactance) }) {
		b.fail(e.object, "none of its ends has an x")
	}
	return all
}

func (b *builder) newWinding(e *equipment, end *object, t *terminal) winding {
	w := winding{object: end, terminal: t, clock: int(math.Mod(b.number(end, phaseClock, 0), hours))}
	w.at, w.live = b.place(e, t)
	ratedKV := b.need(end, ratedU)
	if !(ratedKV > 0) {
		b.fail(end, "its ratedU is %g", ratedKV)
	}
	w.kV = w.at.kV
	if w.kV == 0 {
		w.kV = cmp.Or(b.kV(end), b.nominalKV(w.at.object), ratedKV)
	}
	w.ohmsPerUnit, w.ratio = ratedKV*ratedKV/baseMVA, ratedKV/w.kV
	w.xPU, w.rPU = b.number(end, reactance, 0)/w.ohmsPerUnit, b.number(end, resistance, 0)/w.ohmsPerUnit
	if w.live {
		b.leakageMW += b.number(end, leakage, 0) * w.kV * w.kV
	}
	return w
}
