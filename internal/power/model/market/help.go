package market

import (
	"cmp"
	"math"
	"slices"
)

// Before a held exchange gives way, HVDC links bring its island all the help that they can. That is a greatest flow among
// islands, which is found by shortest paths. If it is not enough, every island that could still reach the needy one has no
// room left, and every link into that group is at its limit. All of the group is told a share, so agents check both.

// leastHelpMW is the least need or room that counts. It is above rounding, and far below an island's relaxation.
const leastHelpMW = 1e-8

type help struct {
	*Problem
	islands []totals
	mw      []float64 // by link
	ends    [][]end   // by island, of the links that can move power to another; the least lossy come first
}

type end struct{ link, side int }

// A hop is an island on a path from a needy one.
type hop struct {
	island int
	last   int     // the hop before this one
	link   int     // which joins the two
	linkMW float64 // how that moves for each MW of need that is met
	costMW float64 // the room that each such MW takes here
}

// callOnLinks meets what needs it can, and updates the totals, which have each link at its LeastMW.
func (m *Problem) callOnLinks(islands []totals) *help {
	h := &help{Problem: m, islands: islands, ends: make([][]end, len(islands))}
	for k := range m.Links {
		l := &m.Links[k]
		h.mw = append(h.mw, l.LeastMW())
		switch at := h.islandsOf(l); {
		case l.MinMW == l.MaxMW:
		case at[0] == at[1]: // it can only burn power
			islands[at[0]].leastMW -= float64(l.Loss1 * (l.MaxMW - l.MinMW))
		default:
			h.ends[at[0]] = append(h.ends[at[0]], end{k, 0})
			h.ends[at[1]] = append(h.ends[at[1]], end{k, 1})
		}
	}
	for _, ends := range h.ends {
		slices.SortStableFunc(ends, func(a, b end) int { return cmp.Compare(m.Links[a.link].Loss1, m.Links[b.link].Loss1) })
	}
	for _, sign := range signs {
		for island := range islands {
			for islands[island].needMW(sign) > leastHelpMW && h.send(h.reach(island, sign), sign) {
			}
		}
	}
	return h
}

func (h *help) islandsOf(l *Link) [2]int { return [2]int{h.Island[l.At[0]], h.Island[l.At[1]]} }

// roomMW is how far a link can still move in some direction.
func (h *help) roomMW(link int, direction float64) float64 {
	if direction > 0 {
		return h.Links[link].MaxMW - h.mw[link]
	}
	return h.mw[link] - h.Links[link].MinMW
}

// reach lists an island, and then those that links can bring to its help, the nearest first.
func (h *help) reach(island int, sign float64) []hop {
	hops, seen := []hop{{island: island, costMW: 1}}, map[int]bool{island: true}
	for at := 0; at < len(hops); at++ {
		for _, e := range h.ends[hops[at].island] {
			l := &h.Links[e.link]
			addsMW, far := [2]float64{-1, 1 - l.Loss1}, h.islandsOf(l)[1-e.side]
			linkMW := -sign * hops[at].costMW / addsMW[e.side]
			if !seen[far] && h.roomMW(e.link, -sign*addsMW[e.side]) > leastHelpMW {
				seen[far] = true
				hops = append(hops, hop{far, at, e.link, linkMW, math.Abs(linkMW * addsMW[1-e.side])})
			}
		}
	}
	return hops
}

// send helps the first of some hops from the nearest that has room, and reports whether it could.
func (h *help) send(hops []hop, sign float64) bool {
	giver := slices.IndexFunc(hops, func(p hop) bool { return h.islands[p.island].needMW(sign) < -leastHelpMW })
	if giver < 0 {
		return false
	}
	needy, giving := &h.islands[hops[0].island], &h.islands[hops[giver].island]
	metMW := min(needy.needMW(sign), -giving.needMW(sign)/hops[giver].costMW)
	for at := giver; at > 0; at = hops[at].last {
		metMW = min(metMW, h.roomMW(hops[at].link, hops[at].linkMW)/math.Abs(hops[at].linkMW))
	}
	if !(metMW > 0) { // the path loses all but nothing
		return false
	}
	for at := giver; at > 0; at = hops[at].last {
		h.mw[hops[at].link] += float64(metMW * hops[at].linkMW)
	}
	needy.add(-sign * metMW)
	giving.add(float64(sign * metMW * hops[giver].costMW))
	return true
}

func (t *totals) add(mw float64) { t.leastMW, t.mostMW = t.leastMW+mw, t.mostMW+mw }

// pin holds each link that bears on the balance of an island with a share where it helps.
func (h *help) pin(shares []float64) {
	for k := range h.Links {
		l := &h.Links[k]
		at, mw := h.islandsOf(l), h.mw[k]
		if at[0] == at[1] && l.Loss1 == 0 {
			continue
		}
		if at[0] == at[1] && shares[at[0]] > 0 {
			mw = l.MaxMW
		}
		l.Pin([2]float64{shares[at[0]], shares[at[1]]}, mw)
	}
}
