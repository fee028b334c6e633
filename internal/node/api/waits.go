package api

import (
	"net/http"

	"tieline.dev/tieline/internal/protocol/waits"
)

// waits serves who was awaited in a committed interval.
func (s *Server) waits(w http.ResponseWriter, req *http.Request) error {
	n, pending, err := s.decidedParam(req)
	if err != nil {
		return err
	}
	if pending != nil {
		return errUnknown
	}
	return writeJSON(w, http.StatusOK, waits.Words{Interval: n, Words: s.replica.Waits(req.Context(), n)})
}
