package interior

import (
	"math"

	"tieline.dev/tieline/internal/power/model"
)

// Amounts are published to the watt. If each went to its nearest watt, hundreds of equal ones, such as a wind farm's
// or a shared shortage's, would all err the same way, and a series capacitor could make kilowatts of that on a full line.
// So some go to the watt on their other side instead. None is then a whole watt from its exact amount.
const (
	// mostOwedWatts bounds the sum of the errors at all the buses that have been passed.
	mostOwedWatts = 1
	// An amount that is nearer than nearWatts to a whole watt goes to that watt, unless no other at its bus can make up the error.
	nearWatts = 0.01
	// One that is within noiseWatts, or within noiseShare of itself, is whole but for the arithmetic. It is never moved, so a unit that is off stays off.
	noiseWatts, noiseShare = 1e-6, 1e-15
)

// Round turns the sources' amounts into those that are published, and returns what that adds at each bus.
//
// The errors at one bus add up to half a watt at most, or to under a watt and a half where that makes up for the buses before it. The buses are taken
// along the lines, depth first. So those that lie behind a few lines come in a few runs, and each run's errors cancel. Every processor gets the same bits.
func (n *Network) Round(units []Unit, amounts map[Source]float64) (roundingMW []float64) {
	sourcesAt := make([][]Source, len(n.Buses))
	for _, pieces := range BySource(units) {
		sourcesAt[pieces[0].BusIndex] = append(sourcesAt[pieces[0].BusIndex], pieces[0].Source)
	}
	roundingMW, owedWatts := make([]float64, len(n.Buses)), 0.0
	for _, bus := range n.depthFirst() {
		busWatts := 0.0
		for _, s := range sourcesAt[bus] {
			busWatts += errorWatts(amounts[s])
		}
		excessWatts := math.Round(busWatts)
		if leftWatts := owedWatts + busWatts - excessWatts; math.Abs(leftWatts) > mostOwedWatts {
			excessWatts += math.Copysign(1, leftWatts)
		}
		away := make([]bool, len(sourcesAt[bus])) // whether each goes to the farther watt
		for _, leastWatts := range []float64{nearWatts, noiseWatts} {
			for i, s := range sourcesAt[bus] {
				watts := errorWatts(amounts[s])
				if !away[i] && watts*excessWatts > 0 && math.Abs(watts) > max(leastWatts, noiseShare*model.StepsPerUnit*math.Abs(amounts[s])) {
					away[i], excessWatts = true, excessWatts-math.Copysign(1, watts)
				}
			}
		}
		for i, s := range sourcesAt[bus] {
			exactMW := amounts[s]
			amounts[s] = model.Rounded(exactMW, model.StepsPerUnit)
			if away[i] {
				amounts[s] = model.Rounded(amounts[s]-math.Copysign(model.LastDecimal, errorWatts(exactMW)), model.StepsPerUnit)
			}
			roundingMW[bus] += amounts[s] - exactMW
		}
		owedWatts += float64(roundingMW[bus] * model.StepsPerUnit)
	}
	return roundingMW
}

// errorWatts is what an amount gains by going to its nearest watt.
func errorWatts(mw float64) float64 {
	return float64((model.Rounded(mw, model.StepsPerUnit) - mw) * model.StepsPerUnit)
}

// depthFirst lists the buses in the order in which a depth-first search of the lines finds them.
func (n *Network) depthFirst() (order []int) {
	neighbours, seen := make([][]int, len(n.Buses)), make([]bool, len(n.Buses))
	for _, e := range n.edges {
		neighbours[e.From], neighbours[e.To] = append(neighbours[e.From], e.To), append(neighbours[e.To], e.From)
	}
	var visit func(bus int)
	visit = func(bus int) {
		if seen[bus] {
			return
		}
		seen[bus], order = true, append(order, bus)
		for _, next := range neighbours[bus] {
			visit(next)
		}
	}
	for bus := range n.Buses {
		visit(bus)
	}
	return order
}
