package pool

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestARegionListsJustItsOwnPartOfTheMap(t *testing.T) {
	r := &Roster{index: map[int]int{1: 0, 2: 1}, Agents: []*Member{
		{Party: Agent(1), Territory: Territory{Lines: []int{1, 2}, Ties: []Tie{{Branch: 5}}}},
		{Party: Agent(2), Territory: Territory{Lines: []int{3}, Ties: []Tie{{Branch: 5}}}},
	}}
	r.Settings.Market.Interfaces = []grid.Interface{{ID: 1, Branches: []int{1, -5, 3, 1, 2}}, {ID: 2, Branches: []int{3}}, {ID: 3, Branches: []int{9}}}
	part := func(id int, branches ...int) grid.LimitedInterface {
		return grid.Interface{ID: id, Branches: branches}.Unlimited()
	}
	for name, c := range map[string]struct {
		fits   bool
		listed []grid.LimitedInterface
	}{
		"its whole part":        {true, []grid.LimitedInterface{part(1, 1, -5, 1, 2)}},
		"a line out of service": {true, []grid.LimitedInterface{part(1, -5, 2)}},
		"one that nobody is in": {true, []grid.LimitedInterface{part(1, -5), part(3)}},
		"nothing":               {false, nil},
		"without its tie":       {false, []grid.LimitedInterface{part(1, 1, 1, 2)}},
		"a tie the wrong way":   {false, []grid.LimitedInterface{part(1, 5)}},
		"a double line once":    {false, []grid.LimitedInterface{part(1, 1, -5)}},
		"another's line":        {false, []grid.LimitedInterface{part(1, -5, 3)}},
		"another's interface":   {false, []grid.LimitedInterface{part(1, -5), part(2)}},
		"one that is on no map": {false, []grid.LimitedInterface{part(1, -5), part(4)}},
	} {
		if r.FitsInterfaces(1, c.listed) != c.fits {
			t.Errorf("%s: want %v", name, c.fits)
		}
	}
}
