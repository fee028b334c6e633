package grid

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// A ward is a network that has been reduced to some of its buses by the star-mesh transform, which
// is Gaussian elimination. Under the DC model the result is exact.
//
// Members work it out separately, and their enrolments must agree to the last bit. So the order of
// all sums is fixed, and each product is rounded before it is added, which no processor may skip.
type ward struct {
	links map[int]map[int]float64 // MW/rad between the buses that are left
	stars []star                  // in order of removal
}

// A star is a removed bus, and the shares in which its injection passes to its neighbours.
type star struct {
	bus        int
	neighbours []int
	shares     []float64
	mwPerRad   float64 // of all its links
}

// reduce removes all buses but those to keep. Every island must have one of those.
func reduce(buses []int, branches []Branch, keep func(bus int) bool) (*ward, error) {
	w := &ward{links: make(map[int]map[int]float64, len(buses))}
	for _, bus := range buses {
		w.links[bus] = map[int]float64{}
	}
	for _, b := range branches {
		w.links[b.From][b.To] += b.MWPerRad
		w.links[b.To][b.From] += b.MWPerRad
	}
	// Buses with few neighbours go first, which keeps the mesh sparse.
	left := slices.DeleteFunc(slices.Clone(buses), keep)
	for degree := 1; len(left) > 0; {
		before := len(left)
		left = slices.DeleteFunc(left, func(bus int) bool { return len(w.links[bus]) <= degree && w.remove(bus) })
		if len(left) < before {
			continue
		}
		if degree > len(w.links) {
			return nil, fmt.Errorf("the reactances at bus %d cancel, so the network outside the pool has no equivalent", left[0])
		}
		degree += 1 + degree/4
	}
	return w, nil
}

// remove declines a bus whose positive and negative reactances nearly cancel. They may not once
// a neighbour has gone.
func (w *ward) remove(bus int) (removed bool) {
	const cancelling = 1e-6
	own := w.links[bus]
	s, total, size := star{bus: bus, neighbours: slices.Sorted(maps.Keys(own))}, 0.0, 0.0
	for _, j := range s.neighbours {
		total, size = total+own[j], size+math.Abs(own[j])
	}
	if math.Abs(total) <= cancelling*size {
		return false
	}
	for a, i := range s.neighbours {
		s.shares = append(s.shares, own[i]/total)
		delete(w.links[i], bus)
		for _, j := range s.neighbours[a+1:] {
			w.links[i][j] += float64(s.shares[a] * own[j])
			w.links[j][i] = w.links[i][j]
		}
	}
	delete(w.links, bus)
	s.mwPerRad = total
	w.stars = append(w.stars, s)
	return true
}

// fold moves injections or loads, by bus, to the buses that were kept.
func (w *ward) fold(mw map[int]float64) {
	for _, s := range w.stars {
		s.pass(mw)
		delete(mw, s.bus)
	}
}

func (s *star) pass(mw map[int]float64) {
	for a, i := range s.neighbours {
		mw[i] += float64(s.shares[a] * mw[s.bus])
	}
}

// angles are those of the buses that were kept, by bus, while the network alone serves some loads at them.
// The last bus of each island has nothing left to pass its load to, and so is its reference.
func (w *ward) angles(loads []Load) map[int]float64 {
	rest, loadMW, angles := &ward{links: map[int]map[int]float64{}}, map[int]float64{}, map[int]float64{}
	for _, l := range loads {
		rest.links[l.Bus], loadMW[l.Bus] = maps.Clone(w.links[l.Bus]), l.MW
	}
	for _, l := range loads {
		rest.remove(l.Bus)
	}
	for _, s := range rest.stars {
		s.pass(loadMW)
	}
	for _, s := range slices.Backward(rest.stars) {
		angles[s.bus] = -loadMW[s.bus] / s.mwPerRad
		for a, i := range s.neighbours {
			angles[s.bus] += float64(s.shares[a] * angles[i])
		}
	}
	return angles
}
