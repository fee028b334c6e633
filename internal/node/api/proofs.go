package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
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

func noteOf(in evidence.Incident) proofNote {
	_, interval, round := in.Proof.When()
	return proofNote{in.Digest(), in.Proof.Offence.String(), in.Proof.Accused(), interval, round, in.DetectedRound, in.DetectedMs}
}

// filedWith returns the proofs that a record names, as far as the replica holds them.
func (s *Server) filedWith(record *machine.Record) []evidence.Incident {
	if len(record.Proofs) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.replica.Incidents()), func(in evidence.Incident) bool { return !slices.Contains(record.Proofs, in.Digest()) })
}

// eachIncident visits the first proof against each key ever convicted or, if
// the request has a range, those filed in the ledger under its intervals. A
// proof may be large, so they are not gathered in a list.
func (s *Server) eachIncident(req *http.Request, visit func(evidence.Incident) (more bool)) error {
	visitAll := func(list []evidence.Incident) bool {
		more, err := gate.Work(req.Context(), func() (bool, error) {
			return !slices.ContainsFunc(list, func(in evidence.Incident) bool { return !visit(in) }), nil
		})
		return more && err == nil
	}
	if m, ok := s.replica.(Mirror); ok {
		// A proof speaks for itself, but only a majority can show that there is none.
		ctx, cancel := context.WithTimeout(req.Context(), syncTimeout)
		defer cancel()
		if m.SyncIncidents(ctx) != nil && len(m.Incidents()) == 0 {
			return errNoMajority
		}
	}
	if query := req.URL.Query(); !query.Has("from") && !query.Has("to") {
		visitAll(s.replica.Incidents())
		return req.Context().Err()
	}
	r, err := s.spanParams(req, 1)
	if err != nil {
		return err
	} else if !r.confirmed {
		return errNoMajority
	}
	err = s.eachRecord(req.Context(), r, func(record *machine.Record) bool { return visitAll(s.filedWith(record)) })
	return cmp.Or(err, req.Context().Err())
}

func (s *Server) proofs(w http.ResponseWriter, req *http.Request) error {
	notes := []proofNote{}
	err := s.eachIncident(req, func(in evidence.Incident) bool {
		notes = append(notes, noteOf(in))
		return true
	})
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, map[string]any{"proofs": notes})
}

func (s *Server) incidentParam(req *http.Request) (found *evidence.Incident, err error) {
	var digest pool.Hash
	if err := digest.UnmarshalText([]byte(req.PathValue("digest"))); err != nil {
		return nil, badRequest("the proof's digest: %v", err)
	}
	err = s.eachIncident(req, func(in evidence.Incident) bool {
		if in.Digest() == digest {
			found = &in
		}
		return found == nil
	})
	if err == nil && found == nil {
		err = &failure{http.StatusNotFound, "not_found", "this replica holds no such proof; another may"}
	}
	return found, err
}

func (s *Server) proof(w http.ResponseWriter, req *http.Request) error {
	in, err := s.incidentParam(req)
	if err != nil {
		return err
	}
	return writeWork(w, req, func() ([]byte, error) { return document.WriteProof(s.replica.Pool(), in.Proof) })
}

// contrast takes its turn, since it solves a miscomputed round again.
func (s *Server) contrast(w http.ResponseWriter, req *http.Request) error {
	in, err := s.incidentParam(req)
	if err != nil {
		return err
	}
	c, err := gate.Work(req.Context(), func() (*document.Contrast, error) { return document.NewContrast(s.replica.Pool(), in.Proof) })
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, c)
}
