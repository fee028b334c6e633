package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model/market"
)

// A span has some rows' effects on some offers, as a triangle times an orthonormal basis. The rooms come first among its rows.
// Each touches only its own plant's offers, so thousands of them cost next to nothing.
type span struct {
	rooms        []spannedRoom
	alongRooms   [][]float64 // the triangle's, for each of the other rows
	lower, basis [][]float64 // of the other rows
}

type spannedRoom struct {
	offers       []int // its plant's
	basis, lower []float64
}

// roomsFirst puts some rows in the order that a span needs, and counts the rooms.
func roomsFirst(m *market.Problem, rows []int) (sorted []int, rooms int) {
	sorted = slices.DeleteFunc(slices.Clone(rows), func(j int) bool { return !m.IsRoom(j) })
	slices.SortStableFunc(sorted, func(i, j int) int { return m.Rows[i].Key.Branch - m.Rows[j].Key.Branch })
	return slices.Concat(sorted, slices.DeleteFunc(slices.Clone(rows), m.IsRoom)), len(sorted)
}

// newSpan takes some rooms, and uses up the effects of the other rows. Those are for so many MW of each offer, and may have more entries.
// If the earlier rows leave no more of a row than least says of its whole length, it depends on them: see orthonormalise.
func newSpan(m *market.Problem, rooms []int, others [][]float64, offers []*offer, amountsMW []float64, least func(whole float64) float64) *span {
	leastOf := func(rows [][]float64) (list []float64) {
		for _, row := range rows {
			list = append(list, least(math.Sqrt(dense.Dot(row, row))))
		}
		return list
	}
	byGen := map[int][]int{}
	for n, o := range offers {
		if gen := o.genOf(m); gen != 0 {
			byGen[gen] = append(byGen[gen], n)
		}
	}

	s := &span{basis: others, alongRooms: make([][]float64, len(others))}
	for len(rooms) > 0 {
		gen := m.Rows[rooms[0]].Key.Branch
		var own [][]float64
		for ; len(rooms) > 0 && m.Rows[rooms[0]].Key.Branch == gen; rooms = rooms[1:] {
			row := make([]float64, len(byGen[gen]))
			for k, n := range byGen[gen] {
				row[k] = float64(offers[n].uses.On(rooms[0]) * amountsMW[n])
			}
			own = append(own, row)
		}
		for k, lower := range orthonormalise(own, leastOf(own)) {
			s.rooms = append(s.rooms, spannedRoom{byGen[gen], own[k], lower})
		}
	}
	leasts := leastOf(others)
	dense.InRuns(len(others), 1+10*len(s.rooms), func(from, to int) {
		for r := from; r < to; r++ {
			s.alongRooms[r] = make([]float64, len(s.rooms))
			for k := range s.rooms {
				s.alongRooms[r][k] = s.takeOut(others[r], k)
			}
		}
	})
	s.lower = orthonormalise(others, leasts)
	return s
}

// size counts the rows.
func (s *span) size() int { return len(s.rooms) + len(s.basis) }

// add adds a multiple of row r of the basis to a list by offer.
func (s *span) add(list []float64, times float64, r int) {
	if r >= len(s.rooms) {
		dense.AddScaled(list, times, s.basis[r-len(s.rooms)])
		return
	}
	for k, n := range s.rooms[r].offers {
		list[n] += float64(times * s.rooms[r].basis[k])
	}
}

// takeOut removes row r of the basis from a list by offer, and returns how much of it that had.
func (s *span) takeOut(list []float64, r int) (along float64) {
	if r >= len(s.rooms) {
		along = dense.Dot(list, s.basis[r-len(s.rooms)])
	} else {
		for k, n := range s.rooms[r].offers {
			along += float64(list[n] * s.rooms[r].basis[k])
		}
	}
	s.add(list, -along, r)
	return along
}

// forward and backward divide by the triangle, and by its transpose.
func (s *span) forward(y []float64) {
	byRoom, rest := y[:len(s.rooms)], y[len(s.rooms):]
	for r, room := range s.rooms {
		before := len(room.lower) - 1
		y[r] = (y[r] - dense.Dot(room.lower[:before], y[r-before:])) / room.lower[before]
	}
	for r, row := range s.lower {
		rest[r] = (rest[r] - dense.Dot(s.alongRooms[r], byRoom) - dense.Dot(row[:r], rest)) / row[r]
	}
}

func (s *span) backward(y []float64) {
	byRoom, rest := y[:len(s.rooms)], y[len(s.rooms):]
	for r, row := range slices.Backward(s.lower) {
		rest[r] /= row[r]
		dense.AddScaled(rest, -rest[r], row[:r])
		dense.AddScaled(byRoom, -rest[r], s.alongRooms[r])
	}
	for r, room := range slices.Backward(s.rooms) {
		before := len(room.lower) - 1
		y[r] /= room.lower[before]
		dense.AddScaled(y[r-before:], -y[r], room.lower[:before])
	}
}
