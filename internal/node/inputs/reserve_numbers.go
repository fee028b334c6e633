package inputs

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/power/grid"
)

// Inputs give reserve products and zones by their places in the pool's lists, so each must keep its place for good.

// CheckReserveNumbers fails if the next of a pool's rules would change what a number has meant in any of the earlier.
func CheckReserveNumbers(earlier []grid.ReserveRules, next grid.ReserveRules) error {
	if moved := movedReserves(earlier, next); len(moved) > 0 {
		return fmt.Errorf("reserve %v would stand for another %s than it has, and every region's inputs go by that number: "+
			"keep each in its place, even one that nobody is to owe any more, and add new ones after all of those",
			moved[0], moved[0].Noun)
	}
	return nil
}

// movedReserves lists the numbers that next gives another meaning than they last had.
func movedReserves(earlier []grid.ReserveRules, next grid.ReserveRules) (moved []lists.Subject) {
	var last grid.ReserveRules
	for _, r := range earlier {
		last.Products = append(slices.Clone(r.Products), last.Products[min(len(r.Products), len(last.Products)):]...)
		last.Zones = append(slices.Clone(r.Zones), last.Zones[min(len(r.Zones), len(last.Zones)):]...)
	}
	for _, id := range movedAmong(last.Products, next.Products, isSameProduct, isRevisedProduct) {
		moved = append(moved, lists.Subject{Noun: "product", ID: id})
	}
	for _, id := range movedAmong(last.Zones, next.Zones, slices.Equal, isRedrawn) {
		moved = append(moved, lists.Subject{Noun: "zone", ID: id})
	}
	return moved
}

// movedAmong lists the places, from 1, whose entries are neither the same nor revised.
// An entry is not revised if it has gone to another place, or if another has come from elsewhere to take its own.
func movedAmong[T any](was, is []T, same, revised func(was, is T) bool) (ids []int) {
	stays := func(i int) bool { return i < min(len(was), len(is)) && same(was[i], is[i]) }
	isElsewhere := func(x T, among []T) bool {
		for i, other := range among {
			if same(x, other) && !stays(i) {
				return true
			}
		}
		return false
	}
	for i := range min(len(was), len(is)) {
		if stays(i) {
			continue
		}
		if !revised(was[i], is[i]) || isElsewhere(was[i], is) || isElsewhere(is[i], was) {
			ids = append(ids, i+1)
		}
	}
	return ids
}

// isSameProduct goes by the name or, for want of one, by the minutes.
func isSameProduct(a, b grid.Product) bool {
	if a.Direction != b.Direction || a.Name != b.Name {
		return false
	}
	return a.Name != "" || a.Minutes == b.Minutes
}

// isRevisedProduct allows another name, or other minutes, but not both.
func isRevisedProduct(a, b grid.Product) bool {
	return a.Direction == b.Direction && (a.Name == b.Name || a.Minutes == b.Minutes)
}

// isRedrawn reports whether two lists of equipment have any in common, or one is empty.
func isRedrawn(a, b []int) bool {
	return len(a) == 0 || len(b) == 0 || slices.ContainsFunc(a, func(gen int) bool { return slices.Contains(b, gen) })
}
