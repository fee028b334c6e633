package admm

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/wire"
)

// A Sum is a limit on a weighted sum of branch flows, which may lie in several regions.
// It has one side: a limit both ways is two sums in one group.
//
// The sums of a group share one overload, which is bought at Cap like any other bid. So
// their shadow prices add up to at most Cap, and the auction needs no rule for that.
type Sum struct {
	Group, Case int // together they name it from one round to the next
	Parts       []Part
	HighMW      float64
	Cap         float64 // $/MWh; 0 if the limit is hard
}

// A Part is a tie, or a line that its region watches. A sum is left out of the market
// until all its lines are watched.
type Part struct {
	Region, Branch int
	Weight         float64
}

// OverloadRise tilts an overload's price as tieRise does an offer's, in $/MWh for each MW.
const OverloadRise = tieRise / neutralMW

// A PricedSum is a sum that binds. OverMW is its group's overload.
type PricedSum struct {
	Sum
	Shadow, OverMW float64
}

// A Meter is a branch in a priced sum. The shadow price that a slice or a boundary gives
// for it is a net one: Shadow, which is that of its own rating, plus each sum's times its weight.
type Meter struct {
	Branch         int
	Shadow, FlowMW float64
}

// Pricing is what a region is told of the sums in which it has a branch.
type Pricing struct {
	Sums   []PricedSum
	Meters []Meter // ascending
}

// Code implements wire.Value.
func (p *Pricing) Code(c *wire.Coder) {
	wire.Each(c, &p.Sums, maxGuards, func(c *wire.Coder, s *PricedSum) {
		name := int64(s.Case)
		wire.Uint(c, &s.Group)
		if wire.Int(c, &name); c.Decoding() {
			s.Case = int(name)
		}
		wire.Each(c, &s.Parts, maxWatched, func(c *wire.Coder, p *Part) {
			wire.Uint(c, &p.Region)
			wire.Uint(c, &p.Branch)
			c.Float(&p.Weight)
		})
		c.Float(&s.HighMW)
		c.Float(&s.Cap)
		c.Float(&s.Shadow)
		codeMostlyZero(c, &s.OverMW)
	})
	wire.Each(c, &p.Meters, maxGuards, func(c *wire.Coder, m *Meter) {
		wire.Uint(c, &m.Branch)
		codeMostlyZero(c, &m.Shadow)
		c.Float(&m.FlowMW)
	})
}

// Equal reports whether two sums and their prices are the same to the bit.
func (s PricedSum) Equal(t PricedSum) bool {
	return s.Group == t.Group && s.Case == t.Case && s.HighMW == t.HighMW && s.Cap == t.Cap &&
		s.Shadow == t.Shadow && s.OverMW == t.OverMW && slices.Equal(s.Parts, t.Parts)
}

// Meter returns a branch's meter, or nil.
func (p *Pricing) Meter(branch int) *Meter {
	if i, ok := slices.BinarySearchFunc(p.Meters, branch, func(m Meter, id int) int { return m.Branch - id }); ok {
		return &p.Meters[i]
	}
	return nil
}

// OverMW returns a group's overload.
func (p *Pricing) OverMW(group int) float64 {
	for _, s := range p.Sums {
		if s.Group == group {
			return s.OverMW
		}
	}
	return 0
}

// rated returns the shadow price of a branch's own rating, given its net one.
func (p *Pricing) rated(branch int, net float64) float64 {
	if m := p.Meter(branch); m != nil {
		return m.Shadow
	}
	return net
}

// checkNet sees that each metered branch's net shadow price is what its sums make it.
func (b *Boundary) checkNet() error {
	net := map[int]float64{}
	for _, m := range b.Meters {
		net[m.Branch] = m.Shadow
	}
	for _, s := range b.Sums {
		for _, p := range s.Parts {
			if _, isTie := findTie(b.Ties, p.Branch); isTie || p.Region == b.Region {
				if b.Meter(p.Branch) == nil || !(s.Shadow > 0) {
					return errors.New("a sum has no price, or its branch no meter")
				}
				net[p.Branch] += float64(p.Weight * s.Shadow)
			}
		}
	}
	for branch, want := range net {
		got := b.shadow(branch)
		if i, isTie := findTie(b.Ties, branch); isTie {
			got = b.TieShadows[i]
		}
		if got != want {
			return errors.New("a branch's net shadow price is not that of its rating and its sums")
		}
	}
	return nil
}

// A sumRow is what a sum adds to a row.
type sumRow struct {
	*Sum
	rows     []int // of its parts
	overload int   // its group's among the market's overloads, or -1
}

// An overload is the bid by which a group gives way.
type overload struct {
	Bid
	rows []int
}

