package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/clearing"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
)

// copies are the regions as their disclosures describe them.
type copies struct {
	regions []*region.Copy // nil for one that is absent
	in      []model.Input  // with the copies' reports in place of the disclosures
	solver  *Solver        // of their rounds; it starts from no pairs, so that every replica finds the same
}

// openCopies opens every region cold, so that nothing that was sent in the rounds
// before has any bearing on the central solve.
func openCopies(m *market.Problem, method model.Method) (*copies, error) {
	return openCopiesUnder(m, grid.Contingencies{}, method)
}

// openCopiesUnder are copies that screen their lines. Only a solve or a witness needs those, and never a proof.
func openCopiesUnder(m *market.Problem, contingencies grid.Contingencies, method model.Method) (*copies, error) {
	c := &copies{make([]*region.Copy, len(m.In)), slices.Clone(m.In), SolverUnder(grid.Market{Penalties: m.Penalties, Contingencies: contingencies})}
	c.solver.meter = m.Meter
	m.Meter.Add(disclosedBuses(m), market.CopiedBusNs)
	return c, c.each(func(i int, in *model.Input) error {
		r, err := region.OpenCopy(in.Report.Disclosure, in.Equivalent, c.solver.rules(), method)
		if err == nil {
			c.regions[i], in.Equivalent, in.Report, in.Answered = r, r.Network.Equivalent, r.Reported(0), nil
		}
		if err == nil && contingencies.On() {
			in.Lines = r.Lines()
		}
		return err
	})
}

// each does something for every region that is present.
func (c *copies) each(do func(i int, in *model.Input) error) error {
	errs := make([]error, len(c.in))
	dense.InParallel(len(c.in), func(i int) {
		if c.in[i].StandIn == nil {
			errs[i] = do(i, &c.in[i])
		}
	})
	return errors.Join(errs...)
}

// solveCentrally returns the schedule for the regions' disclosures.
func (s *Solver) solveCentrally(m *market.Problem) (*model.Update, error) {
	return s.schedules.get(m, s.rules(), func() (*model.Update, error) { return s.playCopies(m) })
}

// playCopies plays the ordinary rounds with copies of the regions: with bids, and
// if those fail, without.
func (s *Solver) playCopies(m *market.Problem) (*model.Update, error) {
	// Nothing is private any more, so the copies bid widely.
	c, err := openCopiesUnder(m, s.Contingencies, model.Method{Bids: true, Window: centralWindow})
	if err != nil {
		return nil, err
	}
	worst := c.strangest(m)
	if worst.unfit != nil { // the pool must be left the time to go on without that region
		s.allow(unfitParts)
	}
	afterRound := func(c *copies, round uint64, u *model.Update) {
		before := worst.unfit
		if c.burdens(worst, round, u); before == nil && worst.unfit != nil {
			m.Meter.Cut(max(s.TimeLeft/unfitParts, time.Duration(disclosedBuses(m))*ordinaryBusTime))
		}
	}
	u, err := c.solve(m, centralBidRounds, afterRound)
	if _, failed := errors.AsType[*model.Failure](err); failed && !m.Meter.Exhausted() {
		if c, err = openCopiesUnder(m, s.Contingencies, model.Method{}); err == nil {
			u, err = c.solve(m, maxCentralRounds, afterRound)
		}
	}
	if _, failed := errors.AsType[*model.Failure](err); failed && worst.unfit != nil {
		return nil, worst.unfit
	}
	return u, err
}

// sameData reports whether two inputs to a central solve say the same.
func sameData(a, b model.Input) bool {
	return a.Interval == b.Interval && a.StandIn == b.StandIn && (a.StandIn != nil ||
		slices.Equal(a.Equivalent.Buses, b.Equivalent.Buses) && a.Report.Disclosure.Equal(b.Report.Disclosure))
}

