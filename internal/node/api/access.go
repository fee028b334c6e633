package api

import (
	"net"
	"net/http"
	"strings"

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

// caller finds who has made a request, and whether that is a local user who may do without a token.
func (s *Server) caller(req *http.Request) (holder rights.Holder, local bool) {
	holder = s.config.Tokens.Holder(presented(req))
	// A web page can point a name of its own at 127.0.0.1, and a proxy can
	// pass strangers on to it. Neither is a user on this machine.
	proxied := req.Header.Get("X-Forwarded-For") != "" || req.Header.Get("Forwarded") != ""
	if holder.Right != rights.None || proxied || !arrivedOnLoopback(req) || !isLoopback(req.Host) {
		return holder, false
	}
	return s.config.Tokens.Local()
}

func (s *Server) authorise(w http.ResponseWriter, req *http.Request, right rights.Right, local bool, need access) error {
	// A browser repeats a password by itself, whichever page made the request, so one only reads.
	if _, _, password := req.BasicAuth(); password {
		right = min(right, rights.Read)
	}
	if need != anyone && !arrivedOnLoopback(req) && req.TLS == nil {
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
	return s.config.Tokens.Holder(presented(req)).Name
}

// presented is the request's token. A browser gives it as a password.
func presented(req *http.Request) string {
	if _, password, ok := req.BasicAuth(); ok {
		return password
	}
	scheme, token, _ := strings.Cut(req.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return token
}

func arrivedOnLoopback(req *http.Request) bool {
	local, ok := req.Context().Value(http.LocalAddrContextKey).(net.Addr)
	return ok && isLoopback(local.String()) && isLoopback(req.RemoteAddr)
}

func isLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		host = strings.Trim(address, "[]")
	}
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
