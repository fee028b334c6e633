package schedule

import (
	"fmt"

	"tieline.dev/tieline/internal/power/csvfile"
	"tieline.dev/tieline/internal/power/grid"
)

var (
	loadsCSV       = csvfile.Format{Name: "loads.csv", Header: "interval,bus,mw", Whole: 2}
	offersCSV      = csvfile.Format{Name: "offers.csv", Header: "interval,gen,pmin,pmax,c2,c1,status", Whole: 2, Sparse: true, Optional: true}
	curvesCSV      = csvfile.Format{Name: "curves.csv", Header: "interval,gen,mw,price", Whole: 2, Repeats: true}
	rampsCSV       = csvfile.Format{Name: "ramps.csv", Header: "interval,gen,up,down", Whole: 2}
	telemetryCSV   = csvfile.Format{Name: "telemetry.csv", Header: "interval,gen,mw", Whole: 2}
	outagesCSV     = csvfile.Format{Name: "outages.csv", Header: "interval,branch,status", Whole: 2}
	ratingsCSV     = csvfile.Format{Name: "ratings.csv", Header: "interval,branch,rate_a,rate_c", Whole: 2, Sparse: true}
	interfacesCSV  = csvfile.Format{Name: "interfaces.csv", Header: "interval,interface,min_mw,max_mw", Whole: 2, Sparse: true, Infinite: true}
	linksCSV       = csvfile.Format{Name: "links.csv", Header: "interval,link,status,min_mw,max_mw,ramp", Whole: 2, Sparse: true}
	reservesCSV    = csvfile.Format{Name: "reserves.csv", Header: "interval,gen,product,mw,price", Whole: 3, Sparse: true}
	obligationsCSV = csvfile.Format{Name: "obligations.csv", Header: "interval,region,zone,product,mw", Whole: 4, FromZero: "zone"}
	flowsCSV       = csvfile.Format{Name: "flows.csv", Header: "interval,branch,mw", Whole: 2}
	interchangeCSV = csvfile.Format{Name: "interchange.csv", Header: "interval,network,export_mw", Whole: 2}
	storesCSV      = csvfile.Format{Name: "stores.csv", Header: "interval,gen,min_mwh,max_mwh,charge,discharge", Whole: 2, Sparse: true}
	energyCSV      = csvfile.Format{Name: "energy.csv", Header: "interval,gen,mwh", Whole: 2}
	worthCSV       = csvfile.Format{Name: "worth.csv", Header: "interval,gen,mwh,price", Whole: 2, Repeats: true}
)

// equipment is what a schedule may mention.
type equipment struct {
	owner       string
	region      int // 0 for a whole case
	buses, gens map[int]bool
	branches    map[int]error // why the branch may not be switched in, or nil
	interfaces  map[int]grid.LimitedInterface
	links       map[int]grid.Link
	held        map[int]bool // the links that have an end outside the pool
	outside     map[int]bool // networks
	names       *grid.Directory
	byKeys      bool // see grid.FeedsUseKeys
}

func newEquipment(owner string, names *grid.Directory, interfaces []grid.LimitedInterface) *equipment {
	e := &equipment{
		owner: owner, names: names, buses: map[int]bool{}, gens: map[int]bool{}, branches: map[int]error{},
		interfaces: map[int]grid.LimitedInterface{}, links: map[int]grid.Link{}, held: map[int]bool{}, outside: map[int]bool{},
	}
	for _, f := range interfaces {
		e.interfaces[f.ID] = f
	}
	return e
}

func equipmentOf(r *grid.Region) *equipment {
	e := newEquipment(fmt.Sprintf("region %d", r.ID), r.Directory(), r.Interfaces)
	e.region, e.byKeys = r.ID, r.Register.FeedsUse == grid.FeedsUseKeys
	for _, b := range r.Buses {
		e.buses[b.ID] = true
	}
	for _, g := range r.Gens {
		e.gens[g.ID] = true
	}
	for _, b := range r.Lines {
		e.branches[b.ID] = b.CanSwitchIn()
	}
	for _, t := range r.Ties {
		e.branches[t.ID] = t.CanSwitchIn()
	}
	for _, l := range r.InputLinks() {
		e.links[l.ID], e.held[l.ID] = l, r.Link(l.ID) == nil
	}
	for _, o := range r.Outside {
		e.outside[o.ID] = true
	}
	return e
}

// addRetired lets rows be about what a region no longer has. A feed keeps its old rows, and may lag behind the model.
func (e *equipment) addRetired(r *grid.Region) {
	for _, entry := range r.Register.Buses {
		e.buses[entry.ID] = true
	}
	for _, entry := range r.Register.Gens {
		e.gens[entry.ID] = true
	}
	for _, entry := range r.Register.Branches {
		if _, known := e.branches[entry.ID]; !known {
			e.branches[entry.ID] = nil
		}
	}
	for _, entry := range r.Register.Links {
		if _, known := e.links[entry.ID]; !known {
			e.links[entry.ID] = grid.CaseLink{ID: entry.ID, From: 1, To: 2, MinMW: -grid.MaxMW, MaxMW: grid.MaxMW}.Between(1, 1)
		}
	}
}

func equipmentOfCase(c *grid.Case) *equipment {
	e := newEquipment("the case", c.Names.Directory(), c.Interfaces)
	for _, b := range c.Buses {
		e.buses[b.ID] = true
	}
	for _, g := range c.Gens {
		e.gens[g.ID] = true
	}
	for _, l := range c.Links {
		e.links[l.ID] = l.Between(1, 1)
	}
	for _, b := range c.Branches {
		e.branches[b.ID] = b.Branch(c.BaseMVA).CanSwitchIn()
	}
	return e
}
