package admm

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// An interface is two sums in one group, one for each of its limits. Nobody chooses them: they follow
// from the regions' Ratings alone. So the leader, its witnesses and the agents all make the same.
//
// A region cannot see an interface's whole flow, and the leader cannot see inside a region. So a
// region watches all its lines that count in one, whether or not it has a limit. It signs their
// part of the flow with its boundary values, and all who share the interface add up those parts.

// A sharer is what one region says of its interfaces, in an input or in its boundary values.
type sharer struct {
	region     int
	buses      []int
	ties       []grid.Tie
	interfaces []grid.LimitedInterface
}

// A wholeInterface is what all its regions together say of an interface. Those go by their
// position in a list of sharers.
type wholeInterface struct {
	id           int
	sharers      []int
	parts        []Part // ascending by branch; a tie is under the region of its From end
	minMW, maxMW grid.Bound
	minBy, maxBy int // whose limit holds
}

// joinInterfaces returns the interfaces that any sharer lists, ascending. The tightest limits hold,
// and if those cross, the lowest upper limit serves as both. closed says whether a tie is in service.
func joinInterfaces(sharers []sharer, closed func(tie int) bool) []*wholeInterface {
	byID := map[int]*wholeInterface{}
	for i, s := range sharers {
		for _, f := range s.interfaces {
			if byID[f.ID] == nil {
				byID[f.ID] = &wholeInterface{id: f.ID, minMW: -grid.NoBound(), maxMW: grid.NoBound()}
			}
			w := byID[f.ID]
			w.sharers, w.parts = append(w.sharers, i), append(w.parts, s.parts(f.Interface, closed)...)
			if f.MinMW > w.minMW {
				w.minMW, w.minBy = f.MinMW, i
			}
			if f.MaxMW < w.maxMW {
				w.maxMW, w.maxBy = f.MaxMW, i
			}
		}
	}
	all := slices.SortedFunc(maps.Values(byID), func(a, b *wholeInterface) int { return a.id - b.id })
	for _, w := range all {
		slices.SortFunc(w.parts, func(a, b Part) int { return cmp.Or(a.Branch-b.Branch, a.Region-b.Region) })
		if w.minMW > w.maxMW {
			w.minMW, w.minBy = w.maxMW, w.maxBy
		}
	}
	return all
}

// parts returns, in no order, a region's own parts of an interface: its lines, and the closed
// ties whose From end it has.
func (s *sharer) parts(f grid.Interface, closed func(tie int) bool) (parts []Part) {
	weights := map[int]float64{}
	for _, signed := range f.Branches {
		weights[max(signed, -signed)] += math.Copysign(1, float64(signed))
	}
	for branch, weight := range weights {
		counts := weight != 0
		if i, isTie := findTie(s.ties, branch); isTie {
			_, isFrom := ownEnd(s.buses, &s.ties[i])
			counts = counts && isFrom && closed(branch)
		}
		if counts {
			parts = append(parts, Part{s.region, branch, weight})
		}
	}
	return parts
}

// sum returns the interface's upper limit if side is 1, or its lower one if side is -1,
// and whose limit that is. It returns false if there is none.
func (w *wholeInterface) sum(side int, priceCap float64) (s Sum, by int, limited bool) {
	bound, by := w.maxMW, w.maxBy
	if side < 0 {
		bound, by = 0-w.minMW, w.minBy // never negative zero, which the wire does not carry
	}
	s = Sum{Kind: InterfaceSum, Group: w.id, Case: side, HighMW: float64(bound), Cap: priceCap}
	for _, p := range w.parts {
		s.Parts = append(s.Parts, Part{p.Region, p.Branch, float64(side) * p.Weight})
	}
	return s, by, bound.Finite()
}

// addInterfaces appends a row for each limit that the regions give an interface.
func (m *market) addInterfaces() {
	if !slices.ContainsFunc(m.in, func(in Input) bool { return len(in.ratings().Interfaces) > 0 }) {
		return
	}
	sharers := make([]sharer, len(m.in))
	for i, e := range m.equivalents {
		sharers[i] = sharer{e.Region, e.Buses, e.Ties, m.in[i].ratings().Interfaces}
	}
	rowOf := m.branchRows()
	for _, w := range joinInterfaces(sharers, func(tie int) bool { return rowOf[tie] > 0 }) {
		for _, side := range []int{1, -1} {
			sum, by, limited := w.sum(side, m.LinePriceCap)
			if rows, ok := rowsOfParts(&sum, rowOf); limited && ok {
				m.addSum(&sumRow{Sum: &sum, rows: rows, told: w.sharers}, by)
			}
		}
	}
}

// pin returns the lines that the region watches in every report of an interval, and before all others.
func (r *Region) pin() (pinned []*watched) {
	for _, id := range r.ratings.lines(r.data.Ties) {
		l, _ := r.interior.line(id)
		pinned = append(pinned, r.newWatched(l))
	}
	return slices.Clip(pinned) // each state appends to it
}

func (r *Region) isPinned(line int) bool {
	_, found := slices.BinarySearchFunc(r.pinned, line, func(w *watched, line int) int { return w.line - line })
	return found
}

// scheduledFlowsMW returns the flows of the pinned lines, by ID, as a state's slice scheduled them.
func (r *Region) scheduledFlowsMW(s *state) map[int]float64 {
	flowsMW, localMW := make(map[int]float64, len(r.pinned)), s.promisedMW[len(s.slice.Angles):]
	for i, w := range r.pinned {
		flowsMW[w.limit.Branch] = localMW[i] + flowOf(w.limit.Terms, s.slice.angles())
	}
	return flowsMW
}

