package market

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// A Link is an HVDC link that some region states, with nothing taken: see model/hvdc.go.
type Link struct {
	model.LinkFlow
	Ends [2]listedAt // an Input is -1 if that end does not state the link, which is then out of service
	At   [2]int      // its buses, if it is in service
	// Its bids are those from first up to end among the market's LinkBids.
	first, end int
}

// A LinkBid is one that the leader makes, since it links buses of any regions. It is an HVDC link's, or an island's losses.
type LinkBid struct {
	model.Bid
	At    []int // the bus of each shift factor
	Input int   // at its link's From end, or its island's root
	// Lines are what it adds to the local flows of monitored lines, ascending, and Sums to the rows that take entries.
	Lines, Sums Uses
}

// AtBuses is what each MW of the bid is worth at some prices, or adds to a row that has those factors, by bus.
func (b *LinkBid) AtBuses(byBus []float64) (sum float64) {
	for k, bus := range b.At {
		sum += float64(b.ShiftFactors[k] * byBus[bus])
	}
	return sum
}

// OnLine is what each MW of the bid adds to the local flow of the line in row j.
func (b *LinkBid) OnLine(j int) float64 {
	if at, found := b.Lines.find(j); found {
		return b.Lines[at].PerMW
	}
	return 0
}

// Earns is the bid's price, given the buses' prices, the branches' net shadow prices and the rows' multipliers.
func (b *LinkBid) Earns(prices, net, multipliers []float64) float64 {
	return b.AtBuses(prices) + b.Lines.Earns(net) + b.Sums.Earns(multipliers)
}

// Size is that of the terms behind Earns.
func (b *LinkBid) Size(prices, net, multipliers []float64) float64 {
	size := b.Lines.Size(net) + b.Sums.Size(multipliers)
	for k, bus := range b.At {
		size += math.Abs(b.ShiftFactors[k] * prices[bus])
	}
	return size
}

// BidCount counts the regions' bids and the links', which follow those in a list by bid.
func (m *Problem) BidCount() int { return m.FirstBid[len(m.In)] + len(m.LinkBids) }

// OfLinks returns the links' part of a list by bid.
func (m *Problem) OfLinks(list []float64) []float64 { return list[m.FirstBid[len(m.In)]:m.BidCount()] }

// joinLinks finds the links that the inputs state.
func (m *Problem) joinLinks() {
	var stated []*grid.Link
	for i := range m.In {
		for k := range m.In[i].Ratings().HVDC {
			stated = append(stated, &m.In[i].Ratings().HVDC[k])
		}
	}
	slices.SortStableFunc(stated, func(a, b *grid.Link) int { return a.ID - b.ID })
	for _, l := range slices.CompactFunc(stated, func(a, b *grid.Link) bool { return a.LinkOutline.Equal(b.LinkOutline) }) {
		var link Link
		var ends [2]model.LinkEnd
		for side, region := range l.Regions() {
			link.Ends[side].Input = -1
			i, member := slices.BinarySearchFunc(m.In, region, func(in model.Input, id int) int { return in.Region - id })
			if !member {
				continue
			}
			end, index := model.LinkEndOf(l.ID, m.In[i].Ratings(), m.In[i].HeldHVDC())
			if end.Stated != nil && end.Stated.LinkOutline.Equal(l.LinkOutline) {
				bus, _ := slices.BinarySearch(m.Equivalents[i].Buses, l.Buses()[side])
				ends[side], link.Ends[side], link.At[side] = end, listedAt{i, index}, m.Start[i]+bus
			}
		}
		link.LinkFlow = model.JoinLink(ends, m.Penalties)
		m.Links = append(m.Links, link)
	}
}

// Terminals gives each input's model.HVDC.Terminals. It needs no market.
func Terminals(n *Network, in []model.Input) (byInput [][]int) {
	m := &Problem{Network: n, In: in}
	m.joinLinks()
	for i, links := range m.HVDC(nil, nil) {
		byInput = append(byInput, links.Terminals(n.Equivalents[i].Buses))
	}
	return byInput
}

