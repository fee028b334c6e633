// Package secure keeps a dispatch secure against the loss of any one branch. It finds the
// pairs that matter, and hands them to the optimiser as admm.Sums. It is a prototype.
//
// A region screens its lines against the loss of its own lines (agent.go). The coordinator
// screens every other pair, from the figures that stand-ins give it already (screen.go).
// At the seal each agent checks its own branches against every outage (seal.go).
package secure

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/dense"
	"tieline.dev/tieline/internal/sparse"
)

// A Skeleton is all the equivalents, joined by the ties. Regions go by their position.
type Skeleton struct {
	equivalents []*admm.Equivalent
	start       []int // of each region's buses, and one past the last
	ties        [][]branch
	ports       [][]int // each region's buses, then the far ends of the ties that it owns
	factor      *sparse.Factor
	edges       []sparse.Edge
	edgeOwner   []int
}

// A branch is a line, or a tie as its From end owns it.
type branch struct {
	id, region int
	tie        bool
	terms      []admm.Term // over the skeleton's buses
	mwPerRad   float64
	self       float64 // how much of 1 MW sent between its ends it carries, with the boundary's angles held
	rateMW     float64 // after an outage; 0 means no limit
	localMW    float64 // its flow less its terms
	flowMW     float64
	gain       float64 // 1 over the share that goes round it; 0 for a bridge
	size       float64 // how much of 1 MW sent between its ends leaves the region
}

// NewSkeleton takes equivalents that the optimiser has accepted, ascending by region.
func NewSkeleton(equivalents []*admm.Equivalent) (*Skeleton, error) {
	s := &Skeleton{equivalents: equivalents, start: []int{0}, ties: make([][]branch, len(equivalents))}
	at, ends := map[int]int{}, map[int]int{}
	for i, e := range equivalents {
		var ports []int
		for k, id := range e.Buses {
			at[id], ports = s.start[i]+k, append(ports, s.start[i]+k)
		}
		for _, l := range e.Links {
			s.edges, s.edgeOwner = append(s.edges, sparse.Edge{From: s.start[i] + l.From, To: s.start[i] + l.To, Weight: l.Weight}), append(s.edgeOwner, i)
		}
		for _, t := range e.Ties {
			if t.InService {
				ends[t.ID]++
			}
		}
		s.start, s.ports = append(s.start, s.start[i]+len(e.Buses)), append(s.ports, ports)
	}
	for i, e := range equivalents {
		for _, t := range e.Ties {
			if from, to := at[t.From], at[t.To]; ends[t.ID] == 2 && from >= s.start[i] && from < s.start[i+1] {
				s.edges, s.edgeOwner = append(s.edges, sparse.Edge{From: from, To: to, Weight: t.MWPerRad}), append(s.edgeOwner, i)
				s.ties[i] = append(s.ties[i], branch{id: t.ID, region: i, tie: true, mwPerRad: t.MWPerRad, localMW: t.ShiftMW,
					terms: []admm.Term{{Bus: from, MWPerRad: t.MWPerRad}, {Bus: to, MWPerRad: -t.MWPerRad}}})
				if !slices.Contains(s.ports[i], to) {
					s.ports[i] = append(s.ports[i], to)
				}
			}
		}
	}
	var err error
	s.factor, err = sparse.Eliminate(s.edges, make([]bool, s.buses()))
	return s, err
}

func (s *Skeleton) buses() int { return s.start[len(s.equivalents)] }

// Describes reports whether s is still the skeleton of the equivalents. It may be nil.
func (s *Skeleton) Describes(equivalents []*admm.Equivalent) bool {
	return s != nil && slices.EqualFunc(s.equivalents, equivalents, func(a, b *admm.Equivalent) bool {
		return a == b || slices.Equal(a.Buses, b.Buses) && slices.Equal(a.Links, b.Links) && slices.Equal(a.Ties, b.Ties)
	})
}

// columns holds, for some buses, every bus's angle for 1 MW put in there.
type columns [][]float64

func (s *Skeleton) column(bus int) []float64 {
	x := make([]float64, s.buses())
	x[bus] = 1
	s.factor.Solve(x, nil)
	return x
}

