package casefile

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A rawDemand is a load or a shunt, which counts if the switches leave it connected.
type rawDemand struct {
	rawEnd
	line            int
	loadMW, shuntMW float64
}

// finish makes the case out of all that has been read.
func (p *rawParser) finish() (*grid.Case, error) {
	for _, t := range p.transformers {
		p.addTransformer(t)
	}
	if p.err != nil {
		return nil, p.err
	}
	p.splitBuses()
	p.addDemands()
	c := &grid.Case{BaseMVA: p.baseMVA, References: slices.Sorted(slices.Values(p.references))}
	p.listGens(c)
	p.listBranches(c)
	p.listLinks(c)
	p.listBuses(c)

	c.Remarks = p.remarks.List()
	if p.err != nil {
		return nil, p.err
	}
	return c, nil
}

func (p *rawParser) addDemands() {
	for _, d := range p.demands {
		connected := true
		p.place(d.thing, &d.bus, &connected)
		if b := p.buses[d.bus]; connected {
			b.LoadMW += d.loadMW
			b.ShuntMW += d.shuntMW
			p.fail(d.line, b.Validate())
		}
	}
}

func (p *rawParser) listGens(c *grid.Case) {
	numberItems(&p.rawScanner, p.gens)
	for _, item := range p.gens {
		g := item.value
		g.ID = item.id
		p.place(item.thing, &g.Bus, &g.InService)
		item.check(&p.rawScanner, g.Validate())
		c.Gens, c.Names.Gens = append(c.Gens, g), append(c.Names.Gens, grid.Name{ID: item.id, Name: item.name})
	}
	grid.DropPlaceholders(c.Gens)
}

func (p *rawParser) listBranches(c *grid.Case) {
	numberItems(&p.rawScanner, p.branches)
	c.Transformers = p.addStarPoints()
	for _, item := range p.branches {
		row := item.value
		row.ID = item.id
		p.place(item.thing, &row.From, &row.InService)
		p.place(item.thing, &row.To, &row.InService)
		b := row.Branch(c.BaseMVA)
		b.InService = b.InService && !p.buses[b.From].Isolated && !p.buses[b.To].Isolated
		item.check(&p.rawScanner, grid.About("branch", b.ID, cmp.Or(grid.Within("the reactance", row.ReactancePU, math.MaxFloat32),
			grid.Within("the tap ratio", row.Tap, math.MaxFloat32), grid.Within("the phase shift", row.ShiftDeg, fullTurnDeg))))
		item.check(&p.rawScanner, b.Validate())
		p.addLeakages(c, item, b)
		c.Branches, c.Names.Branches = append(c.Branches, row), append(c.Names.Branches, grid.Name{ID: item.id, Name: item.name})
	}
}

// addLeakages takes the conductance at a line's ends at 1 p.u.
func (p *rawParser) addLeakages(c *grid.Case, item rawItem[grid.CaseBranch], line grid.Branch) {
	for side, id := range [2]int{line.From, line.To} {
		mw := p.baseMVA * p.conductancesPU[item.thing][side]
		if mw == 0 {
			continue
		}
		c.Leakages = append(c.Leakages, grid.Leakage{Branch: line.ID, Bus: id, MW: mw, InShunt: line.InService})
		item.check(&p.rawScanner, grid.About("branch", line.ID, grid.Within("its leakage", mw, grid.MaxMW)))
		if bus := p.buses[id]; line.InService {
			bus.ShuntMW += mw
			p.fail(item.line, bus.Validate())
		}
	}
}

func (p *rawParser) listLinks(c *grid.Case) {
	numberItems(&p.rawScanner, p.links)
	for _, item := range p.links {
		l := item.value
		l.ID = item.id
		p.place(item.thing, &l.From, &l.InService)
		p.place(item.thing, &l.To, &l.InService)
		item.check(&p.rawScanner, l.Validate())
		c.Links = append(c.Links, l)
	}
}

func (p *rawParser) listBuses(c *grid.Case) {
	for _, id := range slices.Sorted(maps.Keys(p.buses)) {
		b := p.buses[id]
		c.Buses = append(c.Buses, b.CaseBus)
		if b.name != "" {
			c.Names.Buses = append(c.Names.Buses, grid.Name{ID: b.ID, Name: b.name})
		}
	}
	if !slices.ContainsFunc(c.Buses, func(b grid.CaseBus) bool { return !b.Isolated }) {
		p.fail(p.line, errors.New("the case has no bus that takes part"))
	}
}
