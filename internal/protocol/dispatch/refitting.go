package dispatch

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/pool"
)

// This file has the steps of a refit. refit.go says when one is due, and what it is made from.

// A refit is a stand-in that is being fitted to a roster.
type refit struct {
	*interior.Fixed
	now *pool.Roster

	enrolled   *pool.OpenedStandIn // empty if there is none, or it is not needed
	movedPower bool                // some is now made at another bus
}

// refitSigned fits what a region signed to the roster. enrolled may be nil.
func (g *Holding) refitSigned(kept Part, signed *model.Frozen, enrolled *pool.OpenedStandIn) (Part, *model.Frozen, error) {
	x, err := interior.Thaw(signed)
	if err != nil {
		return kept, nil, err
	}
	r := &refit{Fixed: x, now: g.now, enrolled: cmp.Or(enrolled, new(pool.OpenedStandIn))}
	was, is := g.then.Settings.Market, g.now.Settings.Market
	had, anew := &g.then.Member(pool.Agent(kept.Region)).Territory, g.enrolsAnew(kept.Region)
	r.GivesWay = r.GivesWay || g.strands()
	if is.ShortagePrice == 0 {
		r.takeBack(&kept.Outputs.Shortages, 1)
	}
	if is.SurplusPrice == 0 {
		r.takeBack(&kept.Outputs.Surpluses, -1)
	}
	if signed.Unmarked {
		r.GiveAll(had.Lines, was.Contingencies.On())
	}
	if err := r.takeNetwork(kept.Covered, anew, was.Contingencies); err != nil {
		return kept, nil, err
	}
	if signed.Unmarked {
		r.Given = grid.Given{}
	}
	if anew && enrolled != nil {
		if err := r.takeOutsideLinks(signed, &kept.Outputs); err != nil {
			return kept, nil, err
		}
	}
	setPointsMW := kept.Outputs.SetPointsMW()
	outputMW := func(gen int) float64 { return setPointsMW[gen] }
	stay := r.dropLeads(g.then.Leads(kept.Region))
	r.moveGens(had, outputMW)
	r.takeSecurity(was.Contingencies)
	r.addLeads(stay, outputMW)
	r.takeSupplies()
	g.dropReserves(r.Fixed, &kept.Outputs)
	f, err := r.freeze()
	if err != nil {
		return kept, nil, err
	}
	f.Stranded, f.Unmarked = f.GivesWay, signed.Unmarked
	kept.StandIn = StandInDigest(f)
	return kept, f, nil
}

// fitEnrolled makes the stand-in of an undispatched region. It spoils enrolled.
func fitEnrolled(roster *pool.Roster, enrolled *pool.OpenedStandIn) (*model.Frozen, error) {
	r := &refit{Fixed: &enrolled.Fixed, now: roster, enrolled: enrolled}
	data, err := r.Bid(enrolled.File, 0, r.mapped())
	if err != nil {
		return nil, err
	}
	r.Rebase(data)
	r.takeCapacities()
	r.addLeads(nil, func(gen int) float64 { return enrolled.Units[gen].MW })
	r.takeGuesses()
	return r.freeze()
}

func (r *refit) mapped() []grid.Interface { return r.now.LimitableBy(r.Equipment.ID) }

func (r *refit) territory() *pool.Territory {
	return &r.now.Member(pool.Agent(r.Equipment.ID)).Territory
}

// takeBack puts shortages, or with a sign of -1 surpluses, back on their buses. What the pool still cannot bear is then listed as a cut.
func (r *refit) takeBack(list *[]model.Unbalance, sign float64) {
	byBus := map[int]float64{}
	for _, v := range *list {
		byBus[v.Bus] = sign * v.MW
	}
	var rest []grid.Load
	for _, l := range r.Trade.Unserved { // these are as signed, like the injections, whatever has been ruled since
		if sign*l.MW > 0 {
			byBus[l.Bus] = l.MW
		} else {
			rest = append(rest, l)
		}
	}
	for id, bus := range r.Buses {
		bus.NetMW -= byBus[id]
		r.Buses[id] = bus
	}
	*list, r.Trade.Unserved = nil, rest
}

// takeNetwork puts the inputs that the region signed in some interval on the file that it has enrolled since.
// If it has enrolled none, what it signed is the newer. The file then gives only what the pool had no use for.
func (r *refit) takeNetwork(signedIn uint64, anew bool, was grid.Contingencies) error {
	file, own := r.enrolled.File, &r.Equipment
	for i, l := range own.Links {
		own.Links[i].LinkOutline = *r.territory().Link(l.ID)
	}
	if file == nil {
		if anew {
			r.takeTerritory()
		}
		return nil
	}
	data, err := r.Bid(file, signedIn, r.mapped())
	if err != nil {
		return err
	}
	if anew {
		for _, tie := range data.Ties {
			if old := own.Branch(tie.ID); old == nil || old.From != tie.From || old.To != tie.To {
				r.Supplies[tie.ID] = r.enrolled.Supplies[tie.ID]
			}
		}
		r.Rebase(data)
		return nil
	}
	for _, place := range data.Places(grid.BranchKind) {
		// A rating that is there dates from an earlier time with contingencies.
		if b := own.Branch(place.ID); b != nil && !was.On() && b.EmergencyMW == 0 {
			b.EmergencyMW = data.Branch(b.ID).EmergencyMW
		}
	}
	limits := slices.Concat(own.Interfaces, data.Interfaces)
	slices.SortStableFunc(limits, func(a, b grid.LimitedInterface) int { return a.ID - b.ID })
	own.Interfaces = slices.CompactFunc(limits, func(a, b grid.LimitedInterface) bool { return a.ID == b.ID })
	return nil
}

