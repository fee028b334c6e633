package register

import (
	"fmt"
	"hash/crc32"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A new piece keeps the case's number for it, if that has never stood for anything else. Otherwise its number follows
// from its buses, as those of a RAW file do. So two regions do not give one number to different things,
// and the two ends of a new tie give it the same one without a word between them.
const (
	numbersPerBus = 1000
	plainNumbers  = 100 // are left for a RAW file's identifiers that are numbers
	// busStep is above every bus of a RAW file. A new bus whose number is taken has so much added to it.
	busStep = 1_000_000
	// spareBlocks come after the numbers of any MATPOWER case, whose rows can use up those of a low bus.
	spareBlocks = 500_000
)

// number gives every row its permanent number.
func (m *matching) number(t *table) {
	given := map[int]bool{}
	for _, row := range t.rows {
		if row.match != nil {
			row.id = row.match.id
		}
		given[row.id] = true
	}
	isFree := func(id int) bool { return !given[id] && t.byID[id] == nil && !m.Taken(t.kind, id) }
	var displaced []*piece
	for _, row := range only(t.rows, func(row *piece) bool { return row.id == 0 }) {
		if isFree(row.inCase) {
			row.id, given[row.inCase] = row.inCase, true
		} else {
			displaced = append(displaced, row)
		}
	}
	// Ties come first, since the neighbour cannot know of this region's new lines.
	slices.SortStableFunc(displaced, func(a, b *piece) int { return int(one(m.isShared(b)) - one(m.isShared(a))) })
	for _, row := range displaced {
		for try := 0; row.id == 0; try++ {
			if id := spareNumber(t.kind, row, try); isFree(id) && t.byCase[id] == nil && !m.InCase(t.kind, id) {
				row.id, given[id] = id, true
			}
		}
	}
}

func (m *matching) isShared(row *piece) bool { return m.far[row.at[0]] || m.far[row.at[1]] }

func spareNumber(k grid.Kind, row *piece, try int) int {
	const hashed = numbersPerBus - plainNumbers
	if k == grid.BusKind {
		return row.inCase + (try+1)*busStep
	}
	bus := row.place()[0]
	if k == grid.GenKind {
		bus = row.at[0]
	}
	block := bus % busStep
	if try >= hashed {
		block = spareBlocks + (bus+try/hashed-1)%spareBlocks
	}
	first := int(crc32.ChecksumIEEE(fmt.Append(nil, row.place())) % hashed)
	return block*numbersPerBus + plainNumbers + (first+try)%hashed
}

// orient finds the rows that the case has turned round.
func (m *matching) orient(t *table) {
	for _, row := range t.rows {
		p := row.match
		switch {
		case p == nil || t.kind == grid.GenKind:
		case row.sharesEnd(p):
			row.turned = row.opposes(p)
		case !row.oneWay:
			row.turned = Turned == m.ask(Question{Topic: Direction, Kind: t.kind, Number: row.inCase,
				Subject: "direction of " + rowSubject(t.kind, row.inCase),
				Text:    fmt.Sprintf("Both ends of %s have moved. Which way does it now run?", describe(t.kind, p.id, p)),
				Choices: []Choice{
					{Same, fmt.Sprintf("bus %d takes the place of %d", row.at[0], p.at[0])},
					{Turned, fmt.Sprintf("bus %d takes the place of %d", row.at[1], p.at[0])}}})
		}
	}
}
