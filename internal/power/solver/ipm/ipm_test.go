package ipm

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/sparse"
)

func solve(t *testing.T, p *Problem) {
	t.Helper()
	for p.Iterations() < 100 {
		done, err := p.Step()
		if err != nil {
			t.Fatal(err)
		}
		if done {
			return
		}
	}
	t.Fatalf("the gap is still %g", p.Gap())
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if !(math.Abs(got-want) < 1e-10) {
		t.Errorf("%s is %.15g, want %.15g", what, got, want)
	}
}

// triangle has equal lines, offers at $10 and $30 at buses 0 and 1, and 300 MW of load at bus 2.
// Its last edge, from bus 0 to bus 2, carries 100 MW and a third of the cheap output.
func triangle() (p *Problem, last Flow, cheap Response) {
	edges := []sparse.Edge{{From: 0, To: 1, Weight: 1000}, {From: 1, To: 2, Weight: 1000}, {From: 0, To: 2, Weight: 1000}}
	p = New(edges, []float64{0, 0, -300})
	p.AddOffer(1, 0, 500, 30, 0)
	return p, edges[2:], p.AddOffer(0, 0, 500, 10, 0)
}

// Unique prices depend on this.
func TestOfTwoLimitsAMilliwattApartOnlyTheTighterHasAPrice(t *testing.T) {
	p, last, cheap := triangle()
	looser := p.AddLimit(last, exactly(150+1e-9), 1000)
	lower, tighter := p.AddRating(last, -150, 150, 1000)
	solve(t, p)
	near(t, "the cheap output", p.Value(cheap), 150)
	near(t, "the load's price", p.Price(2).Coarse, 50)
	near(t, "the shadow price", p.Value(tighter), 60)
	if p.Value(looser) != 0 || p.Value(lower) != 0 {
		t.Errorf("limits that do not bind are priced at %g and %g", p.Value(looser), p.Value(lower))
	}
}

func TestALimitThatIsAddedAtTheOptimumGivesWayAtItsCap(t *testing.T) {
	p, last, cheap := triangle()
	solve(t, p)
	overload := p.AddOverload(45)
	tighter, looser := p.AddSharedLimit(last, exactly(150), overload), p.AddSharedLimit(last, exactly(160), overload)
	p.Rewind(1)
	solve(t, p)
	near(t, "the cheap output", p.Value(cheap), 300)
	near(t, "the overload", p.OverloadMW(overload), 50)
	near(t, "the tighter limit's price", p.Value(tighter), 45)
	near(t, "the looser limit's price", p.Value(looser), 0)
}

// The angles at the breakers' ends differ only in their seventeenth digit.
func TestALoopOfClosedBreakersSharesItsFlowAndCanBind(t *testing.T) {
	edges := []sparse.Edge{{From: 0, To: 1, Weight: 10}, {From: 1, To: 2, Weight: 1e18}, {From: 2, To: 3, Weight: 1e18}, {From: 1, To: 3, Weight: 1e18}}
	p := New(edges, []float64{0, 0, 0, -300})
	p.AddOffer(0, 0, 500, 10, 0)
	dear := p.AddOffer(3, 0, 500, 30, 0)
	_, upper := p.AddRating(edges[3:], -100, 100, 1000)
	solve(t, p)
	near(t, "the dear output", p.Value(dear), 150)
	near(t, "the longer way's flow", p.EdgeMW(1).Coarse, 50)
	near(t, "the shadow price", p.Value(upper), 30)
}

