package explain

import (
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// A region is what is kept of a stand-in. It shares that one's lists, but not the far larger ones that follow from them.
type region struct {
	buses       []int
	busMW       []float64 // net injections, with the phase shifts of its lines
	lines       []grid.Branch
	lineRatings []model.Rating
	ties        []grid.Tie
	ratings     model.Ratings
	idle        contingency.Bitmap
	capacities  contingency.Capacities
}

func regionOf(f *model.Frozen) region {
	if f.Wiring == nil { // it is undispatched
		return region{}
	}
	return region{f.Wiring.Buses, f.BusMW, f.Wiring.Lines, f.LineRatings, f.Equivalent.Ties, f.Ratings, f.Idle, f.Capacities}
}

// A network is the whole grid of one dispatch. Buses and branches go by their places in its lists.
// Its products are converted to float64, so that every replica gets the same bits: see package sparse.
type network struct {
	busAt, branchAt map[int]int // by ID

	// These are by bus.
	island     []int
	idle       []bool
	capacityMW []float64
	injectedMW []float64 // outputs less loads, without any phase shift

	// These are by branch in service.
	edges   []sparse.Edge
	shiftMW []float64
	ratings []model.Rating

	interfaces map[int]*wholeInterface
	factor     *sparse.Factor
	stiff      bool
}

// A wholeInterface has the tightest limits that any region gave.
type wholeInterface struct {
	weights      map[int]float64 // by branch's ID
	minMW, maxMW grid.Bound
}

// join takes the stand-ins of a saved dispatch, which have all been checked.
func join(regions []region) (n *network, err error) {
	n = &network{busAt: map[int]int{}, branchAt: map[int]int{}, interfaces: map[int]*wholeInterface{}}
	for _, r := range regions {
		for i, bus := range r.buses {
			n.busAt[bus], n.injectedMW = len(n.injectedMW), append(n.injectedMW, r.busMW[i])
			n.idle = append(n.idle, r.idle.Has(i))
		}
		n.capacityMW = append(n.capacityMW, r.capacities.ByBus(len(r.buses))...)
	}
	firstEnds := map[int]model.Rating{}
	for _, r := range regions {
		for i, line := range r.lines {
			e := n.add(line, r.lineRatings[i])
			n.injectedMW[e.From] += line.ShiftMW
			n.injectedMW[e.To] -= line.ShiftMW
		}
		for i, tie := range r.ties {
			switch other, closedThere := firstEnds[tie.ID]; {
			case tie.InService && closedThere:
				n.add(tie.Branch, other.Lower(r.ratings.Ties[i]))
			case tie.InService:
				firstEnds[tie.ID] = r.ratings.Ties[i]
			}
		}
		for _, f := range r.ratings.Interfaces {
			n.addToInterface(f)
		}
	}
	n.island, _ = sparse.Pieces(n.edges, len(n.injectedMW))
	n.stiff = model.AnyStiff(n.edges)
	n.factor, err = sparse.Ground(n.edges, len(n.injectedMW))
	return n, err
}

func (n *network) add(b grid.Branch, rating model.Rating) sparse.Edge {
	e := sparse.Edge{From: n.busAt[b.From], To: n.busAt[b.To], Weight: b.MWPerRad}
	n.branchAt[b.ID] = len(n.edges)
	n.edges, n.shiftMW, n.ratings = append(n.edges, e), append(n.shiftMW, b.ShiftMW), append(n.ratings, rating)
	return e
}

func (n *network) addToInterface(f grid.LimitedInterface) {
	whole := n.interfaces[f.ID]
	if whole == nil {
		whole = &wholeInterface{map[int]float64{}, f.MinMW, f.MaxMW}
		n.interfaces[f.ID] = whole
	}
	whole.minMW, whole.maxMW = max(whole.minMW, f.MinMW), min(whole.maxMW, f.MaxMW)
	for _, signed := range f.Branches { // both ends list a tie
		delete(whole.weights, max(signed, -signed))
	}
	for _, signed := range f.Branches {
		id := max(signed, -signed)
		whole.weights[id] += float64(signed / id)
	}
}

// angles solves for some injections, which it takes over.
func (n *network) angles(injectionsMW []float64) sparse.Vector {
	x := sparse.NewVector(injectionsMW, n.stiff)
	x.Solve(n.factor, sparse.Vector{})
	return x
}

// drivenMW is a branch's flow without its phase shift.
func (n *network) drivenMW(branch int, angles sparse.Vector) float64 {
	e := n.edges[branch]
	return float64(e.Weight * angles.Between(e.From, e.To))
}

// flowsMW are those of the dispatch, by branch.
func (n *network) flowsMW() []float64 {
	x := slices.Clone(n.injectedMW)
	for i, e := range n.edges {
		x[e.From] -= n.shiftMW[i]
		x[e.To] += n.shiftMW[i]
	}
	angles, flowsMW := n.angles(x), slices.Clone(n.shiftMW)
	for i := range flowsMW {
		flowsMW[i] += n.drivenMW(i, angles)
	}
	return flowsMW
}

// lodfs returns the share of a branch's flow that moves to each of some others when it is lost.
func (n *network) lodfs(lost int, others []int) []float64 {
	from, x := n.edges[lost].From, make([]float64, len(n.injectedMW))
	x[from], x[n.edges[lost].To] = 1, -1
	angles := n.angles(x)
	// A closed breaker carries all but a billionth of that MW. So what goes round it is added up, and not subtracted.
	aroundMW := 0.0
	for i, e := range n.edges {
		switch {
		case i == lost:
		case e.From == from:
			aroundMW += n.drivenMW(i, angles)
		case e.To == from:
			aroundMW -= n.drivenMW(i, angles)
		}
	}
	lodfs := make([]float64, len(others))
	for i := 0; aroundMW != 0 && i < len(others); i++ {
		lodfs[i] = n.drivenMW(others[i], angles) / aroundMW
	}
	return lodfs
}
