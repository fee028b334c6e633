package bounds

import (
	"math"
	"reflect"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

var (
	// anOutage is a branch or a named contingency.
	anOutage = atMost(grid.MaxOutage)
	named    = atMost(grid.MaxNamed)
	// anIDOrLead names a bus or a line of a region that has its leads.
	anIDOrLead = atMost(grid.MaxLead)
	// lostTogether is how many branches a named contingency may have.
	lostTogether = atMost(grid.MaxMembers)
	outages      = ofRegion(func(e pool.Extent) int { return e.Lines + e.Ties + grid.MaxNamed })
	islands      = ofPool(func(x *pool.Extents) int { return x.Total.Buses })
	namedLists   = ofPool(func(x *pool.Extents) int { return contingency.NamedListsPerRegion * x.Agents })
	busBits      = ofRegion(func(e pool.Extent) int { return e.Buses/8 + 1 })
)

// marketBounds has types of the market's optional features.
var marketBounds = map[reflect.Type]fields{
	reflect.TypeFor[grid.Link]():   {"Interval": {aToken}},
	reflect.TypeFor[pool.Pledge](): {"Ties": {enrolled, anID}},

	reflect.TypeFor[grid.NamedContingency]():   {"Name": {atMost(grid.MaxContingencyBytes)}, "Branches Gens": {lostTogether, anID}},
	reflect.TypeFor[contingency.Hidden]():      {"Idle": {busBits}, "Capacities": {buses}, "HiddenMW HiddenRatesMW HiddenBackMW": {lines}},
	reflect.TypeFor[contingency.Share]():       {"Region": {anID}, "Branch": {anIDOrLead}},
	reflect.TypeFor[contingency.Capacity]():    {"Bus": {buses}},
	reflect.TypeFor[contingency.Pickup]():      {"Island": {islands}},
	reflect.TypeFor[model.Energy]():            {"Gen": {anID}},
	reflect.TypeFor[model.StartEnergy]():       {"Gen": {anID}, "Covered": {aCount}},
	reflect.TypeFor[grid.Store]():              {"Worth": {atMost(0)}}, // no message has one
	reflect.TypeFor[grid.Stored]():             {"Worth": {atMost(0)}},
	reflect.TypeFor[grid.StoreSetting]():       {"Gen": {anID}},
	reflect.TypeFor[model.OwnPrice]():          {"Gen": {anID}},
	reflect.TypeFor[contingency.Docket]():      {"Shared Remnants": {named}, "Busy": {agents, busBits}, "Tops Starts": {namedLists}},
	reflect.TypeFor[contingency.Census]():      {"Held": {agents, atMost(grid.MaxNamed * grid.MaxMembers)}, "Gaps": {named}},
	reflect.TypeFor[contingency.Gap]():         {"Number": {named}, "Members": {lostTogether}},
	reflect.TypeFor[contingency.Fleet]():       {"Without": {named}, "IslandsMW": {islands}, "Shown": {agents}},
	reflect.TypeFor[contingency.FleetAngles](): {"Index": {agents}, "Coarse Fine": {buses}, "Path": {atMost(limits.MaxPathLength)}},
	reflect.TypeFor[contingency.Start]():       {"List": {namedLists}, "Entries": {named}, "Path": {atMost(limits.MaxPathLength)}},
	reflect.TypeFor[contingency.Entry]():       {"Number": {named}, "Grade": {atMost(math.MaxUint8)}, "Sides": {atMost(contingency.MaxSides)}, "Parts": {lostTogether}},
	reflect.TypeFor[contingency.Shared]():      {"Number": {named}, "Others": {lostTogether}, "Path": {atMost(limits.MaxPathLength)}},
	reflect.TypeFor[contingency.Part]():        {"Index": {agents}, "Members Pickups": {lostTogether}, "Pieces": {atMost(2 * grid.MaxMembers)}, "Known": {atMost(contingency.MaxKnownRegions)}},
	reflect.TypeFor[contingency.Member]():      {"Ends": {atMost(2 * grid.MaxMembers)}, "Couplings": {lostTogether}, "FineCouplings": {lostTogether}, "FineTerms": {terms}},
	reflect.TypeFor[contingency.Piece]():       {"Buses": {buses, buses}},
}
