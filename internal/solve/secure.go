package solve

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/secure"
	"tieline.dev/tieline/internal/wire"
)

// maxClearings bounds how often one round is cleared again for pairs that its own update breaks.
const maxClearings = 6

// A Guard is every side's state for N-1 security. The regions must stay the same.
type Guard struct {
	// Tamper and Withhold may change what the coordinator holds and shows, as a liar would.
	// Unless it is Witnessed, the coordinator then seals whatever the regions settle on.
	Witnessed bool
	Tamper    func([]admm.Sum) []admm.Sum
	Withhold  func(*secure.Brief)
	RatesMW   map[int]float64 // after an outage; they may change between intervals
	Figures   Figures         // of the last interval

	clear    func(*admm.Solver, []admm.Input) (*admm.Update, error) // tests put a liar here
	misnote  func(region int, n *secure.Note)                       // and here
	screener secure.Screener
	agents   []*secure.Agent
	skeleton *secure.Skeleton // every party would factor its own; here they share one
	sent     []*secure.Sheet
	sheets   []*secure.Sheet
	notes    []*secure.Note
	warm     bool
}

// Figures are measurements of one interval. Lists are by region, and times in milliseconds.
type Figures struct {
	Rounds, Clearings, Carried, Held, Priced, Crossing, Skipped, Watched, Shown, Offers, Screenings, Vetoes int
	Central                                                                                                 string // why the rounds gave way, if they did
	Steps                                                                                                   int    // of bids, on the clock
	SkeletonBytes                                                                                           int
	FactorMS, SurveyMS, ScreenMS, ClearMS, BriefMS                                                          float64
	AgentSurveyMS, AgentScreenMS, AgentSealMS                                                               []float64
	SheetBytes, NoteBytes, ReportBytes, SliceBytes, BriefBytes, Excerpts                                    []int
}

// NewGuard takes each branch's rating after an outage. Each agent is given only its own.
func NewGuard(ratesMW map[int]float64) *Guard {
	t := secure.Tuning{Loading: 0.9, Carry: 0.9, PerLine: 2, ColdRounds: 2}
	if text := os.Getenv("TIELINE_TUNING"); text != "" {
		if err := json.Unmarshal([]byte(text), &t); err != nil {
			panic(err)
		}
	}
	return &Guard{RatesMW: ratesMW, clear: (*admm.Solver).Solve, screener: secure.Screener{Tuning: t}}
}

func timed(ms *float64) func() {
	start := time.Now()
	return func() { *ms += time.Since(start).Seconds() * 1000 }
}

func (g *Guard) begin(s *session) {
	n := len(s.data)
	s.solver.Breached, s.solver.Screening = false, &central{ratesMW: g.RatesMW, data: s.data}
	s.solver.Overdue = s.solver.Overdue || os.Getenv("TIELINE_CENTRAL") != ""
	floats, ints := func() []float64 { return make([]float64, n) }, func() []int { return make([]int, n) }
	g.Figures = Figures{Carried: g.screener.Held(), AgentSurveyMS: floats(), AgentScreenMS: floats(), AgentSealMS: floats(),
		SheetBytes: ints(), NoteBytes: ints(), ReportBytes: ints(), SliceBytes: ints(), BriefBytes: ints(), Excerpts: ints()}
	if g.screener.Cap = s.solver.Penalties.ContingencyPriceCap; g.agents == nil {
		g.sent, g.sheets, g.notes = make([]*secure.Sheet, n), make([]*secure.Sheet, n), make([]*secure.Note, n)
		for i := range s.data {
			a := &secure.Agent{}
			g.agents = append(g.agents, a)
			s.regions[i].Screen = func(n admm.Inside, flowsMW, angles []float64, slice *admm.Slice) ([]int, float64) {
				defer timed(&g.Figures.AgentScreenMS[i])()
				return a.Screen(n, flowsMW, angles, slice)
			}
		}
	}
	for i, d := range s.data {
		ratesMW := map[int]float64{}
		for _, l := range d.Lines {
			ratesMW[l.ID] = g.RatesMW[l.ID]
		}
		for _, t := range d.Ties {
			ratesMW[t.ID] = g.RatesMW[t.ID]
		}
		if g.agents[i].RatesMW, g.agents[i].Tuning = ratesMW, g.screener.Tuning; g.screener.Forget {
			s.regions[i].Unwatch()
		}
	}
}

