package market

import (
	"iter"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
)

// A Use is what each MW of an entry, or of a bid, adds to a sum's row without passing through the network: see model/entry.go.
type Use struct {
	Row   int
	PerMW float64
}

// Uses are those of one entry or one bid.
type Uses []Use

// Earns is what each MW is worth at some multipliers, by row.
func (uses Uses) Earns(multipliers []float64) (price float64) {
	for _, u := range uses {
		price -= float64(u.PerMW * multipliers[u.Row])
	}
	return price
}

// On is what each MW adds to row j.
func (uses Uses) On(j int) (perMW float64) {
	for _, u := range uses {
		if u.Row == j {
			perMW += u.PerMW
		}
	}
	return perMW
}

// find looks for row j among uses that are ascending.
func (uses Uses) find(j int) (at int, found bool) {
	return slices.BinarySearchFunc(uses, j, func(u Use, j int) int { return u.Row - j })
}

// Size is that of the terms behind Earns.
func (uses Uses) Size(multipliers []float64) (size float64) {
	for _, u := range uses {
		size += math.Abs(u.PerMW * multipliers[u.Row])
	}
	return size
}

// entries say how the reports' entries enter the rows. They are all empty in a market that has no such row.
type entries struct {
	firstRow, endRow int
	byEntry          [][]Uses // by input
	byBid            []Uses
}

// UsesOf returns those of a bid, by its index among all.
func (m *Problem) UsesOf(bid int) Uses {
	if bid >= len(m.entries.byBid) {
		return nil
	}
	return m.entries.byBid[bid]
}

// HasEntry reports whether row j has an entry as a part.
func (m *Problem) HasEntry(j int) bool { return j >= m.entries.firstRow && j < m.entries.endRow }

// IsRoom reports whether row j is a generator's room. Like a bid's own bounds, that is no limit of the pool's: it has no
// relaxation, may fit exactly, and proves nothing infeasible.
func (m *Problem) IsRoom(j int) bool { return m.Rows[j].Key.Kind == model.RoomSum }

// Rooms gives the row of each of an input's rooms, and what its report's base leaves of that.
func (m *Problem) Rooms(input int) iter.Seq2[int, float64] {
	return func(yield func(int, float64) bool) {
		for n, e := range m.In[input].Entries() {
			if e.Kind == model.RoomSum && !yield(m.entries.byEntry[input][n][0].Row, e.HighMW-e.BaseMW) {
				return
			}
		}
	}
}

// addEntries appends the rows that take entries.
func (m *Problem) addEntries() {
	x := &m.entries
	x.firstRow = len(m.Rows)
	firstRooms := m.addRooms()
	m.addRequirements()
	m.addLossRows()
	x.endRow = len(m.Rows)
	if x.firstRow == x.endRow {
		return
	}

	byName := map[model.EntryName]Uses{}
	for j := firstRooms[len(m.In)]; j < x.endRow; j++ {
		name, weight := m.Rows[j].Sum.Entry()
		byName[name] = append(byName[name], Use{j, weight})
	}
	x.byEntry, x.byBid = make([][]Uses, len(m.In)), make([]Uses, m.FirstBid[len(m.In)])
	m.eachInput(func(i int) {
		x.byEntry[i] = m.usesOfEntries(i, firstRooms[i], byName)
		m.listUses(i)
	})
	for i, byEntry := range x.byEntry {
		for n, uses := range byEntry {
			for _, u := range uses {
				m.drive(u, i, m.In[i].Report.EntryTerms(n))
			}
		}
	}
}

// eachInput is for calls that together make a pass over the market. They run side by side.
func (m *Problem) eachInput(do func(i int)) {
	dense.InRuns(len(m.In), m.PassNs()/len(m.In), func(from, to int) {
		for i := from; i < to; i++ {
			do(i)
		}
	})
}

// usesOfEntries takes the row of an input's first room, and the uses of the requirements' entries.
func (m *Problem) usesOfEntries(i, firstRoom int, byName map[model.EntryName]Uses) []Uses {
	entries := m.In[i].Entries()
	list, rooms := make([]Uses, len(entries)), make(Uses, 0, len(entries))
	for n, e := range entries {
		switch e.Kind {
		case model.RoomSum:
			rooms = append(rooms, Use{firstRoom + len(rooms), 1})
			list[n] = slices.Clip(rooms[len(rooms)-1:])
		case model.RequirementSum:
			list[n] = byName[e.EntryName]
		case model.LossSum: // which goes by its piece's island
			if at, share := m.LossShare(i, m.tangents(i).Pieces[n]); share > 0 {
				list[n] = Uses{{m.Lossy[at].Row, 1}}
			}
		}
	}
	return list
}

