package contingency

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// A region of 15,000 buses has 200 million LODFs among its own lines, and nearly all are too small to matter. Its outages are
// cut into groups of neighbours, which one solve takes side by side. A block is one line's factors for one group. A survey works out
// every block once, but keeps only a bound on each. A screening then asks again for the few blocks that their bounds do not rule out.
// The bounds are measured on the very numbers that they stand for, so no capacitor and no rounding can make one false.

const (
	mostBlocks = 1 << 19 // that a survey keeps, which is 134 MB
	// The solve in lanes has no fine parts. It serves for an outage that moves no angle by more than this, for each MW that was lost.
	mostPlainRadians = 0.1
)

// A layout orders the lines that an outage can move, so that neighbours come together. A row is a place in that order.
type layout struct {
	lines    []int // by row
	rows     []int // by line, or -1 for a stub
	breakers []int // the stiff ones among those lines
	groups   [][]int
	group    []int        // by line, or -1 for one that is in none
	tour     *sparse.Tour // of all the lines
}

func (in *Inside) layOut() *layout {
	t := &layout{rows: slices.Repeat([]int{-1}, len(in.lines)), group: slices.Repeat([]int{-1}, len(in.lines))}
	for l, stub := range in.stub {
		if !stub {
			t.lines = append(t.lines, l)
		}
	}
	slices.SortStableFunc(t.lines, func(a, b int) int { return in.paths.Rank(a) - in.paths.Rank(b) })
	t.tour = in.paths.Tour(t.lines).Packed()
	var outages []int
	for row, l := range t.lines {
		t.rows[l] = row
		if in.contingencies.Has(in.lines[l].ID) {
			outages = append(outages, l)
		}
		if sparse.Stiff(in.lines[l].MWPerRad) {
			t.breakers = append(t.breakers, l)
		}
	}
	for some := range slices.Chunk(outages, len(dense.Lanes{})) {
		slices.Sort(some)
		for _, k := range some {
			t.group[k] = len(t.groups)
		}
		t.groups = append(t.groups, some)
	}
	return t
}

// A bound is the upper half of a float32, rounded up. It is 0 for a block whose factors all count as zero.
type bound uint16

func boundOf(size float64) bound {
	if size <= noFactor {
		return 0
	}
	return bound(math.Float32bits(float32(size))>>16 + 1)
}

func (b bound) value() float64 { return float64(math.Float32frombits(uint32(b) << 16)) }

// A group is some of a survey's outages.
type group struct {
	outages []int // ascending

	once    sync.Once // sets these
	lanes   []lane
	bounds  []bound // by row
	counted Count
	ready   atomic.Bool

	mu   sync.Mutex
	kept map[int]*dense.Lanes // by row
}

// A lane is one outage of a group.
type lane struct {
	*branch
	screened bool    // it is no bridge, and its factors can be told and are within maxFactor
	fine     bool    // they take fine parts
	largest  float64 // of those, or 0 if it is not screened
	swing    float64 // 0 unless it counts as checked
}

// measured returns the groups of the survey's span.
func (v *Survey) measured() []*group {
	groups := v.groups[v.outages.from:min(v.outages.to, len(v.groups))]
	if len(groups) > 0 && !groups[len(groups)-1].ready.Load() {
		dense.InRuns(len(groups), 30*len(v.lines), func(from, to int) {
			for _, g := range groups[from:to] {
				v.measure(g)
			}
		})
	}
	for _, g := range groups {
		v.measure(g)
	}
	return groups
}

// lane returns that of a line which is in a group.
func (v *Survey) lane(k int) *lane {
	g := v.groups[v.inside.layout().group[k]]
	v.measure(g)
	return &g.lanes[slices.Index(g.outages, k)]
}

// screens reports whether the loss of a line is among the survey's outages.
func (v *Survey) screens(k int) bool {
	return v.outages.has(v.inside.layout().group[k]) && v.lane(k).screened
}

// factor returns a line's for an outage that is screened.
func (v *Survey) factor(k, l int) float64 {
	t := v.inside.layout()
	if t.rows[l] < 0 {
		return 0
	}
	g := v.groups[t.group[k]]
	return v.blocks(g, []int{t.rows[l]})[0][slices.Index(g.outages, k)]
}

// measure finds a group's bounds, and counts its outages. It does so once.
func (v *Survey) measure(g *group) {
	g.once.Do(func() {
		defer g.ready.Store(true)
		for _, k := range g.outages {
			g.lanes = append(g.lanes, v.newLane(k))
		}
		g.bounds, g.kept = make([]bound, len(v.inside.layout().lines)), map[int]*dense.Lanes{}
		low, high := v.bound(g)
		if slices.ContainsFunc(g.lanes, func(o lane) bool { return o.largest > maxFactor }) {
			for i := range g.lanes {
				g.lanes[i].screened = g.lanes[i].screened && g.lanes[i].largest <= maxFactor
			}
			low, high = v.bound(g)
		}
		for i, k := range g.outages {
			o := &g.lanes[i]
			o.swing = v.count(&g.counted, v.bridge[k], o.screened, max(o.tieFactor, o.largest), func() float64 {
				if o.fine {
					return v.swing(o.branch, []int{k})
				}
				return max(1, math.Abs(o.mwPerRad)*(high[i]-low[i]))
			})
		}
	})
}

