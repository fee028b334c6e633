package register

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A unit, a branch or a link goes by its key. Without one it goes by its place, and among several there by its figures.
// Whatever then may have moved, or taken another's place, is a question.

func (m *matching) matchEquipment() {
	for _, k := range grid.Kinds[1:] {
		t := m.fill(k)
		m.readNames(t)
		m.takeAnswers(t)
		pairAlike(t.known, t.rows, mridOf)
		m.pairByNumber(t)
		m.pairByKey(t)
		m.pairByPlace(t)
		m.doubtRebuilt(t)
		m.adopt(t)
		m.askOfMoves(t)
	}
}

func (m *matching) readNames(t *table) {
	buses, before := &m.tables[grid.BusKind], map[int]int{}
	for _, p := range slices.Concat(buses.known, only(buses.known, isListed)) {
		before[p.inCase] = p.id
	}
	lastCase := func(inCase int) int {
		if id, known := before[inCase]; known {
			return id
		}
		return inCase
	}
	thisCase := buses.idOf
	if m.Numbered { // its names are still those of the last case
		thisCase = lastCase
	}
	for _, p := range t.known {
		if p.key == "" {
			p.readName(t.kind, lastCase)
		}
	}
	for _, row := range t.rows {
		row.readName(t.kind, thisCase)
	}
}

// pairByNumber is for a file whose numbers are known to be kept.
func (m *matching) pairByNumber(t *table) {
	if !m.Numbered && !m.SameRows {
		return
	}
	for _, p := range only(t.known, isOpen) {
		row := t.byCase[p.inCase]
		if m.Numbered {
			row = t.byCase[p.id]
		} else if p.retired && !p.far { // its row was in an older case than the last
			continue
		}
		if row == nil || !row.open() || !row.couldBe(p) {
			continue
		}
		if unlike := t.kind != grid.BusKind && !row.sharesEnd(p) && row.build != p.build; !unlike {
			pair(p, row)
			p.settled, row.settled = true, true
		}
	}
}

func (m *matching) pairByKey(t *table) {
	listed := only(t.known, isListed)
	// A branch's own name goes with it, whereas "120-123-2" says only where it is, and may have passed to another.
	titled, titles := group(listed, titleOf), group(t.rows, titleOf)
	keyed := group(listed, keyOf)
	for _, row := range only(t.rows, isOpen) {
		byTitle, byKey := only(titled[row.title], isOpen), only(keyed[row.key], isOpen)
		isUnique := len(titled[row.title]) == 1 && len(titles[row.title]) == 1
		if isUnique && len(byTitle) == 1 && len(byKey) == 1 && byTitle[0] != byKey[0] {
			m.askWhich(t, row, "The two parts of its name were those of different branches.", byTitle[0], byKey[0])
		}
	}
	pairAlike(listed, t.rows, keyOf)
	pairAlike(listed, t.rows, titleOf)
}

func (m *matching) pairByPlace(t *table) {
	had := group(only(t.known, func(p *piece) bool { return p.open() && !p.retired }), (*piece).place)
	open := only(t.rows, isOpen)
	has := group(open, (*piece).place)
	for _, row := range open {
		if here := has[row.place()]; here[0] == row {
			m.pairTwins(t, had[row.place()], here)
		}
	}
}

// pairTwins matches what was at one place to what is there.
func (m *matching) pairTwins(t *table, known, rows []*piece) {
	// Equal twins keep their order. It can do no harm to swap them, so long as all of them stay, and stay equal.
	had := group(known, figuresOf)
	for figures, has := range group(rows, figuresOf) {
		if len(had[figures]) <= len(has) {
			pairInOrder(had[figures], has)
		}
	}
	known, rows = only(known, isOpen), only(rows, isOpen)
	if changedAlike(known, rows) {
		pairInOrder(known, rows)
	} else if had, has := group(known, buildOf), group(rows, buildOf); len(known) == len(rows) && eachAlike(had, has) {
		for build := range has {
			pairInOrder(had[build], has[build])
		}
	}
	known = only(known, isOpen)
	for _, row := range only(rows, isOpen) {
		if candidates := only(known, row.couldBe); len(candidates) > 0 {
			m.askWhich(t, row, "Neither its name nor its figures tell it from what was there.", likeliestFirst(row, candidates)...)
		}
	}
}

// changedAlike reports whether some equal twins, or one piece, have become as many equal rows.
func changedAlike(known, rows []*piece) bool {
	return len(known) == len(rows) && len(group(known, figuresOf)) == 1 && len(group(rows, figuresOf)) == 1
}

