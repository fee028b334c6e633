package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/statement"
	"tieline.dev/tieline/internal/publish/tables"
)

// statement never serves part of a range: a bill for fewer intervals would look like the whole.
func (s *Server) statement(w http.ResponseWriter, req *http.Request) error {
	query := req.URL.Query()
	region, err := strconv.Atoi(cmp.Or(query.Get("region"), "0"))
	if err != nil || region < 1 && query.Has("region") {
		return badRequest("region must be a region's number")
	}
	format, known := map[string]tables.Format{"": nil, "csv": tables.CSV, "spreadsheet": tables.Spreadsheet}[query.Get("view")]
	if !known {
		return badRequest("view must be csv or spreadsheet, or left out")
	}
	from, to, err := s.rangeParams(req)
	switch {
	case err != nil:
		return err
	case from == 0 || to == 0:
		return badRequest("a statement needs both from and to")
	case to-from >= maxStatementSpan:
		return badRequest("ask for at most %d intervals at a time", maxStatementSpan)
	}
	if latest, confirmed := s.reach(req.Context(), to); !confirmed {
		return errNoMajority
	} else if latest < to {
		return errUnknown
	}
	made, err := statement.Make(req.Context(), s.statementSource(req.Context()), region, from, to)
	switch {
	case errors.Is(err, statement.ErrNoRegion):
		return &failure{http.StatusNotFound, "not_found", err.Error()}
	case err != nil:
		return err
	case format == nil:
		return writeJSON(w, http.StatusOK, made)
	}
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	w.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="statement-%d-%d.csv"`, from, to))
	if err := made.Write(w, format); err != nil {
		s.abort(req, err)
	}
	return nil
}

// statementSource has one worker, since a request has one turn at a time.
func (s *Server) statementSource(ctx context.Context) statement.Source {
	src := statement.Source{Pool: s.replica.Pool, Outcome: func(ctx context.Context, n uint64) (*signed.Outcome, error) {
		record, err := s.record(ctx, n)
		if err != nil {
			return nil, err
		}
		return &record.Outcome, nil
	}}
	src.Bids = statement.BidsIn(ctx)
	if m, ok := s.replica.(Mirror); ok {
		src.Excerpts = m.Excerpts
	}
	return src
}
