package dispatch

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A dispatch's head has its requirements for reserve, so every agent seals the same prices for them. Each agent sees that
// they are those which it was told in the last round, and checks its own place in the tree that adds them up: see
// model/requirement.go. Its auditors do that for an absent region. Any reader can add up the published awards and obligations.

// Shortfall is the kind of Violation that a requirement has.
const Shortfall = "shortfall"

// below lists the regions that are just below one in that tree. A pool without reserves has none.
func below(r *pool.Roster, region int) (regions []int) {
	if len(r.Settings.Market.Products) == 0 {
		return nil
	}
	index, _ := r.Index(region)
	for _, child := range model.RegionsBelow(index, len(r.Agents)) {
		regions = append(regions, r.Region(child))
	}
	return regions
}

// ErrRequirements says that a head's requirements are not those of a region's boundary values.
var ErrRequirements = errors.New("the dispatch does not publish the requirements for reserve as they were cleared")

// CheckReserves makes one region's checks. v must hold the region, with valid boundary values, and its partners.
func (v Neighbourhood) CheckReserves(r *pool.Roster, head *Head, region int) error {
	own := &v[region].Boundary
	if !slices.Equal(head.Requirements, own.Requirements()) {
		return ErrRequirements
	}
	var children []*model.Boundary
	for _, child := range below(r, region) {
		children = append(children, &v[child].Boundary)
	}
	index, _ := r.Index(region)
	return check.Tallies(own, index, children)
}

// checkCovers is the check of the head's requirements that needs only the parts.
func (h *Head) checkCovers(r *pool.Roster, parts []Part) error {
	covers, rules := check.Covers{}, r.Settings.Market.ReserveRules
	for i := range parts {
		covers.Add(&parts[i].Outputs, rules, !h.Covers(parts[i].Region))
	}
	return covers.Check(h.Requirements, rules)
}

// checkRequirements sees that a head's requirements are sane, and that the pool could have them.
func (h *Head) checkRequirements(r *pool.Roster) error {
	if slices.ContainsFunc(h.Requirements, func(c model.Cleared) bool { return !r.Settings.Market.HasRequirement(c.Requirement) }) {
		return errors.New("the dispatch has a requirement for a product or a zone that the pool does not have")
	}
	return h.Requirements.Validate()
}

// Held awards and obligations go by the numbers of products and zones, and their region cannot restate them. So they hold
// only while each number keeps its meaning. One that is dropped has not, since a later amendment could give it another.

// keepsProducts allows new products at the end, and any change of the demand curves.
func keepsProducts(then, now []grid.Product) bool {
	towardOld := func(p grid.Product) (products []int) {
		for other := 1; other <= len(then); other++ {
			if slices.Contains(p.CountsToward, other) {
				products = append(products, other)
			}
		}
		return products
	}
	return len(now) >= len(then) && slices.EqualFunc(then, now[:len(then)], func(a, b grid.Product) bool {
		return sameProduct(a, b) && slices.Equal(towardOld(a), towardOld(b))
	})
}

func sameProduct(a, b grid.Product) bool {
	return a.Name == b.Name && a.Direction == b.Direction && a.Minutes == b.Minutes
}

// dropReserves takes from a stand-in and its outputs the awards and obligations whose numbers have lost their meaning
// since the last dispatch, and what those awards cost.
func (g *Holding) dropReserves(x *interior.Fixed, o *model.Outputs) {
	was, is := g.then.Settings.Market.Products, g.now.Settings.Market.Products
	dropped := func(product int) bool {
		return product > min(len(was), len(is)) || !sameProduct(was[product-1], is[product-1])
	}
	for _, awards := range []*model.Awards{&x.Awards, &o.Awards} {
		*awards = slices.DeleteFunc(slices.Clone(*awards), func(a model.Award) bool { return dropped(a.Product) })
	}
	for _, owed := range []*[]grid.Obligation{&x.Equipment.Obligations, &o.Obligations} {
		*owed = slices.DeleteFunc(slices.Clone(*owed), func(o grid.Obligation) bool {
			return dropped(o.Product) || o.Zone != 0 && !keepsZone(g.then, g.now, o.Zone)
		})
	}
	x.AwardsPerH = slices.Clone(x.AwardsPerH)
	for i, perH := range x.AwardsPerH {
		if !dropped(i + 1) {
			continue
		}
		less := *o
		less.CostPerH, x.AwardsPerH[i] = model.RoundedPerH(o.CostPerH-perH), 0
		if less.Validate() == nil { // a liar's figure must not leave a part that no dispatch can have
			*o = less
		}
	}
}

// keepsZones allows new zones at the end, and a zone to gain or lose a generator that joins or leaves the pool.
func keepsZones(then, now *pool.Roster) bool {
	for i := range then.Settings.Market.Zones {
		if !keepsZone(then, now, i+1) {
			return false
		}
	}
	return true
}

func keepsZone(then, now *pool.Roster, zone int) bool {
	inBoth := func(gen int) bool {
		has := func(m *pool.Member) bool { return genBus(&m.Territory, gen) != 0 }
		return slices.ContainsFunc(then.Agents, has) && slices.ContainsFunc(now.Agents, has)
	}
	leaves := func(from, to []int) bool {
		return slices.ContainsFunc(from, func(gen int) bool { return !Subset([]int{gen}, to) && inBoth(gen) })
	}
	was, is := then.Settings.Market.Zones, now.Settings.Market.Zones
	return zone <= min(len(was), len(is)) && !leaves(was[zone-1], is[zone-1]) && !leaves(is[zone-1], was[zone-1])
}

// Shortfalls lists those of a checked head's requirements. Each has the mean price of the steps that it takes.
func Shortfalls(rules grid.ReserveRules, list model.Requirements) (violations []Violation) {
	for _, c := range list {
		if c.ShortMW > 0 {
			price := model.Rounded(rules.Products[c.Product-1].ShortfallPerH(c.ShortMW, c.RequiredMW)/c.ShortMW, model.StepsPerUnit)
			violations = append(violations, Violation{Kind: Shortfall, Zone: &c.Zone, Product: c.Product, MW: c.ShortMW, Price: price})
		}
	}
	return violations
}
