// Package solve runs the split optimisation in one process, with no signatures,
// network or faults. The regions and the coordinator still share nothing but
// encoded messages, so it takes the rounds and finds the answers of a real pool.
package solve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/pool"
)

// spareRounds is how far past MinRounds an interval may go. Feasible and
// infeasible intervals alike end in a fifth of it.
const spareRounds = 200

// A Pool holds every side's warm state from one interval to the next. The zero
// value is ready, and starts cold.
type Pool struct {
	regions map[int]*region.Region
	readers map[int]*contingency.Reader
	solver  *coordinator.Solver
	played  uint64 // intervals so far
}

// Options steer one interval.
type Options struct {
	// MinRounds keeps the optimisation going even after it has converged.
	MinRounds int
	// Method is how regions describe their supply.
	Method model.Method
	// Interval is the interval's number. The default is one more than the last that was played.
	Interval uint64
	// Absent has the stand-in of each region that takes no part. Such a region's result has only its boundary.
	Absent map[int]*model.StandIn
	// Alter may change an update before it is sent, as a lying coordinator
	// would. The update has one slice for each of the inputs.
	Alter func(round int, inputs []model.Input, update *model.Update)
	// Progress is told how far from the optimum each round was.
	Progress func(round int, residuals model.Residuals)

	// Trace, unless it is nil, is told where the time and the bytes go.
	Trace *Trace

	// Tests put another leader here. Unless it is witnessed, nobody screens the answers to its rounds.
	lead      func(*coordinator.Solver, []model.Input) (*model.Update, error)
	witness   *coordinator.Solver
	misreport func(index int, report *model.Report)
	replay    bool // the regions do not keep the result, so the interval can be played again
}

// An Outcome is what became of one interval.
type Outcome struct {
	// Refusal is nil if the interval was solved. It is an *model.Infeasible if
	// there is proof that no dispatch exists.
	Refusal error
	// Results has one entry for each region, in order. It is also set if the
	// rounds converged but a region's final check then refused the result.
	Results []*model.Result
	// Rounds counts the updates sent. Messages and Bytes count both ways.
	Rounds          int
	Messages, Bytes int64
}

// Interval dispatches the regions, which are sorted by ID and are all under one
// market (see grid.Region.Under). Each side starts
// from where the last interval ended.
func (p *Pool) Interval(ctx context.Context, data []*grid.Region, opts Options) Outcome {
	if p.solver == nil {
		p.regions, p.solver = map[int]*region.Region{}, coordinator.NewSolver(grid.Penalties{})
		p.readers = map[int]*contingency.Reader{}
	}
	if len(data) > 0 {
		p.solver.Penalties, p.solver.Contingencies = data[0].Penalties, data[0].Contingencies
	}
	s := &session{Options: opts, solver: p.solver, data: data, inputs: make([]model.Input, len(data))}
	var ids []int
	p.played = cmp.Or(opts.Interval, p.played+1)
	for i, d := range data {
		s.inputs[i].Interval, s.inputs[i].Reserves = p.played, d.ReserveRules
		if p.regions[d.ID] == nil {
			p.regions[d.ID], p.readers[d.ID] = region.New(), new(contingency.Reader)
		}
		s.regions, s.readers = append(s.regions, p.regions[d.ID]), append(s.readers, p.readers[d.ID])
		s.inputs[i].Region, s.inputs[i].StandIn = d.ID, opts.Absent[d.ID]
		if opts.Absent[d.ID] == nil {
			ids = append(ids, d.ID)
		}
	}
	s.progress = coordinator.NewProgress(ids)
	s.Trace.begin(data, p.solver)
	err := s.run(ctx)
	s.Trace.end(s.inputs, s.round)
	for i, r := range s.regions {
		if err != nil && !opts.replay && s.inputs[i].StandIn == nil {
			r.Salvage(s.round)
		}
	}
	return Outcome{Refusal: err, Results: s.results, Rounds: int(s.round), Messages: s.link.messages.Load(), Bytes: s.link.bytes.Load()}
}

// A session is one interval under way. Its lists are all in the order of data.
type session struct {
	Options
	link link

	// The regions' side.
	data    []*grid.Region
	regions []*region.Region
	readers []*contingency.Reader

	// The coordinator's side.
	solver   *coordinator.Solver
	progress *coordinator.Progress
	inputs   []model.Input
	round    uint64
	update   *model.Update // of that round
	closing  bool          // the newest update says that its round may be the last
	results  []*model.Result
}

