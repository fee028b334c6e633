package api

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"strconv"

	"tieline.dev/tieline/docs"
	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/publish/document"
)

// A status is how one replica is, by its own account and with no read barrier.
type status struct {
	Replica     int       `json:"replica"`
	Pool        string    `json:"pool"`
	Fingerprint pool.Hash `json:"fingerprint"`
	Version     int       `json:"version"`
	Recovering  bool      `json:"recovering"`
	Leader      int       `json:"leader"`
	Turn        uint64    `json:"turn"`
	Committed   uint64    `json:"committed"`
	// LastKnown is what this replica's own ledger ends on. It is unconfirmed.
	LastKnown   *standing             `json:"last_known,omitempty"`
	Snapshot    replica.Snapshot      `json:"snapshot"`
	WrongClocks []replica.ClockOffset `json:"wrong_clocks"`
	// Verified is given only by a mirror.
	Verified *Findings `json:"verified,omitempty"`
}

func (s *Server) status(w http.ResponseWriter, req *http.Request) error {
	p, snapshot := s.replica.Pool(), s.replica.Snapshot()
	latest, _ := s.replica.Committed()
	known, _ := s.standing() // a damaged record must not hide the rest
	return writeWork(w, req, func() ([]byte, error) {
		wrongClocks, _ := WrongClocks(&snapshot)
		return json.Marshal(status{
			s.config.ID, p.Founding.Name, p.Fingerprint(), p.Current().Version,
			snapshot.Recovering, snapshot.Leader, snapshot.Turn, latest, known, snapshot, wrongClocks, s.findings(),
		})
	})
}

func (s *Server) pool(w http.ResponseWriter, req *http.Request) error {
	return writeWork(w, req, func() ([]byte, error) { return s.replica.Pool().Marshal(), nil })
}

// amendments serves a page of those after a version, so that a reader can bound each
// answer however far behind it is. A switch of format has a page to itself. An older reader can then
// take what came before the switch, and is never sent what came after, which it might not parse.
func (s *Server) amendments(w http.ResponseWriter, req *http.Request) error {
	after, err := strconv.Atoi(cmp.Or(req.URL.Query().Get("after"), "1"))
	if err != nil || after < 1 {
		return badRequest("after must be a roster's version, from 1")
	}
	return writeWork(w, req, func() ([]byte, error) {
		page, size := []json.RawMessage{}, 0
		for _, a := range s.replica.Pool().Since(after) {
			entry, err := json.Marshal(a)
			if err != nil {
				return nil, err
			}
			size += len(entry)
			if (size > amendmentsPageBytes || a.Format != 0) && len(page) > 0 {
				break
			}
			page = append(page, entry)
			if a.Format != 0 {
				break
			}
		}
		return json.Marshal(map[string]any{"amendments": page})
	})
}

// writeWork answers with JSON that is costly to make or to hold.
func writeWork(w http.ResponseWriter, req *http.Request, work func() ([]byte, error)) error {
	body, err := gate.Work(req.Context(), work)
	if err == nil {
		writeBody(w, http.StatusOK, "application/json", body)
	}
	return err
}

// amend needs no more than a member's token: the amendment's authority is the
// consents that it carries.
func (s *Server) amend(w http.ResponseWriter, req *http.Request) error {
	body, err := readBody(w, req, "an amendment", maxAmendmentBytes)
	if err != nil {
		return err
	}
	a, err := gate.Work(req.Context(), func() (*pool.Amendment, error) {
		a, err := document.ParseAmendment(body)
		if err != nil {
			return nil, badRequest("the body is not an amendment: %v", err)
		}
		if _, err := s.replica.Pool().Amend(a); err != nil {
			return nil, rejected(err)
		}
		return a, nil
	})
	if err != nil {
		return err
	}
	gate.Release(req.Context()) // it is genuine, and may have to wait for an interval to end
	if err := s.replica.Amend(req.Context(), a); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(req.Context(), spreadTimeout)
	defer cancel()
	if s.replica.AwaitSpread(ctx, a.Version) != nil {
		return errNotSpread
	}
	return writeJSON(w, http.StatusOK, map[string]any{"version": a.Version})
}

func (s *Server) open(w http.ResponseWriter, req *http.Request) error {
	n, err := parseInterval("the path's n", req.PathValue("n"))
	if err != nil {
		return err
	}
	if !s.replica.Pool().Current().Settings.OnDemand() {
		return &failure{http.StatusConflict, "rejected", "this pool opens its intervals by the clock"}
	}
	if err := s.replica.Open(n); err != nil {
		return rejected(err)
	}
	return writeJSON(w, http.StatusOK, map[string]any{"interval": n})
}

func (s *Server) live(w http.ResponseWriter, _ *http.Request) error {
	writeBody(w, http.StatusOK, "text/plain; charset=utf-8", []byte("ok\n"))
	return nil
}

// ready succeeds if a read of the dispatch in force would, and a new disk has its notes back. Operators wait for it before they replace the next.
func (s *Server) ready(w http.ResponseWriter, req *http.Request) error {
	if _, level := s.level(req.Context()); !level {
		return errNoMajority
	}
	if _, err := s.standing(); err != nil {
		return err
	}
	if s.replica.Snapshot().AwaitsNotes {
		return errAwaitsNotes
	}
	return s.live(w, req)
}

func (s *Server) metrics(w http.ResponseWriter, req *http.Request) error {
	s.scrapes.ServeHTTP(w, req)
	return nil
}

func (s *Server) openAPI(w http.ResponseWriter, _ *http.Request) error {
	writeBody(w, http.StatusOK, "application/yaml", docs.OpenAPI)
	return nil
}
