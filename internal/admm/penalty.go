package admm

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/wire"
)

// Shortages and surpluses are units like any other (units.go). A branch that may give way at
// a price is a limit whose shadow price has a cap. At the cap the flow may pass the limit,
// and the update says by how much. Every check then holds the flow to the limit plus that
// overload, so an overload can be neither hidden nor invented.

// An Unbalance is a bus's shortage or surplus. It is always above 0.
type Unbalance struct {
	Bus int
	MW  float64
}

// An Overload is how far a branch's flow is beyond its limit. It is always above 0.
type Overload struct {
	Branch int
	MW     float64
}

func (v *Unbalance) fields() (*int, *float64) { return &v.Bus, &v.MW }
func (v *Overload) fields() (*int, *float64)  { return &v.Branch, &v.MW }

// Overloads are ascending by branch.
type Overloads []Overload

// Code implements wire.Value.
func (list *Overloads) Code(c *wire.Coder) {
	codeSeries(c, (*[]Overload)(list), (*Overload).fields, false)
}

// Validate rejects overloads that the encoding would not carry exactly.
func (list Overloads) Validate() error {
	if !validAmounts(list, (*Overload).fields) {
		return errors.New("overloads must be ascending by branch and above 0, with at most six decimals")
	}
	return nil
}

func validAmounts[T any](list []T, fields func(*T) (*int, *float64)) bool {
	return validSeries(list, fields) && !slices.ContainsFunc(list, func(entry T) bool { _, mw := fields(&entry); return *mw <= 0 })
}

// of returns a branch's overload, or 0.
func (list Overloads) of(branch int) float64 {
	if i, ok := slices.BinarySearchFunc(list, branch, func(o Overload, branch int) int { return o.Branch - branch }); ok {
		return list[i].MW
	}
	return 0
}

// giveMW is by how much a branch's limit gives way.
func (s *Slice) giveMW(branch int) float64 {
	return branchSlackMW(branch, s.SlackMW) + s.Over.of(branch)
}
func (b *Boundary) giveMW(branch int) float64 {
	return branchSlackMW(branch, b.SlackMW) + b.Over.of(branch)
}

// Overloads returns those that a dispatch lists under this region: of its lines, and of its
// ties whose From end is here. b must be valid.
func (b *Boundary) Overloads() (list Overloads) {
	for _, o := range b.Over {
		if i, isTie := findTie(b.Ties, o.Branch); isTie {
			if _, isFrom := ownEnd(b.Buses, &b.Ties[i]); !isFrom {
				continue
			}
		}
		list = append(list, o)
	}
	return list
}

// validateCap sees that no shadow price is above the cap, and that only branches at the cap give way.
func (b *Boundary) validateCap() error {
	if err := b.Over.Validate(); err != nil {
		return err
	}
	ok := validCap(b.LineCap) && (b.LineCap > 0 || len(b.Over) == 0)
	if b.LineCap > 0 {
		for i, t := range b.Ties {
			ok = ok && within(b.LineCap, b.rated(t.ID, b.TieShadows[i]))
		}
		ok = ok && !slices.ContainsFunc(b.Binding, func(l Constraint) bool { return !within(b.LineCap, b.rated(l.Branch, l.Shadow)) })
	}
	for _, o := range b.Over {
		shadow := b.shadow(o.Branch)
		if i, isTie := findTie(b.Ties, o.Branch); isTie {
			shadow = b.TieShadows[i]
		}
		ok = ok && math.Abs(b.rated(o.Branch, shadow)) == b.LineCap
	}
	if !ok {
		return errors.New("no shadow price may be above the cap, and an overloaded branch must be priced at it")
	}
	return nil
}

func validCap(price float64) bool { return price >= 0 && price <= grid.MaxPenalty }

// soft reports whether row j gives way at a real price.
func (m *market) soft(j int) bool {
	return j >= len(m.roots) && j < m.firstSum() && m.rows[j].ceiling == m.LinePriceCap
}

// overloadMW is how far row j gives way at a point.
func (m *market) overloadMW(p *point, j int) float64 {
	r := &m.rows[j]
	switch {
	case !m.soft(j):
	case p.multipliers[j] == r.ceiling:
		return min(max(0, m.flowMW(p, j)-r.highMW), maxUnitMW)
	case p.multipliers[j] == -r.ceiling:
		return min(max(0, r.lowMW-m.flowMW(p, j)), maxUnitMW)
	}
	return 0
}

