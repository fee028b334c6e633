package admm

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// A StandIn takes the place of an absent region: its generators and loads stay
// as last saved, while its neighbours' power still flows through it.
type StandIn struct {
	Equivalent   Equivalent
	InjectionsMW []float64 // at each boundary bus, as the last round scheduled them
	// Guards bound the boundary's angles so that every line of the region stays
	// within its limit. They are ascending by Branch. A line is left out if
	// those angles cannot move its flow, or if another would always bind first.
	// Where limits give way, every line that is or could be overloaded has a guard.
	// So has every line that counts in an interface.
	Guards  []Limit
	Ratings Ratings // as the region last gave them
	// Screened is nil in a pool without contingencies.
	Screened *Screened
	SlackMW  float64 // that of the dispatch that it was left by
}

// EmptyStandIn takes the place of an absent region that has left no stand-in. It
// has no bus and lists no tie. A tie needs both its ends, so all the region's ties
// count as open.
func EmptyStandIn(region int) *StandIn { return &StandIn{Equivalent: Equivalent{Region: region}} }

// Code implements wire.Value.
func (s *StandIn) Code(c *wire.Coder) {
	s.Equivalent.Code(c)
	c.Floats(&s.InjectionsMW)
	wire.List(c, &s.Guards, maxGuards)
	s.Ratings.Code(c)
	s.codeScreened(c, false)
	codeMostlyZero(c, &s.SlackMW)
}

// Boundary returns the absent region's boundary values under its slice.
func (s *StandIn) Boundary(slice *Slice) (*Boundary, error) {
	if err := slice.validate(&s.Equivalent, len(s.Guards), 0); err != nil {
		return nil, err
	}
	b := newBoundary(&s.Equivalent, slice, slice.LineShadows, func(i int) int { return s.Guards[i].Branch })
	b.Ratings, b.InterfaceLinesMW = s.Ratings, s.Ratings.linesMW(s.flowsMW(slice.angles()))
	b.Curtailed, b.Contingencies = s.curtailments(slice.Curtail), s.count()
	return b, nil
}

// heldMW is the part of a guarded line's flow that the boundary's angles do not cause. A guard's
// bounds are the line's rating either way, less that. For a line that a report watches it is 0.
func (l *Limit) heldMW() float64 { return -(l.LowMW + l.HighMW) / 2 }

func (l *Limit) ratingMW() float64 { return (l.HighMW - l.LowMW) / 2 }

// flowsMW returns the flows, by ID, of the lines that count in the region's interfaces.
func (s *StandIn) flowsMW(angles sparse.Vector) map[int]float64 {
	flowsMW := map[int]float64{}
	for _, id := range s.Ratings.lines(s.Equivalent.Ties) {
		g := s.guard(id)
		flowsMW[id] = flowOf(g.Terms, angles) + g.heldMW()
	}
	return flowsMW
}

// guard finds a line's guard, or returns nil.
func (s *StandIn) guard(branch int) *Limit {
	if i, ok := slices.BinarySearchFunc(s.Guards, branch, func(g Limit, branch int) int { return g.Branch - branch }); ok {
		return &s.Guards[i]
	}
	return nil
}

// A bundle is the lines whose flows move in proportion, as those in series or
// in parallel do. At most one of them can bind each way.
type bundle struct {
	terms []Term // of its first line
	lines []bundled
}

type bundled struct {
	line  int
	terms []Term
	ratio float64 // of its flow's changes to the first line's
}

// bundles sorts the lines that the boundary's angles can move, whether or not they have a rating now.
func (n *interior) bundles() []*bundle {
	if n.bundled != nil {
		return n.bundled
	}
	type ends struct{ first, last, count int }
	alike := map[ends][]*bundle{}
nextLine:
	for l := range n.lines {
		terms := n.terms(l)
		if terms == nil {
			continue
		}
		key := ends{terms[0].Bus, terms[len(terms)-1].Bus, len(terms)}
		for _, b := range alike[key] {
			if ratio, ok := proportion(terms, b.terms); ok {
				b.lines = append(b.lines, bundled{l, terms, ratio})
				continue nextLine
			}
		}
		b := &bundle{terms, []bundled{{l, terms, 1}}}
		alike[key], n.bundled = append(alike[key], b), append(n.bundled, b)
	}
	return n.bundled
}

