package region

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/sparse"
)

// A Region is one operator's side of the optimisation. One goroutine at a time
// may use it. What it returns is never modified afterwards.
type Region struct {
	Data     *grid.Region
	Network  *interior.Network
	Units    []interior.Unit
	ratings  model.Ratings
	pinned   []*monitoredLine // see pin
	size     float64          // see Size
	IdleMW   []float64        // each bus's injection with every unit at zero
	exports  []model.Span     // see spans
	released []bool           // by line: it was monitored and let go in this interval
	states   []*state         // ascending by round
	kept     *memory
	method   model.Method
	minRound uint64 // see ClaimFrom

	screening screening
}

// A state is what lies behind one report.
type state struct {
	round     uint64
	steps     int // since the interval opened, along the reports that led here
	supplies  []supply
	steepest  float64 // see easeSlopes
	book      *book   // nil unless the report has bids
	report    *model.Report
	slice     *model.Slice     // the one answered; nil in an opening or cold state
	monitored []*monitoredLine // the report's lines, which include all that the slice priced
	shadows   []float64        // the slice's, for those lines

	promisedMW []float64    // what the slice scheduled, starting with the boundary's injections
	claim      *check.Claim // if the round may be the last

	// These are nil in a pool without contingencies.
	note   *contingency.Note
	survey *contingency.Survey // on the network that the slice was solved on
}

// A memory is the end of a saved interval, by ID so that it outlives a change
// of topology.
type memory struct {
	injectedMW map[interior.Source]float64
	supplies   map[interior.UnitKey]supply // none after a restart
	prices     map[int]float64
	loaded     []int
	carried    carried
}

// recall returns a unit's last supply line. A piece that was out of reach then is held
// where the generator's output puts it.
func (m *memory) recall(u *interior.Unit) supply {
	last, known := m.supplies[u.UnitKey]
	mw, ran := m.injectedMW[u.Source]
	if price, priced := m.prices[u.Bus]; priced && (u.Kind != interior.Generator || !known && ran) {
		last = supply{price: price, slope: u.Neutral / warmSpread, atLimit: true}
	}
	last.mw = u.Start(mw)
	return last
}

// New returns a region that will start cold.
func New() *Region { return &Region{} }

// Use sets the method for the intervals that are opened from now on.
func (r *Region) Use(method model.Method) { r.method = method }

// Open starts an interval, from the round last kept if there is one, and
// returns report 0. The equivalent is the same pointer while the region's
// branches are unchanged. The caller must not modify data during the interval.
func (r *Region) Open(data *grid.Region) (*model.Equivalent, *model.Report, error) {
	return r.open(data, nil)
}

// open also makes a boundary bus of any whose ID is in promoted.
func (r *Region) open(data *grid.Region, promoted []int) (*model.Equivalent, *model.Report, error) {
	r.states = nil
	if err := data.Validate(); err != nil {
		return nil, nil, err
	}
	var err error
	if r.Network == nil || !r.Network.Describes(data) {
		r.Network, err = interior.New(data, promoted)
	}
	if err != nil {
		r.Network = nil
		return nil, nil, fmt.Errorf("region %d: %w", data.ID, err)
	}
	r.Network.Rerate(data)
	r.Data, r.Units = data, interior.Units(data, r.Network)
	r.ratings = interior.Ratings(data, r.Network)
	r.pinned = r.pin()
	r.study()
	r.IdleMW, r.size = interior.IdleMW(data, r.Network, r.Units), interior.Size(r.Units)
	r.exports = r.spans()
	r.released = make([]bool, len(r.Network.Lines))

	s := r.opening(r.method.Bids)
	if s.book != nil {
		s.report.Steps = model.BidStep
	} else if r.method.Bids {
		s.report.Steps = model.BidStep - model.ColdSteps
	}
	if err := s.report.ValidateShape(r.Network.Equivalent); err != nil {
		return nil, nil, fmt.Errorf("region %d: its figures are too large to dispatch: %w", data.ID, err)
	}
	r.states = []*state{s}
	return r.Network.Equivalent, s.report, nil
}

// opening returns the state that the round last kept leads to. A region that may bid does
// so at once if it remembers its prices, and otherwise after a few ADMM rounds.
func (r *Region) opening(mayBid bool) *state {
	if r.kept == nil {
		return r.coldState()
	}
	s := &state{steepest: steepest, supplies: make([]supply, len(r.Units)), monitored: r.pinned}
	for i := range r.Units {
		s.supplies[i] = warmSupply(&r.Units[i], r.kept.recall(&r.Units[i]))
	}
	for _, id := range r.kept.loaded {
		if l, ok := r.Network.Line(id); ok && r.Network.Lines[l].LimitMW > 0 && !r.isPinned(l) && len(s.monitored) < model.MaxMonitored {
			s.monitored = append(s.monitored, r.newMonitoredLine(l))
		}
	}
	prices := make([]float64, len(r.IdleMW))
	for _, u := range r.Units {
		price, ok := r.kept.prices[u.Bus]
		prices[u.BusIndex], mayBid = price, mayBid && ok
	}
	unopened := &state{monitored: r.pinned}
	if mayBid {
		for i := range r.Units { // one that was not running starts from its minimum
			s.supplies[i].mw = r.Units[i].Start(r.kept.injectedMW[r.Units[i].Source])
		}
		s.book = r.startBidding(s.supplies, prices)
		r.screenOpening(s, true)
		s.report = r.fit(s, unopened, prices, func() *model.Report { return r.bidReport(s, prices, model.WarmSlopeScale) })
	} else {
		r.screenOpening(s, true)
		s.report = r.fit(s, unopened, prices, func() *model.Report { return r.report(s, model.WarmSlopeScale) })
	}
	if s.report.ValidateShape(r.Network.Equivalent) != nil || s.book == nil && r.oversized(s.report, unopened) {
		return r.coldState()
	}
	return s
}

