package coordinator

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/solver/clearing"
	"tieline.dev/tieline/internal/power/solver/ipm"
	"tieline.dev/tieline/internal/power/sparse"
)

// solve steps to the optimum. With contingencies it screens the flows on the way,
// so that most pairs are taken in while the method has room for them.
func (w *whole) solve() error {
	meter, screenAt, screenBy := w.market.Meter, firstScreenedGap, math.MaxInt
	halfTime := meter.Spent + (meter.Limit-meter.Spent)/2
	// Until half time, the iterations are counted from the last pass. A solve that still takes in
	// pairs is getting somewhere, and to give up on it might have an honest region left out.
	lastPassAt := 0
	for w.problem.Iterations()-lastPassAt < maxCentralIterations && !meter.Exhausted() {
		if meter.Spent > halfTime {
			lastPassAt = 0
			if unfit := w.flooder(); unfit != nil {
				return unfit
			}
			if unfit := w.cascader(); unfit != nil {
				return unfit
			}
		}
		w.correctSlips()
		done, err := w.problem.Step()
		meter.Add(w.problem.TakeWork(), 1)
		if err != nil {
			return &model.Failure{Cause: err.Error()}
		}
		if w.solver.Contingencies.On() && (done || w.problem.Gap() < screenAt || w.problem.Iterations() >= screenBy) {
			found, err := w.screen()
			if err != nil {
				return err
			}
			screenAt, w.screened = w.problem.Gap()/quietFall, slices.Clone(found)
			screenBy = w.problem.Iterations() + unscreenedSteps
			if w.takeIn(found, done) {
				done, screenAt = false, w.problem.Gap()/busyFall
				if meter.Spent <= halfTime {
					lastPassAt = w.problem.Iterations()
				}
			}
		}
		if done {
			return nil
		}
	}
	if unfit := w.cascader(); unfit != nil {
		return unfit
	}
	return &model.Failure{Cause: "the central solve did not converge"}
}

// screen returns the pairs that are over or nearly full, and those that stand-ins list.
func (w *whole) screen() ([]contingency.Pair, error) {
	m, screener := w.market, &w.solver.screener
	give := new(model.Pricing).Give(m.RelaxationMW)
	give.OverMW = w.pairOverloadMW
	w.cutStandIns(w.in, func(at ipm.Response) float64 { return w.problem.Reached(at).Coarse })
	search := contingency.Search{Held: map[int]int{}, Ahead: w.cascade.ahead}
	for _, s := range w.pairs {
		search.Held[s.Group]++
	}
	angles, localMW := make([]sparse.Vector, len(w.in)), make([][]float64, len(w.in))
	dense.InParallel(len(w.in), func(i int) {
		angles[i] = sparse.NewVector(make([]float64, m.Start[i+1]-m.Start[i]), true)
		for bus := range angles[i].Coarse {
			angles[i].Set(bus, w.problem.Angle(m.Start[i]+bus))
		}
		r := w.regions[i]
		if r == nil {
			localMW[i] = w.in[i].StandIn.View(true).LocalMW
			return
		}
		flows := contingency.Flows{MW: w.flowsMW(i), Give: give, Elsewhere: screener.Elsewhere(i) != 0, Search: search}
		w.in[i].Report.Note = r.Screen(flows, angles[i])
		localMW[i] = w.in[i].Report.Note.LocalMW
	})
	if _, err := w.solver.survey(m); err != nil {
		return nil, err
	}
	var names []contingency.Name
	flow := screener.Flow(angles, localMW, give)
	flow.Search = search
	for _, f := range flow.Screen() {
		names = append(names, f.Name)
	}
	found := screener.Describe(names)
	m.Meter.Add(int64(len(found)), market.FoundPairNs)
	m.Meter.Add(w.ownPairs()/int64(len(dense.Lanes{})), 2*market.MultiplicationNs) // a bound for each block
	w.refine(found)
	return found, nil
}

// flowsMW returns those of the lines of a region that is present.
func (w *whole) flowsMW(i int) (flowsMW []float64) {
	for l, line := range w.regions[i].Region.Network.Lines {
		flowsMW = append(flowsMW, w.problem.EdgeMW(w.firstEdge[i]+l).Plus(sparse.Wide{Coarse: line.ShiftMW}).Coarse)
	}
	return flowsMW
}

