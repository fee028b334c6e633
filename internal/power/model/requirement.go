package model

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// A requirement for reserve is the sum of the regions' obligations, and any region's awards may meet it. No agent can be
// shown every region. So a round that may be the last adds up both along a tree, as it does an island's injections: see island.go.
// The nodes are the regions, in order, and their places in the tree are fixed. Each checks its own addition, and that those
// just below it were told the same of the whole. The first region's sum is the whole.

// RegionsBelow returns the indices of the regions that are just below one, among so many.
func RegionsBelow(index, regions int) (below []int) {
	for child := 2*index + 1; child < min(2*index+3, regions); child++ {
		below = append(below, child)
	}
	return below
}

// A Cover is what some regions add to a requirement, and to the awards that count toward it.
type Cover struct {
	RequiredMW float64
	MW         float64
	HeldMW     float64 // the part of MW that absent regions hold
	BackMW     float64 // what the take-back adds to MW
}

// Plus gives the same bits on every processor.
func (c Cover) Plus(d Cover) Cover {
	return Cover{roundedSum(c.RequiredMW+d.RequiredMW, StepsPerUnit), c.MW + d.MW, c.HeldMW + d.HeldMW, c.BackMW + d.BackMW}
}

// A Tally is what one region is told of a requirement: its own cover, that with all the regions below it, and the pool's.
type Tally struct {
	grid.Requirement
	Own, Below, Whole Cover
}

// Tallies has one for each of the pool's requirements, ascending.
type Tallies []Tally

// RequirementEntry names the entry that has the awards which count toward a requirement.
func RequirementEntry(q grid.Requirement) EntryName {
	return EntryName{Kind: RequirementSum, ID: q.ID()}
}

// RequirementSums returns the limits that a requirement makes: one for each step of its demand curve. Each asks for all but what
// the earlier steps let go, and gives way at the amount by which its step raises the price. So their shadow prices add up to the
// requirement's, and the first one's overload is its shortfall.
func RequirementSums(rules grid.ReserveRules, q grid.Requirement, requiredMW float64) (sums []Sum) {
	steps := rules.Products[q.Product-1].Shortfall
	if len(steps) == 0 {
		steps = []grid.ShortfallStep{{Share: 1}}
	}
	var last grid.ShortfallStep
	for k, step := range steps {
		askedMW := requiredMW - float64(last.Share*requiredMW)
		sums = append(sums, Sum{Kind: RequirementSum, Group: q.ID()*grid.MaxShortfallSteps + k, HighMW: 0 - askedMW, Cap: step.Price - last.Price})
		last = step
	}
	return sums
}

// OfKind returns the priced sums of one kind.
func (p *Pricing) OfKind(kind SumKind) (sums []PricedSum) {
	for i := range p.Sums {
		if p.Sums[i].Kind == kind {
			sums = append(sums, p.Sums[i])
		}
	}
	return sums
}

// A Cleared requirement is what a dispatch publishes of one. Its figures have six decimals.
type Cleared struct {
	grid.Requirement
	RequiredMW float64
	MW         float64 // of the awards that count
	HeldMW     float64 // the part of those that absent regions hold
	ShortMW    float64
	Shadow     float64
}

// Requirements are ascending by zone and then by product.
type Requirements []Cleared

// Requirements returns what valid boundary values say of the whole pool's.
func (b *Boundary) Requirements() (list Requirements) {
	if len(b.Tallies) == 0 {
		return nil
	}
	shadows, shortMW := map[EntryName]float64{}, map[EntryName]float64{}
	for _, s := range b.OfKind(RequirementSum) {
		name, _ := s.Entry()
		shadows[name] += s.Published().Shadow
		shortMW[name] = max(shortMW[name], s.Published().OverMW)
	}
	six := func(x float64) float64 { return roundedSum(max(x, 0), StepsPerUnit) }
	for _, t := range b.Tallies {
		name := RequirementEntry(t.Requirement)
		list = append(list, Cleared{Requirement: t.Requirement, RequiredMW: t.Whole.RequiredMW, MW: six(t.Whole.MW + t.Whole.BackMW),
			HeldMW: six(t.Whole.HeldMW), ShortMW: six(shortMW[name]), Shadow: six(shadows[name])})
	}
	return list
}

