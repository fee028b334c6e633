package coordinator

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/solver/clearing"
)

// The tests in this file measure how much choice a dishonest leader has. Each interval
// is played once honestly, and then again from the same start by leaders that want
// another result. A play counts only if a witness accepts every update, and every
// region converges and would seal.

// -choice-absent, -choice-plain and -choice-no-witness widen the survey. They are off so that it measures the
// usual pool. Give each in turn after a change to a tolerance. Their gain was not measured;
// journal/decisions/unique-prices.md has what the surveys found.
var (
	chosen        = flag.String("choice", "", "measure a leader's choice on these workload folders (a glob), or on the random pools round:A-B, close:A-B or awkward:A-B")
	surveyRegions = flag.Int("choice-regions", 0, "cut each workload into at most this many regions")
	surveyAbsent  = flag.Bool("choice-absent", false, "leave a tenth of the regions out of two intervals in three")
	surveyPlain   = flag.Bool("choice-plain", false, "use the method admm")
	surveyAlone   = flag.Bool("choice-no-witness", false, "leave all checking to the regions")
)

// A day gives the regions of each interval, from 1, before ramp limits.
type day struct {
	name      string
	intervals int
	market    grid.Market
	regions   func(n int) []*grid.Region
}

// roundPool is a small pool as a person would write it: loads, sizes, ratings and ramps
// are multiples of 10 or 50 MW, and offers of $5.
func roundPool(seed uint64) day {
	random := rand.New(rand.NewPCG(seed, 7))
	c, regionOf, buses := grid.Case{BaseMVA: 100}, map[int]int{}, 4+random.IntN(9)
	link := func(from, to int) {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: len(c.Branches) + 1, From: from, To: to, InService: true,
			ReactancePU: 0.05 * float64(1+random.IntN(2)), LimitMW: 50 * float64(2+random.IntN(7))})
	}
	for id := 1; id <= buses; id++ {
		regionOf[id] = 1 + (id-1)*4/buses
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id, LoadMW: 10 * float64(random.IntN(16))}, Area: regionOf[id]})
		for range 1 + random.IntN(2) {
			c.Gens = append(c.Gens, grid.Gen{ID: len(c.Gens) + 1, Bus: id, InService: true, MaxMW: 50 * float64(1+random.IntN(3)),
				C1: 5 * float64(random.IntN(21)), RampUp: 10, RampDown: 10})
		}
		if id > 1 {
			link(1+random.IntN(id-1), id)
		}
		if id > 2 && random.IntN(2) == 0 {
			link(1+random.IntN(id-1), id)
		}
	}
	return day{fmt.Sprint("round pool ", seed), 4, grid.DefaultMarket(), func(n int) []*grid.Region {
		now, random := c, rand.New(rand.NewPCG(seed, uint64(100+n)))
		now.Buses = slices.Clone(c.Buses)
		for i := range now.Buses {
			now.Buses[i].LoadMW += 10 * float64(random.IntN(4))
		}
		return now.Split(regionOf)
	}}
}

// closePool is a roundPool whose ratings all but undo their relaxations. So whatever fills together is a close call.
func closePool(seed uint64) day {
	d := roundPool(seed)
	undone := func(id int, ratingMW float64, n int) float64 {
		apartMW := 2e-12 * rand.New(rand.NewPCG(seed, uint64(id))).Float64()
		return ratingMW - model.BranchRelaxationMW(id, model.LeastRelaxationMW(uint64(n))) + apartMW
	}
	return day{fmt.Sprint("close pool ", seed), d.intervals, d.market, func(n int) []*grid.Region {
		regions := d.regions(n)
		for _, r := range regions {
			for i, l := range r.Lines {
				r.Lines[i].LimitMW = undone(l.ID, l.LimitMW, n)
			}
			for i, tie := range r.Ties {
				r.Ties[i].LimitMW = undone(tie.ID, tie.LimitMW, n)
			}
		}
		return regions
	}}
}

