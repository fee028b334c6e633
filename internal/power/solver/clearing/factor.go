package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// This file keeps an auction's factor in step with its active rows and marginal offers.

// keep hands over the factor. The auction is of no use afterwards.
func (a *auction) keep() *keptFactor {
	kept := &keptFactor{factor: a.factor}
	for _, r := range a.active {
		kept.rows = append(kept.rows, a.problem.Rows[r.index].Key)
	}
	for _, o := range a.offers {
		if o.marginal {
			kept.marginal = append(kept.marginal, offer{slope: o.slope, column: o.column})
		}
	}
	return kept
}

// begin activates the rows that a warm start brings, and gives them a factor.
func (a *auction) begin(rows []int, kept *keptFactor) {
	index := map[market.RowKey]int{}
	if kept != nil {
		for i, key := range kept.rows {
			index[key] = i + 1
		}
	}
	at := func(j int) int { return index[a.problem.Rows[j].Key] }
	reuse := kept != nil && len(rows) == len(kept.rows) && !slices.ContainsFunc(rows, func(j int) bool { return at(j) == 0 })
	if reuse {
		slices.SortFunc(rows, func(i, j int) int { return at(i) - at(j) })
	}
	a.addRows(rows)
	if marginal := a.findMarginal(a.all); reuse {
		a.adopt(kept, marginal)
	} else {
		a.factorOf(marginal)
	}
}

func (a *auction) addRows(rows []int) {
	for i, factors := range a.factors.lessKeys(a.problem, rows, a.keys) {
		a.addRow(rows[i], math.Copysign(1, a.point.Multipliers[rows[i]]), factors)
	}
}

// adopt takes over a kept factor for the same rows. Offers have no names, so they are
// recognised by what they add to the matrix. Nothing else about them matters here.
func (a *auction) adopt(kept *keptFactor, marginal []*offer) {
	type likeness struct{ slope, length float64 }
	like := func(o *offer) likeness { return likeness{o.slope, dense.Dot(o.column, o.column)} }
	unmatched := map[likeness][]*offer{}
	for k := range kept.marginal {
		o := &kept.marginal[k]
		o.marginal, unmatched[like(o)] = true, append(unmatched[like(o)], o)
	}
	var joining, leaving []*offer
	for _, o := range marginal {
		if list := unmatched[like(o)]; len(list) > 0 && slices.Equal(list[0].column, o.column) {
			list[0].marginal, unmatched[like(o)] = false, list[1:]
		} else {
			joining = append(joining, o)
		}
	}
	for k := range kept.marginal {
		if o := &kept.marginal[k]; o.marginal {
			leaving = append(leaving, o)
		}
	}
	a.factor = kept.factor
	if a.tooMany(len(joining)+len(leaving), len(marginal)) || !a.exchange(joining, leaving) {
		a.factorOf(marginal)
	}
}

func (a *auction) addRow(j int, side float64, factors []float64) *activeRow {
	r := &a.problem.Rows[j]
	a.isActive[j], a.last, a.hint = true, nil, nil
	g, key := groupOf(a.problem, j), noKey
	if g >= 0 {
		key = a.keys[g]
	}
	a.active = append(a.active, activeRow{dualRow{lowMW: r.LowMW, highMW: r.HighMW, ceiling: r.Ceiling,
		flowMW: a.problem.FlowMW(a.point, j), multiplier: a.point.Multipliers[j], side: side}, j, g, key, factors})
	return &a.active[len(a.active)-1]
}

// effect is what one MW of an offer adds to a row's flow.
func effect(m *market.Problem, o *offer, r *activeRow) float64 {
	if o.link != nil {
		return o.link.Earns(r.factors)
	}
	if o.input < 0 {
		if s := m.Rows[r.index].Sum; s != nil && s.Overload == -1-o.input {
			return -1
		}
		return 0
	}
	first, end, v := m.FirstLine[o.input], m.FirstLine[o.input+1], o.shiftFactors
	sum := 0.0
	if buses := len(v) - (end - first); buses > 0 {
		sum = dense.Dot(v[:buses], r.factors[m.Start[o.input+1]-buses:])
	}
	if r.key != noKey {
		sum -= localEffect(m, r.key, first, end, v)
	}
	return sum + localEffect(m, r.index, first, end, v)
}

// localEffect is the part that does not pass through the boundary of a region, whose lines have the rows from first to end.
func localEffect(m *market.Problem, row, first, end int, v []float64) (sum float64) {
	if at := len(v) - (end - row); row >= first && row < end && at >= 0 {
		return v[at]
	}
	if s := m.Rows[row].Sum; s != nil {
		for k, j := range s.Rows {
			if at := len(v) - (end - j); j >= first && j < end && at >= 0 {
				sum += s.Parts[k].Weight * v[at]
			}
		}
	}
	return sum
}

// enlist gives offers the columns that they keep for as long as they are listed.
func (a *auction) enlist(offers []*offer) {
	const run = 16 // neighbours read the same shift factors
	dense.InParallel((len(offers)+run-1)/run, func(k int) {
		for _, o := range offers[run*k : min(run*k+run, len(offers))] {
			a.fillColumn(o)
		}
	})
	for _, o := range offers {
		o.listed = true
		a.problem.Work += int64(len(a.active) * (10 + len(o.shiftFactors)/4))
	}
	a.listed = append(a.listed, offers...)
}

