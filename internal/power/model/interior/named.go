package interior

import (
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// NetworkOf gives the network of a region that is present, as a view has it. It is nil unless the input has a valid wiring.
func NetworkOf(in *model.Input) func(grid.Contingencies) *contingency.Inside {
	if in.Wiring == nil {
		return nil
	}
	study, err := Study(in.Wiring, in.Region, in.Equivalent.Ties)
	if err != nil {
		return nil
	}
	return study.insideUnder
}

// Idle marks the buses that have no load and no unit that is on. For links, see model.HVDC.Terminals.
func Idle(data *grid.Region, n *Network) contingency.Bitmap {
	busy, ruled := map[int]bool{}, data.RuledBuses()
	for _, g := range data.Gens {
		busy[g.Bus] = busy[g.Bus] || g.InService
	}
	return contingency.BitmapOf(len(n.Buses), func(at int) bool {
		bus := &data.Buses[at]
		return bus.LoadMW+bus.ShuntMW == 0 && !busy[bus.ID] && !ruled[bus.ID]
	})
}

// Capacities are empty unless the pool may lose a unit.
func Capacities(data *grid.Region, n *Network) (list contingency.Capacities) {
	byBus := map[int]float64{}
	for _, g := range data.Gens {
		if g.CapacityMW > 0 {
			byBus[n.Index(g.Bus)] += g.CapacityMW
		}
	}
	for _, bus := range slices.Sorted(maps.Keys(byBus)) {
		list = append(list, contingency.Capacity{Bus: bus, MW: min(byBus[bus], contingency.MaxCapacityMW)})
	}
	return list
}