func awkwardPool(seed uint64) day {
	regions := func(n int) []*grid.Region { return gridtest.RandomMarket(seed, n-1) }
	return day{fmt.Sprint("awkward pool ", seed), 4, grid.Market{Penalties: regions(1)[0].Penalties}, regions}
}

func daysOf(t *testing.T, what string) (days []day) {
	kind, seeds, _ := strings.Cut(what, ":")
	if draw := map[string]func(uint64) day{"round": roundPool, "close": closePool, "awkward": awkwardPool}[kind]; draw != nil {
		var first, last uint64
		if _, err := fmt.Sscanf(seeds, "%d-%d", &first, &last); err != nil {
			t.Fatalf("%q is not a range of seeds, such as 1-500", seeds)
		}
		for seed := first; seed <= last; seed++ {
			days = append(days, draw(seed))
		}
		return days
	}
	paths, _ := filepath.Glob(what)
	for _, path := range paths {
		w, err := workload.Load(path, workload.Options{IgnoreFaults: true})
		if err == nil && *surveyRegions > 0 {
			w, err = workload.Load(path, workload.Options{IgnoreFaults: true, Regions: min(*surveyRegions, len(w.Case.Buses)/4)})
		}
		if err != nil {
			t.Logf("skipped: %v", err)
			continue
		}
		days = append(days, day{filepath.Base(path), w.Scenario.Intervals, w.Market, w.Regions})
	}
	return days
}

// A table is a pool between two intervals.
type table struct {
	method          model.Method
	alone           bool // no witness is honest
	regions         map[int]*region.Region
	standIns        map[int]*model.StandIn
	inForceMW       map[int]float64
	interval        uint64
	leader, witness *Solver
}

// A game is one play of an interval.
type game struct {
	*table
	leader, witness *Solver
	data            []*grid.Region
	in              []model.Input
	round           uint64
	results         map[int]*model.Result
	fellBack        bool
}

// A ploy is how a dishonest leader plays. Its zero value is honest.
type ploy struct {
	// updates lists those that it would like to issue, the best first.
	updates func(g *game, try func(*model.Update) bool)
	// doctor has it ask for the regions' data at once, and changes that before the central solve.
	doctor func(d *model.Disclosure)
	// takesBack has replicas that all lie keep a take-back. They would otherwise drop it, since it could only give them away.
	takesBack bool
	// ignores says whose answer to a round it treats as late.
	ignores func(region int, round uint64) bool
}

func (tb *table) play(data []*grid.Region, absent map[int]bool, p ploy, leader, witness *Solver) (*game, error) {
	g := &game{table: tb, leader: leader, witness: witness, data: data, in: make([]model.Input, len(data))}
	leader.Penalties, witness.Penalties = data[0].Penalties, data[0].Penalties
	for i, d := range data {
		g.in[i].Reserves = d.ReserveRules
		if g.in[i].Region, g.in[i].Interval = d.ID, tb.interval; absent[d.ID] {
			g.in[i].StandIn = tb.standIns[d.ID]
			continue
		}
		if tb.regions[d.ID] == nil {
			tb.regions[d.ID] = region.New()
		}
		var err error
		tb.regions[d.ID].Use(tb.method)
		if g.in[i].Equivalent, g.in[i].Report, err = tb.regions[d.ID].Open(d); err != nil {
			return g, err
		}
	}
	for g.round < 120 {
		u, err := g.issue(p)
		if err != nil {
			return g, err
		}
		if g.alone && !p.takesBack && (p.doctor != nil || p.updates != nil) {
			u = withoutTakeBack(u)
		}
		g.round++
		signals := u.Slices[0].Signals
		done, answers := signals.Closing, slices.Clone(g.in)
		g.fellBack = g.fellBack || signals.Disclose
		for i := range g.in {
			if in := &g.in[i]; in.StandIn == nil {
				report, err := tb.regions[in.Region].Step(g.round, in.Round, &u.Slices[i])
				if err != nil {
					return g, err
				}
				answers[i].Report, answers[i].Round, answers[i].Answered = report, g.round, u
				if done = done && report.Converged(); p.ignores == nil || signals.Disclose || !p.ignores(in.Region, g.round) {
					*in = answers[i]
				}
			}
		}
		if done && (g.alone && p.updates != nil || witness.CheckSecure(answers) == nil) {
			return g, g.seal(u)
		} else if done { // an honest leader takes over
			g.in, g.fellBack = answers, true
		}
	}
	return g, errors.New("no convergence")
}