func (a *auction) fillColumn(o *offer) {
	o.column = slices.Grow(o.column[:0], len(a.active)+rowsPerPass)
	for i := range a.active {
		o.column = append(o.column, effect(a.problem, o, &a.active[i]))
	}
}

// refactor computes the factor from nothing.
func (a *auction) refactor() { a.factorOf(a.findMarginal(a.listed)) }

// findMarginal lists the offers that are marginal now, and works out their columns.
func (a *auction) findMarginal(among []*offer) (marginal []*offer) {
	var joining []*offer
	for _, o := range among {
		if o.inside() && !o.listed {
			joining = append(joining, o)
		}
		o.marginal = o.inside()
		if o.marginal {
			marginal = append(marginal, o)
		}
	}
	a.enlist(joining)
	return marginal
}

func (a *auction) factorOf(marginal []*offer) {
	scaled := make([]scaledFactors, len(a.active))
	dense.InParallel(len(scaled), func(i int) {
		values := make([]float64, len(marginal))
		for k, o := range marginal {
			values[k] = math.Sqrt(o.slope) * o.column[i]
		}
		scaled[i] = newScaledFactors(values)
	})
	response := extendResponse(nil, scaled)
	a.problem.Work += int64(len(scaled)) * int64(len(scaled)) * int64(len(marginal)+len(scaled)) / 6
	a.factor = a.factor[:0]
	for len(a.factor) < len(response) && a.damping < model.MaxMoney {
		if !a.grow(slices.Clone(response[len(a.factor)][:len(a.factor)+1])) {
			a.factor, a.damping = a.factor[:0], 10*a.damping
		}
	}
}

// grow appends a row of the response to the factor. With damping no squared pivot can be
// smaller than that. If one is, rounding has overtaken the damping, and grow returns false.
func (a *auction) grow(row []float64) bool {
	last := len(row) - 1
	damping := max(a.damping, dampingShare*row[last])
	row[last] += damping
	a.factor = a.factor.grow(row, damping/4)
	return row[last]*row[last] > damping/2
}

func (a *auction) activate(j int, side float64, factors []float64) {
	r := a.addRow(j, side, factors)
	row := make([]float64, len(a.active))
	dense.InRuns(len(a.listed), 2*offerNs, func(from, to int) {
		for _, o := range a.listed[from:to] {
			o.column = append(o.column, effect(a.problem, o, r))
		}
	})
	for _, o := range a.listed {
		if !o.marginal {
			continue
		}
		if mw := o.column[len(row)-1]; mw != 0 {
			dense.AddScaled(row, o.slope*mw, o.column)
			a.problem.Work += int64(len(row))
		}
	}
	if !a.grow(row) {
		a.refactor()
	}
	a.problem.Work += int64(len(row)*len(row) + len(a.problem.Island) + 20*len(a.listed))
}

func (a *auction) deactivate(i int) {
	a.isActive[a.active[i].index], a.last, a.hint = false, nil, nil
	a.active, a.factor = slices.Delete(a.active, i, i+1), a.factor.shrink(i)
	dense.InRuns(len(a.listed), 2*offerNs, func(from, to int) {
		for _, o := range a.listed[from:to] {
			o.column = slices.Delete(o.column, i, i+1)
		}
	})
	a.problem.Work += int64(len(a.active) * (len(a.active) + len(a.listed)/4))
}

// amend brings the factor in line with the offers that are marginal now, and reports
// whether any had changed.
func (a *auction) amend(among []*offer) bool {
	var joining, leaving []*offer
	marginal := 0
	for _, o := range among {
		switch {
		case o.inside() && !o.marginal:
			joining = append(joining, o)
		case !o.inside() && o.marginal:
			leaving = append(leaving, o)
		case o.marginal:
			marginal++
		}
	}
	changes := len(joining) + len(leaving)
	if a.tooMany(changes, marginal) {
		a.factorOf(a.findMarginal(among))
		return true
	}
	a.enlist(slices.DeleteFunc(slices.Clone(joining), func(o *offer) bool { return o.listed }))
	for _, o := range joining {
		o.marginal = true
	}
	for _, o := range leaving {
		o.marginal = false
	}
	if !a.exchange(joining, leaving) {
		a.refactor()
	}
	return changes > 0
}

// tooMany reports whether so many amendments would take longer than a new factor.
func (a *auction) tooMany(changes, marginal int) bool {
	return changes > (marginal+len(a.active))/15+10
}

// exchange amends the factor, and reports whether rounding let it. Offers that join go
// first, since the matrix may be all but singular without them.
func (a *auction) exchange(joining, leaving []*offer) bool {
	a.problem.Work += int64((len(joining) + len(leaving)) * 2 * len(a.active) * len(a.active))
	for _, o := range joining {
		a.factor.amend(o.column, o.slope)
	}
	for _, o := range leaving {
		if !a.factor.amend(o.column, -o.slope) {
			return false
		}
	}
	return true
}
