package contingency

import (
	"errors"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// A Survey is a region's network within a skeleton. It has the LODFs among the region's own lines, and works
// them out as they are needed: see factors.go. Nothing that it returns depends on what it was asked before.
type Survey struct {
	*Patch

	inside      *Inside
	lines       []*branch         // those that the boundary cannot move are not measured here, but in their lanes
	bridge      []bool            // by line, and then by tie that the region owns
	radials     []bool            // by line: it is a bridge by its figures, so no outage moves it
	fineLines   bool              // the flow of some line takes fine parts, and is not tallied
	stiffShares [][]float64       // by line, if it has stiff terms: what it carries of 1 MW put in at each of the region's ports
	tallied     []bool            // by line, or nil: see tally.go
	fromTies    map[int][]float64 // by a knot's slot: see tieShares
	groups      []*group
	outages     span          // those that this survey speaks of
	room        *atomic.Int64 // for how many more blocks

	// angles has those that 1 MW at each of the region's boundary buses makes at each of the same, and then at
	// each end of a negative edge of the skeleton. Any other bus's angle is between its neighbours'.
	angles     [][]float64
	capacitors bool

	rest      Count           // of the contingencies that are in no group
	tieSwings map[int]float64 // of those ties that count as checked
}

// A span is a run of a survey's groups. One that goes beyond the last has the region's other contingencies too.
type span struct{ from, to int }

var everyBranch = span{0, math.MaxInt}

func (s span) has(i int) bool { return s.from <= i && i < s.to }

// Survey measures every outage among the region's own lines.
func (in *Inside) Survey(s *Skeleton) (*Survey, error) { return in.surveyWithin(s, true) }

// SurveyOwn is Survey, to the last bit, for a caller that opens no brief. That spares most of the work on the whole skeleton.
func (in *Inside) SurveyOwn(s *Skeleton) (*Survey, error) { return in.surveyWithin(s, false) }

// Among more than manyRegions, trails serve a small region as well as columns do, and thousands of agents fit in one process.
const manyRegions = 1000

func (in *Inside) surveyWithin(s *Skeleton, forBriefs bool) (*Survey, error) {
	if !s.Has(in.equivalent) {
		return nil, errors.New("the pool's network does not have this region's equivalent")
	}
	s.surveying <- struct{}{}
	defer func() { <-s.surveying }()
	regionIndex, _ := s.Index(in.equivalent.Region)
	var x *columns
	capacitors := in.meetsCapacitors(s)
	if !s.crowded || capacitors {
		x = s.ownColumns(regionIndex)
	}
	// The reach also finds the outages that are singular. Without a capacitor no factor is over 1, unless by the rounding of an opening.
	needsReach := func(k branch) bool { return forBriefs || capacitors || k.opening != nil }
	v := in.survey(s.patchBounding(needsReach, x, regionIndex, &View{Sheet: in.Sheet}, in.contingencies))
	if x != nil && (s.crowded || !forBriefs) {
		s.columns.Put(v.x)
		v.x = nil
	}
	v.measured()
	return v, nil
}

// survey measures no group yet.
func (in *Inside) survey(p *Patch) *Survey {
	v := &Survey{Patch: p, inside: in, lines: make([]*branch, len(in.lines)), outages: everyBranch, room: new(atomic.Int64)}
	v.room.Store(mostBlocks)
	for l, line := range in.lines {
		if i, exposed := v.line(line.ID); exposed {
			v.lines[l] = &v.branches[i]
		} else {
			v.lines[l] = &branch{id: line.ID, mwPerRad: line.MWPerRad}
		}
		v.radials = append(v.radials, len(v.lines[l].terms) > 0 && v.lines[l].radial())
	}
	v.findTallied()
	v.stiffShares = make([][]float64, len(in.lines))
	for l, line := range v.lines {
		v.fineLines = v.fineLines || line.needsFineParts() && !v.tallies(l)
		if line.stiffTerms {
			v.stiffShares[l] = p.skeleton.sharesAt(line, p.regionIndex)
		}
	}
	v.groups = in.newGroups()
	v.capacitors = in.meetsCapacitors(p.skeleton)
	v.keepAngles()
	v.countRest()
	return v
}

func (in *Inside) meetsCapacitors(s *Skeleton) bool {
	return s.capacitors || slices.ContainsFunc(in.lines, func(l grid.Branch) bool { return l.MWPerRad < 0 })
}

func (in *Inside) newGroups() (groups []*group) {
	for _, outages := range in.layout().groups {
		groups = append(groups, &group{outages: outages})
	}
	return groups
}

// part returns the survey of a span, which shares all that either measures.
func (v Survey) part(outages span) *Survey {
	v.outages = outages
	return &v
}

func (v *Survey) keepAngles() {
	s, own := v.skeleton, len(v.inside.equivalent.Buses)
	var extremes []int
	for i := 0; s.capacitors && i < len(s.whole.edges); i++ {
		if e := s.whole.edges[i]; e.Weight < 0 {
			extremes = append(extremes, e.From, e.To)
		}
	}
	slices.Sort(extremes)
	buses := slices.Concat(s.ports[v.regionIndex][:own], slices.Compact(extremes))
	for range buses {
		v.angles = append(v.angles, make([]float64, own))
	}
	trails := s.trails[v.regionIndex]()
	for bus := range own {
		if v.x == nil {
			sparse.Products(v.angles[bus], trails.Of[bus], trails.Of[:own], []sparse.Stretch{{Length: trails.Length}})
			continue
		}
		column := v.x.of[buses[bus]]
		for at, other := range buses {
			v.angles[at][bus] = column[other]
		}
	}
}

// countRest finds the bridges in the graph of the region's own branches, with each piece of all else as one node.
// It counts the stubs and the ties.
func (v *Survey) countRest() {
	s, in := v.skeleton, v.inside
	piece := v.piecesElsewhere()
	var ends []sparse.Edge
	for i := len(v.sheet); i < len(v.branches) && v.owns(i); i++ {
		terms := v.branches[i].terms
		ends = append(ends, sparse.Edge{From: piece(terms[0].Bus), To: piece(terms[1].Bus)})
	}
	v.bridge, v.tieSwings = in.bridges(func(bus int) int { return piece(s.start[v.regionIndex] + bus) }, ends), map[int]float64{}
	for l, line := range in.lines {
		if in.stub[l] && in.contingencies.Has(line.ID) {
			v.rest.Skipped++
		}
	}
	for i := range ends {
		if tie := &v.branches[len(v.sheet)+i]; in.contingencies.Has(tie.id) {
			swing := func() float64 { return v.swing(tie, nil) }
			v.tieSwings[tie.id] = v.count(&v.rest, v.bridge[len(v.lines)+i], tie.gain != 0, tie.tieFactor, swing)
		}
	}
}

// piecesElsewhere tells which of the region's ports the skeleton joins, without its links and the ties that it owns.
func (v *Survey) piecesElsewhere() func(port int) int {
	edges := v.skeleton.whole.edges
	firstOf := func(regionIndex int) int {
		return sort.Search(len(edges), func(i int) bool { return edges[i].From >= v.skeleton.start[regionIndex] })
	}
	return v.skeleton.graph().PiecesAround(v.skeleton.ports[v.regionIndex], firstOf(v.regionIndex), firstOf(v.regionIndex+1))
}

// count adds a contingency that has some largest factor to a count. It returns its swing if it is checked, and otherwise 0.
func (v *Survey) count(n *Count, bridge, screened bool, factor float64, swingOf func() float64) float64 {
	if bridge {
		n.Skipped++
		return 0
	}
	swing := 1.0
	if screened && v.capacitors {
		swing = swingOf()
	}
	if !screened || !within(MostFactor, factor*swing) {
		n.Singular++
		return 0
	}
	n.Checked++
	return swing
}

// swing is the most that one of the region's branches carries of 1 MW sent between two buses, of the skeleton or of the region, and
// at least 1. own has its index, if it is among the lines. Its loss magnifies the rounding of an output by that times its factor.
func (v *Survey) swing(k *branch, own []int) float64 {
	s := v.skeleton
	var shares []float64
	if k.stiffTerms {
		shares = k.shares()
	} else if k.tie {
		scratch, giveBack := s.borrow()
		defer giveBack()
		shares = scratch
		clear(shares)
		for _, t := range k.terms {
			dense.AddScaled(shares, t.MWPerRad, v.x.of[t.Bus])
		}
	} else {
		shares = make([]float64, len(v.angles))
		v.fillShares(shares, k)
	}
	boundary := shares
	if k.stiffTerms || k.tie {
		boundary = shares[s.start[v.regionIndex]:]
	}
	// A branch's shares are the prices that a shadow price of -1 on it would make.
	inner := v.inside.interior.Prices(boundary[:len(v.inside.equivalent.Buses)], own, []float64{-1})
	low, high := slices.Min(inner), slices.Max(inner)
	for _, share := range shares {
		if !(low <= share && share <= high) { // which is rare, and so far quicker than min and max
			low, high = min(low, share), max(high, share)
		}
	}
	return max(1, max(high, 0)-min(low, 0))
}

// fillShares sets what one of the region's lines carries of 1 MW put in at each of the first buses in v.angles.
func (v *Survey) fillShares(shares []float64, k *branch) {
	start := v.skeleton.start[v.regionIndex]
	for at := range shares {
		shares[at] = 0
		for _, t := range k.terms {
			shares[at] += float64(t.MWPerRad * v.angles[at][t.Bus-start])
		}
	}
}

// swingOf is 0 unless an outage is among the survey's, and counts as checked.
func (v *Survey) swingOf(outage int) float64 {
	if k, inner := v.inside.line(outage); inner && v.screens(k) {
		return v.lane(k).swing
	}
	if v.outages.has(len(v.groups)) {
		return v.tieSwings[outage]
	}
	return 0
}

// Count counts the region's contingencies in a dispatch that prices some pairs. Those are the only
// factors on other regions' lines that the region sees, and the only ones whose precision matters.
func (v *Survey) Count(priced []Pair) (n Count) {
	if v.outages.has(len(v.groups)) {
		n = v.rest
	}
	for _, g := range v.measured() {
		n = n.plus(g.counted)
	}
	doubted := map[int]bool{}
	for _, p := range priced {
		if swing := v.swingOf(p.Outage); swing != 0 && !within(MostFactor, p.Factor*swing) {
			doubted[p.Outage] = true
		}
	}
	n.Checked, n.Singular = n.Checked-len(doubted), n.Singular+len(doubted)
	return n
}

// ExcessFactors sums, over the region's lines, how far the largest of each one's LODFs is beyond 1.
func (v *Survey) ExcessFactors() (sum float64) {
	largest := slices.Repeat([]float64{1}, len(v.inside.layout().lines))
	for _, g := range v.measured() {
		var rows []int
		for row, b := range g.bounds {
			if b.value() > largest[row] {
				rows = append(rows, row)
			}
		}
		for at, factors := range v.blocks(g, rows) {
			largest[rows[at]] = max(largest[rows[at]], dense.Largest(factors[:]))
		}
	}
	for _, factor := range largest {
		sum += factor - 1
	}
	return sum
}

// Of reports whether v, which may be nil, is the survey of this network within this skeleton.
func (v *Survey) Of(in *Inside, s *Skeleton) bool {
	return v != nil && v.inside == in && v.skeleton == s
}
