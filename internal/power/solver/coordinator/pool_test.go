package coordinator

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/region"
)

// hard is a market without penalty prices.
var hard grid.Penalties

// narrow is the method of a pool that has chosen bids within a cent.
var narrow = model.Method{Bids: true, Window: 0.01}

// admm is the method of a pool that has chosen ADMM rounds.
var admm = model.Method{Window: 0.01}

// usualMethod is that of a test pool, unless its test chooses one.
var usualMethod model.Method

var methodFlag = flag.String("method", "", "run the tests under bids or admm alone, and not under both")

// TestMain runs every test under both methods, whatever fails under the first.
// But a plain `go test`, with no -run and no long tests, plays only bids.
func TestMain(m *testing.M) {
	flag.Parse()
	methods, names := map[string]model.Method{"bids": narrow, "admm": admm}, []string{"bids", "admm"}
	if *methodFlag != "" {
		names = []string{*methodFlag}
	} else if !longtest.Enabled() && flag.Lookup("test.run").Value.String() == "" {
		names = names[:1]
	}
	code := 0
	for _, name := range names {
		method, known := methods[name]
		// The process that plays an open bug is given the flags that are set.
		if !known || flag.Set("method", name) != nil {
			log.Fatal("-method takes bids or admm")
		}
		usualMethod = method
		if m.Run() != 0 {
			fmt.Printf("The failures just above are under -method %s.\n", name)
			code = 1
		}
	}
	os.Exit(code)
}

// lost is the lateness of an update that never reaches its region.
const lost = -1

// A testPool plays intervals in ticks, each as long as a round. In every tick
// the leader reads the reports that have arrived, and sends an update if that
// is worthwhile. It checks every message and every update as a replica would.
type testPool struct {
	regions   map[int]*region.Region
	leader    *Solver
	witness   *Solver
	standIns  map[int]*model.StandIn
	saved     gridtest.Dispatch
	covered   map[int]*grid.Region // each region's data when it last signed
	published map[int]*model.Outputs
	priced    map[int]map[[2]int]float64 // the pool's pairs when each region last signed

	claims, withdrawn int // those shown, and those that failed their region's own check

	method    model.Method
	absent    map[int]bool
	judgeHeld bool // the prices of a dispatch with stand-ins are checked too
	unjudged  bool // there is no independent check, but only those of the regions and the witness
	minRounds uint64
	lateness  func(region int, round uint64) int  // ticks by which an answer is late
	before    func(iv *interval)                  // runs before each solve
	judge     func(data []*grid.Region)           // adapts the data for the independent check
	observe   func(iv *interval, u *model.Update) // sees each update before the regions do
	hostile   map[int]Optimiser                   // these answer for their regions, and may be left out
}

// An Optimiser is a Region, or an attacker in its place.
type Optimiser interface {
	Open(*grid.Region) (*model.Equivalent, *model.Report, error)
	Step(round, basedOn uint64, slice *model.Slice) (*model.Report, error)
}

func (p *testPool) optimiser(region int) Optimiser {
	if o := p.hostile[region]; o != nil {
		return o
	}
	return p.regions[region]
}

// An interval is one under way, and then its outcome.
type interval struct {
	*testPool
	data     []*grid.Region
	in       []model.Input
	basedOn  map[int]uint64
	progress *Progress
	mail     map[int][]letter // by tick of arrival
	nextFree map[int]int      // links keep their order
	updates  []*model.Update
	inputs   [][]model.Input // of each update
	leftOut  map[int]error   // hostile regions, and why

	round, final uint64
	restarted    uint64 // the last round before a region was left out
	ticks        int
	unhinted     int // rounds that would have been the last, but for the Closing hint
	solving      time.Duration
	checking     time.Duration
	results      map[int]*model.Result
	boundaries   map[int]*model.Boundary
	dispatch     gridtest.Dispatch
}

type letter struct {
	input  int
	round  uint64
	report *model.Report
	fault  error // what the checks of the report found
}

func newTestPool() *testPool {
	return &testPool{method: usualMethod, regions: map[int]*region.Region{}, leader: NewSolver(hard), witness: NewSolver(hard),
		standIns: map[int]*model.StandIn{}, covered: map[int]*grid.Region{}, published: map[int]*model.Outputs{}, priced: map[int]map[[2]int]float64{}}
}

// solve plays an interval that must end with a right answer.
func (p *testPool) solve(t testing.TB, data []*grid.Region) *interval {
	t.Helper()
	iv, err := p.play(data)
	if err != nil {
		t.Fatalf("round %d: %v", iv.round, err)
	}
	return iv
}

