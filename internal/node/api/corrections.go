package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"

	"tieline.dev/tieline/internal/node/corrections"
	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/node/revisions"
	"tieline.dev/tieline/internal/node/web"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/strictjson"
)

// A Corrector is a replica that has intervals solved again, and keeps the revisions that come of it. A Mirror is none.
type Corrector interface {
	// Correct verifies a correction, and puts it on the docket.
	Correct(*signed.Correction) error
	Corrections() []corrections.Case
	Revisions() *revisions.Keeper
}

// maxCorrectionBytes has room for a leave by every agent of the largest pool.
const maxCorrectionBytes = 1 << 20

var (
	errNoCorrector = &failure{http.StatusNotFound, "not_found", "a console has no corrections or revisions; ask a replica"}
	errNoCase      = &failure{http.StatusNotFound, "unknown", "this replica has not been given that correction since it started; submit it again"}
	errNoDraft     = &failure{http.StatusNotFound, "unknown", "that correction has no draft here yet"}
	errNoRevision  = &failure{http.StatusNotFound, "unknown", "this replica has no such revision; /v1/revisions lists those that it has"}
	errMayLack     = &failure{http.StatusServiceUnavailable, "recovering",
		"this replica may lack a revision: since it started it has compared its own with too few of the others', or one is damaged; ask another"}
	errRevisionNotSpread = &failure{http.StatusServiceUnavailable, "not_spread",
		"this replica has stored the revision, but has not heard that a majority have; submit it again"}
)

func rejected(err error) error { return &failure{http.StatusConflict, "rejected", err.Error()} }

// correcting is a handler that needs a Corrector.
func (s *Server) correcting(serve func(Corrector, http.ResponseWriter, *http.Request) error) handler {
	return func(w http.ResponseWriter, req *http.Request) error {
		if c, ok := s.replica.(Corrector); ok {
			return serve(c, w, req)
		}
		return errNoCorrector
	}
}

// readBody reads a large body, which holds its place at the port until gate.Release. what names it, as in "an amendment".
func readBody(w http.ResponseWriter, req *http.Request, what string, maxBytes int) ([]byte, error) {
	limited, err := web.Body(w, req, int64(maxBytes))
	if err != nil {
		return nil, badRequest("%s has at most %d bytes", what, maxBytes)
	}
	if err := gate.Reserve(req.Context()); err != nil {
		return nil, err
	}
	body, err := io.ReadAll(limited)
	if err != nil {
		return nil, badRequest("the body cannot be read: %v", err)
	}
	return body, nil
}

func (s *Server) correct(c Corrector, w http.ResponseWriter, req *http.Request) error {
	body, err := readBody(w, req, "a correction", maxCorrectionBytes)
	if err != nil {
		return err
	}
	digest, err := gate.Work(req.Context(), func() (none pool.Hash, _ error) {
		correction := new(signed.Correction)
		if err := strictjson.Unmarshal(body, correction); err != nil {
			return none, badRequest("the body is not a correction: %v", err)
		}
		if err := c.Correct(correction); err != nil {
			return none, rejected(err)
		}
		return correction.Digest(), nil
	})
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, map[string]any{"digest": digest})
}

func caseParam(c Corrector, req *http.Request) (*corrections.Case, error) {
	var digest pool.Hash
	if digest.UnmarshalText([]byte(req.PathValue("digest"))) != nil {
		return nil, badRequest("the path's digest must be a correction's, of 64 hexadecimal digits")
	}
	cases := c.Corrections()
	if i := slices.IndexFunc(cases, func(c corrections.Case) bool { return c.Correction.Digest() == digest }); i >= 0 {
		return &cases[i], nil
	}
	return nil, errNoCase
}

func (s *Server) progress(c Corrector, w http.ResponseWriter, req *http.Request) error {
	found, err := caseParam(c, req)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, struct {
		Drafted bool   `json:"drafted"`
		Waiting bool   `json:"waiting"`
		Tries   int    `json:"tries"`
		Trouble string `json:"trouble,omitempty"`
		Awaited []int  `json:"awaited,omitempty"`
	}{found.Draft != nil, found.Waiting(), found.Tries, found.Trouble, found.Awaited})
}