func eachAlike(had, has map[string][]*piece) bool {
	for build := range has {
		if !changedAlike(had[build], has[build]) {
			return false
		}
	}
	return true
}

// pairInOrder pairs all the known pieces with the first rows, or none if one has another name there. That may be a
// new name, or a successor. Only a piece that stays in its row, with all its figures, is taken to have been renamed.
func pairInOrder(known, rows []*piece) {
	for i, p := range known {
		row := rows[i]
		renamed := p.key != "" && row.key != "" && p.key != row.key
		inItsRow := p.inCase == row.inCase && p.figures == row.figures
		if !row.couldBe(p) || renamed && !inItsRow {
			return
		}
	}
	for i, p := range known {
		pair(p, rows[i])
	}
}

func likeliestFirst(row *piece, candidates []*piece) []*piece {
	likeness := func(p *piece) float64 {
		return 8*one(p.figures == row.figures) + 4*one(p.build == row.build) + 2*one(p.sharesEnd(row)) + one(p.inCase == row.inCase)
	}
	slices.SortStableFunc(candidates, func(a, b *piece) int { return int(likeness(b) - likeness(a)) })
	return candidates
}

// doubtRebuilt looks again at each row that has the key or the place of a piece, but not its build.
// That piece may have moved or gone, and left its name or its place to another.
func (m *matching) doubtRebuilt(t *table) {
	isRebuilt := func(p *piece) bool { return p.match != nil && !p.settled && p.build != p.match.build && p.mrid == "" }
	unsure := func(p *piece) bool { return p.open() && !p.retired || isRebuilt(p) }
	had, has := group(only(t.known, unsure), buildOf), group(only(t.rows, unsure), buildOf)
	couldSwap := func(with *piece) func(*piece) bool {
		return func(p *piece) bool { return p.match == nil || p.place() == with.place() }
	}
	var doubted []*piece
	for _, row := range only(t.rows, isRebuilt) {
		p := row.match
		rivals := only(had[row.build], couldSwap(row))
		switch {
		case len(rivals) > 0:
			m.askWhich(t, row, "It has the name or the place of one, and the figures of another.", append(rivals, p)...)
		case slices.ContainsFunc(has[p.build], couldSwap(p)):
			m.askWhich(t, row, "Another row has the figures of what had its name or its place.", p)
		case !row.sharesEnd(p):
			m.askWhich(t, row, "It has the name of something that was elsewhere, with other figures.", p)
		default:
			continue
		}
		doubted = append(doubted, row)
	}
	for _, row := range doubted {
		row.match.match, row.match = nil, nil
	}
}

// askOfMoves is for the rows that are left. One is new only if nothing that has gone could have become it.
func (m *matching) askOfMoves(t *table) {
	gone := only(t.known, func(p *piece) bool { return p.open() && !p.retired })
	built, ending := group(gone, buildOf), map[int][]*piece{}
	for _, p := range gone {
		for _, bus := range p.at {
			ending[bus] = append(ending[bus], p)
		}
	}
	delete(ending, 0)
	retired := only(t.known, func(p *piece) bool { return p.open() && p.retired })
	named, placed := group(retired, keyOf), group(retired, (*piece).place)
	// A row with the build of something that has gone is asked about first. Its answer leaves the rows near it nothing to be.
	rows := only(t.rows, isOpen)
	slices.SortStableFunc(rows, func(a, b *piece) int { return min(len(built[b.build]), 1) - min(len(built[a.build]), 1) })
	for _, row := range rows {
		candidates := slices.Concat(built[row.build], ending[row.at[0]], ending[row.at[1]])
		if t.kind == grid.GenKind {
			candidates = append(candidates, ending[m.splitFrom(row.at[0])]...)
		}
		back := named[row.key]
		if row.key == "" {
			back = only(placed[row.place()], func(p *piece) bool { return p.figures == row.figures })
		}
		candidates = likeliestFirst(row, only(candidates, row.couldBe))
		back = only(back, func(p *piece) bool { return p.open() && row.couldBe(p) })
		switch {
		case len(candidates) > 0:
			m.askWhich(t, row, "Something like it, or near it, has gone.", append(candidates, back...)...)
		case len(back) == 0:
		case m.isShared(row): // the other end may not remember it
			m.askWhich(t, row, "It is like something that was retired. Both its ends must give the same answer.", back...)
		case back[0].place() != row.place() || len(back) > 1 && row.key != "":
			m.askWhich(t, row, "It has the name of something that was retired.", back...)
		default:
			pair(back[0], row)
		}
	}
}
