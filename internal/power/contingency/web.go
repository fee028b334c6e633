package contingency

import (
	"slices"

	"tieline.dev/tieline/internal/power/sparse"
)

// A web tells into which pieces a named contingency cuts a region.
type web struct {
	*sparse.Web
	kept     []int   // the boundary's buses
	boundary [][]int // by piece of the whole region: places among those
}

func (in *Inside) newWeb() *web {
	w := &web{Web: sparse.NewWeb(in.paths.Edges(), in.paths.Nodes()), kept: in.paths.Factor().Kept}
	w.boundary = make([][]int, w.Pieces)
	for at, bus := range w.kept {
		w.boundary[w.Piece[bus]] = append(w.boundary[w.Piece[bus]], at)
	}
	return w
}

// piecesOf returns one for each fragment. Many contingencies share a list of buses, so nobody may modify it.
func (w *web) piecesOf(fragments []sparse.Fragment) []Piece {
	pieces, parted := make([]Piece, len(fragments)), []int(nil)
	for i, f := range fragments {
		for _, bus := range f.Nodes {
			if at, found := slices.BinarySearch(w.kept, bus); found {
				pieces[i].Buses, parted = append(pieces[i].Buses, at), append(parted, at)
			}
		}
		slices.Sort(pieces[i].Buses)
	}
	for i, f := range fragments {
		if f.Nodes != nil {
			continue
		}
		pieces[i].Buses = slices.Clip(w.boundary[f.Piece])
		if parted != nil {
			pieces[i].Buses = slices.DeleteFunc(slices.Clone(pieces[i].Buses), func(at int) bool { return slices.Contains(parted, at) })
		}
	}
	return pieces
}

// busyBuses are those of a region that are not idle.
type busyBuses struct {
	is     []bool
	counts []int // by piece of the whole region
}

func (w *web) busyBuses(v *View) *busyBuses {
	b := &busyBuses{make([]bool, len(w.Piece)), make([]int, w.Pieces)}
	for at, bus := range w.kept {
		b.is[bus] = slices.Contains(v.Terminals, at)
	}
	for bus, piece := range w.Piece {
		b.is[bus] = b.is[bus] || !v.Idle.Has(bus)
		if b.is[bus] {
			b.counts[piece]++
		}
	}
	return b
}

// in counts those in the i-th of some fragments.
func (b *busyBuses) in(fragments []sparse.Fragment, i int) (count int) {
	for _, bus := range fragments[i].Nodes {
		if b.is[bus] {
			count++
		}
	}
	if fragments[i].Nodes != nil {
		return count
	}
	count = b.counts[fragments[i].Piece]
	for other, f := range fragments {
		if f.Nodes != nil && f.Piece == fragments[i].Piece {
			count -= b.in(fragments, other)
		}
	}
	return count
}