// eachBranch calls do for each row that is a branch, with each region that is told of it.
func (m *market) eachBranch(do func(j, input int)) {
	for k, t := range m.ties {
		do(len(m.roots)+k, t.ends[0].input)
		do(len(m.roots)+k, t.ends[1].input)
	}
	for j := m.firstLine[0]; j < m.firstSum(); j++ {
		do(j, m.rows[j].input)
	}
}

// listOverloads writes a point's overloads into its slices.
func (m *market) listOverloads(p *point, u *Update) {
	m.eachBranch(func(j, input int) {
		if mw := rounded(m.overloadMW(p, j), stepsPerUnit); mw > 0 {
			u.Slices[input].Over = append(u.Slices[input].Over, Overload{m.rows[j].key.branch, mw})
		}
	})
	for i := range u.Slices {
		slices.SortFunc(u.Slices[i].Over, func(a, b Overload) int { return a.Branch - b.Branch })
	}
}

// overloadExcess measures, in tolerances, how far an update's overloads are from its point's.
func (m *market) overloadExcess(p *point, u *Update, size *sizes) float64 {
	worst, unaccounted := fault{}, 0
	for _, s := range u.Slices {
		unaccounted += len(s.Over)
	}
	m.eachBranch(func(j, input int) {
		listedMW := u.Slices[input].Over.of(m.rows[j].key.branch)
		if listedMW > 0 && m.overloadMW(p, j) > 0 {
			unaccounted--
		}
		worst.note(listedMW-m.overloadMW(p, j), step+relativeError*(size.total+size.rows[j]), "", input)
	})
	if unaccounted != 0 {
		return math.Inf(1)
	}
	return worst.excess
}

// PenaltyPerH is what a region's violations cost at a pool's prices.
func PenaltyPerH(p grid.Penalties, o *Outputs, overloads Overloads) float64 {
	overMW := 0.0
	for _, v := range overloads {
		overMW += v.MW
	}
	return p.ShortagePrice*totalMW(o.Shortages) + p.SurplusPrice*totalMW(o.Surpluses) + p.LinePriceCap*overMW
}

func totalMW(list []Unbalance) (mw float64) {
	for _, v := range list {
		mw += v.MW
	}
	return mw
}

// CheckPenalties sees that load goes unserved only where its price has reached the shortage
// price, that output is dumped only where it has fallen to minus the surplus price, and that
// no shadow price is above the cap. It needs only what a dispatch publishes.
func (o *Outputs) CheckPenalties(p grid.Penalties) error { return o.checkPenalties(p, 2) }

func (o *Outputs) checkPenalties(p grid.Penalties, k leeway) error {
	tolerance := k * 2 * signedPrice
	for _, v := range o.Shortages {
		if lmp, ok := o.price(v.Bus); !ok || p.ShortagePrice == 0 || lmp < p.ShortagePrice-tolerance {
			return fmt.Errorf("it leaves load unserved at bus %d, which is not its own or is not priced at the pool's shortage price", v.Bus)
		}
	}
	for _, v := range o.Surpluses {
		if lmp, ok := o.price(v.Bus); !ok || p.SurplusPrice == 0 || lmp > -p.SurplusPrice+tolerance {
			return fmt.Errorf("it has a surplus at bus %d, which is not its own or is not priced at the pool's surplus price", v.Bus)
		}
	}
	for _, c := range o.Constraints {
		if p.LinePriceCap > 0 && !within(p.LinePriceCap+step, c.Shadow) {
			return fmt.Errorf("it prices branch %d above the pool's cap", c.Branch)
		}
	}
	return nil
}

// wake gives a sleeping shortage or surplus a supply line once its bus's price is half way to
// its own. Until then it has no slope, so that plain reports do not hold every bus's load.
func (u *unit) wake(s supply, price float64) supply {
	if price/u.C1 < 0.5 && u.resting(s.mw) {
		return supply{mw: s.mw}
	}
	s.slope, s.price, s.blur, s.held = u.neutral, u.C1, 0, !u.marginal(s.mw)
	if bid := u.bid(s.mw); bid.regret(price, 0) == 0 {
		s.slope, s.price = u.neutral/warmSpread, price
	}
	return s
}
