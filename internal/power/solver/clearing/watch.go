package clearing

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// A watch follows the prices of some thousands of offers that are not listed, so that a sprint can list each just before it matters.
// That needs few digits. So it keeps its columns in single precision, and takes in a row's multiplier only once that has moved enough.
type watch struct {
	columns []*column
	effects [][]float32 // by slot, and then by column
	// By column: how far its price has moved since its offers' lifts were exact, and how far it may fall or rise before one is due.
	moved, fall, rise []float32
	margin            float64 // an offer is due when its price comes so near

	// These are of the step at hand.
	step, after []float32 // by column
	seen        []float64 // by active row: how much of its multiplier's change is in after
	scales      []float32
	lists       [][]float32
}

// watchColumns adds those of some offers.
func (a *auction) watchColumns(offers []*offer) {
	w, old := &a.watch, len(a.watch.columns)
	for _, o := range offers {
		if c := o.column; !c.watched {
			c.watched, w.columns = true, append(w.columns, c)
		}
	}
	if len(w.columns) > old {
		a.extendWatch(old, 0)
	}
}

// extendWatch works out the watched columns from one on, for the active rows from one on.
func (a *auction) extendWatch(firstColumn, firstRow int) {
	w, rows := &a.watch, a.active[firstRow:]
	w.effects = slices.Grow(w.effects, max(0, len(a.active)-len(w.effects)))[:len(a.active)]
	lists := make([][]float32, len(rows))
	for i := range rows {
		w.effects[rows[i].slot] = w.padded(w.effects[rows[i].slot])
		lists[i] = w.effects[rows[i].slot][firstColumn:]
	}
	columns := w.columns[firstColumn:]
	a.problem.Work += int64(len(rows) * len(columns) * 5)
	eachEffect(a.problem, rows, offersOfColumns(columns), func(top, k int, mw []float64) {
		for i, x := range mw {
			lists[top+i][k] = float32(x + noiseEffect - noiseEffect)
		}
	})
}

// Adding noiseEffect rounds away any effect so small that single precision would be slow with it.
const noiseEffect = 1e3

// padded gives a list room for all the columns. What it holds beyond those means nothing.
func (w *watch) padded(list []float32) []float32 {
	n := (len(w.columns) + dense.RoughWidth - 1) / dense.RoughWidth * dense.RoughWidth
	return slices.Grow(list, max(0, n-len(list)))[:n]
}

// freeSlot gives a slot to the last row, and keeps its memory for the next.
func (w *watch) freeSlot(slot int) {
	last := len(w.effects) - 1
	w.effects[slot], w.effects[last] = w.effects[last], w.effects[slot]
	w.effects = w.effects[:last]
}

// resetWatch is for when every lift is exact.
func (a *auction) resetWatch() {
	w := &a.watch
	w.moved, w.fall, w.rise, w.step, w.after = w.padded(w.moved), w.padded(w.fall), w.padded(w.rise), w.padded(w.step), w.padded(w.after)
	clear(w.moved)
	dense.InRuns(len(w.columns), glanceNs, func(from, to int) {
		for k := from; k < to; k++ {
			w.measure(k)
		}
	})
	for i := range a.active {
		a.active[i].unwatched = 0
	}
	a.problem.Work += int64(20 * len(w.columns))
}

func (w *watch) measure(k int) {
	fall, rise := math.Inf(-1), math.Inf(1)
	for o := w.columns[k].twins; o != nil; o = o.nextTwin {
		switch move := o.moveToMargin(); {
		case o.listed:
		case move > 0 && move < rise:
			rise = move
		case move <= 0 && move > fall:
			fall = move
		}
	}
	w.fall[k], w.rise[k] = float32(fall+w.margin), float32(rise-w.margin)
}

