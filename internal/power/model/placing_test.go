package model

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// lattice is a square mesh with weak and strong lines, a breaker, a capacitor and a spur. One side is its boundary.
func lattice(t testing.TB, side int) *Mesh {
	random, keep := rand.New(rand.NewPCG(1, 2)), make([]bool, side*side+1)
	edges := []sparse.Edge{{From: side + 1, To: side * side, Weight: 300}, {From: 2*side + 1, To: 3*side + 2, Weight: 1e10}, {From: side, To: 2*side + 2, Weight: -3}}
	for node := range side * side {
		keep[node] = node < side
		if node%side > 0 && random.IntN(2) == 0 {
			edges = append(edges, sparse.Edge{From: node - 1, To: node, Weight: math.Pow(10, 2+4*random.Float64())})
		}
		if node >= side {
			edges = append(edges, sparse.Edge{From: node, To: node - side, Weight: math.Pow(10, 2+4*random.Float64())})
		}
	}
	m, err := NewMesh(edges, keep, sparse.MaxWork)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// placed has the first so many of some offers and lines.
func placed(t testing.TB, m *Mesh, offers, lines int) *Report {
	random := rand.New(rand.NewPCG(3, 4))
	p := &Placing{m, random.Perm(m.Nodes)[:offers], random.Perm(len(m.Edges))[:lines]}
	r := &Report{BaseMW: make([]float64, len(m.Factor().Kept)+lines), Bids: &Bids{Placing: p, Offers: slices.Repeat([]Bid{{HighMW: 1, Rise: 1}}, offers)}}
	for _, l := range p.Lines {
		r.Monitored = append(r.Monitored, Limit{Branch: l + 1, LowMW: -1, HighMW: 1})
	}
	if err := r.place(0); err != nil {
		t.Fatal(err)
	}
	return r
}

func received(t *testing.T, r *Report) *Report {
	got := new(Report)
	if err := wire.Decode(wire.Encode(r), got); err != nil {
		t.Fatal(err)
	}
	return got
}

// The lines grow, shrink and fork, as they do when reports are lost. What was returned before must never change.
func TestShiftFactorsHaveTheBitsOfWholeSolvesWhateverWasAskedBefore(t *testing.T) {
	m, random := lattice(t, 12), rand.New(rand.NewPCG(5, 6))
	var checks []func()
	order := random.Perm(len(m.Edges))
	for ask := range 30 {
		if ask%7 == 6 {
			slices.Reverse(order[10:])
		}
		buses, lines := append(random.Perm(m.Nodes)[:1+random.IntN(m.Nodes)], 5, 5), slices.Clone(order[:random.IntN(len(order)+1)])
		factors := m.ShiftFactors(buses, lines)
		checks = append(checks, func() {
			for i, l := range lines {
				e, x := m.Edges[l], sparse.NewVector(make([]float64, m.Nodes), true)
				x.Move(e.From, e.To, e.Weight, -1)
				x.Solve(m.Factor(), sparse.Vector{})
				for k, bus := range buses {
					if got := factors[k][len(m.Factor().Kept)+i]; got != x.Coarse[bus] {
						t.Fatalf("ask %d: bus %d has %v on line %d, and a whole solve gives %v", ask, bus, got, l, x.Coarse[bus])
					}
				}
			}
		})
	}
	for _, check := range checks {
		check()
	}
}

func TestAPlacedReportGrowsWithItsOffersPlusItsLinesAndArrivesToTheBit(t *testing.T) {
	m := lattice(t, 20)
	first, next := placed(t, m, 100, 150), placed(t, m, 400, 500)
	if size := len(wire.Encode(next)); size > 12*len(m.Edges)+30*(400+500) || !next.Placing().Pays(0) {
		t.Errorf("it takes %d bytes", size)
	}
	short := received(t, next.Abridged(first, 1))
	restored, err := short.Restored(received(t, first))
	if err != nil || short.Placing().Mesh != nil {
		t.Fatalf("it is not restored, or the mesh travels twice: %v", err)
	}
	for _, got := range []*Report{received(t, next), restored} {
		if !got.Extends(next) || !next.Extends(got) || !got.Extends(first) || !bytes.Equal(wire.Encode(got), wire.Encode(next)) || got.ValidateBids() != nil {
			t.Error("it arrives as something else")
		}
	}
}

func TestAReportThatMovesAnOfferOrChangesItsMeshExtendsNoEarlierOne(t *testing.T) {
	for name, spoil := range map[string]func(p *Placing){
		"another bus":  func(p *Placing) { p.Buses[0] = p.Buses[1] },
		"another mesh": func(p *Placing) { p.Mesh.Edges[0].From++ }, // which moves the spur, and changes no line's terms
	} {
		earlier := placed(t, lattice(t, 12), 20, 20)
		earlier.Placing().Buses[0] = earlier.Placing().Mesh.Nodes - 1
		r := received(t, earlier)
		spoil(r.Placing())
		if received(t, r).Extends(received(t, earlier)) {
			t.Errorf("it passes with %s", name)
		}
	}
}

func TestAnOfferThatInjectsNothingArrivesWithNoShiftFactors(t *testing.T) {
	r := placed(t, lattice(t, 12), 20, 20)
	r.Placing().Buses[1] = r.Placing().Mesh.Nowhere()
	if offers := received(t, r).Bids.Offers; len(offers[1].ShiftFactors) > 0 || len(offers[2].ShiftFactors) != len(r.BaseMW) {
		t.Errorf("it has %d, and the next offer %d", len(offers[1].ShiftFactors), len(offers[2].ShiftFactors))
	}
}

func TestAFalsePlacingIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(r *Report, p *Placing){
		"no mesh":                 func(_ *Report, p *Placing) { p.Mesh = nil },
		"a bus beyond it":         func(_ *Report, p *Placing) { p.Buses[0] = p.Mesh.Nowhere() + 1 },
		"a line beyond it":        func(_ *Report, p *Placing) { p.Lines[0] = len(p.Mesh.Edges) },
		"a bus too many":          func(_ *Report, p *Placing) { p.Buses = append(p.Buses, 0) },
		"a line too few":          func(_ *Report, p *Placing) { p.Lines = p.Lines[1:] },
		"another boundary":        func(r *Report, _ *Placing) { r.BaseMW = r.BaseMW[1:] },
		"a missing twin":          func(r *Report, _ *Placing) { r.Bids.Offers[0].Twin = 1 },
		"an edge to nowhere":      func(_ *Report, p *Placing) { p.Mesh.Edges[0].To = p.Mesh.Nodes },
		"a loop on one node":      func(_ *Report, p *Placing) { p.Mesh.Edges[1].To = p.Mesh.Edges[1].From },
		"no weight":               func(_ *Report, p *Placing) { p.Mesh.Edges[1].Weight = 0 },
		"a boundary beyond it":    func(_ *Report, p *Placing) { p.Mesh.Keep = append(p.Mesh.Keep[1:], p.Mesh.Nodes) },
		"a second encoding":       func(_ *Report, p *Placing) { slices.Reverse(p.Mesh.Keep) },
		"nodes that cost no byte": func(_ *Report, p *Placing) { p.Mesh.Nodes = math.MaxInt / 100 },
		"a tangle": func(_ *Report, p *Placing) {
			for node := range 3 * p.Mesh.Nodes {
				if from, to := node/3, node*node*node/7%p.Mesh.Nodes; from != to {
					p.Mesh.Edges = append(p.Mesh.Edges, sparse.Edge{From: from, To: to, Weight: 1})
				}
			}
		},
	} {
		r := placed(t, lattice(t, 12), 20, 20)
		spoil(r, r.Placing())
		if wire.Decode(wire.Encode(r), new(Report)) == nil {
			t.Errorf("it decodes with %s", name)
		}
	}
}

