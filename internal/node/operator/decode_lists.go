package operator

import (
	"cmp"
	"encoding/json"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
)

// list reads one of the lists of a body.
func (d *decoder) list(name string, in *grid.Inputs) {
	switch limit := inputs.MaxEntries(d.region, name); name {
	case "loads":
		in.Loads = entries(d, name, limit, []string{"bus", "mw"}, (*entry).load)
	case "offers":
		in.Offers = entries(d, name, limit, []string{"gen", "pmin", "pmax", "c2", "c1", "status"}, (*entry).offer)
	case "curves":
		in.Curves = entries(d, name, limit, []string{"gen", "points"}, (*entry).curve)
	case "ramps":
		in.Ramps = entries(d, name, limit, []string{"gen", "up", "down"}, (*entry).ramp)
	case "telemetry":
		in.Telemetry = entries(d, name, limit, []string{"gen", "mw"}, (*entry).telemetry)
	case "outages":
		in.Outages = entries(d, name, limit, []string{"branch", "status"}, (*entry).outage)
	case "ratings":
		in.Ratings = entries(d, name, limit, []string{"branch", "rate_a", "rate_c"}, (*entry).rating)
	case "interfaces":
		in.Interfaces = entries(d, name, limit, []string{"interface", "min_mw", "max_mw"}, (*entry).interfaceLimit)
	case "interchange":
		in.Interchange = entries(d, name, limit, []string{"network", "export_mw"}, (*entry).interchange)
	case "links":
		in.Links = entries(d, name, limit, []string{"link", "status", "min_mw", "max_mw", "ramp"}, (*entry).linkSetting)
	case "reserves":
		in.Reserves = entries(d, name, limit, []string{"gen", "product", "mw", "price"}, (*entry).reserve)
	case "obligations":
		in.Obligations = entries(d, name, limit, []string{"region", "zone", "product", "mw"}, (*entry).obligation)
	case "flows":
		in.Flows = entries(d, name, limit, []string{"branch", "mw"}, (*entry).flow)
	case "stores":
		in.Stores = entries(d, name, limit, []string{"gen", "min_mwh", "max_mwh", "charge", "discharge"}, (*entry).store)
	case "energy":
		in.Energy = entries(d, name, limit, []string{"gen", "mwh"}, (*entry).reading)
	case "worth":
		in.Worth = entries(d, name, limit, []string{"gen", "points"}, (*entry).worth)
	default:
		d.fail("the body has the unknown field %.40q; a list's name is in small letters, such as \"loads\"", name)
	}
}

func (e *entry) gen() int    { return e.reference("gen", e.d.names.Gen) }
func (e *entry) branch() int { return e.reference("branch", e.d.names.Branch) }

func (e *entry) load() grid.Load {
	return grid.Load{Bus: e.reference("bus", e.d.names.Bus), MW: e.number("mw")}
}

func (e *entry) offer() grid.Offer {
	offer := grid.Offer{Gen: e.gen(), InService: optional(e, "status", e.boolean)}
	if e.has("pmin", "pmax") {
		offer.Limits = &grid.Limits{MinMW: e.number("pmin"), MaxMW: e.number("pmax")}
	}
	if e.has("c2", "c1") {
		offer.Polynomial = &grid.Polynomial{C2: e.number("c2"), C1: e.number("c1")}
	}
	if !e.has("pmin", "c2", "status") {
		e.d.fail("%s needs limits, a cost or a status", e.what)
	}
	return offer
}

func (e *entry) curve() grid.OfferCurve {
	return grid.OfferCurve{Gen: e.gen(), Points: field[[]grid.Point](e, "points", "a list")}
}

func (e *entry) point() grid.Point { return grid.Point{MW: e.number("mw"), Price: e.number("price")} }

func (e *entry) ramp() grid.Ramp {
	return grid.Ramp{Gen: e.gen(), Up: e.number("up"), Down: e.number("down")}
}

func (e *entry) telemetry() grid.Telemetry { return grid.Telemetry{Gen: e.gen(), MW: e.number("mw")} }

func (e *entry) outage() grid.Outage {
	return grid.Outage{Branch: e.branch(), InService: e.boolean("status")}
}

func (e *entry) rating() grid.Rating {
	e.needs("rate_a", "rate_c")
	rateA, rateC := optional(e, "rate_a", e.number), optional(e, "rate_c", e.number)
	return grid.Rating{Branch: e.branch(), RateA: rateA, RateC: rateC}
}

func (e *entry) interfaceLimit() grid.InterfaceLimit {
	e.needs("min_mw", "max_mw")
	minMW, maxMW := optional(e, "min_mw", e.bound), optional(e, "max_mw", e.bound)
	return grid.InterfaceLimit{Interface: e.whole("interface"), MinMW: minMW, MaxMW: maxMW}
}

func (e *entry) interchange() grid.Interchange {
	return grid.Interchange{Network: e.whole("network"), ExportMW: e.number("export_mw")}
}

func (e *entry) reserve() grid.ReserveSetting {
	e.needs("mw", "price")
	return grid.ReserveSetting{Gen: e.gen(), Product: e.whole("product"), MW: optional(e, "mw", e.number), Price: optional(e, "price", e.number)}
}

func (e *entry) obligation() grid.ObligationSetting {
	s := grid.ObligationSetting{Region: *cmp.Or(optional(e, "region", e.whole), &e.d.region.ID)}
	s.Zone, s.Product, s.MW = e.whole("zone"), e.whole("product"), e.number("mw")
	return s
}

func (e *entry) flow() grid.Flow { return grid.Flow{Branch: e.branch(), MW: e.number("mw")} }

func (e *entry) store() grid.StoreSetting {
	e.needs("min_mwh", "max_mwh", "charge", "discharge")
	return grid.StoreSetting{Gen: e.gen(), MinMWh: optional(e, "min_mwh", e.number), MaxMWh: optional(e, "max_mwh", e.number),
		Charge: optional(e, "charge", e.number), Discharge: optional(e, "discharge", e.number)}
}

func (e *entry) reading() grid.Reading { return grid.Reading{Gen: e.gen(), MWh: e.number("mwh")} }

func (e *entry) worth() grid.Worth {
	return grid.Worth{Gen: e.gen(), Points: field[[]grid.WorthPoint](e, "points", "a list")}
}

func (e *entry) worthPoint() grid.WorthPoint {
	return grid.WorthPoint{MWh: e.number("mwh"), Price: e.number("price")}
}

func (e *entry) linkSetting() grid.LinkSetting {
	e.needs("status", "min_mw", "max_mw", "ramp")
	return grid.LinkSetting{Link: e.whole("link"), InService: optional(e, "status", e.linkStatus),
		MinMW: optional(e, "min_mw", e.number), MaxMW: optional(e, "max_mw", e.number), Ramp: optional(e, "ramp", e.number)}
}

// linkStatus also takes the 0 and 1 of links.csv.
func (e *entry) linkStatus(name string) bool {
	if _, isNumber := e.values[name].(json.Number); isNumber && (e.number(name) == 0 || e.number(name) == 1) {
		return e.number(name) == 1
	}
	return field[bool](e, name, "true, false, 0 or 1")
}
