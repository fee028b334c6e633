package rights

import (
	"net"
	"net/http"
	"strings"
)

// Bearer is a request's bearer token, or "". HTTP lets the scheme be written in any case.
func Bearer(req *http.Request) string {
	scheme, token, _ := strings.Cut(req.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimLeft(token, " ")
}

// Presented is a request's token, as a bearer token or as the password that a browser gives.
func Presented(req *http.Request) string {
	if _, password, ok := req.BasicAuth(); ok {
		return password
	}
	return Bearer(req)
}

// Caller finds who has made a request, and whether that is a local user who may do without a token.
func (t *Tokens) Caller(req *http.Request) (holder Holder, local bool) {
	holder = t.Holder(Presented(req))
	switch {
	case holder.Right != None:
	case !OnLoopback(req):
	case !IsLoopback(req.Host): // a web page can point a name of its own at 127.0.0.1
	case isProxied(req): // a proxy passes strangers on
	default:
		return t.Local()
	}
	return holder, false
}

// isProxied reports whether a proxy has left its mark on a request. None has to.
func isProxied(req *http.Request) bool {
	for name := range req.Header {
		if strings.Contains(name, "Forwarded") || name == "Via" || name == "X-Real-Ip" {
			return true
		}
	}
	return false
}

// OnLoopback reports whether a request came over this machine's loopback interface.
func OnLoopback(req *http.Request) bool {
	local, ok := req.Context().Value(http.LocalAddrContextKey).(net.Addr)
	return ok && IsLoopback(local.String()) && IsLoopback(req.RemoteAddr)
}

// IsLoopback reports whether a host, with or without a port, can only be the caller's own machine.
func IsLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		host = strings.Trim(address, "[]")
	}
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
