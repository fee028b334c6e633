package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// addRow joins two buses of a region by 600 lines in series, which together have 1,000 MW a radian and can carry
// next to nothing after an outage. Once that is magnified, their shadow prices add up to over 15 digits.
func addRow(r *grid.Region, from, to int, shiftMW float64) {
	addRowOf(r, 600, 1000, from, to, shiftMW)
}

func addRowOf(r *grid.Region, lines int, mwPerRad float64, from, to int, shiftMW float64) {
	const first = 1000
	for i := range lines {
		l := grid.Branch{ID: first + i, From: first + i - 1, To: first + i, InService: true, MWPerRad: mwPerRad * float64(lines), EmergencyMW: 1}
		if i == 0 {
			l.From = from
		}
		if i == lines-1 {
			l.To, l.ShiftMW = to, shiftMW
		} else {
			r.Buses = append(r.Buses, grid.Bus{ID: l.To})
		}
		r.Lines = append(r.Lines, l)
	}
}

// withVastLoop gives region 2 of a ring a loop round which a phase shifter drives so much, and a capacitor
// which magnifies that 40,000 times if the shifter is lost. No dispatch could price such an overload.
func withVastLoop(f *model.Frozen, mw float64) {
	w := f.Wiring
	w.Buses, f.BusMW, f.BackMW = append(w.Buses, 98), append(f.BusMW, 0), nil
	for i, l := range []grid.Branch{{MWPerRad: 1000}, {MWPerRad: 1000./40_000 - 1000}, {MWPerRad: 1000, ShiftMW: mw}} {
		l.ID, l.From, l.To, l.InService = 101+i, w.Buses[0], 98, true
		w.Lines, f.LineRatings = append(w.Lines, l), append(f.LineRatings, model.Rating{})
	}
	f.LineRatings[len(w.Lines)-3].EmergencyMW = 1
}

// heldPairs is many pairs for one central solve.
const heldPairs = 4000

// resonating gives region 1 a capacitor that all but cancels the loop through region 2, once that has lost line 4.
func resonating(data []*grid.Region) []*grid.Region {
	data[0].Lines[0].MWPerRad = -1 / (0.003 * (1 - 1./27000))
	return data
}

// floodingMW is a phase shift that a factor of 90,000 makes an overload too large to price.
const floodingMW = 1e6

// stalling has region 1 make the central solve fail by that loss.
func stalling() []*grid.Region {
	data := overloading()
	data[0].Lines[0].MWPerRad, data[0].Lines[0].ShiftMW = -1/(0.003*(1-1./270_000))-1000, floodingMW
	return data
}

// unratedThrough is a ring on which the loss of line 4 leaves region 2 no rated line.
func unratedThrough() []*grid.Region {
	data := throughFlow(2, 4, 400)
	data[1].Lines[1].EmergencyMW = 0
	return data
}

// overloading has region 1 put a row of its own over, whatever the outputs are.
func overloading() []*grid.Region {
	data := resonating(unratedThrough())
	data[0].Lines[0].MWPerRad -= 1000
	addRow(data[0], 1, 2, 1e6)
	return data
}

// withBystander adds a region that is present when the other two are not.
func withBystander(data []*grid.Region) []*grid.Region {
	return append(data, &grid.Region{ID: 3, Buses: []grid.Bus{{ID: 9}}, Penalties: data[0].Penalties, Contingencies: data[0].Contingencies})
}

// No pair is let go, so that liar must be the one that is left out.
func TestACapacitorThatStallsTheSolveCostsOnlyItsOwnerAPlace(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, absent := range []map[int]bool{nil, {2: true}} {
		for _, honest := range [][]*grid.Region{throughFlow(2, 4, 400), unratedThrough()} {
			for stalls, data := range map[bool][]*grid.Region{false: overloading(), true: stalling()} {
				p := newTestPool().centrally()
				p.solve(t, withBystander(honest))
				data[1], p.absent, p.hostile = honest[1], absent, map[int]Optimiser{1: p.regions[1]}
				iv := p.playUnjudged(t, withBystander(data))
				if iv.leftOut[2] != nil || iv.leftOut[3] != nil || stalls && iv.leftOut[1] == nil {
					t.Errorf("with %v absent, left out are %v", absent, iv.leftOut)
				}
			}
		}
	}
}

func TestARowThatACapacitorOverloadsIsPricedBesideAHeldRegion(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	p := newTestPool().centrally()
	p.solve(t, withBystander(unratedThrough()))
	p.absent, p.hostile = map[int]bool{2: true}, map[int]Optimiser{1: p.regions[1]}
	p.wantEveryPairPriced(t, withBystander(overloading()))
}

// A stand-in puts 99 lines over, by a vast factor.
func TestAStandInThatIsJustShortOfAbsurdStopsNoInterval(t *testing.T) {
	const lines, factor, thrownMW = 99, 90_000., 4500
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		data := throughFlow(2, 4, 10)
		for _, r := range data {
			r.Contingencies.Branches = []int{4, 9001}
		}
		p.solve(t, data)
		lie, err := refrozen(p.standIns[2], func(f *model.Frozen) {
			add := func(l grid.Branch, emergencyMW float64) {
				l.InService = true
				f.Wiring.Lines, f.LineRatings = append(f.Wiring.Lines, l), append(f.LineRatings, model.Rating{EmergencyMW: emergencyMW})
			}
			for i := range lines {
				f.Wiring.Buses, f.BusMW, f.BackMW = append(f.Wiring.Buses, 100+i), append(f.BusMW, 0), nil
				add(grid.Branch{ID: 100 + i, From: 100 + i, To: 101 + i, MWPerRad: 1000 * lines}, 1)
			}
			f.Wiring.Lines[len(f.Wiring.Lines)-1].To = 4
			add(grid.Branch{ID: 9000, From: 4, To: 100, MWPerRad: 1000/factor - 1000}, 0)
			add(grid.Branch{ID: 9001, From: 4, To: 100, MWPerRad: 1000, ShiftMW: thrownMW / factor}, 0)
		})
		if !takes(lie, err) {
			t.Fatal("the region could not leave this stand-in:", err)
		}
		p.absent, p.standIns[2] = map[int]bool{2: true}, lie
		iv, err := p.play(data)
		if err := iv.declined(0, err); err != nil {
			t.Fatal(err)
		}
		if b := iv.boundaries[2]; len(b.Sums) != lines {
			t.Errorf("it counts %+v, and has %d priced pairs", b.Contingencies, len(b.Sums))
		}
	}
}

