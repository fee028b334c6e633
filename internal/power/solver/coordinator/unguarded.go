package coordinator

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// This file has rules of format 3 alone. From format 4 a dispatch prices every pair, or the interval is refused.
//
// A region that is present and stalls the central solve is left out. Two kinds of stall cannot be blamed so, and the solve concedes
// some pairs instead. An absurd region is absent already, and is left unguarded: see contingency/unguarded.go. A magnified outage is
// the doing of every region on its loop, and floods a region: see contingency/flooded.go. Either lists what is then over. Agents see that
// the region is absurd, or the pair magnified. A witness sees that the solve failed or was flooded, by repeating it.

// heldWork is by the meter, so that every replica decides alike.
// Pairs are counted too, since one step on a great many can overrun any time.
const heldWork, heldPairs = 5 * time.Second, 4000

// sparePairs is how many that are not over one screening may take in for absent regions' lines.
const sparePairs = 1000

// The pairs of one outage all join their lines to its two buses, so any number of them costs a step little more than as many ratings
// would. Magnified pairs are therefore counted only beyond those of so many outages.
const cheapOutages = 16

// magnifiedRation is how many scattered pairs the solve takes in on its way to an optimum, and again at each.
const magnifiedRation = heldPairs / 3

// A guard is what one try at the central solve knows of concessions. The zero value makes none, whatever that takes.
type guard struct {
	mayConcede bool         // the try gives up once it is flooded
	absurd     func() []int // the regions that it could leave unguarded
	tried      *whole       // nil if it failed before it came to any pair
	unguarded  []int        // the regions that it does leave so
	guarded    *copies      // the try that gave up or failed, if there are any
}

var errFlooded = errors.New("pairs that can be conceded have used up their share of the central solve")

// flooded reports whether the solve has too many scattered pairs, or most of its pairs have a branch in an absurd region.
func (w *whole) flooded(late bool) bool {
	floods := func(regions []int) bool {
		count := 0
		for _, s := range w.pairs {
			if slices.ContainsFunc(s.Parts, func(p model.Part) bool { return slices.Contains(regions, p.Region) }) {
				count++
			}
		}
		return 2*count > len(w.pairs) && (late || count > heldPairs)
	}
	if floods(model.AbsentOf(w.in)) && floods(w.absurd()) { // the first spares most solves the survey for the second
		return true
	}
	return len(scatteredOf(w.magnified())) > heldPairs
}

// magnified returns those of the solve's pairs that it might be rid of by flooding more regions.
func (w *whole) magnified() (pairs []contingency.Pair) {
	for _, s := range w.pairs {
		p, _ := s.Pair()
		if math.Abs(p.Factor) > contingency.MostPlainFactor && !w.solver.screener.Floods(p) {
			pairs = append(pairs, p)
		}
	}
	return pairs
}

// scatteredOf returns some pairs, but for those of the cheapOutages that have the most.
func scatteredOf(pairs []contingency.Pair) []contingency.Pair {
	counts := map[int]int{}
	for _, p := range pairs {
		counts[p.Outage]++
	}
	outages := slices.SortedFunc(maps.Keys(counts), func(a, b int) int { return cmp.Or(counts[b]-counts[a], a-b) })
	cheap := outages[:min(len(outages), cheapOutages)]
	return slices.DeleteFunc(slices.Clone(pairs), func(p contingency.Pair) bool { return slices.Contains(cheap, p.Outage) })
}

// rationed keeps only the worst of some new pairs that are magnified and scattered. Thousands can be over at once, and yet
// the worst few may hold the rest. So a flood by number takes pairs that are still over at several optima.
func (w *whole) rationed(pairs []contingency.Pair, atOptimum bool) []contingency.Pair {
	var worst []contingency.Pair
	overMW := map[contingency.Name]float64{}
	for _, p := range pairs {
		if math.Abs(p.Factor) > contingency.MostPlainFactor {
			worst, overMW[p.Name] = append(worst, p), w.breachMW(p)
		}
	}
	if len(worst) == 0 {
		return pairs
	}
	counted, ration := scatteredOf(append(worst, w.magnified()...)), magnifiedRation
	worst = slices.DeleteFunc(counted, func(p contingency.Pair) bool { return w.held[model.LimitOf(p)] })
	if !atOptimum {
		ration = max(0, ration-(len(counted)-len(worst)))
	}
	slices.SortStableFunc(worst, func(a, b contingency.Pair) int { return cmp.Compare(overMW[b.Name], overMW[a.Name]) })
	waits := map[contingency.Name]bool{}
	for _, p := range worst[min(ration, len(worst)):] {
		waits[p.Name] = true
	}
	return slices.DeleteFunc(pairs, func(p contingency.Pair) bool { return waits[p.Name] })
}