func (s *Server) draft(c Corrector, w http.ResponseWriter, req *http.Request) error {
	found, err := caseParam(c, req)
	if err != nil {
		return err
	}
	if found.Draft == nil {
		return errNoDraft
	}
	return writeWork(w, req, func() ([]byte, error) {
		return document.WriteRevision(s.replica.Pool(), &signed.Revision{Rerun: *found.Draft})
	})
}

// revise needs no more than a member's token: the revision's authority is the consents that it carries.
func (s *Server) revise(c Corrector, w http.ResponseWriter, req *http.Request) error {
	body, err := readBody(w, req, "a revision", document.MaxBytes(s.replica.Pool()))
	if err != nil {
		return err
	}
	v, err := gate.Work(req.Context(), func() (*signed.Revision, error) { return s.admitRevision(c.Revisions(), body) })
	if err != nil {
		return err
	}
	gate.Release(req.Context())
	ctx, cancel := context.WithTimeout(req.Context(), spreadTimeout)
	defer cancel()
	if c.Revisions().AwaitSpread(ctx, v.Key(s.replica.Pool())) != nil {
		return errRevisionNotSpread
	}
	return writeJSON(w, http.StatusOK, map[string]any{"key": v.Key(s.replica.Pool())})
}

func (s *Server) admitRevision(kept *revisions.Keeper, body []byte) (*signed.Revision, error) {
	p := s.replica.Pool()
	v, err := document.ReadRevision(p, body)
	if err != nil {
		return nil, rejected(err)
	}
	// An amendment may have retired stolen keys, so only a repeat of what is kept may be signed with older ones.
	if keys, _ := kept.Keys(); v.Correction.Roster != p.Current().Hash && !slices.Contains(keys, v.Key(s.replica.Pool())) {
		return nil, rejected(signed.ErrLapsed)
	}
	first, err := s.replica.Record(v.Interval())
	if err != nil {
		return nil, err
	}
	if err := v.BoundTo(p, &first.Outcome); err != nil {
		return nil, rejected(err)
	}
	return v, kept.Add(v)
}

func parseKey(name, text string) (k revisions.Key, err error) {
	if err := k.UnmarshalText([]byte(text)); err != nil {
		return k, badRequest("%s: %v", name, err)
	}
	return k, nil
}

func (s *Server) revisions(c Corrector, w http.ResponseWriter, req *http.Request) (err error) {
	var after revisions.Key
	if text := req.URL.Query().Get("after"); text != "" {
		after, err = parseKey("after", text)
		if err != nil {
			return err
		}
	}
	if !c.Revisions().Complete() {
		return errMayLack
	}
	keys, _ := c.Revisions().Keys()
	page := append([]revisions.Key{}, revisions.KeysAfter(keys, after)...)
	return writeJSON(w, http.StatusOK, map[string]any{"revisions": page, "more": len(page) == limits.RevisionsListed})
}

// revision serves a bare document, which can be saved and verified as it is.
func (s *Server) revision(c Corrector, w http.ResponseWriter, req *http.Request) error {
	k, err := parseKey("the path's key", req.PathValue("key"))
	if err != nil {
		return err
	}
	contentType, read := binaryType, func() ([]byte, error) { return c.Revisions().Encoding(k) }
	if req.Header.Get("Accept") != binaryType {
		contentType, read = "application/json", func() ([]byte, error) {
			v, err := c.Revisions().Get(k)
			if err != nil {
				return nil, err
			}
			return document.WriteRevision(s.replica.Pool(), v)
		}
	}
	body, err := gate.Work(req.Context(), read)
	if errors.Is(err, revisions.ErrNotKept) {
		return errNoRevision
	} else if err != nil {
		return err
	}
	w.Header().Add("Vary", "Accept")
	writeBody(w, http.StatusOK, contentType, body)
	return nil
}