func TestAnAbridgedPlacingMustFitTheEarlierOne(t *testing.T) {
	m := lattice(t, 12)
	for name, spoil := range map[string]func(short, earlier *Report){
		"no earlier mesh": func(_, earlier *Report) { earlier.Bids.Placing = nil },
		"a second mesh":   func(short, _ *Report) { short.Placing().Mesh = m },
		"tails":           func(short, _ *Report) { short.Abridgement().Tails = []float64{1} },
		"a bus beyond it": func(short, _ *Report) { short.Placing().Buses[0] = m.Nowhere() + 1 },
	} {
		earlier := placed(t, m, 10, 10)
		short := received(t, placed(t, m, 20, 20).Abridged(earlier, 1))
		spoil(short, earlier)
		if _, err := short.Restored(earlier); err == nil {
			t.Errorf("it is restored with %s", name)
		}
	}
}

func TestAnAbridgedReportCannotDropItsMesh(t *testing.T) {
	earlier := placed(t, lattice(t, 40), 1500, 2000)
	short := earlier.Abridged(earlier, 1)
	short.Bids.Placing, short.BaseMW = nil, nil
	if whole, err := received(t, short).Restored(earlier); err == nil {
		t.Errorf("%d bytes are restored as %d, after a report of %d", len(wire.Encode(short)), len(wire.Encode(whole)), len(wire.Encode(earlier)))
	}
}

func TestAPlacingIsChargedTheMemoryThatItStandsFor(t *testing.T) {
	r := placed(t, lattice(t, 20), 400, 500)
	cost, data := wire.Measure(r), wire.Encode(r)
	if cost.Memory < 8*400*500 || wire.DecodeWithin(data, new(Report), cost.Memory) != nil {
		t.Errorf("it is measured at %d bytes of memory", cost.Memory)
	}
	if err := wire.DecodeWithin(data, new(Report), cost.Memory-1); !errors.Is(err, wire.ErrNoRoom) {
		t.Errorf("with too little room: %v", err)
	}
}

