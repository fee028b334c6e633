package admm

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/wire"
)

// A SumKind says which of the grid's limits a sum is.
type SumKind uint8

const (
	// RatingSum is a branch's own rating: a sum of one flow.
	RatingSum SumKind = iota
	// PairSum is a branch's emergency rating after the loss of another. Its group is the branch,
	// and its case the contingency, with a minus sign if the flow is to→from.
	PairSum
	// InterfaceSum is an interface's limit. Its group is the interface, and its case 1 for the
	// upper limit or -1 for the lower.
	InterfaceSum
)

// A Sum is a limit on a weighted sum of branch flows, which may lie in several regions.
// It has one side: a limit both ways is two sums in one group.
//
// The sums of a group share one overload, which is bought at Cap like any other bid. So
// their shadow prices add up to at most Cap, and the auction needs no rule for that.
type Sum struct {
	Kind        SumKind
	Group, Case int // with the kind, they name it from one round to the next
	Parts       []Part
	HighMW      float64
	Cap         float64 // $/MWh; 0 if the limit is hard
}

// A Part is a tie, or a line that its region watches or its stand-in guards. A sum is left
// out of the market until all its lines are.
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
	Lister         int // the region under which a dispatch lists it
}

// A Meter is a branch in a priced sum. The shadow price that a slice or a boundary gives
// for it is a net one: Shadow, which is that of its own rating, plus each sum's times its weight.
type Meter struct {
	Branch         int
	Shadow, FlowMW float64
}

// Pricing is what a region is told of the priced sums that it shares in.
type Pricing struct {
	Sums   []PricedSum
	Meters []Meter // ascending
}

// Code implements wire.Value.
func (s *Sum) Code(c *wire.Coder) {
	wire.Uint(c, &s.Kind)
	wire.Uint(c, &s.Group)
	wire.Int(c, &s.Case)
	wire.Each(c, &s.Parts, maxWatched, func(c *wire.Coder, p *Part) {
		wire.Uint(c, &p.Region)
		wire.Uint(c, &p.Branch)
		c.Float(&p.Weight)
	})
	c.Float(&s.HighMW)
	c.Float(&s.Cap)
}

// Code implements wire.Value.
func (s *PricedSum) Code(c *wire.Coder) {
	s.Sum.Code(c)
	c.Float(&s.Shadow)
	codeMostlyZero(c, &s.OverMW)
	wire.Uint(c, &s.Lister)
}

// Code implements wire.Value.
func (p *Pricing) Code(c *wire.Coder) {
	wire.List(c, &p.Sums, maxGuards)
	wire.Each(c, &p.Meters, maxGuards, func(c *wire.Coder, m *Meter) {
		wire.Uint(c, &m.Branch)
		codeMostlyZero(c, &m.Shadow)
		c.Float(&m.FlowMW)
	})
}

// Equal reports whether two sums are the same to the bit.
func (s *Sum) Equal(t *Sum) bool {
	return s.key() == t.key() && s.HighMW == t.HighMW && s.Cap == t.Cap && slices.Equal(s.Parts, t.Parts)
}

// Equal reports whether two sums and their prices are the same to the bit.
func (s PricedSum) Equal(t PricedSum) bool {
	return s.Sum.Equal(&t.Sum) && s.Shadow == t.Shadow && s.OverMW == t.OverMW && s.Lister == t.Lister
}

func (p *Pricing) equal(q *Pricing) bool {
	return slices.EqualFunc(p.Sums, q.Sums, PricedSum.Equal) && slices.Equal(p.Meters, q.Meters)
}

// lister is the region of the sum's first part or, if it has none, the one whose limit it is.
func (s *Sum) lister(limitedBy int) int {
	if len(s.Parts) == 0 {
		return limitedBy
	}
	return s.Parts[0].Region
}

func (s *Sum) key() rowKey { return rowKey{kind: s.Kind, branch: s.Group, sumCase: s.Case} }

// Meter returns a branch's meter, or nil.
func (p *Pricing) Meter(branch int) *Meter {
	if i, ok := slices.BinarySearchFunc(p.Meters, branch, func(m Meter, id int) int { return m.Branch - id }); ok {
		return &p.Meters[i]
	}
	return nil
}

// group returns the priced sums of one group.
func (p *Pricing) group(kind SumKind, group int) (sums []PricedSum) {
	for _, s := range p.Sums {
		if s.Kind == kind && s.Group == group {
			sums = append(sums, s)
		}
	}
	return sums
}

// OverMW returns a branch's overload in its worst contingency.
func (p *Pricing) OverMW(branch int) float64 {
	for _, s := range p.Sums {
		if s.Kind == PairSum && s.Group == branch {
			return s.OverMW
		}
	}
	return 0
}

