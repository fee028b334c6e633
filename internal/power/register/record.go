package register

import (
	"reflect"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// entryOf is the newest record of a known piece, with the name that it last had.
func (m *matching) entryOf(k grid.Kind, id int) grid.Entry {
	for _, file := range m.files {
		if file.Has(k, id) || file.IsRetired(k, id) {
			e := file.Register.Entry(k, id)
			e.Keys, e.Yields = withKey(e.Keys, file.Names.Of(k).Of(id)), slices.Clone(e.Yields)
			return e
		}
	}
	return grid.Entry{ID: id}
}

// withKey returns a copy of some keys that ends with another.
func withKey(keys []string, key string) []string {
	keys = withoutKey(keys, key)
	if key == "" {
		return keys
	}
	return append(keys, key)
}

func withoutKey(keys []string, key string) []string {
	keys = slices.DeleteFunc(slices.Clone(keys), func(other string) bool { return other == key })
	if len(keys) == 0 {
		return nil
	}
	return keys
}

// record writes the register's entries for one kind.
func (m *matching) record(t *table) {
	var entries grid.Entries
	add := func(e grid.Entry) {
		if e.Retired == nil && m.Serving != nil && !m.neverLeaves(t.kind, e.ID) {
			e.InputsFrom = min(e.InputsFrom, m.From) // it may be from a file that was to come later than this one
		}
		if e.Retired == nil && e.InputsFrom != m.entryOf(t.kind, e.ID).InputsFrom {
			m.askOfPlans(t.kind, e.ID)
		}
		if !reflect.DeepEqual(e, grid.Entry{ID: e.ID}) {
			entries = append(entries, e)
		}
	}
	remodelled := m.remodelled(t.kind)
	for _, row := range t.rows {
		if row.far {
			m.recordFar(row)
			continue
		}
		e := m.entryFor(t.kind, row)
		if slices.Contains(remodelled, row.id) {
			e.InputsFrom = m.From
		}
		add(e)
	}
	for _, listed := range m.Region.Places(t.kind) {
		if e := m.old.Register.Entry(t.kind, listed.ID); isEquivalent(t.kind, e.ID) {
			if m.neverLeaves(t.kind, e.ID) {
				e.InputsFrom = m.Serving.Register.Entry(t.kind, e.ID).InputsFrom
			} else if slices.Contains(remodelled, e.ID) {
				e.InputsFrom = m.From
			}
			add(e)
		}
	}
	for _, p := range t.known {
		neverOwn := p.far && !m.old.IsRetired(t.kind, p.id)
		if neverOwn || m.Region.Has(t.kind, p.id) {
			continue
		}
		e := m.entryOf(t.kind, p.id)
		if e.Retired == nil {
			e.Retired = &grid.Retired{Figures: p.figures, Key: p.key}
			e.Retired.CalledOff = m.Serving != nil && !m.Serving.Has(t.kind, p.id)
			e.Retired.At = slices.DeleteFunc(slices.Clone(p.at[:]), func(bus int) bool { return bus == 0 })
		}
		add(e)
	}
	slices.SortFunc(entries, func(a, b grid.Entry) int { return a.ID - b.ID })
	*m.Region.Register.Of(t.kind) = entries
}

func (m *matching) noteNotBefore(k grid.Kind) {
	register := &m.Region.Register
	for _, e := range *register.Of(k) {
		if e.Retired == nil && e.InputsFrom > m.Next {
			register.NotBefore = max(register.NotBefore, e.InputsFrom)
		}
	}
}

func (m *matching) entryFor(k grid.Kind, row *piece) grid.Entry {
	e := m.entryOf(k, row.id)
	onlyPostponed := e.Retired != nil && e.Retired.CalledOff
	e.Keys, e.Retired = withoutKey(withKey(e.Keys, row.name), m.Region.Names.Of(k).Of(row.id)), nil
	if row.mrid != "" {
		e.MRID = row.mrid
	}
	if !m.Numbered {
		e.InCase = row.renumberedFrom()
	}
	if m.neverLeaves(k, row.id) { // whatever a waiting file says of its going or its return is called off
		was := m.Serving.Register.Entry(k, row.id)
		e.InputsFrom, e.Transferred, e.Added = was.InputsFrom, was.Transferred, was.Added
		e.Stays = e.Stays || !m.old.Has(k, row.id)
		return e
	}
	if m.old.Has(k, row.id) {
		return e
	}
	e.Stays = false
	isLoadOrUnit := k == grid.BusKind || k == grid.GenKind
	e.Transferred = m.comesFrom(row) != 0
	isFirstFile := len(m.old.Buses) == 0
	isNew := row.match == nil || e.Added || m.IsAway(k, row.id) // and not one whose retirement is only called off
	e.Added = isLoadOrUnit && isNew && !isFirstFile && !e.Transferred
	if (e.Transferred || m.IsAway(k, row.id)) && !onlyPostponed {
		e.InputsFrom = m.From
	}
	return e
}

// neverLeaves reports whether a piece is in force until the next file is, with the same meaning.
func (m *matching) neverLeaves(k grid.Kind, id int) bool {
	return m.Serving != nil && m.Serving.Has(k, id) && m.Serving.OutsideModel() == m.Region.OutsideModel()
}

// comesFrom is the other region from which a row that is new to this one changes hands, or 0.
func (m *matching) comesFrom(row *piece) int {
	if row.theirs == nil || m.isShared(row) && m.formerOwner(row) == 0 { // or the neighbour has only enrolled a tie first
		return 0
	}
	return row.theirs.owner
}

func (p *piece) renumberedFrom() int {
	if p.inCase == p.id {
		return 0
	}
	return p.inCase
}

func (m *matching) recordFar(row *piece) {
	e := grid.Entry{ID: row.id, InCase: row.renumberedFrom()}
	if m.Numbered && row.match != nil {
		e.InCase = row.match.renumberedFrom()
	}
	if e.InCase != 0 {
		m.Region.Register.FarBuses = append(m.Region.Register.FarBuses, e)
	}
}

// remodelled lists what stands for the networks outside the pool, in either file, if their model changes with the next.
// A gateway's load adds up with the other members' only under the model that it was given for.
func (m *matching) remodelled(k grid.Kind) []int {
	if m.old.OutsideModel() == m.Region.OutsideModel() {
		return nil
	}
	return slices.DeleteFunc(grid.ForOutside(k, m.old, m.Region), func(id int) bool { return m.neverLeaves(k, id) })
}
