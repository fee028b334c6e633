// Package testnet gives a test the network that suits its clock: one in memory on a fake clock, and TCP on the real one.
package testnet

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/memnet"
	"tieline.dev/tieline/internal/node/launch"
	"tieline.dev/tieline/internal/node/network"
)

// A Net lasts as long as its test. Two that are in memory do not reach each other.
type Net struct {
	network.Network
	HTTP *http.Client // it makes requests over this network

	t testing.TB
}

// New makes a network for a test.
func New(t testing.TB) *Net {
	n := &Net{Network: network.TCP{}, t: t}
	if fakeclock.Running() {
		n.Network = new(memnet.Network)
	}
	n.HTTP = &http.Client{Transport: n.Transport()}
	return n
}

// Transport is a new one over this network, for a test that needs settings of its own.
func (n *Net) Transport() *http.Transport {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) { return n.Dial(ctx, address) }
	transport := &http.Transport{DialContext: dial}
	n.t.Cleanup(transport.CloseIdleConnections)
	return transport
}

// Addresses are free ones on loopback, which stay the test's own while their listeners come and go.
func (n *Net) Addresses(count int) []string {
	if memory, is := n.Network.(*memnet.Network); is {
		return memory.Addresses(count)
	}
	ports, err := launch.FreePorts(count)
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(ports.Release)
	return ports.Addresses
}

// Listener listens at any free address on loopback.
func (n *Net) Listener() net.Listener {
	l, err := n.Listen("127.0.0.1:0")
	if err != nil {
		n.t.Fatal(err)
	}
	return l
}

// UnstartedServer is httptest.NewUnstartedServer. The server is closed when the test ends.
func (n *Net) UnstartedServer(handler http.Handler) *httptest.Server {
	server := &httptest.Server{Listener: n.Listener(), Config: &http.Server{Handler: handler}}
	n.t.Cleanup(server.Close)
	return server
}

// Serve serves a handler until the test ends, and returns its URL.
func (n *Net) Serve(handler http.Handler) string {
	server := n.UnstartedServer(handler)
	server.Start()
	return server.URL
}
