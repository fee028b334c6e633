// Package memnet is the TCP of one machine, in memory. A goroutine that waits for a real socket stops
// the clock of testing/synctest, and one that waits for this network does not.
//
// It loses nothing and has no socket options. As in TCP, a write waits only once a buffer is full.
package memnet

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"sync"
	"syscall"
	"time"

	"tieline.dev/tieline/internal/sleep"
)

const (
	// firstPort is above every real port, so code that was not given this network reaches nobody.
	firstPort = 70000
	// delay is how long bytes are on their way, and how long a dial takes. Work takes no time on a fake clock,
	// so without it a whole interval would pass in one instant, in which no timer could fire and no test could look.
	delay = time.Millisecond
	// backlog is how many connections may wait for Accept. More are refused.
	backlog = 4096
)

// A Network has one listener for each port, whatever host an address names. Its zero value is ready for use.
type Network struct {
	mu        sync.Mutex
	listeners map[int]*listener
	drawn     int // counts the ports that have been handed out
}

// Addresses returns so many addresses on loopback that this network has not handed out before.
func (n *Network) Addresses(count int) (addresses []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for range count {
		addresses = append(addresses, n.draw().String())
	}
	return addresses
}

func (n *Network) draw() *net.TCPAddr {
	n.drawn++
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: firstPort + n.drawn}
}

func parse(address string) (*net.TCPAddr, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	number, err := strconv.Atoi(port)
	return &net.TCPAddr{IP: net.ParseIP(host), Port: number}, err
}

// Listen takes an address. Port 0 stands for any free one.
func (n *Network) Listen(address string) (net.Listener, error) {
	addr, err := parse(address)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if addr.Port == 0 {
		addr.Port = n.draw().Port
	}
	if n.listeners[addr.Port] != nil {
		return nil, fmt.Errorf("listen tcp %s: %w", address, syscall.EADDRINUSE)
	}
	if n.listeners == nil {
		n.listeners = map[int]*listener{}
	}
	l := &listener{network: n, addr: addr, waiting: make(chan net.Conn, backlog)}
	n.listeners[addr.Port] = l
	return l, nil
}

// Dial connects to whoever listens at an address.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	addr, err := parse(address)
	if err != nil {
		return nil, err
	}
	if !sleep.For(ctx, delay) {
		return nil, ctx.Err()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[addr.Port]
	if l == nil || len(l.waiting) == backlog {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: addr, Err: syscall.ECONNREFUSED}
	}
	own, up, down := n.draw(), newPipe(), newPipe()
	l.waiting <- &conn{in: up, out: down, local: l.addr, remote: own}
	return &conn{in: down, out: up, local: own, remote: l.addr}, nil
}

type listener struct {
	network *Network
	addr    *net.TCPAddr
	waiting chan net.Conn // it is closed with the listener
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.waiting; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

// Close also hangs up on the connections that were never accepted.
func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[l.addr.Port] != l {
		return net.ErrClosed
	}
	delete(l.network.listeners, l.addr.Port)
	close(l.waiting)
	for c := range l.waiting {
		c.Close()
	}
	return nil
}
