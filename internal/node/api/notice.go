package api

import (
	"fmt"
	"net/http"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/tables"
)

// Without a quorum of the agents nothing is committed, and the replicas' notice stands for the refusal
// that will be. It answers for one interval, and for what is in force. Ranges of history have only the ledger.

// newest is the end of the local ledger, and the notice of the intervals after that, or nil.
func (s *Server) newest() (latest uint64, n *signed.Notice) {
	n = s.replica.Notice() // first, or a refusal that is committed just now could be in neither
	latest, _ = s.replica.Committed()
	if !n.Covers(latest + 1) {
		n = nil
	}
	return latest, n
}

func (s *Server) serveNotice(w http.ResponseWriter, n *signed.Notice) error {
	doc, err := document.WriteNotice(s.replica.Pool(), n)
	if err != nil {
		return err
	}
	setNotes(w, tables.StateUnder(n), new(machine.Record))
	writeBody(w, http.StatusOK, "application/json", doc)
	return nil
}

// sendNotice sends an event with no ID. So the stream's place does not move, and the refusal follows in its turn.
func (s *Server) sendNotice(w http.ResponseWriter, n *signed.Notice) error {
	doc, err := document.WriteNotice(s.replica.Pool(), n)
	if err == nil {
		_, err = fmt.Fprintf(w, "event: %s\ndata: %s\n\n", document.KindNotice, doc)
	}
	return err
}

func (s *Server) summariseNotice(n *signed.Notice) summary {
	roster, _ := s.replica.Pool().Roster(n.Roster) // it was verified under that
	return summary{
		First: n.First, Interval: n.Last, Status: "refused", Pending: true, State: tables.StateUnder(n), InForce: n.InForce,
		Digest: n.NoticeDigest(), Roster: roster.Version, Reason: tables.NoticeReason, Absent: []int{}, Proofs: []proofNote{},
	}
}
