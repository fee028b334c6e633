package admm

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// With a price for shortages and one for surpluses, every region that is present can come to
// zero. An absent region cannot, since it is held at its last exchange. Its island may have no
// way to take that: its ties have tripped, or it supplied a load that has since fallen. The held
// exchange is then curtailed, by the least that lets the island balance.
//
// The amount has no price, so no congestion can make it worth curtailing sooner, and curtailing
// sets nobody's price. It is worked out before the market is cleared, from the bounds on its
// exports that each region reports. All the held exchanges that push an island the wrong way lose
// the same share, and every boundary bus of the island is told that share.
//
// Witnesses work out the share again. Agents pin it down without the reports: neighbours must
// have been told the same share (checkCurtailShares), an absent region must be curtailed by just
// that share (StandIn.curtailed), and a region that is told of any share must be doing all that
// it can (Claim.checkExhausted). Only one share then balances the island, to within a few kW. The price depends on
// the last watts, so the island's tree also adds up the bounds, and its root sees that they cancel (checkBounds).

// exhaustedMW is how far from its bound a region may be while a held exchange is curtailed. It
// covers the slack of an island's balance, all of which may fall to one region.
const exhaustedMW = 2e-3

// A Span is the least and the most that one piece of a region can export, with its lines' limits
// left aside, and with every shortage and surplus that has a price.
type Span struct{ LeastMW, MostMW float64 }

// Code implements wire.Value.
func (s *Span) Code(c *wire.Coder) {
	codeMostlyZero(c, &s.LeastMW)
	codeMostlyZero(c, &s.MostMW)
}

// A Curtailment is how much more an absent region injects at a boundary bus than it is held
// at. Like a shortage it is positive if an import is not served, and like a surplus it is
// negative if an export has nowhere to go. It is never 0.
type Curtailment struct {
	Bus int
	MW  float64
}

func (v *Curtailment) fields() (*int, *float64) { return &v.Bus, &v.MW }

// Curtailments are ascending by bus.
type Curtailments []Curtailment

// Code implements wire.Value.
func (list *Curtailments) Code(c *wire.Coder) {
	codeSeries(c, (*[]Curtailment)(list), (*Curtailment).fields, false)
}

// Validate rejects curtailments that the encoding would not carry exactly.
func (list Curtailments) Validate() error {
	if !validSeries(list, (*Curtailment).fields) || slices.ContainsFunc(list, func(v Curtailment) bool { return v.MW == 0 }) {
		return errors.New("curtailments must be ascending by bus and not 0, with at most six decimals")
	}
	return nil
}

// validShares reports whether there is no share at all, or one for each of so many buses. A share
// is positive if held exports are curtailed, and negative if held imports are.
func validShares(shares []float64, buses int) bool {
	return len(shares) == 0 || len(shares) == buses && within(1, shares...) && !within(0, shares...)
}

func shareAt(shares []float64, bus int) float64 {
	if len(shares) == 0 {
		return 0
	}
	return shares[bus]
}

// curtails reports whether held exchanges can give way in a pool.
func curtails(p grid.Penalties) bool { return p.ShortagePrice > 0 || p.SurplusPrice > 0 }

// spans returns the region's bounds on its exports, by piece of its equivalent.
func (r *Region) spans() []Span {
	n := r.interior
	piece, first := n.equivalent.pieces()
	leastMW, mostMW := slices.Clone(r.idle), slices.Clone(r.idle)
	for _, u := range r.units {
		leastMW[u.bus] += u.MinMW
		mostMW[u.bus] += u.MaxMW
	}
	leastMW, mostMW = n.spread(n.vector(leastMW), sparse.Vector{}), n.spread(n.vector(mostMW), sparse.Vector{})
	spans := make([]Span, len(first))
	for bus, at := range piece {
		spans[at].LeastMW += leastMW[bus]
		spans[at].MostMW += mostMW[bus]
	}
	for i := range spans { // rounding must not make it seem that the piece cannot come to zero
		if r.data.SurplusPrice > 0 {
			spans[i].LeastMW = min(spans[i].LeastMW, 0)
		}
		if r.data.ShortagePrice > 0 {
			spans[i].MostMW = max(spans[i].MostMW, 0)
		}
	}
	return spans
}

// statedExports are the spans that every report states. A pool that never curtails is told none.
func (r *Region) statedExports() []Span {
	if !curtails(r.data.Penalties) {
		return nil
	}
	return r.exports
}