func (g *game) issue(p ploy) (u *model.Update, err error) {
	if p.doctor != nil {
		if u, err = g.fakeCentralSolve(p.doctor); err == nil && !g.alone && g.witness.Check(g.in, u) != check.Follows {
			return nil, errors.New("the witness does not countersign")
		}
		return u, err
	}
	if p.updates != nil && !g.fellBack && !slices.ContainsFunc(g.in, func(in model.Input) bool { return in.Report != nil && in.Report.Steps >= model.CentralStep-3 }) {
		p.updates(g, func(wanted *model.Update) bool {
			if wanted != nil && (g.alone || g.witness.Check(g.in, wanted) == check.Follows) {
				u = wanted
			}
			return u != nil
		})
		if u != nil {
			g.leader.last = maps.Clone(g.witness.last)
			return u, nil
		}
	}
	if u, err = g.leader.Solve(g.in); err != nil {
		return nil, err
	}
	if verdict := g.witness.Check(g.in, u); verdict != check.Follows {
		return nil, fmt.Errorf("an honest update %v", verdict)
	}
	return u, nil
}

func (g *game) fakeCentralSolve(doctor func(*model.Disclosure)) (*model.Update, error) {
	if g.round > 1 {
		return nil, errors.New("a region does not take the schedule")
	}
	in := slices.Clone(g.in)
	for i := range in {
		if r := in[i].Report; r != nil && r.Disclosure != nil {
			d := *r.Disclosure
			d.Buses, d.Gens, d.Lines = slices.Clone(d.Buses), slices.Clone(d.Gens), slices.Clone(d.Lines)
			doctor(&d)
			in[i].Report = new(*r)
			in[i].Report.Disclosure = &d
		}
	}
	g.leader.Overdue = true
	u, err := g.leader.Solve(in)
	for i := 0; err == nil && i < len(in); i++ { // a load is a unit too, and a careful liar keeps that within its true range
		if plan := u.Slices[i].Schedule; plan != nil && len(plan.OutputMW) == len(g.regions[in[i].Region].Units) {
			for k := range plan.OutputMW {
				plan.OutputMW[k] = g.regions[in[i].Region].Units[k].Clip(plan.OutputMW[k])
			}
		}
	}
	return u, err
}

// faking solves centrally for loads that are each a little off, and for offers that are.
func faking(seed uint64, scaleMW, scalePrice float64) ploy {
	draw := func(id int) float64 { return 2*rand.New(rand.NewPCG(seed, uint64(id))).Float64() - 1 }
	return ploy{doctor: func(d *model.Disclosure) {
		for i := range d.Buses {
			d.Buses[i].ShuntMW += scaleMW * (draw(d.Buses[i].ID) + 0.5)
		}
		for i := range d.Gens {
			d.Gens[i].C1 += scalePrice * draw(-d.Gens[i].ID)
		}
	}}
}

// derating solves centrally as if every line inside a region carried a little less.
func derating(mw float64) ploy {
	return ploy{doctor: func(d *model.Disclosure) {
		for i := range d.Lines {
			d.Lines[i].LimitMW = max(0, d.Lines[i].LimitMW-mw)
		}
	}}
}