// coldState depends on the region's own data alone. A region falls back on it
// when others have driven its model beyond what a report may hold, so
// that nobody else can make it send a report that is not valid.
func (r *Region) coldState() *state {
	s := &state{steepest: steepest, supplies: make([]supply, len(r.Units)), monitored: r.pinned}
	for i := range r.Units {
		s.supplies[i] = coldSupply(&r.Units[i])
	}
	r.screenOpening(s, false)
	s.report = r.report(s, model.ColdSlopeScale)
	s.report.Note = s.note
	return s
}

// Keep notes that a round of this interval was saved, so that the next interval
// starts from it. A round that the region no longer holds is ignored.
func (r *Region) Keep(round uint64) {
	s := r.state(round)
	if s == nil || s.slice == nil {
		return
	}
	r.kept = &memory{injectedMW: injectedMW(r.Units, s.supplies), supplies: make(map[interior.UnitKey]supply, len(r.Units)),
		prices: make(map[int]float64, len(r.IdleMW))}
	for i, u := range r.Units {
		r.kept.supplies[u.UnitKey] = s.supplies[i]
	}
	for bus, price := range r.prices(s, s.slice.Prices, s.shadows) {
		r.kept.prices[r.Network.Buses[bus]] = price
	}
	angles, _ := r.powerFlow(s)
	r.kept.carried = r.carry(s, angles)
	for l, line := range r.Network.Lines {
		if line.LimitMW > 0 && math.Abs(r.Network.FlowMW(l, angles)) > monitorLoading*line.LimitMW {
			r.kept.loaded = append(r.kept.loaded, line.ID)
		}
	}
}

// Resume lets a region that has kept no round start from its part of the dispatch in force,
// as after a restart. That names the lines that bound, but not those that nearly did.
func (r *Region) Resume(o *model.Outputs) {
	if r.kept != nil {
		return
	}
	r.kept = &memory{injectedMW: interior.InjectedMW(o), prices: map[int]float64{}}
	for _, p := range o.Prices {
		r.kept.prices[p.Bus] = p.LMP
	}
	for _, c := range o.Constraints {
		r.kept.loaded = append(r.kept.loaded, c.Branch)
	}
}

// Holds reports whether the region can still be answered on its report of a round.
func (r *Region) Holds(round uint64) bool { return r.state(round) != nil }

// Reported returns the region's report on a round that it holds.
func (r *Region) Reported(round uint64) *model.Report { return r.state(round).report }

func (r *Region) state(round uint64) *state {
	for _, s := range r.states {
		if s.round == round {
			return s
		}
	}
	return nil
}

// forget drops the oldest state if there are too many. It spares the opening
// one, and the one in use, which stays so for as long as reports are being lost.
func (r *Region) forget(inUse *state) {
	if len(r.states) > KeptRounds {
		oldest := 1
		if r.states[oldest] == inUse {
			oldest++
		}
		r.states = slices.Delete(r.states, oldest, oldest+1)
	}
}

// injections returns each bus's injection, given each generator's output.
func (r *Region) injections(s *state, outputMW func(*interior.Unit, supply) float64) sparse.Vector {
	x := slices.Clone(r.IdleMW)
	for i := range r.Units {
		x[r.Units[i].BusIndex] += outputMW(&r.Units[i], s.supplies[i])
	}
	return r.Network.Vector(x)
}

// powerFlow returns every bus's angle, and the equivalent injections at the
// boundary, with generators at the outputs of a state.
func (r *Region) powerFlow(s *state) (angles sparse.Vector, boundaryMW []float64) {
	angles = r.injections(s, func(_ *interior.Unit, s supply) float64 { return s.mw })
	return angles, r.Network.Spread(angles, s.slice.WideAngles())
}

// prices returns every bus's price, given those at the boundary and the shadow
// prices of the lines that a state monitors.
func (r *Region) prices(s *state, boundary, shadows []float64) []float64 {
	lines := make([]int, len(s.monitored))
	for i, w := range s.monitored {
		lines[i] = w.line
	}
	return r.Network.Prices(boundary, lines, shadows)
}

// changes returns how far a slice moves every bus's price from a state's anchors.
func (r *Region) changes(from *state, slice *model.Slice) []float64 {
	boundary, shadows := slices.Clone(slice.Prices), slices.Clone(slice.LineShadows)
	if from.slice != nil {
		dense.AddScaled(boundary, -1, from.slice.Prices)
		dense.AddScaled(shadows, -1, from.shadows)
	}
	return r.prices(from, boundary, shadows)
}
