// Package network is a party's one way to other machines.
package network

import (
	"context"
	"net"
)

// A Network makes connections between addresses of the form host:port. Tests give one in memory.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// TCP is the real network.
type TCP struct{}

// Listen is net.Listen.
func (TCP) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

// Dial is net.Dialer.DialContext.
func (TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}
