package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// An access says who may use a route.
type access int

const (
	anyone  access = iota // probes, which tell nothing but health
	readers               // members, and everyone if reading is public
	members               // whoever has a token, or is on this machine
	owner                 // only with the replica's own token
)

func (s *Server) authorise(w http.ResponseWriter, req *http.Request, need access) error {
	onLoopback := arrivedOnLoopback(req)
	if need != anyone && !onLoopback && req.TLS == nil {
		return &failure{http.StatusForbidden, "unauthorized", "off loopback this API needs TLS"}
	}
	token := presented(req)
	matches := func(known string) bool { return known != "" && equal(token, known) }
	switch {
	case need == anyone, need == readers && s.config.PublicRead, matches(s.config.Token):
		return nil
	case need == owner:
	case slices.ContainsFunc(s.config.ReadTokens, matches):
		return nil
	// A web page can point a name of its own at 127.0.0.1, and a proxy can
	// pass strangers on to it. Neither is a user on this machine.
	case onLoopback && isLoopback(req.Host) && req.Header.Get("X-Forwarded-For") == "" && req.Header.Get("Forwarded") == "":
		return nil
	}
	w.Header().Set("WWW-Authenticate", `Basic realm="Tieline: give a token as the password"`)
	return &failure{http.StatusUnauthorized, "unauthorized", "this needs a token of this replica: send Authorization: Bearer TOKEN"}
}

// Holder names the holder of a request's token by the token's place in the
// list. Being on this machine allows reading, but is no name: anyone there has it.
func (s *Server) Holder(req *http.Request) string {
	token := presented(req)
	if token == "" {
		return ""
	}
	if equal(token, s.config.Token) {
		return "owner"
	}
	if i := slices.IndexFunc(s.config.ReadTokens, func(known string) bool { return equal(token, known) }); i >= 0 {
		return "reader-" + strconv.Itoa(i+1)
	}
	return ""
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

// equal compares hashes, so that its time tells not even a token's length.
func equal(a, b string) bool {
	x, y := sha256.Sum256([]byte(a)), sha256.Sum256([]byte(b))
	return subtle.ConstantTimeCompare(x[:], y[:]) == 1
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
