package explain

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/tables"
)

// A study is a dispatch on its network. It takes a solve for each contingency that binds, and then gives
// any bus's factors by one more. It is never modified.
type study struct {
	*network
	energy float64
	lossy  bool
	limits []limit

	// These are by bus.
	prices []float64 // without their loss parts
	// shares say where a MW that is put in is taken out. They add up to 1 in each island, and
	// weigh its prices as the pool's energy does. So the limits' parts add up to the congestion.
	shares []float64
}

// A limit binds a weighted sum of flows.
type limit struct {
	terms           []term
	flowMW, limitMW float64
}

type term struct {
	branch int
	weight float64
}

func newStudy(roster *pool.Roster, parts []dispatch.Part, regions []region) (*study, error) {
	n, err := join(regions)
	if err != nil {
		return nil, err
	}
	s := &study{network: n, energy: tables.Sum(parts...).MeanLMP, prices: make([]float64, len(n.injectedMW))}
	servedMW := s.servedMW(roster, parts)
	for i := range parts {
		for _, p := range parts[i].Outputs.AllPrices() {
			split, lossy := parts[i].Outputs.PartsAt(p.Bus)
			s.addAt(s.prices, p.Bus, p.LMP-split.Loss)
			s.lossy = s.lossy || lossy
		}
		for _, c := range parts[i].Curtailed {
			s.addAt(s.injectedMW, c.Bus, c.MW)
		}
		s.addLinks(roster, &parts[i])
	}
	s.share(servedMW)
	return s, s.describe(tables.BindingIn(parts...), roster.Settings.Market.Contingencies.Named)
}

func (s *study) addAt(list []float64, bus int, amount float64) {
	if at, found := s.busAt[bus]; found {
		list[at] += amount
	}
}

// servedMW is each bus's load, less its shortage: what it makes and does not inject.
func (s *study) servedMW(roster *pool.Roster, parts []dispatch.Part) []float64 {
	servedMW := make([]float64, len(s.injectedMW))
	for at, mw := range s.injectedMW {
		servedMW[at] = -mw
	}
	for i := range parts {
		t, out := roster.Modelled(parts[i].Region), &parts[i].Outputs
		for _, g := range out.Gens {
			if k, own := slices.BinarySearch(t.Gens, g.Gen); own {
				s.addAt(servedMW, t.GenBuses[k], g.MW)
			}
		}
		for _, v := range out.Surpluses {
			s.addAt(servedMW, v.Bus, -v.MW)
		}
	}
	for bus, at := range s.busAt {
		if grid.IsLead(bus) { // which has only a unit, though an undispatched region does not list that
			servedMW[at] = 0
		}
	}
	return servedMW
}

// share goes by the load that is served. Buses count alike in an island that has none, and
// everywhere if the pool's energy is a plain mean: see tables.Prices.
func (s *study) share(servedMW []float64) {
	const leastMW, roundingPrice = 1, 0.02
	islandMW, islandBuses := make([]float64, len(servedMW)), make([]float64, len(servedMW))
	totalMW, paymentPerH := 0.0, 0.0
	counted := make([]float64, len(servedMW))
	for bus, at := range s.busAt {
		if !grid.IsLead(bus) { // which has a unit's own price, and no loss part
			counted[at] = 1
		}
	}
	for at, mw := range servedMW {
		islandMW[s.island[at]] += mw
		islandBuses[s.island[at]] += counted[at]
		totalMW, paymentPerH = totalMW+mw, paymentPerH+float64(mw*s.prices[at])
	}
	byLoad := s.lossy || math.Abs(paymentPerH/totalMW-s.energy) <= roundingPrice
	for at, island := range s.island {
		if byLoad && islandMW[island] >= leastMW {
			s.shares = append(s.shares, servedMW[at]/islandMW[island])
		} else {
			s.shares = append(s.shares, counted[at]/max(islandBuses[island], 1))
		}
	}
}