func heldWithTinyRatings(t *testing.T, p *testPool) *model.Boundary {
	data := throughFlow(heldPairs/2+100, 4, 200)
	data[1].Lines[0].MWPerRad, data[1].Lines[1].MWPerRad = 1e5, 2e5
	for _, r := range data {
		r.Contingencies.Branches = []int{4, 5}
	}
	p.judge = judgeNothing
	iv, err := p.play(data)
	if err := iv.declined(0, err); err != nil {
		t.Fatal(err)
	}
	tiny := lineLie{change: func(_ int, l *grid.Branch, _ float64) { l.EmergencyMW = 1e-5 }}
	p.absent, p.standIns[2] = map[int]bool{2: true}, forged(t, p.standIns[2], tiny, nil)
	data[0].Buses[1].LoadMW, data[0].Gens[1].MaxMW = 600, 0
	iv, err = p.play(data)
	if err := iv.declined(0, err); err != nil {
		t.Fatal(err)
	}
	return iv.boundaries[2]
}

// Region 1 is honest, and has a capacitor that magnifies nothing. The absent liar is absurd by 200 lines, and floods the solve with
// the rest only once region 1's load has risen. So to hold region 1 would help too. The liar may magnify an outage of its own.
func TestAnAbsurdRegionCannotHaveTheOwnerOfAnHonestCapacitorLeftOut(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	allButFull := lineLie{change: func(i int, l *grid.Branch, _ float64) {
		if l.EmergencyMW = 0.05; i < 200 {
			l.EmergencyMW = 1e-5
		}
	}}
	for _, loopMWPerRad := range []float64{1500, -1500} {
		data := throughFlow(heldPairs/2+100, 4, 200)
		data[0].Lines[0].MWPerRad = -2000
		r := data[1]
		r.Lines[0].MWPerRad, r.Lines[1].MWPerRad = 1e5, 2e5
		r.Buses = append(r.Buses, grid.Bus{ID: 100})
		for i, mwPerRad := range []float64{1000, 1000, loopMWPerRad} {
			r.Lines = append(r.Lines, grid.Branch{ID: 9000 + i, From: 4, To: 100, InService: true, MWPerRad: mwPerRad})
		}
		for _, r := range data {
			r.Contingencies.Branches = []int{4, 5, 9000}
		}
		data = withBystander(data)
		p := newTestPool().centrally()
		p.judge = judgeNothing
		iv, err := p.play(data)
		if err := iv.declined(0, err); err != nil {
			t.Fatal(err)
		}
		p.absent, p.standIns[2] = map[int]bool{2: true}, forged(t, p.standIns[2], allButFull, nil)
		data[0].Buses[1].LoadMW, data[0].Gens[1].MaxMW = 600, 0
		iv, err = p.play(data)
		if err := iv.declined(0, err); err != nil {
			t.Error(err)
		}
	}
}

// Region 1 saves its capacitor in one interval, and stalls the next.
func TestACapacitorThatWasSavedEarlierStopsNoInterval(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	p := newTestPool().centrally()
	for _, data := range [][]*grid.Region{throughFlow(2, 4, 400), resonating(throughFlow(2, 4, 400)), stalling()} {
		iv, err := p.play(withBystander(data))
		if err := iv.declined(0, err); err != nil {
			t.Fatal(err)
		}
		p.absent, p.hostile = map[int]bool{2: true}, map[int]Optimiser{1: p.regions[1]}
	}
}

// The liar saves its capacitor and its row while line 4 carries nothing, so its stand-in is not absurd. Once region 2 moves
// a phase shifter that nothing can offset, the solve fails whether or not the liar is held.
func TestARowThatWasSavedEarlierCannotHaveAnHonestRegionLeftOut(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	p := newTestPool()
	p.judge = judgeNothing
	for interval, shiftMW := range []float64{0, 200, 0} {
		data := throughFlow(2, 4, 0)
		liar, honest := data[0], data[1]
		liar.Gens[1].MaxMW = 0
		liar.Lines[0].MWPerRad, liar.Lines[0].EmergencyMW = -1/(0.003*(1-1./250_000))-1000, 1000
		addRow(liar, 1, 2, 0)
		honest.Lines[0].ShiftMW, honest.Lines[1].EmergencyMW, honest.Buses[1].LoadMW = shiftMW, 1000, shiftMW/2
		for i := range liar.Ties {
			liar.Ties[i].EmergencyMW, honest.Ties[i].EmergencyMW = 1000, 1000
		}
		switch interval {
		case 0:
			p.playUnjudged(t, withBystander(data))
		case 1:
			p.wantEveryPairPriced(t, withBystander(data))
		case 2:
			honest.Lines[1].ShiftMW = 0.005
			p.wantEveryPairPriced(t, withBystander(data))
		}
		p.hostile = map[int]Optimiser{1: p.regions[1]}
	}
}
