package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/node/outlooks"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/tables"
	"tieline.dev/tieline/internal/wire"
)

// Outlooks are the advisory dispatches that the API serves: see [outlooks.Shelf]. No answer passes the read barrier,
// since each says which interval it follows, and nothing rests on its being the newest.
type Outlooks interface {
	Coming(committed uint64) ([]*tables.Forecast, error)
	After(interval uint64) ([]*tables.Forecast, error)
	Get(outlooks.Key) (*signed.Advice, error)
}

var (
	errNoOutlook = &failure{http.StatusNotFound, "no_outlook", "this pool has no outlook; 'tieline pool propose --outlook 12' drafts the amendment"}
	errNoAdvice  = &failure{http.StatusNotFound, "unknown", "this replica has no such advisory dispatch: it was not solved, or is over a day old; /v1/outlook lists those that it has"}
)

// afterParam reads the interval whose outlook is asked for, or 0 for the newest advice.
func (s *Server) afterParam(req *http.Request) (uint64, error) {
	after, err := timeParam("after", req.URL.Query().Get("after"), s.settings().IntervalDuring)
	if err == nil && (s.config.Outlooks == nil || !s.replica.Pool().HasHadOutlook()) {
		return 0, errNoOutlook
	}
	return after, err
}

func (s *Server) forecasts(ctx context.Context, after uint64) ([]*tables.Forecast, error) {
	gate.Release(ctx)
	return gate.Work(ctx, func() ([]*tables.Forecast, error) {
		if after != 0 {
			return s.config.Outlooks.After(after)
		}
		committed, _ := s.replica.Committed()
		return s.config.Outlooks.Coming(committed)
	})
}

func (s *Server) advice(ctx context.Context, k outlooks.Key) (*signed.Advice, error) {
	gate.Release(ctx)
	a, err := gate.Work(ctx, func() (*signed.Advice, error) { return s.config.Outlooks.Get(k) })
	if errors.Is(err, outlooks.ErrNotKept) {
		return nil, errNoAdvice
	}
	return a, err
}

// outlook sums up each advisory dispatch.
func (s *Server) outlook(w http.ResponseWriter, req *http.Request) error {
	after, err := s.afterParam(req)
	byRegion, errRegions := flagParam(req, "regions")
	if err := cmp.Or(err, errRegions); err != nil {
		return err
	}
	committed, _ := s.replica.Committed()
	found, err := s.forecasts(req.Context(), after)
	if err != nil {
		return err
	}
	list := make([]tables.Forecast, len(found))
	for i, f := range found {
		list[i] = *f
		if !byRegion {
			list[i].Regions = nil
		}
	}
	var refused []outlooks.Refusal
	if shelf, atReplica := s.config.Outlooks.(*outlooks.Shelf); atReplica && after == 0 {
		refused = shelf.Refused(committed)
	}
	return writeJSON(w, http.StatusOK, struct {
		Committed uint64             `json:"committed"`
		Asked     int                `json:"asked"`
		Advisory  []tables.Forecast  `json:"advisory"`
		Refused   []outlooks.Refusal `json:"refused,omitempty"`
	}{committed, s.settings().Outlook, list, refused})
}

// advisoryInterval serves a bare document, which can be saved and verified as it is.
func (s *Server) advisoryInterval(w http.ResponseWriter, req *http.Request) error {
	n, errInterval := timeParam("the path's n", req.PathValue("n"), s.settings().IntervalDuring)
	after, err := s.afterParam(req)
	if err := cmp.Or(errInterval, err); err != nil {
		return err
	}
	if after >= n {
		return badRequest("after must be before the interval, since an outlook follows it")
	}
	if after == 0 {
		coming, err := s.forecasts(req.Context(), 0)
		if err != nil {
			return err
		}
		at := slices.IndexFunc(coming, func(f *tables.Forecast) bool { return f.Interval == n })
		if at < 0 {
			return &failure{errNoAdvice.status, errNoAdvice.Code, "no advice is current for that interval; for one that has passed, name its outlook with after"}
		}
		after = coming[at].After
	}
	a, err := s.advice(req.Context(), outlooks.Key{After: after, Interval: n})
	if err != nil {
		return err
	}
	w.Header().Set("Tieline-State", string(tables.Advisory))
	w.Header().Add("Vary", "Accept")
	if req.Header.Get("Accept") == binaryType {
		writeBody(w, http.StatusOK, binaryType, wire.Encode(a))
		return nil
	}
	return writeWork(w, req, func() ([]byte, error) { return document.WriteAdvice(s.replica.Pool(), a) })
}

// advisoryMarket serves one table of all the advisory dispatches.
func (s *Server) advisoryMarket(w http.ResponseWriter, req *http.Request) error {
	table, format, err := tableParams(req)
	after, errAfter := s.afterParam(req)
	if err := cmp.Or(err, errAfter); err != nil {
		return err
	}
	list, err := s.forecasts(req.Context(), after)
	if err != nil {
		return err
	} else if len(list) == 0 {
		return errNoAdvice
	}
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	w.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="advisory-%s-after-%d.csv"`, table.Name, list[0].After))
	out := format(w, table.Advisory())
	for _, f := range list {
		a, err := s.advice(req.Context(), f.AdviceKey)
		if err == nil {
			err = table.Advisory().Rows(s.replica.Pool(), a, out.Row)
		}
		if err != nil {
			s.abort(req, err)
		}
	}
	out.Flush()
	return nil
}
