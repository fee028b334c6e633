package node

import (
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/tables"
)

// A collector reads its figures when it is scraped, so the loops pay nothing
// for them.
type collector func(chan<- prometheus.Metric)

func (collector) Describe(chan<- *prometheus.Desc)       {}
func (c collector) Collect(out chan<- prometheus.Metric) { c(out) }

func newRegistry(own ...prometheus.Collector) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(own...)
	return registry
}

// A scrape writes one party's figures, each labelled with that party.
type scrape struct {
	out  chan<- prometheus.Metric
	self string
}

// put takes, as label, pairs of a name and a value.
func (s scrape) put(kind prometheus.ValueType, name, help string, value float64, label ...string) {
	labels := prometheus.Labels{"self": s.self}
	for pair := range slices.Chunk(label, 2) {
		labels[pair[0]] = pair[1]
	}
	s.out <- prometheus.MustNewConstMetric(prometheus.NewDesc("tieline_"+name, help, nil, labels), kind, value)
}

func (s scrape) gauge(name, help string, value float64, label ...string) {
	s.put(prometheus.GaugeValue, name, help, value, label...)
}

func (s scrape) flag(name, help string, set bool) {
	value := 0.0
	if set {
		value = 1
	}
	s.gauge(name, help, value)
}

func (s scrape) counter(name, help string, value uint64, label ...string) {
	s.put(prometheus.CounterValue, name+"_total", help, float64(value), label...)
}

// port writes the use of a port's bounds.
func (s scrape) port(name string, figures []gate.Figure) {
	for _, f := range figures {
		s.gauge("port_places", "Connections, or large answers, that callers hold under a bound.", float64(f.Held), "port", name, "bound", f.Bound)
		s.counter("turned_away", "Callers that a bound has evicted, hung up on or made to wait.", f.TurnedAway, "port", name, "bound", f.Bound)
	}
}

const violationHelp = "A region's violations in the dispatch in force, with their price in $/MWh, or a zone's shortfall of reserve."

// scarcity writes the violations of the dispatch in force.
func (s scrape) scarcity(sums []tables.Scarcity) {
	for _, v := range sums {
		s.gauge("violation_mw", violationHelp, v.MW,
			"region", strconv.Itoa(v.Region), "kind", v.Kind, "price", strconv.FormatFloat(v.Price, 'f', -1, 64))
	}
}

// shortfalls writes those of reserve, which are no region's. They have no price, since a label that moved with the MW would end each alert.
func (s scrape) shortfalls(list model.Requirements) {
	for _, q := range list {
		s.gauge("violation_mw", violationHelp, q.ShortMW, "kind", dispatch.Shortfall, "zone", strconv.Itoa(q.Zone), "product", strconv.Itoa(q.Product))
	}
}

// ownScarcity sums up a region's violations by kind and price. It has the usual three even if they are 0, so that an
// operator can draw them. A shared overload goes by the region that lists it, as at a replica. shared may be nil.
func ownScarcity(part *dispatch.Part, shared *agent.Shared, prices grid.Penalties) []tables.Scarcity {
	parts := []dispatch.Part{*part}
	if shared != nil {
		parts = append(parts, shared.Parts...)
	}
	sums := tables.ScarcityOf(dispatch.Violations(prices, parts...))
	usual := map[string]float64{dispatch.Shortage: prices.ShortagePrice, dispatch.Surplus: prices.SurplusPrice, dispatch.Overload: prices.LinePriceCap}
	for kind, price := range usual {
		if !slices.ContainsFunc(sums, func(s tables.Scarcity) bool { return s.Kind == kind && s.Price == price }) {
			sums = append(sums, tables.Scarcity{Kind: kind, Region: part.Region, Price: price})
		}
	}
	return sums
}