// report sends what goes with a region's report.
func (g *Guard) report(s *session, i int) (err error) {
	a := g.agents[i]
	if g.sent[i] != a.Sheet() {
		g.sent[i], g.Figures.SheetBytes[i] = a.Sheet(), len(wire.Encode(a.Sheet()))
		if g.sheets[i], err = send(&s.link, a.Sheet()); err != nil {
			return err
		}
	}
	g.Figures.NoteBytes[i] += len(wire.Encode(a.Note()))
	g.Figures.ReportBytes[i] += len(wire.Encode(s.inputs[i].Report))
	if g.notes[i], err = send(&s.link, a.Note()); err == nil && g.misnote != nil {
		g.misnote(i, g.notes[i])
	}
	return err
}

// opened follows the opening reports.
func (g *Guard) opened(s *session) (err error) {
	var equivalents []*admm.Equivalent
	for _, in := range s.inputs {
		equivalents = append(equivalents, in.Equivalent)
	}
	if f := &g.Figures; !g.skeleton.Describes(equivalents) {
		for _, e := range equivalents {
			f.SkeletonBytes += len(wire.Encode(e))
		}
		stop := timed(&f.FactorMS)
		if g.skeleton, err = secure.NewSkeleton(equivalents); err != nil {
			return err
		}
		stop()
	}
	stop := timed(&g.Figures.SurveyMS)
	g.screener.Survey(g.skeleton, g.sheets)
	stop()
	if err := g.screener.Ready(); err != nil {
		return err
	}
	g.screener.Rate(g.notes)
	g.hear()
	return s.eachRegion(func(i int) error {
		defer timed(&g.Figures.AgentSurveyMS[i])()
		g.agents[i].Survey(g.skeleton, i)
		return nil
	})
}

func (g *Guard) hear() {
	for i, n := range g.notes {
		g.screener.Hear(i, n)
	}
}

func (g *Guard) screen() (breachMW float64, again bool) {
	defer timed(&g.Figures.ScreenMS)()
	g.Figures.Screenings++
	return g.screener.Screen()
}

// solve clears a round, screens the update before anyone has seen it, and clears again if that helps.
func (g *Guard) solve(s *session) (u *admm.Update, err error) {
	quiet := !g.warm && int(s.round) < g.screener.ColdRounds
	for _, a := range g.agents {
		a.Quiet = quiet
	}
	for clearing, again := 0, true; again && clearing < maxClearings; clearing++ {
		if s.solver.Sums = g.screener.Sums(); g.Tamper != nil {
			s.solver.Sums = g.Tamper(s.solver.Sums)
		}
		if g.screened() && g.screener.Omits(s.solver.Sums) {
			return nil, fmt.Errorf("round %d leaves out a pair that was over in the round before", s.round+1)
		}
		stop := timed(&g.Figures.ClearMS)
		u, err = g.clear(s.solver, s.inputs)
		stop()
		g.Figures.Clearings++
		if err != nil {
			return nil, err
		}
		if u.Slices[0].Disclose {
			g.giveWay(s, u)
			return u, nil
		}
		g.Figures.Steps = u.Slices[0].BidSteps()
		g.screener.Foresee(s.inputs, s.solver.Sums, u)
		if again = false; !quiet && !g.screener.NoForesight {
			_, again = g.screen()
		}
	}
	g.screener.Ask(u)
	for i := range u.Slices {
		g.Figures.SliceBytes[i] += len(wire.Encode(&u.Slices[i]))
	}
	return u, nil
}

// screened says that someone honest screens the rounds.
func (g *Guard) screened() bool { return g.Tamper == nil || g.Witnessed }

