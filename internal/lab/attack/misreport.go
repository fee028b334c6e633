package attack

import (
	"math"
	"math/rand/v2"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/wire"
)

// A Misreport alters a region's report on a round, where round 0 is the opening. It
// is given a copy of its own, and the same round always gets the same change.
type Misreport func(round uint64, r *model.Report)

// A Misreporter is an optimiser that alters its reports. Unlike an honest core whose
// messages are altered on the way, it goes on answering.
type Misreporter struct {
	*region.Region
	lie        Misreport
	true, sent map[uint64]*model.Report // by round
}

// NewMisreporter wraps an honest optimiser.
func NewMisreporter(r *region.Region, lie Misreport) *Misreporter {
	return &Misreporter{Region: r, lie: lie}
}

// Open is as in region.Region.
func (m *Misreporter) Open(data *grid.Region) (*model.Equivalent, *model.Report, error) {
	e, report, err := m.Region.Open(data)
	if err != nil {
		return nil, nil, err
	}
	m.true, m.sent = map[uint64]*model.Report{}, map[uint64]*model.Report{}
	return e, m.alter(0, report), nil
}

// Step is as in region.Region.
func (m *Misreporter) Step(round, basedOn uint64, slice *model.Slice) (*model.Report, error) {
	report, err := m.Region.Step(round, basedOn, fitted(slice, m.sent[basedOn], m.true[basedOn]))
	if err != nil {
		return nil, err
	}
	return m.alter(round, report), nil
}

func (m *Misreporter) alter(round uint64, report *model.Report) *model.Report {
	altered := new(model.Report)
	if err := wire.Decode(wire.Encode(report), altered); err != nil {
		panic(err) // an honest report always decodes
	}
	m.lie(round, altered)
	m.true[round], m.sent[round] = report, altered
	return altered
}

// Churn is the drill's fault of that name: the region's supply jumps by a few MW
// in every round, and it never says that it has converged.
func Churn(round uint64, r *model.Report) {
	Yielding(Shift(Random(5)))(round, r)
	NeverConverged(round, r)
}

// Together applies several lies in turn.
func Together(lies ...Misreport) Misreport {
	return func(round uint64, r *model.Report) {
		for _, lie := range lies {
			lie(round, r)
		}
	}
}

// Yielding behaves as soon as it is asked to disclose its data, which is the
// last moment at which it can avoid being left out.
func Yielding(lie Misreport) Misreport {
	return func(round uint64, r *model.Report) {
		if r.Disclosure == nil {
			lie(round, r)
		}
	}
}

// Every applies a lie in one round of every n.
func Every(n uint64, lie Misreport) Misreport {
	return func(round uint64, r *model.Report) {
		if round%n == n-1 {
			lie(round, r)
		}
	}
}

// NeverConverged overstates the region's mismatch.
func NeverConverged(_ uint64, r *model.Report) {
	if r.Residuals != nil {
		r.Residuals.MismatchMW++
	}
}

// AlwaysConverged claims that every update was optimal, so that only the region's
// neighbours are seen not to converge.
func AlwaysConverged(_ uint64, r *model.Report) {
	if r.Residuals != nil {
		*r.Residuals = model.Residuals{}
	}
}

// InflateEnergy keeps every region's slopes from sharpening, and every round from closing.
func InflateEnergy(round uint64, r *model.Report) {
	if NeverConverged(round, r); r.Residuals != nil {
		r.Residuals.Weighted = 1e50
	}
}

// A Wave gives a number for each round.
type Wave func(round uint64) float64

// Steady is the same in every round.
func Steady(size float64) Wave { return func(uint64) float64 { return size } }

// Alternating changes its sign every so many rounds.
func Alternating(size float64, rounds uint64) Wave {
	return func(round uint64) float64 { return size * float64(1-2*int(round/rounds%2)) }
}

// Decaying alternates and dies away, like an honest region that converges slowly.
func Decaying(size, factor float64) Wave {
	return func(round uint64) float64 { return size * math.Pow(-factor, float64(round)) }
}

// Drifting grows by a step in each round.
func Drifting(step float64) Wave { return func(round uint64) float64 { return step * float64(round) } }

// Random is drawn evenly from within size of zero.
func Random(size float64) Wave {
	return func(round uint64) float64 { return size * (2*rand.New(rand.NewPCG(round, 1)).Float64() - 1) }
}

// Shift adds so many MW to the region's supply at its first boundary bus.
func Shift(mw Wave) Misreport {
	return func(round uint64, r *model.Report) { r.BaseMW[0] += mw(round) }
}

// Tilt multiplies the factor of the region's slopes by ten to the given power.
func Tilt(decades Wave) Misreport {
	return func(round uint64, r *model.Report) {
		for _, row := range r.Slopes {
			for i := range row {
				row[i] *= math.Pow(10, decades(round))
			}
		}
	}
}

// Derate moves both bounds of every monitored line inwards by a share of their distance.
func Derate(share Wave) Misreport {
	return func(round uint64, r *model.Report) {
		for i := range r.Monitored {
			l := &r.Monitored[i]
			mw := share(round) * (l.HighMW - l.LowMW)
			l.LowMW, l.HighMW = l.LowMW+mw, l.HighMW-mw
		}
	}
}

// Unwatch hides the region's monitored lines.
func Unwatch(_ uint64, r *model.Report) {
	lines, rows := len(r.Monitored), r.Slopes
	r.Monitored, r.BaseMW, r.Slopes, r.Support = nil, r.BaseMW[:len(r.BaseMW)-lines], nil, nil
	for _, row := range rows {
		if len(row) > lines {
			r.Slopes = append(r.Slopes, row[:len(row)-lines])
		}
	}
}

// SpoilProofs claims that the region could make up for anything, so that prices
// can run away without ever proving that the interval is infeasible.
func SpoilProofs(_ uint64, r *model.Report) {
	if r.Support != nil {
		r.Support.PerH = 1e50
		for i := range r.Exports {
			r.Exports[i] = model.Span{LeastMW: -1e12, MostMW: 1e12}
		}
	}
}
