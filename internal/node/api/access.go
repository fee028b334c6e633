package api

import (
	"net/http"

	"tieline.dev/tieline/internal/node/rights"
)

// An access says who may use a route.
type access int

const (
	anyone         access = iota // probes, which tell nothing but health
	readers                      // whoever has a token or is a local user, and everyone if reading is public
	clerks                       // whoever has a token to administer, or is a local user
	administrators               // only with a token to administer
)

func (s *Server) authorise(w http.ResponseWriter, req *http.Request, right rights.Right, local bool, need access) error {
	// A browser repeats a password by itself, whichever page made the request, so one only reads.
	if _, _, password := req.BasicAuth(); password {
		right = min(right, rights.Read)
	}
	if need != anyone && !rights.OnLoopback(req) && req.TLS == nil {
		return &failure{http.StatusForbidden, "unauthorized", "off loopback this API needs TLS"}
	}
	switch {
	case need == anyone, right == rights.Administer, need == readers && (s.config.PublicRead || right >= rights.Read):
		return nil
	case right != rights.None:
		return &failure{http.StatusForbidden, "unauthorized", "this token may only read: send one from this replica's admin_tokens as a bearer token"}
	case local && need != administrators:
		return nil
	}
	w.Header().Set("WWW-Authenticate", `Basic realm="Tieline: give a token as the password"`)
	return &failure{http.StatusUnauthorized, "unauthorized", "this needs a token of this replica: send Authorization: Bearer TOKEN"}
}

// Holder names the holder of a request's token. Being on this machine allows
// reading, but is no name: anyone there has it.
func (s *Server) Holder(req *http.Request) string {
	return s.config.Tokens.Holder(rights.Presented(req)).Name
}
