package gridtest

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Security is what a dispatch adds under N-1, with the ratings and the cap that it is held to.
type Security struct {
	RatesMW map[int]float64
	Cap     float64
	Shadow  map[[2]int]float64 // by branch and contingency
	OverMW  map[int]float64
	// These count the contingencies that would split an island, and those that would leave it singular.
	Skipped, Singular int
	// Optional, unless it is nil, marks the branches inside absent regions. A pair with one of
	// those need not hold unless it is priced, and the count of skipped contingencies is then not judged.
	Optional map[int]bool
	// Unseen marks those of them whose flows and ratings are not known, so that a priced pair with one need not be full.
	Unseen map[int]bool
	// Kept are the pairs, by branch and contingency, that must hold both ways even so: see KeepPriced.
	Kept map[[2]int]bool
	// Listed, unless it is nil, says which branches are contingencies.
	Listed func(branch int) bool
	// Named are guarded against as well. Busy marks the buses that none may part.
	Named []grid.NamedContingency
	Busy  map[int]bool
}

// SecurityOf returns the regions' contingencies, ratings and cap, with nothing priced.
func SecurityOf(regions []*grid.Region) Security {
	s := Security{RatesMW: map[int]float64{}, Cap: regions[0].ContingencyPriceCap, Listed: regions[0].Contingencies.Has,
		Shadow: map[[2]int]float64{}, OverMW: map[int]float64{}, Optional: map[int]bool{}}
	s.Named, s.Busy = regions[0].Contingencies.Named, BusyBuses(regions)
	for _, b := range assemble(regions).branches {
		s.RatesMW[b.ID] = b.EmergencyMW
	}
	return s
}

// KeepPriced sets Kept. covering has, for each absent region, the priced pairs of the last dispatch that covered it. A pair
// must be kept if it had a price in that of each absent region that has one of its branches inside it.
func (s *Security) KeepPriced(regions []*grid.Region, covering map[int]map[[2]int]float64) {
	pricesOf := map[int]map[[2]int]float64{} // by line
	for _, r := range regions {
		for _, l := range r.Lines {
			if s.Optional[l.ID] {
				pricesOf[l.ID] = covering[r.ID]
			}
		}
	}
	s.Kept = map[[2]int]bool{}
	for _, priced := range covering {
		for pair := range priced {
			s.Kept[pair] = !slices.ContainsFunc(pair[:], func(id int) bool { return s.Optional[id] && pricesOf[id][pair] == 0 })
		}
	}
}

// mostFactor is the most MW that a branch may carry, after an outage, for each MW that is sent between two buses by way of the lost branch. Beyond it, the
// documents call the network that is left singular. Its limits must hold even so, while no LODF is above mostGuarded.
const mostFactor = 1e3

// mostGuarded is about where a loop cancels to eight digits, and so counts as leaving no power flow.
const mostGuarded = 1e8

// A tally counts the outages that would split an island, those that their owners can see to leave it singular, and all that do.
type tally struct{ skipped, seenSingular, singular int }

// eachOutage calls do with the network that each contingency leaves, and the branches that are limited in
// it. If only lines of the outage's own region are beyond guarding, the other regions' are still limited.
func (s Security) eachOutage(regions []*grid.Region, do func(lost loss, rest *network, limited []grid.Branch) error) (count tally, err error) {
	owner := map[int]int{} // of each line; 0 for a tie
	for _, r := range regions {
		for _, l := range r.Lines {
			owner[l.ID] = r.ID
		}
	}
	count.skipped, err = s.eachNamed(regions, do)
	if err != nil {
		return tally{}, err
	}
	whole := assemble(regions)
	for _, k := range whole.branches {
		if grid.IsEquivalent(k.ID) || s.Listed != nil && !s.Listed(k.ID) {
			continue
		}
		n := assemble(without(regions, k.ID))
		if n.island[n.index[k.From]] != n.island[n.index[k.To]] {
			count.skipped++
			continue
		}
		factors, limited, priced, largest := map[int]float64{}, n.branches, 0.0, 0.0 // the first by owner
		for i, factor := range n.factors(k) {
			id := n.branches[i].ID
			factors[owner[id]], largest = max(factors[owner[id]], math.Abs(factor)), max(largest, math.Abs(factor))
			if s.Shadow[[2]int{id, k.ID}] != 0 {
				priced = max(priced, math.Abs(factor))
			}
		}
		seenSwing, swing := whole.swings(k, regions)
		if exceeds(seenSwing*max(factors[0], factors[owner[k.ID]], priced), mostFactor) {
			count.seenSingular++
		}
		if exceeds(swing*largest, mostFactor) {
			count.singular++
		}
		if exceeds(factors[0], mostGuarded) {
			continue
		}
		if exceeds(factors[owner[k.ID]], mostGuarded) {
			limited = slices.DeleteFunc(slices.Clone(limited), func(b grid.Branch) bool { return owner[b.ID] == owner[k.ID] })
		}
		if err := do(loss{k.ID, []grid.Branch{k}, nil}, n, limited); err != nil {
			return tally{}, err
		}
	}
	return count, nil
}

