package admm

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/grid/gridtest"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/wire"
	"tieline.dev/tieline/internal/workload"
)

// The surveys measure, and assert nothing. They run only with -survey. What they need to know
// of the rules for ending an interval is in survey_rules_test.go.
var (
	surveyed  = flag.Int("survey", 0, "how many random grids, or intervals of each workload, to survey")
	firstSeed = flag.Int("first", 0, "the first seed")
	folders   = flag.String("folders", "", "a pattern of workload folders to survey")
	only      = flag.String("only", "", "the families or attackers to survey, with commas")
	methods   = flag.String("methods", "bids,admm", "the methods to survey")
	window    = flag.Float64("window", 0.01, "the window of bids")
	scarcity  = flag.Bool("scarcity", false, "give each workload ten steps a unit, ramps, penalty prices, and loads that rise by half")
	chatty    = flag.Bool("chatty", false, "print every interval")
)

func wanted(name string) bool { return *only == "" || slices.Contains(strings.Split(*only, ","), name) }

func surveyPool(t *testing.T) func() *testPool {
	if *surveyed == 0 || !strings.Contains(*methods, methodName()) {
		t.Skip("a survey")
	}
	return func() *testPool {
		p := newTestPool()
		p.method.Window = *window
		return p
	}
}

func methodName() string { return map[bool]string{true: "bids", false: "admm"}[usualMethod.Bids] }

// A survey sums up intervals.
type survey struct {
	sync.Mutex
	rounds                           []int
	ends                             map[string]int
	offers, loads, regions, shownAll [2]int // shown, and all
	reportBytes, denseBytes          int
	mostTicks                        int
	slowest, solving                 time.Duration
}

// add counts what the honest regions showed: the offers that are not marginal in the end, and the loads.
func (s *survey) add(label string, iv *interval, err error, liar int) {
	end := "saved"
	if proof, ok := errors.AsType[*Infeasible](err); ok && NewSolver(iv.data[0].Penalties).CheckInfeasible(iv.in, proof) {
		end = "infeasible"
	} else if _, ok := errors.AsType[*Failure](err); ok {
		end = "FAILED"
	} else if err != nil && strings.Contains(err.Error(), "honest region") {
		end = "HONEST-OUT"
	} else if err != nil {
		end = "OTHER"
	}
	if len(iv.leftOut) > 0 {
		end += "+liar-out"
	}
	if end += fallbackOf(iv); *chatty || end[0] < 'a' {
		fmt.Printf("  %s: %s in %d rounds, %v solving: %.170v\n", label, end, iv.round, iv.solving.Round(time.Millisecond), err)
	}
	s.Lock()
	defer s.Unlock()
	if s.ends == nil {
		s.ends = map[string]int{}
	}
	s.ends[end]++
	s.rounds, s.mostTicks = append(s.rounds, int(iv.round)), max(s.mostTicks, iv.ticks)
	s.slowest, s.solving = max(s.slowest, iv.solving), s.solving+iv.solving
	for id, r := range iv.regions {
		if id == liar || len(r.states) == 0 {
			continue
		}
		shown, all, last := make([]bool, len(r.units)), false, r.states[len(r.states)-1]
		for _, st := range r.states {
			if all = all || showsAll(st.report); st.book != nil {
				for _, i := range st.book.offered {
					shown[i] = true
				}
			}
			if *folders != "" {
				s.reportBytes, s.denseBytes = max(s.reportBytes, len(wire.Encode(st.report))), max(s.denseBytes, 9*st.report.Bids.count()*len(st.report.BaseMW))
			}
		}
		for i, u := range r.units {
			count := &s.offers
			if u.kind == shortage {
				count = &s.loads
			} else if u.kind == surplus || !u.movable() || len(last.supplies) > i && u.marginal(u.snap(last.supplies[i].mw)) {
				continue
			}
			if count[1]++; all || shown[i] {
				count[0]++
			}
		}
		if s.shownAll[1]++; all {
			s.shownAll[0]++
		}
	}
}

