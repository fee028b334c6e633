package synth

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/offline/workload"
)

// A span is a route that a line could take between two points.
type span struct {
	from, to int
	km       float64
}

func shorter(a, b span) int {
	return cmp.Or(cmp.Compare(a.km, b.km), a.from-b.from, a.to-b.to)
}

func distance(a, b workload.Point) float64 {
	return math.Sqrt((a.X-b.X)*(a.X-b.X) + (a.Y-b.Y)*(a.Y-b.Y))
}

// mesh joins points as planners do: by the shortest tree, and then by that
// share of the other short routes that cross nothing.
func (b *builder) mesh(points []workload.Point, share float64) []span {
	var built []span
	pieces := newForest(len(points))
	for _, s := range gabrielSpans(points) {
		if pieces.join(s.from, s.to) || b.chance(share) {
			built = append(built, s)
		}
	}
	// A remote town's points may all be one another's nearest neighbours.
	for len(pieces.sizes) > 1 {
		s := pieces.shortestWayOut(points)
		pieces.join(s.from, s.to)
		built = append(built, s)
	}
	return built
}

// gabrielSpans returns, shortest first, the routes between near neighbours
// that have no third point inside the circle of which they are a diameter.
func gabrielSpans(points []workload.Point) []span {
	var spans []span
	for _, near := range nearest(points) {
		for i, s := range near {
			blocks := func(closer span) bool {
				return math.Hypot(closer.km, distance(points[closer.to], points[s.to])) < s.km
			}
			if !slices.ContainsFunc(near[:i], blocks) {
				spans = append(spans, span{min(s.from, s.to), max(s.from, s.to), s.km})
			}
		}
	}
	slices.SortFunc(spans, shorter)
	return slices.Compact(spans)
}

// nearest finds each point's nearest few, by looking east and west of it until
// nothing further can be nearer.
func nearest(points []workload.Point) [][]span {
	const few = 8
	order := make([]int, len(points))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(points[i].X, points[j].X) })
	all := make([][]span, len(points))
	for at, from := range order {
		near, reach := make([]span, 0, few+1), math.Inf(1)
		look := func(j int) bool {
			if j < 0 || j >= len(order) || math.Abs(points[order[j]].X-points[from].X) > reach {
				return false
			}
			if s := (span{from, order[j], distance(points[from], points[order[j]])}); s.km < reach {
				i, _ := slices.BinarySearchFunc(near, s, shorter)
				near = slices.Insert(near, i, s)
				if len(near) > few {
					near, reach = near[:few], near[few-1].km
				}
			}
			return true
		}
		for step, east, west := 1, true, true; east || west; step++ {
			east, west = east && look(at+step), west && look(at-step)
		}
		all[from] = near
	}
	return all
}

// A forest tracks which points are joined so far.
type forest struct {
	parent []int
	sizes  map[int]int // by root
}

func newForest(n int) *forest {
	f := &forest{make([]int, n), make(map[int]int, n)}
	for i := range n {
		f.parent[i], f.sizes[i] = i, 1
	}
	return f
}

func (f *forest) root(i int) int {
	for f.parent[i] != i {
		f.parent[i] = f.parent[f.parent[i]]
		i = f.parent[i]
	}
	return i
}

// join reports whether i and j were apart.
func (f *forest) join(i, j int) bool {
	i, j = f.root(i), f.root(j)
	if i == j {
		return false
	}
	f.parent[j] = i
	f.sizes[i] += f.sizes[j]
	delete(f.sizes, j)
	return true
}

// shortestWayOut returns the shortest route out of the smallest piece.
func (f *forest) shortestWayOut(points []workload.Point) span {
	smallest := f.root(0)
	for root, size := range f.sizes {
		if cmp.Or(size-f.sizes[smallest], root-smallest) < 0 {
			smallest = root
		}
	}
	best := span{km: math.Inf(1)}
	for i := range points {
		if f.root(i) != smallest {
			continue
		}
		for j := range points {
			if km := distance(points[i], points[j]); km < best.km && f.root(j) != smallest {
				best = span{i, j, km}
			}
		}
	}
	return best
}
