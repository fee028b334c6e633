package barrier

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A Region is one operator's side of the optimisation.
type Region struct {
	model  *model
	states map[uint64]*state // by round
	newest *state
	kept   *memory
}

// A memory is the end of a saved interval, by ID.
type memory struct {
	x                map[int]pair
	outputMW, shadow map[int]float64
}

// NewRegion returns a region that will start cold.
func NewRegion() *Region { return &Region{} }

// Open starts an interval, from the round last kept if there is one.
func (r *Region) Open(data *grid.Region) (*Equivalent, *Report, error) {
	if err := data.Validate(); err != nil {
		return nil, nil, err
	}
	r.model = newModel(data)
	report := &Report{Mu: coldMu}
	if r.kept == nil {
		r.newest = r.model.cold()
	} else {
		r.newest, report.Mu = r.model.warm(r.kept), warmMu
	}
	r.states = map[uint64]*state{0: r.newest}
	return r.model.equivalent, r.model.publish(r.newest, report), nil
}

// Step answers an update, from the state behind the report that it used.
func (r *Region) Step(round, basedOn uint64, slice *Slice) (*Report, error) {
	m, from := r.model, r.states[basedOn]
	if from == nil || len(slice.Prices) != len(m.buses)-m.count || len(slice.Angles) != len(slice.Prices) {
		return nil, fmt.Errorf("the update does not fit report %d, or this region does not hold it", basedOn)
	}
	s, z := m.advance(from, slice)
	report := m.inspect(s, r.newest, z, slice)
	// Two steps from one stale report agree with each other whether or not they
	// are right, so prices that have stopped moving then say little.
	if from != r.newest && report.Residuals.OverloadMW > settledStaleMW {
		report.Check = nil
	}
	maps.DeleteFunc(r.states, func(old uint64, _ *state) bool { return old != basedOn && old+keptRounds < round })
	r.states[round], r.newest = s, s
	return m.publish(s, report), nil
}

// inspect measures how far a new state, with multipliers z, is from the optimum.
func (m *model) inspect(s, before *state, z [][2]float64, slice *Slice) *Report {
	x, check := &Residuals{}, &Check{}
	r := &Report{Serial: slice.Serial, Mu: slice.Mu, Residuals: x, Ray: m.ray(s, before)}
	for i := range m.ranges {
		for side, gap := range m.ranges[i].gaps(s.y[i]) {
			r.Violation += max(0, -gap*z[i][side])
			check.GapPerH += math.Abs(gap * z[i][side])
			x.OverloadMW = max(x.OverloadMW, math.Abs(min(gap, z[i][side])))
		}
	}
	outputs := m.outputs(s)
	for i, g := range m.gens {
		check.CostPerH += (g.C2*outputs[i] + g.C1) * outputs[i]
		check.ClippedMW += math.Abs(outputs[i] - s.y[i])
	}
	strain := 0.0
	for i, left := range m.residuals(s.x, outputs, s.nu) {
		x.Price = max(x.Price, math.Abs(s.x[i].price-before.x[i].price))
		if i >= m.count {
			check.Border = append(check.Border, Imbalance{m.buses[i], left.price, left.angle, m.stiffness[i]})
			continue
		}
		x.MismatchMW, strain = max(x.MismatchMW, math.Abs(left.price)), max(strain, math.Abs(left.angle)/m.stiffness[i])
	}
	if slice.Closing && max(x.MismatchMW, x.OverloadMW) <= settledMW && x.Price <= settledMove && strain <= settledStrain {
		r.Check = check
	}
	return r
}

// ray weighs the region's constraints by how far their prices last moved.
func (m *model) ray(s, before *state) Ray {
	ray := Ray{Since: before.report.Serial}
	for i, left := range m.residuals(s.x, s.y, s.nu) {
		moved := s.x[i].price - before.x[i].price
		ray.Length, ray.Farkas = max(ray.Length, math.Abs(moved)), ray.Farkas+moved*left.price
	}
	for i := range m.ranges {
		moved := s.nu[i] - before.nu[i]
		if i < len(m.gens) {
			moved = s.x[m.gens[i].node].price - before.x[m.gens[i].node].price
		}
		ray.Length = max(ray.Length, math.Abs(moved))
		for side, gap := range m.ranges[i].gaps(s.y[i]) {
			ray.Farkas -= max(sign[side]*moved, 0) * gap
		}
	}
	return ray
}

func (m *model) outputs(s *state) []float64 {
	mw := make([]float64, len(m.gens))
	for i, g := range m.gens {
		mw[i] = min(max(s.y[i], g.MinMW), g.MaxMW)
	}
	return mw
}

// Settled reports whether the round that r answers may be the last, as far as
// its region can tell.
func (r *Report) Settled() bool { return r.Check != nil }

// Keep notes that a round was saved, so that the next interval starts from it.
func (r *Region) Keep(round uint64) {
	if s := r.states[round]; s != nil {
		r.kept = r.model.remember(s)
	}
}

func (m *model) remember(s *state) *memory {
	saved := &memory{map[int]pair{}, map[int]float64{}, map[int]float64{}}
	for i, id := range m.buses {
		saved.x[id] = s.x[i]
	}
	for _, g := range m.data.Gens {
		if g.InService {
			saved.outputMW[g.ID] = g.MinMW
		}
	}
	for i, mw := range m.outputs(s) {
		saved.outputMW[m.gens[i].ID] = mw
	}
	for _, b := range m.branches {
		if b.limit >= 0 && math.Abs(s.nu[b.limit]) > listedShadow {
			saved.shadow[b.id] = s.nu[b.limit]
		}
	}
	return saved
}

// Result returns what the region would publish, if it settled in that round.
func (r *Region) Result(round uint64) (*Result, *StandIn, bool) {
	s := r.states[round]
	if s == nil || !s.report.Settled() {
		return nil, nil, false
	}
	saved, o := r.model.remember(s), Outputs{}
	for _, b := range r.model.data.Buses {
		price, loadMW := rounded(saved.x[b.ID].price, 1e6), b.LoadMW+b.ShuntMW
		o.Prices = append(o.Prices, Price{Bus: b.ID, LMP: price})
		o.LoadMW, o.LoadPaymentPerH = o.LoadMW+loadMW, o.LoadPaymentPerH+price*loadMW
	}
	for _, g := range r.model.data.Gens {
		mw := rounded(saved.outputMW[g.ID], 1e6)
		if o.Gens = append(o.Gens, Output{Gen: g.ID, MW: mw}); g.InService {
			o.CostPerH += (g.C2*mw+g.C1)*mw + g.C0
			o.GenRevenuePerH += rounded(saved.x[g.Bus].price, 1e6) * mw
		}
	}
	for _, id := range slices.Sorted(maps.Keys(saved.shadow)) {
		o.Constraints = append(o.Constraints, Constraint{Branch: id, Shadow: rounded(saved.shadow[id], 1e6)})
	}
	o.LoadMW, o.CostPerH = rounded(o.LoadMW, 1e6), rounded(o.CostPerH, 1e4)
	o.LoadPaymentPerH, o.GenRevenuePerH = rounded(o.LoadPaymentPerH, 1e4), rounded(o.GenRevenuePerH, 1e4)
	return &Result{Outputs: o}, &StandIn{}, o.Validate() == nil
}

func rounded(x, steps float64) float64 { return float64(int64(math.Round(x*steps))) / steps }
