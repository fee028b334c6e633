package solve

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
)

// These tests carry package coordinator's survey of a leader's choice over to N-1. Each interval is played honestly, and
// again from the same start by leaders that want other prices. A play counts only if a witness accepts
// every update, every region converges, and every agent would seal.

// -choice-honest gives the survey its baseline, a gain that was not measured. It is off because the survey is
// about liars. Give it to see whether a difference needs a liar at all. See journal/decisions/sums.md.
var (
	chosen       = flag.String("choice", "", "measure a leader's choice on these workload folders (a glob), or on twins:N or awkward:N random pools")
	chosenFrom   = flag.Uint64("choice-from", 0, "the first seed of the random pools")
	chosenHonest = flag.Bool("choice-honest", false, "play only the honest leader")
	stride       = flag.Int("choice-stride", 47, "number the branches of twin pools so far apart")
)

// A day gives each interval's regions before ramp limits. Intervals count from 1.
type day struct {
	name      string
	intervals int
	market    grid.Market
	regions   func(n int) []*grid.Region
}

// twinPool is a small pool of round numbers, with twin circuits, and with lines in series through idle buses.
func twinPool(seed uint64) day {
	random := rand.New(rand.NewPCG(seed, 11))
	c, regionOf, ratesMW, buses := grid.Case{BaseMVA: 100}, map[int]int{}, map[int]float64{}, 6+random.IntN(9)
	link := func(from, to int) {
		b := grid.CaseBranch{From: from, To: to, InService: true, ReactancePU: 0.05 * float64(1+random.IntN(2)), LimitMW: 50 * float64(1+random.IntN(4))}
		rateMW := b.LimitMW + 50*float64(random.IntN(2))
		for range 1 + random.IntN(3)/2 {
			b.ID = *stride * (len(c.Branches) + 1)
			c.Branches, ratesMW[b.ID] = append(c.Branches, b), rateMW
		}
	}
	for id := 1; id <= buses; id++ {
		bus := grid.CaseBus{Bus: grid.Bus{ID: id}, Area: 1 + (id-1)*4/buses}
		if random.IntN(5) > 0 {
			bus.LoadMW = 10 * float64(random.IntN(16))
			for range 1 + random.IntN(2) {
				c.Gens = append(c.Gens, grid.Gen{ID: len(c.Gens) + 1, Bus: id, InService: true, MaxMW: 50 * float64(1+random.IntN(3)),
					C1: 5 * float64(random.IntN(21)), RampUp: 10, RampDown: 10})
			}
		}
		if c.Buses, regionOf[id] = append(c.Buses, bus), bus.Area; id > 1 {
			link(1+random.IntN(id-1), id)
		}
		if id > 2 && random.IntN(2) == 0 {
			link(1+random.IntN(id-1), id)
		}
	}
	market := grid.DefaultMarket()
	market.Contingencies.All = true
	return day{fmt.Sprint("twin pool ", seed), 4, market, func(n int) []*grid.Region {
		now, random := c, rand.New(rand.NewPCG(seed, uint64(100+n)))
		now.Buses = slices.Clone(c.Buses)
		for i := range now.Buses {
			if now.Buses[i].LoadMW > 0 {
				now.Buses[i].LoadMW += 10 * float64(random.IntN(4))
			}
		}
		return rated(now.Split(regionOf), ratesMW)
	}}
}

func awkwardPool(seed uint64) day {
	return day{fmt.Sprint("awkward pool ", seed), 4, grid.Market{Penalties: gridtest.RandomMarket(seed, 0)[0].Penalties, Contingencies: grid.Contingencies{All: true}},
		func(n int) []*grid.Region {
			regions := gridtest.RandomMarket(seed, n-1)
			return rated(regions, randomRatings(regions, seed, n-1))
		}}
}

func daysOf(t *testing.T, what string) (days []day) {
	kind, count, _ := strings.Cut(what, ":")
	if draw := map[string]func(uint64) day{"twins": twinPool, "awkward": awkwardPool}[kind]; draw != nil {
		n, _ := strconv.ParseUint(count, 10, 64)
		for seed := range n {
			days = append(days, draw(*chosenFrom+seed))
		}
		return days
	}
	paths, _ := filepath.Glob(what)
	for _, path := range paths {
		w, err := workload.Load(path, workload.Options{IgnoreFaults: true})
		if err != nil {
			t.Fatal(err)
		}
		days = append(days, day{filepath.Base(path), w.Scenario.Intervals, w.Market, w.Regions})
	}
	return days
}

