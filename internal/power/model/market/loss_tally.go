package market

import (
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// This file has what the regions are told of losses: see model/losses.go.

// pieces numbers those of all the equivalents.
type pieces struct {
	of    []int            // by bus
	own   [][]int          // by input and bus, as its equivalent numbers them
	start []int            // of each input's, and one past the last
	open  []model.OpenTies // by input: the ties that join no pieces
}

func (n *Network) numberPieces() *pieces {
	all, closed := &pieces{start: []int{0}, open: make([]model.OpenTies, len(n.Equivalents))}, make(map[listedAt]bool, 2*len(n.Ties))
	for k := range n.Ties {
		closed[n.Ties[k].Ends[0]], closed[n.Ties[k].Ends[1]] = true, true
	}
	for i, e := range n.Equivalents {
		for tie := range e.Ties {
			if !closed[listedAt{i, tie}] {
				all.open[i] = append(all.open[i], tie)
			}
		}
		piece, first := e.Pieces()
		for _, k := range piece {
			all.of = append(all.of, all.start[i]+k)
		}
		all.own, all.start = append(all.own, append([]int(nil), piece...)), append(all.start, all.start[i]+len(first))
	}
	return all
}

// Losses returns what each input is told at a point and its take-back, which may be nil. Tally completes that.
func (m *Problem) Losses(p, back *Point) []*model.Losses {
	all := make([]*model.Losses, len(m.In))
	if m.LossPriceCap == 0 {
		return all
	}
	islands, pieces := make([]model.IslandLosses, len(m.Roots)), m.pieces()
	for n, x := range m.Lossy {
		told := &islands[x.Island]
		*told = model.IslandLosses{Bus: m.Rows[x.Row].Sum.Group, WeightMW: x.WeightMW, MW: m.LossBids(p.TakenMW)[n], Price: p.Multipliers[x.Row]}
		if back != nil {
			told.BackMW, told.BackPrice = m.LossBids(back.TakenMW)[n], back.Multipliers[x.Row]
			told.TiltedPrice = back.tiltedMultiplier(x.Row)
		}
	}
	list := make([]model.PieceLosses, len(m.pieceWeightsMW))
	for bus, k := range pieces.of {
		list[k].IslandLosses, list[k].Own.WeightMW = islands[m.Island[bus]], m.pieceWeightsMW[k]
	}
	for i := range all {
		all[i] = &model.Losses{Cap: m.LossPriceCap, PieceOf: pieces.own[i], Open: pieces.open[i]}
		if from, to := pieces.start[i], pieces.start[i+1]; from < to {
			all[i].Pieces = list[from:to:to]
		}
	}
	return all
}

// TellLosses gives an update the losses of a point and its take-back. It keeps any loss parts that the update has.
func (m *Problem) TellLosses(u *model.Update, p, back *Point) {
	for i, told := range m.Losses(p, back) {
		if old := u.Slices[i].Losses; old != nil && told != nil {
			told.Parts, told.FineParts = old.Parts, old.FineParts
		}
		u.Slices[i].Losses = told
	}
}

// ReadLosses gives a point and its take-back, which may be nil, the losses and their prices in an update that fits.
func (m *Problem) ReadLosses(u *model.Update, p, back *Point) {
	for n, x := range m.Lossy {
		input := m.Rows[x.Row].Input
		told := u.Slices[input].Losses.At(m.Roots[x.Island] - m.Start[input])
		m.LossBids(p.TakenMW)[n], p.Multipliers[x.Row] = told.MW, told.Price
		if back != nil {
			m.LossBids(back.TakenMW)[n], back.Multipliers[x.Row] = told.BackMW, told.BackPrice
		}
		if back != nil && back.Tilted != nil {
			back.Tilted.Multipliers[x.Row] = told.TiltedPrice
		}
	}
}

// TellsLosses reports whether an ordinary update that fits tells each region of its losses as the market does.
// Whether its loss parts are right is for the checks of the borders.
func (m *Problem) TellsLosses(u *model.Update) bool {
	want := model.Update{Slices: slices.Clone(u.Slices)}
	var p, back *Point
	if len(m.Lossy) > 0 {
		p, back = m.NewPoint(), m.NewPoint()
		if u.Slices[0].Back == nil {
			back = nil
		} else if slices.ContainsFunc(u.Slices, func(s model.Slice) bool { return s.Back.HasTilted() }) {
			back.Tilted = m.NewPoint()
		}
		m.ReadLosses(u, p, back)
	}
	m.TellLosses(&want, p, back)
	if !slices.EqualFunc(u.Slices, want.Slices, func(a, b model.Slice) bool { return a.Losses.PriceCap() == b.Losses.PriceCap() }) {
		return false
	}
	m.tallyLosses(&want, m.takenBack(u))
	return slices.EqualFunc(u.Slices, want.Slices, func(a, b model.Slice) bool { return a.Losses.Equal(b.Losses) })
}

// tellLossParts gives a closing update the prices that a price of 1 for energy makes, less their mean in each island.
func (m *Problem) tellLossParts(u *model.Update) {
	if m.LossPriceCap == 0 {
		return
	}
	d := m.NewPoint()
	for _, x := range m.Lossy {
		d.Multipliers[x.Row] = 1
	}
	if len(m.Lossy) > 0 && m.Factorise() == nil {
		m.Reprice(d)
		for n, x := range m.Lossy { // the bid earns 1, less that mean
			d.Multipliers[x.Island] = 1 - m.LinkBids[len(m.HVDCBids())+n].Earns(d.Prices, d.Multipliers, d.Multipliers)
		}
		m.Reprice(d)
		m.Shorten(d)
	}
	for i := range u.Slices {
		told := u.Slices[i].Losses
		told.Parts, told.FineParts = dense.Copy(m.Buses(d.Prices, i)), dense.Copy(m.Buses(d.FinePrices, i))
	}
}

// tallyLosses completes the losses of an update that may be the last, given what its take-back's bids add to each input's
// entries. They must be fresh from TellLosses. Every processor gets the same bits.
func (m *Problem) tallyLosses(u *model.Update, backMW func(input int) []float64) {
	if m.LossPriceCap == 0 || len(u.Slices) == 0 || !u.Slices[0].Closing {
		return
	}
	dense.InRuns(len(m.In), m.PassNs()/len(m.In), func(from, to int) {
		for i := from; i < to; i++ {
			if len(m.tangents(i).Pieces) > 0 {
				tallyOwn(m.In[i].Report, &u.Slices[i], backMW(i))
			}
		}
	})
	var all []*model.PieceLosses
	for i := range u.Slices {
		for k := range u.Slices[i].Losses.Pieces {
			p := &u.Slices[i].Losses.Pieces[k]
			p.Below, all = p.Alone(), append(all, p)
		}
	}
	type edge struct{ depth, lower, upper int }
	var edges []edge
	for k := range m.Ties {
		t := &m.Ties[k]
		flowMW, movedMW := m.tieFlowMW(u, t)
		for _, end := range t.Ends {
			if p := all[m.pieceAt(t, end)]; p.Share() > 0 {
				slope := m.tieSlope(t, end)
				p.Below = p.Below.Plus(model.LossTally{MW: float64(slope * flowMW), BackMW: float64(slope * movedMW)})
			}
		}
		from, to := m.pieces().of[t.Terms[0].Bus], m.pieces().of[t.Terms[1].Bus]
		if placed := u.Slices[t.Ends[0].Input].Islands.At(t.Ends[0].Index); placed.FromBelow {
			edges = append(edges, edge{placed.Depth, from, to})
		} else if placed.Depth > 0 {
			edges = append(edges, edge{placed.Depth, to, from})
		}
	}
	slices.SortStableFunc(edges, func(a, b edge) int { return b.depth - a.depth })
	for _, e := range edges {
		all[e.upper].Below = all[e.upper].Below.Plus(all[e.lower].Below)
	}
}

// tieFlowMW returns a tie's flow in an update that fits, and what the take-back adds.
func (m *Problem) tieFlowMW(u *model.Update, t *Tie) (flowMW, movedMW float64) {
	var angles, moves [2]sparse.Wide
	for _, end := range t.Ends {
		i, side := end.Input, m.SideOf(t, end.Input)
		bus := t.Terms[side].Bus - m.Start[i]
		angles[side] = u.Slices[i].WideAngles().At(bus)
		if back := u.Slices[i].Back; back != nil {
			moves[side] = back.WideAngles().At(bus)
		}
	}
	return float64(t.MWPerRad*angles[0].Minus(angles[1]).Coarse) + t.ShiftMW, t.MWPerRad * moves[0].Minus(moves[1]).Coarse
}

// tallyOwn gives each of a report's pieces its own tally. backMW is what the take-back's bids add to the entries.
func tallyOwn(r *model.Report, s *model.Slice, backMW []float64) {
	buses, mw := len(s.Prices), r.EntriesAt(s.TakenMW)
	shadows, backShadows := netShadows(r, &s.Pricing)
	var tiltedShadows []float64
	if s.Back.HasTilted() {
		_, tiltedShadows = netShadows(r, new(s.Tilted().Pricing))
	}
	for k, t := range r.Ratings.Tangents.Pieces {
		p, intake := &s.Losses.Pieces[s.Losses.PieceOf[t.Bus]], r.WholeIntake(k, s.Losses.Open)
		if p.Own.WeightMW == 0 {
			continue
		}
		mean := func(prices, shadows []float64, energy float64) float64 {
			return dense.Dot(shadows, intake.ShiftFactors[buses:]) - dense.Dot(prices, intake.ShiftFactors) + float64(intake.OnEntry*energy)
		}
		p.Own.MW = mw[k] - t.TiesMW(s.Losses.Open) + t.DrivenMW(s.WideAngles()) + float64(intake.OnEntry*p.TakenMW())
		p.Own.Price, p.Own.Part = mean(s.Prices, shadows, p.Energy()), mean(s.Losses.Parts, nil, p.UnitEnergy())
		if s.Back != nil {
			p.Own.BackMW = backMW[k] + t.DrivenMW(s.Back.WideAngles()) + float64(intake.OnEntry*p.TakenBackMW())
			p.Own.BackPrice = mean(s.Back.Prices, backShadows, p.BackEnergy())
		}
		if s.Back.HasTilted() {
			p.Own.TiltedPrice = mean(s.Back.Tilted, tiltedShadows, p.UnitEnergy()*p.TiltedPrice)
		}
	}
}

// netShadows returns the net shadow price of each line that a report monitors, and what the take-back adds.
func netShadows(r *model.Report, p *model.Pricing) (shadows, back []float64) {
	shadows, back = make([]float64, len(r.Monitored)), make([]float64, len(r.Monitored))
	index := make(map[int]int, len(p.Meters))
	for i, l := range r.Monitored {
		if p.Meter(l.Branch) != nil {
			index[l.Branch] = i
		}
	}
	for _, s := range p.Sums {
		for _, part := range s.Parts {
			if i, own := index[part.Branch]; own {
				shadows[i] += float64(part.Weight * s.Shadow)
				if s.Back != nil {
					back[i] += float64(part.Weight * s.Back.Shadow)
				}
			}
		}
	}
	return shadows, back
}
