package synth

import (
	"math"

	"tieline.dev/tieline/internal/power/grid"
)

const (
	intervalsPerHour = 12
	firstHour        = 9 // the run starts on the morning's rise
)

func (b *builder) addLoads() {
	for i := range b.lowBuses {
		if i%10 < 6 {
			b.Buses[i].LoadMW = round(16*b.spread(0.8), 2)
		}
	}
}

// dailyCurve is lowest before dawn and highest late in the afternoon.
func dailyCurve(step int) float64 {
	hour := firstHour + float64(step)/intervalsPerHour
	return 1 + 0.14*math.Sin(2*math.Pi*(hour-9.5)/24) + 0.035*math.Sin(4*math.Pi*(hour-6.5)/24)
}

// A swing is a slow wave and a quick one, which together never quite repeat.
type swing struct{ size, period, slowPhase, quickPhase float64 }

func (b *builder) newSwing(size, period float64) swing {
	return swing{size, period * b.between(0.7, 1.4), b.between(0, 2*math.Pi), b.between(0, 2*math.Pi)}
}

// at returns a factor within 1 ± size.
func (s swing) at(step int) float64 {
	angle := 2 * math.Pi * float64(step) / s.period
	return 1 + s.size*(0.7*math.Sin(angle+s.slowPhase)+0.3*math.Sin(math.Pi*angle+s.quickPhase))
}

// varyLoads moves every region along the daily curve. One in ten also swings
// by several percent an interval, as under drifting cloud or heavy industry.
func (b *builder) varyLoads(regions int) {
	swings := make([]swing, regions)
	for rank, r := range b.Perm(regions) {
		swings[r] = b.newSwing(0.02, 120)
		if rank <= (regions-1)/10 {
			swings[r] = b.newSwing(0.2, 24)
		}
	}
	// A bus's load is restated only once it is off by its own small margin. That
	// keeps long runs small, and the buses do not all move in step.
	stated, margin := make([]float64, b.lowBuses), make([]float64, b.lowBuses)
	for i := range stated {
		stated[i], margin[i] = 1, 0.002+0.03*b.Float64()
	}
	factor := make([]float64, regions)
	for step := 1; step < len(b.changes); step++ {
		for r, s := range swings {
			factor[r] = dailyCurve(step) / dailyCurve(0) * s.at(step) / s.at(0)
		}
		for i, bus := range b.Buses[:b.lowBuses] {
			if f := factor[b.region[i]]; bus.LoadMW > 0 && math.Abs(f-stated[i]) > margin[i] {
				stated[i] = f
				b.changes[step].Loads = append(b.changes[step].Loads, grid.Load{Bus: bus.ID, MW: round(bus.LoadMW*f, 2)})
			}
		}
	}
}

// A moment is the loads and offers of one interval.
type moment struct {
	step   int // from 0
	loadMW []float64
	gens   []grid.Gen
}

// moments yields each interval in turn, reusing one moment.
func (b *builder) moments(yield func(*moment) bool) {
	m := &moment{gens: append([]grid.Gen(nil), b.Gens...)}
	for _, bus := range b.Buses {
		m.loadMW = append(m.loadMW, bus.LoadMW)
	}
	for step, in := range b.changes {
		m.step = step
		for _, l := range in.Loads {
			m.loadMW[l.Bus-1] = l.MW
		}
		for _, o := range in.Offers {
			g := &m.gens[o.Gen-1]
			g.MinMW, g.MaxMW, g.C2, g.C1 = o.MinMW, o.MaxMW, o.C2, o.C1
		}
		if !yield(m) {
			return
		}
	}
}

func (m *moment) totalLoadMW() (total float64) {
	for _, mw := range m.loadMW {
		total += mw
	}
	return total
}
