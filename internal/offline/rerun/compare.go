package rerun

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/publish/statement"
)

// A rerun starts cold, and a pool warm, so they stop at other last digits. These are a tenth of what a dispatch may be wrong by.
const sameMW, samePrice = 1e-3, 1e-3

// A Gap is the largest difference in some figure, and the unit, bus or region that has it.
type Gap struct {
	Size float64 `json:"size"`
	At   int     `json:"at,omitempty"`
}

func (g *Gap) note(a, b float64, at int) {
	if size := math.Abs(a - b); size > g.Size {
		*g = Gap{size, at}
	}
}

// A Difference is how far a solution is from the saved dispatch.
type Difference struct {
	Same     bool `json:"same"`
	OutputMW Gap  `json:"output_mw"`
	// ShortageMW is of a bus's shortage less its surplus.
	ShortageMW Gap `json:"shortage_mw"`
	Price      Gap `json:"price"`
	ImportMW   Gap `json:"import_mw"`
	LinkMW     Gap `json:"link_mw,omitzero"`
	AwardMW    Gap `json:"award_mw,omitzero"`
	// EnergyMWh is of a store's energy. The rerun has that from its reading, or else from the dispatch before.
	EnergyMWh Gap `json:"energy_mwh,omitzero"`
	// UnitPrice is of a unit's own price, or that of one of its awards.
	UnitPrice Gap `json:"unit_price,omitzero"`
	// SettlementPerH follows from those, so Same does not go by it.
	SettlementPerH Gap `json:"settlement"`
}

// FromSaved compares a solution with the dispatch that the pool saved.
func (s *Solution) FromSaved() (d Difference) {
	var none float64
	for i := range s.Parts {
		ours, theirs := &s.Parts[i], &s.saved.Parts[i]
		setMW := ours.Outputs.SetPointsMW()
		for _, g := range theirs.Outputs.Gens {
			d.OutputMW.note(g.MW, setMW[g.Gen], g.Gen)
			d.EnergyMWh.note(*cmp.Or(theirs.Outputs.Energy(g.Gen), &none), *cmp.Or(ours.Outputs.Energy(g.Gen), &none), g.Gen)
		}
		oursMW, theirsMW := shortagesMW(ours), shortagesMW(theirs)
		for _, p := range theirs.Outputs.Prices {
			d.ShortageMW.note(oursMW[p.Bus], theirsMW[p.Bus], p.Bus)
			lmp, _ := ours.Outputs.Price(p.Bus)
			d.Price.note(p.LMP, lmp, p.Bus)
		}
		for _, x := range slices.Concat(ours.Exchanges, theirs.Exchanges) {
			d.ImportMW.note(ours.Exchanges.With(x.Neighbour).ImportMW, theirs.Exchanges.With(x.Neighbour).ImportMW, ours.Region)
		}
		for _, l := range theirs.Listing.HVDC {
			d.LinkMW.note(l.MW, ours.SetPointsMW()[grid.LinkStart(l.Link)], l.Link)
		}
		s.compareUnits(&d, ours, theirs)
		d.SettlementPerH.note(ours.Exchanges.SettlementPerH(), theirs.Exchanges.SettlementPerH(), ours.Region)
	}
	mostMW := max(d.OutputMW.Size, d.ShortageMW.Size, d.ImportMW.Size, d.LinkMW.Size, d.AwardMW.Size, d.EnergyMWh.Size)
	d.Same = mostMW <= sameMW && max(d.Price.Size, d.UnitPrice.Size) <= samePrice
	return d
}

func (s *Solution) compareUnits(d *Difference, ours, theirs *dispatch.Part) {
	for _, p := range theirs.Outputs.OwnPrices {
		lmp, _ := ours.Outputs.Price(grid.Lead(p.Gen))
		d.UnitPrice.note(p.LMP, lmp, p.Gen)
	}
	rules, cleared, risenMW := s.roster.Settings.Market.ReserveRules, s.Dispatch.Cleared(), awardChanges(theirs, ours)
	for _, a := range slices.Concat(ours.Outputs.Awards, theirs.Outputs.Awards) {
		d.AwardMW.note(risenMW[[2]int{a.Gen, a.Product}], 0, a.Gen)
		d.UnitPrice.note(cleared.PriceOf(rules, a), s.saved.Head.Requirements.PriceOf(rules, a), a.Gen)
	}
}

func shortagesMW(part *dispatch.Part) map[int]float64 {
	mw := map[int]float64{}
	for _, v := range part.Outputs.Shortages {
		mw[v.Bus] += v.MW
	}
	for _, v := range part.Outputs.Surpluses {
		mw[v.Bus] -= v.MW
	}
	return mw
}

