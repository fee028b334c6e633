package coordinator

import (
	"math"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/solver/ipm"
	"tieline.dev/tieline/internal/power/sparse"
)

// wholeLosses gathers one island's for a central solve.
type wholeLosses struct {
	shares  []ipm.Share
	flow    ipm.Flow
	fixedMW sparse.Wide
}

// addLosses adds those of each island that has any, in the order of the market's.
func (w *whole) addLosses() {
	m, all := w.market, make([]wholeLosses, len(w.market.Lossy))
	for k := 0; k < len(m.Ties) && len(all) > 0; k++ {
		t := &m.Ties[k]
		if n, lossy := m.LossyAt(t.Terms[0].Bus); lossy {
			all[n].flow = append(all[n].flow, sparse.Edge{From: t.Terms[0].Bus, To: t.Terms[1].Bus, Weight: m.TieSlope(k) * t.MWPerRad})
			all[n].fixedMW = all[n].fixedMW.Plus(sparse.ExactProduct(m.TieSlope(k), t.ShiftMW))
		}
	}
	for i, r := range w.regions {
		if r != nil && r.Region.Network.Losses() != nil {
			w.gatherLosses(all, i)
		}
	}
	for _, x := range all {
		w.losses = append(w.losses, w.problem.AddLosses(x.shares, x.flow, x.fixedMW, w.costs*model.LossBid().Rise, w.costs*m.LossPriceCap, model.MaxUnitMW))
	}
}

// gatherLosses adds the buses and the lines of region i to their islands' losses.
func (w *whole) gatherLosses(all []wholeLosses, i int) {
	m, n := w.market, w.regions[i].Region.Network
	tangents := n.Losses().Tangents().Pieces
	islands, shares := make([]*wholeLosses, len(tangents)), make([]float64, len(tangents))
	for k, t := range tangents {
		islands[k] = new(wholeLosses) // for one that loses too little to count
		if at, share := m.LossShare(i, t); share > 0 {
			islands[k], shares[k] = &all[at], share
		}
		islands[k].fixedMW = islands[k].fixedMW.Minus(sparse.Wide{Coarse: t.WholeMW(m.OpenTies(i))})
	}
	for at, share := range n.Losses().Shares(m.OpenTies(i)) {
		if k := n.Losses().TangentOf(at); share > 0 {
			islands[k].shares = append(islands[k].shares, ipm.Share{Bus: w.buses[i][at], Share: shares[k] * share})
		}
	}
	for l, line := range n.Lines {
		if k, slope := n.Losses().Slope(l); k >= 0 && slope != 0 {
			x, e, weight := islands[k], w.branches[line.ID].driven[0], sparse.ExactProduct(slope, line.MWPerRad)
			x.flow = append(x.flow, sparse.Edge{From: e.From, To: e.To, Weight: weight.Coarse}, sparse.Edge{From: e.From, To: e.To, Weight: weight.Fine})
			x.fixedMW = x.fixedMW.Plus(sparse.ExactProduct(slope, line.ShiftMW))
		}
	}
}

// readLosses gives a point in the market of the optimum the losses and their prices.
func (w *whole) readLosses(m *market.Problem, p *market.Point) {
	for n, x := range w.losses {
		m.LossBids(p.TakenMW)[n], p.Multipliers[m.Lossy[n].Row] = w.problem.LossesOf(x)
	}
}

// readLosses gives the take-back of the last Solve its losses.
func (b *wholeBack) readLosses(m *market.Problem, d *market.Point) {
	for n, x := range b.losses {
		m.LossBids(d.TakenMW)[n], _ = b.linear.LossesOf(x)
	}
}

// energyMoves are what the last Solve adds to their prices. A price at its cap stays there.
func (b *wholeBack) energyMoves() map[market.RowKey]float64 {
	m, moves := b.market, map[market.RowKey]float64{}
	for n, x := range b.losses {
		if _, price := b.problem.LossesOf(x); math.Abs(price) != m.LossPriceCap {
			_, moves[m.Rows[m.Lossy[n].Row].Key] = b.linear.LossesOf(x)
		}
	}
	return moves
}

// addLosses adds each way in which some give way, as a group. Their equations are a part of the network's.
func (b *wholeBack) addLosses() {
	for n, x := range b.losses {
		r := &b.market.Rows[b.market.Lossy[n].Row]
		_, price := b.problem.LossesOf(x)
		for side, sign := range []float64{1, -1} {
			g := wholeGroup{r.Key, b.linear.Add(x.Gaps[side]), r.Input, b.problem.Value(x.Gaps[side]), b.market.LossPriceCap - sign*price}
			if g.spare == 0 {
				b.linear.SetSlope(g.lever, rigid)
			}
			b.groups = append(b.groups, g)
		}
	}
}
