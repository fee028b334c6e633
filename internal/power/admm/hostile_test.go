package admm

import (
	"errors"
	"flag"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
)

// This file lets the test pool leave regions out as a coordinator would, and
// shows it to the tests in attack_test.go, which use the attack package.

// Grids sets the size of the tests of hostile regions and of central solves.
var Grids = flag.Int("grids", longtest.Choose(4, 12), "how many random grids each attacker is tried on")

// leaveOut puts a hostile region's stand-in in its place. For an honest region
// it returns an error instead, so every test also looks for false alarms.
func (iv *interval) leaveOut(region int, why error) error {
	if iv.hostile[region] == nil {
		return fmt.Errorf("honest region %d would be left out because %v", region, why)
	}
	iv.leftOut[region], iv.restarted = why, iv.round
	var present []int
	for i, d := range iv.data {
		if d.ID == region {
			iv.in[i] = Input{Region: region, StandIn: iv.standIns[region]}
		} else if iv.in[i].StandIn == nil {
			present = append(present, d.ID)
		}
	}
	iv.progress = NewProgress(present)
	iv.progress.Issued(iv.round, nil)
	for _, in := range iv.in {
		if in.Report != nil {
			iv.progress.Heard(in.Region, 0, in.Report)
		}
	}
	return nil
}

// leaveOutSpoilers leaves out a hostile region that said it was settled, but
// has no right result to show for it.
func (iv *interval) leaveOutSpoilers() bool {
	for region := range iv.hostile {
		if iv.leftOut[region] != nil {
			continue
		}
		i := slices.IndexFunc(iv.in, func(in Input) bool { return in.Region == region })
		claim := iv.regions[region].Claim(iv.final)
		if claim == nil || claim.Follows(iv.inputs[iv.final-1][i].Report, &iv.updates[iv.final-1].Slices[i]) != nil {
			return iv.leaveOut(region, errors.New("it has no right result")) == nil
		}
	}
	return false
}

// An Attack is one interval with a hostile region, after an honest one.
type Attack struct {
	Before, Data []*grid.Region
	Liar         int
	Wrap         func(*Region) Optimiser
	Lateness     func(region int, round uint64) int
	OverdueTicks int // when the replicas find that time is short
}

// An Aftermath is what came of an attack. Err is nil if the dispatch was right.
type Aftermath struct {
	Rounds, Ticks int
	Disclosed     bool
	LeftOut       error
	Proof         *Infeasible // that a new witness accepted
	Err           error
}

// Play also plays an honest interval afterwards, which must not suffer.
func (a Attack) Play() (out Aftermath) {
	p := newTestPool()
	if _, out.Err = p.play(a.Before); out.Err != nil {
		return out
	}
	p.hostile, p.lateness = map[int]Optimiser{a.Liar: a.Wrap(p.regions[a.Liar])}, a.Lateness
	p.before = func(iv *interval) {
		overdue := iv.ticks >= a.OverdueTicks
		p.leader.Overdue, p.witness.Overdue = overdue, overdue
	}
	iv, err := p.play(a.Data)
	out = Aftermath{int(iv.round), iv.ticks, iv.disclosed(), iv.leftOut[a.Liar], nil, err}
	if proof, ok := errors.AsType[*Infeasible](err); ok && NewSolver(hard).CheckInfeasible(iv.in, proof) {
		out.Proof, out.Err = proof, nil
	}
	if out.Err == nil {
		p.hostile, p.lateness = nil, nil
		_, out.Err = p.play(a.Before)
	}
	return out
}

func (iv *interval) disclosed() bool {
	return slices.ContainsFunc(iv.updates, func(u *Update) bool { return u.Slices[0].Disclose })
}

// Fickle is an honest optimiser whose loads and offers change under it every so
// many rounds, and which discloses the data that it began with.
type Fickle struct {
	*Region
	Rounds uint64
	MW     float64
	Price  float64
}

func (f Fickle) Step(round, basedOn uint64, slice *Slice) (*Report, error) {
	f.units = unitsOf(f.data, f.interior)
	f.idle = idleOf(f.data, f.interior, f.units)
	if sign := float64(1 - 2*int(round/f.Rounds%2)); !slice.Disclose {
		f.idle[0] += sign * f.MW
		for i := range f.units {
			f.units[i].C1 += sign * f.Price
		}
	}
	return f.Region.Step(round, basedOn, slice)
}
