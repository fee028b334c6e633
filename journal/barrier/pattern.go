package barrier

import (
	"container/heap"
	"slices"
)

// A pattern says which blocks of a symmetric matrix's factor can be non-zero.
// It depends only on the topology. Nodes are renumbered in the order of their
// elimination, and the lower triangle is stored by columns, diagonal first.
type pattern struct {
	count    int     // of nodes eliminated; the others keep their numbers
	position []int   // each node's new number
	start    []int   // of each column in row, and one past the last
	row      []int32 // of each block
	feeds    [][]feed
}

// A feed is a block to the left of a diagonal: its column updates that one.
type feed struct{ slot, end int32 }

// newPattern eliminates the first count of n nodes, in minimum-degree order.
func newPattern(n, count int, edges [][2]int) *pattern {
	near := make([][]int32, n)
	for _, e := range edges {
		if i, j := e[0], e[1]; i != j {
			near[i], near[j] = append(near[i], int32(j)), append(near[j], int32(i))
		}
	}
	for i := range near {
		slices.Sort(near[i])
		near[i] = slices.Compact(near[i])
	}
	order := eliminate(near, count)
	p := &pattern{count: count, position: make([]int, n), feeds: make([][]feed, n), start: []int{0}}
	for k, node := range order {
		p.position[node] = k
	}
	for k, node := range order {
		p.row = append(p.row, int32(k))
		for _, other := range near[node] {
			if i := p.position[other]; i > k {
				p.row = append(p.row, int32(i))
			}
		}
		slices.Sort(p.row[p.start[k]:])
		p.start = append(p.start, len(p.row))
		for slot := p.start[k] + 1; k < count && slot < len(p.row); slot++ {
			p.feeds[p.row[slot]] = append(p.feeds[p.row[slot]], feed{int32(slot), int32(len(p.row))})
		}
	}
	return p
}

// eliminate returns all nodes in their new order, and leaves in near each one's
// neighbours as of its turn.
func eliminate(near [][]int32, count int) (order []int) {
	q, done := &queue{}, make([]bool, count)
	for i := range count {
		heap.Push(q, len(near[i])<<32|i)
	}
	var merged []int32
	for q.Len() > 0 {
		key := heap.Pop(q).(int)
		k := key & (1<<32 - 1)
		if done[k] || key>>32 != len(near[k]) {
			continue
		}
		done[k], order = true, append(order, k)
		for _, i := range near[k] {
			merged = union(merged[:0], near[i], near[k], i, int32(k))
			if near[i] = append(near[i][:0], merged...); int(i) < count {
				heap.Push(q, len(merged)<<32|int(i))
			}
		}
	}
	for i := count; i < len(near); i++ {
		order = append(order, i)
	}
	return order
}

// union merges two ascending lists into out, leaving out x and y.
func union(out, a, b []int32, x, y int32) []int32 {
	for len(a)+len(b) > 0 {
		var next int32
		if len(b) == 0 || len(a) > 0 && a[0] <= b[0] {
			next, a = a[0], a[1:]
		} else {
			next, b = b[0], b[1:]
		}
		if next != x && next != y && (len(out) == 0 || out[len(out)-1] != next) {
			out = append(out, next)
		}
	}
	return out
}

// slot finds the block that joins two nodes, by their new numbers.
func (p *pattern) slot(i, j int) int {
	i, j = max(i, j), min(i, j)
	at, _ := slices.BinarySearch(p.row[p.start[j]:p.start[j+1]], int32(i))
	return p.start[j] + at
}

// A queue holds degree<<32 | node, least first.
type queue []int

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i] < q[j] }
func (q queue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(x any)        { *q = append(*q, x.(int)) }

func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
