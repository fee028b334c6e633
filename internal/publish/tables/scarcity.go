package tables

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/protocol/dispatch"
)

// A Scarcity sums up one region's violations of one kind. A shortage may be spread over
// thousands of buses, so alerts and summaries go by these.
type Scarcity struct {
	Kind   string  `json:"kind"`
	Region int     `json:"region"`
	Count  int     `json:"count"` // of buses or branches
	MW     float64 `json:"mw"`
	Price  float64 `json:"price"`
}

// ScarcityOf sums up some violations, and puts the largest sums first. The list is never nil.
func ScarcityOf(violations []dispatch.Violation) []Scarcity {
	list, place := []Scarcity{}, map[Scarcity]int{}
	for _, v := range violations {
		key := Scarcity{Kind: v.Kind, Region: v.Region, Price: v.Price}
		if _, known := place[key]; !known {
			place[key], list = len(list), append(list, key)
		}
		s := &list[place[key]]
		s.Count, s.MW = s.Count+1, round(s.MW+v.MW, 1e6)
	}
	slices.SortStableFunc(list, func(a, b Scarcity) int { return cmp.Compare(b.MW, a.MW) })
	return list
}