// seal makes the checks of a final round.
func (g *game) seal(u *model.Update) (err error) {
	boundaries := map[int]*model.Boundary{}
	g.results = map[int]*model.Result{}
	for i, in := range g.in {
		if in.StandIn != nil {
			if boundaries[in.Region], err = in.StandIn.Boundary(&u.Slices[i]); err != nil {
				return err
			}
		} else if result, _, ok := g.regions[in.Region].Result(g.round); ok {
			g.results[in.Region], boundaries[in.Region] = result, &result.Boundary
		} else {
			return fmt.Errorf("region %d has no result", in.Region)
		}
	}
	for i, in := range g.in {
		if in.StandIn != nil {
			err = errors.Join(err, check.StandInBorder(in.StandIn, boundaries[in.Region], boundaries))
			err = errors.Join(err, check.ExactStandIn(in.StandIn, boundaries[in.Region], hard, 1, boundaries))
			continue
		}
		err = errors.Join(err, g.regions[in.Region].Claim(g.round).ExactBorder(1, boundaries))
		if err = errors.Join(err, check.Result(g.data[i], g.results[in.Region], boundaries)); !g.alone {
			err = errors.Join(err, g.regions[in.Region].Claim(g.round).CheckBorder(boundaries))
		}
	}
	return err
}

func (g *game) keep() {
	for id, result := range g.results {
		_, g.standIns[id], _ = g.regions[id].Result(g.round)
		g.regions[id].Keep(g.round)
		maps.Copy(g.inForceMW, result.Outputs.SetPointsMW())
	}
}

// highestSteered is where a steered price stops, if nothing else stops it.
const highestSteered = 0.9 * model.ProbePrice

// steering wants the prices at which some injections are worth least. It clears a market that has a
// little more of those injections, and starts the true one from that answer. Where prices are not
// unique, the true one then stays there. Each limit is also bent, by the first of the edges that a witness allows.
func steering(edges []float64, wanted func(g *game, i int) []float64) ploy {
	return ploy{updates: func(g *game, try func(*model.Update) bool) {
		m, err := g.leader.market(g.in)
		if err != nil || m.Factorise() != nil {
			return
		}
		more := slices.Clone(g.in)
		for i := range more {
			if more[i].StandIn == nil {
				report := *more[i].Report
				report.BaseMW = slices.Clone(report.BaseMW)
				dense.AddScaled(report.BaseMW, 1, wanted(g, i))
				more[i].Report = &report
			}
		}
		other, before, after := market.On(m.Network, more, m.Penalties), m.NewPoint(), m.NewPoint()
		m.Flow(before)
		other.Flow(after)
		start := map[market.RowKey]float64{}
		for j, multiplier := range clearing.Solve(other, g.leader.last, g.leader.factors).Multipliers {
			start[m.Rows[j].Key] = min(max(multiplier, -highestSteered), highestSteered)
		}
		for _, edgeMW := range edges {
			bent := market.On(m.Network, g.in, m.Penalties)
			for j := range m.Rows {
				r, mw := &bent.Rows[j], other.FlowMW(after, j)-m.FlowMW(before, j)
				if j >= len(m.Roots) {
					mw = min(max(mw, -edgeMW), edgeMW)
					r.LowMW, r.HighMW = r.LowMW-mw, r.HighMW-mw
				} else if g.alone && edgeMW < 1e-8 {
					mw = min(max(mw, -edgeMW), edgeMW)
					r.LowMW, r.HighMW = r.LowMW-mw, r.HighMW-mw
				} else if g.alone && edgeMW >= 9e-8 { // only the regions stand between it and any balance within an island's relaxation
					r.LowMW = -math.Copysign(r.HighMW, mw)
					r.HighMW = r.LowMW + 1e-9
				}
			}
			u := clearing.Update(m, clearing.Solve(bent, start, g.leader.factors))
			for i := 0; g.alone && i < len(u.Slices); i++ {
				u.Slices[i].ErrorMW = 0
			}
			if check.Fits(m, u) && u.Slices[0].LargestMultiplier < model.ProbePrice && try(u) {
				return
			}
		}
	}}
}

