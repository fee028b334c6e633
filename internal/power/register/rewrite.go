package register

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// rewrite restates the case's region under the register's numbers and directions. It leaves out names and interfaces.
func (m *matching) rewrite() {
	r := m.next.Clone()
	m.Region, r.Names, r.Register, r.Interfaces = r, grid.Names{}, grid.Register{}, nil
	bus, gen := m.tables[grid.BusKind].idOf, m.tables[grid.GenKind].idOf
	restate(r.Buses, func(b *grid.Bus) int {
		b.ID = bus(b.ID)
		return b.ID
	})
	restate(r.Gens, func(g *grid.Gen) int {
		g.ID, g.Bus = gen(g.ID), bus(g.Bus)
		return g.ID
	})
	restate(r.Lines, m.restateBranch)
	restate(r.Ties, func(t *grid.Tie) int { return m.restateBranch(&t.Branch) })
	restate(r.Links, m.restateLink)
	restate(r.OutsideLinks, func(l *grid.OutsideLink) int {
		l.Ends[0].Shares, l.Ends[1].Shares = m.restateShares(l.Ends[0].Shares), m.restateShares(l.Ends[1].Shares)
		return m.restateLink(&l.Link)
	})
	for i, o := range r.Outside {
		r.Outside[i].Gateways = m.restateShares(o.Gateways)
	}
	r.Leakages = slices.Clone(r.Leakages)
	for i, l := range r.Leakages {
		r.Leakages[i].Branch, r.Leakages[i].Bus = m.tables[grid.BranchKind].idOf(l.Branch), bus(l.Bus)
	}
	for i, o := range r.Reserves {
		r.Reserves[i].Gen = gen(o.Gen)
	}
	slices.SortFunc(r.Reserves, grid.ReserveOffer.Compare)
}

// restate changes each element of a list, and sorts them by the numbers that they then have.
func restate[T any](list []T, change func(*T) (id int)) {
	type numbered struct {
		id    int
		value T
	}
	all := make([]numbered, len(list))
	for i := range list {
		all[i].id = change(&list[i])
		all[i].value = list[i]
	}
	slices.SortFunc(all, func(a, b numbered) int { return a.id - b.id })
	for i := range list {
		list[i] = all[i].value
	}
}

func (t *table) isTurned(inCase int) bool { return t.byCase[inCase] != nil && t.byCase[inCase].turned }

// Figures are subtracted from 0, since a negative zero is signed as such, and then left out of JSON.

func (m *matching) restateBranch(b *grid.Branch) int {
	t, bus := &m.tables[grid.BranchKind], m.tables[grid.BusKind].idOf
	if t.isTurned(b.ID) {
		b.From, b.To, b.ShiftMW, b.PointMW = b.To, b.From, 0-b.ShiftMW, 0-b.PointMW
	}
	b.ID, b.From, b.To = t.idOf(b.ID), bus(b.From), bus(b.To)
	return b.ID
}

func (m *matching) restateLink(l *grid.Link) int {
	t, bus := &m.tables[grid.LinkKind], m.tables[grid.BusKind].idOf
	if t.isTurned(l.ID) {
		l.From, l.To, l.FromRegion, l.ToRegion = l.To, l.From, l.ToRegion, l.FromRegion
		l.MinMW, l.MaxMW, l.C1 = 0-l.MaxMW, 0-l.MinMW, 0-l.C1
	}
	l.ID, l.From, l.To = t.idOf(l.ID), bus(l.From), bus(l.To)
	return l.ID
}

func (m *matching) restateShares(shares []grid.Gateway) []grid.Gateway {
	shares = slices.Clone(shares)
	restate(shares, func(g *grid.Gateway) int {
		g.Bus = m.tables[grid.BusKind].idOf(g.Bus)
		return g.Bus
	})
	return shares
}
