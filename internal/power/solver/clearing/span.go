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
	moving       []int       // the rooms that depend on no earlier ones. The others' bases are zero.
	alongRooms   [][]float64 // the triangle's, for each of the other rows and each of those rooms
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
			if !math.IsInf(lower[k], 1) {
				s.moving = append(s.moving, len(s.rooms))
			}
			s.rooms = append(s.rooms, spannedRoom{byGen[gen], own[k], lower})
		}
	}
	leasts := leastOf(others)
	dense.InRuns(len(others), 1+10*len(s.moving), func(from, to int) {
		for r := from; r < to; r++ {
			s.alongRooms[r] = make([]float64, len(s.moving))
			for k, room := range s.moving {
				s.alongRooms[r][k] = s.takeOut(others[r], room)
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

// addAll adds some multiple of each row of the basis to a list by offer.
func (s *span) addAll(list, times []float64) {
	for _, r := range s.moving {
		s.add(list, times[r], r)
	}
	addMultiples(list, times[len(s.rooms):], s.basis)
}

// addMultiples adds a multiple of each of some rows to a list. Each core has a part of the list.
func addMultiples(list, times []float64, rows [][]float64) {
	const part = 256
	dense.InRuns((len(list)+part-1)/part, 1+len(rows)*part/4, func(from, to int) {
		from, to = from*part, min(to*part, len(list))
		for r, row := range rows {
			dense.AddScaled(list[from:], times[r], row[from:to])
		}
	})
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
	rest := y[len(s.rooms):]
	for r, room := range s.rooms {
		before := len(room.lower) - 1
		y[r] = (y[r] - dense.Dot(room.lower[:before], y[r-before:])) / room.lower[before]
	}
	byRoom := s.ofMoving(y)
	dense.InRuns(len(rest), 1+len(byRoom)/4, func(from, to int) {
		for r := from; r < to; r++ {
			rest[r] -= dense.Dot(s.alongRooms[r], byRoom)
		}
	})
	for r, row := range s.lower {
		rest[r] = (rest[r] - dense.Dot(row[:r], rest)) / row[r]
	}
}

func (s *span) backward(y []float64) {
	byRoom, rest, less := s.ofMoving(y), y[len(s.rooms):], make([]float64, len(s.lower))
	for r, row := range slices.Backward(s.lower) {
		rest[r] /= row[r]
		less[r] = -rest[r]
		dense.AddScaled(rest, less[r], row[:r])
	}
	addMultiples(byRoom, less, s.alongRooms)
	for k, room := range s.moving {
		y[room] = byRoom[k]
	}
	for r, room := range slices.Backward(s.rooms) {
		before := len(room.lower) - 1
		y[r] /= room.lower[before]
		dense.AddScaled(y[r-before:], -y[r], room.lower[:before])
	}
}

// ofMoving returns the moving rooms' part of a list by row.
func (s *span) ofMoving(y []float64) []float64 {
	byRoom := make([]float64, len(s.moving))
	for k, room := range s.moving {
		byRoom[k] = y[room]
	}
	return byRoom
}