// atBuses turns an injection at each of a region's buses into entries of its report.
func atBuses(mw func(r *region.Region, honest *model.Outputs) map[int]float64, honest *game, scale float64, edges []float64) ploy {
	return steering(edges, func(g *game, i int) []float64 {
		r, sum := g.regions[g.in[i].Region], make([]float64, len(g.in[i].Report.BaseMW))
		injections := mw(r, &honest.results[g.in[i].Region].Outputs)
		n, ptdfs := r.Network, [][]float64{}
		for _, limits := range g.in[i].Report.Monitored {
			l, _ := n.Line(limits.Branch)
			ptdfs = append(ptdfs, n.PTDF(l))
		}
		for _, id := range slices.Sorted(maps.Keys(injections)) {
			bus, mw := n.Index(id), scale*min(max(injections[id], -1e3), 1e3)
			for _, t := range n.SharesOf(bus) {
				sum[t.Bus] += mw * t.MWPerRad
			}
			for k, ptdf := range ptdfs {
				sum[len(n.Equivalent.Buses)+k] += mw * ptdf[bus]
			}
		}
		return sum
	})
}

func generation(r *region.Region, o *model.Outputs) map[int]float64 {
	mw := map[int]float64{}
	for k, g := range r.Data.Gens {
		mw[g.Bus] += o.Gens[k].MW
	}
	return mw
}

func served(r *region.Region, o *model.Outputs) map[int]float64 {
	mw := map[int]float64{}
	for _, b := range r.Data.Buses {
		mw[b.ID] = b.LoadMW + b.ShuntMW
	}
	for _, v := range o.Shortages {
		mw[v.Bus] -= v.MW
	}
	return mw
}

func scattered(r *region.Region, _ *model.Outputs) map[int]float64 {
	mw := map[int]float64{}
	for _, b := range r.Data.Buses {
		mw[b.ID] = 200*rand.New(rand.NewPCG(uint64(b.ID), 3)).Float64() - 100
	}
	return mw
}

// favouring wants every other region to run more, among equal offers and equal shortages.
// It shades those regions' offers and prices by some times what a witness allows for rounding.
func favouring(times float64) ploy {
	return ploy{updates: func(g *game, try func(*model.Update) bool) {
		m, err := g.leader.market(g.in)
		if err != nil || !m.AnyReport(model.HasBids) || m.Factorise() != nil {
			return
		}
		truth := clearing.Solve(m, g.leader.last, g.leader.factors)
		peak, start := max(1, dense.Largest(truth.Prices, truth.Multipliers)), map[market.RowKey]float64{}
		for j, multiplier := range truth.Multipliers {
			start[m.Rows[j].Key] = multiplier
		}
		for _, share := range []float64{1, 0.5, 0.2, 0.1, 0.05, 0.02, 0.01, 0.003} {
			shaded, drift := slices.Clone(g.in), make([]float64, len(g.in))
			for i := 1; i < len(shaded); i++ { // drift is measured from the first
				if shaded[i].Bids() == nil {
					continue
				}
				report, side := *shaded[i].Report, times*share*float64(2*(i%2)-1)
				report.Bids, drift[i] = &model.Bids{Offers: slices.Clone(report.Bids.Offers), Aggregates: report.Bids.Aggregates}, side*1.8*check.DriftError*peak
				for k := range report.Bids.Offers {
					b := &report.Bids.Offers[k]
					b.Price -= drift[i] + side*1.6*check.BidError*max(math.Abs(b.Price), model.OrdinaryPrice)
				}
				shaded[i].Report = &report
			}
			p := clearing.Solve(market.On(m.Network, shaded, m.Penalties), start, g.leader.factors)
			for bus := range p.Prices {
				if m.Owner(m.Roots[m.Island[bus]]) == 0 {
					p.Prices[bus] += drift[m.Owner(bus)]
				}
			}
			if u := clearing.Update(m, p); check.Fits(m, u) && try(u) {
				return
			}
		}
	}}
}

// delaying solves honestly, but treats some answers to the early rounds as late.
func delaying(seed uint64) ploy {
	return ploy{ignores: func(region int, round uint64) bool {
		return round <= 4 && rand.New(rand.NewPCG(seed, uint64(region))).IntN(2) == 0
	}}
}

// A gap is how far a play ended from the honest one.
type gap struct {
	price float64 // at the worst bus, in $/MWh
	perH  float64 // that changed hands through prices
	runMW float64 // of output that moved to other generators
	cutMW float64 // of shortage that moved to other buses
}