func TestEveryProcessorGetsTheSameBits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	blocks := make([]block, 41)
	for i := range blocks {
		for k := range 4 {
			blocks[i].set(k/2, k%2, reciprocal(exactly(random.NormFloat64()*math.Exp(10*random.NormFloat64()))))
		}
	}
	at, rows := make([]int32, 20), make([]int32, 20)
	for i := range at {
		at[i], rows[i] = random.Int32N(20), random.Int32N(20)
	}
	fast, plain := slices.Clone(blocks[:20]), slices.Clone(blocks[:20])
	addProducts(fast, at, rows, blocks[20:40], &blocks[40])
	addProductsPlainly(plain, at, rows, blocks[20:40], &blocks[40])
	right := &pair{blocks[40].at(0, 0), blocks[40].at(1, 1)}
	addScattered(fast, rows, blocks[20:40], right)
	addScatteredPlainly(plain, rows, blocks[20:40], right)
	addGathered(&fast[0], rows, blocks[20:40], blocks)
	addGatheredPlainly(&plain[0], rows, blocks[20:40], blocks)
	if !slices.Equal(fast, plain) {
		t.Error("a vector loop differs from the plain one")
	}
}

// A limit that is added starts the count of what is unmet again, but a rewind may come without one.
func TestAnEarlierPointIsNotTakenToMeetTheEquations(t *testing.T) {
	p, _, cheap := triangle()
	solve(t, p)
	p.Rewind(math.Inf(1))
	if p.unmet < leastUnmet {
		t.Errorf("the first point is taken to lack only %g of what it did", p.unmet)
	}
	solve(t, p)
	near(t, "the cheap output", p.Value(cheap), 300)
}

// Every pair on an absent region's lines is a flow between its boundary buses, and has an overload of its own.
func TestOverloadsBetweenTheSameBusesAddToTheWorkOnlyInProportion(t *testing.T) {
	work := func(overloads int) int64 {
		p, last, _ := triangle()
		for i := range overloads {
			p.AddSharedLimit(last, exactly(float64(100+i)), p.AddOverload(1))
		}
		if _, err := p.Step(); err != nil {
			t.Fatal(err)
		}
		return p.TakeWork()
	}
	if few, many := work(hubNeighbours+1), work(2*(hubNeighbours+1)); many > 3*few {
		t.Errorf("twice as many take %d for %d", many, few)
	}
}

// mesh is a square of buses with loads, offers and ratings, whose factor has many limbs and several panels.
func mesh() (p *Problem, offers []Response, loadMW float64) {
	const side = 45
	random, injectionsMW := rand.New(rand.NewPCG(2, 0)), make([]float64, side*side)
	var edges []sparse.Edge
	for bus := range injectionsMW {
		injectionsMW[bus] = -10 * random.Float64()
		loadMW -= injectionsMW[bus]
		if bus%side > 0 {
			edges = append(edges, sparse.Edge{From: bus - 1, To: bus, Weight: 100 + 900*random.Float64()})
		}
		if bus >= side {
			edges = append(edges, sparse.Edge{From: bus - side, To: bus, Weight: 100 + 900*random.Float64()})
		}
	}
	p = New(edges, injectionsMW)
	for bus := 0; bus < side*side; bus += 7 {
		offers = append(offers, p.AddOffer(bus, 0, 100, 50*random.Float64(), 0.1))
	}
	for k := range edges {
		p.AddRating(edges[k:k+1], -30, 30, 1000)
	}
	return p, offers, loadMW
}

func TestTheNumberOfCoresChangesNoBit(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	var outputsMW [2][]float64
	for k, cores := range []int{1, 5} {
		runtime.GOMAXPROCS(cores)
		p, offers, loadMW := mesh()
		solve(t, p)
		if trunk := len(p.nodes) - int(p.factor.trunk); len(p.factor.limbs) < 8 || trunk <= 2*panelColumns {
			t.Fatalf("%d limbs and a trunk of %d show nothing", len(p.factor.limbs), trunk)
		}
		for _, at := range offers {
			outputsMW[k], loadMW = append(outputsMW[k], p.Value(at)), loadMW-p.Value(at)
		}
		near(t, "the unserved load, in GW,", loadMW/1000, 0)
	}
	if !slices.Equal(outputsMW[0], outputsMW[1]) {
		t.Error("the outputs differ")
	}
}
