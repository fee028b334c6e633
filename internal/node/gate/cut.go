package gate

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
)

type socketKey struct{}

// ResetCutAnswers has an answer that is cut short end in a reset, if the caller speaks HTTP/1.0, as many proxies do.
// That has no mark for the end of an answer, so a plain close would pass for one. The kernel is
// told beforehand, since it is the kernel that closes the connection if the process is killed.
func ResetCutAnswers(server *http.Server) {
	handler, connContext := server.Handler, server.ConnContext
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if connContext != nil {
			ctx = connContext(ctx, c)
		}
		if secure, ok := c.(*tls.Conn); ok {
			c = secure.NetConn()
		}
		if gated, ok := c.(*conn); ok {
			c = gated.Conn
		}
		return context.WithValue(ctx, socketKey{}, c)
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		socket, ok := req.Context().Value(socketKey{}).(*net.TCPConn)
		if !ok || req.ProtoAtLeast(1, 1) {
			handler.ServeHTTP(w, req)
			return
		}
		_ = socket.SetLinger(0) // fails only if it is closed already
		whole := false
		defer func() {
			if !whole {
				socket.Close() // before TLS can say that the end is in order
			}
		}()
		handler.ServeHTTP(w, req)
		whole = http.NewResponseController(w).Flush() == nil && socket.SetLinger(-1) == nil
	})
}
