package clearing

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model/market"
)

// Where the data lie within a few watts of a jump in price, a whole take-back would cross that jump. Any agent can
// arrange that with its own data. So only the causes that lead across are cut back, and all the others stay whole.

const (
	// A cut can lead to another breach, by ending a push against it. The first passes cut just enough. The later ones
	// drop whole causes, so that two breaches cannot take turns for ever.
	gentlePasses, cuttingPasses = 6, 24
	// passWork bounds the multiplications of a pass. Thousands of breaches that have one cause all end with the first.
	passWork = 2e8
	// One region can have more breaches than the passes can end. It is then given up on, and the cuts go on without it.
	mostGivingUp = 3
)

// cutBack cuts the causes of a take-back until it passes no bound, and reports whether it came to that.
func (t *taker) cutBack(d *market.Point) (_ *market.Point, ok bool) {
	m := t.problem
	eachWork := (len(t.rows)+offerNs)*(len(t.rows)+len(t.movers)) + offerNs*(m.Factor.Size()+len(m.Island)+len(t.causes))
	for pass := range cuttingPasses {
		breaches := m.Breaches(t.point, d, solvedTolerance)
		if len(breaches) == 0 {
			return d, true
		}
		breaches = breaches[:min(len(breaches), 1+passWork/eachWork)]
		m.Meter.Add(int64(len(breaches))*int64(eachWork), market.MultiplicationNs)
		solved := slices.Clone(t.causes)
		for _, b := range breaches {
			t.cut(b, solved, pass >= gentlePasses)
		}
		if slices.Equal(solved, t.causes) {
			break
		}
		d = t.solve()
	}
	return d, false
}

// giveUp drops every cause of the regions that have some breaches, but for the balances of islands that they share.
func (t *taker) giveUp(breaches []market.Breach) {
	m := t.problem
	groupInput := make([]int, len(m.Overloads))
	for j := range m.Rows {
		if g := groupOf(m, j); g >= 0 {
			groupInput[g] = m.Rows[j].Input
		}
	}
	stuck := make([]bool, len(m.In))
	for _, b := range breaches {
		switch b.Kind {
		case market.BidOutput, market.BidMargin:
			stuck[t.offers[b.Index].input] = true
		case market.RowFlow, market.RowMultiplier:
			stuck[m.Rows[b.Index].Input] = true
		case market.GroupOverload, market.GroupShadow:
			stuck[groupInput[b.Index]] = true
		}
	}
	shared := make([]bool, len(m.Rows)) // an island's index is that of its balance
	for _, tie := range m.Ties {
		shared[m.Island[tie.Terms[0].Bus]] = true
	}
	for c, cause := range t.causes {
		if cause.row < 0 && stuck[t.offers[t.movers[cause.mover].index].input] ||
			cause.row >= 0 && stuck[m.Rows[cause.row].Input] && !shared[cause.row] {
			t.causes[c].mw = 0
		}
	}
}

// cut ends a breach that was measured with some earlier causes. It begins with the causes that push hardest.
func (t *taker) cut(b market.Breach, earlier []cause, wholly bool) {
	const enough = 1e-9 // of the breach: what is left is rounding
	left, pushes, pushers := 1.0, make([]float64, len(t.causes)), []int(nil)
	for c, perMW := range t.sensitivities(b.Figure) {
		left -= perMW * (earlier[c].mw - t.causes[c].mw) / b.By
		pushes[c] = perMW * t.causes[c].mw / b.By
		if pushes[c] > enough {
			pushers = append(pushers, c)
		}
	}
	slices.SortStableFunc(pushers, func(x, y int) int { return cmp.Compare(pushes[y], pushes[x]) })
	for _, c := range pushers {
		if !(left > enough) {
			return
		}
		if wholly || left >= pushes[c] {
			t.causes[c].mw = 0
		} else {
			t.causes[c].mw *= 1 - left/pushes[c]
		}
		left -= pushes[c]
	}
}

// sensitivities returns what each MW of each cause adds to a figure. The take-back's equations are symmetric, so one
// solve gives that for all the causes.
func (t *taker) sensitivities(f market.Figure) []float64 {
	scaled, y, byRow := t.termsOf(f)
	t.forward(y)
	rest := slices.Clone(scaled)
	for r, row := range t.basis {
		along := dense.Dot(rest, row)
		dense.AddScaled(rest, -along, row)
		y[r] += along
	}
	for r, row := range t.basis {
		dense.AddScaled(scaled, -y[r], row)
	}
	t.backward(y)
	for r, row := range t.rows {
		byRow[row.index] += y[r]
		byRow[row.key] -= y[r]
	}
	perMW := make([]float64, len(t.causes))
	for c, cause := range t.causes {
		if cause.row >= 0 {
			perMW[c] = byRow[cause.row]
		} else if v := &t.movers[cause.mover]; v.heldMW == 0 {
			perMW[c] = scaled[cause.mover] / v.root
		}
	}
	return perMW
}

// termsOf states a figure as a sum over the movers' moves, each over its root, over the falls of the rows'
// multipliers, and over the moves of the keys' rows.
func (t *taker) termsOf(f market.Figure) (byMover, byFall []float64, byKey map[int]float64) {
	byMover, byFall, byKey = make([]float64, len(t.movers)), make([]float64, len(t.rows)), map[int]float64{}
	n, moves := slices.BinarySearchFunc(t.movers, f.Index, func(v mover, index int) int { return v.index - index })
	switch f.Kind {
	case market.BidOutput:
		byMover[n] = t.movers[n].root
	case market.BidMargin:
		if moves {
			byMover[n] = -t.movers[n].Rise * t.movers[n].root
		}
		effects(byFall, t.problem, &t.offers[f.Index], t.rows)
	case market.RowFlow:
		rows := t.lessKeys([]int{f.Index})
		byMover, byKey[rows[0].key] = t.scaledEffects(rows)[0], 1
	case market.GroupOverload:
		key := t.keys[f.Index]
		row := newActiveRow(t.problem, key, nil, t.factors.of(t.problem, []int{key})[0])
		byMover, byKey[key] = t.scaledEffects([]activeRow{row})[0], -1
	case market.RowMultiplier:
		for r, row := range t.rows {
			switch f.Index {
			case row.index:
				byFall[r] = -1
			case row.key:
				byFall[r] = 1
			}
		}
	case market.GroupShadow:
		for r, row := range t.rows {
			if row.group == f.Index && row.key == noKey {
				byFall[r] = -1
			}
		}
	}
	return byMover, byFall, byKey
}
