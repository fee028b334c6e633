package clearing

import (
	"math"
	"slices"
	"sort"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// A storm leaves hundreds of islands. Newton's method takes one length of step for all of them, so each would end a step
// for the others, and take a row of the factor. But most need only a price at which they balance, and a search along
// their own offers finds that. So an island is cleared apart, and joins the factor only if its offers also move some other row.

const (
	// levelsEach bounds the searches for one island between two measurements of the lifts. After that, Newton's method has it.
	levelsEach = 3
	// Each island that joins costs the square of the factor, and no budget is looked at meanwhile.
	islandsPerAdmission = 4 * rowsPerAdmission
)

// An island is one whose price can be searched for by itself.
type island struct {
	offers []islandOffer
	levels int // searches since the lifts were measured
}

type islandOffer struct {
	*offer
	perMW  float64 // what it supplies to the island
	shared bool    // it supplies another too, as a link or an aggregate may
}

// findIslands gives the auction its islands. It leaves out the largest, and any that has a plant or a region's slopes.
func (a *auction) findIslands() {
	m := a.problem
	a.islands = make([]*island, len(m.Roots))
	if len(m.Roots) < 2 {
		return
	}
	buses := make([]int, len(m.Roots))
	for _, j := range m.Island {
		buses[j]++
	}
	largest := slices.Index(buses, slices.Max(buses))
	for j := range a.islands {
		if j != largest {
			a.islands[j] = new(island)
		}
	}
	parted := make([]bool, len(m.In))
	for i := range parted {
		parted[i] = slices.ContainsFunc(m.Island[m.Start[i]:m.Start[i+1]], func(j int) bool { return j != largest })
	}
	perMW := map[int]float64{}
	for k := range a.offers {
		o := &a.offers[k]
		if !parted[o.input] && o.link == nil {
			continue
		}
		clear(perMW)
		a.addSupplies(perMW, o)
		for j, mw := range perMW {
			if o.inPlant || k >= a.bids() {
				a.islands[j] = nil
			}
			if x := a.islands[j]; x != nil && mw != 0 {
				x.offers = append(x.offers, islandOffer{o, mw, len(perMW) > 1})
			}
		}
	}
}

// addSupplies adds up an offer's shift factors, by island.
func (a *auction) addSupplies(perMW map[int]float64, o *offer) {
	add := func(bus int, factor float64) {
		if factor != 0 {
			perMW[a.problem.Island[bus]] += factor
		}
	}
	if o.link != nil {
		for k, bus := range o.link.At {
			add(bus, o.link.ShiftFactors[k])
		}
		return
	}
	factors, first := o.atBoundary(a.problem)
	for k, factor := range factors {
		add(first+k, factor)
	}
}

// clearsApart reports whether row j is the balance of one of the auction's islands.
func (a *auction) clearsApart(j int) bool { return j < len(a.islands) && a.islands[j] != nil }

// levelIslands follows a survey. It balances each island that is not in the factor, and reports whether any was out.
func (a *auction) levelIslands() bool {
	m, toleranceMW := a.problem, min(a.admitMW, check.ExactMW/20)
	var out, joining []int
	for j, x := range a.islands {
		switch {
		case x == nil || a.isActive[j] || !(m.BreachMW(a.point, j) > toleranceMW):
		case x.levels < levelsEach:
			out = append(out, j)
		case a.hasInnerPrice(j): // admit would take it for one at its ceiling
			joining = append(joining, j)
		}
	}
	if len(out) > 0 {
		a.wakeAll()
		joining = append(joining, a.levelEach(out)...)
		m.Reprice(a.point)
	}
	joining = joining[:max(0, min(len(joining), islandsPerAdmission, model.MaxWorkingSet-len(a.active)))]
	sides := make([]float64, len(joining))
	for k, j := range joining {
		sides[k] = math.Copysign(1, a.point.Multipliers[j])
	}
	a.activate(joining, sides)
	return len(out)+len(joining) > 0
}

// levelEach searches for the prices of some islands, and returns those that must join the factor.
func (a *auction) levelEach(islands []int) (joining []int) {
	m := a.problem
	for _, j := range islands {
		x := a.islands[j]
		x.levels++
		// The survey has what was taken then, and an earlier island may since have moved an offer that both share.
		restMW := m.FlowMW(a.point, j)
		for _, o := range x.offers {
			restMW -= o.perMW * a.point.TakenMW[o.index]
		}
		for range 2 { // the first move can be so long that its rounding is much of a flat offer's span
			a.level(j, restMW)
		}
		if a.hasInnerPrice(j) && slices.ContainsFunc(x.offers, a.couples) {
			joining = append(joining, j)
		}
	}
	return joining
}

// hasInnerPrice reports whether the multiplier of a balance is neither zero nor at its ceiling.
func (a *auction) hasInnerPrice(j int) bool {
	size := math.Abs(a.point.Multipliers[j])
	return size != 0 && size < a.problem.Rows[j].Ceiling
}

// couples reports whether an offer is marginal, and moves another island or an active row.
func (a *auction) couples(o islandOffer) bool {
	if !o.inside() || o.shared {
		return o.inside()
	}
	mw := make([]float64, len(a.active))
	effects(mw, a.problem, o.offer, a.active)
	a.problem.Work += int64(len(mw) * (10 + a.meanFactors/4))
	return !dense.Within(0, mw...)
}

// level moves the price of an island to where it balances. restMW is its surplus while nothing is taken of its offers.
func (a *auction) level(j int, restMW float64) {
	x, r, multiplier := a.islands[j], &a.problem.Rows[j], a.point.Multiplier(j)
	surplusMW := func(rise float64) float64 {
		mw := restMW
		for _, o := range x.offers {
			mw += o.perMW * o.takenAt(o.lift+o.perMW*rise)
		}
		a.problem.Work += int64(glanceWork * len(x.offers))
		return mw
	}
	// The price is minus the multiplier, so a rise of this much takes that to zero.
	toZero, rise, stop := multiplier.Coarse, multiplier.Coarse, 0.0
	if mw := surplusMW(toZero); mw > r.HighMW {
		rise, stop = x.riseTo(r.HighMW, toZero-r.Ceiling, toZero, surplusMW), r.Ceiling
	} else if mw < r.LowMW {
		rise, stop = x.riseTo(r.LowMW, toZero, toZero+r.Ceiling, surplusMW), -r.Ceiling
	}
	after := multiplier.Minus(sparse.Wide{Coarse: rise})
	if rise == toZero-stop {
		after = sparse.Wide{Coarse: stop}
	}
	a.point.SetMultiplier(j, after)
	for _, o := range x.offers {
		o.lift += o.perMW * rise
	}
}

// riseTo returns the rise of price, from low to high, at which the island's surplus is nearest to a target.
// The surplus never falls as the price rises, and is straight between the rises at which an offer meets an end.
func (x *island) riseTo(targetMW, low, high float64, surplusMW func(rise float64) float64) float64 {
	bends := []float64{low, high}
	for _, o := range x.offers {
		for _, endMW := range [2]float64{o.lowMW, o.highMW} {
			if at := (endMW/o.slope - o.lift) / o.perMW; at > low && at < high {
				bends = append(bends, at)
			}
		}
	}
	slices.Sort(bends)
	above := sort.Search(len(bends), func(k int) bool { return surplusMW(bends[k]) >= targetMW })
	if above == 0 || above == len(bends) {
		return bends[max(above-1, 0)]
	}
	low, high = bends[above-1], bends[above]
	lowMW, highMW := surplusMW(low), surplusMW(high)
	return low + (high-low)*(targetMW-lowMW)/(highMW-lowMW)
}