// solve plays at most so many rounds, and calls afterRound after each.
func (c *copies) solve(m *market.Problem, rounds uint64, afterRound func(c *copies, round uint64, u *model.Update)) (*model.Update, error) {
	solver, work := c.solver, int64(0)
	clear := func(linear *market.Problem) (*model.Update, error) {
		if proof := solver.refuteCentrally(m, linear); proof != nil {
			return nil, proof
		}
		linear.Central = true
		linear.Budget, linear.AuctionBudget = market.MaxDualWork, clearing.MaxCentralWork-work
		u, err := solver.clear(linear)
		work += linear.Work
		return u, err
	}
	for round := uint64(1); round <= rounds && work < clearing.MaxCentralWork && !m.Meter.Exhausted(); round++ {
		m.Meter.Add(disclosedBuses(m), market.SteppedBusNs)
		for _, in := range c.in { // a schedule always has fine parts (see stiff.go), and plain copies stay plain
			if r := in.Report; r != nil {
				if r.Huge = true; r.Steps < model.BidStep-model.ColdSteps {
					r.Steps = 0
				}
			}
		}
		plain, err := solver.market(c.in)
		if err != nil {
			return nil, err
		}
		u, err := solver.withPairs(plain, clear)
		if err != nil {
			return nil, err
		}
		if err := c.each(func(i int, in *model.Input) (err error) {
			c.regions[i].Survey(solver.Skeleton())
			in.Round, in.Answered = round, u
			in.Report, err = c.regions[i].Step(round, round-1, &u.Slices[i])
			return err
		}); err != nil {
			return nil, err
		}
		afterRound(c, round, u)
		if len(c.unconverged()) == 0 && solver.Secure(c.in) == nil {
			u = c.schedule(round, u, centralSignals(m))
			if linear, err := solver.market(c.in); err == nil { // it has the copies' equivalents, which the check will use
				clearing.SumIslands(linear, u)
			}
			if check.Fits(m, u) && optimal(m, c, u, check.IssuedTolerance) == nil {
				return u, nil
			}
		}
	}
	return nil, &model.Failure{Cause: "the central solve did not converge", Suspects: c.unconverged()}
}

// refuteCentrally looks for a proof in the copies' market, which it states for the disclosed one.
// Witnesses will not have the copies' reports, so the proof is worked out again as they will do it.
func (s *Solver) refuteCentrally(disclosed, linear *market.Problem) *model.Infeasible {
	// The copies' support is for prices that include those of limits that give way, so where hard and
	// soft limits both bind it proves nothing. Once the hard ones' prices have run away, those alone may.
	weights, heaviest := check.WeightsOf(linear, s.last)
	if proof := s.refute(linear); proof != nil {
		weights = proof.Weights
	} else if heaviest < model.MaxMultiplier/100 {
		return nil
	}
	disclosed.Pairs = linear.Pairs
	if f := find(disclosed, weights, check.EchoError); f.MissMW > check.ProvenMissMW {
		return f.Proof(weights)
	}
	return nil
}

func (c *copies) unconverged() (regions []int) {
	for _, in := range c.in {
		if in.Report != nil && !in.Report.Converged() {
			regions = append(regions, in.Region)
		}
	}
	return regions
}

func centralSignals(m *market.Problem) model.Signals {
	return model.Signals{SlopeScale: model.ColdSlopeScale, Closing: true, RelaxationMW: m.RelaxationMW, LineCap: m.LinePriceCap, Disclose: true}
}

// schedule restates a round in which every copy converged, for the real regions.
func (c *copies) schedule(round uint64, u *model.Update, signals model.Signals) *model.Update {
	u = &model.Update{Slices: slices.Clone(u.Slices)}
	for i, r := range c.regions {
		slice := &u.Slices[i]
		if slice.Signals, slice.Monitor = signals, nil; r != nil {
			slice.LineShadows, slice.TakenMW, slice.Schedule = nil, nil, r.Schedule(round)
		}
	}
	return u
}

// examineSchedule judges an update that fits, when every region has disclosed.
// The optimality conditions leave equal offers open, so a witness also makes the solve itself. That
// starts from nothing but the disclosures. Processors may round it differently, so a difference is no proof.
// A witness that cannot finish that solve does not countersign, since a leader could otherwise wait until none can.
func (s *Solver) examineSchedule(m *market.Problem, u *model.Update) (flaw *check.Flaw, rest func() check.Verdict) {
	c, err := openCopies(m, model.Method{})
	if err != nil {
		return nil, nil
	}
	if optimal(m, c, u, check.FollowsTolerance) != nil {
		if err := optimal(m, c, u, check.ProvenTolerance); err != nil {
			return &check.Flaw{What: err.Error()}, nil
		}
		return nil, nil
	}
	return nil, func() check.Verdict {
		if s.Contingencies.On() && secureSchedule(m, s.Contingencies, u) != nil {
			return check.Doubtful
		}
		if own, err := s.solveCentrally(m); err != nil || !slices.EqualFunc(own.Slices, u.Slices, sameSchedule) {
			return check.Doubtful
		}
		return check.Follows
	}
}