// checkGroup sees that the priced sums of one group share one overload, that their shadow prices
// add up to no more than the cap, and to no less if there is an overload. It returns that overload.
func checkGroup(sums []PricedSum, priceCap float64) (overMW float64, err error) {
	shadow := 0.0
	for _, s := range sums {
		if s.OverMW != sums[0].OverMW {
			return 0, errors.New("has more than one overload")
		}
		shadow, overMW = shadow+s.Shadow, s.OverMW
	}
	gap := shadow - priceCap - OverloadRise*overMW
	if priceCap > 0 && gap > signedPrice || overMW > 0 && (priceCap == 0 || gap < -signedPrice) {
		return 0, errors.New("is priced above the cap, or overloaded though priced under it")
	}
	return overMW, nil
}

// rated returns the shadow price of a branch's own rating, given its net one.
func (p *Pricing) rated(branch int, net float64) float64 {
	if m := p.Meter(branch); m != nil {
		return m.Shadow
	}
	return net
}

// validate checks the ranges of figures from a sender who may be hostile.
func (p *Pricing) validate() error {
	ok := ascending(p.Meters, func(m Meter) int { return m.Branch })
	for _, m := range p.Meters {
		ok = ok && within(maxMultiplier, m.Shadow) && within(maxBaseMW, m.FlowMW)
	}
	for _, s := range p.Sums {
		ok = ok && (s.Kind == PairSum || s.Kind == InterfaceSum) && within(maxMWPerRad, s.HighMW) && validCap(s.Cap) &&
			s.Shadow > 0 && s.Shadow <= maxMultiplier && s.OverMW >= 0 && s.OverMW <= maxUnitMW &&
			!slices.ContainsFunc(s.Parts, func(p Part) bool { return !within(maxMWPerRad, p.Weight) })
	}
	if !ok {
		return errors.New("a priced sum or a meter is out of range, or out of order")
	}
	return nil
}