// addSums appends a row for each sum whose parts all have rows.
func (m *market) addSums(sums []Sum) {
	if len(sums) == 0 {
		return
	}
	m.auctionBudget = maxAuctionWork // hundreds of sums may bind, however few the boundary buses
	rowOf, groups := make(map[int]int, len(m.rows)), map[int]int{}
	for j := len(m.roots); j < len(m.rows); j++ {
		rowOf[m.rows[j].key.branch] = j
	}
next:
	for i := range sums {
		s := &sumRow{Sum: &sums[i], overload: -1}
		r := row{key: rowKey{region: -1, branch: s.Group, root: s.Case}, lowMW: -maxUnitMW, highMW: s.HighMW + s.SlackMW(m.slackMW), ceiling: m.ceiling, sum: s}
		for _, p := range s.Parts {
			j, ok := rowOf[p.Branch]
			if !ok {
				continue next
			}
			s.rows, r.shiftMW = append(s.rows, j), r.shiftMW+p.Weight*m.rows[j].shiftMW
			for _, t := range m.rows[j].terms {
				r.terms = append(r.terms, Term{m.rows[j].start + t.Bus, p.Weight * t.MWPerRad})
			}
		}
		if r.input = m.rows[s.rows[0]].input; s.Cap > 0 {
			if _, known := groups[s.Group]; !known {
				groups[s.Group] = len(m.overloads)
				m.overloads = append(m.overloads, overload{Bid: Bid{HighMW: maxUnitMW, Price: s.Cap, Rise: OverloadRise}})
			}
			s.overload = groups[s.Group]
			m.overloads[s.overload].rows = append(m.overloads[s.overload].rows, len(m.rows))
		}
		m.rows = append(m.rows, r)
	}
}

func (m *market) firstSum() int { return m.firstLine[len(m.in)] }

// overMW returns the overloads' part of a list by bid.
func (m *market) overMW(takenMW []float64) []float64 { return takenMW[m.firstBid[len(m.in)]:] }

func (o *overload) price(multipliers []float64) (sum float64) {
	for _, j := range o.rows {
		sum += multipliers[j]
	}
	return sum
}

// net adds each sum's multiplier to those of its branches.
func (m *market) net(multipliers []float64) []float64 {
	if m.firstSum() == len(m.rows) {
		return multipliers
	}
	net := slices.Clone(multipliers)
	for j := m.firstSum(); j < len(m.rows); j++ {
		if s := m.rows[j].sum; multipliers[j] != 0 {
			for k, part := range s.rows {
				net[part] += float64(s.Parts[k].Weight * multipliers[j])
			}
		}
	}
	return net
}

// supplySums gives the sums their local parts, once the lines have theirs.
func (m *market) supplySums(p *point) {
	for j := m.firstSum(); j < len(m.rows); j++ {
		s, mw := m.rows[j].sum, 0.0
		for k, part := range s.rows {
			mw += s.Parts[k].Weight * p.localMW[part]
		}
		if s.overload >= 0 {
			mw -= m.overMW(p.takenMW)[s.overload]
		}
		p.localMW[j] = mw
	}
}

// pricing returns what each region is told of a point's sums.
func (m *market) pricing(p *point) []Pricing {
	all := make([]Pricing, len(m.in))
	for j := m.firstSum(); j < len(m.rows); j++ {
		if p.multipliers[j] == 0 {
			continue
		}
		s := m.rows[j].sum
		priced, told := PricedSum{Sum: *s.Sum, Shadow: p.multipliers[j]}, map[int]bool{}
		if s.overload >= 0 {
			priced.OverMW = m.overMW(p.takenMW)[s.overload]
		}
		for _, part := range s.rows {
			inputs := []int{m.rows[part].input}
			if part < m.firstLine[0] {
				inputs = append(inputs, m.ties[part-len(m.roots)].ends[1].input)
			}
			for _, i := range inputs {
				if !told[i] {
					told[i], all[i].Sums = true, append(all[i].Sums, priced)
				}
				if branch := m.rows[part].key.branch; all[i].Meter(branch) == nil {
					all[i].Meters = append(all[i].Meters, Meter{branch, p.multipliers[part], m.flowMW(p, part)})
					slices.SortFunc(all[i].Meters, func(a, b Meter) int { return a.Branch - b.Branch })
				}
			}
		}
	}
	return all
}

// readSums turns a point's net multipliers into its rows' own, and reports whether the
// slices say of the sums just what that point does.
func (m *market) readSums(p *point, u *Update) bool {
	net := slices.Clone(p.multipliers)
	m.eachBranch(func(j, input int) { p.multipliers[j] = u.Slices[input].rated(m.rows[j].key.branch, net[j]) })
	for j := m.firstSum(); j < len(m.rows); j++ {
		s := m.rows[j].sum
		for _, priced := range u.Slices[m.rows[j].input].Sums {
			if priced.Group == s.Group && priced.Case == s.Case {
				if p.multipliers[j] = priced.Shadow; s.overload >= 0 {
					m.overMW(p.takenMW)[s.overload] = priced.OverMW
				}
			}
		}
	}
	ok := slices.Equal(m.net(p.multipliers)[:m.firstSum()], net[:m.firstSum()])
	for i, want := range m.pricing(p) { // regions check the meters' flows themselves
		got := &u.Slices[i]
		ok = ok && slices.EqualFunc(got.Sums, want.Sums, PricedSum.Equal) &&
			slices.EqualFunc(got.Meters, want.Meters, func(a, b Meter) bool { return a.Branch == b.Branch && a.Shadow == b.Shadow })
	}
	return ok
}

// checkOverloads is checkBids for the groups' overloads.
func (m *market) checkOverloads(worst *fault, p *point, peak float64) {
	for g, mw := range m.overMW(p.takenMW) {
		o := &m.overloads[g]
		input := m.rows[o.rows[0]].input
		worst.note(math.Min(mw, 0), exactMW, "an overload is negative", input)
		worst.note(o.regret(o.price(p.multipliers), mw), relativeError*o.Price+lastDigits*peak, "an overload is not priced at its cap", input)
	}
}
