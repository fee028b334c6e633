package node

import (
	"path/filepath"
	"strconv"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/outlooks"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/tables"
)

// This file has what goes into an outlook and what comes out. The outlook's own goroutine and the APIs call each
// function, beside the party's loop, so none may touch what belongs to that loop.

// outlooksDir is in a replica's data folder, and no part of its ledger or of a backup.
const outlooksDir = "outlooks"

// advisoryInputs are the region's data for an advisory interval, or nil if it sits that out.
func (n *agentNode) advisoryInputs(_ pool.Base, interval uint64) (data *grid.Region, dated uint64) {
	return n.inputs.Advisory(interval)
}

// advised takes an advisory outcome, with the region's own part. advisory is the pool that it verifies under.
func (n *agentNode) advised(_ pool.Base, advisory *pool.Pool, d *message.Decision) {
	if r := advisory.Current(); !d.Latest.Saved() {
		n.advice.Drop(d.Latest.Span())
	} else if d.Latest.Head.Roster == r.Hash && d.Part != nil {
		n.advice.Add(r, d.Latest.Head, *d.Part)
	}
}

func (r *Replica) openOutlooks(open opener) {
	dir := filepath.Join(r.party.DataDir(), outlooksDir)
	r.advice = outlooks.New(r.Pool, func() (disk.FS, error) { return open(r.group, dir) }, outlooks.MaxBytes)
}

// Outlooks are the last day's advisory dispatches.
func (r *Replica) Outlooks() *outlooks.Shelf { return r.advice }

// advised takes each advisory outcome, whole and in order. It may be a refusal.
func (r *Replica) advised(base pool.Base, _ *pool.Pool, o *signed.Outcome) {
	if err := r.advice.Add(&signed.Advice{Base: base, Outcome: *o}); err != nil {
		r.log.event(machine.Event{Kind: machine.Trouble, Detail: "cannot keep an advisory dispatch: " + err.Error()})
	}
}

// collectOutlook writes the pool's figures.
func (r *Replica) collectOutlook(s scrape, committed uint64) {
	var coming []*tables.Forecast
	if r.Pool().HasHadOutlook() {
		coming, _ = r.advice.Coming(committed) // a folder that cannot be read shows as an outlook of no intervals
	}
	refused := len(r.advice.Refused(committed))
	s.gauge("outlook_refused_intervals", "How many intervals to come the outlook has found no dispatch for.", float64(refused))
	s.outlook(r.Pool().Current().Settings.Outlook, committed, coming, map[scarce]float64{})
}

// collectOutlook writes the region's own. It has its shortage even if that is 0, so that its operator can draw it.
func (n *agentNode) collectOutlook(s scrape, committed uint64) {
	usual := map[scarce]float64{{n.self.ID, dispatch.Shortage}: 0}
	s.outlook(n.pool.Load().Current().Settings.Outlook, committed, n.advice.Coming(committed), usual)
}

type scarce struct {
	region int
	kind   string
}

func (s scrape) outlook(asked int, committed uint64, coming []*tables.Forecast, worstMW map[scarce]float64) {
	s.gauge("outlook_asked_intervals", "How many advisory intervals the pool asks for.", float64(asked))
	s.gauge("outlook_intervals", "How many intervals to come have an advisory dispatch here.", float64(len(coming)))
	warned := false
	for _, f := range coming {
		ahead := strconv.FormatUint(f.Interval-committed, 10)
		s.gauge("outlook_load_mw", "The load that is expected so many intervals after the newest outcome.", f.LoadMW, "ahead", ahead)
		s.gauge("outlook_shortage_mw", "The part of that which is expected to go unserved.", f.ShortageMW, "ahead", ahead)
		if f.MeanLMP != nil {
			s.gauge("outlook_mean_price", "The mean price that is expected then, in $/MWh.", *f.MeanLMP, "ahead", ahead)
			s.gauge("outlook_max_price", "The highest at any bus.", *f.MaxLMP, "ahead", ahead)
		}
		if f.ShortageMW > 0 && !warned {
			s.gauge("outlook_shortage_timestamp_seconds", "When the first interval with an expected shortage opens.", float64(f.OpensMs)/1000)
			warned = true
		}
		for _, v := range f.Scarcity {
			key := scarce{v.Region, v.Kind}
			worstMW[key] = max(worstMW[key], v.MW)
		}
	}
	for v, mw := range worstMW {
		s.gauge("outlook_violation_mw", "A region's worst violations of each kind in any interval to come. A shortfall of reserve is under region 0.",
			mw, "region", strconv.Itoa(v.region), "kind", v.kind)
	}
}
