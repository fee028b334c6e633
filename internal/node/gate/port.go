package gate

import (
	"context"
	"crypto/tls"
	"errors"
	"log"
	"net"
	"net/http"
	"time"
)

// A Handler is an HTTP API some of whose callers have tokens.
type Handler interface {
	http.Handler
	// Holder names the holder of the request's token, or is "" without a valid one.
	Holder(*http.Request) string
}

// A Port serves HTTP within fixed bounds. A connection starts among the
// arrivals. Once it has sent a request it moves to the guests or, if that
// had a token, to the members. Each has its own room and budgets, so neither
// slow requests nor a flood of quick ones can displace a member, even from the
// member's own address.
//
// It speaks only HTTP/1.1, in which a connection carries one request at a time.
// So the bound on connections also bounds long polls and streams.
type Port struct {
	arrivals        *Room
	guests, members class
	handshakes      *Budget
	workers         *Turns
	uplink          *Uplink
}

// A class is the bounds that guests share, or that members do.
type class struct {
	connections, answers *Room
	requests             *Budget
}

// NewPort returns a port whose three rooms each have so many places. Answers
// to other machines share the uplink, unless that is nil.
func NewPort(places int, uplink *Uplink) *Port {
	newClass := func(requests int) class {
		return class{NewRoom(places, Grace), NewRoom(largeAnswers, answerGrace), NewBudget(requests, time.Second)}
	}
	return &Port{
		arrivals: NewRoom(places, Grace), guests: newClass(guestRequests), members: newClass(memberRequests),
		handshakes: NewBudget(handshakesPerWorker*Workers(), time.Second), workers: NewTurns(Workers()), uplink: uplink,
	}
}

// Serve serves until ctx ends, and then lets requests finish for up to linger.
// It asks for the certificate at each handshake. If that function is nil, it serves plain HTTP.
func (p *Port) Serve(ctx context.Context, l net.Listener, certificate func() *tls.Certificate, h Handler, linger time.Duration, errorLog *log.Logger) error {
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			c := req.Context().Value(connKey{}).(*conn)
			if c.admit(h.Holder(req)) != nil {
				panic(http.ErrAbortHandler)
			}
			defer Release(req.Context())
			h.ServeHTTP(w, req)
		}),
		MaxHeaderBytes: maxHeaderBytes, ReadHeaderTimeout: headerTimeout, ReadTimeout: requestTimeout, IdleTimeout: idleTimeout,
		ErrorLog:    errorLog,
		BaseContext: func(net.Listener) context.Context { return ctx }, // which ends streams
		ConnContext: func(base context.Context, c net.Conn) context.Context {
			return context.WithValue(base, connKey{}, underTLS(c))
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			if state == http.StateIdle { // between one request and the next
				underTLS(c).idle()
			}
		},
	}
	ResetCutAnswers(server)
	open, closeAll := context.WithCancel(context.Background())
	defer closeAll()
	DeferAccept(l)
	l = &listener{Listener: l, port: p, open: open}
	if certificate != nil {
		l = tls.NewListener(l, &tls.Config{
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate(), nil },
			MinVersion:     tls.VersionTLS12, NextProtos: []string{"http/1.1"},
			GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return nil, hello.Conn.(*conn).awaitHandshake() },
		})
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(l) }()
	var err error
	select {
	case err = <-failed:
	case <-ctx.Done():
	}
	defer time.AfterFunc(linger, closeAll).Stop()
	_ = server.Shutdown(open) // it fails only if it had to give up waiting
	if err == nil {
		<-failed
	}
	return err
}

func underTLS(c net.Conn) *conn {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	return c.(*conn)
}

// A Figure is the use of one of a port's bounds.
type Figure struct {
	Bound      string
	Held       int    // places held now; 0 for a budget
	TurnedAway uint64 // evicted from a room, or made to wait by a budget
}

// Figure reports on a room under this name.
func (r *Room) Figure(name string) Figure {
	held, evicted := r.Use()
	return Figure{name, held, evicted}
}

func (b *Budget) figure(name string) Figure { return Figure{Bound: name, TurnedAway: b.delayed.Load()} }

// Figures reports on each bound.
func (p *Port) Figures() []Figure {
	figures := []Figure{p.arrivals.Figure("arrivals"), p.handshakes.figure("handshakes")}
	for name, c := range map[string]class{"guest": p.guests, "member": p.members} {
		figures = append(figures, c.connections.Figure(name+"_connections"), c.answers.Figure(name+"_answers"), c.requests.figure(name+"_requests"))
	}
	return figures
}

type listener struct {
	net.Listener
	port *Port
	open context.Context // its end closes every connection

	begun chan struct{} // closed once the last connection is being read
}

func (l *listener) Accept() (net.Conn, error) {
	// Under a flood, new connections could otherwise push the last one out
	// before its goroutine had had a first look at it.
	if l.begun != nil {
		<-l.begun
	}
	for {
		raw, err := l.Listener.Accept()
		if err == nil {
			c := l.port.newConn(l.open, raw)
			l.begun = c.begun
			return c, nil
		}
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		time.Sleep(acceptPause)
	}
}
