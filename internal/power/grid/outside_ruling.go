package grid

import (
	"maps"
	"math"
	"slices"
)

// A Holder is a region as Rule takes it.
type Holder struct {
	Region int
	Ties   []Tie
	Stated OutsideFigures
	Absent bool // so its figures are those of its stand-in
}

// Terms are the part of a Ruling that changes a holder's data.
type Terms struct {
	Interchange []Interchange // the figures that replace its own
	Firm        FirmFlow
}

// A FirmFlow is how much of the loop flow at a holder's gateways is served at any price.
type FirmFlow struct {
	NetMW float64 // that they take
	// InnerMW is the most that enters by one of them and leaves by another, in a pool that limits offers. No other holder's
	// figures can confirm that, so it is no more than the flow that they do confirm, less all that they contradict.
	InnerMW float64
}

// Equal reports whether two sets of terms are the same.
func (t Terms) Equal(other Terms) bool {
	return t.Firm == other.Firm && slices.Equal(t.Interchange, other.Interchange)
}

// IsZero reports whether the terms change nothing.
func (t Terms) IsZero() bool { return t.Equal(Terms{}) }

// A Ruling is what the pool makes of all the holders' figures, for one of them.
type Ruling struct {
	Terms
	// TiesMW has, for each of the holder's ties, what it brings the holder of the outside's own flow, which members do not
	// settle. It is empty if there is none.
	TiesMW []float64
}

// Equal reports whether two rulings are the same.
func (r Ruling) Equal(other Ruling) bool {
	return r.Terms.Equal(other.Terms) && slices.Equal(r.TiesMW, other.TiesMW)
}

// IsZero reports whether the ruling changes nothing.
func (r Ruling) IsZero() bool { return r.Equal(Ruling{}) }

// Rule returns the rulings by region, with the same bits on every processor. Holders that equivalent ties join,
// directly or not, are ruled on together. Both ends enrol such a tie, so no other region has a say in their networks.
func Rule(regions []Holder) map[int]Ruling {
	holders, partners := map[int]Holder{}, map[int][]int{}
	for _, h := range regions {
		if slices.ContainsFunc(h.Ties, func(t Tie) bool { return IsEquivalent(t.ID) }) {
			holders[h.Region] = h
		}
	}
	for _, h := range holders {
		for _, t := range h.Ties {
			if _, isHolder := holders[t.Neighbour]; isHolder && IsEquivalent(t.ID) {
				partners[h.Region] = append(partners[h.Region], t.Neighbour)
			}
		}
	}
	rulings := map[int]Ruling{}
	carriedMW, voters := ruleOnLinks(regions)
	for _, first := range slices.Sorted(maps.Keys(partners)) {
		if _, done := rulings[first]; done {
			continue
		}
		var group holderGroup
		for _, region := range slices.Sorted(maps.Keys(reachable([]int{first}, partners))) {
			group = append(group, holders[region])
		}
		group.rule(rulings, carriedMW)
	}
	for _, h := range regions {
		if len(partners[h.Region]) == 0 && len(h.Stated.Followed) > 0 {
			rulings[h.Region] = Ruling{Terms: Terms{Interchange: h.overruled(holderGroup{h}.exports(carriedMW))}}
		}
	}
	for _, h := range voters {
		if list, r := h.overruled(carriedMW), rulings[h.Region]; len(list) > 0 {
			r.Interchange = append(r.Interchange, list...)
			rulings[h.Region] = r
		}
	}
	return rulings
}

// A holderGroup has the holders of one equivalent, ascending.
type holderGroup []Holder

func (g holderGroup) rule(rulings map[int]Ruling, carriedMW map[int]float64) {
	exportMW, firm := g.exports(carriedMW), g.firmFlows()
	tiesMW := g.route(balanced(g.list(func(f OutsideFigures) float64 { return f.LoopMW })))
	for i, h := range g {
		rulings[h.Region] = Ruling{Terms{h.overruled(exportMW), firm[i]}, tiesMW[i]}
	}
}

