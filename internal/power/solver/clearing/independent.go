package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/model/market"
)

const (
	// mostRoomMW is the most that an offer's room to move counts for, or the rounding of its shift factors could pass for an effect.
	mostRoomMW = 1e-2
	// mostSeparatingWork bounds the multiplications of Independent. No auction has the budget for so many rows.
	mostSeparatingWork = 2e10
)

// Independent reports whether the offers that are marginal at a point have room to move each of some priced rows by a margin,
// and leave the rows before it as they are. If not, some of the rows limit the same thing, and nothing says how they share a
// shadow price. Or else an offer is as good as at its limit, and nothing says that it sets a price.
func Independent(m *market.Problem, p *market.Point, rows []int, factors *ShiftFactors, marginMW float64) bool {
	var offers []*offer
	var roomsMW []float64
	for i := range m.In {
		for k, mw := range m.Taken(p.TakenMW, i) {
			if b := m.In[i].Bids().At(k); b.LowMW < mw && mw < b.HighMW {
				offers = append(offers, &offer{input: i, shiftFactors: b.ShiftFactors, uses: m.UsesOf(m.FirstBid[i] + k)})
				roomsMW = append(roomsMW, min(mw-b.LowMW, b.HighMW-mw, mostRoomMW))
			}
		}
	}
	for k, mw := range m.OfLinks(p.TakenMW) {
		if b := &m.LinkBids[k]; b.LowMW < mw && mw < b.HighMW {
			offers, roomsMW = append(offers, &offer{link: b}), append(roomsMW, min(mw-b.LowMW, b.HighMW-mw, mostRoomMW))
		}
	}
	// An overload is an offer too. Most move only one row, which then needs nothing else.
	sharers, overloaded := map[int]int{}, []int(nil)
	for _, j := range rows {
		if s := m.Rows[j].Sum; s != nil && s.Overload >= 0 {
			sharers[s.Overload]++
			if sharers[s.Overload] == 2 {
				overloaded = append(overloaded, j)
			}
		}
	}
	rows = slices.DeleteFunc(slices.Clone(rows), func(j int) bool {
		s := m.Rows[j].Sum
		return (s == nil || sharers[s.Overload] < 2) && m.OverloadMW(p, j) > marginMW
	})
	// The other rows must leave full rooms as they are, but those may depend on one another.
	rows, n := roomsFirst(m, rows)
	rooms, rows := rows[:n], rows[n:]

	count := len(offers) + len(overloaded)
	work := int64(len(rows)) * int64(len(rows)) * int64(count)
	if len(rows) > count || work > mostSeparatingWork {
		return false
	}
	m.Meter.Add(work, market.BlockedProductNs)
	m.Meter.Add(int64(len(rows))*int64(count), offerNs)

	var described []activeRow
	for j, byBus := range factors.localsFirst(m, rows, nil) {
		described = append(described, newActiveRow(m, j, nil, byBus))
	}
	movedMW := effectsOn(m, described, offers, roomsMW)
	for r, row := range described {
		movedMW[r] = append(movedMW[r], make([]float64, len(overloaded))...)
		for k, j := range overloaded {
			if groupOf(m, j) == row.group {
				movedMW[r][len(offers)+k] = -min(m.OverloadMW(p, j), mostRoomMW)
			}
		}
	}
	lower := newSpan(m, rooms, movedMW, offers, roomsMW, func(float64) float64 { return marginMW }).lower
	return !slices.ContainsFunc(lower, func(row []float64) bool { return math.IsInf(row[len(row)-1], 1) })
}
