package coordinator

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// A region that is present and stalls the central solve is left out. Two kinds of stall cannot be blamed so, and the solve concedes
// some pairs instead. An absurd region is absent already, and is left unguarded: see contingency/unguarded.go. A magnified outage is
// the doing of every region on its loop, and floods a region: see contingency/flooded.go. Either lists what is then over. Agents see that
// the region is absurd, or the pair magnified. A witness sees that the solve failed or was flooded, by repeating it.

// heldWork is by the meter, so that every replica decides alike.
// Pairs are counted too, since one step on a great many can overrun any time.
const heldWork, heldPairs = 5 * time.Second, 4000

// sparePairs is how many that are not over one screening may take in for absent regions' lines.
const sparePairs = 1000

// magnifiedRation is how many magnified pairs the solve takes in on its way to an optimum, and again at each.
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

// flooded reports whether the solve has too many magnified pairs, or most of its pairs have a branch in an absurd region.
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
	return len(w.magnified()) > heldPairs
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

// rationed keeps only the worst of some new pairs that are magnified. One outage can bring thousands over at once, and yet
// the worst few may hold the rest. So a flood by number takes pairs that are still over at several optima.
func (w *whole) rationed(pairs []contingency.Pair, atOptimum bool) []contingency.Pair {
	var worst []contingency.Name
	overMW := map[contingency.Name]float64{}
	for _, p := range pairs {
		if math.Abs(p.Factor) > contingency.MostPlainFactor {
			worst, overMW[p.Name] = append(worst, p.Name), w.breachMW(p)
		}
	}
	ration := magnifiedRation
	if len(worst) > 0 && !atOptimum {
		ration = max(0, ration-len(w.magnified()))
	}
	slices.SortStableFunc(worst, func(a, b contingency.Name) int { return cmp.Compare(overMW[b], overMW[a]) })
	waits := map[contingency.Name]bool{}
	for _, n := range worst[min(ration, len(worst)):] {
		waits[n] = true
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

// tryConceding is tryWhole, but concedes what it must. It also returns the market of its last try, which is at most the fourth.
func (s *Solver) tryConceding(m *market.Problem, mayExperiment bool) (*market.Problem, *copies, *model.Update, error) {
	for g := (guard{mayConcede: true}); ; {
		c, u, err := s.tryWhole(m, mayExperiment, g)
		if !c.stalled(err) || m.Meter.Exhausted() {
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
		rest := market.On(m.Network, in, m.Penalties)
		rest.Meter = m.Meter
		m = rest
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
	weights := make([]float64, len(w.in))
	for _, p := range pairs {
		weight := math.Abs(p.Factor)
		if len(pairs) > heldPairs {
			weight = 1
		}
		weights[w.inputOf(p.Regions[0])] += weight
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