// refuse plays an interval that must end with a proof that a new witness accepts.
func (p *testPool) refuse(t testing.TB, data []*grid.Region) (*interval, *model.Infeasible) {
	t.Helper()
	iv, err := p.play(data)
	var proof *model.Infeasible
	if !errors.As(err, &proof) {
		t.Fatalf("round %d: want a proof of infeasibility, got %v", iv.round, err)
	}
	if !NewSolver(data[0].Penalties).CheckInfeasible(iv.in, proof) {
		t.Fatalf("a witness rejects the proof that %v", proof)
	}
	return iv, proof
}

func (p *testPool) play(data []*grid.Region) (*interval, error) {
	iv := &interval{testPool: p, data: data, in: make([]model.Input, len(data)), basedOn: map[int]uint64{},
		mail: map[int][]letter{}, nextFree: map[int]int{}, leftOut: map[int]error{}}
	p.leader.Penalties, p.witness.Penalties = data[0].Penalties, data[0].Penalties
	p.leader.Contingencies, p.witness.Contingencies = data[0].Contingencies, data[0].Contingencies
	var present []int
	for _, d := range data {
		if !p.absent[d.ID] {
			present = append(present, d.ID)
		}
	}
	iv.progress = NewProgress(present)
	for i := range data {
		if err := iv.open(i); err != nil {
			return iv, err
		}
	}
	for idle := 0; iv.round < p.minRounds+200; iv.ticks++ {
		for _, l := range iv.mail[iv.ticks] {
			if err := iv.hear(l); err != nil {
				return iv, err
			}
		}
		var done bool
		iv.final, done = iv.progress.Converged(iv.mayEnd)
		// The answers to an earlier round cannot be screened once disclosures have replaced them.
		unscreened := done && iv.leader.Contingencies.On() && !iv.leader.screens(iv.in) && !iv.updates[iv.final-1].Slices[0].Disclose
		if done && !unscreened && !iv.leaveOutSpoilers() && iv.leader.Secure(iv.in) == nil {
			return iv, iv.finish()
		}
		// The leader's patience covers updates that were lost.
		if idle++; iv.progress.Worthwhile() || iv.round < p.minRounds || idle > 60 {
			if err := iv.issue(); err != nil {
				return iv, err
			}
			idle = 0
		}
	}
	return iv, fmt.Errorf("no convergence: %+v", iv.progress.Residuals())
}

func (iv *interval) open(i int) error {
	id := iv.data[i].ID
	if iv.absent[id] {
		iv.in[i] = model.Input{Region: id, StandIn: iv.standIns[id], Reserves: iv.data[i].ReserveRules}
		return iv.standIns[id].Validate()
	}
	if iv.regions[id] == nil {
		iv.regions[id] = region.New()
	}
	iv.regions[id].Use(iv.method)
	e, report, err := iv.optimiser(id).Open(iv.data[i])
	if err != nil {
		return err
	}
	iv.in[i] = model.Input{Region: id, Equivalent: e, Saved: iv.standIns[id], Reserves: iv.data[i].ReserveRules}
	if iv.data[i].Contingencies.On() {
		iv.in[i].Lines, iv.in[i].Wiring = iv.regions[id].Lines(), iv.regions[id].Wiring()
	}
	return iv.hear(letter{i, 0, report, errors.Join(region.ValidateReport(report, e), check.Opening(report), check.Exports(report, e, iv.data[i].Penalties))})
}

func (iv *interval) hear(l letter) error {
	id := iv.in[l.input].Region
	if iv.leftOut[id] != nil {
		return nil
	}
	if l.fault != nil {
		return iv.leaveOut(id, l.fault)
	}
	iv.in[l.input].Report, iv.basedOn[id] = l.report, l.round
	if l.round > 0 {
		iv.in[l.input].Round, iv.in[l.input].Answered = l.round, iv.updates[l.round-1]
	}
	iv.progress.Heard(id, l.round, l.report)
	return nil
}

func (iv *interval) mayEnd(round uint64) bool {
	for _, in := range iv.in {
		if in.Report != nil && round >= iv.minRounds {
			closing := iv.updates[round-1].Slices[0].Closing
			if !closing {
				iv.unhinted++
			}
			return closing && round > iv.restarted
		}
	}
	return false
}

