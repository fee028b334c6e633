package check

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// These are the checks of Limits and Caps for the requirements for reserve: see model/requirement.go.

// checkReserves sees that a claim states its awards and obligations alike throughout, and that those are what was counted.
func (c Claim) checkReserves(k ToleranceFactor) error {
	out, b := &c.Result.Outputs, &c.Result.Boundary
	if !slices.Equal(out.Awards, c.StandIn.Awards) || !slices.Equal(out.Obligations, b.Ratings.Obligations) {
		return errors.New("it publishes other awards than its stand-in holds, or other obligations than its report has")
	}
	if slices.ContainsFunc(out.Awards, func(a model.Award) bool { return !c.Reserves.HasProduct(a.Product) }) ||
		slices.ContainsFunc(out.Obligations, func(o grid.Obligation) bool { return !c.Reserves.HasRequirement(o.Requirement) }) {
		return errors.New("it has an award or an obligation for a product or a zone that the pool does not have")
	}
	return cmp.Or(checkCovers(b, c.Reserves, out.Awards, false, k), checkRequirements(b, c.Reserves, k))
}

// HeldReserves checks what an absent region was told of the requirements. Its boundary values must have passed [StandIn].
func HeldReserves(s *model.StandIn, b *model.Boundary, rules grid.ReserveRules, k ToleranceFactor) error {
	return cmp.Or(checkCovers(b, rules, s.Awards, true, k), checkRequirements(b, rules, k))
}

// checkCovers sees that a region's own covers are its obligations and its awards.
func checkCovers(b *model.Boundary, rules grid.ReserveRules, awards model.Awards, held bool, k ToleranceFactor) error {
	for _, o := range b.Ratings.Obligations {
		if rules.HasRequirement(o.Requirement) && !slices.ContainsFunc(b.Tallies, func(t model.Tally) bool { return t.Requirement == o.Requirement }) {
			return fmt.Errorf("its obligation for %v was not counted", o.Requirement)
		}
	}
	countedMW := awards.CountedMW(rules)
	for _, t := range b.Tallies {
		mw := countedMW[t.Requirement]
		want := model.Cover{RequiredMW: model.ObligedMW(b.Ratings.Obligations, t.Requirement), MW: t.Own.MW, BackMW: t.Own.BackMW}
		if held {
			want.MW, want.HeldMW, want.BackMW = mw, mw, 0
		}
		toleranceMW := 2*exactToleranceMW(mw) + 2*model.SnappedAwardMW*float64(len(awards))
		if t.Own != want || !dense.Within(k*toleranceMW, t.Own.MW+t.Own.BackMW-mw) {
			return fmt.Errorf("its obligation or its awards are not those that were counted for %v", t.Requirement)
		}
	}
	return nil
}

// checkRequirements sees that each requirement is met, or is short on its demand curve, and has a price only if it has nothing to spare.
func checkRequirements(b *model.Boundary, rules grid.ReserveRules, k ToleranceFactor) error {
	priced := b.OfKind(model.RequirementSum)
	for _, t := range b.Tallies {
		if !rules.HasRequirement(t.Requirement) || !(t.Whole.RequiredMW > 0) {
			return fmt.Errorf("the pool has no requirement for %v", t.Requirement)
		}
		for _, sum := range model.RequirementSums(rules, t.Requirement, t.Whole.RequiredMW) {
			s := model.PricedSum{Sum: sum}
			if len(priced) > 0 && priced[0].Sum.Equal(&sum) {
				s, priced = priced[0], priced[1:]
			}
			if err := checkStep(s, t.Whole, b.RelaxationMW, k); err != nil {
				return fmt.Errorf("the requirement for %v %w", t.Requirement, err)
			}
		}
	}
	if len(priced) > 0 {
		return errors.New("a requirement is priced that does not follow from the regions' obligations and the pool's rules")
	}
	return nil
}

// checkStep checks one of a requirement's sums, which may have no price. How far the take-back may move a priced one is for takeBackBorder.
func checkStep(s model.PricedSum, whole model.Cover, relaxationMW float64, k ToleranceFactor) error {
	_, before := model.CheckGroup([]model.PricedSum{s}, s.Cap)
	_, after := model.CheckGroup([]model.PricedSum{s.Published()}, s.Cap)
	if err := cmp.Or(before, after); err != nil {
		return err
	}
	highMW, toleranceMW := s.HighMW+s.RelaxationMW(relaxationMW), k*exactToleranceMW(whole.RequiredMW)
	if mw := model.BreachMW(-whole.MW-s.OverMW, math.Inf(-1), highMW, s.Shadow); !dense.Within(toleranceMW, mw) {
		return fmt.Errorf("is %.3g MW short, or has that much to spare though it has a price", mw)
	}
	if s.Back != nil && !dense.Within(k*exactMW, s.Back.PartsMW[0]+whole.BackMW) ||
		s.Back == nil && -whole.MW-whole.BackMW-s.OverMW > highMW+toleranceMW {
		return errors.New("is misstated by the take-back, or left short by it")
	}
	return nil
}

