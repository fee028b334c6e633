package admm

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/grid"
)

// A schedule is checked by running, for every region, the very checks that the
// region and the replicas will make of its claim, and later of its border. Each
// step from leader to witness to region has more leeway than the last. So a region
// never has to decline a schedule that an honest witness accepted, and a leader
// cannot get it left out by aiming at the edge of a tolerance.
const (
	issuedLeeway  leeway = 0.7
	followsLeeway leeway = 0.8
	provenLeeway  leeway = 10
)

// copies are the regions as their disclosures describe them.
type copies struct {
	regions []*Copy // nil for one that is absent
	in      []Input // with the copies' reports in place of the disclosures
	solver  *Solver // of their rounds; it starts from no pairs, so that every replica finds the same
}

// copies opens every region cold, so that nothing that was sent in the rounds
// before has any bearing on the central solve.
func (m *market) copies(method Method) (*copies, error) {
	return m.copiesUnder(grid.Contingencies{}, method)
}

// copiesUnder are copies that screen their lines. Only a solve or a witness needs those, and never a proof.
func (m *market) copiesUnder(contingencies grid.Contingencies, method Method) (*copies, error) {
	c := &copies{make([]*Copy, len(m.in)), slices.Clone(m.in), SolverUnder(grid.Market{Penalties: m.Penalties, Contingencies: contingencies})}
	c.solver.meter = m.meter
	m.meter.add(m.disclosedBuses(), copiedBusNs)
	return c, c.each(func(i int, in *Input) error {
		r, err := in.Report.Disclosure.open(in.Equivalent, c.solver.rules(), method)
		if err == nil {
			c.regions[i], in.Equivalent, in.Report, in.Answered = r, r.interior.equivalent, r.Reported(0), nil
		}
		if err == nil && contingencies.On() {
			in.Lines = r.Lines()
		}
		return err
	})
}

// each does something for every region that is present.
func (c *copies) each(do func(i int, in *Input) error) error {
	errs := make([]error, len(c.in))
	inParallel(len(c.in), func(i int) {
		if c.in[i].StandIn == nil {
			errs[i] = do(i, &c.in[i])
		}
	})
	return errors.Join(errs...)
}

// solveCentrally returns the schedule for the regions' disclosures.
func (s *Solver) solveCentrally(m *market) (*Update, error) {
	return s.schedules.get(m, s.rules(), func() (*Update, error) { return s.playCopies(m) })
}

// playCopies plays the ordinary rounds with copies of the regions: with bids, and
// if those fail, without.
func (s *Solver) playCopies(m *market) (*Update, error) {
	// Nothing is private any more, so the copies bid widely.
	c, err := m.copiesUnder(s.Contingencies, Method{Bids: true, Window: centralWindow})
	if err != nil {
		return nil, err
	}
	worst := c.strangest(m)
	if worst.unfit != nil { // the pool must be left the time to go on without that region
		s.allow(unfitParts)
	}
	watch := func(c *copies, round uint64, u *Update) {
		before := worst.unfit
		if c.burdens(worst, round, u); before == nil && worst.unfit != nil {
			m.meter.cut(max(s.TimeLeft/unfitParts, time.Duration(m.disclosedBuses())*ordinaryBusTime))
		}
	}
	u, err := c.solve(m, centralBidRounds, watch)
	if _, failed := errors.AsType[*Failure](err); failed && !m.meter.exhausted() {
		if c, err = m.copiesUnder(s.Contingencies, Method{}); err == nil {
			u, err = c.solve(m, maxCentralRounds, watch)
		}
	}
	if _, failed := errors.AsType[*Failure](err); failed && worst.unfit != nil {
		return nil, worst.unfit
	}
	return u, err
}

// sameData reports whether two inputs to a central solve say the same.
func sameData(a, b Input) bool {
	return a.Interval == b.Interval && a.StandIn == b.StandIn && (a.StandIn != nil ||
		slices.Equal(a.Equivalent.Buses, b.Equivalent.Buses) && a.Report.Disclosure.equal(b.Report.Disclosure))
}