// factors has what each branch carries of 1 MW sent between the ends of one that is lost.
func (n *network) factors(lost grid.Branch) []float64 {
	sent := make([]float64, len(n.buses))
	sent[n.index[lost.From]], sent[n.index[lost.To]] = 1, -1
	_, flowMW := n.drive(sent, func(grid.Branch) float64 { return 0 })
	return flowMW
}

// swings returns the most that a branch carries of 1 MW sent between two buses, and at least 1. The first
// figure is for the buses that its owner knows, which are its own and the ends of ties, and the second for all.
func (n *network) swings(k grid.Branch, regions []*grid.Region) (seen, all float64) {
	if !slices.ContainsFunc(n.branches, func(b grid.Branch) bool { return b.MWPerRad < 0 }) {
		return 1, 1
	}
	known := map[int]bool{}
	for _, r := range regions {
		owns := slices.ContainsFunc(r.Buses, func(b grid.Bus) bool { return b.ID == k.From })
		for _, b := range r.Buses {
			known[b.ID] = known[b.ID] || owns
		}
		for _, t := range r.Ties {
			known[t.From], known[t.To] = true, true
		}
	}
	var seenShares, shares []float64
	for i, share := range n.shares(k) {
		if n.island[i] != n.island[n.index[k.From]] {
			continue
		}
		if shares = append(shares, share); known[n.buses[i].ID] {
			seenShares = append(seenShares, share)
		}
	}
	spread := func(shares []float64) float64 { return max(1, slices.Max(shares)-slices.Min(shares)) }
	return spread(seenShares), spread(shares)
}

// CheckSecure is CheckOptimal under N-1. It takes each branch out in turn and solves the flows afresh.
func CheckSecure(regions []*grid.Region, d Dispatch, s Security) error {
	pulls, err := s.Pulls(regions, d)
	if err != nil {
		return err
	}
	return CheckPulled(regions, d, pulls)
}

// Pulls is what the pairs do to the prices.
type Pulls struct {
	shadow map[int]float64 // what they add to each branch's shadow price
}