func (s *survey) print(label string) {
	if len(s.rounds) == 0 {
		return
	}
	slices.Sort(s.rounds)
	n, sum := len(s.rounds), 0
	for _, r := range s.rounds {
		sum += r
	}
	share := func(c [2]int) float64 { return 100 * float64(c[0]) / float64(max(1, c[1])) }
	fmt.Printf("%s %-34s n=%d rounds mean %.2f median %d p99 %d max %d ticks %d | shown: offers %.1f%% loads %.1f%% everything %.2f%% | kB %d (in full %d) solve %v (mean %v) | %v\n",
		methodName(), label, n, float64(sum)/float64(n), s.rounds[n/2], s.rounds[n*99/100], s.rounds[n-1], s.mostTicks, share(s.offers), share(s.loads), share(s.shownAll),
		s.reportBytes/1000, s.denseBytes/1000, s.slowest.Round(time.Millisecond), (s.solving / time.Duration(n)).Round(time.Millisecond), s.ends)
}

// families are series of honest intervals, by seed and interval. Each is given how the last one ended.
var families = map[string]func(seed int) func(n int, last error) []*grid.Region{
	"awkward": func(seed int) func(int, error) []*grid.Region {
		random := rand.New(rand.NewPCG(uint64(seed), 9))
		return func(int, error) []*grid.Region {
			data := awkward(seed)
			for _, d := range data {
				for i := range d.Gens {
					g := &d.Gens[i]
					if random.IntN(3) == 0 {
						g.C1 *= 1 + 0.3*random.NormFloat64()
					}
					if random.IntN(2) < seed/60%3 {
						g.C2, g.C1 = 0, 5*math.Round(g.C1/5)
					}
				}
			}
			return data
		}
	},
	"market": func(seed int) func(int, error) []*grid.Region {
		return func(n int, _ error) []*grid.Region { return gridtest.RandomMarket(uint64(seed), n) }
	},
	// The same, but no load or minimum output is over 10,000 MW.
	"sane-market": func(seed int) func(int, error) []*grid.Region {
		return func(n int, _ error) []*grid.Region {
			data := gridtest.RandomMarket(uint64(seed), n)
			for _, d := range data {
				for i := range d.Buses {
					d.Buses[i].LoadMW = min(max(d.Buses[i].LoadMW, -1e4), 1e4)
				}
				for i := range d.Gens {
					if g := &d.Gens[i]; g.MinMW > 1e4 {
						g.MinMW, g.MaxMW = 1e4, 1e4*(g.MaxMW/g.MinMW)
					}
				}
			}
			return data
		}
	},
	// One load is bisected towards the most that the grid can carry, to within 0.02 MW.
	"edge": func(seed int) func(int, error) []*grid.Region {
		low, high := 0.0, 4096.0
		return func(n int, last error) []*grid.Region {
			if n > 1 && last != nil {
				high = (low + high) / 2
			} else if n > 1 {
				low = (low + high) / 2
			}
			data := Simulated(seed, 1)
			if n > 0 {
				data[len(data)-1].Buses[0].LoadMW += (low + high) / 2
			}
			return data
		}
	},
}

func TestSurveyHonest(t *testing.T) {
	pool := surveyPool(t)
	for _, name := range slices.Sorted(maps.Keys(families)) {
		var cold, warm survey
		if !wanted(name) {
			continue
		}
		seeds, intervals := *surveyed, 5
		if name == "edge" {
			seeds, intervals = seeds/4, 19
		}
		_ = parallel.Each(seeds, runtime.GOMAXPROCS(0), func(seed int) error {
			seed += *firstSeed
			p, next := pool(), families[name](seed)
			if seed%4 == 3 { // one region is a straggler
				p.lateness = func(region int, _ uint64) int { return 5 * (1 / region) }
			}
			var err error
			for n := range intervals {
				var iv *interval
				iv, err = p.play(next(n, err))
				map[bool]*survey{true: &cold, false: &warm}[n == 0].add(fmt.Sprint(name, " seed ", seed, " interval ", n), iv, err, 0)
			}
			return nil
		})
		cold.print(name + " cold")
		warm.print(name + " warm")
	}
}

// A rogue is an honest optimiser with spare generators, whose offers it changes for as long
// as it has not bid them. That breaks no rule. The even ones can produce, and the odd ones
// consume. It says that it has not settled, for as long as that does not have it left out.
type rogue struct {
	*Region
	spareMW float64
	moves   func(round uint64, lastWord bool) []int // the spares that come into the money
	spares  int
	until   uint64 // the last round in which it stalls, if not 0
}

