package coordinator

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

var (
	liarBuses   = flag.Int("liar-buses", 0, "time a liar's network, present and absent, on a grid of so many buses")
	liarRegions = flag.Int("liar-regions", 40, "in so many regions")
)

// A lineLie changes the i-th of a region's lines, whose worst flow after an outage is given.
type lineLie struct {
	name   string
	change func(i int, l *grid.Branch, worstMW float64)
}

func lineLies(exposed int) (lies []lineLie) {
	lies = []lineLie{
		{"honest", func(int, *grid.Branch, float64) {}},
		{"tiny-emergency", func(_ int, l *grid.Branch, _ float64) { l.EmergencyMW = 0.01 }},
		{"tiny-both", func(_ int, l *grid.Branch, _ float64) { l.LimitMW, l.EmergencyMW = 0.01, 0.01 }},
		{"all-but-full", func(_ int, l *grid.Branch, worstMW float64) { l.EmergencyMW = worstMW + 0.001 }},
		{"a-quarter-to-spare", func(_ int, l *grid.Branch, worstMW float64) { l.EmergencyMW = 1.251*worstMW + 0.001 }}, // so that none is nearly full
		{"a-hundred-over", func(i int, l *grid.Branch, worstMW float64) { // which is just short of absurd
			if l.EmergencyMW = 1.2*worstMW + 1; i < 950 && i%10 == 0 {
				l.EmergencyMW = 0.01
			}
		}},
	}
	for _, mw := range []float64{1e3, 4e3, 1e4, 1e5} {
		lies = append(lies, lineLie{fmt.Sprintf("every-line-%g", mw), func(i int, l *grid.Branch, _ float64) {
			l.LimitMW, l.EmergencyMW, l.ShiftMW = 0, 0, l.ShiftMW+mw*(2*rand.New(rand.NewPCG(1, uint64(i))).Float64()-1)
		}})
	}
	for _, mw := range []float64{1e4, 1e6, 9e7} {
		lies = append(lies, lineLie{fmt.Sprintf("one-line-%g", mw), func(_ int, l *grid.Branch, _ float64) {
			l.LimitMW, l.EmergencyMW = 0, 0
			if l.ID == exposed {
				l.ShiftMW += mw
			}
		}})
	}
	return lies
}

// The absent liar's network is put in its stand-in by hand, so that it need not first get through an interval.
// A vast flow is a phase shift, with loads at the line's ends that cancel it.
func TestTimeOfALiarsNetwork(t *testing.T) {
	if *liarBuses == 0 || !usualMethod.Bids {
		t.Skip("it needs -liar-buses")
	}
	w, err := synth.Generate(synth.Options{Buses: *liarBuses, Regions: *liarRegions, Intervals: 2, Seed: 1, Secure: true})
	if err != nil {
		t.Fatal(err)
	}
	regions := func(interval int) []*grid.Region {
		data := underPenalties(w.Regions(interval))
		for _, r := range data {
			r.Contingencies, r.Lines, r.Buses = grid.Contingencies{All: true}, slices.Clone(r.Lines), slices.Clone(r.Buses)
		}
		return data
	}
	begin := func() (*testPool, *interval) {
		p := newTestPool()
		p.judge = judgeNothing
		iv, err := p.play(regions(1))
		if iv.declined(0, err) != nil {
			t.Fatal(err)
		}
		return p, iv
	}
	p, first := begin()
	liar := gridtest.Largest(first.data).ID
	sheet := p.standIns[liar].Screened.Sheet
	exposed := slices.MinFunc(sheet, func(a, b model.Line) int { return int(math.Copysign(1, a.Self-b.Self)) }).Branch
	worstMW := worstFlows(t, first, liar)
	fmt.Printf("the liar has %d lines and %d boundary buses\n", len(p.standIns[liar].LineLimits), len(p.standIns[liar].InjectionsMW))
	for _, lie := range lineLies(exposed) {
		for _, how := range []string{"present", "absent", "absent-as-loads-swing", "absent-as-ties-open"} {
			t.Run(lie.name+"/"+how, func(t *testing.T) {
				p, _ := begin()
				data := regions(2)
				if how != "present" {
					disturb(data, liar, how)
					p.standIns[liar], p.absent = forged(t, p.standIns[liar], lie, worstMW), map[int]bool{liar: true}
				} else {
					r := gridtest.Largest(data)
					for i := range r.Lines {
						l, before := &r.Lines[i], r.Lines[i].ShiftMW
						lie.change(i, l, worstMW[l.ID])
						for k := range r.Buses {
							if b := &r.Buses[k]; l.InService && b.ID == l.From {
								b.LoadMW -= l.ShiftMW - before
							} else if l.InService && b.ID == l.To {
								b.LoadMW += l.ShiftMW - before
							}
						}
					}
					p.hostile = map[int]Optimiser{liar: p.regions[liar]}
				}
				worked := p.leader.Worked()
				p.witness.schedules = p.leader.schedules
				p.before = func(*interval) {
					p.leader.TimeLeft = max(50*time.Second-(p.leader.Worked()-worked), time.Second)
					p.witness.TimeLeft = p.leader.TimeLeft
				}
				iv, err := p.play(data)
				end := "saved"
				if err := iv.declined(0, err); err != nil {
					end = fmt.Sprint("REFUSED: ", err)
				} else if iv.leftOut[liar] != nil {
					end = "saved without it"
				}
				central := len(iv.updates) > 0 && iv.updates[len(iv.updates)-1].Slices[0].Disclose
				fmt.Printf("%-18s %-7s meter %5.1f s  wall %5.1f s  %2d rounds  central %-5v  %s\n", lie.name, how, (p.leader.Worked() - worked).Seconds(), iv.solving.Seconds(), iv.round, central, end)
			})
		}
	}
}

// worstFlows gives those of a region's lines after any outage, in an interval that is over.
func worstFlows(t *testing.T, iv *interval, liar int) map[int]float64 {
	in := make([]model.Input, len(iv.in))
	for i, x := range iv.in {
		in[i] = model.Input{Region: x.Region, StandIn: iv.standIns[x.Region], Present: x.Region != liar}
		if x.Region == liar {
			in[i].StandIn = forged(t, in[i].StandIn, lineLies(0)[1], nil)
		}
	}
	s := SolverUnder(iv.leader.rules())
	m, _ := s.market(in)
	views, err := s.survey(m)
	if err != nil {
		t.Fatal(err)
	}
	u, worstMW := model.Update{Slices: slices.Clone(iv.updates[iv.final-1].Slices)}, map[int]float64{}
	for i := range u.Slices {
		u.Slices[i].Sums = nil
	}
	var found []contingency.Finding = s.flowAt(&u, views).Screen()
	for _, f := range found {
		worstMW[f.Line] = max(worstMW[f.Line], f.BreachMW+0.01)
	}
	return worstMW
}

// disturb changes the flows through a held region.
func disturb(data []*grid.Region, held int, how string) {
	ties := 0
	for _, r := range data {
		r.Ties = slices.Clone(r.Ties)
		for i := range r.Ties {
			if r.Ties[i].Neighbour == held && how == "absent-as-ties-open" {
				ties++
				r.Ties[i].InService = r.Ties[i].InService && ties%4 != 0
			}
		}
		for i := 0; how == "absent-as-loads-swing" && i < len(r.Buses); i++ {
			r.Buses[i].LoadMW *= 0.85 + 0.2*float64(r.ID%2)
		}
	}
}