func (v *Survey) newLane(k int) lane {
	in, lost := v.inside, v.lines[k]
	if len(lost.terms) == 0 {
		lost = &branch{id: lost.id, mwPerRad: lost.mwPerRad, self: in.coupling(k, k)}
		lost.measure(0, in.loses(k))
	}
	o := lane{branch: lost, screened: lost.gain != 0 && in.loses(k)}
	switch {
	case lost.needsFineParts():
		o.fine = true
	case !within(mostPlainRadians, lost.gain/lost.mwPerRad):
		o.fine = true
	case !within(1/sharpShare, lost.gain): // if its Self has fine parts, its gain would magnify any difference
		o.fine = in.transfer(k).wide
	}
	return o
}

func (k *branch) needsFineParts() bool { return k.stiffTerms || sparse.Stiff(k.mwPerRad) }

// bound sets a group's bounds, and its lanes' largest factors. It returns the least and the greatest angle anywhere, for
// 1 MW sent along each outage that takes no fine parts. Those are at its own ends, or at those of a negative edge.
func (v *Survey) bound(g *group) (low, high dense.Lanes) {
	widen := func(angles *dense.Lanes) {
		for i, angle := range angles {
			low[i], high[i] = min(low[i], angle), max(high[i], angle)
		}
	}
	outer := v.outerAngles(g, len(v.angles))
	for i := 0; v.capacitors && i < len(outer); i++ {
		widen(&outer[i])
	}
	take := func(row int, _ *dense.Lanes, size float64) { g.bounds[row] = boundOf(size) }
	sizes := v.sweep(g, outer, v.inside.layout().lines, take, widen)
	for i := range g.lanes {
		g.lanes[i].largest = sizes[i]
	}
	return low, high
}

// sentOut returns what comes out at each of the region's boundary buses, for 1 MW sent along each of a group's outages, and a list of those buses.
func (v *Survey) sentOut(g *group) (sent []dense.Lanes, buses []int32) {
	sent = make([]dense.Lanes, len(v.inside.equivalent.Buses))
	for i, o := range g.lanes {
		for _, t := range o.terms {
			sent[t.Bus-v.skeleton.start[v.regionIndex]][i] = t.MWPerRad / o.mwPerRad
		}
	}
	for bus := range sent {
		buses = append(buses, int32(bus))
	}
	return sent, buses
}

// outerAngles returns those at so many of the buses in v.angles, for 1 MW sent along each of a group's outages.
func (v *Survey) outerAngles(g *group, buses int) []dense.Lanes {
	own, start := len(v.inside.equivalent.Buses), v.skeleton.start[v.regionIndex]
	sent, felt := v.sentOut(g)
	angles := make([]dense.Lanes, buses)
	for at := range angles {
		dense.Mix(&angles[at], sent, felt, v.angles[at])
	}
	for i, o := range g.lanes {
		for bus := 0; o.opening != nil && bus < own; bus++ {
			angles[bus][i] = o.opening.change.Coarse[start+bus] / o.mwPerRad
		}
	}
	return angles
}

// sweep works out the blocks of some lines, which are in the order of their rows, and shows each with its place in that list and its largest size.
// It returns the largest size in each lane, if those are all the lines. extreme may be nil, or else is shown the angles at the ends of the group's own lines and of capacitors.
func (v *Survey) sweep(g *group, outer []dense.Lanes, asked []int, take func(at int, factors *dense.Lanes, size float64), extreme func(*dense.Lanes)) (sizes dense.Lanes) {
	var gains, factors, unused dense.Lanes
	for i, o := range g.lanes {
		if o.screened && !o.fine {
			gains[i] = o.gain
		}
	}
	tally, lines := v.newTally(asked)
	fine, edges, t := v.fineBlocks(g, lines), v.inside.paths.Edges(), v.inside.layout()
	number := t.group[g.outages[0]]
	tour := t.tour
	if len(lines) < len(t.lines) {
		tour = v.inside.paths.Tour(lines)
	}
	// amend gives the factors of a line, at its place, those that take fine parts.
	amend := func(at int) (size float64) {
		l := lines[at]
		for i := range g.lanes {
			if o := &g.lanes[i]; g.outages[i] == l {
				factors[i] = 0
			} else if v.takesFineParts(o, l) {
				factors[i] = fine[at][i]
			}
		}
		return factors.Raise(&sizes)
	}
	var later [][2]int // the places of the breakers that are tallied, among both lists
	next := 0
	tour.Sweep(g.outages, outer[:len(v.inside.equivalent.Buses)], func(at int, from, to *dense.Lanes) {
		l, size := lines[at], 0.0
		weight, member := edges[l].Weight, t.group[l] == number
		if extreme != nil && (member || weight < 0) {
			extreme(from)
			extreme(to)
		}
		isAsked := next < len(asked) && asked[next] == l
		if isAsked {
			next++
		}
		switch {
		case v.radials[l]:
			factors = noFactors
		case v.tallies(l):
			later = append(later, [2]int{at, next - 1})
			return
		case member || fine != nil && fine[at] != nil:
			dense.Apart(&factors, from, to, &gains, &unused, weight)
			size = amend(at)
		default:
			size = dense.Apart(&factors, from, to, &gains, &sizes, weight)
		}
		tally.add(edges[l], &factors)
		if isAsked {
			take(next-1, &factors, size)
		}
	})
	if tally == nil {
		return sizes
	}
	defer spareTallies.Put(tally.entering)
	v.complete(tally, g, &gains)
	for _, places := range later {
		at := places[0]
		tally.factorsOf(&factors, v.inside.knotOf(lines[at]), lines[at])
		if fine != nil && fine[at] != nil || t.group[lines[at]] == number {
			take(places[1], &factors, amend(at))
		} else {
			take(places[1], &factors, factors.Raise(&sizes))
		}
	}
	return sizes
}

