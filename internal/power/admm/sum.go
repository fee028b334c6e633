package admm

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/wire"
)

// A SumKind says which of the grid's limits a sum is.
type SumKind uint8

const (
	// RatingSum is a branch's own rating: a sum of one flow. Its group is the branch, and its
	// case 1 from→to or -1 to→from.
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
// The sums of a group share one overload, which costs Cap. So their shadow prices add up to
// at most Cap, and to just that if there is an overload. Every check then holds a sum to its
// limit plus that overload, so an overload can be neither hidden nor invented.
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

// A Meter is the flow of a branch that is in a priced sum. The shadow price that a slice or a
// boundary gives for a branch is a net one: each such sum's, times the branch's weight in it.
type Meter struct {
	Branch int
	FlowMW float64
}

// Pricing is what a region is told of the priced sums that it shares in.
type Pricing struct {
	Sums   []PricedSum // the ratings first, ascending
	Meters []Meter     // ascending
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
	codeRating(c, &s.HighMW)
	codeRating(c, &s.Cap)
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
		c.Float(&m.FlowMW)
	})
}

// Equal reports whether two sums are the same to the bit.
func (s *Sum) Equal(t *Sum) bool {
	return s.Kind == t.Kind && s.Group == t.Group && s.Case == t.Case && s.HighMW == t.HighMW && s.Cap == t.Cap && slices.Equal(s.Parts, t.Parts)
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
	aboveCap := priceCap > 0 && shadow > priceCap+OverloadRise*overMW+signedPrice
	if aboveCap || overMW > 0 && (priceCap == 0 || shadow < priceCap-signedPrice) {
		return 0, errors.New("is priced above the cap, or overloaded though priced under it")
	}
	return overMW, nil
}

func (s *Sum) isOneFlow() bool {
	return (s.Case == 1 || s.Case == -1) && len(s.Parts) == 1 && s.Parts[0].Branch == s.Group && s.Parts[0].Weight == float64(s.Case)
}

// rank orders the ratings by branch, and before all other sums.
func (s *Sum) rank() int {
	if s.Kind == RatingSum {
		return s.Group
	}
	return maxID + 1
}

// rating returns a branch's own rating as it is priced. Its figures are 0 if it is not.
func (p *Pricing) rating(branch int) PricedSum {
	if i, ok := slices.BinarySearchFunc(p.Sums, branch, func(s PricedSum, branch int) int { return s.rank() - branch }); ok {
		return p.Sums[i]
	}
	return PricedSum{}
}

// signedShadow is a rating's or an interface's shadow price, as a dispatch lists it.
func (s PricedSum) signedShadow() float64 { return float64(s.Case) * s.Shadow }

// ratingBreachMW is how far a branch's flow is beyond its rating, its slack and its overload or, if the rating
// is priced, how far from them. A rating of 0 is none.
func (p *Pricing) ratingBreachMW(branch int, flowMW, ratingMW, slackMW float64) float64 {
	priced := p.rating(branch)
	bound := boundMW(ratingMW, branchSlackMW(branch, slackMW)+priced.OverMW)
	mw := breachMW(flowMW, -bound, bound, priced.signedShadow())
	if priced.Shadow != 0 {
		mw = max(mw, math.Abs(priced.HighMW-ratingMW))
	}
	return mw
}

// checkRating holds a branch to its rating, and its meter to its flow.
func (b *Boundary) checkRating(branch int, flowMW, ratingMW, toleranceMW float64) error {
	if mw := b.ratingBreachMW(branch, flowMW, ratingMW, b.SlackMW); !within(toleranceMW, mw) {
		return fmt.Errorf("branch %d is %.3g MW over its limit, or that far from the limit that it is priced at", branch, mw)
	}
	if m := b.Meter(branch); m != nil && !within(toleranceMW+10*step, m.FlowMW-flowMW) {
		return fmt.Errorf("the meter of branch %d is not its flow", branch)
	}
	return nil
}

// checkGuard is checkRating for a line of an absent region.
func (b *Boundary) checkGuard(g *Limit, toleranceMW float64) error {
	return b.checkRating(g.Branch, flowOf(g.Terms, b.angles())+g.heldMW(), g.ratingMW(), toleranceMW)
}