func (iv *interval) issue() error {
	if iv.before != nil {
		iv.before(iv)
	}
	start := time.Now()
	u, err := iv.leader.Solve(iv.in)
	iv.solving += time.Since(start)
	if unfit, ok := errors.AsType[*Unfit](err); ok && iv.witness.CheckUnfit(iv.in, unfit.Region) {
		return iv.leaveOut(unfit.Region, err)
	}
	if err != nil {
		return err
	}
	start = time.Now()
	if verdict := iv.witness.Check(iv.in, u); verdict != check.Follows {
		return fmt.Errorf("an honest update %v", verdict)
	}
	iv.checking += time.Since(start)
	iv.round++
	iv.progress.Issued(iv.round, iv.basedOn)
	if iv.observe != nil {
		iv.observe(iv, u)
	}
	skeleton := iv.leader.Skeleton()
	if signals := u.Slices[0].Signals; signals.Disclose && signals.Closing && skeleton != nil { // a region may have been left out since
		skeleton, _ = model.NewSkeleton(iv.leader.network.Equivalents)
	}
	for i, in := range iv.in {
		late := 0
		if iv.lateness != nil {
			late = iv.lateness(in.Region, iv.round)
		}
		if in.StandIn != nil || late == lost {
			continue
		}
		iv.regions[in.Region].Survey(skeleton)
		report, err := iv.optimiser(in.Region).Step(iv.round, iv.basedOn[in.Region], &u.Slices[i])
		if err != nil {
			return err
		}
		fault := errors.Join(region.ValidateReport(report, in.Equivalent), check.Answer(in.Report, &u.Slices[i], report))
		if fault == nil && iv.optimiser(in.Region) == Optimiser(iv.regions[in.Region]) {
			fault = iv.judgeAnswer(i, report, &u.Slices[i])
		}
		arrival := max(iv.ticks+1+late, iv.nextFree[i])
		iv.mail[arrival], iv.nextFree[i] = append(iv.mail[arrival], letter{i, iv.round, report, fault}), arrival
	}
	iv.updates, iv.inputs = append(iv.updates, u), append(iv.inputs, slices.Clone(iv.in))
	return nil
}

// judgeAnswer holds a region's answer to all that a replica would hold it to.
func (iv *interval) judgeAnswer(i int, report *model.Report, slice *model.Slice) error {
	in, outline := iv.in[i], iv.data[i].Outline()
	if err := check.Report(report, in.Equivalent, &outline, len(iv.data[i].Buses)); err != nil {
		return err
	}
	if report.Residuals.MismatchMW == 2*model.ConvergedMismatchMW {
		iv.withdrawn++
	}
	claim := iv.regions[in.Region].Claim(iv.round)
	if (claim != nil) != report.MustClaim(slice) {
		return errors.New("a result is missing, or shown too soon")
	}
	if claim == nil {
		return nil
	}
	iv.claims++
	return errors.Join(claim.Consistent(&outline), region.CheckFollows(*claim, in.Report, slice))
}