// addRooms appends a row for each. It returns each input's first, and one past the last.
func (m *Problem) addRooms() (first []int) {
	first = []int{len(m.Rows)}
	for i := range m.In {
		end := first[i]
		for _, e := range m.In[i].Entries() {
			if e.Kind == model.RoomSum {
				end++
			}
		}
		first = append(first, end)
	}
	count := first[len(m.In)] - first[0]
	if count == 0 {
		return first
	}
	m.appendSumRows(count)
	m.eachInput(func(i int) {
		rows, told := m.Rows[first[i]:first[i+1]], []int{i}
		sums, laid := make([]model.Sum, 0, len(rows)), make([]sumRow, len(rows))
		for _, e := range m.In[i].Entries() {
			if e.Kind == model.RoomSum {
				sums = append(sums, *e.Room())
			}
		}
		for k := range rows {
			laid[k] = sumRow{Sum: &sums[k], told: told, Overload: -1}
			rows[k] = m.rowOfSum(&laid[k], i)
			rows[k].Ceiling = min(roomCeilings*m.ceiling, model.MaxMultiplier)
		}
	})
	return first
}

// listUses works out those of each of an input's bids. They lie side by side.
func (m *Problem) listUses(i int) {
	bids, count := m.In[i].Bids(), 0
	for k := range bids.Count() {
		for _, effect := range bids.At(k).Effects {
			count += len(m.entries.byEntry[i][effect.Entry])
		}
	}
	all := make(Uses, 0, count)
	for k := range bids.Count() {
		first := len(all)
		for _, effect := range bids.At(k).Effects {
			for _, u := range m.entries.byEntry[i][effect.Entry] {
				all = append(all, Use{u.Row, effect.PerMW * u.PerMW})
			}
		}
		m.entries.byBid[m.FirstBid[i]+k] = slices.Clip(all[first:])
	}
}

// supplyEntries works out what the entries, and the stand-ins, add to a point's rows.
func (m *Problem) supplyEntries(p *Point) {
	for j := m.entries.firstRow; j < m.entries.endRow; j++ {
		p.localMW[j] = m.Rows[j].ShiftMW
	}
	m.addEntriesMW(p, func(i int) []float64 { return m.In[i].Report.EntriesAt(m.Taken(p.TakenMW, i)) })
}

// supplyEntriesBack is supplyEntries for a take-back whose rows have nothing yet.
func (m *Problem) supplyEntriesBack(d *Point) {
	m.addEntriesMW(d, func(i int) []float64 { return m.In[i].Report.EntryMoves(m.Taken(d.TakenMW, i)) })
}

// addEntriesMW adds some figure for each entry to the rows that take it.
func (m *Problem) addEntriesMW(p *Point, figures func(input int) []float64) {
	byInput := make([][]float64, len(m.entries.byEntry))
	dense.InRuns(len(byInput), m.RegionNs()/4, func(from, to int) {
		for i := from; i < to; i++ {
			if len(m.entries.byEntry[i]) > 0 {
				byInput[i] = figures(i)
			}
		}
	})
	for i, byEntry := range m.entries.byEntry {
		for e, mw := range byInput[i] {
			for _, u := range byEntry[e] {
				p.localMW[u.Row] += float64(u.PerMW * mw)
			}
		}
	}
}

// SetEntryMoves says what a take-back adds to each input's entries, in a market that lacks the bids that move them.
func (m *Problem) SetEntryMoves(d *Point, movesMW []map[model.EntryName]float64) {
	m.addEntriesMW(d, func(i int) []float64 { return m.entriesFrom(i, movesMW[i]) })
}

// entriesFrom puts some figures in the order of an input's entries.
func (m *Problem) entriesFrom(i int, byName map[model.EntryName]float64) (mw []float64) {
	for _, e := range m.In[i].Entries() {
		mw = append(mw, byName[e.EntryName])
	}
	return mw
}

// AddEntrySizesMW adds the sizes of the entries' terms at a point to a list by row.
func (m *Problem) AddEntrySizesMW(sizesMW []float64, p *Point) {
	for i, byEntry := range m.entries.byEntry {
		for e, uses := range byEntry {
			for _, u := range uses {
				sizesMW[u.Row] += math.Abs(u.PerMW * m.In[i].Report.Entries[e].BaseMW)
			}
		}
	}
	for bid, uses := range m.entries.byBid {
		if p.TakenMW[bid] == 0 {
			continue
		}
		for _, u := range uses {
			sizesMW[u.Row] += math.Abs(u.PerMW * p.TakenMW[bid])
		}
	}
}