// answered screens the flows that the regions report, and says whether the rounds may end.
func (g *Guard) answered(s *session, converged bool) bool {
	if g.Figures.Central != "" {
		return converged
	}
	g.screener.Listen()
	s.solver.Breached = false
	g.hear()
	if g.agents[0].Quiet || !converged && !g.screener.NoForesight {
		return false
	}
	g.screener.Flow()
	breachMW, _ := g.screen()
	ok := secure.Settled(breachMW) && !g.screener.Missed() || !g.screened()
	if s.solver.Breached = !ok; converged && !ok {
		g.Figures.Vetoes++
	}
	return ok
}

// seal has each agent check its own branches against every outage.
func (g *Guard) seal(s *session, own []*admm.Result, boundaries map[int]*admm.Boundary) error {
	f := &g.Figures
	leaves := parallel.Map(len(own), func(i int) *secure.Leaf {
		defer timed(&f.AgentSealMS[i])()
		return g.agents[i].Leaf(s.regions[i].FlowsMW(own[i]), func(j int) []float64 { return boundaries[s.data[j].ID].Angles })
	})
	stop, tops := timed(&f.BriefMS), secure.Tops(leaves)
	briefs := parallel.Map(len(own), func(i int) *secure.Brief { return g.screener.Brief(i, &own[i].Boundary, leaves, tops) })
	stop()
	shown := map[int]bool{}
	for i, b := range briefs {
		if g.Withhold != nil {
			g.Withhold(b)
		}
		f.BriefBytes[i], f.Excerpts[i], f.Skipped = len(wire.Encode(b)), len(b.Excerpts), f.Skipped+leaves[i].Skipped
		f.Watched += len(s.inputs[i].Report.Watched)
		if bids := s.inputs[i].Report.Bids; bids != nil {
			f.Offers += len(bids.Offers)
		}
		for _, e := range b.Excerpts {
			for _, o := range e.Outages {
				if _, isTie := slices.BinarySearchFunc(s.data[e.Region].Ties, o.ID, byTie); !isTie {
					shown[o.ID] = true
				}
			}
		}
		for _, p := range own[i].Boundary.Sums {
			if p.Kind == admm.PairSum && p.Parts[0].Region == s.data[i].ID {
				if f.Priced++; p.Parts[len(p.Parts)-1].Region != s.data[i].ID {
					f.Crossing++
				}
			}
		}
	}
	f.Rounds, f.Held, f.Shown = int(s.round), g.screener.Held(), len(shown)
	if err := s.eachRegion(func(i int) error {
		brief, err := send(&s.link, briefs[i])
		if err != nil {
			return err
		}
		defer timed(&f.AgentSealMS[i])()
		return g.agents[i].Check(&own[i].Boundary, brief, s.data[i].ContingencyPriceCap, func(id int) *admm.Boundary { return boundaries[id] })
	}); err != nil {
		return err
	}
	g.screener.Keep()
	if g.warm = true; os.Getenv("TIELINE_FIGURES") != "" {
		return json.NewEncoder(os.Stderr).Encode(f)
	}
	return nil
}

// addPairs lists the pairs that a region's branches are priced by, and returns their overloads' sum.
func (d *Dispatch) addPairs(b *admm.Boundary) (overMW float64) {
	listed := map[int]bool{}
	for _, s := range b.Sums {
		if s.Kind != admm.PairSum || s.Parts[0].Region != b.Region {
			continue
		}
		outage, mw := max(s.Case, -s.Case), sixDecimals(s.OverMW)
		d.Constraints = append(d.Constraints, Constraint{Branch: s.Group, Contingency: outage, Shadow: sixDecimals(s.Parts[0].Weight * s.Shadow)})
		if mw > 0 && !listed[s.Group] {
			listed[s.Group], overMW = true, overMW+mw
			d.Violations = append(d.Violations, Violation{Kind: "overload", Branch: s.Group, Contingency: outage, MW: mw})
		}
	}
	return overMW
}

func byTie(t grid.Tie, id int) int { return cmp.Compare(t.ID, id) }

func sixDecimals(v float64) float64 { return math.Round(v*1e6) / 1e6 }