// checkNet sees that each metered branch's net shadow price is what its sums make it. Whether
// those are real is for the checks of their kind, so each must be one that those will look at.
func (b *Boundary) checkNet() error {
	if err := b.Pricing.validate(); err != nil {
		return err
	}
	net := map[int]float64{}
	for _, m := range b.Meters {
		net[m.Branch] = m.Shadow
	}
	for _, s := range b.Sums {
		if s.Kind == InterfaceSum && b.interfaceAt(s.Group) < 0 {
			return errors.New("an interface is priced in a region that has no part in it")
		}
		for _, p := range s.Parts {
			if _, isTie := findTie(b.Ties, p.Branch); isTie || p.Region == b.Region {
				if b.Meter(p.Branch) == nil {
					return errors.New("a branch in a priced sum has no meter")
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
	told     []int // the inputs that learn of its price, ascending
	overload int   // its group's among the market's overloads, or -1
}

// An overload is the bid by which a group gives way.
type overload struct {
	Bid
	rows []int
}

// branchRows finds the row of each tie, and of each line that is watched or guarded, by its ID.
func (m *market) branchRows() map[int]int {
	rowOf := make(map[int]int, m.firstSum())
	for j := len(m.roots); j < m.firstSum(); j++ {
		rowOf[m.rows[j].key.branch] = j
	}
	return rowOf
}

func rowsOfParts(s *Sum, rowOf map[int]int) (rows []int, ok bool) {
	for _, p := range s.Parts {
		j, found := rowOf[p.Branch]
		if !found {
			return nil, false
		}
		rows = append(rows, j)
	}
	return rows, true
}

// addSums appends a row for each sum whose parts all have rows. A sum needs at least one part, and
// is a limit of the region that has the first.
func (m *market) addSums(sums []Sum) {
	if m.pairs = sums; len(sums) == 0 {
		return
	}
	rowOf := m.branchRows()
	for i := range sums {
		if rows, ok := rowsOfParts(&sums[i], rowOf); ok && len(rows) > 0 {
			s := &sumRow{Sum: &sums[i], rows: rows}
			for _, j := range rows {
				s.told = append(s.told, m.inputsOf(j)...)
			}
			slices.Sort(s.told)
			s.told = slices.Compact(s.told)
			m.addSum(s, m.rows[rows[0]].input)
		}
	}
}

// inputsOf returns the inputs that have an end of the branch in row j.
func (m *market) inputsOf(j int) []int {
	if j >= m.firstLine[0] {
		return []int{m.rows[j].input}
	}
	ends := m.ties[j-len(m.roots)].ends
	return []int{ends[0].input, ends[1].input}
}

// addSum appends the row of a sum whose limit comes from one of the inputs.
func (m *market) addSum(s *sumRow, input int) {
	m.auctionBudget = maxAuctionWork // hundreds of sums may bind, however few the boundary buses
	r := row{key: s.key(), input: input, lowMW: -maxBaseMW, highMW: s.HighMW + s.SlackMW(m.slackMW), ceiling: m.ceiling, sum: s}
	for k, j := range s.rows {
		part, weight := &m.rows[j], s.Parts[k].Weight
		r.shiftMW += weight * (part.shiftMW + part.heldMW)
		for _, t := range part.terms {
			r.terms = append(r.terms, Term{part.start + t.Bus, weight * t.MWPerRad})
		}
	}
	s.overload = -1
	if s.Cap > 0 {
		s.overload = m.overloadOfGroup(s.Sum)
		m.overloads[s.overload].rows = append(m.overloads[s.overload].rows, len(m.rows))
	}
	m.rows = append(m.rows, r)
}

// overloadOfGroup returns the position of a sum's overload, which the first of its group makes.
func (m *market) overloadOfGroup(s *Sum) int {
	group := rowKey{kind: s.Kind, branch: s.Group}
	if m.groups == nil {
		m.groups = map[rowKey]int{}
	}
	if _, known := m.groups[group]; !known {
		m.groups[group] = len(m.overloads)
		m.overloads = append(m.overloads, overload{Bid: Bid{HighMW: maxUnitMW, Price: s.Cap, Rise: OverloadRise}})
	}
	return m.groups[group]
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

// net adds each sum's multiplier to those of its branches. Prices follow from the branches' alone.
func (m *market) net(multipliers []float64) []float64 {
	if m.firstSum() == len(m.rows) {
		return multipliers
	}
	net := slices.Clone(multipliers[:m.firstSum()])
	for j := m.firstSum(); j < len(m.rows); j++ {
		if s := m.rows[j].sum; multipliers[j] != 0 {
			for k, part := range s.rows {
				net[part] += float64(s.Parts[k].Weight * multipliers[j])
			}
		}
	}
	return net
}

// branchMW is the whole flow of the branch in row j.
func (m *market) branchMW(p *point, j int) float64 { return m.flowMW(p, j) + m.rows[j].heldMW }

// sumMW is a sum's value, less its overload. It adds up its branches' flows and not their terms,
// which cancel only within each branch: see largestTerm.
func (m *market) sumMW(p *point, s *sumRow) (mw float64) {
	for k, part := range s.rows {
		mw += s.Parts[k].Weight * m.branchMW(p, part)
	}
	if s.overload >= 0 {
		mw -= m.overMW(p.takenMW)[s.overload]
	}
	return mw
}

// pricing returns what each region is told of a point's sums.
func (m *market) pricing(p *point) []Pricing {
	all, metered := make([]Pricing, len(m.in)), map[int]bool{}
	for j := m.firstSum(); j < len(m.rows); j++ {
		if p.multipliers[j] == 0 {
			continue
		}
		s := m.rows[j].sum
		priced := PricedSum{Sum: *s.Sum, Shadow: p.multipliers[j], Lister: s.lister(m.in[m.rows[j].input].Region)}
		if s.overload >= 0 {
			priced.OverMW = m.overMW(p.takenMW)[s.overload]
		}
		for _, i := range s.told {
			all[i].Sums = append(all[i].Sums, priced)
		}
		for _, part := range s.rows {
			metered[part] = true
		}
	}
	for j := range metered {
		for _, i := range m.inputsOf(j) {
			all[i].Meters = append(all[i].Meters, Meter{m.rows[j].key.branch, p.multipliers[j], m.branchMW(p, j)})
		}
	}
	for i := range all {
		slices.SortFunc(all[i].Meters, func(a, b Meter) int { return a.Branch - b.Branch })
	}
	return all
}

// readSums turns a point's net multipliers into its rows' own, and reports whether the
// slices say of the sums just what that point does. It leaves the meters' flows to meterExcess.
func (m *market) readSums(p *point, u *Update) bool {
	net := slices.Clone(p.multipliers[:m.firstSum()])
	m.eachBranch(func(j, input int) { p.multipliers[j] = u.Slices[input].rated(m.rows[j].key.branch, net[j]) })
	told := map[rowKey]*PricedSum{}
	for i := range u.Slices {
		for k := range u.Slices[i].Sums {
			told[u.Slices[i].Sums[k].key()] = &u.Slices[i].Sums[k]
		}
	}
	for j := m.firstSum(); j < len(m.rows); j++ {
		if priced := told[m.rows[j].key]; priced != nil {
			p.multipliers[j] = priced.Shadow
			if g := m.rows[j].sum.overload; g >= 0 {
				m.overMW(p.takenMW)[g] = priced.OverMW
			}
		}
	}
	ok := slices.Equal(m.net(p.multipliers), net)
	for i, want := range m.pricing(p) {
		got := &u.Slices[i]
		ok = ok && slices.EqualFunc(got.Sums, want.Sums, PricedSum.Equal) &&
			slices.EqualFunc(got.Meters, want.Meters, func(a, b Meter) bool { return a.Branch == b.Branch && a.Shadow == b.Shadow })
	}
	return ok
}

// meterExcess measures, in tolerances, how far an update's meters are from its point's flows.
func (m *market) meterExcess(p *point, u *Update, size *sizes) float64 {
	var worst fault
	m.eachBranch(func(j, input int) {
		if meter := u.Slices[input].Meter(m.rows[j].key.branch); meter != nil {
			worst.note(meter.FlowMW-m.branchMW(p, j), step+relativeError*(size.total+size.rows[j]), "", input)
		}
	})
	return worst.excess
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