// Pulls checks the pairs, and returns what they do to the prices.
func (s Security) Pulls(regions []*grid.Region, d Dispatch) (Pulls, error) {
	whole, pulls := assemble(regions), Pulls{map[int]float64{}}
	worstMW, sums, priced := map[int]float64{}, map[int]float64{}, 0
	lost := map[int]float64{}
	pull := func(branch int, by float64) { // Kahan's sum, since hundreds of vast terms may all round the same way
		before := pulls.shadow[branch]
		by += lost[branch]
		pulls.shadow[branch] += by
		lost[branch] = by - (pulls.shadow[branch] - before)
	}
	count, err := s.eachOutage(regions, func(k loss, n *network, limited []grid.Branch) error {
		flowMW, _ := n.flows(k.pickedUp(d.injections()))
		for _, b := range limited {
			if !s.Optional[b.ID] && !s.Optional[k.ID] || s.Kept[[2]int{b.ID, k.ID}] {
				worstMW[b.ID] = max(worstMW[b.ID], math.Abs(flowMW[b.ID]))
			}
			if shadow, ok := s.Shadow[[2]int{b.ID, k.ID}]; ok {
				if shadow != 0 && !s.Unseen[b.ID] && !s.Unseen[k.ID] && exceeds(math.Abs(flowMW[b.ID]-math.Copysign(s.RatesMW[b.ID]+s.OverMW[b.ID], shadow)), ToleranceMW) {
					return fmt.Errorf("branch %d is priced for the loss of %d, but would not be full: it would carry %g MW of %g", b.ID, k.ID, flowMW[b.ID], s.RatesMW[b.ID]+s.OverMW[b.ID])
				}
				shares := n.shares(b)
				sums[b.ID], priced = sums[b.ID]+math.Abs(shadow), priced+1
				pulls.shadow[b.ID] += shadow
				for gen, pickups := range k.trips {
					for _, p := range pickups {
						pulls.shadow[grid.Lead(gen)] += shadow * p.share * shares[n.index[p.bus]]
					}
				}
				for _, k := range k.opened {
					pull(k.ID, shadow*(shares[n.index[k.From]]-shares[n.index[k.To]]))
				}
			}
		}
		return nil
	})
	if err != nil {
		return Pulls{}, err
	}
	if (count.skipped != s.Skipped || s.Singular < count.seenSingular || s.Singular > count.singular) && len(s.Optional) == 0 || priced != len(s.Shadow) {
		return Pulls{}, fmt.Errorf("%d contingencies are skipped and %d to %d singular, not %d and %d, or a priced pair is none",
			count.skipped, count.seenSingular, count.singular, s.Skipped, s.Singular)
	}
	for _, b := range whole.branches {
		if rateMW := s.RatesMW[b.ID]; rateMW > 0 && exceeds(worstMW[b.ID]-rateMW-s.OverMW[b.ID], ToleranceMW) {
			return Pulls{}, fmt.Errorf("branch %d would carry %g MW of %g after an outage", b.ID, worstMW[b.ID], rateMW)
		}
		if gap := sums[b.ID] - cmp.Or(s.Cap, math.Inf(1)); gap > TolerancePrice+1e-9*s.OverMW[b.ID] || s.OverMW[b.ID] > 0 && gap < -TolerancePrice {
			return Pulls{}, fmt.Errorf("branch %d's pairs are priced at %g, with an overload of %g MW", b.ID, sums[b.ID], s.OverMW[b.ID])
		}
	}
	return pulls, nil
}

// CheckPulled is CheckOptimal where other limits add to the branches' shadow prices.
func CheckPulled(regions []*grid.Region, d Dispatch, pulls Pulls) error {
	n, net := assemble(regions), d
	flowMW, err := n.feasible(d)
	if err != nil {
		return err
	}
	net.Shadow = maps.Clone(d.Shadow)
	for branch, pull := range pulls.shadow {
		net.Shadow[branch] += pull
	}
	return cmp.Or(n.pricesFollowShadows(net), n.shadowsFitFlows(d, flowMW, func(int) bool { return false }), n.bestResponses(d))
}

func without(regions []*grid.Region, branch int) (rest []*grid.Region) {
	for _, r := range regions {
		r = r.Clone()
		r.Lines = slices.DeleteFunc(r.Lines, func(b grid.Branch) bool { return b.ID == branch })
		for i := range r.Ties {
			r.Ties[i].InService = r.Ties[i].InService && r.Ties[i].ID != branch
		}
		rest = append(rest, r)
	}
	return rest
}

// PlantsWithOneBackup has some plants, each with its own line to a city and a backup to a hub, from which line 1 leads
// on. The loss of any plant's line fills line 1, so that has a priced pair for each plant that runs. regionOf takes a plant's number.
func PlantsWithOneBackup(plants int, regionOf func(plant int) int) []*grid.Region {
	const city, hub = 1, 2
	c, regions := grid.Case{BaseMVA: 100}, map[int]int{city: 1, hub: 1}
	branch := func(from, to int, reactancePU, emergencyMW float64) {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: len(c.Branches) + 1, From: from, To: to, InService: true, ReactancePU: reactancePU, EmergencyMW: emergencyMW})
	}
	c.Buses = []grid.CaseBus{{Bus: grid.Bus{ID: city, LoadMW: 200 * float64(plants)}}, {Bus: grid.Bus{ID: hub}}}
	c.Gens = []grid.Gen{{ID: 1, Bus: city, InService: true, MaxMW: 1e5, C1: 60}}
	branch(hub, city, 0.001, 100+5*float64(plants))
	for plant := range plants {
		bus := 3 + plant
		c.Buses, regions[bus] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: bus}}), regionOf(plant)
		c.Gens = append(c.Gens, grid.Gen{ID: 2 + plant, Bus: bus, InService: true, MaxMW: 300, C1: 20 + float64(plant)/10})
		branch(bus, city, 0.01, 0)
		branch(bus, hub, 1, 0)
	}
	return c.Split(regions)
}
