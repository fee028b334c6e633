package api

import (
	"cmp"
	"context"
	"net/http"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/tables"
)

// A summary is an outcome at a glance. It carries no signature.
type summary struct {
	Interval    uint64           `json:"interval"`
	First       uint64           `json:"first_interval"`
	Status      string           `json:"status"`
	Pending     bool             `json:"pending,omitempty"` // it is a notice's, and not yet committed
	State       tables.State     `json:"state"`
	InForce     uint64           `json:"in_force"`
	Digest      pool.Hash        `json:"digest"`
	Roster      int              `json:"roster_version"`
	Reason      string           `json:"reason,omitempty"`
	OpenedMs    int64            `json:"opened_ms,omitempty"`
	Absent      []int            `json:"absent"`
	Outdated    *tables.Outdated `json:"outdated,omitempty"`
	Totals      *tables.Totals   `json:"totals,omitempty"`
	PenaltyPerH float64          `json:"penalty"`
	Rounds      uint64           `json:"rounds"`
	ElapsedMs   int64            `json:"elapsed_ms"`
	Proofs      []proofNote      `json:"proofs"`

	Requirements []document.Requirement `json:"requirements,omitempty"`
}

func (s *Server) summarise(r *machine.Record) summary {
	o := &r.Outcome
	sum := summary{
		Status: "refused", State: tables.StateAfter(o), Digest: o.Digest(), Absent: []int{},
		Rounds: r.Rounds, ElapsedMs: r.ElapsedMs,
	}
	roster, err := o.Roster(s.replica.Pool())
	if err != nil {
		roster = s.replica.Pool().Current()
	}
	sum.Roster = roster.Version
	sum.First, sum.Interval = o.Span()
	sum.InForce, _ = o.InForce()
	if o.Saved() {
		roster, _ := o.Roster(s.replica.Pool()) // it was verified under that
		sum.Status, sum.OpenedMs, sum.Totals = "saved", o.Head.OpenedMs, new(tables.SumUnder(roster, o.Head.Absent, o.Parts...))
		sum.Absent, sum.Outdated = append(sum.Absent, o.Head.Absent...), new(tables.OutdatedIn(o))
		sum.PenaltyPerH = dispatch.PenaltyPerH(o.Violations(s.replica.Pool()))
		sum.Requirements = document.Requirements(o.Head.Requirements)
	} else {
		sum.Reason = roster.WithNames(o.Refusal.Reason)
	}
	return s.withProofs(sum, r)
}

func (s *Server) withProofs(sum summary, r *machine.Record) summary {
	sum.Proofs = []proofNote{}
	for _, in := range s.filedWith(r) {
		sum.Proofs = append(sum.Proofs, noteOf(in))
	}
	return sum
}

// eachRecord visits the records that cover a span, in order, while visit says to.
func (s *Server) eachRecord(ctx context.Context, r span, visit func(*machine.Record) bool) error {
	if err := r.bounded(); err != nil {
		return err
	}
	for next := r.from; next <= r.to; {
		record, err := s.record(ctx, next)
		if err != nil || !visit(record) {
			return err
		}
		next = record.Outcome.Last() + 1
	}
	return nil
}

// summaries is for people to look at, so it answers without a majority too.
func (s *Server) summaries(w http.ResponseWriter, req *http.Request) error {
	count, err := intervalParam(req, "count")
	if err != nil {
		return badRequest("count must be a number from 1")
	}
	r, err := s.spanParams(req, cmp.Or(count, defaultSummaries))
	if err != nil {
		return err
	}
	if err := r.bounded(); err != nil {
		return err
	}
	list := []summary{}
	for next := r.from; next <= r.to; next = list[len(list)-1].Interval + 1 {
		sum, err := s.glanceAt(req.Context(), next)
		if err != nil {
			return err
		}
		list = append(list, sum)
	}
	answer := map[string]any{"confirmed": r.confirmed, "summaries": list}
	if _, n := s.newest(); n != nil && !req.URL.Query().Has("to") {
		answer["pending"] = s.summariseNotice(n)
	}
	return writeJSON(w, http.StatusOK, answer)
}

type regionSummary struct {
	Region    int    `json:"region"`
	Absent    bool   `json:"absent"`
	Unguarded bool   `json:"unguarded,omitempty"`
	Covered   uint64 `json:"covered"`
	Inputs    uint64 `json:"inputs"`
	tables.Totals
	Binding    []tables.Binding     `json:"binding"`
	Violations []dispatch.Violation `json:"violations"`
}

// regions sums up, region by region, the dispatch in force after an interval.
func (s *Server) regions(w http.ResponseWriter, req *http.Request) error {
	n, pending, err := s.decidedParam(req)
	if err != nil {
		return err
	}
	var sum summary
	record := new(machine.Record)
	if pending != nil {
		sum = s.summariseNotice(pending)
	} else {
		record, err = s.record(req.Context(), n)
		if err != nil {
			return err
		}
		sum = s.summarise(record)
	}
	if sum.InForce == 0 {
		return writeJSON(w, http.StatusOK, map[string]any{"summary": sum, "regions": []regionSummary{}})
	}
	if !record.Outcome.Saved() {
		record, err = s.record(req.Context(), sum.InForce)
		if err != nil {
			return err
		}
	}
	list := []regionSummary{}
	roster, _ := record.Outcome.Roster(s.replica.Pool())
	for _, part := range record.Outcome.Parts {
		list = append(list, regionSummary{
			part.Region, !record.Outcome.Head.Covers(part.Region), part.WasUnguarded(), part.Covered, part.Inputs,
			tables.SumUnder(roster, record.Outcome.Head.Absent, part), tables.BindingIn(part), dispatch.ViolationsUnder(roster, part),
		})
	}
	return writeJSON(w, http.StatusOK, map[string]any{"summary": sum, "regions": list})
}
