package admm

import "slices"

// closingEnergy is the mean energy below which a round may be the last.
var closingEnergy = 1e-3

// signals derives what all slices share. Eps and Closing come from the reports
// by sums, quotients and comparisons alone, which every processor rounds alike,
// so a witness can insist on the exact values.
func (m *market) signals(p *point, mismatchMW []float64) Signals {
	s := Signals{ErrorMW: m.errorMW(p, mismatchMW), Probe: largest(p.multipliers) >= probePrice, Relaxed: m.relaxed}
	var echoes []float64
	energy, movable, answered := 0.0, 0, 0
	for _, in := range m.in {
		if in.StandIn != nil {
			continue
		}
		echoes = append(echoes, in.Report.Eps)
		if x := in.Report.Residuals; x != nil {
			energy, movable, answered = energy+x.Energy, movable+in.Report.Movable, answered+1
		}
	}
	if len(echoes) == 0 {
		s.Eps = coldEps
		return s
	}
	// The median is the previous update's Eps, whatever a few late or hostile
	// regions echo, so a new leader needs no memory of it.
	slices.Sort(echoes)
	s.Eps = echoes[len(echoes)/2]
	if answered > 0 {
		energy /= float64(max(1, movable))
		s.Eps = min(max(energy, s.Eps/epsStep, leastEps), maxMoney)
		s.Closing = energy <= closingEnergy
	}
	return s
}