// pieces numbers the parts of an equivalent that its links join, as [sparse.Pieces] does.
func (e *Equivalent) pieces() (piece, first []int) { return sparse.Pieces(e.Links, len(e.Buses)) }

// CheckExports sees that a valid report bounds its region's exports as the pool's penalty prices
// demand. A region that could not come to zero would otherwise have the interval refused.
func (r *Report) CheckExports(e *Equivalent, p grid.Penalties) error {
	if curtails(p) && len(r.Exports) == 0 && len(e.Buses) > 0 {
		return errors.New("it does not say how much it can import and export")
	}
	for _, s := range r.Exports {
		if p.ShortagePrice > 0 && s.MostMW < 0 {
			return errors.New("it says that it must import, though the pool has a price for load that is not served")
		}
		if p.SurplusPrice > 0 && s.LeastMW > 0 {
			return errors.New("it says that it must export, though the pool has a price for output that has nowhere to go")
		}
	}
	return nil
}

// curtail finds the share by which each island's held exchanges give way. It uses sums and one
// quotient, in a fixed order, so that every processor gets the same bits.
func (m *market) curtail() {
	if !curtails(m.Penalties) || m.anyReport(func(r *Report) bool { return len(r.Exports) == 0 && len(r.BaseMW) > 0 }) ||
		!slices.ContainsFunc(m.in, func(in Input) bool { return in.StandIn != nil }) {
		return
	}
	type totals struct{ leastMW, mostMW, heldExportMW, heldImportMW float64 }
	islands := make([]totals, len(m.roots))
	m.exports(func(in *Input, island int, s Span) {
		t := &islands[island]
		t.leastMW, t.mostMW = t.leastMW+s.LeastMW, t.mostMW+s.MostMW
		if in.StandIn != nil {
			t.heldExportMW, t.heldImportMW = t.heldExportMW+max(s.LeastMW, 0), t.heldImportMW+max(-s.MostMW, 0)
		}
	})
	shares := make([]float64, len(m.roots))
	for island, t := range islands {
		// The share leaves the island's slack unused, so that nothing fits exactly: see slack.go.
		switch slackMW := m.rows[island].highMW; {
		case m.SurplusPrice > 0 && t.leastMW > slackMW && t.heldExportMW > 0:
			shares[island] = min(t.leastMW/t.heldExportMW, 1)
		case m.ShortagePrice > 0 && t.mostMW < -slackMW && t.heldImportMW > 0:
			shares[island] = max(t.mostMW/t.heldImportMW, -1)
		}
	}
	if within(0, shares...) {
		return
	}
	m.curtailShares, m.curtailedMW = make([]float64, len(m.island)), make([]float64, len(m.island))
	for bus, island := range m.island {
		m.curtailShares[bus] = shares[island]
	}
	for i, in := range m.in {
		if in.StandIn != nil {
			copy(m.buses(m.curtailedMW, i), in.StandIn.curtailed(m.sharesOf(i)))
		}
	}
}

// sharesOf returns the shares that region i is told, which is none if all are 0.
func (m *market) sharesOf(i int) []float64 {
	if m.curtailShares == nil || within(0, m.buses(m.curtailShares, i)...) {
		return nil
	}
	return own(m.buses(m.curtailShares, i))
}

// heldMW returns what the absent region i injects at each boundary bus.
func (m *market) heldMW(i int) []float64 {
	if m.curtailedMW == nil {
		return m.in[i].StandIn.InjectionsMW
	}
	return m.buses(m.curtailedMW, i)
}

// exchanges sums fixed injections by piece. Each span is a single value.
func (e *Equivalent) exchanges(injectionsMW []float64) []Span {
	piece, first := e.pieces()
	spans := make([]Span, len(first))
	for bus, mw := range injectionsMW {
		spans[piece[bus]].LeastMW += mw
		spans[piece[bus]].MostMW += mw
	}
	return spans
}

// curtailed returns the injections that valid shares leave. A piece whose exchange has the sign
// of its share loses that share of it, from the buses whose injections have that sign, in proportion.
func (s *StandIn) curtailed(shares []float64) []float64 {
	injectionsMW := slices.Clone(s.InjectionsMW)
	if len(shares) == 0 {
		return injectionsMW
	}
	piece, first := s.Equivalent.pieces()
	held, offendingMW := s.Equivalent.exchanges(s.InjectionsMW), make([]float64, len(first))
	for bus, mw := range s.InjectionsMW {
		if mw*shares[bus] > 0 {
			offendingMW[piece[bus]] += mw
		}
	}
	for bus, mw := range s.InjectionsMW {
		if exchangeMW := held[piece[bus]].LeastMW; mw*shares[bus] > 0 && exchangeMW*shares[bus] > 0 {
			injectionsMW[bus] -= float64(math.Abs(shares[bus]) * exchangeMW * (mw / offendingMW[piece[bus]])) // see dot
		}
	}
	return injectionsMW
}

