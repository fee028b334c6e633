package grid

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// holdersInARow have these figures, and an equivalent tie from each to the next.
func holdersInARow(figures ...OutsideFigures) (holders []Holder) {
	for i, f := range figures {
		holders = append(holders, Holder{Region: i + 1, Stated: f})
		if i > 0 {
			b := Branch{ID: FirstEquivalent + i, From: i, To: i + 1, InService: true, MWPerRad: 100}
			holders[i-1].Ties, holders[i].Ties = append(holders[i-1].Ties, Tie{b, i + 1}), []Tie{{b, i}}
		}
	}
	return holders
}

func exporting(mw ...float64) (f OutsideFigures) {
	for _, x := range mw {
		f.Interchange = append(f.Interchange, Interchange{9, x})
	}
	return f
}

func TestNoOneRegionCanPutALargerScheduleOnAnothersGateways(t *testing.T) {
	stranger := Holder{Region: 7, Stated: exporting(900), Ties: []Tie{{Branch{ID: 1}, 1}}}
	stale := holdersInARow(exporting(50), exporting(900), exporting(900))
	stale[2].Absent = true
	for name, holders := range map[string][]Holder{
		"one of two":            holdersInARow(exporting(50), exporting(-900)),
		"one of three, at zero": holdersInARow(exporting(50), exporting(0), exporting(50)),
		"one that repeats":      holdersInARow(exporting(50), exporting(900, 900, 900)),
		"with no gateway":       append(holdersInARow(exporting(50), exporting(900)), stranger),
		"with an absent one":    stale,
	} {
		rulings := Rule(holders)
		var third Ruling
		if len(holders) == 3 && holders[2].Absent {
			third.Interchange = []Interchange{{9, 50}}
		}
		if !rulings[1].IsZero() || !rulings[3].Equal(third) || !slices.Contains(rulings[2].Interchange, Interchange{9, 50}) {
			t.Errorf("%s: the rulings are %v", name, rulings)
		}
	}
}

func TestAFalseLoopFlowIsNeitherFirmNorFree(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 57))
	for range 1000 {
		trueMW := []float64{100 * random.NormFloat64(), 100 * random.NormFloat64(), 100 * random.NormFloat64()}
		trueMW = append(trueMW, -sumOf(trueMW))
		var figures []OutsideFigures
		for _, mw := range trueMW {
			figures = append(figures, OutsideFigures{LoopMW: mw})
		}
		figures[0].LoopMW += 300 * random.NormFloat64()
		figures[0].AllReturnMW = 300 * random.NormFloat64()
		var firmMW []float64
		for region, r := range Rule(holdersInARow(figures...)) {
			firmMW = append(firmMW, r.Firm.NetMW)
			if part := r.Firm.NetMW / trueMW[region-1]; part < 0 || part > 1+1e-9 || math.Abs(sumOf(r.TiesMW)-r.Firm.NetMW) > 1e-9 {
				t.Fatalf("region %d takes %g MW, and its ruling is %v", region, trueMW[region-1], r)
			}
		}
		if len(firmMW) != 4 || math.Abs(sumOf(firmMW)) > 1e-9 {
			t.Fatalf("the firm flows are %v", firmMW)
		}
	}
}

func TestAHolderThatIsAloneCannotEnlargeTheScheduleOfOneThatIsAbsent(t *testing.T) {
	for saidMW, wantMW := range map[float64]float64{900: 50, -900: -50, 20: 20} {
		holders := holdersInARow(exporting(saidMW), exporting(50))
		holders[1].Absent = true
		for _, h := range holders {
			if got := slices.Concat(Rule(holders)[h.Region].Interchange, h.Stated.Interchange)[0]; got.ExportMW != wantMW {
				t.Errorf("with %g MW, region %d is dispatched on %g, want %g", saidMW, h.Region, got.ExportMW, wantMW)
			}
		}
	}
}