func (c *copies) inputOf(region int) int {
	i, _ := slices.BinarySearchFunc(c.in, region, func(x model.Input, id int) int { return x.Region - id })
	return i
}

// stalled reports whether a try, which may have no copies, has failed or given up in a way that its pairs could explain.
func (c *copies) stalled(err error) bool {
	_, failed := errors.AsType[*model.Failure](err)
	return (failed || err == errFlooded) && c != nil && c.tried != nil
}

// tryConceding is tryWhole, but under format 3 concedes what it must. It also returns the market of its last try, which is at most the fourth.
func (s *Solver) tryConceding(m *market.Problem, mayExperiment bool) (*market.Problem, *copies, *model.Update, error) {
	for g := (guard{mayConcede: s.Contingencies.Format3}); ; {
		c, u, err := s.tryWhole(m, mayExperiment, g)
		if !g.mayConcede || !c.stalled(err) || m.Meter.Exhausted() {
			return m, c, u, err
		}
		in := slices.Clone(m.In)
		if absurd := c.absurd(); len(absurd) > 0 {
			g.unguarded, g.guarded = absurd, c
			for _, region := range absurd {
				in[c.inputOf(region)].Unguarded = true
			}
		} else if !c.tried.flood(in) {
			return m, c, u, err
		}
		m = withInputs(m, in)
	}
}

// flood marks more of a stalled solve's inputs, if that could help: first the region that bears the brunt, and then all.
func (w *whole) flood(in []model.Input) bool {
	pairs := w.magnified()
	if len(pairs) == 0 {
		return false
	}
	all, first := slices.ContainsFunc(in, isFlooded), w.brunt(pairs)
	for i := range in {
		in[i].Flooded = all || i == first
	}
	return true
}

func isFlooded(in model.Input) bool { return in.Flooded }

// brunt returns the input on whose branches some magnified pairs weigh most: by number if they are too many, and else by factor.
func (w *whole) brunt(pairs []contingency.Pair) int {
	weights, mostWeight := make([]float64, len(w.in)), math.Inf(1)
	if counted := scatteredOf(pairs); len(counted) > heldPairs {
		pairs, mostWeight = counted, 1
	}
	for _, p := range pairs {
		weights[w.inputOf(p.Regions[0])] += min(math.Abs(p.Factor), mostWeight)
	}
	return slices.Index(weights, slices.Max(weights))
}

// listBreaches tells each unguarded or flooded region what a schedule leaves over for its sake.
func (c *copies) listBreaches(u *model.Update) error {
	anyFlooded := slices.ContainsFunc(c.in, isFlooded)
	if c.guarded == nil && !anyFlooded {
		return nil
	}
	flowsMW, own := make([][]float64, len(c.in)), make([][]contingency.Breach, len(c.in))
	err := c.each(func(i int, in *model.Input) (err error) {
		flowsMW[i], own[i], err = c.regions[i].Published(&u.Slices[i])
		if err != nil {
			return examine.RegionError{Region: in.Region, Err: err}
		}
		return nil
	})
	if err != nil {
		return err
	}
	var unguarded, floods map[int][]contingency.Breach
	if c.guarded != nil {
		unguarded = c.guarded.publishedFlow(u, flowsMW).Breaches(c.unguarded)
	}
	if anyFlooded {
		floods = c.publishedFlow(u, flowsMW).Floods()
	}
	for i, in := range c.in {
		u.Slices[i].Breaches = contingency.Worst(own[i], unguarded[in.Region], floods[in.Region])
	}
	return nil
}

// publishedFlow is that of a schedule after its take-back, given those of the lines of each region that is present.
func (c *copies) publishedFlow(u *model.Update, flowsMW [][]float64) *contingency.Flow {
	var all model.Pricing
	angles, localMW := make([]sparse.Vector, len(c.in)), make([][]float64, len(c.in))
	for i, slice := range u.Slices {
		angles[i] = slice.WideAngles()
		if slice.Back != nil {
			angles[i] = model.SumOf(angles[i], slice.Back.WideAngles())
		}
		for _, s := range slice.Sums {
			all.Sums = append(all.Sums, s.Published())
		}
		if s := c.in[i].StandIn; s != nil {
			localMW[i] = s.View(true).LocalMW
		}
	}
	flow := c.solver.screener.Flow(angles, localMW, all.Give(0))
	for i, r := range c.regions {
		for l, mw := range flowsMW[i] {
			flow.Set(i, r.Region.Network.Lines[l].ID, mw)
		}
	}
	return flow
}