// linesMW returns what the region's lines add to each of its interfaces. flowsMW has no tie.
func (r *Ratings) linesMW(flowsMW map[int]float64) (sums []float64) {
	for _, f := range r.Interfaces {
		mw := 0.0
		for _, signed := range f.Branches {
			if signed > 0 {
				mw += flowsMW[signed]
			} else {
				mw -= flowsMW[-signed]
			}
		}
		sums = append(sums, mw)
	}
	return sums
}

// statesLines reports whether b gives its lines' part of each interface, if they have these flows.
func (b *Boundary) statesLines(flowsMW map[int]float64, toleranceMW float64) bool {
	return slices.EqualFunc(b.InterfaceLinesMW, b.Ratings.linesMW(flowsMW), func(stated, mw float64) bool { return within(toleranceMW, stated-mw) })
}

// CheckInterfaces checks a dispatch against each interface that a region shares: that its flow is
// within the tightest limits, that it has a price only at a limit and an overload only at the cap, and
// that every region was told the same of it. CheckResult has checked the region's own part.
//
// others must hold every other region in the dispatch, absent or not, that has an end of a branch of one
// of those interfaces. The pool's map and its roster say which those are, and no leader may be asked.
func CheckInterfaces(own *Boundary, others map[int]*Boundary) error {
	all := map[int]*Boundary{}
	maps.Copy(all, others)
	all[own.Region] = own
	for region, b := range all {
		if err := b.Validate(); err != nil {
			return fmt.Errorf("region %d: %w", region, err)
		}
	}
	return checkInterfaces(all, 1, func(id int) bool { return own.interfaceAt(id) >= 0 })
}

// CheckAllInterfaces is to CheckInterfaces what Claim.CheckBorder is to CheckResult, for a whole
// dispatch at once. The boundaries must be valid.
func CheckAllInterfaces(all map[int]*Boundary) error {
	return checkInterfaces(all, borderLeeway, everyInterface)
}

func everyInterface(int) bool { return true }

func checkInterfaces(all map[int]*Boundary, k leeway, wanted func(id int) bool) error {
	var sharers []sharer
	var boundaries []*Boundary
	tiesMW := map[int]float64{} // of those that are closed
	for _, region := range slices.Sorted(maps.Keys(all)) {
		b := all[region]
		if len(b.Ratings.Interfaces) == 0 {
			continue
		}
		sharers, boundaries = append(sharers, sharer{region, b.Buses, b.Ties, b.Ratings.Interfaces}), append(boundaries, b)
		if err := b.measureTies(all, tiesMW); err != nil {
			return err
		}
	}
	for _, w := range joinInterfaces(sharers, func(tie int) bool { _, closed := tiesMW[tie]; return closed }) {
		if !wanted(w.id) {
			continue
		}
		if err := w.check(boundaries, tiesMW, k); err != nil {
			return fmt.Errorf("interface %d %w", w.id, err)
		}
	}
	return nil
}

// measureTies notes the flow of each closed tie whose From end is in the region, and whose other end is known.
func (b *Boundary) measureTies(others map[int]*Boundary, flowsMW map[int]float64) error {
	for i := range b.Ties {
		if others[b.Ties[i].Neighbour] == nil {
			continue
		}
		tie, far, farBus, err := b.acrossTie(i, others)
		if err != nil {
			return err
		}
		if bus, isFrom := ownEnd(b.Buses, &b.Ties[i]); isFrom && tie.InService {
			flowsMW[tie.ID] = tie.MWPerRad*b.angles().At(bus).Minus(far.angles().At(farBus)).Coarse + tie.ShiftMW
		}
	}
	return nil
}

// interfaceAt returns an interface's position in the region's list, or -1.
func (b *Boundary) interfaceAt(id int) int {
	if at, ok := slices.BinarySearchFunc(b.Ratings.Interfaces, id, func(f grid.LimitedInterface, id int) int { return f.ID - id }); ok {
		return at
	}
	return -1
}

// check returns an error that completes the sentence "interface N ...".
func (w *wholeInterface) check(boundaries []*Boundary, tiesMW map[int]float64, k leeway) error {
	first := boundaries[w.sharers[0]]
	priced, flowMW := first.group(InterfaceSum, w.id), 0.0
	for _, i := range w.sharers {
		b := boundaries[i]
		if !slices.EqualFunc(b.group(InterfaceSum, w.id), priced, PricedSum.Equal) || b.SlackMW != first.SlackMW || b.LineCap != first.LineCap {
			return fmt.Errorf("is priced differently for regions %d and %d", first.Region, b.Region)
		}
		flowMW += b.InterfaceLinesMW[b.interfaceAt(w.id)]
	}
	for _, p := range w.parts {
		flowMW += p.Weight * tiesMW[p.Branch]
	}
	overMW, err := checkGroup(priced, first.LineCap)
	if err != nil {
		return err
	}
	toleranceMW, real := k*(signedTieMW+float64(len(w.sharers))*settledMismatchMW), 0
	for _, side := range []int{1, -1} {
		sum, by, limited := w.sum(side, first.LineCap)
		if !limited {
			continue
		}
		shadow := 0.0
		if i := slices.IndexFunc(priced, func(p PricedSum) bool { return p.Sum.Equal(&sum) && p.Lister == sum.lister(boundaries[by].Region) }); i >= 0 {
			shadow, real = priced[i].Shadow, real+1
		}
		if mw := breachMW(float64(side)*flowMW-overMW, math.Inf(-1), sum.HighMW+sum.SlackMW(first.SlackMW), shadow); !within(toleranceMW, mw) {
			return fmt.Errorf("is %.3g MW over its limit, or that far from the limit that it is priced at", mw)
		}
	}
	if real != len(priced) {
		return errors.New("is priced with other branches, limits or cap than its regions gave")
	}
	return nil
}