// finish runs every region's own check, and then the independent one.
func (iv *interval) finish() (err error) {
	iv.results, iv.boundaries, iv.dispatch = map[int]*model.Result{}, map[int]*model.Boundary{}, gridtest.NewDispatch()
	standIns, judged := map[int]*model.StandIn{}, make([]*grid.Region, len(iv.in))
	for i, in := range iv.in {
		id := in.Region
		if in.StandIn != nil {
			judged[i] = iv.saved.Hold(iv.covered[id])
			if iv.boundaries[id], err = in.StandIn.Boundary(&iv.updates[iv.final-1].Slices[i]); err != nil {
				return err
			}
			for _, v := range iv.boundaries[id].Curtailed {
				judged[i].Buses[slices.IndexFunc(judged[i].Buses, func(b grid.Bus) bool { return b.ID == v.Bus })].LoadMW -= v.MW
			}
			continue
		}
		result, standIn, ok := iv.regions[id].Result(iv.final)
		if !ok {
			return fmt.Errorf("region %d has no result", id)
		}
		judged[i], iv.results[id], iv.boundaries[id], standIns[id] = iv.data[i], result, &result.Boundary, standIn
	}
	for _, b := range iv.boundaries {
		if err := check.Connections(b, iv.boundaries, iv.leader.Penalties, 1); err != nil {
			return err
		}
	}
	for i, in := range iv.in {
		if err := iv.sign(in, judged[i]); err != nil {
			return fmt.Errorf("region %d will not sign: %w", in.Region, err)
		}
	}
	var balance check.Balance
	for i, in := range iv.in {
		if in.StandIn == nil {
			iv.published[in.Region] = &iv.results[in.Region].Outputs
			err = errors.Join(err, check.Revenue(iv.published[in.Region], iv.data[i].Outline().GenBuses),
				check.Penalties(iv.published[in.Region], iv.data[i].Penalties))
		}
		balance.Add(iv.published[in.Region], len(iv.published[in.Region].Prices))
		balance.AddCurtailed(iv.boundaries[in.Region].Curtailed)
		judged[i] = withLinksAsLoads(judged[i], iv.boundaries[in.Region], &balance)
	}
	if err := errors.Join(err, balance.Check(len(iv.absent) > 0)); err != nil {
		return err
	}
	if iv.judge != nil {
		iv.judge(judged)
	}
	if iv.unjudged {
		err = iv.witness.CheckSecure(iv.in)
	} else if iv.leader.Contingencies.On() {
		err = cmp.Or(iv.witness.CheckSecure(iv.in), iv.checkOutages(standIns), iv.judgeOutages(judged))
	} else if len(iv.absent)+len(iv.leftOut) > 0 {
		err = iv.dispatch.CheckFeasible(judged)
		if iv.judgeHeld {
			err = gridtest.CheckOptimalInPart(judged, iv.dispatch, nil, nil)
		}
	} else {
		err = gridtest.CheckOptimal(judged, iv.dispatch)
	}
	iv.saved = iv.dispatch
	priced := iv.security(judged).Shadow
	for i, in := range iv.in {
		if in.StandIn == nil {
			iv.regions[in.Region].Keep(iv.final)
			iv.priced[in.Region] = priced
			iv.standIns[in.Region], iv.covered[in.Region] = standIns[in.Region], iv.data[i]
		}
	}
	return err
}

func (iv *interval) sign(in model.Input, data *grid.Region) error {
	if in.StandIn != nil {
		own := iv.boundaries[in.Region]
		iv.record(iv.published[in.Region], own)
		priced, err := interior.Priced(in.StandIn, model.Outputs{}, own, nil)
		if err != nil {
			return err
		}
		for _, p := range priced.AllPrices() {
			iv.dispatch.LMP[p.Bus] = p.LMP
		}
		for _, c := range slices.Concat(own.Constraints(), priced.Constraints) {
			iv.dispatch.Shadow[c.Branch] = c.Shadow
		}
		if err := check.ExactStandIn(in.StandIn, own, hard, 1, iv.boundaries); err != nil {
			return err
		}
		return errors.Join(check.StandInBorder(in.StandIn, own, iv.boundaries), check.StandIn(in.StandIn, own, iv.boundaries))
	}
	result := iv.results[in.Region]
	iv.record(&result.Outputs, &result.Boundary)
	for _, p := range result.Outputs.AllPrices() {
		iv.dispatch.LMP[p.Bus] = p.LMP
	}
	for _, c := range result.Outputs.Constraints {
		iv.dispatch.Shadow[c.Branch] = c.Shadow
	}
	claim := iv.regions[in.Region].Claim(iv.final)
	if err := claim.ExactBorder(1, iv.boundaries); err != nil {
		return err
	}
	return errors.Join(claim.CheckBorder(iv.boundaries), check.Result(data, result, iv.boundaries),
		check.Interfaces(&result.Boundary, iv.boundaries), check.AllInterfaces(iv.boundaries))
}

// record enters a region's amounts in the dispatch, whether they are fresh or held.
func (iv *interval) record(o *model.Outputs, b *model.Boundary) {
	for _, g := range o.Gens {
		iv.dispatch.MW[g.Gen] = g.MW
	}
	for _, v := range o.Shortages {
		iv.dispatch.Shortage[v.Bus] = v.MW
	}
	for _, v := range o.Surpluses {
		iv.dispatch.Surplus[v.Bus] = v.MW
	}
	for _, v := range b.Overloads() {
		iv.dispatch.Overload[v.Branch] = v.MW
	}
	for _, s := range b.Sums {
		if s.Kind == model.InterfaceSum {
			iv.dispatch.InterfaceShadow[s.Group] = 0
			for _, side := range b.Group(model.InterfaceSum, s.Group) {
				iv.dispatch.InterfaceShadow[s.Group] += side.Published().SignedShadow()
			}
			if s.OverMW > 0 {
				iv.dispatch.InterfaceOverload[s.Group] = new(s.Published()).PassedMW()
			}
		}
	}
}
