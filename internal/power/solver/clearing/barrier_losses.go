package clearing

import "tieline.dev/tieline/internal/power/dense"

// An island's losses are taken at every bus, and their row has every flow, so they would join all the fronts. But a step
// changes them by only a few hundredths of what it moves. So a barrier leaves them out of its steps, and mends them after each.

// firstLoss is the index of the first bid for losses.
func (b *barrier) firstLoss() int { return b.problem.BidCount() - len(b.problem.Lossy) }

// startLosses takes what a point has of them.
func (b *barrier) startLosses(takenMW []float64) {
	if len(b.problem.Lossy) == 0 {
		return
	}
	addedMW := b.flows(func(k int) float64 {
		if k >= b.firstLoss() && k < b.problem.BidCount() {
			return 1
		}
		return 0
	})
	energy := make([]float64, len(b.problem.Rows))
	for n, x := range b.problem.Lossy {
		b.bids[b.firstLoss()+n].takenMW, b.lossPerMW = takenMW[b.firstLoss()+n], append(b.lossPerMW, addedMW[x.Row])
		energy[x.Row] = 1
	}
	b.perEnergy = quoteOf(b.problem, energy).prices
}

// takenFlowsMW returns the rows' flows at what is taken of the offers.
func (b *barrier) takenFlowsMW() []float64 {
	flowsMW := b.flows(func(k int) float64 { return b.bids[k].takenMW })
	dense.AddScaled(flowsMW, 1, b.baseMW)
	return flowsMW
}

// mendLosses makes each island's what some flows call for, and brings those up to date.
func (b *barrier) mendLosses(flowsMW []float64) {
	m := b.problem
	if len(m.Lossy) == 0 {
		return
	}
	supplyMW, localMW := make([]float64, len(m.Island)), make([]float64, len(m.Rows))
	for n, x := range m.Lossy {
		if b.lossPerMW[n] < 0 { // or else each MW that is lost would lose another
			mw := -(flowsMW[x.Row] - m.Rows[x.Row].HighMW) / b.lossPerMW[n]
			b.bids[b.firstLoss()+n].takenMW += mw
			m.AddLossesMW(supplyMW, localMW, n, mw)
		}
	}
	dense.AddScaled(flowsMW, 1, m.AddedMW(supplyMW, localMW))
}

// mendEnergy changes a quote, so that energy has the price at which just those losses are taken.
func (b *barrier) mendEnergy(q quote) {
	m := b.problem
	if len(m.Lossy) == 0 {
		return
	}
	byIsland := make([]float64, len(m.Roots))
	for n, x := range m.Lossy {
		if k, ceiling := b.firstLoss()+n, m.Rows[x.Row].Ceiling; b.lossPerMW[n] < 0 {
			lift := b.offers[k].link.Earns(q.prices, q.net, q.multipliers) - b.bids[k].rise*b.bids[k].takenMW
			b.capped[x.Row] = clip(q.multipliers[x.Row]+lift/b.lossPerMW[n], -ceiling, ceiling)
			byIsland[x.Island], q.multipliers[x.Row] = b.capped[x.Row]-q.multipliers[x.Row], b.capped[x.Row]
		}
	}
	for bus, island := range m.Island {
		q.prices[bus] += byIsland[island] * b.perEnergy[bus]
	}
}

// ceilingOf bounds the price of an island. Losses give way at their own cap, and so keep it near that.
func (b *barrier) ceilingOf(island int) float64 {
	m := b.problem
	if n, lossy := m.LossyAt(m.Roots[island]); lossy {
		return m.Rows[m.Lossy[n].Row].Ceiling
	}
	return m.Rows[island].Ceiling
}