// bidLinks makes the links' bids, once their limits are final.
func (m *Problem) bidLinks() {
	for k := range m.Links {
		l := &m.Links[k]
		l.first = len(m.LinkBids)
		for _, b := range l.Bids() {
			m.LinkBids = append(m.LinkBids, LinkBid{Bid: b, At: l.At[:], Input: l.Ends[0].Input})
		}
		l.end = len(m.LinkBids)
	}
}

// AddLinksMW adds what the links inject, with so much taken of each bid, to a list by bus.
func (m *Problem) AddLinksMW(sumMW, takenMW []float64) {
	for k := range m.Links {
		if l := &m.Links[k]; l.InService {
			for side, mw := range l.BaseMW() {
				sumMW[l.At[side]] += mw
			}
		}
	}
	m.addLinkBidsMW(sumMW, takenMW)
}

func (m *Problem) addLinkBidsMW(sumMW, takenMW []float64) {
	for k, mw := range m.OfLinks(takenMW)[:len(m.HVDCBids())] {
		for side, factor := range m.LinkBids[k].ShiftFactors {
			sumMW[m.LinkBids[k].At[side]] += float64(factor * mw)
		}
	}
}

// MostEarned is the most that a link could earn at some prices, by bus, if it cost nothing to run.
func (m *Problem) MostEarned(l *Link, prices []float64) (perH float64) {
	if !l.InService {
		return 0
	}
	for side, mw := range l.BaseMW() {
		perH += prices[l.At[side]] * mw
	}
	for _, b := range m.LinkBids[l.first:l.end] {
		perH += max(b.AtBuses(prices)*b.LowMW, b.AtBuses(prices)*b.HighMW)
	}
	return perH
}

// HVDC returns what each input is told of its links, at a point and its take-back. Either may be nil.
func (m *Problem) HVDC(p, back *Point) []model.HVDC {
	all := make([]model.HVDC, len(m.In))
	for _, l := range m.Links {
		f := l.LinkFlow
		if p != nil {
			f.TakenMW = dense.Copy(m.OfLinks(p.TakenMW)[l.first:l.end])
		}
		if back != nil {
			f.BackMW = dense.Copy(m.OfLinks(back.TakenMW)[l.first:l.end])
		}
		for _, end := range slices.Compact(l.Ends[:]) {
			if end.Input >= 0 {
				all[end.Input] = append(all[end.Input], f)
			}
		}
	}
	return all
}

// ReadLinks gives a point and its take-back what an update takes of the links' bids. The take-back may be nil.
func (m *Problem) ReadLinks(u *model.Update, p, back *Point) {
	for _, l := range m.Links {
		if end := l.Ends[0]; l.InService && end.Index < len(u.Slices[end.Input].HVDC) {
			told := &u.Slices[end.Input].HVDC[end.Index]
			copy(m.OfLinks(p.TakenMW)[l.first:l.end], told.TakenMW)
			if back != nil {
				copy(m.OfLinks(back.TakenMW)[l.first:l.end], told.BackMW)
			}
		}
	}
}

// TellsLinks reports whether an update has a slice's links as the market does, and tells both ends of each the same.
func (m *Problem) TellsLinks(u *model.Update) bool {
	if len(m.Links) == 0 {
		return !slices.ContainsFunc(u.Slices, func(s model.Slice) bool { return len(s.HVDC) > 0 })
	}
	p := m.NewPoint()
	var back *Point
	if u.Slices[0].Back != nil {
		back = m.NewPoint()
	}
	m.ReadLinks(u, p, back)
	return slices.EqualFunc(u.Slices, m.HVDC(p, back), func(s model.Slice, want model.HVDC) bool {
		return slices.EqualFunc(s.HVDC, want, model.LinkFlow.Equal)
	})
}
