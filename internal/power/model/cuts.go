package model

import (
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// Nobody was told to run the injections of an enrolled stand-in, so they give way before a limit does.
// The central solve says by how much: see coordinator/cuts.go.

// Cuts have, for each bus of a stand-in that GivesWay, the MW that a dispatch adds to its injection. They are empty if all are 0.
type Cuts []float64

func (cuts Cuts) valid() bool {
	return len(cuts) == 0 || dense.Within(MaxMWPerRad, cuts...) && !dense.Within(0, cuts...)
}

// A Guess is what the units at one bus of an enrolled stand-in are taken to make, and how much more they could.
type Guess struct{ MW, SpareMW float64 }

// Code implements wire.Value.
func (g *Guess) Code(c *wire.Coder) {
	codeMostlyZero(c, &g.MW)
	codeMostlyZero(c, &g.SpareMW)
}

// GuessAt takes the index of a bus.
func (f *Frozen) GuessAt(at int) Guess {
	if len(f.Guesses) == 0 {
		return Guess{}
	}
	return f.Guesses[at]
}

// codeFlagsAndCuts takes one byte if there are no cuts.
func codeFlagsAndCuts(c *wire.Coder, cuts *Cuts, elsewhere *bool) {
	some := len(*cuts) > 0
	c.Flags(elsewhere, &some)
	if !some {
		return
	}
	wire.Each(c, (*[]float64)(cuts), MaxEntries, codeMostlyZero)
	if len(*cuts) == 0 {
		c.Fail("an empty list of cuts is not left out")
	}
}

// A Carrier is a stand-in's network. It gives the same bits on every processor.
type Carrier interface {
	// Unshifted returns some injections without the network's phase shifts.
	Unshifted(busMW []float64) []float64
	// Carry returns what some injections come to at the boundary, and put on each line while the boundary's angles stay.
	Carry(busMW []float64) (boundaryMW []float64, lineMW func(branch int) float64)
}

// allows reports whether some cuts keep each bus's units within their capacity, and only shrink the rest of its injection.
func (s *StandIn) allows(cuts Cuts) bool {
	if !s.GivesWay || len(cuts) != len(s.BusMW) || !cuts.valid() {
		return false
	}
	for at, mw := range s.carrier.Unshifted(s.BusMW) {
		if low, high := s.GuessAt(at).Reach(mw); cuts[at] < low || cuts[at] > high {
			return false
		}
	}
	return true
}

// Reach bounds the cut at a bus that injects so much in all.
func (g Guess) Reach(mw float64) (lowMW, highMW float64) {
	return -max(mw, g.MW), g.SpareMW + max(g.MW-mw, 0)
}

// Cut returns the stand-in after some cuts, which may be hostile. It returns s itself if that has been cut already, or
// cannot be cut so. BusMW stay as they were, since a dispatch lists the cuts among its Curtailments.
func (s *StandIn) Cut(cuts Cuts) *StandIn {
	if s == nil || len(s.Cuts) > 0 || len(cuts) == 0 || !s.allows(cuts) {
		return s
	}
	cut := s.Injecting(cuts)
	cut.Cuts = cuts
	return cut
}

// Injecting returns a copy whose InjectionsMW and LineLimits allow for so much more at each bus.
func (s StandIn) Injecting(busMW []float64) *StandIn {
	s.InjectionsMW, s.LineLimits = slices.Clone(s.InjectionsMW), slices.Clone(s.LineLimits)
	boundaryMW, lineMW := s.carrier.Carry(busMW)
	dense.AddScaled(s.InjectionsMW, 1, boundaryMW)
	for i := range s.LineLimits {
		g := &s.LineLimits[i]
		g.Hold(lineMW(g.Branch))
	}
	return &s
}

// cutByBus is what the stand-in's cuts add at each real bus. A unit on a lead counts at the bus that this leads to.
func (s *StandIn) cutByBus() map[int]float64 {
	byBus := map[int]float64{}
	if len(s.Cuts) == 0 {
		return byBus
	}
	for at, mw := range s.Cuts {
		byBus[s.Wiring.Buses[at]] = mw
	}
	for _, l := range s.Wiring.Lines {
		if grid.IsLead(l.ID) {
			byBus[l.To] += byBus[l.From]
			delete(byBus, l.From)
		}
	}
	return byBus
}

// CutInputs returns the inputs with their stand-ins as an update, which may be hostile, cuts them.
func CutInputs(in []Input, u *Update) []Input {
	if u == nil || len(u.Slices) != len(in) {
		return in
	}
	in = slices.Clone(in)
	for i := range in {
		in[i].StandIn = in[i].StandIn.Cut(u.Slices[i].Cuts)
	}
	return in
}

// GivesWay reports whether the region is absent, and held at a stand-in that may be cut.
func (in Input) GivesWay() bool { return in.StandIn != nil && in.StandIn.GivesWay }