// A ploy is a dishonest leader's way to find an update.
type ploy = func(*coordinator.Solver, []model.Input) (*model.Update, error)

// stalling lets the time for rounds run out, and so has the central solve.
func stalling(s *coordinator.Solver, in []model.Input) (*model.Update, error) {
	s.Overdue = true
	return s.Solve(in)
}

// withTwins lists the pairs that the honest leader ends a round with, and the looser twins of those, which it has no use for.
// Twin circuits have numbers that follow each other.
func withTwins(s *coordinator.Solver, in []model.Input) ([]contingency.Pair, error) {
	u, err := s.Solve(in)
	if err != nil {
		return nil, err
	}
	var twins []contingency.Name
	for _, p := range u.Pairs {
		for _, step := range [][2]int{{0, -1}, {0, 1}, {-1, 0}, {1, 0}, {-1, 1}, {1, -1}} {
			twins = append(twins, contingency.Name{Line: p.Line + *stride*step[0], Outage: p.Outage + *stride*step[1], Reverse: p.Reverse})
		}
	}
	return s.Pairs(in, twins...)
}

// steering first clears a market whose figures are a few kW off, in a direction drawn at random, and starts the true
// one from there. Where prices are not unique, it stays there. It also bends each pair's rating as far as a witness allows.
func steering(seed uint64, scaleMW float64) ploy {
	draw := func(a, b int) float64 {
		return scaleMW * rand.New(rand.NewPCG(seed, uint64(a)<<32+uint64(b))).NormFloat64()
	}
	return func(s *coordinator.Solver, in []model.Input) (*model.Update, error) {
		truth, err := withTwins(s, in)
		if err != nil {
			return nil, err
		}
		pairs, other := slices.Clone(truth), slices.Clone(in)
		for i, p := range truth {
			pairs[i].RateMW += draw(p.Line, p.Outage)
		}
		for i := range other {
			report := *in[i].Report
			other[i].Report, report.BaseMW = &report, slices.Clone(report.BaseMW)
			for k := range report.BaseMW {
				report.BaseMW[k] += draw(-i, k)
			}
		}
		_, _ = s.SolveWith(other, pairs)
		witness := coordinator.SolverUnder(grid.Market{Penalties: s.Penalties, Contingencies: s.Contingencies})
		for _, edgeMW := range []float64{3.5e-8, 1e-9, 2e-12} {
			for i, p := range truth {
				pairs[i].RateMW = p.RateMW + math.Copysign(edgeMW, draw(p.Line, p.Outage))
			}
			if u, err := s.SolveWith(in, pairs); err == nil && witness.Check(in, withRoundRatings(u)) == check.Follows {
				return u, nil
			}
		}
		return s.SolveWith(in, truth)
	}
}

// withRoundRatings hides that an update was solved with bent ratings.
func withRoundRatings(u *model.Update) *model.Update {
	round := func(mw *float64) { *mw = math.Round(*mw*1e6) / 1e6 }
	for i := range u.Pairs {
		round(&u.Pairs[i].RateMW)
	}
	for _, s := range u.Slices {
		for i := range s.Sums {
			if s.Sums[i].Kind == model.PairSum {
				round(&s.Sums[i].HighMW)
			}
		}
	}
	return u
}

// forgetting holds no pair of an earlier round, but for those that it must.
func forgetting(s *coordinator.Solver, in []model.Input) (*model.Update, error) {
	if _, err := s.Pairs(in); err != nil { // the regions take the pool's network from this solver
		return nil, err
	}
	return coordinator.SolverUnder(grid.Market{Penalties: s.Penalties, Contingencies: s.Contingencies}).Solve(in)
}

func hoarding(s *coordinator.Solver, in []model.Input) (*model.Update, error) {
	return withholding([2]int{})(s, in)
}

// withholding leaves out a pair that the honest leader prices, in the hope that a twin takes its place.
func withholding(pair [2]int) ploy {
	return func(s *coordinator.Solver, in []model.Input) (*model.Update, error) {
		pairs, err := withTwins(s, in)
		if err != nil {
			return nil, err
		}
		u, err := s.SolveWith(in, slices.DeleteFunc(pairs, func(p contingency.Pair) bool { return [2]int{p.Line, p.Outage} == pair }))
		if err == nil && u.Slices[0].Disclose && pair != [2]int{} {
			return nil, errors.New("the central solve would find the pair again")
		}
		return u, err
	}
}