// describe gives each binding limit its terms, its flow and its rating.
func (s *study) describe(binding []tables.Binding, named []grid.NamedContingency) error {
	s.limits = make([]limit, len(binding))
	pairs := map[int][]int{}      // by the branch that is lost
	namedPairs := map[int][]int{} // by number
	for i, b := range binding {
		branch, inService := s.branchAt[b.Branch]
		switch f := s.interfaces[b.Interface]; {
		case f != nil:
			s.limits[i] = s.interfaceLimit(f, b.ShadowPrice > 0)
		case !inService:
			return fmt.Errorf("%v binds, but is not in the regions' networks", b.Limit)
		case !b.IsPair():
			s.limits[i] = limit{terms: []term{{branch, 1}}, limitMW: s.ratings[branch].LimitMW}
		default:
			s.limits[i] = limit{terms: []term{{branch, 1}}, limitMW: s.ratings[branch].EmergencyMW}
			if b.Named != 0 {
				namedPairs[b.Named] = append(namedPairs[b.Named], i)
			} else if lost, inService := s.branchAt[b.Contingency]; inService {
				pairs[lost] = append(pairs[lost], i)
			}
		}
	}
	for lost, limits := range pairs {
		var monitored []int
		for _, i := range limits {
			monitored = append(monitored, s.limits[i].terms[0].branch)
		}
		for k, lodf := range s.lodfs(lost, monitored) {
			l := &s.limits[limits[k]]
			l.terms = append(l.terms, term{lost, lodf})
		}
	}
	for number, limits := range namedPairs {
		if err := s.addNamed(named[number-1], limits); err != nil {
			return err
		}
	}
	flowsMW := s.flowsMW()
	for i := range s.limits {
		s.limits[i].flowMW = s.limits[i].sum(func(branch int) float64 { return flowsMW[branch] })
	}
	return nil
}

func (s *study) interfaceLimit(f *wholeInterface, upper bool) (l limit) {
	for _, id := range slices.Sorted(maps.Keys(f.weights)) {
		if branch, inService := s.branchAt[id]; inService {
			l.terms = append(l.terms, term{branch, f.weights[id]})
		}
	}
	bound := f.minMW
	if upper {
		bound = f.maxMW
	}
	if bound.Finite() {
		l.limitMW = float64(bound)
	}
	return l
}

func (l *limit) sum(flowMW func(branch int) float64) (mw float64) {
	for _, t := range l.terms {
		mw += float64(t.weight * flowMW(t.branch))
	}
	return mw
}

// factors are those of a price. A dead bus that has another's price has that one's factors too.
func (s *study) factors(e *Explanation) (*Factors, error) {
	bus, found := s.busAt[cmp.Or(e.PricedAs, e.Bus)]
	if !found {
		return nil, ErrNoPrice
	}
	injectionsMW, islandPrice := make([]float64, len(s.shares)), 0.0
	for at, share := range s.shares {
		if s.island[at] == s.island[bus] {
			injectionsMW[at], islandPrice = -share, islandPrice+float64(share*s.prices[at])
		}
	}
	injectionsMW[bus]++
	angles := s.angles(injectionsMW)
	f := &Factors{Island: round(islandPrice-e.Energy, perUnit)}
	for _, l := range s.limits {
		shift := l.sum(func(branch int) float64 { return s.drivenMW(branch, angles) })
		f.Limits = append(f.Limits, Factor{round(shift, perFactor), round(l.flowMW, perUnit), l.limitMW})
	}
	return f, nil
}

// addLinks counts what the HVDC links that start in a region inject at both their ends. No stand-in's buses have that.
func (s *study) addLinks(roster *pool.Roster, part *dispatch.Part) {
	for _, l := range part.Listing.HVDC {
		if !l.InService || l.Regions[0] != part.Region {
			continue
		}
		for side, mw := range roster.Member(pool.Agent(part.Region)).Territory.Link(l.Link).InjectionsMW(l.MW) {
			s.addAt(s.injectedMW, l.Buses[side], mw+l.ReliefMW[side])
		}
	}
}