// overruled lists those of some schedules for which the region has stated another figure.
func (h Holder) overruled(ruledMW map[int]float64) (list []Interchange) {
	for _, x := range h.Stated.Interchange {
		if mw, ruled := ruledMW[x.Network]; ruled && mw != x.ExportMW {
			list = append(list, Interchange{x.Network, mw})
		}
	}
	return list
}

func (g holderGroup) list(figure func(OutsideFigures) float64) (mw []float64) {
	for _, h := range g {
		mw = append(mw, figure(h.Stated))
	}
	return mw
}

// firmFlows counts the links as one more holder, which gives what the ties carry back.
func (g holderGroup) firmFlows() (firm []FirmFlow) {
	takenMW := g.list(func(f OutsideFigures) float64 { return f.LoopMW + f.ReturnMW })
	takenMW = append(takenMW, -median(g.list(func(f OutsideFigures) float64 { return f.AllReturnMW })))
	netMW, confirmedMW := balanced(takenMW), 0.0
	for _, mw := range netMW {
		confirmedMW += max(mw, 0)
	}
	innerMW := max(confirmedMW-math.Abs(sumOf(takenMW)), 0)
	for _, mw := range netMW[:len(g)] {
		firm = append(firm, FirmFlow{mw, innerMW})
	}
	return firm
}

func sumOf(mw []float64) (sum float64) {
	for _, x := range mw {
		sum += x
	}
	return sum
}

// balanced returns the part of each holder's figure that the others confirm. Those parts add up to 0. If more is taken
// than given, each taker loses all of the excess, since any of them may have made it up, and likewise the other way.
// So a holder gains nothing by overstating its own.
func balanced(takenMW []float64) []float64 {
	excessMW, heavy := sumOf(takenMW), 1.0 // the sign of the side that has the excess
	if excessMW < 0 {
		heavy = -1
	}
	partsMW, confirmedMW, lightMW := make([]float64, len(takenMW)), 0.0, 0.0
	for i, mw := range takenMW {
		switch {
		case heavy*mw > heavy*excessMW:
			partsMW[i] = mw - excessMW
			confirmedMW += partsMW[i]
		case heavy*mw < 0:
			lightMW -= mw
		}
	}
	for i, mw := range takenMW {
		if heavy*mw < 0 && confirmedMW != 0 {
			partsMW[i] = float64(mw * min(confirmedMW/lightMW, 1))
		}
	}
	return partsMW
}

// route returns each holder's Ruling.TiesMW. It counts each holder's gateways as one bus, and every reactance as positive,
// so that no tie carries more than the holders have confirmed.
func (g holderGroup) route(loopMW []float64) [][]float64 {
	tiesMW := make([][]float64, len(g))
	if slices.Max(loopMW) == 0 {
		return tiesMW
	}
	w, loads := &ward{links: map[int]map[int]float64{}}, make([]Load, len(g))
	for i, h := range g {
		w.links[h.Region], loads[i] = map[int]float64{}, Load{h.Region, loopMW[i]}
	}
	counts := func(t Tie) bool { return IsEquivalent(t.ID) && w.links[t.Neighbour] != nil }
	for _, h := range g {
		for _, t := range h.Ties {
			if counts(t) && h.Region < t.Neighbour {
				w.links[h.Region][t.Neighbour] += math.Abs(t.MWPerRad)
				w.links[t.Neighbour][h.Region] = w.links[h.Region][t.Neighbour]
			}
		}
	}
	angles := w.angles(loads)
	for i, h := range g {
		tiesMW[i] = make([]float64, len(h.Ties))
		for k, t := range h.Ties {
			if counts(t) {
				tiesMW[i][k] = math.Abs(t.MWPerRad) * (angles[t.Neighbour] - angles[h.Region])
			}
		}
	}
	return tiesMW
}