func (s *session) run(ctx context.Context) error {
	if err := s.eachRegionIn("open", s.open); err != nil {
		return err
	}
	interior.Reschedule(s.inputs)
	for int(s.round) < s.MinRounds+spareRounds {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err := s.playRound(); err != nil {
			return err
		}
		if final, ok := s.progress.Converged(s.mayEndWith); ok && s.secure() {
			return s.finish(final)
		}
	}
	return fmt.Errorf("the optimisation did not converge in %d rounds", s.round)
}

func (s *session) open(i int) error {
	s.regions[i].Use(s.Method)
	equivalent, report, err := s.regions[i].Open(s.data[i])
	if err != nil {
		return err
	}
	in := &s.inputs[i]
	in.Equivalent, err = send(&s.link, equivalent)
	if err != nil {
		return err
	}
	if err := in.Equivalent.Validate(); err != nil {
		return err
	}
	if s.data[i].Contingencies.On() {
		in.Lines, in.Wiring = s.regions[i].Lines(), s.regions[i].Wiring() // these are sent only when the region's network changes
	}
	if err := s.report(i, report); err != nil {
		return err
	}
	return check.Opening(in.Report)
}

func (s *session) report(i int, report *model.Report) (err error) {
	in := &s.inputs[i]
	earlier := in.Report
	if earlier != nil {
		report = report.Abridged(earlier, 0)
	}
	s.Trace.reported(i, report)
	in.Report, err = send(&s.link, report)
	if err == nil && report.Abridgement() != nil {
		in.Report, err = in.Report.Restored(earlier)
	}
	if err != nil {
		return err
	}
	if s.misreport != nil {
		s.misreport(i, in.Report)
	}
	return region.ValidateReport(in.Report, in.Equivalent)
}

// playRound has no stragglers, so each update rests on the round before's reports.
func (s *session) playRound() error {
	stop := s.Trace.start("leader")
	update, err := s.solve()
	stop()
	if err != nil {
		return err
	}
	s.Trace.round(s.round+1, s.inputs, update)
	s.round, s.update, s.closing = s.round+1, update, update.Slices[0].Closing
	if s.Alter != nil {
		s.Alter(int(s.round), s.inputs, update)
	}
	basedOn := make(map[int]uint64, len(s.inputs))
	for _, in := range s.inputs {
		basedOn[in.Region] = s.round - 1
	}
	s.progress.Issued(s.round, basedOn)
	if err := s.eachRegionIn("steps", func(i int) error { return s.step(i, &update.Slices[i]) }); err != nil {
		return err
	}
	for i, in := range s.inputs {
		if in.StandIn != nil {
			continue
		}
		s.progress.Heard(in.Region, s.round, in.Report)
		s.inputs[i].Round, s.inputs[i].Answered = s.round, update
	}
	if s.Progress != nil {
		s.Progress(int(s.round), s.progress.Residuals())
	}
	return nil
}

func (s *session) solve() (*model.Update, error) {
	if s.lead == nil {
		return s.solver.Solve(s.inputs)
	}
	u, err := s.lead(s.solver, s.inputs)
	if err == nil && s.witness != nil && s.witness.Check(s.inputs, u) != check.Follows {
		return nil, errors.New("a witness refuses an update")
	}
	return u, err
}

func (s *session) step(i int, slice *model.Slice) error {
	slice, err := send(&s.link, slice)
	if err != nil {
		return err
	}
	s.regions[i].Survey(s.solver.Skeleton()) // each agent would factor its own, to the same bits
	report, err := s.regions[i].Step(s.round, s.round-1, slice)
	if err != nil {
		return err
	}
	basedOn := s.inputs[i].Report
	if err := s.report(i, report); err != nil {
		return err
	}
	return check.Answer(basedOn, slice, s.inputs[i].Report)
}

// mayEndWith accepts only a closing round, since regions show results for no other.
func (s *session) mayEndWith(round uint64) bool {
	return round == s.round && s.closing && int(round) >= s.MinRounds
}

