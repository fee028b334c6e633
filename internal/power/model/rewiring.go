package model

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// A Rewiring gives a wiring by how it differs from an earlier one that has the same buses.
type Rewiring struct {
	Gone []int  // the lines that the earlier one has, and this one has not or has otherwise, ascending
	Rest Wiring // without buses, and with only the lines that are new or changed
}

// Since returns how w differs from an earlier wiring, or nil if that has other buses. Both must be valid.
func (w *Wiring) Since(earlier *Wiring) *Rewiring {
	if !slices.Equal(w.Buses, earlier.Buses) {
		return nil
	}
	d := &Rewiring{Rest: Wiring{Lines: linesLacking(earlier.Lines, w.Lines), Open: w.Open, Terminals: w.Terminals, Screened: w.Screened, Listed: w.Listed}}
	for _, l := range linesLacking(w.Lines, earlier.Lines) {
		d.Gone = append(d.Gone, l.ID)
	}
	return d
}

// linesLacking returns those of some lines that an ascending list does not have just so.
func linesLacking(list, lines []grid.Branch) (lacking []grid.Branch) {
	for _, l := range lines {
		if at, found := slices.BinarySearchFunc(list, l, byID); !found || list[at] != l {
			lacking = append(lacking, l)
		}
	}
	return lacking
}

func byID(a, b grid.Branch) int { return a.ID - b.ID }

// On undoes Since, for a sender who may be hostile. The result has yet to be validated.
func (d *Rewiring) On(earlier *Wiring) *Wiring {
	lines := slices.DeleteFunc(slices.Clone(earlier.Lines), func(l grid.Branch) bool {
		_, gone := slices.BinarySearch(d.Gone, l.ID)
		return gone
	})
	lines = append(lines, d.Rest.Lines...)
	slices.SortStableFunc(lines, byID)
	return &Wiring{Buses: earlier.Buses, Lines: lines, Open: d.Rest.Open, Terminals: d.Rest.Terminals, Screened: d.Rest.Screened, Listed: d.Rest.Listed}
}

// Code implements wire.Value.
func (d *Rewiring) Code(c *wire.Coder) {
	wire.Each(c, &d.Gone, MaxEntries, wire.Uint[int])
	d.Rest.Code(c)
}