// Tallies checks one region's addition, and that those just below it were told the same of every requirement.
// The boundary values must be valid. index is the region's among all, and below are in order.
func Tallies(own *model.Boundary, index int, below []*model.Boundary) error {
	for _, b := range below {
		sameWhole := func(x, y model.Tally) bool { return x.Requirement == y.Requirement && x.Whole == y.Whole }
		if !slices.EqualFunc(own.Tallies, b.Tallies, sameWhole) ||
			!slices.EqualFunc(own.OfKind(model.RequirementSum), b.OfKind(model.RequirementSum), model.PricedSum.Equal) {
			return fmt.Errorf("regions %d and %d were told different things of the requirements for reserve", own.Region, b.Region)
		}
	}
	for n, t := range own.Tallies {
		sum := t.Own
		for _, b := range below {
			sum = sum.Plus(b.Tallies[n].Below)
		}
		if sum != t.Below || index == 0 && sum != t.Whole {
			return fmt.Errorf("the obligations or the awards for %v do not add up at region %d", t.Requirement, own.Region)
		}
	}
	return nil
}

// AllTallies is [Tallies] for every region of a dispatch.
func AllTallies(all map[int]*model.Boundary) error {
	regions := slices.Sorted(maps.Keys(all))
	for i, region := range regions {
		var below []*model.Boundary
		for _, child := range model.RegionsBelow(i, len(regions)) {
			below = append(below, all[regions[child]])
		}
		if err := Tallies(all[region], i, below); err != nil {
			return err
		}
	}
	return nil
}

// Covers add up the published obligations and awards of a whole pool.
type Covers map[grid.Requirement]model.Cover

// Add counts one region.
func (c Covers) Add(o *model.Outputs, rules grid.ReserveRules, held bool) {
	for _, x := range o.Obligations {
		if rules.HasRequirement(x.Requirement) {
			c[x.Requirement] = c[x.Requirement].Plus(model.Cover{RequiredMW: x.MW})
		}
	}
	for q, mw := range o.Awards.CountedMW(rules) {
		own := model.Cover{MW: mw}
		if held {
			own.HeldMW = mw
		}
		c[q] = c[q].Plus(own)
	}
}

// publishedReserveMW is far more than the relaxation and all the rounding of a published requirement.
const publishedReserveMW = 1e-3

// Check sees that a dispatch's requirements are those sums, and that each price is on its demand curve. It needs only what is published.
func (c Covers) Check(list model.Requirements, rules grid.ReserveRules) error {
	required := 0
	for _, sum := range c {
		if sum.RequiredMW > 0 {
			required++
		}
	}
	if required != len(list) {
		return errors.New("the dispatch does not list just the requirements that its regions have obligations for")
	}
	for _, x := range list {
		if sum := c[x.Requirement]; x.RequiredMW != sum.RequiredMW || !dense.Within(publishedReserveMW+1e-9*sum.MW, x.MW-sum.MW, x.HeldMW-sum.HeldMW) {
			return fmt.Errorf("the requirement for %v is not the sum of the regions' obligations and awards", x.Requirement)
		}
		lackingMW, product := x.RequiredMW-x.MW, rules.Products[x.Product-1]
		least := shortfallPrice(product, lackingMW-publishedReserveMW, x.RequiredMW)
		most := shortfallPrice(product, lackingMW+publishedReserveMW, x.RequiredMW)
		const tolerance = 2 * grid.MaxShortfallSteps * model.SignedPrice
		if !dense.Within(publishedReserveMW, x.ShortMW-max(lackingMW, 0)) || x.Shadow < least-tolerance || x.Shadow > most+tolerance {
			return fmt.Errorf("the shortfall or the price of %v does not follow from its awards", x.Requirement)
		}
	}
	return nil
}

// shortfallPrice is that of a demand curve, where so much is lacking.
func shortfallPrice(p grid.Product, lackingMW, requiredMW float64) float64 {
	if lackingMW <= 0 {
		return 0
	}
	price := math.Inf(1)
	for _, step := range p.Shortfall {
		price = step.Price
		if lackingMW <= step.Share*requiredMW {
			break
		}
	}
	return price
}

// echoesRequirements reports whether a region's support is for the weights that a point gives the requirements.
func echoesRequirements(m *market.Problem, p *market.Point, s *model.Support, tolerance float64) bool {
	for j := m.FirstSum(); j < len(m.Rows); j++ {
		if key := m.Rows[j].Key; p.Multipliers[j] != 0 && key.Kind == model.RequirementSum {
			echoes := func(c model.Constraint) bool {
				return c.Branch == key.Branch && dense.Within(tolerance, c.Shadow-p.Multipliers[j])
			}
			if !slices.ContainsFunc(s.Requirements, echoes) {
				return false
			}
		}
	}
	return true
}
