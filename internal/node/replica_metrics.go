package node

import (
	"cmp"
	"strconv"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/tables"
)

type replicaMetrics struct {
	registry               *prometheus.Registry
	steps, seconds, rounds prometheus.Histogram
	inForce                atomic.Pointer[inForceMetrics] // saves reading it at each scrape
}

// inForceMetrics are what is kept of the dispatch in force.
type inForceMetrics struct {
	head     *dispatch.Head
	outdated tables.Outdated
	scarcity []tables.Scarcity
}

func newReplicaMetrics(r *Replica) *replicaMetrics {
	histogram := func(name, help string, buckets ...float64) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "tieline_" + name, Help: help, Buckets: buckets, ConstLabels: prometheus.Labels{"self": r.self.String()},
		})
	}
	m := &replicaMetrics{
		steps:   histogram("step_seconds", "The time that the loop takes for one batch, its disk included.", .0001, .001, .005, .02, .1, .5, 2),
		seconds: histogram("interval_seconds", "The time from the opening to a saved dispatch.", .25, .5, 1, 2, 3, 5, 10, 20, 30, 45, 60),
		rounds:  histogram("interval_rounds", "The rounds behind a saved dispatch.", 5, 10, 15, 20, 30, 50, 100, 200, 500),
	}
	m.registry = newRegistry(m.steps, m.seconds, m.rounds, collector(r.collectAll))
	return m
}

// observe looks only at the newest of the records that a step has appended.
// There are more only when history is fetched, and that is not news.
func (m *replicaMetrics) observe(record *machine.Record) {
	if record != nil && record.Outcome.Saved() {
		m.seconds.Observe(float64(record.ElapsedMs) / 1000)
		m.rounds.Observe(float64(record.Rounds))
	}
}

func (r *Replica) collectAll(out chan<- prometheus.Metric) {
	notice, v := r.Notice(), r.Snapshot()
	inForce := cmp.Or(r.metrics.inForce.Load(), &inForceMetrics{})
	if v.InForce != 0 && (inForce.head == nil || inForce.head.Interval != v.InForce) {
		if record, err := r.Record(v.InForce); err == nil {
			o := &record.Outcome
			inForce = &inForceMetrics{o.Head, tables.OutdatedIn(o), tables.ScarcityOf(dispatch.Violations(o.Penalties(r.Pool()), o.Parts...))}
			r.metrics.inForce.Store(inForce)
		}
	}
	s := r.collect(out, v.Committed, notice, inForce.head)
	r.collectOutlook(s, v.Committed)
	s.port("link", r.lobby.Figures())
	s.port("uplink", r.uplink.Figures())
	s.port("api", r.port.Figures())
	if inForce.head != nil {
		s.scarcity(inForce.scarcity)
		s.gauge("undispatched_regions", "Absent regions that have no set points to be held at.", float64(len(inForce.outdated.Undispatched)))
		for why, lag := range map[string]tables.Lag{"stale": inForce.outdated.Stale, "held": inForce.outdated.Held} {
			s.gauge("outdated_regions", "Regions of the dispatch in force that had stale inputs, or are held.", float64(len(lag.Regions)), "why", why)
			s.gauge("outdated_intervals", "The longest that any of those regions has been so.", float64(lag.Intervals), "why", why)
			s.gauge("outdated_load_mw", "The load of those regions, as the dispatch has it.", lag.LoadMW, "why", why)
		}
	}
	s.flag("recovering", "1 from a start until the party has caught up.", v.Recovering)
	s.gauge("round", "The newest round of the open interval; 0 between intervals.", float64(v.Round))
	s.flag("interval_running", "1 while an interval is open.", v.Phase != replica.Idle)
	s.gauge("leader", "The number of the replica that leads; 0 if none does.", float64(v.Leader))
	s.gauge("turn", "The present turn, which rises with each change of leader, and starts again when a replica's keys change.",
		float64(signed.ShownTurn(v.Turn)))
	s.gauge("agent_links", "Links to agents that are up.", float64(r.agentCount.Load()))
	s.gauge("standby_links", "Links to standbys that are up.", float64(r.standbyCount.Load()))
	s.gauge("late_regions", "Regions that are not keeping up with the open interval.", float64(len(v.Late)))
	s.gauge("absent_regions", "Regions that the open interval goes on without.", float64(len(v.Absent)))
	for _, out := range v.LeftOut {
		s.gauge("left_out", "1 for each region that is left out of the open interval, or was of the last, with the reason.", 1,
			"region", strconv.Itoa(out.Region), "reason", out.Reason)
	}
	for _, c := range v.Clocks {
		s.gauge("clock_offset_seconds", "How far a peer's clock is ahead of this replica's, less the time that a message takes.",
			float64(c.AheadMs)/1000, "peer", c.Party.String())
	}
	s.gauge("barred_parties", "Parties that are proven to have lied, and not yet readmitted.", float64(len(v.Barred)))
	s.gauge("ledger_damaged_intervals", "Intervals whose records await repair.", float64(len(r.ledger.Damaged())))
}
