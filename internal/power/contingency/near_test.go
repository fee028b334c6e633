package contingency

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// A quilt is a square of regions. All their buses are on their borders, so each link is a line of its region's sheet.
type quilt struct {
	*rand.Rand
	regions []Equivalent
	ratesMW map[int]float64
}

const quiltSide, quiltBuses = 7, 6

func (q *quilt) weight() float64 { return 200 * math.Exp(2*q.Float64()) }

func newQuilt(seed uint64) *quilt {
	q, id := &quilt{Rand: rand.New(rand.NewPCG(seed, 1)), ratesMW: map[int]float64{}}, 100_000
	for i := range quiltSide * quiltSide {
		e := Equivalent{Region: 1 + i}
		for bus := range quiltBuses {
			e.Buses = append(e.Buses, 1+i*quiltBuses+bus)
			for from := max(bus-2, 0); from < bus; from++ {
				e.Links = append(e.Links, sparse.Edge{From: from, To: bus, Weight: q.weight()})
			}
		}
		q.regions = append(q.regions, e)
	}
	for i := range q.regions {
		for _, j := range []int{i + 1, i + 1, i + quiltSide} {
			if j >= len(q.regions) || j == i+1 && j%quiltSide == 0 {
				continue
			}
			id++
			b := grid.Branch{ID: id, From: q.regions[i].Buses[q.IntN(quiltBuses)], To: q.regions[j].Buses[q.IntN(quiltBuses)], InService: true, MWPerRad: q.weight()}
			if q.IntN(40) == 0 {
				b.MWPerRad *= -0.05
			}
			q.regions[i].Ties = append(q.regions[i].Ties, grid.Tie{Branch: b, Neighbour: 1 + j})
			q.regions[j].Ties = append(q.regions[j].Ties, grid.Tie{Branch: b, Neighbour: 1 + i})
		}
	}
	return q
}

// switchOne opens or closes a tie at one end, or changes a line by up to a hundredfold.
func (q *quilt) switchOne() {
	q.regions = slices.Clone(q.regions)
	e := &q.regions[q.IntN(len(q.regions))]
	e.Ties, e.Links = slices.Clone(e.Ties), slices.Clone(e.Links)
	if q.IntN(2) == 0 {
		tie := &e.Ties[q.IntN(len(e.Ties))]
		tie.InService = !tie.InService
	} else {
		e.Links[q.IntN(len(e.Links))].Weight = q.weight() * math.Pow(10, 3*q.Float64()-2)
	}
}

func (q *quilt) views() (views []View) {
	for i, e := range q.regions {
		v := View{TieRateMW: func(tie int) float64 { return q.ratesMW[tie] }}
		for k, l := range e.Links {
			id := 1 + 100*i + k
			v.Sheet = append(v.Sheet, Line{Branch: id, MWPerRad: l.Weight, Terms: []Term{{l.From, l.Weight}, {l.To, -l.Weight}}})
			v.RatesMW = append(v.RatesMW, q.ratesMW[id])
		}
		views = append(views, v)
	}
	return views
}

// screenEveryPair is Screen with no bound, from a whole solve for each branch.
func (f *Flow) screenEveryPair() (found []Finding) {
	var outages []ranked
	for j := range f.c.patches {
		outages = append(outages, f.outages(j)...)
	}
	for regionIndex, p := range f.c.patches {
		for i := range p.watches {
			w, rateMW := f.worstOf(p, i)
			line, flowMW := &p.branches[i], f.mw[regionIndex][i]
			if line.tie && line.radial() {
				w.note(f.c.lowest[0].id, 0, flowMW)
			}
			shares := f.c.skeleton.along(line)
			for _, k := range outages {
				if k.branch != line && !line.unmoved() && (line.tie || k.outside(regionIndex)) {
					factor := k.lodf(flowOf(k.terms, shares) * line.mwPerRad / k.mwPerRad)
					w.note(k.id, factor, flowMW+factor*k.flowMW)
				}
			}
			found = append(found, w.findings(rateMW)...)
		}
	}
	return found
}

// The flows wander, lines fill and empty, and the network is switched, so that the screener's lists are ever out of date.
func TestAReplicaFindsJustWhatBruteForceDoesWhateverCameBefore(t *testing.T) {
	give := Give{OverMW: func(int) float64 { return 0 }, RelaxationMW: func(int, int, float64) float64 { return 0 }}
	findings, stale := 0, 0
	for seed := range uint64(3) {
		q, c := newQuilt(seed), new(Screener)
		injectedMW := make([]float64, len(q.regions)*quiltBuses)
		for step := range 25 {
			for range step % 3 {
				q.switchOne()
			}
			if err := c.Use(q.regions, q.views(), grid.Contingencies{All: true}); err != nil {
				t.Fatal(err)
			}
			for bus := range injectedMW {
				if step == 0 || q.IntN(30) == 0 {
					injectedMW[bus] = 30 * q.NormFloat64()
				}
			}
			all := slices.Clone(injectedMW)
			c.skeleton.factor.Solve(all, nil)
			var angles []sparse.Vector
			var localMW [][]float64
			for i, e := range q.regions {
				angles, localMW = append(angles, sparse.Plain(all[i*quiltBuses:][:quiltBuses])), append(localMW, make([]float64, len(e.Links)))
			}
			f := c.Flow(angles, localMW, give)
			for regionIndex, p := range c.patches {
				for i, w := range p.watches {
					if id := p.branches[i].id; q.ratesMW[id] == 0 || q.IntN(20) == 0 {
						q.ratesMW[id] = math.Abs(f.mw[regionIndex][i])*1.25 + math.Pow(10, 2.5*q.Float64()-1)
					}
					if len(w.near) > 0 && w.near[0].stale != 0 {
						stale++
					}
				}
			}
			c.views = q.views()
			got, want := f.Screen(), f.screenEveryPair()
			// Of lines in series, either loss may stand for both.
			same := func(a, b Finding) bool { return a.Line == b.Line && within(1e-7, a.BreachMW-b.BreachMW) }
			if !slices.EqualFunc(got, want, same) {
				t.Fatalf("seed %d, step %d: the screener finds %d pairs, and brute force %d, or others", seed, step, len(got), len(want))
			}
			findings += len(want)
		}
	}
	if findings < 5000 || stale < 5000 {
		t.Errorf("the test has had only %d findings, and %d lists from an earlier network", findings, stale)
	}
}