// sameSchedule compares two valid slices of a central solve, to 10 kW and a tenth of a cent. The shadow
// prices count too, since the prices inside a region follow from those.
func sameSchedule(a, b model.Slice) bool {
	near := func(bound float64) func(x, y float64) bool {
		return func(x, y float64) bool { return dense.Within(bound+1e-9*math.Abs(x), x-y) }
	}
	samePrice := near(1e-3)
	if !slices.EqualFunc(slices.Concat(a.Prices, a.TieShadows, a.LineShadows), slices.Concat(b.Prices, b.TieShadows, b.LineShadows), samePrice) {
		return false
	}
	if a.Schedule == nil {
		return true
	}
	ours, theirs := model.Boundary{Binding: a.Schedule.Binding}, model.Boundary{Binding: b.Schedule.Binding}
	differs := func(c model.Constraint) bool { return !samePrice(ours.Shadow(c.Branch), theirs.Shadow(c.Branch)) }
	return !slices.ContainsFunc(slices.Concat(ours.Binding, theirs.Binding), differs) && slices.EqualFunc(a.Schedule.OutputMW, b.Schedule.OutputMW, near(0.01))
}

// optimal checks every region's part of the optimality conditions.
func optimal(m *market.Problem, c *copies, u *model.Update, k check.ToleranceFactor) error {
	claims, boundaries := make([]check.Claim, len(m.In)), map[int]*model.Boundary{}
	for i, in := range m.In {
		slice := &u.Slices[i]
		if slice.Signals != centralSignals(m) || (in.StandIn == nil) == (slice.Schedule == nil) {
			return errors.New("the update is not a central solve")
		}
		if in.StandIn != nil {
			b, err := in.StandIn.Boundary(slice)
			if boundaries[in.Region] = b; err != nil {
				return err
			}
			continue
		}
		claim, err := c.regions[i].ClaimOn(slice)
		if err != nil {
			return err
		}
		claims[i] = claim
		if err := claims[i].Result.Validate(); err != nil {
			return err
		}
		boundaries[in.Region] = &claims[i].Result.Boundary
	}
	errs := make([]error, len(m.In))
	dense.InParallel(len(m.In), func(i int) {
		in := &m.In[i]
		if in.StandIn != nil {
			errs[i] = check.StandInWithin(in.StandIn, boundaries[in.Region], k, boundaries)
		} else if err := errors.Join(c.regions[i].CheckClaim(claims[i], k), claims[i].CheckBorderWithin(k, boundaries)); err != nil {
			errs[i] = fmt.Errorf("region %d: %w", in.Region, err)
		}
	})
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return cmp.Or(check.SomeInterfaces(boundaries, k, check.EveryInterface), c.audit(claims, boundaries, k))
}

// probe returns the market in which the copies monitor the lines that have
// weights, and report their support at the prices that those imply. It is nil if
// the weights do not fit the disclosures.
func probe(m *market.Problem, weights []model.Weight) *market.Problem {
	weighed := weighedLines(m, weights)
	c, err := openCopies(m, model.Method{})
	if err != nil || c.each(func(i int, in *model.Input) error {
		in.Report = c.regions[i].Reopen(weighed[in.Region])
		return region.ValidateReport(in.Report, in.Equivalent)
	}) != nil {
		return nil
	}
	probed, err := market.New(c.in, m.Penalties)
	if err != nil || probed.Factorise() != nil {
		return nil
	}
	probed.AddSums(m.Pairs)
	p := check.Weigh(probed, weights)
	if p == nil {
		return nil
	}
	net := probed.Net(p.Multipliers)
	for i, r := range c.regions {
		if r != nil {
			c.in[i].Report.Support, c.in[i].Report.Exports = r.SupportAt(probed.Buses(p.Prices, i), probed.Lines(net, i))
		}
	}
	return probed
}

// weighedLines lists, by region, the lines that some weights bear on. Every report monitors those of interfaces.
func weighedLines(m *market.Problem, weights []model.Weight) map[int][]int {
	lines, weighed := map[int][]int{}, map[market.RowKey]bool{}
	for _, w := range weights {
		lines[w.Region], weighed[market.KeyOfWeight(w)] = append(lines[w.Region], w.Branch), true
	}
	for i := range m.Pairs {
		if s := &m.Pairs[i]; weighed[market.KeyOfSum(s)] {
			for _, p := range s.Parts {
				lines[p.Region] = append(lines[p.Region], p.Branch)
			}
		}
	}
	return lines
}

// find is farkas for any market. One whose regions have disclosed their data has no support in its
// reports, so their copies give that.
func find(m *market.Problem, weights []model.Weight, tolerance float64) check.Finding {
	if m.Disclosed() {
		m = probe(m, weights)
	}
	if m == nil {
		return check.Finding{}
	}
	return check.Farkas(m, weights, tolerance)
}
