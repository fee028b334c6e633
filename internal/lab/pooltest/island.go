package pooltest

import "tieline.dev/tieline/internal/power/grid"

// WithAnIslandedGateway is AlongAnOutside, but region 1 has a second gateway, bus 111, which no line or tie reaches.
// That takes a tenth of the export, and has a load of 3 MW.
func WithAnIslandedGateway(exportMW float64) []*grid.Region {
	regions := AlongAnOutside(exportMW, exportMW, exportMW)
	r := regions[0]
	r.Buses = append(r.Buses, grid.Bus{ID: 111, LoadMW: 3, ShuntMW: -exportMW / 10})
	r.Lines = append(r.Lines, grid.Branch{ID: 111, From: 1, To: 111, MWPerRad: 800})
	r.Outside[0].Gateways = append(r.Outside[0].Gateways, grid.Gateway{Bus: 111, Share: 0.1})
	return regions
}
