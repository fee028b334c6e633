package coordinator

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// fedByTwoLinks has links from region 1 feed two islands, in which regions 4 and 5 import 60 MW each.
func fedByTwoLinks(genMW float64, costs [2]grid.CaseLink) []*grid.Region {
	data := sketch{regions: []int{1, 2, 3, 4, 5}, loadsMW: []float64{0, 0, 0, 60, 60}, gens: []grid.Gen{{Bus: 1, C1: 10}},
		branches: []grid.CaseBranch{sketchedLine(2, 4, 0.1, 0), sketchedLine(3, 5, 0.1, 0)}}.split()
	data[0].Gens[0].MaxMW = genMW
	for i, l := range costs {
		l.ID, l.From, l.To, l.InService, l.MaxMW = 1+i, 1, 2+i, true, 100
		data[0].Links, data[1+i].Links = append(data[0].Links, l.Between(1, 2+i)), append(data[1+i].Links, l.Between(1, 2+i))
	}
	return data
}

// curtailedToHalf holds both importers, and leaves only 60 MW for them.
func curtailedToHalf(t *testing.T, p *testPool, costs [2]grid.CaseLink) (iv *interval) {
	for _, genMW := range []float64{200, 60} {
		data := fedByTwoLinks(genMW, costs)
		iv, p.absent = p.solve(t, data), map[int]bool{4: true, 5: true}
	}
	return iv
}

func TestACurtailmentIsSplitAmongLinkedIslandsAtTheLeastCost(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		costs  [2]grid.CaseLink
		wantMW float64 // behind the first link
	}{
		{[2]grid.CaseLink{{C1: 1}, {}}, 60},
		{[2]grid.CaseLink{{}, {C1: 1}}, 0},
		{[2]grid.CaseLink{{C1: 3}, {C1: 3}}, 30},
		{[2]grid.CaseLink{{C2: 1}, {C2: 2}}, 20},
		{[2]grid.CaseLink{{Curve: grid.Curve{{MW: 15, Price: 1}, {MW: 15, Price: 5}}}, {C1: 2}}, 45},
	} {
		eachWay(t, func(t *testing.T, p *testPool) {
			iv := curtailedToHalf(t, p, c.costs)
			wantNear(t, "the first curtailment", curtailedMW(iv, 4), c.wantMW, 1e-3)
			wantNear(t, "the second curtailment", curtailedMW(iv, 5), 60-c.wantMW, 1e-3)
		})
	}
}

// Replicas that all lie serve the first island, as is right only if its link earns a toll.
func TestNoEndOfALinkTakesAnotherSplitOfACurtailment(t *testing.T) {
	for toll, want := range map[float64]string{1: "split it better", 0: "split it better", -1: ""} {
		iv := curtailedToHalf(t, newTestPool(), [2]grid.CaseLink{{C1: -1}, {}})
		wantNear(t, "the first curtailment", curtailedMW(iv, 4), 0, 1e-3)
		first := iv.boundaries[1].HVDC[0].ID
		for _, b := range iv.boundaries {
			if len(b.HVDC) > 0 && b.HVDC[0].ID == first {
				b.HVDC[0].C1, b.Ratings.HVDC[0].C1 = toll, toll
			}
		}
		wantAbout(t, want, check.HVDC(iv.boundaries[1], iv.boundaries, iv.leader.Penalties, 1))
	}
}

func TestALinksHelpIsHeldToItsLimitsAndItsWorth(t *testing.T) {
	slight := model.ShareFor(1e-4, 0, 0)
	for i, c := range []struct {
		want          string
		shares        []float64
		helpMW, price float64
	}{
		{"beyond its limits", []float64{0.5, 0.5}, -1, 0},
		{"beyond its limits", []float64{0.5, 0.5}, 101, 0},
		{"", []float64{0.5, 0}, 100 - 1e-10, 0},
		{"", []float64{slight, 0}, 50, 0},
		{"", []float64{0, -slight}, 50, 0},
		{"what the prices at its ends ask", []float64{0.5, 0.5}, 50, 1},
	} {
		l := grid.CaseLink{ID: 1, From: 1, To: 2, InService: true, MaxMW: 100}.Between(1, 1)
		b := &model.Boundary{Region: 1, Buses: []int{1, 2}, Prices: []float64{0, c.price}, Curtail: c.shares,
			Ratings: model.Ratings{HVDC: []grid.Link{l}}, HVDC: model.HVDC{{Link: l, HelpMW: c.helpMW, TakenMW: []float64{0}}}}
		wantVerdict(t, i, check.HVDC(b, nil, grid.Penalties{}, 1), c.want)
	}
}

