package api

import (
	"encoding/json"
	"fmt"
	"net/http"

	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/node/web"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

const streamPattern = "GET /v1/stream"

// isReconnecting reports whether a request may be from an EventSource that knows where its stream goes on.
// That gives up for good on any error, but tries again if a stream merely ends.
func isReconnecting(req *http.Request) bool {
	isEventSource := req.Header.Get("Accept") == web.EventStream
	return req.Header.Get("Last-Event-ID") != "" || isEventSource && req.URL.Query().Has("from")
}

// stream sends every outcome in order as a server-sent event. An event's ID is
// its last interval, so a client can resume at any replica with no gap.
func (s *Server) stream(w http.ResponseWriter, req *http.Request) error {
	view := req.URL.Query().Get("view")
	if view != "" && view != "full" && view != "summary" {
		return badRequest("view must be full or summary")
	}
	next, err := s.streamStart(req)
	if err != nil {
		return err
	}
	if !web.MarkStream(w, req) {
		return nil
	}
	if req.Header.Get("Last-Event-ID") == "" && req.URL.Query().Get("from") == "" {
		fmt.Fprintf(w, "id: %d\n", next-1) // or a reader whose link dropped before the first event would start afresh
	}
	fmt.Fprint(w, "retry: 1000\n\n")
	var noticed uint64 // the last interval of the last notice that was sent
	for http.NewResponseController(w).Flush() == nil && req.Context().Err() == nil && !s.replica.Recovering() {
		var committed bool
		var notice *signed.Notice
		news := s.await(req.Context(), keepAlive, func(latest uint64, n *signed.Notice) bool {
			committed, notice = latest >= next, n
			return committed || n.Covers(max(next, noticed+1))
		})
		switch {
		case committed:
			next, err = s.sendEvent(w, req, next, view == "summary")
		case news:
			noticed, err = notice.Last, s.sendNotice(w, notice)
		default:
			if _, confirmed := s.sync(req.Context()); !confirmed {
				return nil // silence would now be a claim that this replica cannot make
			}
			fmt.Fprint(w, ": nothing new\n\n")
		}
		if err != nil {
			s.abort(req, err)
		}
	}
	return nil
}

func (s *Server) streamStart(req *http.Request) (uint64, error) {
	if id := req.Header.Get("Last-Event-ID"); id == "0" {
		return 1, nil
	} else if id != "" {
		last, err := parseInterval("Last-Event-ID", id)
		return last + 1, err
	}
	if from, err := timeParam("from", req.URL.Query().Get("from"), s.settings().IntervalFrom); err != nil || from > 0 {
		return from, err
	}
	latest, level := s.level(req.Context())
	if !level {
		return 0, errNoMajority
	}
	return latest + 1, nil
}

func (s *Server) sendEvent(w http.ResponseWriter, req *http.Request, interval uint64, brief bool) (next uint64, err error) {
	defer gate.Release(req.Context()) // a stream may now be idle for minutes
	o, err := s.outcome(req.Context(), interval)
	if err != nil {
		return 0, err
	}
	kind, data := document.KindDispatch, o.document
	if !o.Outcome.Saved() {
		kind = document.KindRefusal
	}
	if brief {
		kind = "summary"
		data, err = json.Marshal(s.summarise(o.Record))
		if err != nil {
			return 0, err
		}
	}
	fmt.Fprintf(w, "id: %d\nevent: %s\ndata: ", o.Outcome.Last(), kind)
	w.Write(data)
	_, err = fmt.Fprint(w, "\n\n")
	return o.Outcome.Last() + 1, err
}
