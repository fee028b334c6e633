package coordinator

import (
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
)

// CheckInfeasible reports whether a proof, which may be hostile, holds for the
// inputs, and states its cause truly.
func (s *Solver) CheckInfeasible(in []model.Input, proof *model.Infeasible) bool {
	m, err := s.market(in)
	if err != nil || proof == nil || s.addWeighedPairs(m, proof.Weights) != nil {
		return false
	}
	return find(m, proof.Weights, 10*check.EchoError).Proves(proof) && !s.cutsMayServe(in)
}

// cutsMayServe reports whether some inputs that have no dispatch might have one with their stand-ins cut.
func (s *Solver) cutsMayServe(in []model.Input) bool {
	if !slices.ContainsFunc(in, model.Input.GivesWay) {
		return false
	}
	s.allow(s.TimeLeft)
	m, err := s.market(in)
	return err != nil || !m.Disclosed() || s.solveCut(m) != nil || m.Meter.Exhausted()
}

// find is farkas for any market. One whose regions have disclosed their data has no support in its
// reports, so their copies give that.
func find(m *market.Problem, weights []model.Weight, tolerance float64) check.Finding {
	if m.Disclosed() {
		m = probe(m, weights)
	}
	if m == nil {
		return check.Finding{}
	}
	return check.Farkas(m, weights, tolerance)
}

// probe returns the market in which the copies monitor the lines that have
// weights, and report their support at the prices that those imply. It is nil if
// the weights do not fit the disclosures.
func probe(m *market.Problem, weights []model.Weight) *market.Problem {
	weighed := weighedLines(m, weights)
	c, err := openCopies(m)
	if err != nil || c.each(func(i int, in *model.Input) error {
		in.Report = c.regions[i].Reopen(weighed[in.Region])
		in.Report.Slopes = nil // which a proof has no use for, and which would keep the requirements out of the market
		return region.ValidateReport(in.Report, in.Equivalent)
	}) != nil {
		return nil
	}
	probed, err := market.New(c.in, m.Penalties)
	if err != nil || probed.Factorise() != nil {
		return nil
	}
	probed.AddSums(m.Pairs)
	p := check.Weigh(probed, weights)
	if p == nil {
		return nil
	}
	net, pricing := probed.Net(p.Multipliers), probed.Pricing(p)
	for i, r := range c.regions {
		if r != nil {
			c.in[i].Report.Support, c.in[i].Report.Exports = r.SupportAt(probed.Buses(p.Prices, i), probed.Lines(net, i), pricing[i])
		}
	}
	return probed
}

// weighedLines lists, by region, the lines that some weights bear on. Every report monitors those of interfaces.
func weighedLines(m *market.Problem, weights []model.Weight) map[int][]int {
	lines, weighed := map[int][]int{}, map[market.RowKey]bool{}
	for _, w := range weights {
		lines[w.Region], weighed[market.KeyOfWeight(w)] = append(lines[w.Region], w.Branch), true
	}
	for i := range m.Pairs {
		if s := &m.Pairs[i]; weighed[market.KeyOfSum(s)] {
			for _, p := range s.Parts {
				lines[p.Region] = append(lines[p.Region], p.Branch)
			}
		}
	}
	return lines
}

// addWeighedPairs gives a market the pairs that a proof of infeasibility weighs. The proof has only their names,
// and the witness works out the rest from the signed sheets, or from the disclosures.
func (s *Solver) addWeighedPairs(m *market.Problem, weights []model.Weight) error {
	var names []contingency.Name
	for _, w := range weights {
		if w.Kind == model.PairSum {
			names = append(names, model.PairName(w.Branch, w.Case))
		}
	}
	if len(names) == 0 || !s.Contingencies.On() {
		return nil
	}
	surveyor, surveyed := s, m
	if m.Disclosed() {
		c, err := openCopiesUnder(m, s.Contingencies)
		if err != nil {
			return err
		}
		for i, r := range c.regions {
			if r != nil {
				c.in[i].Report.Note = r.NoteOf(names)
			}
		}
		surveyor = c.solver
		surveyed, err = surveyor.market(c.in)
		if err != nil {
			return err
		}
	}
	if _, err := surveyor.survey(surveyed); err != nil {
		return err
	}
	var sums []model.Sum
	for _, p := range surveyor.screener.Describe(names) {
		sums = append(sums, model.SumOfPair(p, m.ContingencyPriceCap))
	}
	m.AddSums(sums)
	return nil
}