const spares, farPrice = 24, 9e4

func (g *rogue) Open(data *grid.Region) (*Equivalent, *Report, error) {
	g.spares = len(data.Gens)
	at := data.Buses[0].ID
	for _, tie := range data.Ties {
		if i, isFrom := ownEnd(busIDs(data), &tie); tie.InService && i >= 0 {
			at = map[bool]int{true: tie.From, false: tie.To}[isFrom]
		}
	}
	data.Gens = slices.Clone(data.Gens)
	for k := range spares {
		gen := grid.Gen{ID: 1e6 + k, Bus: at, InService: true, MaxMW: g.spareMW, C1: farPrice}
		if k%2 == 1 {
			gen.MinMW, gen.MaxMW, gen.C1 = -g.spareMW, 0, -farPrice
		}
		data.Gens = append(data.Gens, gen)
	}
	return g.Region.Open(data)
}

func (g *rogue) Step(round, basedOn uint64, slice *Slice) (*Report, error) {
	from := g.state(basedOn)
	if !mayStall(from.report, slice) || g.until > 0 && round > g.until {
		return g.Region.Step(round, basedOn, slice)
	}
	for _, k := range g.moves(round, lastWord(slice)) {
		gen := &g.data.Gens[g.spares+k]
		i := slices.IndexFunc(g.units, func(u unit) bool { return u.kind == generator && u.ID == gen.ID })
		if !slices.ContainsFunc(g.states, func(s *state) bool { return s.book != nil && slices.Contains(s.book.offered, i) }) {
			gen.C1 = farPrice / 2 * float64(2*(k%2)-1)
			g.units[i].C1 = gen.C1
		}
	}
	report, err := stall(g.Region, round, basedOn, slice)
	if err == nil {
		report.Residuals = unmeasured()
	}
	return report, err
}

// rogues are given the whole pool's load.
var rogues = map[string]func(loadMW float64) rogue{
	// It changes nothing.
	"stall": func(float64) rogue { return rogue{spareMW: 1, moves: func(uint64, bool) []int { return nil }} },
	// It adds and cancels a hundredth of the pool's load, round after round, and once more as its last word.
	"drip": func(mw float64) rogue {
		return rogue{spareMW: mw / 100, moves: func(round uint64, _ bool) []int { return []int{int(round-1) % spares} }}
	},
	// It buys and then sells all the pool's load, and cancels both. The dispatch shows no trace of that.
	"spike": func(mw float64) rogue {
		return rogue{spareMW: min(mw, ordinaryMW), moves: spike}
	},
	// It does the same, and then settles at once, so that the interval looks ordinary.
	"quiet-spike": func(mw float64) rogue { return rogue{spareMW: min(mw, ordinaryMW), moves: spike, until: 3} },
	// It buys a fifth of the pool's load, as its last word.
	"ambush": func(mw float64) rogue {
		return rogue{spareMW: min(mw/5, ordinaryMW), moves: func(_ uint64, last bool) []int { return map[bool][]int{true: {1}}[last] }}
	},
}

func spike(round uint64, _ bool) []int { return map[uint64][]int{1: {1}, 2: {0, 2}, 3: {3}}[round] }

// attack plays an interval in which one region is a rogue.
func (s *survey) attack(label string, p *testPool, data []*grid.Region, liar int, make func(float64) rogue) {
	loadMW := 100.0
	for _, d := range data {
		for _, b := range d.Buses {
			loadMW += min(math.Abs(b.LoadMW), 1e4)
		}
	}
	data = slices.Clone(data)
	data[liar] = new(*data[liar])
	g := make(loadMW)
	g.Region = p.regions[data[liar].ID]
	p.hostile = map[int]Optimiser{data[liar].ID: &g}
	iv, err := p.play(data)
	s.add(label, iv, err, data[liar].ID)
}

func TestSurveyHostile(t *testing.T) {
	pool := surveyPool(t)
	for _, name := range slices.Sorted(maps.Keys(rogues)) {
		for _, family := range []string{"awkward", "sane-market"} {
			var s survey
			_ = parallel.Each(*surveyed, runtime.GOMAXPROCS(0), func(seed int) error {
				seed += *firstSeed
				p, next := pool(), families[family](seed)
				if _, err := p.play(next(0, nil)); err == nil && wanted(name) && len(p.regions) > 2 {
					s.attack(fmt.Sprint(name, " ", family, " seed ", seed), p, next(1, nil), seed%len(p.regions), rogues[name])
				}
				return nil
			})
			s.print(name + " " + family)
		}
	}
}

