package synth

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/parallel"
)

// outageWork bounds the contingencies that are solved, times the buses. It covers them all up to
// about 12,000 buses. In a larger grid the lightest are left out, and every rating has room for them.
const outageWork = 2e8

// A stress sums up what a branch carries after the loss of the worst other.
type stress struct {
	proRataMW    float64 // the most, under the pro rata dispatch
	meritMW      float64 // the most, under the merit order
	leastWorstMW float64 // what some outage always brings it to, under the merit order
}

func (s stress) pushMW() float64 { return s.leastWorstMW - s.proRataMW }

// rateForOutages is to emergency ratings what rateLines is to normal ones. The pro rata dispatch
// survives every outage, and the merit order overloads some tens of branches.
func (b *builder) rateForOutages() error {
	stresses, err := b.measureStress()
	if err != nil {
		return err
	}
	var pushed []int
	for i, s := range stresses {
		row := &b.Branches[i]
		row.EmergencyMW = math.Ceil(max(1.15*row.LimitMW, max(s.proRataMW, s.meritMW)*b.between(1.2, 1.8)))
		if s.leastWorstMW-max(s.proRataMW, row.LimitMW) > 5 {
			pushed = append(pushed, i)
		}
	}
	for _, i := range b.pick(pushed, min(8+len(b.Buses)/40, 120), func(i int) float64 { return stresses[i].pushMW() }) {
		row, s := &b.Branches[i], stresses[i]
		leastMW := max(s.proRataMW, row.LimitMW)
		row.EmergencyMW = math.Ceil(leastMW + (s.leastWorstMW-leastMW)*b.between(0.1, 0.5))
	}
	return nil
}

func (b *builder) measureStress() ([]stress, error) {
	flow, err := newPowerFlow(&b.Case)
	if err != nil {
		return nil, err
	}
	outages := make([]int, len(b.Branches))
	for k := range outages {
		outages[k] = k
	}
	slices.SortStableFunc(outages, func(k, l int) int { return cmp.Compare(b.usages[l].mostMW(), b.usages[k].mostMW()) })
	unsolvedMW := 0.0 // no outage moves more than its own flow onto another branch
	if solved := outageWork / len(b.Buses); solved < len(outages) {
		outages, unsolvedMW = outages[:solved], b.usages[outages[solved]].mostMW()
	}
	workers := parallel.Workers(len(outages)) // each finds maxima, so their number changes nothing
	shares := make([][]stress, workers)
	parallel.Run(workers, func(worker int) {
		stresses, factors := make([]stress, len(b.Branches)), make([]float64, len(b.Branches))
		for n := worker; n < len(outages); n += workers {
			if k := outages[n]; flow.outageFactors(k, len(b.Buses), factors) {
				for m, factor := range factors {
					stresses[m].note(b.usages[m], b.usages[k], factor)
				}
			}
		}
		shares[worker] = stresses
	})
	stresses := make([]stress, len(b.Branches))
	for m, u := range b.usages {
		s := stress{proRataMW: u.proRata.mostMW() + unsolvedMW, meritMW: u.merit.mostMW() + unsolvedMW}
		for _, share := range shares {
			s = stress{max(s.proRataMW, share[m].proRataMW), max(s.meritMW, share[m].meritMW), max(s.leastWorstMW, share[m].leastWorstMW)}
		}
		stresses[m] = s
	}
	return stresses, nil
}

// note takes in an outage that moves a share of the lost branch's flow onto this one.
func (s *stress) note(own, lost usage, factor float64) {
	if math.Abs(factor) < 1e-4 { // most are, and the margins cover them
		return
	}
	merit := own.merit.plus(lost.merit, factor)
	s.proRataMW = max(s.proRataMW, own.proRata.plus(lost.proRata, factor).mostMW())
	s.meritMW, s.leastWorstMW = max(s.meritMW, merit.mostMW()), max(s.leastWorstMW, merit.leastMW())
}

// outageFactors sets each branch's share of what branch k carried before its loss: its LODF. It
// returns false if that loss would split the grid.
func (f *powerFlow) outageFactors(k, buses int, factors []float64) bool {
	x := make([]float64, buses)
	x[f.branches[k].From-1], x[f.branches[k].To-1] = 1, -1
	f.factor.Solve(x, nil)
	for m := range f.branches {
		b := &f.branches[m]
		factors[m] = b.MWPerRad * (x[b.From-1] - x[b.To-1])
	}
	round := 1 - factors[k]
	if math.Abs(round) < 1e-8 {
		return false
	}
	for m := range factors {
		factors[m] /= round
	}
	factors[k] = 0
	return true
}
