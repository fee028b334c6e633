package statement

import (
	"cmp"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Every product below is rounded by itself, and each sum takes its intervals in order. So a line has the same bits
// on every processor, in a region's statement as in the pool's, and at both ends of a tie.

// An Entry is one region's part of the dispatch in force.
type Entry struct {
	Roster *pool.Roster // that dispatch's
	Part   *dispatch.Part
	Held   bool
	// Requirements are the dispatch's, for reserve.
	Requirements model.Requirements
	// Listed has the exchanges of its neighbours of lower numbers, which list the ties.
	Listed map[int]model.Exchanges
	// Substitute is the price of any bus that the part gives none.
	Substitute float64
	// Buses are those that the region bid for the part's outputs, or nil if their loads are not known.
	Buses []grid.Bus
	// LacksBid says that those were asked for, and that the region was dispatched on a bid which nobody has.
	LacksBid bool
}

// A Book holds the sums of some intervals. Its memory does not grow with their number.
type Book struct {
	regions map[int]*sums
}

// A sum is in MW and $/h, added over intervals.
type sum struct {
	mw, perH float64
	name     string
	busSum
}

type busSum struct {
	prices                    float64
	priced, substituted, dead uint64
	itemised                  bool
}

func (s *sum) add(mw, price float64) {
	s.mw += mw
	s.perH += float64(mw * price)
}

// sums are one region's.
type sums struct {
	account Account
	items   map[subject]*sum
	zones   map[string]int // has each zoneSince, by the zone's number and generators

	// The rest is in the order of the newest enrolment's lists, which spares an interval any search.
	roster       *pool.Roster
	member       *pool.Member
	buses, units []*sum
	unitBuses    []int // indices
	prices       []float64
	zonesSince   map[int]int // by the zone's number
}

// A subject has one line. An amendment can give a product's number to another, or a zone's.
type subject struct {
	Item
	product product
	// zoneSince is the first version of the pool, among the intervals added, in which its zone had the same generators.
	zoneSince int
}

// A product is what tells one kind of reserve from another, but for its number.
type product struct{ name, direction string }

func productOf(rules grid.ReserveRules, number int) product {
	if !rules.HasProduct(number) {
		return product{}
	}
	p := rules.Products[number-1]
	if p.Name == "" && p.Minutes > 0 {
		p.Name = fmt.Sprintf("%s in %g minutes", p.Direction, p.Minutes)
	}
	return product{cmp.Or(p.Name, p.Direction), p.Direction}
}

func (r *sums) of(item Item) *sum { return r.about(subject{Item: item}) }

func (r *sums) about(s subject) *sum {
	if r.items[s] == nil {
		r.items[s] = new(sum)
	}
	return r.items[s]
}

func (r *sums) enrol(roster *pool.Roster, m *pool.Member) {
	t := &m.Territory
	r.roster, r.member, r.account.Name = roster, m, m.Name
	r.buses, r.units, r.unitBuses, r.prices = nil, nil, nil, make([]float64, len(t.Buses))
	r.zonesSince = map[int]int{}
	for i, gens := range roster.Settings.Market.Zones {
		drawn := fmt.Sprint(i, gens)
		r.zones[drawn] = cmp.Or(r.zones[drawn], roster.Version)
		r.zonesSince[i+1] = r.zones[drawn]
	}
	for _, bus := range t.Buses {
		s := r.of(Item{Kind: Bus, Bus: bus})
		s.name = m.Names.Buses.Of(bus)
		r.buses = append(r.buses, s)
	}
	for i, gen := range t.Gens {
		s := r.of(Item{Kind: Unit, Gen: gen, Bus: t.GenBuses[i]})
		s.name = m.Names.Gens.Of(gen)
		at, _ := slices.BinarySearch(t.Buses, t.GenBuses[i])
		r.units, r.unitBuses = append(r.units, s), append(r.unitBuses, at)
	}
	for _, tie := range t.Ties {
		if far := roster.Member(pool.Agent(tie.Neighbour)); far != nil {
			s := r.of(Item{Kind: Tie, Neighbour: tie.Neighbour, Branch: tie.Branch})
			s.name = cmp.Or(m.Names.Branches.Of(tie.Branch), far.Names.Branches.Of(tie.Branch))
		}
	}
}

// Add enters one region's figures for one interval.
func (b *Book) Add(e Entry) {
	if b.regions == nil {
		b.regions = map[int]*sums{}
	}
	r := b.regions[e.Part.Region]
	if r == nil {
		r = &sums{account: Account{Region: e.Part.Region}, items: map[subject]*sum{}, zones: map[string]int{}}
		b.regions[e.Part.Region] = r
	}
	if r.roster != e.Roster {
		r.enrol(e.Roster, e.Roster.Member(pool.Agent(e.Part.Region)))
	}
	if e.Part.Covered == 0 {
		r.account.Undispatched++
	} else if e.Held {
		r.account.Held++
	}
	if e.LacksBid {
		r.account.BidsLacking++
	}
	r.addPrices(e)
	r.addUnits(e)
	r.addLoads(e)
	for _, v := range e.Part.Outputs.Surpluses {
		r.of(Item{Kind: Surplus, Bus: v.Bus}).add(-v.MW, r.price(e, v.Bus))
	}
	if mw := e.Part.Outputs.LossMW; mw != 0 {
		r.of(Item{Kind: Losses}).mw -= mw
	}
	for _, v := range e.Part.Curtailed {
		r.of(Item{Kind: Curtailed, Bus: v.Bus}).add(v.MW, r.price(e, v.Bus))
	}
	r.addExchanges(e)
	r.addReserves(e)
}

// addReserves adds nothing to the line of that kind, so Close leaves it just what balances the awards and the obligations.
func (r *sums) addReserves(e Entry) {
	rules, out := e.Roster.Settings.Market.ReserveRules, &e.Part.Outputs
	for _, a := range out.Awards {
		s := r.about(subject{Item: Item{Kind: Award, Gen: a.Gen, Product: a.Product}, product: productOf(rules, a.Product)})
		s.name = r.member.Names.Gens.Of(a.Gen)
		s.perH += float64(a.MW * e.Requirements.PriceOf(rules, a))
	}
	for _, o := range out.Obligations {
		if q := e.Requirements.Find(o.Requirement); q.RequiredMW > 0 {
			item := Item{Kind: Obligation, Zone: o.Zone, Product: o.Product}
			s := r.about(subject{item, productOf(rules, o.Product), r.zonesSince[o.Zone]})
			s.name = rules.ProductName(o.Product)
			s.perH -= float64(q.Shadow * (q.MW * o.MW / q.RequiredMW))
		}
	}
	if len(out.Awards)+len(out.Obligations) > 0 {
		r.of(Item{Kind: Reserve})
	}
}

// addExchanges gives each whole exchange to its line of that kind. Close takes out what the ties' lines have.
func (r *sums) addExchanges(e Entry) {
	for _, x := range e.Part.Exchanges {
		s := r.of(Item{Kind: Exchange, Neighbour: x.Neighbour})
		s.mw += x.ImportMW
		s.perH += x.PaymentPerH
		ties, inward := x.Ties, 1.0
		if x.Neighbour < e.Part.Region {
			ties, inward = e.Listed[x.Neighbour].With(e.Part.Region).Ties, -1
		}
		for _, t := range ties {
			r.of(Item{Kind: Tie, Neighbour: x.Neighbour, Branch: t.Branch}).add(inward*t.ImportMW, t.Price)
		}
	}
}

// ListedIn is an Entry's Listed, for any region of a whole dispatch.
func ListedIn(parts []dispatch.Part) map[int]model.Exchanges {
	listed := make(map[int]model.Exchanges, len(parts))
	for i := range parts {
		listed[parts[i].Region] = parts[i].Exchanges
	}
	return listed
}

// addPrices also sets r.prices. A verified part prices only buses of its territory.
func (r *sums) addPrices(e Entry) {
	published := e.Part.Outputs.Prices
	for i, bus := range r.member.Territory.Buses {
		s := r.buses[i]
		if len(published) > 0 && published[0].Bus == bus {
			r.prices[i], published = published[0].LMP, published[1:]
		} else {
			r.prices[i] = e.Substitute
			s.substituted++
		}
		s.prices += r.prices[i]
		s.priced++
	}
	for _, d := range e.Part.Outputs.Dead {
		r.of(Item{Kind: Bus, Bus: d.Bus}).dead++
	}
}

func (r *sums) price(e Entry, bus int) float64 {
	if i, own := slices.BinarySearch(r.member.Territory.Buses, bus); own {
		return r.prices[i]
	}
	return e.Substitute
}

func (r *sums) addUnits(e Entry) {
	gens := r.member.Territory.Gens
	for i, g := range e.Part.Outputs.Gens {
		own := i < len(gens) && gens[i] == g.Gen
		if !own { // a held region has no output for a unit that it has gained since
			i, own = slices.BinarySearch(gens, g.Gen)
		}
		if own {
			r.units[i].add(g.MW, *cmp.Or(e.Part.Outputs.OwnPrice(g.Gen), &r.prices[r.unitBuses[i]]))
		} else {
			r.of(Item{Kind: Unit, Gen: g.Gen}).add(g.MW, e.Substitute)
		}
	}
}

// addLoads gives the region's whole load to its line of that kind. Close takes out what the buses' lines have.
func (r *sums) addLoads(e Entry) {
	out, load := &e.Part.Outputs, r.of(Item{Kind: Load})
	load.mw -= out.LoadMW
	load.perH -= out.LoadPaymentPerH
	if len(out.Prices) == 0 {
		load.perH -= float64((out.LoadMW - model.TotalMW(out.Shortages)) * e.Substitute)
	}
	for _, v := range out.Shortages {
		price := r.price(e, v.Bus)
		r.of(Item{Kind: Shortage, Bus: v.Bus}).add(v.MW, price)
		load.perH -= float64(v.MW * price) // the signed payment is only for what was served
	}
	if e.Buses == nil {
		return
	}
	r.account.Itemised++
	for _, bus := range e.Buses {
		if grid.IsLead(bus.ID) {
			continue
		}
		s := r.of(Item{Kind: Bus, Bus: bus.ID})
		s.itemised = true
		s.add(-(bus.LoadMW + bus.ShuntMW), r.price(e, bus.ID))
	}
}