// TestSurveyWild gives one region figures that are valid, and like no real grid's.
func TestSurveyWild(t *testing.T) {
	pool := surveyPool(t)
	for _, name := range []string{"hard", "priced"} {
		var s survey
		_ = parallel.Each(*surveyed, runtime.GOMAXPROCS(0), func(seed int) error {
			seed += *firstSeed
			random, before, data := rand.New(rand.NewPCG(uint64(seed), 0)), Simulated(seed, 1), Simulated(seed, 2)
			liar := data[seed%len(data)]
			if name == "priced" {
				penalties := gridtest.RandomPenalties(random)
				for _, r := range slices.Concat(before, data) {
					r.Penalties = penalties
				}
				garbleMarket(liar, random)
			}
			if name == "hard" || seed%2 == 0 {
				garble(liar, random)
			}
			p := pool()
			if _, _, err := NewRegion().Open(liar); err != nil || !wanted(name) {
				return nil
			}
			if _, err := p.play(before); err == nil {
				p.hostile = map[int]Optimiser{liar.ID: p.regions[liar.ID]}
				iv, err := p.play(data)
				s.add(fmt.Sprint("wild ", name, " seed ", seed), iv, err, liar.ID)
			}
			return nil
		})
		s.print("wild " + name)
	}
}

// tightened scales a region's loads, and gives each generator ten flat steps and a ramp of 5% an interval.
func tightened(r *grid.Region, scale float64) *grid.Region {
	r = r.Clone()
	for i := range r.Buses {
		r.Buses[i].LoadMW *= scale
	}
	for i := range r.Gens {
		g := &r.Gens[i]
		for k, mw := 0.0, (g.MaxMW-g.MinMW)/10; k < 10 && mw > 0; k++ {
			price := math.Round(100*(g.C1+2*g.C2*(g.MinMW+(k+0.5)*mw)+0.02*k*max(math.Abs(g.C1), 5))) / 100
			g.Curve = append(g.Curve, grid.Point{MW: g.MinMW + k*mw, Price: price}, grid.Point{MW: g.MinMW + (k+1)*mw, Price: price})
		}
		if len(g.Curve) > 0 {
			g.C2, g.C1, g.RampUp, g.RampDown = 0, 0, math.Abs(g.MaxMW)/100, math.Abs(g.MaxMW)/100
		}
	}
	return r
}

// TestSurveyWorkloads plays each folder honestly, or with -only its last interval under each named rogue.
func TestSurveyWorkloads(t *testing.T) {
	pool := surveyPool(t)
	paths, _ := filepath.Glob(*folders)
	var allCold, allWarm survey
	for _, path := range paths {
		if _, err := os.Stat(filepath.Join(path, "case.m")); err != nil {
			continue
		}
		w, err := workload.Load(path, workload.Options{})
		if err != nil {
			fmt.Println(path, err)
			continue
		}
		for _, name := range strings.Split(*only, ",") {
			var s survey
			p, label, last := pool(), filepath.Base(path)+" "+name, min(*surveyed, w.Scenario.Intervals)
			for n := 1; n <= last; n++ {
				data := w.Regions(n)
				for i := range data {
					if *scarcity {
						w.Market, data[i] = grid.DefaultMarket(), tightened(data[i], []float64{1, 1, 1.1, 1.25, 1.5, 1.5, 1.2, 1}[(n-1)%8])
					}
					data[i] = data[i].Under(w.Market, p.saved.MW)
				}
				if n == last && name != "" {
					s.attack(label, p, data, len(data)/3, rogues[name])
					break
				}
				iv, err := p.play(data)
				if n == 1 {
					allCold.add(label+" cold", iv, err, 0)
				} else if name == "" {
					s.add(fmt.Sprint(label, n), iv, err, 0)
					chat := *chatty
					*chatty = false
					allWarm.add("(again)", iv, err, 0)
					*chatty = chat
				}
			}
			s.print(label)
		}
	}
	allCold.print("ALL cold")
	allWarm.print("ALL warm")
}