// through is the flow that terms carry when 1 MW is sent between k's ends, local coupling aside.
func (x columns) through(terms []admm.Term, k *branch) (mw float64) {
	for _, t := range terms {
		mw += t.MWPerRad * flowOf(k.terms, x[t.Bus])
	}
	return mw / k.mwPerRad
}

func flowOf(terms []admm.Term, angles []float64) (mw float64) {
	for _, t := range terms {
		mw += t.MWPerRad * angles[t.Bus]
	}
	return mw
}

// bridgeShare is the coordinator's test for a bridge. Agents use the graph, and have the last word.
const bridgeShare = 1e-8

func (k *branch) measure(x columns) {
	k.gain, k.size = 0, 0
	if round := 1 - k.self - x.through(k.terms, k); math.Abs(round) > bridgeShare {
		k.gain = 1 / round
	}
	for _, t := range k.terms {
		k.size += math.Abs(t.MWPerRad/k.mwPerRad) / 2
	}
}

// strength is how many MW the loss of k moves between its region's ports.
func (k *branch) strength() float64 { return math.Abs(k.gain*k.flowMW) * k.size }

// reach returns, for each region, the most that l can carry of 1 MW moved between that region's
// ports. So the loss of k changes l's flow by at most reach[k's region] times k's strength.
func (s *Skeleton) reach(x columns, l *branch, scratch []float64) []float32 {
	if l.gain == 0 || len(l.terms) == 0 {
		return nil
	}
	clear(scratch)
	for _, t := range l.terms {
		dense.AddScaled(scratch, t.MWPerRad, x[t.Bus])
	}
	reach := make([]float32, len(s.ports))
	for i, ports := range s.ports {
		low, high := scratch[ports[0]], scratch[ports[0]]
		for _, bus := range ports[1:] {
			v := scratch[bus]
			if v < low {
				low = v
			}
			if v > high {
				high = v
			}
		}
		reach[i] = float32((high - low) * (1 + 1e-6))
	}
	return reach
}

func shifted(terms []admm.Term, start int) []admm.Term {
	terms = slices.Clone(terms)
	for i := range terms {
		terms[i].Bus += start
	}
	return terms
}

// slackMW is how far a pair gives way, in an interval whose limits all give way by leastMW.
func slackMW(line, outage int, factor, leastMW float64) float64 {
	s := admm.Sum{Kind: admm.PairSum, Group: line, Parts: []admm.Part{{Branch: line, Weight: 1}, {Branch: outage, Weight: factor}}}
	return s.SlackMW(leastMW)
}

// worst collects a line's worst outages. Twin circuits, and lines in series, are equally bad but for
// their slacks, and the tightest stands for them.
type worst struct {
	line, most       int
	twins            bool // see Tuning
	leastMW, floorMW float64
	list             []candidate // descending by needMW
}

type candidate struct {
	outage *branch
	flowMW float64
	needMW float64 // the rating at which the pair would just hold
	faint  bool    // the outage does not move the line
}

const (
	twinMW = 2e-5 // more than any two slacks differ by
	sameMW = 1e-9 // rounding
)

func (w *worst) note(k *branch, factor, flowMW float64) {
	if math.Abs(flowMW) <= w.floorMW {
		return
	}
	c := candidate{k, flowMW, math.Abs(flowMW) - slackMW(w.line, k.id, factor, w.leastMW), math.Abs(factor) <= admm.FaintWeight}
	// Faint outages share one slack, so the worst of them stands for all, or else the lowest number.
	if i := slices.IndexFunc(w.list, func(d candidate) bool { return d.faint }); c.faint && i >= 0 {
		if gain := c.needMW - w.list[i].needMW; gain < -sameMW || gain <= sameMW && k.id > w.list[i].outage.id {
			return
		}
		w.list = slices.Delete(w.list, i, i+1)
	}
	at, _ := slices.BinarySearchFunc(w.list, c, func(a, b candidate) int { return cmp.Compare(b.needMW, a.needMW) })
	w.list = slices.Insert(w.list, at, c)
	kept, lastMW := w.list[:0], math.Inf(1)
	for _, c := range w.list {
		if len(kept) < w.most && (w.twins || math.Abs(c.flowMW-lastMW) >= twinMW) {
			kept, lastMW = append(kept, c), c.flowMW
		}
	}
	if w.list = kept; len(kept) == w.most {
		w.floorMW = max(w.floorMW, math.Abs(lastMW)-twinMW)
	}
}
