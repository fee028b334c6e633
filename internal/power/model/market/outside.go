package market

import (
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// rulingsOn returns those on the outside networks, by region. It is nil if no region states any figure for one.
func rulingsOn(in []model.Input) map[int]grid.Ruling {
	holders, stated := make([]grid.Holder, len(in)), false
	for i := range in {
		x := &in[i]
		holders[i] = grid.Holder{Region: x.Region, Ties: x.Ward().Ties, Stated: x.Ratings().Outside, Absent: x.StandIn != nil && !x.Present}
		stated = stated || !holders[i].Stated.IsZero()
	}
	if !stated {
		return nil
	}
	return grid.Rule(holders)
}

// Ruling is that of region i.
func (m *Problem) Ruling(i int) grid.Ruling { return m.rulings[m.In[i].Region] }