// takeTerritory is for a member that has other equipment, and has enrolled no stand-in. Its new branches are open.
func (r *refit) takeTerritory() {
	has, own := r.territory(), &r.Equipment
	for _, id := range has.Buses {
		if _, had := r.Buses[id]; !had {
			r.Buses[id] = interior.FixedBus{Idle: true}
		}
	}
	var ties []grid.Tie
	for _, t := range has.Ties {
		b := grid.Branch{ID: t.Branch, From: t.From, To: t.To}
		if signed := own.Branch(b.ID); signed != nil && signed.From == b.From && signed.To == b.To {
			b = *signed
		}
		b.MWPerRad, b.ShiftMW = t.MWPerRad, t.ShiftMW
		ties = append(ties, grid.Tie{Branch: b, Neighbour: t.Neighbour})
	}
	own.Ties = ties
	own.Lines = slices.DeleteFunc(own.Lines, func(l grid.Branch) bool { return !Subset([]int{l.ID}, has.Lines) })
}

// movedGens lists the generators that are at other buses in a later territory.
func movedGens(had, has *pool.Territory) []int {
	return slices.DeleteFunc(slices.Clone(had.Gens), func(gen int) bool { return genBus(had, gen) == genBus(has, gen) })
}

// moveGens has each generator make its set point at the bus where it is now paid. None that has moved is on a lead.
func (r *refit) moveGens(had *pool.Territory, outputMW func(gen int) float64) {
	for _, gen := range movedGens(had, r.territory()) {
		r.moveUnit(gen, outputMW(gen), genBus(had, gen), genBus(r.territory(), gen))
		r.movedPower = true
	}
}

// moveUnit takes a generator's output and its capacity from one bus to another, which may be new.
func (r *refit) moveUnit(gen int, mw float64, fromBus, toBus int) {
	from, to := r.Buses[fromBus], r.Buses[toBus]
	capacityMW := min(r.enrolled.Units[gen].CapacityMW, from.CapacityMW) // only their sum was signed
	from.NetMW, from.CapacityMW = from.NetMW-mw, from.CapacityMW-capacityMW
	to.NetMW, to.CapacityMW, to.Idle = to.NetMW+mw, to.CapacityMW+capacityMW, false
	r.Buses[fromBus], r.Buses[toBus] = from, to
}

// takeSupplies sees that no piece to which power has moved is still called unfed.
func (r *refit) takeSupplies() {
	for _, tie := range r.Equipment.Ties {
		if r.movedPower {
			r.Supplies[tie.ID] = min(r.Supplies[tie.ID], r.enrolled.Supplies[tie.ID])
		}
	}
}

// takeSecurity adds what the region did not sign of its buses, because the pool's contingencies then had no use for it.
func (r *refit) takeSecurity(was grid.Contingencies) {
	if !was.On() {
		for id, bus := range r.Buses {
			bus.Idle = r.enrolled.Buses[id].Idle && model.Rounded(bus.NetMW+bus.LossesMW, 1e3) == 0
			r.Buses[id] = bus
		}
	}
	if !was.LosesGens() {
		r.takeCapacities()
	}
}

func (r *refit) takeCapacities() {
	t, byBus := r.territory(), map[int]float64{}
	for i, gen := range t.Gens {
		byBus[t.GenBuses[i]] += r.enrolled.Units[gen].CapacityMW
	}
	for id, bus := range r.Buses {
		bus.CapacityMW, bus.Idle = byBus[id], bus.Idle && byBus[id] == 0
		r.Buses[id] = bus
	}
}

// takeGuesses lets an enrolled stand-in give way.
func (r *refit) takeGuesses() {
	r.GivesWay = true
	for id, bus := range r.Buses {
		bus.Guess = model.Guess{}
		r.Buses[id] = bus
	}
	t := r.now.Modelled(r.Equipment.ID)
	for i, gen := range t.Gens {
		bus, unit := r.Buses[t.GenBuses[i]], r.enrolled.Units[gen]
		bus.Guess = model.Guess{MW: bus.Guess.MW + unit.MW, SpareMW: bus.Guess.SpareMW + (unit.CapacityMW - unit.MW)}
		r.Buses[t.GenBuses[i]] = bus
	}
}

// dropLeads puts each unit that has moved, or may no longer be lost, back on the bus of the lead that it had.
// It returns the leads that stay.
func (r *refit) dropLeads(had []grid.Branch) (stay []grid.Branch) {
	has := r.now.Leads(r.Equipment.ID)
	for _, lead := range had {
		if slices.Contains(has, lead) {
			stay = append(stay, lead)
			continue
		}
		unit, bus := r.Buses[lead.From], r.Buses[lead.To]
		bus.NetMW += unit.NetMW
		bus.CapacityMW += unit.CapacityMW
		bus.Idle = bus.Idle && unit.Idle
		r.Buses[lead.To] = bus
		delete(r.Buses, lead.From)
	}
	return stay
}

// addLeads puts each unit that may be lost on a lead, unless it has one.
func (r *refit) addLeads(had []grid.Branch, outputMW func(gen int) float64) {
	has := r.now.Leads(r.Equipment.ID)
	for _, lead := range has {
		if gen := grid.GenOfLead(lead.ID); !slices.Contains(had, lead) {
			r.moveUnit(gen, outputMW(gen), lead.To, lead.From)
		}
	}
	isLead := func(l grid.Branch) bool { return grid.IsLead(l.ID) }
	r.Equipment.Lines = append(slices.DeleteFunc(r.Equipment.Lines, isLead), has...)
}

// freeze first gives the stand-in the region's part of the map of interfaces.
func (r *refit) freeze() (*model.Frozen, error) {
	r.Equipment = *r.Equipment.WithInterfaces(r.mapped())
	return r.Freeze(r.now.Settings.Market.Contingencies)
}