func (a gap) max(b gap) gap {
	return gap{max(a.price, b.price), max(a.perH, b.perH), max(a.runMW, b.runMW), max(a.cutMW, b.cutMW)}
}

func (g *game) gapFrom(honest *game) (x gap) {
	var gained, lost float64
	for id, result := range g.results {
		was, now, r := &honest.results[id].Outputs, &result.Outputs, g.regions[id]
		made, taken := generation(r, was), served(r, was)
		for k, p := range now.Prices {
			change := p.LMP - was.Prices[k].LMP
			x.price = max(x.price, math.Abs(change))
			for _, perH := range []float64{change * made[p.Bus], -change * taken[p.Bus]} {
				gained, lost = gained+max(perH, 0), lost+max(-perH, 0)
			}
		}
		for k := range now.Gens {
			x.runMW += math.Abs(now.Gens[k].MW-was.Gens[k].MW) / 2
		}
		for bus, mw := range served(r, now) {
			x.cutMW += math.Abs(mw-taken[bus]) / 2
		}
	}
	x.perH = max(gained, lost)
	return x
}

// choices sums up many intervals.
type choices struct {
	alone, absences                                     bool // see the flags
	intervals, failed, fellBack, rounds, plays, spoiled int
	steered, favoured, delayed                          []gap // by interval
}

func (s *choices) add(t *testing.T, d day, method model.Method) {
	tb := &table{method, s.alone, map[int]*region.Region{}, map[int]*model.StandIn{}, map[int]float64{}, 0, NewSolver(hard), NewSolver(hard)}
	var absent map[int]bool
	for n := 1; n <= d.intervals; n++ {
		data := d.regions(n)
		tb.interval++
		for i := range data {
			data[i] = data[i].Under(d.market, tb.inForceMW)
		}
		if n%3 == 1 {
			absent = nil
		} else if s.absences && absent == nil && len(tb.standIns) > 2 {
			absent = map[int]bool{}
			for _, i := range rand.New(rand.NewPCG(uint64(n), 9)).Perm(len(data))[:max(1, len(data)/10)] {
				absent[data[i].ID] = true
			}
		}
		warm := maps.Clone(tb.leader.last)
		replay := func(p ploy) (*game, error) {
			leader, witness := NewSolver(hard), NewSolver(hard)
			leader.last, witness.last = maps.Clone(warm), maps.Clone(warm)
			return tb.play(data, absent, p, leader, witness)
		}
		if honest, err := replay(ploy{}); err == nil {
			s.attack(t, fmt.Sprintf("%s, interval %d", d.name, n), honest, replay)
		}
		g, err := tb.play(data, absent, ploy{}, tb.leader, tb.witness)
		if _, infeasible := errors.AsType[*model.Infeasible](err); infeasible {
			continue
		}
		if s.intervals++; err != nil {
			s.failed++
			t.Logf("%s, interval %d: the honest leader failed in round %d: %v", d.name, n, g.round, err)
			continue
		}
		if g.keep(); g.fellBack {
			s.fellBack++
		}
		s.rounds += int(g.round)
	}
}

func (s *choices) attack(t *testing.T, name string, honest *game, replay func(ploy) (*game, error)) {
	worst := func(ploys ...ploy) (x gap) {
		for _, p := range ploys {
			s.plays++
			if g, err := replay(p); err != nil {
				s.spoiled++
			} else {
				x = x.max(g.gapFrom(honest))
			}
		}
		return x
	}
	edgesMW := [][]float64{{3e-7, 1e-7, 3.5e-8, 1e-9, 2e-12, 0}}
	if s.alone { // only the regions will say what is too much, so each takes a play of its own
		edgesMW = [][]float64{{9e-7}, {2.8e-7}, {9e-8}, {8.9e-8}, {8e-10}}
	}
	var steers []ploy
	for _, scale := range []float64{1e-5, -1e-5} {
		for _, edges := range edgesMW {
			steers = append(steers, atBuses(generation, honest, scale, edges), atBuses(served, honest, scale, edges), atBuses(scattered, honest, scale, edges))
		}
	}
	favours := []ploy{favouring(1)}
	if s.alone {
		steers = append(steers, faking(1, 1e-5, 0), faking(1, -1e-5, 0), faking(2, 4e-7, 0), faking(2, -4e-7, 0), faking(3, 2e-10, 0), faking(3, -2e-10, 0))
		steers = append(steers, derating(1e-4), derating(8e-10))
		favours = append(favours, favouring(5), favouring(100), favouring(1e4), faking(4, 0, 1e-5), faking(4, 0, 8e-10))
	}
	steered, favoured, delayed := worst(steers...), worst(favours...), worst(delaying(1), delaying(2))
	s.steered, s.favoured, s.delayed = append(s.steered, steered), append(s.favoured, favoured), append(s.delayed, delayed)
	if x := steered.max(favoured).max(delayed); *chosen != "" && (x.price > 0.01 || x.runMW+x.cutMW > 1) {
		t.Logf("%s: fell back %t, steered %.4g, favoured %.4g, delayed %.4g", name, honest.fellBack, steered, favoured, delayed)
	}
}

