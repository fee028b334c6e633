package api

import (
	"context"
	"net/http"
	"strconv"

	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/explain"
)

// A networkHolder is a Replica that has the regions' networks.
type networkHolder interface {
	Networks() *explain.Archive
}

// explainPrice serves a bus's price in the dispatch that was in force after an interval, with its parts.
func (s *Server) explainPrice(w http.ResponseWriter, req *http.Request) error {
	bus, err := strconv.Atoi(req.PathValue("bus"))
	if err != nil || bus < 1 {
		return badRequest("the path's bus must be a bus's number")
	}
	o, err := s.dispatchParam(req)
	if err != nil {
		return err
	}
	e, err := explain.Price(o, bus)
	if err != nil {
		return &failure{http.StatusNotFound, "not_found", err.Error()}
	}
	factors, err := s.factors(req.Context(), o, e)
	if err == nil {
		err = e.Divide(o, factors)
	}
	if err != nil {
		e.NoSplit = err.Error()
	}
	return writeJSON(w, http.StatusOK, e)
}

// dispatchParam reads the dispatch that was in force after the path's interval.
func (s *Server) dispatchParam(req *http.Request) (*signed.Outcome, error) {
	n, pending, err := s.decidedParam(req)
	if err != nil {
		return nil, err
	}
	if pending != nil {
		n = s.summariseNotice(pending).InForce
	}
	for n > 0 {
		record, err := s.record(req.Context(), n)
		if err != nil {
			return nil, err
		}
		if record.Outcome.Saved() {
			return &record.Outcome, nil
		}
		n, _ = record.Outcome.InForce()
	}
	return nil, &failure{http.StatusNotFound, "not_found", "no dispatch was in force after that interval"}
}

func (s *Server) factors(ctx context.Context, o *signed.Outcome, e *explain.Explanation) (*explain.Factors, error) {
	switch r := s.replica.(type) {
	case Mirror:
		return r.Factors(ctx, e)
	case networkHolder:
		gate.Release(ctx)
		return gate.Work(ctx, func() (*explain.Factors, error) { return r.Networks().Factors(s.replica.Pool(), o, e) })
	}
	return nil, explain.ErrNotKept
}
