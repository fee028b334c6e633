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
	m.putNewTwinsLast(t)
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
	for _, row := range t.rows {
		if !m.old.Has(t.kind, row.id) {
			row.theirs = t.foreign[row.id]
		}
	}
}

// putNewTwinsLast is for ties that nothing tells apart. Which row is the new one is then anyone's choice,
// but it decides that one's number and direction, and only one end may have been asked.
func (m *matching) putNewTwinsLast(t *table) {
	alike := only(t.rows, func(row *piece) bool { return m.isShared(row) && row.key == "" && row.mrid == "" && row.id == 0 })
	for _, twins := range group(alike, func(row *piece) string { return fmt.Sprint(row.place(), row.figures) }) {
		var known []*piece
		for _, row := range only(twins, func(row *piece) bool { return row.match != nil }) {
			known, row.match = append(known, row.match), nil
		}
		for i, p := range known {
			pair(p, twins[i])
		}
	}
}

func (m *matching) isShared(row *piece) bool { return m.far[row.at[0]] || m.far[row.at[1]] }

func spareNumber(k grid.Kind, row *piece, try int) int {
	const hashed = numbersPerBus - plainNumbers
	if row.keyed && row.mrid != "" { // its number is a hash within its region's block, and other blocks are other regions'
		return grid.NextInBlock(row.inCase, try+1)
	}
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
		if row.theirs != nil && (p == nil || row.theirs.at != [2]int{}) {
			p = row.theirs
		}
		if p == nil || t.kind == grid.GenKind || row.oneWay {
			continue
		}
		if p.at == [2]int{} { // another region's line, whose ends are public only in a name from a RAW file
			named, bus := namedEnds(p.name), m.tables[grid.BusKind].idOf
			if guess := (&piece{at: [2]int{bus(named[0]), bus(named[1])}}); guess.place() == row.place() {
				p = guess
			}
		}
		if row.sharesEnd(p) {
			row.turned = row.opposes(p)
		} else {
			row.turned = m.askOfDirection(t, row, p) == Turned
		}
	}
}

func (m *matching) askOfDirection(t *table, row, was *piece) string {
	text := fmt.Sprintf("Which way does %s count its flow? It was %s, and both its ends have moved.",
		label(t.kind, row.id, row.name), describePlace(was.at))
	if was.at == [2]int{} {
		text = fmt.Sprintf("Which way has region %d counted the flow of %s?", was.owner, label(t.kind, row.id, row.name))
	}
	return m.ask(Question{Topic: Direction, Kind: t.kind, Number: row.inCase, Text: text,
		Subject: "direction of " + rowSubject(t.kind, row.inCase),
		Choices: []Choice{{Same, describePlace(row.at)}, {Turned, describePlace([2]int{row.at[1], row.at[0]})}}})
}