// sparePairs is how many that are not over one screening may take in for absent regions' lines.
const sparePairs = 1000

// mostPlainFactor is exceeded only by a pair on a loop of which a capacitor cancels nine tenths.
const mostPlainFactor = 10

// takeIn adds those of some pairs that are new, unless none of them is over, and reports whether it did. None
// is ever let go, so that this must end.
func (w *whole) takeIn(pairs []contingency.Pair, atOptimum bool) bool {
	pairs = slices.DeleteFunc(pairs, func(p contingency.Pair) bool { return w.held[model.LimitOf(p)] })
	worstMW, totalMW := 0.0, 0.0
	var over, opposites []contingency.Pair
	foreseen := map[contingency.Name]bool{}
	absent, spare, spared := model.AbsentOf(w.in), 0, map[contingency.Name]bool{}
	for _, p := range pairs {
		overMW := w.breachMW(p)
		worstMW, totalMW = max(worstMW, overMW), totalMW+max(0, overMW)
		if overMW > contingency.MissedMW/4 {
			over = append(over, p)
		} else if slices.Contains(absent, p.Regions[0]) {
			spare++
			spared[p.Name] = spare > sparePairs
		} else if w.cascade.ahead[p.Regions[0]] { // a line that has room may yet fill either way
			opposite := p
			opposite.Reverse = !p.Reverse
			opposites, foreseen[p.Name], foreseen[opposite.Name] = append(opposites, opposite), true, true
		}
	}
	if len(over) == 0 {
		return false
	}
	w.cascade.notePass(over)
	for _, p := range slices.Concat(pairs, opposites) {
		if !w.held[model.LimitOf(p)] && !spared[p.Name] {
			w.cascade.foreseen[len(w.pairs)] = foreseen[p.Name]
			w.held[model.LimitOf(p)], w.pairs = true, append(w.pairs, model.SumOfPair(p, w.market.ContingencyPriceCap))
			w.addSum(&w.pairs[len(w.pairs)-1])
			if factor := math.Abs(p.Factor); factor > mostPlainFactor {
				w.problem.Magnify(factor)
			}
		}
	}
	w.problem.Rewind(min(worstMW*worstRewound, totalMW*totalRewound) * cmp.Or(w.market.ContingencyPriceCap, w.hardCap()))
	return true
}

// breachMW is how far a pair is over, beyond its line's overload.
func (w *whole) breachMW(p contingency.Pair) float64 {
	flow, highMW := w.limitOf(new(model.SumOfPair(p, 0)))
	return w.problem.FlowMW(flow).Minus(highMW).Coarse - w.pairOverloadMW(p.Line)
}

// ownPairs counts the pairs that the copies screen among their own lines.
func (w *whole) ownPairs() (count int64) {
	for _, r := range w.regions {
		if r != nil {
			count += int64(len(r.Region.Network.Lines)) * int64(len(r.Region.Network.Lines))
		}
	}
	return count
}

func (w *whole) pairOverloadMW(line int) float64 {
	return w.overloadMW(market.RowKey{Kind: model.PairSum, Branch: line})
}

func (w *whole) overloadMW(group market.RowKey) float64 {
	if b := w.budgets.byKey[group]; b != nil {
		return w.problem.BoughtMW(b)
	}
	if o := w.overloads[group]; o != nil {
		return w.problem.OverloadMW(o)
	}
	return 0
}

// multipliers returns those that are not zero, as the market's rows have them.
func (w *whole) multipliers() map[market.RowKey]float64 {
	multipliers := map[market.RowKey]float64{}
	note := func(key market.RowKey, multiplier float64) {
		if multiplier != 0 {
			multipliers[key] = multiplier
		}
	}
	for island, root := range w.market.Roots {
		if r := &w.market.Rows[island]; math.Abs(w.problem.Value(w.imbalances[island])) == r.HighMW {
			note(r.Key, -w.problem.Price(root).Coarse)
		}
	}
	for _, r := range w.ratings {
		note(r.key, w.problem.Value(r.upper)-w.problem.Value(r.lower))
	}
	for key, b := range w.budgets.byKey {
		note(key, w.problem.Shadow(b))
	}
	for key, at := range w.sums {
		note(key, w.problem.Value(at))
	}
	return multipliers
}

