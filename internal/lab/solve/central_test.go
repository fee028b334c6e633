package solve

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/synth"
	"tieline.dev/tieline/internal/power/coordinator"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// burdens are ways for one region to make thousands of limits bind, though none of its figures is unusual.
var burdens = map[string]func(liar *grid.Region, pool []*grid.Region){
	"honest":  func(*grid.Region, []*grid.Region) {},
	"ratings": func(liar *grid.Region, _ []*grid.Region) { derate(liar) },
	"offers": func(liar *grid.Region, _ []*grid.Region) {
		for i := range liar.Lines {
			liar.Lines[i].LimitMW, liar.Lines[i].EmergencyMW = 0, 0
		}
		p := liar.Penalties
		for i := range liar.Gens {
			g := &liar.Gens[i]
			g.Curve, g.C2, g.C1, g.MinMW, g.MaxMW = nil, 0, 10-p.LinePriceCap-p.SurplusPrice, 0, 9e4
			if i%2 == 0 {
				g.C1, g.MinMW, g.MaxMW = p.LinePriceCap+p.ShortagePrice-10, -9e4, 0
			}
		}
	},
	"phases": func(liar *grid.Region, _ []*grid.Region) {
		for i := range liar.Lines {
			liar.Lines[i].ShiftMW = float64(i%7-3) * 3e3
		}
	},
	"congested": func(liar *grid.Region, pool []*grid.Region) {
		for _, r := range pool {
			for i := range r.Lines {
				r.Lines[i].LimitMW, r.Lines[i].EmergencyMW = r.Lines[i].LimitMW*0.6, r.Lines[i].EmergencyMW*0.6
			}
		}
		derate(liar)
	},
}

func derate(r *grid.Region) {
	for i := range r.Lines {
		r.Lines[i].LimitMW, r.Lines[i].EmergencyMW = 0.01, 0.01
	}
	for i := range r.Ties {
		r.Ties[i].LimitMW, r.Ties[i].EmergencyMW = 0.01, 0.01
	}
}

func largest(regions []*grid.Region) *grid.Region {
	return slices.MaxFunc(regions, func(a, b *grid.Region) int { return len(a.Lines) - len(b.Lines) })
}

// centrally plays an interval that goes straight to the central solve, and times that by the clock and by the solver's meter.
func centrally(t testing.TB, regions []*grid.Region) (out Outcome, took, metered time.Duration) {
	out = new(Pool).Interval(t.Context(), regions, Options{lead: func(s *coordinator.Solver, in []model.Input) (*model.Update, error) {
		s.Overdue, s.TimeLeft = true, 45*time.Second
		start, before := time.Now(), s.Worked()
		u, err := s.Solve(in)
		took, metered = max(took, time.Since(start)), max(metered, s.Worked()-before)
		return u, err
	}})
	return out, took, metered
}

// BenchmarkCentralSolve has the largest region of a pool of 9,000 buses do its worst.
func BenchmarkCentralSolve(b *testing.B) {
	for _, pool := range []struct {
		name string
		synth.Options
	}{
		{"40", synth.Options{Seed: 1, Ramps: true}}, {"40-secure", synth.Options{Seed: 1, Market: true}},
		{"3", synth.Options{Seed: 1, Regions: 3, Ramps: true}}, {"3-secure", synth.Options{Seed: 1, Regions: 3, Market: true}},
	} {
		b.Run(pool.name, func(b *testing.B) {
			w := generate(b, pool.Options)
			for _, name := range slices.Sorted(maps.Keys(burdens)) {
				b.Run(name, func(b *testing.B) {
					regions := cloned(w.Regions(1), w.Market)
					burdens[name](largest(regions), regions)
					for b.Loop() {
						out, took, metered := centrally(b, regions)
						if out.Refusal != nil {
							b.Error(took, out.Refusal)
						}
						b.ReportMetric(took.Seconds(), "solve-s")
						b.ReportMetric(metered.Seconds(), "metered-s")
						b.ReportMetric(float64(len(largest(regions).Lines)), "lines")
					}
				})
			}
		})
	}
}

func cloned(regions []*grid.Region, m grid.Market) (copies []*grid.Region) {
	for _, r := range regions {
		c := *r.Under(m, nil)
		c.Gens, c.Lines, c.Ties = slices.Clone(r.Gens), slices.Clone(r.Lines), slices.Clone(r.Ties)
		copies = append(copies, &c)
	}
	return copies
}
