package admm

import "slices"

// closingEnergy is the mean energy below which a round may be the last. Above it
// the next round hardly ever settles every region, so results would be sent in vain.
const closingEnergy = 1e-6

// echo returns the median of a value that reports echo, or 0 if there are
// none. That is the previous update's value, whatever a few late or hostile
// regions say.
func (m *market) echo(value func(*Report) float64) float64 {
	var echoes []float64
	for _, in := range m.in {
		if in.Report != nil {
			echoes = append(echoes, value(in.Report))
		}
	}
	if len(echoes) == 0 {
		return 0
	}
	slices.Sort(echoes)
	return echoes[len(echoes)/2]
}

// anyReport reports whether something is true of a region that is present.
func (m *market) anyReport(is func(*Report) bool) bool {
	return slices.ContainsFunc(m.in, func(in Input) bool { return in.Report != nil && is(in.Report) })
}

// signals derives what all slices share. Apart from ErrorMW, they come from
// sums, quotients and comparisons alone, which every processor rounds alike, so
// a witness can insist on the exact values.
func (m *market) signals(p *point, mismatchMW []float64) Signals {
	s := Signals{ErrorMW: m.errorMW(p, mismatchMW), Peak: largest(p.multipliers), SlackMW: m.slackMW, LineCap: m.LinePriceCap,
		Step: m.step()}
	s.Eps = max(m.echo(func(r *Report) float64 { return r.Eps }), leastEps)
	energy, movable, answered := 0.0, 0, false
	for _, in := range m.in {
		if in.Report != nil && in.Report.Residuals != nil && in.Report.Bids == nil {
			// A region can hold up the closing only by being seen not to settle.
			if movable, answered = movable+in.Report.Movable, true; !in.Report.Settled() {
				energy += in.Report.Residuals.Energy
			}
		}
	}
	if answered {
		energy /= float64(max(1, movable))
		s.Eps = min(max(energy, s.Eps/epsStep, leastEps), maxMoney)
		s.Closing = energy <= closingEnergy
	}
	if m.anyReport(hasBids) {
		s.Closing = (s.Closing || !m.anyReport(func(r *Report) bool { return r.Bids == nil })) && !m.blockTaken(p) && !m.leavesAChoice(p)
	}
	return s
}

// leavesAChoice reports whether a point has so high a price that a leader could choose among equal offers. What a
// witness allows for rounding grows with the pool's highest price, which any region can raise in a corner of its own.
// Such an interval ends in the central solve, which witnesses repeat.
func (m *market) leavesAChoice(p *point) bool {
	return !m.central && largest(p.prices, p.multipliers) >= probePrice
}

// blockTaken reports whether the point takes any of a block. Some held generator then
// wants to move.
func (m *market) blockTaken(p *point) bool {
	for i := range m.in {
		if bids := m.in[i].bids(); bids != nil && !within(0, m.taken(p.takenMW, i)[len(bids.Offers):]...) {
			return true
		}
	}
	return false
}