// cleared restates the optimum as a market in which the copies monitor the lines that have a price, and
// have only the optimum's outputs to offer.
func (w *whole) cleared(multipliers map[market.RowKey]float64) (*market.Problem, error) {
	priced := slices.DeleteFunc(slices.Clone(w.pairs), func(s model.Sum) bool { return multipliers[market.KeyOfSum(&s)] == 0 })
	slices.SortFunc(priced, func(a, b model.Sum) int { return cmp.Or(a.Group-b.Group, a.Case-b.Case) })
	metered := map[int]bool{}
	for _, s := range priced {
		for _, part := range s.Parts {
			metered[part.Branch] = true
		}
	}
	in := slices.Clone(w.in)
	w.outputsMW = make([][]float64, len(in))
	dense.InParallel(len(in), func(i int) {
		r := w.regions[i]
		if r == nil {
			return
		}
		var lines []int
		for k := range r.Region.Bidders {
			w.outputsMW[i] = append(w.outputsMW[i], w.outputMW(&r.Region.Bidders[k], w.outputs[i][k]))
		}
		for _, line := range r.Region.Network.Lines {
			if metered[line.ID] || multipliers[market.RowKey{Region: r.Region.Data.ID, Branch: line.ID}] != 0 {
				lines = append(lines, line.ID)
			}
		}
		in[i].Report = r.Fixed(w.outputsMW[i], lines)
		in[i].Report.Huge, in[i].Report.LargestMultiplier = true, model.MaxMultiplier // a schedule always has fine parts: see model/stiff.go
	})
	m, err := w.solver.market(in)
	if err != nil {
		return nil, err
	}
	m.AddSums(priced)
	return m, m.Factorise()
}

// A pricer gives a point its prices. The point has the optimum's multipliers, which have been rounded.
type pricer func(*market.Problem, *market.Point) error

// priceAfresh works them out from the multipliers, so that they agree to the last digit.
func priceAfresh(m *market.Problem, p *market.Point) error {
	m.Reprice(p)
	return nil
}

// keepPrices gives a point the optimum's own.
func (w *whole) keepPrices(m *market.Problem, p *market.Point) error {
	for bus := range p.Prices {
		p.WidePrices().Set(bus, w.problem.Price(bus))
	}
	m.PinRoots(p)
	return nil
}

// schedule cuts the optimum into slices. The angles are the optimum's own, and each region is scheduled the injections
// that those call for. The rounding of one region's outputs, however large they are, then moves no flow in another.
func (w *whole) schedule(m *market.Problem, multipliers map[market.RowKey]float64, price pricer) (*model.Update, error) {
	p := m.NewPoint()
	for j, r := range m.Rows {
		p.Multipliers[j] = multipliers[r.Key]
		if r.Sum != nil && r.Sum.Overload >= 0 {
			m.OverMW(p.TakenMW)[r.Sum.Overload] = w.overloadMW(market.RowKey{Kind: r.Sum.Kind, Branch: r.Sum.Group})
		}
	}
	for k, at := range w.links {
		m.OfLinks(p.TakenMW)[k] = min(max(w.problem.Value(at), m.LinkBids[k].LowMW), m.LinkBids[k].HighMW)
	}
	w.readLosses(m, p)
	if err := price(m, p); err != nil {
		return nil, err
	}
	for bus := range p.Angles {
		p.WideAngles().Set(bus, w.problem.Angle(bus))
	}
	m.Supply(p)
	injectionsMW := w.injectionsMW(m, p)
	u := m.Cut(p, m.CentralSignals())
	w.solver.tellOfOutages(u)
	for i, r := range w.regions {
		slice := &u.Slices[i]
		if r == nil {
			slice.Cuts = w.in[i].StandIn.Cuts
			continue
		}
		report := m.In[i].Report
		b := model.NewBoundary(m.Equivalents[i], slice, slice.LineShadows, func(k int) int { return report.Monitored[k].Branch })
		slice.LineShadows, slice.Schedule = nil, &model.Schedule{OutputMW: w.outputsMW[i], InjectionsMW: dense.Copy(m.Buses(injectionsMW, i)), Binding: b.Binding}
		if w.solver.Contingencies.On() {
			slice.Schedule.FlowsMW = w.flowsMW(i)
		}
	}
	clearing.SumIslands(m, u, w.unmagnifiedMW(u))
	if w.rings(m, p) {
		return nil, &model.Failure{Cause: "reactances so nearly cancel that the outputs' last digits decide the flows"}
	}
	return u, nil
}