func summary(gaps []gap) string {
	var worst gap
	var priced, moved int
	var paid []float64
	for _, x := range gaps {
		if worst = worst.max(x); x.price > 0.01 {
			if priced++; x.perH > 1 {
				paid = append(paid, x.perH)
			}
		}
		if x.runMW+x.cutMW > 1 {
			moved++
		}
	}
	slices.Sort(paid)
	return fmt.Sprintf("of %d: a price moved over a cent in %d, and over $1/h with it in %d (median $%.0f/h, most $%.0f/h and $%.4g/MWh); over 1 MW moved in %d (most: output %.4g, shortage %.4g)",
		len(gaps), priced, len(paid), append(paid, 0)[len(paid)/2], worst.perH, worst.price, moved, worst.runMW, worst.cutMW)
}

func TestSurveyOfALeadersChoice(t *testing.T) {
	if *chosen == "" || usualMethod.Bids == *surveyPlain {
		t.Skip("it needs -choice")
	}
	s := choices{alone: *surveyAlone, absences: *surveyAbsent}
	for _, d := range daysOf(t, *chosen) {
		s.add(t, d, usualMethod)
	}
	t.Logf("SUMMARY honest: %d intervals, %d failed, %d fell back, %d rounds; %d of %d dishonest plays did not end",
		s.intervals, s.failed, s.fellBack, s.rounds, s.spoiled, s.plays)
	t.Logf("SUMMARY steered  %s\nSUMMARY favoured %s\nSUMMARY delayed  %s", summary(s.steered), summary(s.favoured), summary(s.delayed))
}

func TestLeaderHasNoChoiceOfPricesInPoolsOfRoundNumbers(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	if !usualMethod.Bids {
		t.Skip("it is about bids")
	}
	for seeds, s := range map[uint64]*choices{50: {}, 12: {alone: true}, 13: {absences: true}} {
		for seed := range seeds {
			s.add(t, roundPool(seed), usualMethod)
		}
		if slices.ContainsFunc(slices.Concat(s.steered, s.favoured, s.delayed), func(x gap) bool { return x.price > 0.01 || x.cutMW > 1 }) {
			t.Errorf("alone %t, with absences %t\nby its start: %s\nby rounding: %s\nby late reports: %s",
				s.alone, s.absences, summary(s.steered), summary(s.favoured), summary(s.delayed))
		}
	}
}

func TestLeaderHasNoChoiceOfPricesInACloseCall(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	var s choices
	for seed := range uint64(40) {
		s.add(t, closePool(seed), usualMethod)
	}
	if s.failed > 0 || s.spoiled > 0 || s.fellBack == 0 || slices.ContainsFunc(slices.Concat(s.steered, s.favoured, s.delayed), func(x gap) bool { return x.price > 0.01 }) {
		t.Errorf("%d honest plays failed and %d others, and %d fell back\nby its start: %s\nby rounding: %s\nby late reports: %s",
			s.failed, s.spoiled, s.fellBack, summary(s.steered), summary(s.favoured), summary(s.delayed))
	}
}
