package register

import (
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Where switches part one of a RAW file's buses, its number goes to the bar with the most terminals, and each other bar is
// named after its lowest node. So once lines are switched, the same number and name can stand for another bar.
// That bar was a part before, and its name has gone.

const barsDiffer = "Its bars are parted otherwise than before, and its number goes to that with the most terminals."

// askOfBars asks about each bus that is still parted, and has lost the name of a part. That goes for a tie's far end too,
// where the names are those that its region has enrolled.
func (b *busMatching) askOfBars() {
	parts := map[int][]string{}
	note := func(name string) {
		if bus := partOf(name); bus != 0 {
			parts[bus] = append(parts[bus], name)
		}
	}
	for _, n := range b.BusNames {
		note(n.Name)
	}
	for _, row := range b.rows {
		note(row.name)
	}
	if len(parts) == 0 {
		return
	}
	theirs := slices.SortedFunc(maps.Values(b.table.foreign), func(p, q *piece) int { return p.id - q.id })
	gone := group(slices.Concat(only(b.known, isListed), theirs), func(p *piece) int {
		if bus := partOf(p.name); p.open() && len(parts[bus]) > 0 && !slices.Contains(parts[bus], p.name) {
			return bus
		}
		return 0
	})
	named := group(theirs, func(p *piece) string { return p.name })
	for _, row := range only(b.rows, isOpen) {
		was, others := b.byLastCase[row.inCase], gone[row.inCase]
		if was == nil || !was.open() || len(parts[row.inCase]) == 0 {
			continue
		}
		if enrolled := named[b.BusNames.Of(row.inCase)]; row.far && len(enrolled) == 1 && enrolled[0].id != was.id {
			others = append(others, enrolled[0]) // its region has enrolled this case already
		}
		if len(others) > 0 {
			b.askWhich(b.table, row, barsDiffer, append(others, was)...)
		}
	}
}

// partOf is the case's number of the bus that a name is that of a part of, or 0.
func partOf(name string) (bus int) {
	var node int
	if _, err := fmt.Sscanf(name, grid.SplitBusName, &bus, &node); err != nil {
		return 0
	}
	return bus
}