// A replica audits with its own lists, and with shares from before a switching. An agent starts from nothing.
func TestAReplicasAuditAgreesWithTheAgentsAfterASwitching(t *testing.T) {
	give, all := Give{OverMW: func(int) float64 { return 0 }, RelaxationMW: func(int, int, float64) float64 { return 0 }}, grid.Contingencies{All: true}
	q, c, verdicts := newQuilt(7), new(Screener), map[bool]int{}
	injectedMW := make([]float64, len(q.regions)*quiltBuses)
	for bus := range injectedMW {
		injectedMW[bus] = 30 * q.NormFloat64()
	}
	for step := range 8 {
		q.switchOne()
		if err := c.Use(q.regions, q.views(), all); err != nil {
			t.Fatal(err)
		}
		solved := slices.Clone(injectedMW)
		c.skeleton.factor.Solve(solved, nil)
		anglesOf := func(region int) sparse.Vector { return sparse.Plain(solved[(region-1)*quiltBuses:][:quiltBuses]) }
		var angles []sparse.Vector
		var localMW [][]float64
		for _, e := range q.regions {
			angles, localMW = append(angles, anglesOf(e.Region)), append(localMW, make([]float64, len(e.Links)))
		}
		f := c.Flow(angles, localMW, give)
		for regionIndex, p := range c.patches {
			for i := 0; step == 0 && i < len(p.branches); i++ {
				q.ratesMW[p.branches[i].id] = math.Abs(f.mw[regionIndex][i]) + 40 + 100*q.Float64()
			}
		}
		c.views = q.views()
		briefs, err := f.Briefs(f.Grades(), make([][]Priced, len(q.regions)))
		if err != nil {
			t.Fatal(err)
		}
		for i, v := range c.views {
			v.LocalMW = localMW[i]
			passes := func(p *Patch) bool {
				none := func(int) sparse.Vector { return sparse.Plain(make([]float64, quiltBuses)) }
				a, err := p.Open(Standing{View: v, Angles: anglesOf, BackAngles: none, Give: give, Elsewhere: true}, briefs[i])
				if err != nil {
					t.Fatal(err)
				}
				return a.Check(1) == nil
			}
			ours, theirs := passes(c.Patch(i)), passes(c.skeleton.Patch(i, &v, all))
			if verdicts[ours]++; ours != theirs {
				t.Fatalf("step %d: region %d passes at the replica: %t, and at its agent: %t", step, 1+i, ours, theirs)
			}
		}
	}
	if verdicts[true] < 40 || verdicts[false] < 40 {
		t.Errorf("the verdicts are %v", verdicts)
	}
}

// An outage of the highest grade, such as a breaker's or a liar's, makes its region's cap infinite. A line that
// had no rating then, and that a switching does not move at all, must still be screened once it has one.
func TestAnInfiniteCapHidesNoLineAfterASwitching(t *testing.T) {
	q, c, all := newQuilt(1), new(Screener), grid.Contingencies{All: true}
	links := []sparse.Edge{{From: 0, To: 1, Weight: 100}, {From: 0, To: 2, Weight: 100}, {From: 1, To: 2, Weight: 100}}
	q.regions = append(q.regions, Equivalent{Region: 1000, Buses: []int{1000, 1001, 1002}, Links: links})
	if err := c.Use(q.regions, q.views(), all); err != nil {
		t.Fatal(err)
	}
	topsMW := slices.Repeat([]float32{float32(boundMW(math.MaxUint8))}, len(q.regions))
	c.cover(topsMW, func(*watched, int) float64 { return math.Inf(1) })
	q.regions = slices.Clone(q.regions)
	q.regions[len(q.regions)-1].Links = append(links[:2:2], sparse.Edge{From: 1, To: 2, Weight: 200})
	if err := c.Use(q.regions, q.views(), all); err != nil {
		t.Fatal(err)
	}
	c.cover(topsMW, func(*watched, int) float64 { return 1 })
	if near := c.patches[0].watches[0].near; len(near) != len(q.regions) {
		t.Errorf("%d of %d regions are near to a line that any of them could overload", len(near), len(q.regions))
	}
}
