package coordinator

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/solver/clearing"
)

// Where two limits fill together, their relaxations say which is priced: see model/relaxation.go. Now and then those are closer
// than a witness can measure a flow. That is a close call, in which a leader could price either limit, or both, or leave one out of
// its round. So the answers to a round that may be the last are searched for one, among all the pool's limits. If there is one,
// the interval ends in the central solve, which witnesses repeat.
//
// All replicas measure the same signed figures, and differ only by their own rounding. A witness refuses a dispatch only well
// within the leader's margin, and grants a request well beyond it. Neither verdict is ever a proof.
const (
	refusedCallMW = 2e-9 // five times the most that a witness ever lets a flow be out by
	avoidedCallMW = 2.4e-9
	grantedCallMW = 2.8e-9 // which is well within contingency.CloseMW
)

// endsInCloseCall reports whether a market's inputs are answers that would end the interval, but for a close call.
func (s *Solver) endsInCloseCall(m *market.Problem, marginMW float64) bool {
	u := closedOn(m)
	if u == nil || u.Slices[0].Disclose || m.Early() {
		return false
	}
	m, err := s.market(m.In) // closeCall adds to it
	if err != nil {
		return false
	}
	var screened []contingency.Finding
	if s.screens(m.In) {
		views, err := s.survey(m)
		if err != nil {
			return false
		}
		screened = s.flowAt(u, views).Screen()
	}
	return s.closeCall(m, u, s.closePairs(m, screened, marginMW), marginMW)
}

// A closePair is one that a close call might be about.
type closePair struct {
	contingency.Pair
	full bool // to within the margin
}

// closePairs takes what a screening has just found. It adds the pairs of the regions' notes, whose lines they monitor.
func (s *Solver) closePairs(m *market.Problem, screened []contingency.Finding, marginMW float64) (pairs []closePair) {
	if !s.screens(m.In) {
		return nil
	}
	var full []contingency.Name
	for _, found := range screened {
		if math.Abs(found.BreachMW) <= marginMW {
			full = append(full, found.Name)
		}
	}
	slices.SortFunc(full, contingency.Name.Compare)
	for _, pair := range s.screener.Describe(full) {
		_, isFull := slices.BinarySearchFunc(full, pair.Name, contingency.Name.Compare)
		pairs = append(pairs, closePair{pair, isFull})
	}
	return pairs
}

// closeCall takes the market of the answers to an update, as closedOn gives it. It reports
// whether a limit that has no price is within a margin of being full, or those that have one depend on one another.
// What it finds does not depend on the pairs that any replica holds.
func (s *Solver) closeCall(m *market.Problem, u *model.Update, pairs []closePair, marginMW float64) bool {
	if s.advisory || m.Factorise() != nil {
		return false
	}
	sums, priced := pricedLimits(u)
	if slices.ContainsFunc(sums, needsWholeGrid) {
		return true
	}
	var unpriced []fullLimit
	for _, pair := range pairs {
		if pair.full && !priced[limitName(pair.Pair)] {
			unpriced = append(unpriced, fullSum(m, new(model.SumOfPair(pair.Pair, 0)), 0))
		} else if !priced[limitName(pair.Pair)] {
			sums = append(sums, model.SumOfPair(pair.Pair, m.ContingencyPriceCap))
		}
	}
	m = m.Copy()
	m.AddSums(sums)
	p := answeredPoint(m, u)
	var rows []int
	var twins pricedTwins
	for j := range m.Rows {
		r, mw := &m.Rows[j], m.FlowMW(p, j)
		if m.IsRoom(j) { // no price rests on which of a plant's own limits holds it, but a full one ties its units together
			if mw >= r.HighMW-marginMW {
				rows = append(rows, j)
			}
		} else if p.Multipliers[j] != 0 {
			rows, twins = append(rows, j), append(twins, fullRow(m, p, j))
		} else if mw <= r.LowMW+marginMW || mw >= r.HighMW-marginMW {
			unpriced = append(unpriced, fullRow(m, p, j))
		}
	}
	if slices.ContainsFunc(unpriced, func(l fullLimit) bool { return !twins.leaveRoom(l) }) {
		return true
	}
	rows = slices.DeleteFunc(rows, func(j int) bool {
		return m.OverloadMW(p, j) <= marginMW && twins.overload(fullRow(m, p, j))
	})
	defer s.factors.Trim(len(m.Island))
	return !clearing.Independent(m, p, rows, s.factors, marginMW)
}

// needsWholeGrid reports whether a sum has a factor for which only the central solve has the digits. Its price counts as a close call.
func needsWholeGrid(s model.Sum) bool {
	p, isPair := s.Pair()
	return isPair && p.NeedsWholeGrid()
}

// limitName is one name for all the outages that share a relaxation because they hardly move a line. No price depends on which is named.
func limitName(p contingency.Pair) contingency.Name {
	if math.Abs(p.Factor) <= contingency.FaintFactor {
		p.Outage = 0
	}
	return p.Name
}

// pricedLimits returns the sums of an update's priced pairs, one for each limitName, and those names.
func pricedLimits(u *model.Update) (sums []model.Sum, names map[contingency.Name]bool) {
	names = map[contingency.Name]bool{}
	for i := range u.Slices {
		for _, s := range u.Slices[i].Sums {
			if p, ok := s.Pair(); ok && !names[limitName(p)] {
				sums, names[limitName(p)] = append(sums, s.Sum), true
			}
		}
	}
	return sums, names
}

// answeredPoint restates an update as a point in the market of its answers. Each of those repeats the offers and the
// lines of the report before it, and adds to them. A round that may be the last takes nothing of the aggregates, which follow the offers.
func answeredPoint(m *market.Problem, u *model.Update) *market.Point {
	p, priced := m.NewPoint(), map[market.RowKey]model.PricedSum{}
	for i, s := range u.Slices {
		copy(m.Buses(p.Prices, i), s.Prices)
		copy(m.Buses(p.Angles, i), s.Angles)
		copy(m.Buses(p.FineAngles, i), s.FineAngles)
		copy(m.Taken(p.TakenMW, i), s.TakenMW)
		for _, sum := range s.Sums {
			priced[market.KeyOfSum(&sum.Sum)] = sum
		}
	}
	for j, r := range m.Rows {
		if j < len(m.Roots) {
			p.Multipliers[j] = -p.Prices[m.Roots[j]]
		} else if r.Sum == nil {
			p.Multipliers[j] = u.Slices[r.Input].Rating(r.Key.Branch).SignedShadow()
		} else if sum, ok := priced[r.Key]; ok {
			p.Multipliers[j] = sum.Shadow
			if r.Sum.Overload >= 0 {
				m.OverMW(p.TakenMW)[r.Sum.Overload] = sum.OverMW
			}
		}
	}
	m.ReadLinks(u, p, nil)
	m.ReadLosses(u, p, nil)
	m.Supply(p)
	return p
}