// validate checks the ranges of figures from a sender who may be hostile.
func (p *Pricing) validate() error {
	ok := ascending(p.Meters, func(m Meter) int { return m.Branch })
	for _, m := range p.Meters {
		ok = ok && within(maxBaseMW, m.FlowMW)
	}
	for i, s := range p.Sums {
		if s.Kind == RatingSum {
			ok = ok && s.isOneFlow() && (i == 0 || p.Sums[i-1].Kind == RatingSum && p.Sums[i-1].Group < s.Group)
		}
		ok = ok && s.Kind <= InterfaceSum && within(maxMWPerRad, s.HighMW) && validCap(s.Cap) &&
			s.Shadow > 0 && s.Shadow <= maxMultiplier && s.OverMW >= 0 && s.OverMW <= maxUnitMW &&
			!slices.ContainsFunc(s.Parts, func(p Part) bool { return !within(maxMWPerRad, p.Weight) })
	}
	if !ok {
		return errors.New("a priced sum or a meter is out of range, or out of order")
	}
	return nil
}

// checkNet sees that each branch's net shadow price is what its sums make it, and that each rating
// keeps to the cap. Whether a sum is real is for the checks of its kind, so it must be one that those will look at.
func (b *Boundary) checkNet() error {
	if err := b.Pricing.validate(); err != nil {
		return err
	}
	net := map[int]float64{}
	for _, s := range b.Sums {
		own := s.Kind == InterfaceSum && b.interfaceAt(s.Group) >= 0
		for _, p := range s.Parts {
			if _, isTie := findTie(b.Ties, p.Branch); isTie || p.Region == b.Region {
				if b.Meter(p.Branch) == nil {
					return errors.New("a branch in a priced sum has no meter")
				}
				net[p.Branch] += float64(p.Weight * s.Shadow)
				own = own || s.Kind != InterfaceSum
			}
		}
		if !own {
			return errors.New("a sum is priced in a region that has no part in it")
		}
		if s.Kind == RatingSum {
			if err := b.checkPricedRating(s); err != nil {
				return err
			}
		}
	}
	for i, t := range b.Ties {
		net[t.ID] -= b.TieShadows[i]
	}
	for _, l := range b.Binding {
		net[l.Branch] -= l.Shadow
	}
	for _, unexplained := range net {
		if unexplained != 0 {
			return errors.New("a branch's net shadow price is not that of its sums")
		}
	}
	return nil
}