// curtailments lists what valid shares take from the stand-in, rounded as it is published.
func (s *StandIn) curtailments(shares []float64) (list Curtailments) {
	for bus, mw := range s.curtailed(shares) {
		if mw = rounded(mw-s.InjectionsMW[bus], stepsPerUnit); mw != 0 {
			list = append(list, Curtailment{s.Equivalent.Buses[bus], mw})
		}
	}
	return list
}

// checkCurtailShares sees that each piece of the region was told one share. checkBorder
// compares the two ends of each tie, and so the whole island has one.
func (b *Boundary) checkCurtailShares(e *Equivalent) error {
	if len(b.Curtail) > 0 && slices.ContainsFunc(e.Links, func(l sparse.Edge) bool { return b.Curtail[l.From] != b.Curtail[l.To] }) {
		return errors.New("held exchanges give way by different shares within one island")
	}
	return nil
}

// checkExhausted sees that no held exchange is curtailed while this region could still take more
// of it, or give more to it.
func (c Claim) checkExhausted(k leeway) error {
	b := &c.Result.Boundary
	if len(b.Curtailed) > 0 {
		return errors.New("it lists a held exchange as curtailed, though it is present")
	}
	if len(b.Curtail) == 0 {
		return nil
	}
	scheduled := c.StandIn.Equivalent.exchanges(c.StandIn.InjectionsMW)
	if len(c.Report.Exports) != len(scheduled) {
		return errors.New("it accepts that a held exchange gives way, but does not say how much it can import and export")
	}
	_, first := c.StandIn.Equivalent.pieces()
	for piece, bus := range first {
		can, exportMW := c.Report.Exports[piece], scheduled[piece].LeastMW
		if share := b.Curtail[bus]; share > 0 && exportMW-can.LeastMW > k*exhaustedMW || share < 0 && can.MostMW-exportMW > k*exhaustedMW {
			return fmt.Errorf("it accepts that a held exchange gives way, though it could do more itself at bus %d", b.Buses[bus])
		}
	}
	return b.Islands.checkBounds(&c.StandIn.Equivalent, c.StandIn.Equivalent.boundsMW(b.Curtail, c.Report.Exports), b.SlackMW, k)
}

// boundsMW is what a region adds to that sum, by boundary bus. For one that is present, that is the bound
// of each piece that is told a share. It is nil if there is no share.
func (e *Equivalent) boundsMW(shares []float64, exports []Span) []float64 {
	if len(shares) == 0 {
		return nil
	}
	_, first := e.pieces()
	mw := make([]float64, len(e.Buses))
	for piece, can := range exports[:min(len(exports), len(first))] {
		if bus := first[piece]; shares[bus] > 0 {
			mw[bus] = can.LeastMW
		} else if shares[bus] < 0 {
			mw[bus] = can.MostMW
		}
	}
	return mw
}

// boundsMW is that of an absent region: what is left of its held exchange.
func (s *StandIn) boundsMW(shares []float64) []float64 {
	return s.Equivalent.boundsMW(shares, s.Equivalent.exchanges(s.curtailed(shares)))
}

func (m *market) boundsMW(i int) []float64 {
	if s := m.in[i].StandIn; s != nil {
		return s.boundsMW(m.sharesOf(i))
	}
	return m.equivalents[i].boundsMW(m.sharesOf(i), m.in[i].Report.Exports)
}

// checkBounds checks a region's share of that sum. If held exchanges gave way by the island's slack less
// than they should, every unit would be at its bound, and the price could be anything. Half that slack is left for rounding.
func (list IslandTies) checkBounds(e *Equivalent, boundsMW []float64, slackMW float64, k leeway) error {
	if boundsMW == nil {
		return nil
	}
	list = slices.Clone(list)
	for i := range list {
		list[i].SurplusMW = list[i].BoundMW
	}
	roots, err := list.check(e, boundsMW, summedMW, k)
	for _, root := range roots {
		if !within(k*islandSlackMW(slackMW)/2, root.surplusMW) {
			return fmt.Errorf("in the island of bus %d, held exchanges give way by %.3g MW more or less than they must", e.Buses[root.bus], math.Abs(root.surplusMW))
		}
	}
	return err
}
