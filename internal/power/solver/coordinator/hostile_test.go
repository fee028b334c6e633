package coordinator

import (
	"errors"
	"flag"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/region"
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
			iv.in[i] = model.Input{Region: region, StandIn: iv.standIns[region]}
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

// leaveOutSpoilers leaves out a hostile region that said it was converged, but
// has no right result to show for it.
func (iv *interval) leaveOutSpoilers() bool {
	for regionID := range iv.hostile {
		if iv.leftOut[regionID] != nil {
			continue
		}
		i := slices.IndexFunc(iv.in, func(in model.Input) bool { return in.Region == regionID })
		claim := iv.regions[regionID].Claim(iv.final)
		if claim == nil || region.CheckFollows(*claim, iv.inputs[iv.final-1][i].Report, &iv.updates[iv.final-1].Slices[i]) != nil {
			return iv.leaveOut(regionID, errors.New("it has no right result")) == nil
		}
	}
	return false
}

// An Attack is one interval with a hostile region, after an honest one.
type Attack struct {
	Before, Data []*grid.Region
	Liar         int
	Wrap         func(*region.Region) Optimiser
	Lateness     func(region int, round uint64) int
	OverdueTicks int // when the replicas find that time is short
}

// An Aftermath is what came of an attack. Err is nil if the dispatch was right.
type Aftermath struct {
	Rounds, Ticks int
	Disclosed     bool
	LeftOut       error
	Proof         *model.Infeasible // that a new witness accepted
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
	if proof, ok := errors.AsType[*model.Infeasible](err); ok && NewSolver(hard).CheckInfeasible(iv.in, proof) {
		out.Proof, out.Err = proof, nil
	}
	if out.Err == nil {
		p.hostile, p.lateness = nil, nil
		_, out.Err = p.play(a.Before)
	}
	return out
}

func (iv *interval) disclosed() bool {
	return slices.ContainsFunc(iv.updates, func(u *model.Update) bool { return u.Slices[0].Disclose })
}

// Fickle is an honest optimiser whose loads and offers change under it every so
// many rounds, and which discloses the data that it began with.
type Fickle struct {
	*region.Region
	Rounds uint64
	MW     float64
	Price  float64
}

func (f Fickle) Step(round, basedOn uint64, slice *model.Slice) (*model.Report, error) {
	f.Units = interior.Units(f.Data, f.Network)
	f.IdleMW = interior.IdleMW(f.Data, f.Network, f.Units)
	if sign := float64(1 - 2*int(round/f.Rounds%2)); !slice.Disclose {
		f.IdleMW[0] += sign * f.MW
		for i := range f.Units {
			f.Units[i].C1 += sign * f.Price
		}
	}
	return f.Region.Step(round, basedOn, slice)
}