// checkPricedRating checks all of a priced rating but its limit and its flow: see checkRating.
func (b *Boundary) checkPricedRating(s PricedSum) error {
	if _, err := checkGroup([]PricedSum{s}, b.LineCap); err != nil || s.Cap != b.LineCap {
		return errors.New("no shadow price may be above the cap, and an overloaded branch must be priced at it")
	}
	owner := b.Region
	if i, isTie := findTie(b.Ties, s.Group); isTie {
		if _, isFrom := ownEnd(b.Buses, &b.Ties[i]); !isFrom {
			owner = b.Ties[i].Neighbour
		}
	}
	if s.Lister != owner || s.Parts[0].Region != owner {
		return errors.New("a priced rating must be listed under the region of its branch's From end")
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
	m.directWork = directWork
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
// which cancel only within each branch: see secure.LargestTerm.
func (m *market) sumMW(p *point, s *sumRow) (mw float64) {
	for k, part := range s.rows {
		mw += s.Parts[k].Weight * m.branchMW(p, part)
	}
	if s.overload >= 0 {
		mw -= m.overMW(p.takenMW)[s.overload]
	}
	return mw
}

// ratingSum returns the side of the rating in row j that a multiplier prices.
//
// A market has thousands of ratings, and few bind. So both sides of one share their branch's row, whose
// multiplier stops at the cap. That is the same as buying an overload, since only one side can have one.
func (m *market) ratingSum(j int, multiplier float64) *sumRow {
	r, side := &m.rows[j], math.Copysign(1, multiplier)
	owner := r.input
	if j < m.firstLine[0] { // a tie is its From end's
		owner = m.owner(r.terms[0].Bus)
	}
	part := Part{m.in[owner].Region, r.key.branch, side}
	return &sumRow{&Sum{RatingSum, r.key.branch, int(side), []Part{part}, r.ratingMW, m.LinePriceCap}, []int{j}, m.inputsOf(j), -1}
}

// overloadMW is how far row j gives way at a point.
func (m *market) overloadMW(p *point, j int) float64 {
	r := &m.rows[j]
	switch {
	case r.sum != nil && r.sum.overload >= 0:
		return m.overMW(p.takenMW)[r.sum.overload]
	case m.capped(j) && math.Abs(p.multipliers[j]) == r.ceiling:
		flowMW := m.flowMW(p, j)
		return min(breachMW(flowMW, r.lowMW, r.highMW, 0), breachMW(flowMW, r.lowMW, r.highMW, p.multipliers[j]), maxUnitMW)
	}
	return 0
}

// capped reports whether row j gives way at its ceiling, and that is a real price.
func (m *market) capped(j int) bool {
	return j >= len(m.roots) && m.rows[j].sum == nil && m.rows[j].ceiling == m.LinePriceCap
}

// pricing returns what each region is told of a point's sums.
func (m *market) pricing(p *point) []Pricing {
	all, metered := make([]Pricing, len(m.in)), map[int]bool{}
	for j := len(m.roots); j < len(m.rows); j++ {
		if p.multipliers[j] == 0 {
			continue
		}
		s, shadow := m.rows[j].sum, p.multipliers[j]
		if s == nil {
			s, shadow = m.ratingSum(j, shadow), math.Abs(shadow)
		}
		priced := PricedSum{Sum: *s.Sum, Shadow: shadow, OverMW: m.overloadMW(p, j), Lister: s.lister(m.in[m.rows[j].input].Region)}
		for _, i := range s.told {
			all[i].Sums = append(all[i].Sums, priced)
		}
		for _, part := range s.rows {
			metered[part] = true
		}
	}
	for j := range metered {
		for _, i := range m.inputsOf(j) {
			all[i].Meters = append(all[i].Meters, Meter{m.rows[j].key.branch, m.branchMW(p, j)})
		}
	}
	for i := range all {
		slices.SortStableFunc(all[i].Sums, func(a, b PricedSum) int { return a.rank() - b.rank() })
		slices.SortFunc(all[i].Meters, func(a, b Meter) int { return a.Branch - b.Branch })
	}
	return all
}

// readSums takes a point's multipliers from the sums that an update prices, and reports whether the slices
// say just what that point does. The point holds their net shadow prices until then. Flows are for checkMeters.
func (m *market) readSums(p *point, u *Update) bool {
	stated := slices.Clone(p.multipliers[:m.firstSum()])
	told := map[rowKey]PricedSum{}
	for i := range u.Slices {
		for _, s := range u.Slices[i].Sums {
			told[s.key()] = s
		}
	}
	for j := len(m.roots); j < len(m.rows); j++ {
		r := &m.rows[j]
		if r.sum == nil {
			p.multipliers[j] = u.Slices[r.input].rating(r.key.branch).signedShadow()
		} else if priced, ok := told[r.key]; ok {
			p.multipliers[j] = priced.Shadow
			if r.sum.overload >= 0 {
				m.overMW(p.takenMW)[r.sum.overload] = priced.OverMW
			}
		}
	}
	same := func(got, want PricedSum) bool {
		if want.Kind == RatingSum {
			want.OverMW = told[want.key()].OverMW
		}
		return got.Equal(want)
	}
	ok := slices.Equal(m.net(p.multipliers), stated)
	for i, want := range m.pricing(p) {
		got := &u.Slices[i]
		ok = ok && slices.EqualFunc(got.Sums, want.Sums, same) &&
			slices.EqualFunc(got.Meters, want.Meters, func(a, b Meter) bool { return a.Branch == b.Branch })
	}
	return ok
}

// checkMeters sees that an update's meters, and its ratings' overloads, are those of its point's flows.
func (m *market) checkMeters(worst *fault, p *point, u *Update, size *sizes) {
	for j := len(m.roots); j < m.firstSum(); j++ {
		branch, toleranceMW := m.rows[j].key.branch, step/10+relativeError*(size.total+size.rows[j])
		for _, i := range m.inputsOf(j) {
			if meter := u.Slices[i].Meter(branch); meter != nil {
				worst.note(meter.FlowMW-m.branchMW(p, j), toleranceMW, "a meter is not its branch's flow", i)
				worst.note(u.Slices[i].rating(branch).OverMW-m.overloadMW(p, j), toleranceMW, "an overload is not that of the flows", i)
			}
		}
	}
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
