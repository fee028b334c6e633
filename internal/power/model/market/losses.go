package market

import (
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// A Lossy island has losses: see model/tangent.go. They are a bid of the leader's, and a row holds that to the sum of the
// tangents. The row's two bounds are equal, and its multiplier is the price of energy. It has no relaxation, since the bid is
// always marginal and so leaves that price no choice.
type Lossy struct {
	Island, Row int
	WeightMW    float64
}

// LossBids returns the part of a list by bid that has the losses, in the order of Lossy.
func (m *Problem) LossBids(list []float64) []float64 {
	return list[m.BidCount()-len(m.Lossy) : m.BidCount()]
}

// HVDCBids are the LinkBids that come before those.
func (m *Problem) HVDCBids() []LinkBid { return m.LinkBids[:len(m.LinkBids)-len(m.Lossy)] }

// LossyAt returns the index in Lossy of a bus's island, if that has losses.
func (m *Problem) LossyAt(bus int) (int, bool) {
	return slices.BinarySearchFunc(m.Lossy, m.Island[bus], func(x Lossy, island int) int { return x.Island - island })
}

// tangents returns those of an input that count. An absent region's do not, and a disclosure has no model of its own.
func (m *Problem) tangents(i int) model.Tangents {
	if r := m.In[i].Report; r != nil && len(r.Intakes) > 0 {
		return r.Ratings.Tangents
	}
	return model.Tangents{}
}

// OpenTies are those of an input that the network does not have.
func (m *Problem) OpenTies(i int) model.OpenTies { return m.pieces().open[i] }

// LossShare returns the index in Lossy of the island in which one of an input's tangents counts, and the piece's share of that.
// The share is 0 if it counts in none.
func (m *Problem) LossShare(i int, t model.Tangent) (n int, share float64) {
	n, lossy := m.LossyAt(m.Start[i] + t.Bus)
	if !lossy {
		return 0, 0
	}
	return n, t.WholeMW(m.OpenTies(i)) / m.Lossy[n].WeightMW
}

// tieSlope is that of one end of a tie, if that counts.
func (m *Problem) tieSlope(tie *Tie, end listedAt) float64 {
	r := m.In[end.Input].Report
	if m.pieceWeightsMW[m.pieceAt(tie, end)] == 0 { // as in every region whose tangents do not count
		return 0
	}
	return r.Ratings.Tangents.TieSlopes[end.Index]
}

// TieSlope is what each MW on the k-th tie adds to its island's losses.
func (m *Problem) TieSlope(k int) float64 {
	if m.pieceWeightsMW == nil {
		return 0
	}
	t := &m.Ties[k]
	return m.tieSlope(t, t.Ends[0]) + m.tieSlope(t, t.Ends[1])
}

// SideOf says which of a tie's terms has its bus in one of its two inputs.
func (m *Problem) SideOf(t *Tie, input int) int {
	if from := t.Terms[0].Bus; from >= m.Start[input] && from < m.Start[input+1] {
		return 0
	}
	return 1
}

func (m *Problem) pieceAt(t *Tie, end listedAt) int {
	return m.pieces().of[t.Terms[m.SideOf(t, end.Input)].Bus]
}

// lossWeightsMW has the weight of each island that has losses, and 0 for the others. A disclosure's tangents count too: its market
// has no rows for losses, and yet must curtail just as the central solve's does.
func (m *Problem) lossWeightsMW() []float64 {
	weightsMW := make([]float64, len(m.Roots))
	for i, in := range m.In {
		if in.Report == nil || m.LossPriceCap == 0 {
			continue
		}
		for _, t := range in.Report.Ratings.Tangents.Pieces {
			weightsMW[m.Island[m.Start[i]+t.Bus]] += t.WholeMW(m.OpenTies(i))
		}
	}
	for island, mw := range weightsMW {
		if mw <= model.LeastLossMW {
			weightsMW[island] = 0
		}
	}
	return weightsMW
}

// addLossRows finds the islands that have losses, and appends their rows. addEntries adds the tangents of the regions' own lines.
func (m *Problem) addLossRows() {
	if m.LossPriceCap == 0 {
		return
	}
	weightsMW, tiesMW, pieces := m.lossWeightsMW(), make([]float64, len(m.Roots)), m.pieces()
	m.pieceWeightsMW = make([]float64, pieces.start[len(m.In)])
	if m.AnyReport(model.Discloses) {
		return
	}
	for i := range m.In {
		for _, t := range m.tangents(i).Pieces {
			bus := m.Start[i] + t.Bus
			m.pieceWeightsMW[pieces.of[bus]] = t.WholeMW(m.OpenTies(i))
			tiesMW[m.Island[bus]] += t.TiesMW(m.OpenTies(i))
		}
	}
	for island, root := range m.Roots {
		if weightsMW[island] > 0 {
			m.Lossy = append(m.Lossy, Lossy{island, len(m.Rows), weightsMW[island]})
			m.addSum(&sumRow{Sum: &model.Sum{Kind: model.LossSum, Group: m.BusID(root)}}, m.Owner(root))
			r := &m.Rows[len(m.Rows)-1]
			r.LowMW, r.Ceiling = r.HighMW, min(m.ceiling, m.LossPriceCap)
			r.ShiftMW -= tiesMW[island]
			sum := r.Sum
			sum.unitPull = sync.OnceValue(func() sparse.Vector { return sum.pullByEdge(sparse.NewVector(make([]float64, len(m.Island)), true), 1) })
			if len(m.Lossy) == 1 { // most pools have no other
				r.Sum.Driven = make([]sparse.Edge, 0, len(m.Ties)+len(m.Island))
			}
		}
	}
	for k := range m.Ties {
		t := &m.Ties[k]
		n, lossy := m.LossyAt(t.Terms[0].Bus)
		if slope := m.TieSlope(k); lossy && slope != 0 {
			r := &m.Rows[m.Lossy[n].Row]
			r.ShiftMW += float64(slope * t.ShiftMW)
			r.Sum.Driven = append(r.Sum.Driven, sparse.Edge{From: t.Terms[0].Bus, To: t.Terms[1].Bus, Weight: slope * t.MWPerRad})
		}
	}
}

// drive adds the terms of one of an input's entries to a row that takes it.
func (m *Problem) drive(u Use, input int, terms []model.Term) {
	s, start, origin := m.Rows[u.Row].Sum, m.Start[input], contingency.LargestTerm(terms)
	for n, t := range terms {
		if n != origin {
			s.Driven = append(s.Driven, sparse.Edge{From: start + t.Bus, To: start + terms[origin].Bus, Weight: u.PerMW * t.MWPerRad})
		}
	}
}

// drivenMW is what a point's angles add to the sum, apart from its branches. Thousands of terms may all but cancel.
func (s *sumRow) drivenMW(p *Point) float64 {
	var sum sparse.Wide
	for _, e := range s.Driven {
		angles := p.WideAngles()
		if sparse.Stiff(e.Weight) {
			sum = sum.Gather(angles.At(e.From).Minus(angles.At(e.To)).Times(e.Weight))
		} else {
			sum = sum.Gather(sparse.Wide{Coarse: float64(e.Weight * angles.Between(e.From, e.To))})
		}
	}
	return sum.Coarse + sum.Fine
}

// PullOn is the transpose of drivenMW: see model.PullOn.
func (s *sumRow) PullOn(pull sparse.Vector, shadow float64) {
	switch {
	case shadow == 0:
	case s.unitPull == nil || len(s.Driven) < len(pull.Coarse):
		s.pullByEdge(pull, shadow)
	case len(pull.Fine) == 0:
		dense.AddScaled(pull.Coarse, shadow, s.unitPull().Coarse)
	default:
		unit := s.unitPull()
		for bus := range pull.Coarse {
			pull.Set(bus, pull.At(bus).Plus(unit.At(bus).Times(shadow)))
		}
	}
}

func (s *sumRow) pullByEdge(pull sparse.Vector, shadow float64) sparse.Vector {
	for _, e := range s.Driven {
		pull.Move(e.From, e.To, e.Weight, shadow)
	}
	return pull
}

// bidLosses follows bidLinks.
func (m *Problem) bidLosses() {
	first := len(m.LinkBids)
	for _, x := range m.Lossy {
		m.LinkBids = append(m.LinkBids, LinkBid{Bid: model.LossBid(), Input: m.Rows[x.Row].Input, Sums: Uses{{x.Row, -1}}})
	}
	for i := 0; i < len(m.In) && len(m.Lossy) > 0; i++ {
		for k, t := range m.tangents(i).Pieces {
			if n, share := m.LossShare(i, t); share > 0 {
				m.addIntake(&m.LinkBids[first+n], i, m.In[i].Report.WholeIntake(k, m.OpenTies(i)), share)
			}
		}
	}
}

// addIntake adds a share of one of an input's to a bid for losses.
func (m *Problem) addIntake(b *LinkBid, i int, intake model.Intake, share float64) {
	buses := m.Start[i+1] - m.Start[i]
	for n, factor := range intake.ShiftFactors {
		switch {
		case factor == 0:
		case n < buses:
			b.At, b.ShiftFactors = append(b.At, m.Start[i]+n), append(b.ShiftFactors, share*factor)
		default:
			at, known := b.Lines.find(m.FirstLine[i] + n - buses)
			if !known {
				b.Lines = slices.Insert(b.Lines, at, Use{Row: m.FirstLine[i] + n - buses})
			}
			b.Lines[at].PerMW += float64(share * factor)
		}
	}
	b.Sums[0].PerMW += float64(share * intake.OnEntry)
}

// supplyLosses adds what a point takes of the losses to its supplies and its rows.
func (m *Problem) supplyLosses(p *Point) {
	for n, mw := range m.LossBids(p.TakenMW) {
		m.AddLossesMW(p.supplyMW, p.localMW, n, mw)
	}
}

// AddLossesMW adds so much of the n-th lossy island's to a list by bus, and to one of the rows' local parts.
func (m *Problem) AddLossesMW(supplyMW, localMW []float64, n int, mw float64) {
	b := &m.LinkBids[len(m.HVDCBids())+n]
	for k, bus := range b.At {
		supplyMW[bus] += float64(b.ShiftFactors[k] * mw)
	}
	for _, uses := range []Uses{b.Lines, b.Sums} {
		for _, u := range uses {
			localMW[u.Row] += float64(u.PerMW * mw)
		}
	}
}

// LossSizesMW returns what supplyLosses adds, by bus and by row.
func (m *Problem) LossSizesMW(p *Point) (buses, rows []float64) {
	if len(m.Lossy) == 0 {
		return nil, nil
	}
	alone := &Point{TakenMW: p.TakenMW, supplyMW: make([]float64, len(m.Island)), localMW: make([]float64, len(m.Rows))}
	m.supplyLosses(alone)
	return alone.supplyMW, alone.localMW
}
