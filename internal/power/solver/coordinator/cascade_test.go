package coordinator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

// rewireAsCascade makes a region's own lines an island with one load, and twin circuits to each of some generators. Each of those could serve the whole
// load, but for its circuits' emergency ratings. So a generator's pair comes into view only once every cheaper one has been held back. It returns their number.
func rewireAsCascade(r *grid.Region, most int) (plants int) {
	taken := map[int]bool{}
	for _, t := range r.Ties {
		taken[t.From], taken[t.To] = true, true
	}
	var buses []int
	for i, g := range r.Gens {
		if !taken[g.Bus] && len(buses) < most {
			taken[g.Bus], buses = true, append(buses, g.Bus)
			r.Gens[i] = grid.Gen{ID: g.ID, Bus: g.Bus, InService: true, MaxMW: 9e4, C1: 1900 * float64(len(buses)) / float64(most)}
		} else if slices.Contains(buses, g.Bus) {
			r.Gens[i].InService = false
		}
	}
	hub := &r.Buses[slices.IndexFunc(r.Buses, func(b grid.Bus) bool { return !taken[b.ID] })]
	hub.LoadMW = 9e4
	for i, l := range r.Lines {
		switch {
		case i < 2*len(buses):
			r.Lines[i] = grid.Branch{ID: l.ID, From: buses[i/2], To: hub.ID, InService: true, MWPerRad: 1e4, EmergencyMW: 9.1e4 / float64(len(buses))}
		case l.From == hub.ID || l.To == hub.ID || slices.Contains(buses, l.From) || slices.Contains(buses, l.To):
			r.Lines[i].InService = false
		}
	}
	return len(buses)
}

func TestPairsThatComeIntoViewOneByOneCannotFailTheCentralSolve(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	cascadeOnWestmark(t, "honest")
}

// The region's other generators make each iteration dearer, so that the time runs out before the iterations do.
func TestACascadeOfPairsWithHugeOffersCannotUseUpTheTime(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	cascadeOnWestmark(t, "offers")
}

// With 30 s left, the solve must end in a dispatch, while there is time to check it.
func cascadeOnWestmark(t *testing.T, burden string) {
	plants := 0
	liar, worked, err := solveWestmarkCentrally(t, burden, func(liar *grid.Region) { plants = rewireAsCascade(liar, 120) })
	if err != nil || worked > 15*time.Second {
		t.Errorf("with %d plants in region %d, after %v of work: %v", plants, liar, worked, err)
	}
}

// hideCascade leaves one of each plant's twin circuits weak and the other unrated, and adds two whose phase shifts cancel. While
// a plant is idle, the loss of those two is the worst for its weak circuit, so looking ahead does not find the pair that will bind.
func hideCascade(r *grid.Region, plants int) {
	for k := range plants {
		weak, strong := &r.Lines[2*k], &r.Lines[2*k+1]
		weak.MWPerRad, strong.EmergencyMW = 10, 0
		for i, shiftMW := range []float64{-2e4, 2e4} {
			decoy := &r.Lines[2*(plants+k)+i]
			*decoy = grid.Branch{ID: decoy.ID, From: weak.From, To: weak.To, InService: true, MWPerRad: 1, ShiftMW: shiftMW}
		}
	}
}

// These plants' ratings are so low that the first, wild passes bring most of their pairs into view.
func TestAHiddenCascadeOfSmallPlantsIsSolvedInTime(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	liar, worked, err := solveWestmarkCentrally(t, "offers", func(liar *grid.Region) { hideCascade(liar, rewireAsCascade(liar, 120)) })
	if err != nil || worked > 15*time.Second {
		t.Errorf("with a cascade in region %d, after %v of work: %v", liar, worked, err)
	}
}

func TestACascadeThatCannotBeForeseenLeavesOutItsRegionInTime(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	liar, worked, err := solveWestmarkCentrally(t, "offers", func(liar *grid.Region) { hideCascade(liar, rewireAsCascade(liar, 60)) })
	if unfit, _ := errors.AsType[*Unfit](err); unfit == nil || unfit.Region != liar || unfit.Figure != "" || worked > 20*time.Second {
		t.Errorf("with a cascade in region %d, after %v of work: %v", liar, worked, err)
	}
}

// A line that has many pairs takes in more at once. If that began too soon, a region that is merely congested
// all over would bring so many that it was taken for a flood.
func TestARegionWhoseEveryLineIsFullIsNotLeftOutOfTheCentralSolve(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if liar, worked, err := solveWestmarkCentrally(t, "ratings", func(*grid.Region) {}); err != nil {
		t.Errorf("with region %d's lines full, after %v of work: %v", liar, worked, err)
	}
}

// solveWestmarkCentrally gives the largest region a burden and a change, and the central solve 30 s.
func solveWestmarkCentrally(t *testing.T, burden string, change func(*grid.Region)) (largest int, worked time.Duration, _ error) {
	if !usualMethod.Bids {
		t.Skip("a central solve is the same under both methods")
	}
	w, err := synth.Generate(synth.Options{Seed: 1, Secure: true})
	if err != nil {
		t.Fatal(err)
	}
	w.Market.Penalties = grid.DefaultMarket().Penalties
	data := w.Regions(1)
	for i := range data {
		data[i] = data[i].Under(w.Market, nil).Clone()
	}
	liar := gridtest.Largest(data)
	gridtest.Burdens[burden](liar, data, w.Market.Penalties)
	change(liar)
	leader := SolverUnder(w.Market)
	regions, in := make([]*region.Region, len(data)), make([]model.Input, len(data))
	for i, d := range data {
		regions[i], in[i].Region = region.New(), d.ID
		if in[i].Equivalent, in[i].Report, err = regions[i].Open(d); err != nil {
			t.Fatal(err)
		}
		in[i].Lines = regions[i].Lines()
	}
	leader.Overdue, leader.TimeLeft = true, 30*time.Second
	request, err := leader.Solve(in)
	for i := 0; err == nil && i < len(in); i++ {
		regions[i].Survey(leader.Skeleton())
		in[i].Report, err = regions[i].Step(1, 0, &request.Slices[i])
	}
	if err != nil {
		t.Fatal(err)
	}
	_, err = leader.Solve(in)
	return liar.ID, leader.Worked(), err
}
