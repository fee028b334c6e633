package model

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// A Rewiring gives a wiring by how it differs from an earlier one that has the same buses.
type Rewiring struct {
	Gone []int // the lines that the earlier one has, and this one has not or has otherwise, ascending
	// Rest has no buses, and only the lines that are new or changed. It lists only the contingencies that just one of the two does.
	Rest Wiring
}

// Since returns how w differs from an earlier wiring, or nil if that has other buses. Both must be valid.
func (w *Wiring) Since(earlier *Wiring) *Rewiring {
	if !slices.Equal(w.Buses, earlier.Buses) {
		return nil
	}
	d := &Rewiring{Rest: Wiring{Lines: linesLacking(earlier.Lines, w.Lines), Open: w.Open, Terminals: w.Terminals, Screened: w.Screened}}
	d.Rest.Listed = toggled(w.Listed, earlier.Listed)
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

// toggled returns c, without the branches that another list has too, and with those that only the other has.
func toggled(c, other grid.Contingencies) grid.Contingencies {
	result := grid.Contingencies{All: c.All}
	for _, id := range slices.Sorted(slices.Values(slices.Concat(c.Branches, other.Branches))) {
		if last := len(result.Branches) - 1; last >= 0 && result.Branches[last] == id {
			result.Branches = result.Branches[:last]
		} else {
			result.Branches = append(result.Branches, id)
		}
	}
	return result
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
	return &Wiring{Buses: earlier.Buses, Lines: lines, Open: d.Rest.Open, Terminals: d.Rest.Terminals, Screened: d.Rest.Screened,
		Listed: toggled(d.Rest.Listed, earlier.Listed)}
}

// Code implements wire.Value.
func (d *Rewiring) Code(c *wire.Coder) {
	wire.Each(c, &d.Gone, MaxEntries, wire.Uint[int])
	d.Rest.Code(c)
}