// linkedAtRandom has some islands, each of a region with a unit and of one with a load. Links of every kind join them.
// In the second interval the units have less to give, or to take.
func linkedAtRandom(seed uint64, interval int) (data []*grid.Region, absent map[int]bool) {
	random := rand.New(rand.NewPCG(seed, 15))
	pick := func(of ...float64) float64 { return of[random.IntN(len(of))] }
	islands, s, absent := 2+random.IntN(6), sketch{}, map[int]bool{}
	for bus := 1; bus < 2*islands; bus += 2 {
		s.regions, s.loadsMW = append(s.regions, bus, bus+1), append(s.loadsMW, 0, pick(0, 1e-3, 20, 60, 60, 137.3, 9000, -40, -75))
		s.gens, s.branches = append(s.gens, grid.Gen{Bus: bus, C1: 10}), append(s.branches, sketchedLine(bus, bus+1, 0.1, 0))
		absent[bus+1] = true
	}
	data = s.split()
	for i := range islands {
		g, lowMW, highMW := &data[2*i].Gens[0], pick(0, 0, -10), pick(0, 0, 20, 50, 200)
		if g.MinMW, g.MaxMW = -100, 10000; interval > 0 {
			g.MinMW, g.MaxMW = lowMW, highMW
		}
	}
	for id := range islands + random.IntN(islands) {
		from := random.IntN(islands)
		to := (from + 1 + random.IntN(islands-1)) % islands
		l := grid.CaseLink{ID: 1 + id, From: 1 + 2*from, To: 1 + 2*to, InService: true, MaxMW: pick(20, 100, 100, 5000),
			Loss1: pick(0, 0, 0, 0, 0.02, 0.02, 0.3, 1e-5, 0.9999), C1: pick(0, 0, 1, 1, 7.3, -2, 20000), C2: pick(0, 0, 0, 0.01, 3)}
		if l.Loss1 == 0 {
			l.MinMW = pick(0, -l.MaxMW)
		}
		if random.IntN(5) == 0 {
			l.C1, l.C2, l.Curve = 0, 0, grid.Curve{{MW: -5.1, Price: -1}, {MW: 10.3, Price: 1}, {MW: 10.3, Price: 2}, {MW: 30.7, Price: 9}}
		}
		link := l.Between(l.From, l.To)
		data[2*from].Links, data[2*to].Links = append(data[2*from].Links, link), append(data[2*to].Links, link)
	}
	return data, absent
}

func solveLinkedAtRandom(t *testing.T, seed uint64) {
	p := newTestPool()
	p.unjudged = true
	for interval := range 2 {
		data, absent := linkedAtRandom(seed, interval)
		p.solve(t, data)
		p.absent = absent
	}
}

// magnifyingSeed has a link that loses 99.99%, which makes one island's relaxation 47 kW in the others.
const magnifyingSeed = 169

func TestEveryRegionSealsTheSplitOfARandomCurtailment(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for seed := range longtest.Choose[uint64](40, 3000) {
		if seed != magnifyingSeed {
			t.Run(fmt.Sprint(seed), func(t *testing.T) { solveLinkedAtRandom(t, seed) })
		}
	}
}

func TestNoRegionIsLeftOutBecauseItsHelpIsNearlyAllLost(t *testing.T) {
	if openbug.Expect(t, `honest region 5 would be left out`) {
		return
	}
	solveLinkedAtRandom(t, magnifyingSeed)
}