// proportion finds the ratio by which a is a multiple of b, to within a watt
// for each radian. They have equal lengths.
func proportion(a, b []Term) (ratio float64, ok bool) {
	top := 0
	for i := range b {
		if math.Abs(b[i].MWPerRad) > math.Abs(b[top].MWPerRad) {
			top = i
		}
	}
	ratio = a[top].MWPerRad / b[top].MWPerRad
	for i := range a {
		if a[i].Bus != b[i].Bus || !within(1e-6, a[i].MWPerRad-ratio*b[i].MWPerRad) {
			return 0, false
		}
	}
	return ratio, true
}

// standIn freezes a state. Its injections are those that the round scheduled,
// which balance exactly and which anyone can work out again, and not those of the
// outputs, which differ by as much as the stopping rule allows.
func (r *Region) standIn(s *state) *StandIn {
	n := r.interior
	angles, _ := r.powerFlow(s)
	injectionsMW := own(s.promisedMW[:len(n.equivalent.Buses)])
	standIn := &StandIn{Equivalent: *n.equivalent, InjectionsMW: injectionsMW, Ratings: r.ratings, SlackMW: s.slice.SlackMW}
	guarded := make([]bool, len(n.lines))
	guardOf := func(l int, terms []Term) Limit {
		limitMW, localMW := cmp.Or(n.lines[l].LimitMW, maxUnitMW), n.flowMW(l, angles)-flowOf(terms, s.slice.angles())
		return Limit{n.lines[l].ID, -limitMW - localMW, limitMW - localMW, terms}
	}
	add := func(l int, terms []Term) {
		if !guarded[l] {
			guarded[l], standIn.Guards = true, append(standIn.Guards, guardOf(l, terms))
		}
	}
	for _, b := range n.bundles() {
		guards := make([]Limit, len(b.lines))
		for i, l := range b.lines {
			guards[i] = guardOf(l.line, l.terms)
		}
		up, down := b.firstToBind(guards, 1), b.firstToBind(guards, -1)
		for i, l := range b.lines {
			if n.lines[l.line].LimitMW > 0 && (up[i] || down[i] || s.slice.LineCap > 0) {
				add(l.line, l.terms)
			}
		}
	}
	for _, priced := range s.slice.Sums {
		if l, isLine := n.line(priced.Group); isLine && priced.Kind == RatingSum && priced.OverMW > 0 {
			add(l, n.terms(l))
		}
	}
	for _, w := range r.pinned {
		add(w.line, w.limit.Terms)
	}
	if s.survey != nil {
		standIn.Screened = r.leaveScreened(s, add)
	}
	slices.SortFunc(standIn.Guards, func(a, b Limit) int { return a.Branch - b.Branch })
	return standIn
}

// firstToBind marks the guards that could be the first to bind as the bundle's
// flow moves one way, whatever slack they are later given.
func (b *bundle) firstToBind(guards []Limit, way float64) []bool {
	at := func(i int, slackMW float64) float64 {
		ratio := way * b.lines[i].ratio
		return max((guards[i].LowMW-slackMW)/ratio, (guards[i].HighMW+slackMW)/ratio)
	}
	first, marked := 0, make([]bool, len(guards))
	for i := range guards {
		if at(i, maxSlackMW) < at(first, maxSlackMW) {
			first = i
		}
	}
	for i := range guards {
		marked[i] = i == first || at(i, 0) < at(first, spreadMW) || at(i, maxSlackMW) < at(first, maxSlackMW+spreadMW)
	}
	return marked
}
