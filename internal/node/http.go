package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"tieline.dev/tieline/internal/folder"
)

// listenAPI listens where a party's config says, with TLS if it names a
// certificate. Tokens and offers cross the API, so plain HTTP stays on loopback.
func listenAPI(p *folder.Party) (net.Listener, error) {
	c := p.Config
	if c.TLSCert == "" && c.TLSKey == "" {
		return listenLoopback(c.API, "set tls_cert and tls_key in "+p.Path(folder.ConfigFile)+", or listen on 127.0.0.1")
	}
	certificate, err := tls.LoadX509KeyPair(p.Path(c.TLSCert), p.Path(c.TLSKey))
	if err != nil {
		return nil, fmt.Errorf("tls_cert and tls_key in %s must name a PEM certificate and its key: %w", p.Path(folder.ConfigFile), err)
	}
	l, err := listen(c.API)
	if err != nil {
		return nil, err
	}
	return tls.NewListener(l, &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12, NextProtos: []string{"h2", "http/1.1"}}), nil
}

func listen(address string) (net.Listener, error) {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("cannot listen on %q; choose a free host:port of this machine: %w", address, err)
	}
	return l, nil
}

// listenLoopback judges the address that it got, not the name that it asked for.
func listenLoopback(address, remedy string) (net.Listener, error) {
	l, err := listen(address)
	if err != nil {
		return nil, err
	}
	if !l.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return nil, errors.Join(fmt.Errorf("%q would be open to other machines without TLS; %s", address, remedy), l.Close())
	}
	return l, nil
}

// serveHTTP serves until the node stops, and then lets requests finish briefly.
func (g *group) serveHTTP(l net.Listener, handler http.Handler, log *slog.Logger) {
	server := &http.Server{
		Handler: handler, MaxHeaderBytes: 16 << 10,
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: time.Minute, IdleTimeout: 2 * time.Minute,
		BaseContext: func(net.Listener) context.Context { return g.ctx }, // which ends streams
		ErrorLog:    slog.NewLogLogger(log.Handler(), slog.LevelDebug),   // strangers cause these
	}
	g.running.Go(func() {
		if err := server.Serve(l); !errors.Is(err, http.ErrServerClosed) {
			g.abort(fmt.Errorf("cannot serve %s any longer: %w", l.Addr(), err))
		}
	})
	g.running.Go(func() {
		<-g.ctx.Done()
		ctx, cancel := context.WithTimeout(context.Background(), shutdownGrace)
		defer cancel()
		if server.Shutdown(ctx) != nil {
			_ = server.Close()
		}
	})
}

// ServeProfiles serves Go's profiles under /debug/pprof/ until the node stops.
func (g *group) ServeProfiles(address string) error {
	l, err := listenLoopback(address, "profiles are served on 127.0.0.1 only")
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	g.serveHTTP(l, mux, slog.New(slog.DiscardHandler))
	return nil
}