// finish has each region check its own part of the optimality conditions
// against its neighbours' boundaries, as it would before signing.
func (s *session) finish(final uint64) error {
	own, shown := make([]*model.Result, len(s.data)), make([]*model.Result, len(s.data))
	standIns := make([]*model.StandIn, len(s.data))
	err := s.eachRegion(func(i int) (err error) {
		var ok bool
		own[i], standIns[i], ok = s.regions[i].Result(final)
		if !ok {
			return errors.New("it has no result for the round that converged")
		}
		shown[i], err = send(&s.link, own[i])
		return err
	})
	if err != nil {
		return err
	}
	for i, in := range s.inputs {
		if in.StandIn == nil {
			continue
		}
		b, err := in.StandIn.Boundary(&s.update.Slices[i])
		if err != nil {
			return err
		}
		if err := check.HeldReserves(in.StandIn, b, in.Reserves, 1); err != nil {
			return err
		}
		own[i], standIns[i] = &model.Result{Boundary: *b}, in.StandIn.Cut(b.Cuts)
		shown[i] = own[i]
	}
	s.results = shown
	boundaries := make(map[int]*model.Boundary, len(shown))
	for i, result := range shown {
		boundaries[s.data[i].ID] = &result.Boundary
	}
	if err := s.eachRegionIn("seal", func(i int) error { return s.check(s.data[i], s.regions[i].Claim(final), boundaries) }); err != nil {
		return err
	}
	if err := s.eachRegion(func(i int) error { return checkGains(&standIns[i].Equivalent, s.regions[i].Lines(), &own[i].Boundary) }); err != nil {
		return err
	}
	if err := check.AllTallies(boundaries); err != nil {
		return err
	}
	if err := s.checkOutages(final, own, standIns, boundaries); err != nil {
		return err
	}
	for _, r := range s.regions {
		if !s.replay {
			r.Keep(final)
		}
	}
	return nil
}

// checkGains refuses a result that holds a line to its limit though the last decimal of an output would move it by more than a
// dispatch may be wrong by. A real pool takes no result from such a region: see model.Gains.
func checkGains(e *model.Equivalent, lines model.Lines, b *model.Boundary) error {
	const mostGain = 1e4
	binding := slices.DeleteFunc(slices.Clone(lines), func(l model.Line) bool { return b.Shadow(l.Branch) == 0 })
	if !slices.ContainsFunc(binding, func(l model.Line) bool { return len(l.Terms) > 0 }) {
		return nil
	}
	if gain := e.Gains(binding).Excess; gain > mostGain && !math.IsInf(gain, 1) {
		return fmt.Errorf("a series capacitor all but cancels its lines, and those that are full would carry %.0f times the power that crosses it", gain)
	}
	return nil
}

func (s *session) check(data *grid.Region, claim *check.Claim, boundaries map[int]*model.Boundary) (err error) {
	own, neighbours := claim.Result, map[int]*model.Boundary{}
	member := pool.Member{Party: pool.Agent(data.ID), Territory: pool.TerritoryOf(data)}
	for _, far := range member.Neighbours() {
		if b := boundaries[far]; b != nil && neighbours[far] == nil {
			neighbours[far], err = send(&s.link, b)
			if err != nil {
				return err
			}
		}
	}
	err = check.Result(data, own, neighbours)
	if err == nil {
		err = claim.ExactBorder(1, neighbours)
	}
	if err != nil || len(data.Interfaces) == 0 {
		return err
	}
	sharing := map[int]*model.Boundary{}
	for _, other := range s.data {
		if other != data && sharesAnInterface(data, boundaries[other.ID]) {
			sharing[other.ID], err = send(&s.link, boundaries[other.ID])
			if err != nil {
				return err
			}
		}
	}
	return check.Interfaces(&own.Boundary, sharing)
}

// sharesAnInterface takes the other region's boundary values, since an absent one's data may lack what its stand-in has.
func sharesAnInterface(data *grid.Region, other *model.Boundary) bool {
	return slices.ContainsFunc(data.Interfaces, func(f grid.LimitedInterface) bool { return other.InterfaceAt(f.ID) >= 0 })
}

// eachRegion does the work of every region that is present on all cores, and returns the error of
// the first region that has one.
func (s *session) eachRegion(work func(i int) error) error {
	return parallel.Each(len(s.data), runtime.GOMAXPROCS(0), func(i int) error {
		if s.inputs[i].StandIn != nil {
			return nil
		}
		if err := work(i); err != nil {
			return fmt.Errorf("region %d: %w", s.data[i].ID, err)
		}
		return nil
	})
}

// eachRegionIn is eachRegion for work on the critical path. A trace counts the slowest region's time under that phase.
func (s *session) eachRegionIn(phase string, work func(i int) error) error {
	took := make([]time.Duration, len(s.data))
	defer func() { s.Trace.addSlowest(phase, took) }()
	return s.eachRegion(func(i int) error {
		start := time.Now()
		defer func() { took[i] = time.Since(start) }()
		return work(i)
	})
}