// A Change is how a correction moves one line of the interval's statement.
type Change struct {
	Region int `json:"region"`
	statement.Item
	MWh     float64 `json:"mwh"`
	Dollars float64 `json:"dollars"`
	// Cost is how much more a unit's output costs it. Its corrected offer values both outputs.
	// The rent has what links earn, so its Cost is that of the links which start in the region.
	Cost float64 `json:"cost,omitempty"`
}

// Gain is how much better off the line's owner is.
func (c Change) Gain() float64 { return statement.Cents(c.Dollars - c.Cost) }

// A Gain is how much better off a region's units and loads are, and its congestion rent.
// Total is all three: the fall in what it owes its neighbours, less the rise in the costs of its units and links.
type Gain struct {
	Region int `json:"region"`
	statement.Gain
}

// Changes lists the lines that differ from one solution to a corrected one, in dollars for the interval.
func Changes(before, after *Solution) (changes []Change, gains []Gain) {
	hours := statement.Hours(after.roster.Settings)
	was, is := before.accounts(hours), after.accounts(hours)
	rent := statement.Item{Kind: statement.Rent}
	for i, region := range after.data {
		lines := map[statement.Item]Change{rent: {Region: region.ID, Item: rent}}
		add := func(sign float64, account statement.Account) {
			for _, l := range account.Lines {
				c := lines[l.Item]
				lines[l.Item] = Change{region.ID, l.Item, c.MWh + sign*statement.Float(l.MWh), c.Dollars + sign*statement.Float(l.Dollars), 0}
			}
		}
		add(1, is[i])
		add(-1, was[i])
		costs, gain := costChanges(before, after, i), Gain{Region: region.ID}
		for _, item := range slices.SortedFunc(maps.Keys(lines), statement.Item.Compare) {
			c := lines[item]
			c.MWh, c.Dollars = math.Round(c.MWh*1000)/1000+0, statement.Cents(c.Dollars)
			c.Cost = statement.Cents(costs[[2]int{item.Gen, item.Product}] * hours)
			if item == rent {
				c.Cost = statement.Cents((after.linksCostPerH(i) - before.linksCostPerH(i)) * hours)
			}
			if c.MWh != 0 || c.Dollars != 0 || c.Cost != 0 {
				changes = append(changes, c)
				gain.Add(c.Kind, c.Gain())
			}
		}
		gains = append(gains, gain)
	}
	return changes, gains
}

// costChanges has, by unit and then by product or 0 for energy, the rise in $/h in the costs of the region at an index.
func costChanges(before, after *Solution, i int) map[[2]int]float64 {
	wasMW, isMW := before.Parts[i].Outputs.SetPointsMW(), after.Parts[i].Outputs.SetPointsMW()
	perH := map[[2]int]float64{}
	for k, g := range after.data[i].Gens {
		if g.InService {
			perH[[2]int{g.ID}] += g.CostPerH(isMW[g.ID])
		}
		if before.data[i].Gens[k].InService {
			perH[[2]int{g.ID}] -= g.CostPerH(wasMW[g.ID])
		}
	}
	risenMW := awardChanges(&before.Parts[i], &after.Parts[i])
	for _, o := range after.data[i].Reserves {
		perH[[2]int{o.Gen, o.Product}] = o.Price * risenMW[[2]int{o.Gen, o.Product}]
	}
	return perH
}

func (s *Solution) linksCostPerH(i int) float64 {
	return s.Parts[i].Listing.HVDC.CostPerH(s.Parts[i].Region)
}

// awardChanges has the rise in MW, by unit and product.
func awardChanges(before, after *dispatch.Part) map[[2]int]float64 {
	mw := map[[2]int]float64{}
	for _, a := range after.Outputs.Awards {
		mw[[2]int{a.Gen, a.Product}] += a.MW
	}
	for _, a := range before.Outputs.Awards {
		mw[[2]int{a.Gen, a.Product}] -= a.MW
	}
	return mw
}

func (s *Solution) accounts(hours float64) []statement.Account {
	var book statement.Book
	listed := statement.ListedIn(s.Parts)
	for i := range s.Parts {
		part := &s.Parts[i]
		book.Add(statement.Entry{Roster: s.roster, Part: part, Listed: listed, Buses: s.data[i].Buses, Requirements: s.Dispatch.Cleared(),
			Substitute: statement.Substitute(s.roster, s.Parts, part.Region)})
	}
	accounts, _ := book.Close(hours)
	return accounts
}