// collect writes the figures that replicas and agents share.
func (h *host) collect(out chan<- prometheus.Metric, committed uint64, notice *signed.Notice, inForce *dispatch.Head) scrape {
	s := scrape{out, h.party.Copy().String()}
	for kind, count := range h.log.totals() {
		s.counter("events", "Events since the start: saved and refused intervals, rejected messages, proofs and so on.", count, "event", string(kind))
	}
	for party, count := range h.log.rejected() {
		s.counter("rejected", "Bad messages, by the member that sent them.", count, "party", party.String())
	}
	h.traffic.collect(s)
	s.counter("window_waits", "Times that a member had to wait, because the loop had not taken its earlier frames.", h.inbox.waits.Load())
	s.counter("disk_errors", "Failed writes, and damage found in the stored state.", h.diskErrors.Load()+h.inputErrors.Load())
	s.flag("disk_failing", "1 if the last write failed.", h.problem() != "")
	s.gauge("clock_leap_seconds", "How far the system clock has leapt ahead of the time that this party goes by.", h.leap().Seconds())
	s.gauge("sync_seconds", "The median time of the last nine syncs of the disk.", h.syncs.usual().Seconds())
	s.gauge("replica_links", "Links to replicas that are up.", float64(h.replicaCount.Load()))
	roster := h.pool.Load().Current()
	h.collectFormats(s, roster)
	s.gauge("roster_version", "The version of pool.json in force.", float64(roster.Version))
	s.gauge("roster_replicas", "Replicas in the pool.", float64(len(roster.Replicas)))
	s.gauge("roster_agents", "Agents in the pool.", float64(len(roster.Agents)))
	s.gauge("roster_standbys", "Standbys in the pool.", float64(len(roster.Standbys)))
	s.gauge("roster_spare_halves", "Halves of a vote that the pool can do without. A region with no standby has two.", float64(roster.SpareHalves()))
	s.gauge("period_seconds", "The time between intervals; 0 if they open on demand.", float64(roster.Settings.PeriodMs)/1000)
	var pending uint64
	if notice.Covers(committed + 1) {
		pending = notice.Last - committed
	}
	s.gauge("committed_interval", "The newest interval whose outcome is known here, if only from a notice.", float64(committed+pending))
	s.gauge("pending_intervals", "Intervals that a notice refuses, and that the ledger lacks until the agents are back.", float64(pending))
	if inForce != nil {
		s.gauge("dispatch_interval", "The interval of the dispatch in force.", float64(inForce.Interval))
		s.gauge("dispatch_age_seconds", "The time since the dispatch in force opened.", time.Since(time.UnixMilli(inForce.OpenedMs)).Seconds())
		s.gauge("dispatch_absent_regions", "Regions that the dispatch in force does not cover.", float64(len(inForce.Absent)))
		s.shortfalls(inForce.Requirements)
	}
	return s
}

func (as *Agents) collect(out chan<- prometheus.Metric) {
	scrape{out, as.nodes[0].self.String()}.port("api", as.port.Figures())
	for _, n := range as.nodes {
		state, inputs := n.state(), n.inputs.Status()
		var inForce *dispatch.Head
		if state.Decision != nil && state.Decision.Dispatch() != nil {
			inForce = state.Decision.Dispatch().Head
		}
		s := n.collect(out, state.Committed, state.Notice, inForce)
		n.collectOutlook(s, state.Committed)
		s.flag("recovering", "1 from a start until the party has caught up.", !state.Rejoined)
		s.flag("follows", "1 while the region's other copy speaks for it.", state.Follows)
		s.flag("votes", "1 while this copy is caught up, linked and seated.", state.Ready())
		s.gauge("round", "The newest round of the open interval; 0 between intervals.", float64(state.Round))
		s.flag("region_absent", "1 if the dispatch in force does not cover this region.", inForce != nil && !inForce.Covers(n.self.ID))
		if inForce != nil && state.Decision.Part != nil {
			s.gauge("inputs_age_intervals", "How much older this region's inputs are than the dispatch in force.", float64(inForce.Interval-state.Decision.Part.Inputs))
			s.scarcity(ownScarcity(state.Decision.Part, state.Shared, state.Penalties))
		}
		s.gauge("inputs_interval", "The last interval that has inputs of its own.", float64(inputs.Newest))
		s.flag("inputs_rejected", "1 while the input files are rejected, or accepted inputs are lost.", inputs.Problem != "")
		s.flag("vault_full", "1 while the region's quota at the replicas has no room for plans.", inputs.Full)
		warnings := n.inputs.LastWarnings()
		s.counter("telemetry_flagged", "Readings that a unit could not have reached.", n.warnings.flagged.Load())
		s.flag("offers_clamped", "1 while an offer is, or is to be, bid at the pool's cap or floor.", len(warnings.Offers) > 0)
		s.flag("equipment_unready", "1 if the region would sit out under an amendment of its equipment.", len(warnings.Equipment) > 0)
		s.flag("interchange_differs", "1 if a neighbour gave another export for an outside network, in the dispatch in force.", n.status.Load().differs != "")
	}
}