// Each line of a chain has a long path to the boundary, though the report has hardly any shift factors.
func TestAChainIsChargedThePathsOfItsLines(t *testing.T) {
	const lines = 1000
	edges, keep := make([]sparse.Edge, lines), append(make([]bool, lines), true)
	for l := range edges {
		edges[l] = sparse.Edge{From: l, To: l + 1, Weight: 1}
	}
	m, err := NewMesh(edges, keep, sparse.MaxWork)
	if err != nil {
		t.Fatal(err)
	}
	if cost := wire.Measure(placed(t, m, 1, lines)); cost.Memory < 12*lines*lines/2 {
		t.Errorf("it is measured at %d bytes of memory", cost.Memory)
	}
}

func TestOnlyAReportWithAMeshMayMonitorThousandsOfLines(t *testing.T) {
	m := lattice(t, 40)
	r, e := placed(t, m, 3, MaxMonitored+1), &Equivalent{Buses: m.Keep}
	for bus := range len(e.Buses) - 1 {
		e.Links = append(e.Links, sparse.Edge{From: bus, To: bus + 1, Weight: 1e9})
	}
	r.SlopeScale, r.Movable = 1, 3
	if err := received(t, r).ValidateShape(e); err != nil {
		t.Error(err)
	}
	if r.Bids.Placing = nil; r.ValidateShape(e) == nil {
		t.Error("it is valid without its mesh")
	}
}

func TestAMeshWithTooManyEntriesOrSharesOrUpdatesIsNotSlight(t *testing.T) {
	entries, shares, tangle := lattice(t, 12), lattice(t, 12), &Mesh{Nodes: 700, Keep: []int{0}}
	entries.Edges = entries.Edges[:entries.Factor().Size()/meshEntriesPerEdge-1]
	shares.Nodes = MaxShiftFactors
	random := rand.New(rand.NewPCG(7, 8))
	for node := range 8 * (tangle.Nodes - 1) {
		tangle.Edges = append(tangle.Edges, sparse.Edge{From: node/8 + 1, To: (node/8 + 2 + random.IntN(tangle.Nodes-1)) % tangle.Nodes, Weight: 1})
	}
	if entries.slight() || shares.slight() || tangle.factorise() {
		t.Error("one passes")
	}
}

// Without its mesh, such a region's report has no room for the offers that it needs, and its interval ends in a central solve.
func TestTheMeshOfAVeryLargeRegionTravels(t *testing.T) {
	m := lattice(t, 140)
	perEdge := m.Factor().Work() / int64(len(m.Edges))
	if perEdge <= 200 || !m.Travels(0) || !(&Mesh{Nodes: m.Nodes, Edges: m.Edges, Keep: m.Keep}).factorise() {
		t.Errorf("it takes %d updates and %d entries for each edge, and travels: %t", perEdge, m.Factor().Size()/len(m.Edges), m.Travels(0))
	}
}

func TestAnAbridgedReportIsNotWorkedOutBeyondItsMemory(t *testing.T) {
	m := lattice(t, 20)
	earlier, later := placed(t, m, 400, 0), placed(t, m, 400, 500)
	short, memory := *later, wire.Measure(later).Memory
	short.Bids = &Bids{Abridged: &Abridgement{Since: 1}, Placing: later.Placing().after(earlier.Placing())}
	if _, err := short.RestoredWithin(earlier, memory); err != nil {
		t.Errorf("with the room that it takes whole: %v", err)
	}
	if _, err := short.RestoredWithin(earlier, memory/2); !errors.Is(err, wire.ErrNoRoom) {
		t.Errorf("with half of that: %v", err)
	}
}

func TestAPlacingOfTooManyLinesOrOffersIsNotWorkedOut(t *testing.T) {
	m := lattice(t, 12)
	for _, c := range []struct{ offers, lines int }{{1, len(m.Edges) + 1}, {maxPlacedFactors / len(m.Edges), len(m.Edges)}} {
		r := &Report{BaseMW: make([]float64, len(m.Keep)+c.lines), Monitored: make([]Limit, c.lines)}
		r.Bids = &Bids{Offers: make([]Bid, c.offers), Placing: &Placing{m, make([]int, c.offers), make([]int, c.lines)}}
		if err := r.checkPlacing(); err == nil || !strings.Contains(err.Error(), "too many") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// Goroutines share a report, and several may measure or send it.
func TestEncodingAPlacedReportWritesNothingToIt(t *testing.T) {
	r := placed(t, lattice(t, 12), 20, 20)
	r.Bids.Offers[0].ShiftFactors = nil
	wire.Encode(r)
	if r.Bids.Offers[0].ShiftFactors != nil {
		t.Error("it has been placed again")
	}
}