// A gap is how far a play ended from the honest one.
type gap struct {
	price  float64 // at the worst bus, in $/MWh
	perH   float64 // that changed hands through prices
	shadow float64 // of the worst branch: of its rating, or of its pairs together
	pair   float64 // of the worst pair
	mw     float64 // of output and shortage that moved
}

func (a gap) max(b gap) gap {
	return gap{max(a.price, b.price), max(a.perH, b.perH), max(a.shadow, b.shadow), max(a.pair, b.pair), max(a.mw, b.mw)}
}

// change returns each key's value in now less that in was.
func change[K comparable](was, now map[K]float64) (changes map[K]float64, worst, sum float64) {
	changes = maps.Clone(now)
	for k, v := range was {
		changes[k] -= v
	}
	for _, v := range changes {
		worst, sum = max(worst, math.Abs(v)), sum+math.Abs(v)
	}
	return changes, worst, sum
}

func gapOf(regions []*grid.Region, honest, other Outcome) (x gap) {
	was, wasPairs := published(regions[0].Penalties, honest)
	now, nowPairs := published(regions[0].Penalties, other)
	var prices map[int]float64
	var gained, lost float64
	prices, x.price, _ = change(was.LMP, now.LMP)
	pay := func(perH float64) { gained, lost = gained+max(perH, 0), lost+max(-perH, 0) }
	for _, r := range regions {
		for _, g := range r.Gens {
			pay(prices[g.Bus] * was.MW[g.ID])
		}
		for _, b := range r.Buses {
			pay(-prices[b.ID] * (b.LoadMW + b.ShuntMW - was.Shortage[b.ID]))
		}
	}
	pairs, worstPair, _ := change(wasPairs.Shadow, nowPairs.Shadow)
	byLine := map[int]float64{}
	for pair, v := range pairs {
		byLine[pair[0]] += v
	}
	_, worstLine, _ := change(nil, byLine)
	_, worstRating, _ := change(was.Shadow, now.Shadow)
	_, _, runMW := change(was.MW, now.MW)
	_, _, cutMW := change(was.Shortage, now.Shortage)
	x.perH, x.shadow, x.pair, x.mw = max(gained, lost), max(worstLine, worstRating), worstPair, (runMW+cutMW)/2
	return x
}

// choices sums up many intervals.
type choices struct {
	intervals, refused int
	steps              [2][12]int // of bids, in cold and in warm intervals
	central            int
	plays, spoiled     map[string]int
	gaps               map[string][]gap // by interval
}

func (c *choices) add(t *testing.T, d day) {
	if c.gaps == nil {
		c.plays, c.spoiled, c.gaps = map[string]int{}, map[string]int{}, map[string][]gap{}
	}
	pool, inForceMW := new(Pool), map[int]float64(nil)
	for n := 1; n <= d.intervals; n++ {
		regions := d.regions(n)
		for i := range regions {
			regions[i] = regions[i].Under(d.market, inForceMW)
		}
		name, warm := fmt.Sprintf("%s, interval %d", d.name, n), min(len(inForceMW), 1)
		if !*chosenHonest {
			c.attack(t, name, regions, pool)
		}
		var last model.Signals
		out := pool.Interval(t.Context(), regions, Options{Method: bids, Alter: func(_ int, _ []model.Input, u *model.Update) { last = u.Slices[0].Signals }})
		if c.intervals++; out.Refusal != nil {
			c.refused++
			t.Logf("%s: the honest leader failed: %v", name, out.Refusal)
			continue
		}
		answer, _ := published(d.market.Penalties, out)
		if len(answer.LMP) < 100 {
			if err := checkSecure(regions, out); err != nil {
				t.Errorf("%s: WRONG: %v", name, err)
			}
		}
		if inForceMW = answer.MW; last.Disclose {
			c.central++
			t.Logf("%s was solved centrally", name)
		} else {
			c.steps[warm][max(last.BidSteps(), 0)]++
		}
	}
}

const unwitnessed = "withheld, no witness screens"