// Find returns a requirement as it was cleared. Its figures are 0 if the list lacks it.
func (list Requirements) Find(q grid.Requirement) Cleared {
	if at, found := slices.BinarySearchFunc(list, q.ID(), func(c Cleared, id int) int { return c.ID() - id }); found {
		return list[at]
	}
	return Cleared{Requirement: q}
}

// PriceOf is what an award earns, in $/MWh: the shadow prices of all the requirements that it counts toward.
func (list Requirements) PriceOf(rules grid.ReserveRules, a Award) (price float64) {
	for _, q := range rules.Served(a.Gen, a.Product) {
		price += list.Find(q).Shadow
	}
	return roundedSum(price, StepsPerUnit)
}

// SettlementPerH is what a region with these outputs owes for reserve, or is owed if it is negative. It pays for its
// obligations' share of all the awards, and is paid for its own. Every processor gets the same bits.
func (list Requirements) SettlementPerH(rules grid.ReserveRules, o *Outputs) (perH float64) {
	ownMW := o.Awards.CountedMW(rules)
	for _, c := range list {
		boughtMW := float64(c.MW*ObligedMW(o.Obligations, c.Requirement))/c.RequiredMW - ownMW[c.Requirement]
		perH += float64(c.Shadow * boughtMW)
	}
	return RoundedPerH(perH)
}

// Validate checks a list from a sender who may be hostile.
func (list Requirements) Validate() error {
	insane := func(c Cleared) bool {
		figures := []float64{c.RequiredMW, c.MW, c.HeldMW, c.ShortMW, c.Shadow}
		return c.Requirement.Validate() != nil || c.RequiredMW == 0 ||
			slices.ContainsFunc(figures, func(x float64) bool { return x < 0 || !validSum(x, StepsPerUnit) })
	}
	if !Ascending(list, Cleared.ID) || slices.ContainsFunc(list, insane) {
		return errors.New("requirements must be in order and above 0, with figures of six decimals that are not negative")
	}
	return nil
}

// Code implements wire.Value. Each requirement is its zone and its product (unsigned), and its five figures as floats.
func (list *Requirements) Code(c *wire.Coder) {
	wire.Each(c, (*[]Cleared)(list), grid.MaxRequirements, func(c *wire.Coder, x *Cleared) {
		codeRequirement(c, &x.Requirement)
		for _, v := range []*float64{&x.RequiredMW, &x.MW, &x.HeldMW, &x.ShortMW, &x.Shadow} {
			c.Float(v)
		}
	})
}

// Validate checks the ranges of tallies from a sender who may be hostile.
func (list Tallies) Validate() error {
	insane := func(t Tally) bool {
		return t.Requirement.Validate() != nil || slices.ContainsFunc([]Cover{t.Own, t.Below, t.Whole}, func(c Cover) bool {
			return !dense.Within(MaxBaseMW, c.RequiredMW, c.MW, c.HeldMW, c.BackMW)
		})
	}
	if !Ascending(list, Tally.ID) || slices.ContainsFunc(list, insane) {
		return errors.New("the tallies of reserve are out of range, or out of order")
	}
	return nil
}

// Code implements wire.Value.
func (list *Tallies) Code(c *wire.Coder) {
	wire.Each(c, (*[]Tally)(list), grid.MaxRequirements, func(c *wire.Coder, t *Tally) {
		codeRequirement(c, &t.Requirement)
		for _, x := range []*Cover{&t.Own, &t.Below, &t.Whole} {
			for _, v := range []*float64{&x.RequiredMW, &x.MW, &x.HeldMW, &x.BackMW} {
				codeRating(c, v)
			}
		}
	})
}
