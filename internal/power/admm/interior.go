package admm

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/secure"
	"tieline.dev/tieline/internal/power/sparse"
)

// An interior is a region's own network, factored down to its boundary buses.
// A bus is named by its position in the region's list, and a line by its
// position among those in service.
type interior struct {
	buses      []int
	inService  []grid.Branch
	lines      []grid.Branch // the same, but for any that are stranded: see cancel.go
	edges      []sparse.Edge // one for each line
	stiff      bool          // some line is; see stiff.go
	factor     *sparse.Factor
	equivalent *Equivalent
	origins    []int // for each boundary bus, the first that the region's lines join it to

	shares  [][]Term  // see sharesOf
	bundled []*bundle // see bundles
}

// newInterior factors a valid region's lines. The ends of its ties, and any bus whose
// ID is in promoted, become boundary buses.
func newInterior(data *grid.Region, promoted []int) (*interior, error) {
	inService := linesInService(data)
	n, err := factorLines(data, inService, promoted)
	if err != nil {
		return nil, err
	}
	if live := n.withoutStranded(); len(live) < len(inService) {
		if n, err = factorLines(data, live, promoted); err != nil {
			return nil, err
		}
	}
	n.inService, n.equivalent.Links = inService, n.rejoin(n.equivalent.Links)
	return n, n.equivalent.Validate()
}

func factorLines(data *grid.Region, lines []grid.Branch, promoted []int) (*interior, error) {
	n := &interior{buses: busIDs(data), lines: lines}
	for _, l := range n.lines {
		n.edges = append(n.edges, sparse.Edge{From: n.position(l.From), To: n.position(l.To), Weight: l.MWPerRad})
	}
	n.stiff = anyStiff(n.edges)
	keep := make([]bool, len(n.buses))
	for i := range data.Ties {
		if at, _ := ownEnd(n.buses, &data.Ties[i]); at >= 0 {
			keep[at] = true
		}
	}
	for _, id := range promoted {
		if at := n.position(id); at >= 0 {
			keep[at] = true
		}
	}
	var err error
	if n.factor, err = sparse.Eliminate(n.edges, keep); err != nil {
		return nil, err
	}
	e := &Equivalent{Region: data.ID, Ties: unratedTies(data.Ties)}
	piece, _ := sparse.Pieces(n.edges, len(n.buses))
	origins := map[int]int{}
	for at, bus := range n.factor.Kept {
		if _, known := origins[piece[bus]]; !known {
			origins[piece[bus]] = at
		}
		e.Buses, n.origins = append(e.Buses, n.buses[bus]), append(n.origins, origins[piece[bus]])
	}
	for _, l := range n.factor.Edges {
		l.From, _ = slices.BinarySearch(n.factor.Kept, l.From)
		l.To, _ = slices.BinarySearch(n.factor.Kept, l.To)
		e.Links = append(e.Links, l)
	}
	n.equivalent = e
	return n, nil
}

func busIDs(data *grid.Region) []int {
	ids := make([]int, len(data.Buses))
	for i, b := range data.Buses {
		ids[i] = b.ID
	}
	return ids
}

func linesInService(data *grid.Region) []grid.Branch {
	return slices.DeleteFunc(slices.Clone(data.Lines), func(l grid.Branch) bool { return !l.InService })
}

// describes reports whether n is still the network of data, whatever its ratings now are.
func (n *interior) describes(data *grid.Region) bool {
	return n.equivalent.Region == data.ID && slices.Equal(n.equivalent.Ties, unratedTies(data.Ties)) &&
		slices.Equal(n.buses, busIDs(data)) &&
		slices.EqualFunc(n.inService, linesInService(data), func(a, b grid.Branch) bool { return unrated(a) == unrated(b) })
}

// rerate takes the lines' ratings from data that n describes.
func (n *interior) rerate(data *grid.Region) {
	n.lines = slices.Clone(n.lines)
	for l := range n.lines {
		n.lines[l] = *data.Branch(n.lines[l].ID)
	}
}

// position finds a bus by its ID, or returns -1.
func (n *interior) position(id int) int {
	if at, ok := slices.BinarySearch(n.buses, id); ok {
		return at
	}
	return -1
}

// line finds a line in service by its ID.
func (n *interior) line(id int) (int, bool) {
	return slices.BinarySearchFunc(n.lines, id, func(l grid.Branch, id int) int { return l.ID - id })
}

// withdrawals returns what each bus injects when no generator runs. A phase
// shifter acts as a fixed transfer between its ends.
func (n *interior) withdrawals(data *grid.Region) []float64 {
	x := make([]float64, len(n.buses))
	for i, b := range data.Buses {
		x[i] = -b.LoadMW - b.ShuntMW
	}
	for l, e := range n.edges {
		x[e.From] -= n.lines[l].ShiftMW
		x[e.To] += n.lines[l].ShiftMW
	}
	return x
}