var noFactors dense.Lanes

// takesFineParts reports whether a line's factor for an outage does.
func (v *Survey) takesFineParts(o *lane, l int) bool {
	return o.screened && (o.fine || v.lines[l].needsFineParts() && !(v.tallies(l) && o.tallies()))
}

// fineBlocks has, for each of some lines, those of its factors that take fine parts. A line that has none has nil, and so may the list be.
func (v *Survey) fineBlocks(g *group, lines []int) (blocks []*dense.Lanes) {
	for i := range g.lanes {
		o := &g.lanes[i]
		if !o.screened || !v.fineLines && o.tallies() {
			continue
		}
		var places, some []int
		for at, l := range lines {
			if v.takesFineParts(o, l) {
				places, some = append(places, at), append(some, l)
			}
		}
		if len(some) == 0 {
			continue
		}
		if blocks == nil {
			blocks = make([]*dense.Lanes, len(lines))
		}
		for j, factor := range v.fineFactors(g.outages[i], o.branch, some) {
			if blocks[places[j]] == nil {
				blocks[places[j]] = new(dense.Lanes)
			}
			blocks[places[j]][i] = factor
		}
	}
	return blocks
}

// fineFactors returns those of some lines for one outage. It adds up each as a round would: its coupling, and what comes through the skeleton.
func (v *Survey) fineFactors(k int, lost *branch, lines []int) []float64 {
	s, factors := v.skeleton, v.inside.coupled(k, lines)
	var shares []float64
	if lost.stiffTerms {
		shares = lost.shares()
	}
	for at, l := range lines {
		switch line := v.lines[l]; {
		case len(line.terms) == 0 || len(lost.terms) == 0:
		case lost.opening != nil:
			factors[at] += s.through(line, lost)
		case line.stiffTerms:
			for _, t := range lost.terms {
				factors[at] += float64(t.MWPerRad*v.stiffShares[l][t.Bus-s.start[v.regionIndex]]) / lost.mwPerRad
			}
		default:
			if shares == nil {
				shares = make([]float64, s.start[v.regionIndex+1])
				v.fillShares(shares[s.start[v.regionIndex]:], lost)
			}
			factors[at] += flowOf(line.terms, shares) / lost.mwPerRad
		}
		factors[at] = lost.lodf(factors[at])
	}
	return factors
}

// blocks returns those of some ascending rows, for a group that is measured. The caller must not modify them.
func (v *Survey) blocks(g *group, rows []int) []*dense.Lanes {
	g.mu.Lock()
	defer g.mu.Unlock()
	blocks := make([]*dense.Lanes, len(rows))
	var places, lines []int
	for at, row := range rows {
		if g.bounds[row] == 0 {
			blocks[at] = &noFactors
			continue
		}
		blocks[at] = g.kept[row]
		if blocks[at] == nil {
			places, lines = append(places, at), append(lines, v.inside.layout().lines[row])
		}
	}
	if len(lines) == 0 {
		return blocks
	}
	made, keep := make([]dense.Lanes, len(lines)), v.room.Add(-int64(len(lines))) >= 0
	v.sweep(g, v.outerAngles(g, len(v.inside.equivalent.Buses)), lines, func(j int, factors *dense.Lanes, _ float64) {
		for i, factor := range factors {
			if math.Abs(factor) > noFactor {
				made[j][i] = factor
			}
		}
		blocks[places[j]] = &made[j]
		if keep {
			g.kept[rows[places[j]]] = &made[j]
		}
	}, nil)
	return blocks
}
