package grid

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// A Market holds the rules of a pool's market, in the form of a workload's market.json.
// The zero value has no ramp limits, and every limit is hard.
type Market struct {
	// RampMinutes is how long a generator has to reach its set point; 0 means that ramp
	// rates are ignored.
	RampMinutes float64 `json:"ramp_minutes,omitempty"`
	Penalties
	// Contingencies turn on N-1 security, so that the dispatch survives the loss of any one of those branches. With
	// all of them, a warm interval of 400 agents took 1.1 s; the gain in security was not measured. They are off in a
	// new pool because the replicas then see line flows, from which they can work out loads, and keep a matrix of 79
	// MB at 400 agents, which would be 8 GB at 4,000. Turn them on if the pool must be secure and has up to about a
	// thousand agents. See journal/decisions/pairs.md and journal/decisions.md.
	Contingencies Contingencies `json:"contingencies,omitzero"`
	// Interfaces is the public map, ascending by ID. A workload has it in its case.
	Interfaces []Interface `json:"interfaces,omitempty"`
	ReserveRules
}

// Equal reports whether two markets have the same settings.
func (m Market) Equal(other Market) bool {
	m.OffersLimited = other.OffersLimited
	return m.RampMinutes == other.RampMinutes && m.Penalties == other.Penalties && m.ReserveRules.Equal(other.ReserveRules) &&
		m.Contingencies.Equal(other.Contingencies) && slices.EqualFunc(m.Interfaces, other.Interfaces, Interface.Equal)
}

// DefaultMarket is that of a new pool. The cap on a line is above the other two prices
// together, so that load is cut or output dumped before a line is overloaded to avoid it.
func DefaultMarket() Market {
	return Market{RampMinutes: 5, Penalties: Penalties{ShortagePrice: 5000, SurplusPrice: 1000, LinePriceCap: 7000, ContingencyPriceCap: 2000}}
}

// Penalties are the prices, in $/MWh, at which limits give way. At 0 a limit is hard.
type Penalties struct {
	ShortagePrice float64 `json:"shortage_price,omitempty"` // for load that is not served
	SurplusPrice  float64 `json:"surplus_price,omitempty"`  // for output that has nowhere to go
	LinePriceCap  float64 `json:"line_price_cap,omitempty"` // for flow beyond a branch's limit
	// ContingencyPriceCap is for flow beyond an emergency rating after an outage.
	ContingencyPriceCap float64 `json:"contingency_price_cap,omitempty"`
	// LossPriceCap is for an island's losses that are not the sum of their tangents. A pool has losses only if it has this.
	LossPriceCap float64 `json:"loss_price_cap,omitempty"`
	// OffersLimited says that the pool has an offer cap or floor, so that no member may make a flow firm on its own word. It is no setting, but follows from the roster.
	OffersLimited bool `json:"-"`
}

// AllHard reports whether no limit has a price.
func (p Penalties) AllHard() bool {
	return p == Penalties{OffersLimited: p.OffersLimited}
}

// MaxPenalty bounds a penalty price, as it does an offer.
const MaxPenalty = maxC1

// Validate reports the first setting that is out of range.
func (m Market) Validate() error {
	check := func(name string, v, most float64) error {
		if !math.Signbit(v) && v <= most { // -0 would be signed as such, and then left out of pool.json
			return nil
		}
		return fmt.Errorf("%s is %g, but must be above 0 and at most %g, or be left out", name, v, most)
	}
	return cmp.Or(check("ramp_minutes", m.RampMinutes, 24*60), check("shortage_price", m.ShortagePrice, MaxPenalty),
		check("surplus_price", m.SurplusPrice, MaxPenalty), check("line_price_cap", m.LinePriceCap, MaxPenalty),
		check("contingency_price_cap", m.ContingencyPriceCap, MaxPenalty),
		check("loss_price_cap", m.LossPriceCap, MaxPenalty), m.checkLossPriceCap(),
		m.ReserveRules.Validate(),
		m.Contingencies.Validate(), checkInterfaces(m.Interfaces, Interface.Validate))
}

// Under returns a copy of r as the optimiser takes it: with the market's rules, and each
// generator's limits narrowed to what it can reach. A generator starts from its telemetry,
// or else from inForceMW, which has the outputs of the dispatch in force by generator, and its links' MW by LinkStart.
// With neither it has no ramp limit. Its own limits always win, so a trip takes effect at once.
func (r *Region) Under(m Market, inForceMW map[int]float64) *Region {
	next := r.WithInterfaces(m.Interfaces)
	next.Penalties, next.Contingencies = m.Penalties, m.Contingencies
	next.followStatuses()
	next.Leakages = nil // they are in the buses' ShuntMW
	next.Register = Register{}
	next.reserveUnder(m)
	next.addLeads()
	next.idleEquivalentUnits()
	next.partLoopFlow()
	next.lossesUnder(m)
	next.keepAngleLimits()
	if !m.Contingencies.On() { // emergency ratings are then of no use, and are never sent
		next.eachBranch(func(b *Branch) { b.EmergencyMW = 0 })
	}
	for i := range next.Links {
		next.Links[i].reach(m.RampMinutes, inForceMW)
	}
	reachMW := func(perMinute float64) float64 {
		if perMinute == 0 {
			return math.Inf(1)
		}
		return perMinute * m.RampMinutes
	}
	for i := range next.Gens {
		g := &next.Gens[i]
		startMW, known := inForceMW[g.ID]
		if g.TelemetryMW != nil {
			startMW, known = *g.TelemetryMW, true
		}
		if known && m.RampMinutes > 0 {
			clamp := func(mw float64) float64 { return min(max(mw, g.MinMW), g.MaxMW) }
			g.MinMW, g.MaxMW = clamp(startMW-reachMW(g.RampDown)), clamp(startMW+reachMW(g.RampUp))
		}
		g.RampUp, g.RampDown, g.TelemetryMW = 0, 0, nil
	}
	return next
}
