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
	effects [][]float32    // by slot, and then by column
	plants  []*plant       // whose members' columns are among those
	guards  []watchedGuard // of those that rest
	terms   []watchedTerm
	// By column and then by guard: how far its price has moved since its offers' lifts were exact, and how far it may fall or rise before one is due.
	moved, fall, rise []float32
	margin            float64 // an offer is due when its price comes so near

	// These are of the step at hand.
	step, after []float32 // as moved
	seen        []float64 // by active row: how much of its multiplier's change is in after
	scales      []float32
	lists       [][]float32
}

// A watchedGuard has some of the watch's terms.
type watchedGuard struct {
	plant      *plant
	first, end int32
}

type watchedTerm struct {
	place  int32
	weight float32
}

// add and addPlant must be followed by extendWatch.
func (w *watch) add(c *column) {
	if !c.watched {
		c.watched, c.place, w.columns = true, int32(len(w.columns)), append(w.columns, c)
	}
}

func (w *watch) addPlant(p *plant) {
	if !p.watched {
		p.watched, w.plants = true, append(w.plants, p)
		for i := range p.members {
			w.add(p.members[i].column)
		}
	}
}

// watchWithin adds the columns that are within a gap of a resting offer, and reports whether any other has one.
func (a *auction) watchWithin(far float64) (partial bool) {
	for k := range a.allColumns {
		switch c := &a.allColumns[k]; {
		case c.watched || math.IsInf(c.gap(), 1):
		case c.gap() < far:
			a.watch.add(c)
		default:
			partial = true
		}
	}
	return partial
}

// watchSleepers adds some, unless they are too many.
func (a *auction) watchSleepers(list []sleeper) {
	w, old := &a.watch, len(a.watch.columns)
	list = slices.DeleteFunc(list, func(s sleeper) bool { return s.column != nil && s.column.watched || s.plant != nil && s.plant.watched })
	if len(list) > listedAtOnce {
		return
	}
	for _, s := range list {
		if s.column != nil {
			w.add(s.column)
		} else {
			w.addPlant(s.plant)
		}
	}
	a.extendWatch(old, 0)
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
	starts, guards, terms := make([][2]int, len(w.plants)), 0, 0
	for k, p := range w.plants {
		starts[k] = [2]int{guards, terms}
		if !p.listed {
			guards, terms = guards+len(p.guards), terms+len(p.terms)
		}
	}
	n := len(w.columns) + guards
	w.guards, w.terms, w.step = resized(w.guards, guards), resized(w.terms, terms), resized(w.step, n+dense.RoughWidth)[:n]
	w.moved, w.after, w.fall, w.rise = resized(w.moved, n), resized(w.after, n), resized(w.fall, n), resized(w.rise, n)
	clear(w.moved)
	dense.InRuns(len(w.columns), glanceNs, func(from, to int) {
		for k := from; k < to; k++ {
			w.measure(k)
		}
	})
	dense.InRuns(len(w.plants), guardsNs, func(from, to int) {
		for k := from; k < to; k++ {
			if !w.plants[k].listed {
				w.measureGuards(w.plants[k], starts[k][0], starts[k][1])
			}
		}
	})
	for i := range a.active {
		a.active[i].unwatched = 0
	}
	a.problem.Work += int64(glanceWork * (len(w.columns) + len(w.terms)))
}

func (w *watch) measure(k int) {
	c := w.columns[k]
	w.fall[k], w.rise[k] = float32(c.fall-c.travel+w.margin), float32(c.rise-c.travel-w.margin)
}

// measureGuards writes a plant's from some guard and term on. It makes none due before its sum has risen, since thousands
// of awards may be offered at a price of $0 that never moves.
func (w *watch) measureGuards(p *plant, k, first int) {
	for _, g := range p.guards {
		for n, t := range g.terms {
			w.terms[first+n] = watchedTerm{t.column.place, float32(t.weight)}
		}
		w.guards[k] = watchedGuard{p, int32(first), int32(first + len(g.terms))}
		w.fall[len(w.columns)+k], w.rise[len(w.columns)+k] = float32(math.Inf(-1)), float32(max(0, g.left()-w.margin))
		k, first = k+1, first+len(g.terms)
	}
}

// resized keeps a list's memory, but not what that holds.
func resized[T any](list []T, n int) []T { return slices.Grow(list[:0], n)[:n] }

// stepGuards follows the columns' steps.
func (w *watch) stepGuards() {
	steps := w.step[len(w.columns):]
	dense.InRuns(len(w.guards), glanceNs/2, func(from, to int) {
		for k, g := range w.guards[from:to] {
			sum := float32(0)
			for _, t := range w.terms[g.first:g.end] {
				sum += float32(t.weight * w.step[t.place])
			}
			steps[from+k] = sum
		}
	})
}

