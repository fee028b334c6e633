package gridtest

import (
	"fmt"
	"maps"
	"math"
)

const mostPlainFactor = 10

// magnified returns the size of each flooded branch's factor, if that is not plain. rest is the network that the loss leaves.
func (s Security) magnified(k loss, rest *network) map[int]float64 {
	sizes := map[int]float64{}
	for i := 0; len(s.Flooded) > 0 && i < len(k.opened); i++ {
		for b, factor := range rest.factors(k.opened[i]) {
			if id := rest.branches[b].ID; s.Flooded[id] && s.RatesMW[id] > 0 && math.Abs(factor) > mostPlainFactor {
				sizes[id] = max(sizes[id], math.Abs(factor))
			}
		}
	}
	return sizes
}

// floods judges the overloads that have no price.
type floods struct {
	Security
	listedMW map[int]float64 // by branch
	unfound  map[[2]int]float64
}

func (s Security) floods() floods {
	f := floods{s, maps.Clone(s.OverMW), maps.Clone(s.UnpricedMW)}
	for pair, mw := range s.UnpricedMW {
		f.listedMW[pair[0]] = max(f.listedMW[pair[0]], mw)
	}
	return f
}

func (f floods) check(branch, outage int, factor, flowMW float64) error {
	const mostListedMW = 9e8
	pair, overMW := [2]int{branch, outage}, min(math.Abs(flowMW)-f.RatesMW[branch], mostListedMW)
	toleranceMW := ToleranceMW * max(1, factor/mostFactor)
	mw, listed := f.unfound[pair]
	delete(f.unfound, pair)
	if exceeds(overMW-f.listedMW[branch], toleranceMW) || listed && exceeds(math.Abs(mw-overMW), toleranceMW) {
		return fmt.Errorf("branch %d would be %g MW over after the loss of %d, and %g are listed", branch, overMW, outage, f.listedMW[branch])
	}
	return nil
}

func (f floods) allFound() error {
	if len(f.unfound) > 0 {
		return fmt.Errorf("%d overloads that have no price are not of magnified pairs on flooded branches", len(f.unfound))
	}
	return nil
}
