package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/tables"
	"tieline.dev/tieline/internal/wire"
)

// regionParams reads the path's region, and a range that is short enough for one answer.
func (s *Server) regionParams(req *http.Request) (region int, r span, err error) {
	region, err = strconv.Atoi(req.PathValue("region"))
	if err != nil || region < 1 {
		return 0, r, badRequest("the path's region must be a region's number")
	}
	r, err = s.spanParams(req, 1)
	if err != nil {
		return 0, r, err
	}
	return region, r, r.bounded()
}

// eachExcerpt visits a region's excerpts of a span, in order, and holds one at a time.
func (s *Server) eachExcerpt(ctx context.Context, region int, r span, visit func(*document.Excerpt) error) error {
	if m, ok := s.replica.(Mirror); ok {
		excerpts, err := m.Excerpts(ctx, region, r.from, r.to)
		for i := 0; err == nil && i < len(excerpts); i++ {
			err = visit(excerpts[i])
		}
		return err
	}
	for next := r.from; next <= r.to; {
		e, err := s.excerpt(ctx, region, next)
		if err == nil {
			err = visit(e)
		}
		if err != nil {
			return err
		}
		next = e.Outcome.Last() + 1
	}
	return nil
}

// excerpts writes each as it is made, so that a slow reader holds no more than one.
func (s *Server) excerpts(w http.ResponseWriter, req *http.Request) error {
	region, r, err := s.regionParams(req)
	if err != nil {
		return err
	} else if !r.confirmed {
		return errNoMajority
	}
	w.Header().Set("Content-Type", "application/json")
	const opening = `{"excerpts":[`
	before := opening
	err = s.eachExcerpt(req.Context(), region, r, func(e *document.Excerpt) error {
		_, err := fmt.Fprintf(w, `%s"%s"`, before, base64.StdEncoding.EncodeToString(wire.Encode(e)))
		before = ",\n"
		return err
	})
	switch {
	case err != nil && before == opening:
		return err
	case err != nil:
		s.abort(req, err)
	case before == opening:
		fmt.Fprint(w, opening)
	}
	fmt.Fprint(w, "]}")
	return nil
}

// A point is what held for a region after one outcome. It carries no signature.
type point struct {
	Interval uint64 `json:"interval"`
	First    uint64 `json:"first_interval"`
	OpenedMs int64  `json:"opened_ms,omitempty"`
	Refused  bool   `json:"refused"`
	Absent   bool   `json:"absent"`
	Stale    bool   `json:"stale"`
	// These are of the dispatch in force, and missing if it has no outputs for the region.
	Totals *tables.Totals `json:"totals,omitempty"`
	Bus    *busPoint      `json:"bus,omitempty"`
}

// A busPoint has no load, which only the bus's own operator knows.
type busPoint struct {
	LMP *float64 `json:"lmp,omitempty"` // missing if the dispatch has none
	dispatch.PriceStatus
	GenerationMW float64 `json:"generation_mw"`
}

// series is for people to look at, so it answers without a majority too.
func (s *Server) series(w http.ResponseWriter, req *http.Request) error {
	region, r, err := s.regionParams(req)
	if err != nil {
		return err
	}
	bus, err := strconv.Atoi(cmp.Or(req.URL.Query().Get("bus"), "0"))
	if err != nil {
		return badRequest("bus must be a bus's number")
	}
	hadBus := func(m *pool.Member) bool { return bus == 0 || m.Territory.HasBus(bus) }
	if !slices.ContainsFunc(s.replica.Pool().Enrolments(pool.Agent(region)), hadBus) {
		return &failure{http.StatusNotFound, "not_found", "the pool has never had that region, or that region that bus"}
	}
	points := []point{}
	var held point // of the last dispatch
	note := func(e *document.Excerpt) error {
		held = pointOf(s.replica.Pool(), e, bus)
		return nil
	}
	err = s.eachExcerpt(req.Context(), region, r, func(e *document.Excerpt) (err error) {
		inForce, _ := e.Outcome.InForce()
		if e.Outcome.Saved() {
			err = note(e)
		} else if inForce != held.Interval {
			err = s.eachExcerpt(req.Context(), region, span{from: inForce, to: inForce}, note)
		}
		p := held
		if !e.Outcome.Saved() {
			p = point{Refused: true, Totals: held.Totals, Bus: held.Bus}
			p.First, p.Interval = e.Outcome.Span()
		}
		points = append(points, p)
		return err
	})
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, map[string]any{"points": points})
}

// pointOf describes the excerpt of a dispatch.
func pointOf(of *pool.Pool, e *document.Excerpt, bus int) point {
	head, part := e.Outcome.Head, e.Part
	p := point{Interval: head.Interval, First: head.Interval, OpenedMs: head.OpenedMs}
	if part == nil {
		return p
	}
	p.Absent = !head.Covers(part.Region)
	p.Stale = !p.Absent && part.Inputs < head.Interval
	if part.Covered == 0 {
		return p
	}
	roster, err := e.Outcome.Roster(of)
	p.Totals = new(tables.SumUnder(roster, head.Absent, *part))
	if err != nil {
		return p
	}
	t := &roster.Member(pool.Agent(part.Region)).Territory
	if !t.HasBus(bus) {
		return p
	}
	p.Bus = new(busPoint)
	if i := slices.IndexFunc(part.Outputs.Prices, func(price model.Price) bool { return price.Bus == bus }); i >= 0 {
		p.Bus.LMP = new(part.Outputs.Prices[i].LMP)
		p.Bus.PriceStatus = part.StatusOf(bus, head.Interval)
	}
	for _, g := range part.Outputs.Gens {
		if k, found := slices.BinarySearch(t.Gens, g.Gen); found && t.GenBuses[k] == bus {
			p.Bus.GenerationMW += g.MW
		}
	}
	return p
}