// plan is search for a sprint. It lists the watched offers that the step would reach, the first few at a time, since
// those mostly end it. It also returns about how far the step moves a watched price.
func (s *sprint) plan(direction []float64, longest float64) (length float64, blocker int, size float64) {
	w := &s.watch
	s.listedMoves(direction, 0, 0)
	length, blocker = s.search(s.listed, s.listedPlants, direction, longest)
	if !s.look(direction, length) {
		return length, blocker, 0
	}
	looked := length
	for batch := firstBatch; ; batch = min(4*batch, firstBatch*len(s.offers)) {
		share := length / looked
		due, shares, squares := w.due(float32(share))
		s.problem.Work += int64(2 * len(w.columns))
		offers, columns := len(s.listed), len(s.columns)
		if len(due) == 0 || !s.listDue(due, shares, batch) {
			for i := range w.seen {
				w.seen[i] *= share
			}
			return length, blocker, share * math.Sqrt(squares/float64(len(w.columns)))
		}
		s.listedMoves(direction, offers, columns)
		length, blocker = s.search(s.listed, s.listedPlants, direction, longest)
	}
}

// look works out how a step moves the watched prices, and reports false if it hardly does.
func (s *sprint) look(direction []float64, length float64) bool {
	w := &s.watch
	w.scales, w.lists, w.seen = w.scales[:0], w.lists[:0], w.seen[:0]
	for i := range s.active {
		r := &s.active[i]
		change := r.unwatched + length*direction[i]
		if math.Abs(change) > unseenShare*w.margin {
			w.scales, w.lists = append(w.scales, float32(-change)), append(w.lists, w.effects[r.slot])
		} else {
			change = 0
		}
		w.seen = append(w.seen, change)
	}
	if len(w.scales) == 0 || len(w.columns) == 0 || length == 0 {
		w.seen = w.seen[:0]
		return false
	}
	s.problem.Work += int64(len(w.scales) * len(w.columns) / 6)
	dense.InRuns(len(w.step)/dense.RoughWidth, 4*len(w.scales), func(from, to int) {
		dense.CombineRoughly(w.step[:to*dense.RoughWidth], w.scales, w.lists, from*dense.RoughWidth)
	})
	return true
}

// due returns the columns that a share of the step takes to an offer, the share at which it does, and the sum of the step's squares.
func (w *watch) due(share float32) (columns []int, shares []float64, squares float64) {
	n, sum := len(w.columns), float32(0)
	moved, fall, rise, after := w.moved[:n], w.fall[:n], w.rise[:n], w.after[:n]
	for k, step := range w.step[:n] {
		x := moved[k] + float32(share*step)
		after[k] = x
		if x > rise[k] || x < fall[k] {
			columns = append(columns, k)
		}
	}
	for k := 0; k < n; k += gapStride {
		sum += float32(w.step[k] * w.step[k])
	}
	for _, k := range columns {
		shares = append(shares, float64((min(max(after[k], fall[k]), rise[k])-moved[k])/w.step[k]))
	}
	return columns, shares, gapStride * float64(sum)
}

// listDue lists the next offers of the batch of columns that are due first, and reports whether there were any.
// A larger batch also takes more of each, since one column may have thousands.
func (s *sprint) listDue(columns []int, shares []float64, batch int) bool {
	w, share := &s.watch, nthLeast(slices.Clone(shares), batch)
	var joining []*offer
	for n, k := range columns {
		if shares[n] > share {
			continue
		}
		for _, o := range w.columns[k].next(w.after[k] > w.rise[k], batch/firstBatch) {
			o.listed, joining = true, append(joining, o)
		}
		w.measure(k)
	}
	s.enlist(joining)
	changes, byLeft := s.zerosBySlot(), make([]float64, len(s.left))
	for i := range s.active {
		changes[s.active[i].slot] = s.active[i].unlisted
	}
	for _, o := range joining {
		o.lift -= dense.Dot(changes, o.column.effects)
		effects(byLeft, s.problem, o, s.left)
		for i, mw := range byLeft {
			o.lift -= s.left[i].unlisted * mw
		}
	}
	return len(joining) > 0
}

// next returns up to so many unlisted offers, which the column's price meets first as it rises or falls.
func (c *column) next(rises bool, most int) (offers []*offer) {
	for o := c.twins; o != nil; o = o.nextTwin {
		if !o.listed && o.moveToMargin() > 0 == rises {
			offers = append(offers, o)
		}
	}
	slices.SortStableFunc(offers, func(a, b *offer) int { return cmp.Compare(a.gap(), b.gap()) })
	return offers[:min(most, len(offers))]
}
