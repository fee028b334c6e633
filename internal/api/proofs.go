package api

import (
	"net/http"
	"slices"

	"tieline.dev/tieline/internal/document"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// A proofNote names a proof, and says when this replica came to hold it.
type proofNote struct {
	Digest        pool.Hash  `json:"digest"`
	Offence       string     `json:"offence"`
	Party         pool.Party `json:"party"`
	Interval      uint64     `json:"interval"`
	Round         uint64     `json:"round"`
	DetectedRound uint64     `json:"detected_round"`
	DetectedMs    int64      `json:"detected_ms"`
}

func noteOf(in protocol.Incident) proofNote {
	_, interval, round := in.Proof.When()
	return proofNote{in.Proof.Digest(), in.Proof.Offence.String(), in.Proof.Accused(), interval, round, in.DetectedRound, in.DetectedMs}
}

// incidents are the first proof against each key ever convicted or, if the
// request has a range, those filed in the ledger under its intervals.
func (s *Server) incidents(req *http.Request) (list []protocol.Incident, err error) {
	if query := req.URL.Query(); !query.Has("from") && !query.Has("to") {
		return s.replica.Incidents(), nil
	}
	r, err := s.spanParams(req, 1)
	if err != nil {
		return nil, err
	} else if !r.confirmed {
		return nil, errNoMajority
	}
	err = s.eachRecord(req.Context(), r, func(record *protocol.Record) { list = append(list, record.Incidents...) })
	return list, err
}

func (s *Server) proofs(w http.ResponseWriter, req *http.Request) error {
	list, err := s.incidents(req)
	if err != nil {
		return err
	}
	notes := []proofNote{}
	for _, in := range list {
		notes = append(notes, noteOf(in))
	}
	return writeJSON(w, http.StatusOK, map[string]any{"proofs": notes})
}

func (s *Server) proofParam(req *http.Request) (*protocol.Proof, error) {
	var digest pool.Hash
	if err := digest.UnmarshalText([]byte(req.PathValue("digest"))); err != nil {
		return nil, badRequest("the proof's digest: %v", err)
	}
	list, err := s.incidents(req)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(list, func(in protocol.Incident) bool { return in.Proof.Digest() == digest })
	if i < 0 {
		return nil, &failure{http.StatusNotFound, "not_found", "this replica holds no such proof; for one in the ledger, give the from and to under which it is listed"}
	}
	return list[i].Proof, nil
}

func (s *Server) proof(w http.ResponseWriter, req *http.Request) error {
	proof, err := s.proofParam(req)
	if err != nil {
		return err
	}
	body, err := inTurn(req.Context(), s, func() ([]byte, error) { return document.WriteProof(s.replica.Pool(), proof) })
	if err == nil {
		writeBody(w, http.StatusOK, "application/json", body)
	}
	return err
}

// contrast takes its turn, since it solves a miscomputed round again.
func (s *Server) contrast(w http.ResponseWriter, req *http.Request) error {
	proof, err := s.proofParam(req)
	if err != nil {
		return err
	}
	c, err := inTurn(req.Context(), s, func() (*document.Contrast, error) { return document.NewContrast(s.replica.Pool(), proof) })
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, c)
}
