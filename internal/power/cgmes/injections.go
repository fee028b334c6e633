package cgmes

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A unit is a generator. Its Gen has no numbers yet.
type unit struct {
	item
	grid.Gen
	at *bus
}

// A demand is what one load or shunt draws while it is connected.
type demand struct {
	*object
	at              *bus
	loadMW, shuntMW float64
}

func (b *builder) addInjections() {
	for _, e := range b.equipment {
		if e.role >= switchRole {
			continue
		}
		at, live := b.place(e, e.terminals[0])
		switch {
		case e.role == machineRole:
			b.addMachine(e, at, live)
		case !live:
		case e.role == shuntRole:
			b.addShunt(e, at)
		case e.class == "EquivalentInjection" && at.point != nil:
			b.addBoundaryInjection(e, at)
		default:
			b.addLoad(e, at)
		}
	}
}

func (b *builder) addLoad(e *equipment, at *node) {
	b.demands = append(b.demands, demand{object: e.object, at: b.busOf(at), loadMW: b.state(e.object, drawnMW)})
	if e.role == converterRole {
		b.remark("these converters are fixed loads, and their DC side is left out", e.object)
	}
}

// addBoundaryInjection keeps what stands for the other side of a point only while that side is missing.
func (b *builder) addBoundaryInjection(e *equipment, at *node) {
	p := at.point
	if p.isJoined() || !slices.Contains(p.sharers, e.region) {
		return
	}
	b.addLoad(e, at)
	label := cmp.Or(p.name, p.mrid)
	if len(p.parties) > 0 {
		label = "between " + p.parties[0] + " and " + p.parties[len(p.parties)-1]
	}
	b.remarks.Add("a fixed injection stands for the other side at each boundary point that is shared with no member", label)
}

func (b *builder) addShunt(e *equipment, at *node) {
	inUse := func() float64 { return b.number(e.object, sections, b.number(e.object, normalSections, 1)) }
	siemens := 0.0
	if perSection := b.number(e.object, shuntConductance, 0); perSection != 0 {
		siemens = perSection * inUse()
	}
	for _, section := range b.childrenBy(sectionShunt, e.object) {
		if g := b.number(section, shuntConductance, 0); g != 0 && b.need(section, sectionNumber) <= inUse() {
			siemens += g
		}
	}
	if siemens == 0 {
		return
	}
	kV := cmp.Or(at.kV, b.nominalKV(at.object), b.kV(e.object))
	if kV == 0 {
		b.fail(e.object, "neither it nor its node has a BaseVoltage")
	}
	b.demands = append(b.demands, demand{object: e.object, at: b.busOf(at), shuntMW: siemens * kV * kV})
}

// addMachine makes a unit of what may be dispatched, and a fixed load of the rest, such as a motor or a condenser.
func (b *builder) addMachine(e *equipment, at *node, live bool) {
	plants, share := b.plantsOf(e)
	onlyDraws := slices.Contains([]string{"condenser", "motor", "motorOrCondenser"}, b.choice(e.object, machineType))
	canGenerate := len(plants) > 0 || e.class == "SynchronousMachine" && !onlyDraws
	u := &unit{item: itemOf(e.object, e.region), Gen: grid.Gen{Unpriced: true}}
	running := slices.DeleteFunc(slices.Clone(plants), func(plant *object) bool { return !b.isInService(plant) })
	if len(running) > 0 {
		plants = running
	} else if len(plants) > 0 {
		live = false
	} else {
		u.MaxMW = grid.PlaceholderMW
	}
	for _, plant := range plants {
		u.MinMW += share * b.number(plant, leastMW, 0)
		u.MaxMW += share * b.number(plant, mostMW, grid.PlaceholderMW/share)
	}
	mode := b.choice(e.object, machineMode)
	if mode == "" && e.class == "SynchronousMachine" && b.number(e.object, drawnMW, 0) > 0 {
		mode = "motor"
	}
	pumps := mode == "motor" && u.MinMW >= 0 // its range is that of a generator, and says nothing of pumping
	generates := canGenerate && !pumps && mode != "condenser"
	if live && !generates {
		b.addLoad(e, at)
	}
	if live && canGenerate && !generates {
		b.remark("these units are pumping or are condensers, so each is off, and a fixed load takes its place", e.object)
	}
	if canGenerate {
		u.at, u.InService = b.busOf(at), live && generates
		b.units = append(b.units, u)
	}
}

// plantsOf returns the objects that have a machine's range, and its share of that.
func (b *builder) plantsOf(e *equipment) (plants []*object, share float64) {
	switch e.class {
	case "ExternalNetworkInjection":
		return []*object{e.object}, 1
	case "PowerElectronicsConnection":
		plants = b.childrenBy(unitConnection, e.object)
		if plant := b.ref(e.object, connectionUnit); plant != nil {
			plants = with(plants, plant)
		}
		return plants, 1
	}
	plant := b.ref(e.object, machineUnit)
	if plant == nil {
		return nil, 1
	}
	if machines := plant.children; len(machines) > 1 {
		b.remark("these have several machines, which share the range by their ratedS", plant)
		return []*object{plant}, b.shareAmong(e.object, machines)
	}
	return []*object{plant}, 1
}

// shareAmong gives equal shares unless each machine has a ratedS.
func (b *builder) shareAmong(own *object, machines []*object) float64 {
	if len(machines) > maxMachines {
		b.fail(own, "a GeneratingUnit may have %d machines", maxMachines)
		return 1
	}
	total := 0.0
	for _, machine := range machines {
		size := b.number(machine, ratedS, 0)
		if !(size > 0) {
			return 1 / float64(len(machines))
		}
		total += size
	}
	return b.number(own, ratedS, 0) / total
}