func (c *choices) attack(t *testing.T, name string, regions []*grid.Region, pool *Pool) {
	market := grid.Market{Penalties: regions[0].Penalties, Contingencies: regions[0].Contingencies}
	replay := func(p ploy, witnessed bool) Outcome {
		again, options := *pool, Options{Method: bids, lead: p, replay: true}
		if pool.solver != nil {
			again.solver = coordinator.SolverUnder(market)
		}
		if witnessed {
			options.witness = coordinator.SolverUnder(market)
		}
		return again.Interval(t.Context(), regions, options)
	}
	honest := replay((*coordinator.Solver).Solve, true)
	if honest.Refusal != nil {
		t.Errorf("%s: %v", name, honest.Refusal)
		return
	}
	ploys := map[string][]ploy{"steered": {steering(1, 1e-3), steering(1, -1e-3), steering(2, 1e-3), steering(2, -1e-3)},
		"held others": {forgetting, hoarding}, "stalled": {stalling}, "withheld": nil, unwitnessed: nil}
	_, priced := published(regions[0].Penalties, honest)
	for pair := range priced.Shadow {
		ploys["withheld"], ploys[unwitnessed] = append(ploys["withheld"], withholding(pair)), append(ploys[unwitnessed], withholding(pair))
	}
	for kind, list := range ploys {
		var x gap
		for _, p := range list {
			c.plays[kind]++
			if out := replay(p, kind != unwitnessed && kind != "stalled"); out.Refusal != nil {
				c.spoiled[kind]++
			} else {
				x = x.max(gapOf(regions, honest, out))
			}
		}
		if c.gaps[kind] = append(c.gaps[kind], x); *chosen != "" && (x.price > 0.01 || x.mw > 1) {
			t.Logf("%s: %s: %+.4v", name, kind, x)
		}
	}
}

func (c *choices) summary(kind string) string {
	var worst gap
	var prices, paid, shadows, pairs int
	count := func(n *int, is bool) {
		if is {
			*n++
		}
	}
	for _, x := range c.gaps[kind] {
		worst = worst.max(x)
		count(&prices, x.price > 0.01)
		count(&paid, x.price > 0.01 && x.perH > 1)
		count(&shadows, x.shadow > 0.01)
		count(&pairs, x.pair > 0.01)
	}
	return fmt.Sprintf("%s: of %d, a bus price moved over a cent in %d, with money in %d (most $%.0f/h, $%.4g/MWh), a branch's shadow price in %d, a pair's in %d; at most %.3g MW moved; %d of %d plays did not end",
		kind, len(c.gaps[kind]), prices, paid, worst.perH, worst.price, shadows, pairs, worst.mw, c.spoiled[kind], c.plays[kind])
}

func TestSurveyOfALeadersChoice(t *testing.T) {
	if *chosen == "" {
		t.Skip("it needs -choice")
	}
	var c choices
	for _, d := range daysOf(t, *chosen) {
		c.add(t, d)
	}
	t.Logf("SUMMARY honest: %d intervals, %d refused, %d solved centrally; by steps of bids from 0, cold %v, warm %v", c.intervals, c.refused, c.central, c.steps[0], c.steps[1])
	for _, kind := range slices.Sorted(maps.Keys(c.gaps)) {
		t.Log("SUMMARY", c.summary(kind))
	}
}

// Twins usually have consecutive numbers. Those that were 47 apart once got the same relaxation.
func TestLeaderHasNoChoiceOfPricesAmongTwinCircuits(t *testing.T) {
	longtest.Medium(t)
	defer func(given int) { *stride = given }(*stride)
	for _, *stride = range longtest.Choose([]int{*stride}, []int{*stride, 1}) {
		t.Run(fmt.Sprint(*stride, " apart"), leaveNoChoiceAmongTwins)
	}
}

func leaveNoChoiceAmongTwins(t *testing.T) {
	pools := make([]choices, 50)
	_ = parallel.Each(len(pools), runtime.GOMAXPROCS(0), func(seed int) error {
		pools[seed].add(t, twinPool(uint64(seed)))
		return nil
	})
	c := pools[0]
	for _, other := range pools[1:] {
		c.refused += other.refused
		for kind, gaps := range other.gaps {
			c.plays[kind] += other.plays[kind]
			c.spoiled[kind] += other.spoiled[kind]
			c.gaps[kind] = append(c.gaps[kind], gaps...)
		}
	}
	for _, kind := range []string{"steered", "held others", "withheld"} {
		if c.refused > 0 || kind != "withheld" && c.spoiled[kind] > c.plays[kind]/10 || slices.ContainsFunc(c.gaps[kind], func(x gap) bool { return x.price > 0.01 }) {
			t.Error(c.refused, "refused;", c.summary(kind))
		}
	}
}
