package solve

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/wire"
)

// A Trace prints where each interval's time and bytes went. It adds up the critical path: each of the replicas'
// steps, and the slowest region's part in each of theirs. A nil Trace does nothing.
type Trace struct {
	Out io.Writer
	// Witness has a second solver check every update, and counts its time.
	Witness bool
	// Central has the replicas hurry from the start, as any one agent could make them do in the end.
	Central bool
	// TimeLeft limits each solve and each check, as a replica's are. Without it, a trace can miss a central solve that a pool would make.
	TimeLeft time.Duration

	witness  *coordinator.Solver
	phases   map[string]time.Duration
	up, down []int // bytes, by region
}

func (t *Trace) begin(data []*grid.Region, leader *coordinator.Solver) {
	if t == nil {
		return
	}
	t.phases, t.up, t.down = map[string]time.Duration{}, make([]int, len(data)), make([]int, len(data))
	if t.Witness && t.witness == nil {
		t.witness = coordinator.SolverUnder(grid.Market{Penalties: data[0].Penalties, Contingencies: data[0].Contingencies})
		t.witness.Overdue, t.witness.TimeLeft = t.Central, t.TimeLeft
	}
	leader.Overdue = leader.Overdue || t.Central
	leader.TimeLeft = cmp.Or(t.TimeLeft, leader.TimeLeft)
}

// start times a step of the replicas', until stop is called.
func (t *Trace) start(phase string) (stop func()) {
	began := time.Now()
	return func() { t.addSlowest(phase, []time.Duration{time.Since(began)}) }
}

func (t *Trace) addSlowest(phase string, took []time.Duration) {
	if t != nil {
		t.phases[phase] += slices.Max(took)
	}
}

// reported counts a report of region i.
func (t *Trace) reported(i int, report *model.Report) {
	if t != nil {
		t.up[i] += wire.Measure(report).Bytes
	}
}

// sent counts a message to region i.
func (t *Trace) sent(i int, message wire.Value) {
	if t != nil {
		t.down[i] += wire.Measure(message).Bytes
	}
}

// round prints the size of a round's market.
func (t *Trace) round(number uint64, in []model.Input, u *model.Update) {
	if t == nil {
		return
	}
	var bids, lines, priced, kept int
	for i, x := range in {
		bids, lines = bids+x.Bids().Count(), lines+len(x.Report.Monitored)
		for _, sum := range u.Slices[i].Sums {
			if sum.Lister != x.Region {
				continue
			}
			priced++
			if giveMW := sum.GiveMW(u.Slices[i].RelaxationMW); sum.Back != nil && -sum.MovedMW()/giveMW < 0.999 {
				kept++
			}
		}
		t.sent(i, &u.Slices[i])
	}
	first := &u.Slices[0]
	fmt.Fprintf(t.Out, "  round %2d: bids %d lines %d pairs %d priced %d (not taken back %d) closing=%t central=%t",
		number, bids, lines, len(u.Pairs), priced, kept, first.Closing, first.Disclose)
	if t.witness != nil {
		stop := t.start("witness")
		fmt.Fprint(t.Out, " witness: ", t.witness.Check(in, u))
		stop()
	}
	fmt.Fprintln(t.Out)
}

// end prints an interval's critical path, and the most that any region sent and was sent.
func (t *Trace) end(in []model.Input, rounds uint64) {
	if t == nil {
		return
	}
	var path time.Duration
	fmt.Fprintf(t.Out, "  %d regions, %d rounds; seconds:", len(in), rounds)
	for _, phase := range []string{"open", "leader", "witness", "steps", "secure", "briefs", "audits", "seal"} {
		path += t.phases[phase]
		fmt.Fprintf(t.Out, " %s %.2f", phase, t.phases[phase].Seconds())
	}
	fmt.Fprintf(t.Out, " in all %.2f; kB: up %d down %d\n", path.Seconds(), slices.Max(t.up)/1000, slices.Max(t.down)/1000)
}