// solve plays at most so many rounds, and calls watch after each.
func (c *copies) solve(m *market, rounds uint64, watch func(c *copies, round uint64, u *Update)) (*Update, error) {
	solver, work := c.solver, int64(0)
	clear := func(linear *market) (*Update, error) {
		if proof := solver.refuteCentrally(m, linear); proof != nil {
			return nil, proof
		}
		linear.central = true
		linear.budget, linear.auctionBudget = maxDualWork, maxCentralWork-work
		u, err := solver.clear(linear)
		work += linear.work
		return u, err
	}
	for round := uint64(1); round <= rounds && work < maxCentralWork && !m.meter.exhausted(); round++ {
		m.meter.add(m.disclosedBuses(), steppedBusNs)
		for _, in := range c.in { // a schedule always has fine parts (see stiff.go), and plain copies stay plain
			if r := in.Report; r != nil {
				if r.Huge = true; r.Steps < bidStep-coldSteps {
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
		if err := c.each(func(i int, in *Input) (err error) {
			c.regions[i].Survey(solver.Skeleton())
			in.Round, in.Answered = round, u
			in.Report, err = c.regions[i].Step(round, round-1, &u.Slices[i])
			return err
		}); err != nil {
			return nil, err
		}
		watch(c, round, u)
		if len(c.unsettled()) == 0 && solver.Secure(c.in) == nil {
			u = c.schedule(round, u, m.centralSignals())
			if linear, err := solver.market(c.in); err == nil { // it has the copies' equivalents, which the check will use
				linear.sumIslands(u)
			}
			if m.fits(u) && m.optimal(c, u, issuedLeeway) == nil {
				return u, nil
			}
		}
	}
	return nil, &Failure{"the central solve did not converge", c.unsettled()}
}

// refuteCentrally looks for a proof in the copies' market, which it states for the disclosed one.
// Witnesses will not have the copies' reports, so the proof is worked out again as they will do it.
func (s *Solver) refuteCentrally(disclosed, linear *market) *Infeasible {
	// The copies' reach is for prices that include those of limits that give way, so where hard and
	// soft limits both bind it proves nothing. Once the hard ones' prices have run away, those alone may.
	weights, heaviest := linear.weightsOf(s.last)
	if proof := s.refute(linear); proof != nil {
		weights = proof.Weights
	} else if heaviest < maxMultiplier/100 {
		return nil
	}
	disclosed.pairs = linear.pairs
	if f := disclosed.find(weights, echoError); f.missMW > provenMissMW {
		return f.proof(weights)
	}
	return nil
}

func (c *copies) unsettled() (regions []int) {
	for _, in := range c.in {
		if in.Report != nil && !in.Report.Settled() {
			regions = append(regions, in.Region)
		}
	}
	return regions
}

func (m *market) centralSignals() Signals {
	return Signals{Eps: coldEps, Closing: true, SlackMW: m.slackMW, LineCap: m.LinePriceCap, Disclose: true}
}

// schedule restates a round in which every copy settled, for the real regions.
func (c *copies) schedule(round uint64, u *Update, signals Signals) *Update {
	u = &Update{Slices: slices.Clone(u.Slices)}
	for i, r := range c.regions {
		slice := &u.Slices[i]
		if slice.Signals, slice.Watch = signals, nil; r != nil {
			slice.LineShadows, slice.TakenMW, slice.Schedule = nil, nil, r.schedule(round)
		}
	}
	return u
}

// examineSchedule judges an update that fits, when every region has disclosed.
// The optimality conditions leave equal offers open, so a witness also makes the solve itself. That
// starts from nothing but the disclosures. Processors may round it differently, so a difference is no proof.
// A witness that cannot finish that solve does not countersign, since a leader could otherwise wait until none can.
func (s *Solver) examineSchedule(m *market, u *Update) (flaw *Flaw, rest func() Verdict) {
	c, err := m.copies(Method{})
	if err != nil {
		return nil, nil
	}
	if m.optimal(c, u, followsLeeway) != nil {
		if err := m.optimal(c, u, provenLeeway); err != nil {
			return &Flaw{What: err.Error()}, nil
		}
		return nil, nil
	}
	return nil, func() Verdict {
		if s.Contingencies.On() && m.secureSchedule(s.Contingencies, u) != nil {
			return Doubtful
		}
		if own, err := s.solveCentrally(m); err != nil || !slices.EqualFunc(own.Slices, u.Slices, sameSchedule) {
			return Doubtful
		}
		return Follows
	}
}

// sameSchedule compares two valid slices of a central solve, to 10 kW and a tenth of a cent. The shadow
// prices count too, since the prices inside a region follow from those.
func sameSchedule(a, b Slice) bool {
	near := func(bound float64) func(x, y float64) bool {
		return func(x, y float64) bool { return within(bound+1e-9*math.Abs(x), x-y) }
	}
	samePrice := near(1e-3)
	if !slices.EqualFunc(slices.Concat(a.Prices, a.TieShadows, a.LineShadows), slices.Concat(b.Prices, b.TieShadows, b.LineShadows), samePrice) {
		return false
	}
	if a.Schedule == nil {
		return true
	}
	ours, theirs := Boundary{Binding: a.Schedule.Binding}, Boundary{Binding: b.Schedule.Binding}
	differs := func(c Constraint) bool { return !samePrice(ours.shadow(c.Branch), theirs.shadow(c.Branch)) }
	return !slices.ContainsFunc(slices.Concat(ours.Binding, theirs.Binding), differs) && slices.EqualFunc(a.Schedule.OutputMW, b.Schedule.OutputMW, near(0.01))
}

// optimal checks every region's part of the optimality conditions.
func (m *market) optimal(c *copies, u *Update, k leeway) error {
	claims, boundaries := make([]Claim, len(m.in)), map[int]*Boundary{}
	for i, in := range m.in {
		slice := &u.Slices[i]
		if slice.Signals != m.centralSignals() || (in.StandIn == nil) == (slice.Schedule == nil) {
			return errors.New("the update is not a central solve")
		}
		if in.StandIn != nil {
			b, err := in.StandIn.Boundary(slice)
			if boundaries[in.Region] = b; err != nil {
				return err
			}
			continue
		}
		claim, err := c.regions[i].claimOn(slice)
		if err != nil {
			return err
		}
		claims[i] = claim
		if err := claims[i].Result.Validate(); err != nil {
			return err
		}
		boundaries[in.Region] = &claims[i].Result.Boundary
	}
	errs := make([]error, len(m.in))
	inParallel(len(m.in), func(i int) {
		in := &m.in[i]
		if in.StandIn != nil {
			errs[i] = in.StandIn.check(boundaries[in.Region], k, boundaries)
		} else if err := errors.Join(c.regions[i].checkClaim(claims[i], k), claims[i].checkBorder(k, boundaries)); err != nil {
			errs[i] = fmt.Errorf("region %d: %w", in.Region, err)
		}
	})
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return cmp.Or(checkInterfaces(boundaries, k, everyInterface), c.audit(claims, boundaries, k))
}

// probe returns the market in which the copies watch the lines that have
// weights, and report their reach at the prices that those imply. It is nil if
// the weights do not fit the disclosures.
func (m *market) probe(weights []Weight) *market {
	weighed := m.weighedLines(weights)
	c, err := m.copies(Method{})
	if err != nil || c.each(func(i int, in *Input) error {
		in.Report = c.regions[i].reopen(weighed[in.Region])
		return in.Report.Validate(in.Equivalent)
	}) != nil {
		return nil
	}
	probed, err := marketOf(c.in, m.Penalties)
	if err != nil || probed.factorise() != nil {
		return nil
	}
	probed.addSums(m.pairs)
	p := probed.weigh(weights)
	if p == nil {
		return nil
	}
	net := probed.net(p.multipliers)
	for i, r := range c.regions {
		if r != nil {
			c.in[i].Report.Reach, c.in[i].Report.Exports = r.reachAt(probed.buses(p.prices, i), probed.lines(net, i))
		}
	}
	return probed
}

// weighedLines lists, by region, the lines that some weights bear on. Every report watches those of interfaces.
func (m *market) weighedLines(weights []Weight) map[int][]int {
	lines, weighed := map[int][]int{}, map[rowKey]bool{}
	for _, w := range weights {
		lines[w.Region], weighed[w.key()] = append(lines[w.Region], w.Branch), true
	}
	for i := range m.pairs {
		if s := &m.pairs[i]; weighed[s.key()] {
			for _, p := range s.Parts {
				lines[p.Region] = append(lines[p.Region], p.Branch)
			}
		}
	}
	return lines
}
