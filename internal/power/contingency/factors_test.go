package contingency_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/sparse"
)

// nastyGrid is a mesh of two regions, with spurs, twins, and loops that hang by one bus. By its seed it also has
// capacitors, closed breakers, and lines that are very weak or very strong. Its buses are numbered from 1.
func nastyGrid(seed uint64, buses int) (c grid.Case, regions []*grid.Region) {
	random, regionOf := rand.New(rand.NewPCG(seed, 47)), map[int]int{}
	c.BaseMVA = 100
	join := func(from, to int) {
		reactance := 0.01 + 0.1*random.Float64()
		switch kind := random.IntN(40); {
		case kind == 0 && seed&1 != 0:
			reactance *= -0.3
		case kind == 1 && seed&2 != 0:
			reactance = 1e-12
		case kind < 8 && seed&4 != 0:
			reactance *= math.Pow(10, float64(random.IntN(7)-4))
		}
		c.Branches = append(c.Branches, grid.CaseBranch{ID: len(c.Branches) + 1, From: from, To: to, InService: true, ReactancePU: reactance})
	}
	for id := 1; id <= buses; id++ {
		c.Buses, regionOf[id] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id}}), 1
		if id%40 < 2 {
			regionOf[id] = 2
		}
		for n := []int{1, 1, 1, 2, 2}[random.IntN(5)]; n > 0 && id > 1; n-- {
			join(max(1, id-1-random.IntN(1+random.IntN(25))), id)
		}
	}
	return c, c.Split(regionOf)
}

func surveyOf(t testing.TB, regions []*grid.Region) (*contingency.Survey, *interior.Network) {
	var networks []*interior.Network
	var equivalents []contingency.Equivalent
	for _, r := range regions {
		n, err := interior.New(r)
		if err != nil {
			t.Fatal(err)
		}
		networks, equivalents = append(networks, n), append(equivalents, n.Equivalent.ForScreening())
	}
	skeleton, err := contingency.NewSkeleton(equivalents)
	if err != nil {
		t.Fatal(err)
	}
	v, err := contingency.NewInside(equivalents[0], networks[0].Lines, grid.Contingencies{All: true}, networks[0]).Survey(skeleton)
	if err != nil {
		t.Fatal(err)
	}
	return v, networks[0]
}

func nastySeeds() uint64 { return longtest.Choose[uint64](16, 160) }

// randomFlows have a share of lines that are full, or over, before any outage. Their sizes span four decades.
func randomFlows(random *rand.Rand, lines int, fullShare float64) contingency.Flows {
	f := contingency.Flows{Elsewhere: random.IntN(2) == 0}
	f.OverMW = func(int) float64 { return 0 }
	f.RelaxationMW = func(line, outage int, factor float64) float64 {
		if math.Abs(factor) <= contingency.FaintFactor {
			outage = 0
		}
		_, part := math.Modf(float64(line)*math.Phi + float64(outage)*math.Sqrt2)
		return 1e-5 * (1 + part)
	}
	for range lines {
		mw := random.NormFloat64() * math.Pow(10, 4*random.Float64()-1)
		rateMW := []float64{0, 500, 2*math.Abs(mw) + 100, 3*math.Abs(mw) + 30}[random.IntN(4)]
		if random.Float64() < fullShare {
			rateMW = math.Abs(mw) * (0.9 + 0.3*random.Float64())
		}
		f.MW, f.RatesMW = append(f.MW, mw), append(f.RatesMW, rateMW)
	}
	return f
}

func TestAScreeningFindsJustWhatBruteForceDoes(t *testing.T) {
	for seed := range nastySeeds() {
		_, regions := nastyGrid(seed, 400)
		v, n := surveyOf(t, regions)
		all, random := v.EveryFactor(), rand.New(rand.NewPCG(seed, 1))
		for pass, fullShare := range []float64{0, 0.02, 1, 0.1} {
			f := randomFlows(random, len(n.Lines), fullShare)
			if pass == 3 {
				v.Forget()
				f.Ahead, f.Held = map[int]bool{1: true}, map[int]int{n.Lines[9].ID: 50}
			}
			if found, want := v.Screen(f), v.ScreenEveryPair(all, f); !slices.Equal(found, want) || len(want) == 0 {
				t.Errorf("seed %d, pass %d: it finds %v, and brute force %v", seed, pass, without(found, want), without(want, found))
			}
			if kept, blocks := v.Kept(); pass == 0 && 2*kept > blocks {
				t.Errorf("seed %d: it keeps %d of %d blocks", seed, kept, blocks)
			}
		}
	}
}

func without(list, others []contingency.Finding) []contingency.Finding {
	return slices.DeleteFunc(slices.Clone(list), func(x contingency.Finding) bool { return slices.Contains(others, x) })
}

// An outage's LODFs are the flows when 1 MW is sent between its ends, in the whole grid without it.
func TestASurveysFactorsAreThoseOfTheGridWithoutEachLine(t *testing.T) {
	for seed := range nastySeeds() {
		c, regions := nastyGrid(seed, 130)
		v, n := surveyOf(t, regions)
		var edges []sparse.Edge
		for _, b := range c.Branches {
			edges = append(edges, sparse.Edge{From: b.From - 1, To: b.To - 1, Weight: c.BaseMVA / b.ReactancePU})
		}
		for k, factors := range v.EveryFactor() {
			id := n.Lines[k].ID
			lost, rest := edges[id-1], slices.Delete(slices.Clone(edges), id-1, id)
			if _, pieces := sparse.Pieces(rest, len(c.Buses)); (len(pieces) > 1) != (factors == nil) {
				t.Fatalf("seed %d: the loss of branch %d leaves %d pieces, and is screened: %t", seed, id, len(pieces), factors != nil)
			}
			if factors == nil {
				continue
			}
			want := slices.Insert(contingency.FlowsOf(rest, len(c.Buses), lost.From, lost.To), id-1, 0)
			for l, factor := range factors {
				if truth := want[n.Lines[l].ID-1]; !(math.Abs(factor-truth) <= 1e-8*max(1, math.Abs(truth))) {
					t.Fatalf("seed %d: branch %d takes %v of branch %d's flow, and not %v", seed, n.Lines[l].ID, truth, id, factor)
				}
			}
			if swing, whole := v.Swings(k); seed&1 != 0 && swing != 0 && !(math.Abs(swing-whole) <= 1e-6*whole) {
				t.Fatalf("seed %d: branch %d swings by %v, and not %v", seed, id, whole, swing)
			}
		}
	}
}