// plan is search for a sprint. It lists the watched offers that the step would reach, the first few at a time, since
// those mostly end it. It also returns about how far the step moves a watched price.
func (s *sprint) plan(direction []float64, longest float64) (length float64, blocker int, size float64) {
	w := &s.watch
	dense.Rouse(4*plantNs*len(s.listedPlants) + 2*glanceNs*len(w.terms))
	s.listedMoves(direction, 0, 0)
	s.outlooks = s.outlooks[:0]
	length, blocker = s.search(s.listed, s.listedPlants, direction, longest)
	if !s.look(direction, length) {
		return length, blocker, 0
	}
	looked := length
	for batch := firstBatch; ; batch = min(4*batch, firstBatch*len(s.offers)) {
		share := length / looked
		due, shares, squares := w.due(float32(share))
		s.problem.Work += int64(2 * len(w.rise))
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
	s.problem.Work += int64(len(w.scales)*len(w.columns)/6 + 2*len(w.terms))
	dense.InRuns((len(w.columns)+dense.RoughWidth-1)/dense.RoughWidth, 4*len(w.scales), func(from, to int) {
		dense.CombineRoughly(w.step[:to*dense.RoughWidth], w.scales, w.lists, from*dense.RoughWidth)
	})
	w.stepGuards()
	return true
}

// due returns the columns and guards that a share of the step takes to their bounds, the share at which it does, and the sum of the step's squares.
func (w *watch) due(share float32) (columns []int, shares []float64, squares float64) {
	columns = slices.Concat(dense.MapRuns(len(w.rise), 2, func(from, to int) (columns []int) {
		moved, fall, rise, after := w.moved[from:to], w.fall[from:to], w.rise[from:to], w.after[from:to]
		for k, step := range w.step[from:to] {
			x := moved[k] + float32(share*step)
			after[k] = x
			if x > rise[k] || x < fall[k] {
				columns = append(columns, from+k)
			}
		}
		return columns
	})...)
	sum := float32(0)
	for k := 0; k < len(w.columns); k += gapStride {
		sum += float32(w.step[k] * w.step[k])
	}
	for _, k := range columns {
		shares = append(shares, float64((min(max(w.after[k], w.fall[k]), w.rise[k])-w.moved[k])/w.step[k]))
	}
	return columns, shares, gapStride * float64(sum)
}

// listDue lists the plants and the next offers of the batch that is due first, and reports whether there were any.
// A larger batch also takes more of each column, since one may have thousands.
func (s *sprint) listDue(due []int, shares []float64, batch int) bool {
	w, share := &s.watch, nthLeast(slices.Clone(shares), batch)
	var joining []*offer
	var columns []*column
	var plants []*plant
	for n, k := range due {
		switch {
		case shares[n] > share:
		case k >= len(w.columns):
			plants = append(plants, w.dropGuards(k-len(w.columns))...)
		default:
			columns, joining = append(columns, w.columns[k]), append(joining, w.columns[k].next(w.after[k] > w.rise[k], batch/firstBatch)...)
		}
	}
	old := len(s.columns)
	s.enlist(joining)
	s.enlistPlants(plants)
	s.catchUpColumns(s.columns[old:])
	for _, c := range columns {
		s.wake(c, func(o *offer) bool { return o.listed })
		w.moved[c.place] = 0
		w.measure(int(c.place))
	}
	for _, c := range s.columns[old:] {
		s.listOverdue(c)
	}
	return len(joining)+len(plants) > 0
}

// dropGuards stops watching the k-th guard and the others of its plant. It returns that plant, unless it has done so before.
func (w *watch) dropGuards(k int) []*plant {
	p := w.guards[k].plant
	if p == nil {
		return nil
	}
	for k > 0 && w.guards[k-1].plant == p {
		k--
	}
	for ; k < len(w.guards) && w.guards[k].plant == p; k++ {
		w.guards[k].plant, w.rise[len(w.columns)+k] = nil, float32(math.Inf(1))
	}
	return []*plant{p}
}

// catchUpColumns is for some that have just been listed.
func (s *sprint) catchUpColumns(columns []*column) {
	changes, byLeft := s.zerosBySlot(), make([]float64, len(s.left))
	for i := range s.active {
		changes[s.active[i].slot] = s.active[i].unlisted
	}
	for _, c := range columns {
		c.travel -= dense.Dot(changes, c.effects)
		effects(byLeft, s.problem, c.of, s.left)
		for i, mw := range byLeft {
			c.travel -= s.left[i].unlisted * mw
		}
	}
}

// next returns up to so many resting offers, which the column's price meets first as it rises or falls.
func (c *column) next(rises bool, most int) (offers []*offer) {
	for o := c.twins; o != nil; o = o.nextTwin {
		if o.resting && o.rises() == rises {
			offers = append(offers, o)
		}
	}
	slices.SortStableFunc(offers, func(a, b *offer) int { return cmp.Compare(a.gap(), b.gap()) })
	return offers[:min(most, len(offers))]
}