// vector takes over a list by bus, with room for fine parts if they are needed.
func (n *interior) vector(list []float64) sparse.Vector { return sparse.NewVector(list, n.stiff) }

// spread turns x from injections at every bus into angles, given those at the
// boundary (none for zero), and returns the equivalent injections there.
//
// It measures those angles from a bus of the region's own. Whoever chooses where the pool measures
// them from could otherwise make them so large that rounding hid every flow.
func (n *interior) spread(x, boundary sparse.Vector) []float64 {
	held := sparse.NewVector(make([]float64, len(boundary.Coarse)), n.stiff)
	for bus := range held.Coarse {
		held.Set(bus, boundary.At(bus).Minus(boundary.At(n.origins[bus])))
	}
	return x.Solve(n.factor, held).Coarse
}

// atBoundaryMW is the total size of the equivalent injections of x, which it
// uses up. Series capacitors can make it far larger than x's own.
func (n *interior) atBoundaryMW(x []float64) (mw float64) {
	n.factor.Reduce(x)
	for _, bus := range n.factor.Kept {
		mw += math.Abs(x[bus])
	}
	return mw
}

func (n *interior) flowMW(l int, angles sparse.Vector) float64 {
	e := n.edges[l]
	return e.Weight*angles.Between(e.From, e.To) + n.lines[l].ShiftMW
}

// sources returns how hard the shadow prices of some lines pull on the prices at
// their ends. Prices follow from these as angles do from injections.
func (n *interior) sources(lines []int, shadows []float64) sparse.Vector {
	x := n.vector(make([]float64, len(n.buses)))
	for i, l := range lines {
		e := n.edges[l]
		x.Move(e.From, e.To, e.Weight, shadows[i])
	}
	return x
}

// prices returns every bus's price, given those at the boundary and the shadow
// prices of some lines.
func (n *interior) prices(boundary []float64, lines []int, shadows []float64) []float64 {
	x := n.sources(lines, shadows)
	x.Solve(n.factor, plain(boundary))
	return x.Coarse
}

// sensitivity returns the flow on a line for each MW injected at each bus,
// while the boundary's angles are held.
func (n *interior) sensitivity(l int) []float64 {
	return n.prices(nil, []int{l}, []float64{-1})
}

// sharesOf returns how a bus's injection divides among the boundary buses. The
// same numbers say how its angle follows theirs.
func (n *interior) sharesOf(bus int) []Term {
	if n.shares == nil {
		n.shares = make([][]Term, len(n.buses))
		x := make([]float64, len(n.buses))
		for i, kept := range n.factor.Kept {
			clear(x)
			x[kept] = 1
			n.factor.Extend(x)
			for b, share := range x {
				if share != 0 {
					n.shares[b] = append(n.shares[b], Term{i, share})
				}
			}
		}
	}
	return n.shares[bus]
}

// terms returns the flow that each boundary angle drives through a line.
func (n *interior) terms(l int) []Term {
	var terms []Term
	sum, rounding := 0.0, 1e-14*roundedWeight(n.edges[l].Weight) // as on a radial line
	for bus, mwPerRad := range n.denseTerms(l) {
		if math.Abs(mwPerRad) >= rounding {
			terms, sum = append(terms, Term{bus, mwPerRad}), sum+mwPerRad
		}
	}
	if len(terms) < 2 {
		return nil
	}
	terms[secure.LargestTerm(terms)].MWPerRad -= sum // so that they cancel, as they must
	return terms
}

func (n *interior) denseTerms(l int) []float64 {
	e := n.edges[l]
	if sparse.Stiff(e.Weight) {
		// The shares of its two ends are equal to the last digit. But the network's
		// equations are symmetric, so its terms are also the pull of a shadow price of -1.
		return n.spread(n.sources([]int{l}, []float64{-1}), sparse.Vector{})
	}
	dense := make([]float64, len(n.factor.Kept))
	for _, t := range n.sharesOf(e.From) {
		dense[t.Bus] = t.MWPerRad
	}
	for _, t := range n.sharesOf(e.To) {
		dense[t.Bus] -= t.MWPerRad
	}
	for bus := range dense {
		dense[bus] *= e.Weight
	}
	return dense
}

// breachMW is how far a flow is beyond its bounds or, if it has a shadow price,
// how far from the bound that the price says it is at.
func breachMW(flow, low, high, shadow float64) float64 {
	switch {
	case shadow > 0:
		return math.Abs(flow - high)
	case shadow < 0:
		return math.Abs(flow - low)
	}
	return max(0, flow-high, low-flow)
}

// boundMW is a branch's limit with its slack, or infinity if it has none.
func boundMW(limitMW, slackMW float64) float64 {
	if limitMW == 0 {
		return math.Inf(1)
	}
	return limitMW + slackMW
}

// largest returns the largest size among the values of all the lists.
func largest(lists ...[]float64) (size float64) {
	for _, list := range lists {
		for _, v := range list {
			size = max(size, math.Abs(v))
		}
	}
	return size
}