func TestOnlyTheEndThatAllHoldersNameHasASayInALink(t *testing.T) {
	carrying := func(mw float64) []Interchange { return []Interchange{{LinkFigures + 1, mw}} }
	holder := OutsideFigures{Interchange: append(exporting(0).Interchange, carrying(50)...), Ends: []LinkEnd{{1, 5}}}
	liar := holder
	liar.Ends = []LinkEnd{{1, 5}, {1, 6}}
	for endMW, overruled := range map[float64][]int{900: {5}, 20: {1, 2}} {
		end, stranger := Holder{Region: 5}, Holder{Region: 6}
		end.Stated.Interchange, stranger.Stated.Interchange = carrying(endMW), carrying(0)
		rulings := Rule(append(holdersInARow(holder, liar), end, stranger))
		for region := 1; region <= 6; region++ {
			var want []Interchange
			if slices.Contains(overruled, region) {
				want = carrying(min(endMW, 50))
			}
			if !slices.Equal(rulings[region].Interchange, want) {
				t.Errorf("the end gives %g MW, and region %d's ruling is %v", endMW, region, rulings[region])
			}
		}
	}
}

func TestAnExportThatNobodyGaveFollowsItsLinkWhileAHolderIsAbsent(t *testing.T) {
	trade := func(side int, mw float64, scheduled bool) Trade {
		l := OutsideLink{Link: Link{LinkOutline: LinkOutline{ID: 1, FromRegion: 9 - 4*side, ToRegion: 5 + 4*side, Loss0MW: 2, Loss1: 0.25}}}
		l.InService, l.MinMW, l.MaxMW, l.Ends[side].Network = mw != 0, mw, mw, 9
		links := []OutsideLink{l}
		return Trade{Links: links, Networks: []Outside{{ID: 9, ExportMW: 7 + exportOverLinksMW(links, 9), Scheduled: scheduled}}}
	}
	for side := range 2 {
		for _, c := range []struct {
			holders   int
			mw        float64
			scheduled bool
		}{{1, 0, false}, {1, 40, false}, {2, 200, false}, {1, 0, true}} {
			was, is := trade(side, 100, c.scheduled), trade(side, c.mw, c.scheduled)
			holders := holdersInARow([]OutsideFigures{was.Stated(), is.Stated()}[:c.holders]...)
			holders[0].Absent = true
			if c.scheduled {
				is.Networks = was.Networks
			}
			ruling := Rule(append(holders, Holder{Region: 5, Stated: Trade{Links: is.Links}.Stated()}))[1]
			if got := was.On(ruling.Interchange).Figures(); !slices.Equal(got, is.Figures()) {
				t.Errorf("with %+v at end %d, it is held on %v, want %v", c, side, got, is.Figures())
			}
		}
	}
}

// Three holders and a link's end come and go at random, and each gives new figures whenever it is present.
func TestTheRulingsStayOnceEveryoneWithASayIsAbsent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 57))
	figure := func() float64 { return float64(50 * (random.IntN(7) - 3)) }
	all := append(holdersInARow(make([]OutsideFigures, 3)...), Holder{Region: 5})
	for interval := range uint64(1000) {
		for i := range all {
			h := &all[i]
			if h.Absent = interval > 0 && random.IntN(2) == 0; h.Absent {
				continue
			}
			h.Stated = OutsideFigures{Interval: interval, Interchange: []Interchange{{LinkFigures + 1, figure()}}}
			if h.Region != 5 {
				h.Stated.Interchange = slices.Insert(h.Stated.Interchange, 0, Interchange{9, figure()})
				h.Stated.Ends, h.Stated.Followed = []LinkEnd{{1, 5}}, []Followed{{Network: 9, Link: 1, PerMW: 1}}
			}
		}
		gone := slices.Clone(all)
		for i := range gone {
			gone[i].Absent = true
		}
		if before, after := Rule(all), Rule(gone); !maps.EqualFunc(before, after, Ruling.Equal) {
			t.Fatalf("in interval %d the rulings are %v, and with nobody present %v", interval, before, after)
		}
	}
}
