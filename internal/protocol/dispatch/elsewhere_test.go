package dispatch

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

func TestARegionIsShownJustItsOwnLimitsOfThoseListedElsewhere(t *testing.T) {
	over := func(kind model.SumKind, group, which, lister int, mw float64) model.PricedSum {
		return model.PricedSum{Sum: model.Sum{Kind: kind, Group: group, Case: which}, Shadow: 500, OverMW: mw, Lister: lister}
	}
	b := &model.Boundary{Region: 1, Ties: []grid.Tie{{Branch: grid.Branch{ID: 10}}, {Branch: grid.Branch{ID: 11}}, {Branch: grid.Branch{ID: 12}}}}
	b.Ratings.Interfaces = make([]grid.LimitedInterface, 2)
	b.Ratings.Interfaces[0].ID, b.Ratings.Interfaces[1].ID = 4, 5
	b.Sums = []model.PricedSum{
		over(model.RatingSum, 10, 1, 1, 1), // its own part has this one
		over(model.RatingSum, 11, -1, 2, 2),
		over(model.RatingSum, 12, 1, 2, 0),
		over(model.PairSum, 11, 30, 2, 3), over(model.PairSum, 11, 31, 2, 3), // these share one overload
		over(model.PairSum, 40, 10, 2, 4), // another's line, after the loss of a tie
		over(model.InterfaceSum, 4, 1, 9, 5),
		over(model.InterfaceSum, 5, 1, 9, 0),
		over(model.RatingSum, 12, -1, 7, 0), // it is full, but not over
	}
	if parts := ListedElsewhere(b); len(parts) != 2 {
		t.Errorf("%d regions are said to list its overloads", len(parts))
	}
	want := []Violation{
		{Kind: Overload, Branch: 11, MW: 2, Price: 500, Region: 2},
		{Kind: Overload, Branch: 11, Contingency: 30, MW: 3, Price: 400, Region: 2},
		{Kind: Overload, Interface: 4, MW: 5, Price: 500, Region: 9},
	}
	if got := Violations(grid.Penalties{LinePriceCap: 500, ContingencyPriceCap: 400}, ListedElsewhere(b)...); !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
}