// unmagnifiedMW sums the buses' own injections, by piece, in each region whose capacitors make its injections at the
// boundary far larger than those. Such a region holds its island's tree to these sums.
func (w *whole) unmagnifiedMW(u *model.Update) map[int][]float64 {
	const magnified = 10
	summedMW := map[int][]float64{}
	for i, r := range w.regions {
		if r == nil {
			continue
		}
		busMW, sizeMW := r.Region.Network.Losses().Take(r.BusMW(w.outputsMW[i]), u.Slices[i].Losses, model.PieceLosses.TakenMW), 0.0
		for _, mw := range busMW {
			sizeMW += math.Abs(mw)
		}
		if dense.Largest(u.Slices[i].Schedule.InjectionsMW) > magnified*sizeMW {
			summedMW[i] = r.Region.Network.Surpluses(busMW, nil)
		}
	}
	return summedMW
}

// tetherPrices gives a point the optimum's prices. The point's multipliers have been rounded, and across a closed breaker the
// prices must agree with them to the last digit. So the prices are corrected, with each tethered to where it was by an
// edge that only a breaker outweighs. Without those, one region's rounding would spread through its whole island.
func (w *whole) tetherPrices(m *market.Problem, p *market.Point) error {
	ground, edges := len(p.Prices), slices.Clone(m.Edges)
	keep := append(make([]bool, ground), true)
	for bus := range ground {
		p.WidePrices().Set(bus, w.problem.Price(bus))
		edges = append(edges, sparse.Edge{From: bus, To: ground, Weight: tetherMWPerRad})
	}
	for _, root := range m.Roots {
		keep[root] = true
	}
	factor, err := sparse.Eliminate(edges, keep)
	if err != nil {
		return &model.Failure{Cause: err.Error()}
	}
	held := sparse.NewVector(make([]float64, len(factor.Kept)), true)
	for island, root := range m.Roots {
		at, _ := slices.BinarySearch(factor.Kept, root)
		held.Set(at, sparse.Wide{Coarse: -p.Multipliers[island]}.Minus(p.WidePrices().At(root)))
	}
	strain := m.ExactStrain(p)
	change := sparse.NewVector(append(strain.Coarse, 0), true)
	copy(change.Fine, strain.Fine) // there are none if every region is held
	change.Solve(factor, held)
	for bus := range ground {
		p.WidePrices().Set(bus, p.WidePrices().At(bus).Plus(change.At(bus)))
	}
	m.PinRoots(p)
	return nil
}

// rings reports whether a power flow at a point's outputs is far from its angles. Each bus can balance to its
// last digit while a loop that resonates carries any flow at all, and no operator could run such a dispatch.
func (w *whole) rings(m *market.Problem, p *market.Point) bool {
	correction := sparse.NewVector(m.MismatchMW(p), true)
	correction.Solve(m.Factor, sparse.Vector{})
	movedMW, largestMW := 0.0, dense.Largest(w.outputsMW...)
	for _, e := range m.Edges {
		movedMW = max(movedMW, math.Abs(e.Weight*correction.Between(e.From, e.To)))
		largestMW = max(largestMW, math.Abs(e.Weight*p.WideAngles().Between(e.From, e.To)))
	}
	return !(movedMW <= ringingMW+ringingShare*largestMW)
}

// injectionsMW returns what the optimum's angles carry away from each of a market's buses. It sums with fine
// parts, since a huge flow may pass through a bus that injects little.
func (w *whole) injectionsMW(m *market.Problem, p *market.Point) []float64 {
	left := sparse.NewVector(slices.Clone(m.ShiftMW), true)
	m.AddLinksMW(left.Coarse, p.TakenMW)
	left.Drain(m.Edges, p.WideAngles())
	for island, root := range m.Roots {
		left.Set(root, left.At(root).Plus(sparse.Wide{Coarse: w.problem.Value(w.imbalances[island])}))
	}
	injectionsMW := make([]float64, len(left.Coarse))
	dense.AddScaled(injectionsMW, -1, left.Coarse)
	return injectionsMW
}
