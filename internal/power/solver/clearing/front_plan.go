package clearing

import (
	"container/heap"
	"slices"

	"tieline.dev/tieline/internal/power/model/market"
)

// This file decides which regions each front merges, and which buses it removes. That depends only on the network.

const absorbedShare = 0.3 // a front that removes less than this share of what it passes on is done with its parent's

type merger struct{ cost, a, b int }

type mergers []merger

func (h mergers) Len() int           { return len(h) }
func (h mergers) Less(i, j int) bool { return h[i].cost < h[j].cost }
func (h mergers) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *mergers) Push(x any)        { *h = append(*h, x.(merger)) }
func (h *mergers) Pop() (x any)      { x, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]; return x }

// planFronts always merges the two neighbours that leave the shortest border. It returns the fronts, each after its children.
func planFronts(n *market.Network) (order []*front) {
	all, holders := make([]*front, len(n.Equivalents)), make([][]int, len(n.Island))
	for i := range all {
		all[i] = &front{regions: []int{i}}
		for bus := n.Start[i]; bus < n.Start[i+1]; bus++ {
			all[i].rest, holders[bus] = append(all[i].rest, int32(bus)), []int{i}
		}
	}
	for _, t := range n.Ties {
		for _, end := range t.Terms {
			if i := t.Ends[0].Input; !slices.Contains(holders[end.Bus], i) {
				all[i].rest, holders[end.Bus] = append(all[i].rest, int32(end.Bus)), append(holders[end.Bus], i)
			}
		}
	}
	top, queue := &front{}, &mergers{}
	left := make([]int, len(n.Roots)) // by island: its buses that no front removes yet
	for _, island := range n.Island {
		left[island]++
	}
	for _, root := range n.Roots {
		holders[root] = append(holders[root], -1)
	}
	settle := func(i int) {
		f, saved, neighbours := all[i], map[int]int{}, []int(nil)
		f.rest = slices.DeleteFunc(f.rest, func(bus int32) bool {
			if len(holders[bus]) == 1 {
				f.removed = append(f.removed, bus)
				left[n.Island[bus]]--
			}
			for _, j := range holders[bus] {
				if j >= 0 && j < i {
					if saved[j] == 0 {
						neighbours = append(neighbours, j)
					}
					saved[j] += 1 + 2/len(holders[bus])
				}
			}
			return len(holders[bus]) == 1
		})
		// A root must be the last of its island to go. If all waited for the top, a storm would make that front huge.
		f.rest = slices.DeleteFunc(f.rest, func(bus int32) bool {
			island := n.Island[bus]
			last := n.Roots[island] == int(bus) && left[island] == 1 && len(holders[bus]) == 2
			if last {
				f.removed = append(f.removed, bus)
			}
			return last
		})
		for _, j := range neighbours {
			heap.Push(queue, merger{len(f.rest) + len(all[j].rest) - saved[j], j, i})
		}
	}
	for i := range all {
		settle(i)
	}
	for queue.Len() > 0 {
		next := heap.Pop(queue).(merger)
		a, b := all[next.a], all[next.b]
		if a == nil || b == nil {
			continue
		}
		f := &front{rest: slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.rest, b.rest))))}
		for _, bus := range f.rest {
			holders[bus] = append(slices.DeleteFunc(holders[bus], func(i int) bool { return i == next.a || i == next.b }), len(all))
		}
		for _, child := range []*front{a, b} {
			if float64(len(child.removed)) < absorbedShare*float64(len(child.rest)) {
				f.children, f.regions, f.removed = append(f.children, child.children...), append(f.regions, child.regions...), append(f.removed, child.removed...)
			} else {
				f.children = append(f.children, child)
			}
		}
		all[next.a], all[next.b] = nil, nil
		all = append(all, f)
		settle(len(all) - 1)
	}
	top.children = slices.DeleteFunc(all, func(f *front) bool { return f == nil })
	var visit func(f *front)
	visit = func(f *front) {
		n := int64(2 * (len(f.removed) + len(f.rest)))
		f.leastWork = cellWork * n * n
		for _, child := range f.children {
			child.parent = f
			visit(child)
			f.below, f.leastWork = f.below+child.below+1, f.leastWork+child.leastWork
		}
		f.index, order = len(order), append(order, f)
	}
	visit(top)
	sortRests(order, len(n.Island))
	return order
}

// sortRests has every front pass its buses on in the order in which they are removed.
func sortRests(order []*front, buses int) {
	turn, next := make([]int32, buses), int32(0)
	for _, f := range order {
		for _, bus := range f.removed {
			turn[bus], next = next, next+1
		}
	}
	for _, f := range order {
		slices.SortFunc(f.rest, func(a, b int32) int { return int(turn[a] - turn[b]) })
	}
}
