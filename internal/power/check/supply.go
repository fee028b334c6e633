package check

import (
	"fmt"

	"tieline.dev/tieline/internal/power/model"
)

// Supplies checks a region's share of gathering each island's supply. The list must have passed Trees.
//
// Each piece passes up the least of its own supply and all below it. The root has the island's,
// and every piece is told the same of the island on all its ties.
func Supplies(list model.IslandTies, e *model.Equivalent, own model.Supplies) error {
	piece, nodes := NodesOf(list, e, nil)
	below, island := map[int]model.Supply{}, map[int]model.Supply{} // by piece
	for i, t := range list {
		if t == (model.IslandTie{}) {
			continue
		}
		bus, isFrom := model.OwnEnd(e.Buses, &e.Ties[i])
		k := piece[bus]
		if _, begun := below[k]; !begun {
			below[k], island[k] = model.Idle, t.Supply
		}
		below[k] = min(below[k], own.At(i))
		if t.Depth != 0 && t.FromBelow != isFrom {
			below[k] = min(below[k], t.SupplyBelow)
		}
		if t.Supply != island[k] {
			return errSupply(e.Buses[bus])
		}
	}
	for k, n := range nodes {
		told := n.up.SupplyBelow
		if n.parents == 0 {
			told = island[k]
		}
		if told != below[k] {
			return errSupply(e.Buses[n.bus])
		}
	}
	return nil
}

func errSupply(bus int) error {
	return fmt.Errorf("what bus %d was told of its island's supply does not add up", bus)
}
