package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"
)

// Why a handshake failed, to test for with errors.Is.
var (
	ErrWrongKey = errors.New("the peer's key is not one that this end expects; check the address, and that both ends have the same pool.json")
	ErrRefused  = errors.New("the peer refused this end's key; check the key file, and that both ends have the same pool.json")
	ErrNotPeer  = errors.New("the other end is not a tieline peer of this version; check the address and port")
)

// Client makes a link of a connection that this end opened. server is the key
// that the other end must hold. ctx bounds only the handshake. If that
// fails, raw is closed.
func Client(ctx context.Context, raw net.Conn, self ed25519.PrivateKey, server Key, lim Limits) (*Link, error) {
	return clientIf(ctx, raw, self, server, lim, always)
}

func always() bool { return true }

// clientIf gives up, with no effect on the server, unless the link is still
// wanted when only the greeting is left.
func clientIf(ctx context.Context, raw net.Conn, self ed25519.PrivateKey, server Key, lim Limits, wanted func() bool) (*Link, error) {
	return handshake(ctx, raw, self, func(under net.Conn, config *tls.Config) (*Link, error) {
		var peer Key
		// This runs before our certificate is sent, so we sign nothing for an impostor.
		config.VerifyConnection = func(state tls.ConnectionState) (err error) {
			peer, err = peerKey(state)
			if err == nil && peer != server {
				err = wrongKey(peer)
			}
			return err
		}
		conn, err := knockAndShake(under, config, self, server)
		if err != nil {
			return nil, err
		}
		if !wanted() {
			return nil, ErrClosed
		}
		return greet(raw, conn, peer, greetingOf(lim), lim)
	})
}

// knockAndShake is the client's steps up to the greeting.
func knockAndShake(under net.Conn, config *tls.Config, self ed25519.PrivateKey, server Key) (*tls.Conn, error) {
	k := newKnock(self, server, time.Now())
	if _, err := under.Write(k[:]); err != nil {
		return nil, err
	}
	conn := tls.Client(under, config)
	return conn, conn.Handshake()
}

// greet is the client's last step.
func greet(raw net.Conn, conn *tls.Conn, peer Key, ours greeting, lim Limits) (*Link, error) {
	if _, err := conn.Write(ours.encode()); err != nil {
		return nil, err
	}
	theirs, err := readGreeting(conn)
	if err != nil {
		return nil, err
	}
	if !theirs.welcome {
		return nil, ErrRefused
	}
	return newGreetedLink(raw, conn, peer, lim, ours, theirs), nil
}

// Accept is Client for a connection that the other end opened. accept is asked
// only about a key that the client has proved it holds.
func Accept(ctx context.Context, raw net.Conn, self ed25519.PrivateKey, accept func(Key) bool, lim Limits) (*Link, error) {
	return handshake(ctx, raw, self, func(under net.Conn, config *tls.Config) (*Link, error) {
		if _, err := readKnock(under); err != nil {
			return nil, err
		}
		return welcome(raw, tls.Server(under, config), accept, func(Key) Limits { return lim })
	})
}

// welcome is the server's steps after the knock.
func welcome(raw net.Conn, conn *tls.Conn, accept func(Key) bool, limitsFor func(Key) Limits) (*Link, error) {
	theirs, err := readGreeting(conn) // TLS completes its handshake first
	if err != nil {
		return nil, err
	}
	peer, err := peerKey(conn.ConnectionState())
	if err != nil {
		return nil, err
	}
	if !accept(peer) {
		_, _ = conn.Write(greeting{}.encode()) // a courtesy
		return nil, wrongKey(peer)
	}
	lim := limitsFor(peer)
	ours := greetingOf(lim)
	if _, err := conn.Write(ours.encode()); err != nil {
		return nil, err
	}
	return newGreetedLink(raw, conn, peer, lim, ours, theirs), nil
}

// handshake runs one end's steps within the bounds on time and bytes.
func handshake(ctx context.Context, raw net.Conn, self ed25519.PrivateKey, steps func(net.Conn, *tls.Config) (*Link, error)) (*Link, error) {
	config, err := newConfig(self)
	if err != nil {
		raw.Close()
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	disarm := context.AfterFunc(ctx, func() { raw.Close() })
	under := &rationedConn{Conn: raw, leftBytes: maxHandshakeBytes}
	link, err := steps(under, config)
	if !disarm() {
		if link != nil {
			link.Close()
		}
		return nil, fmt.Errorf("the peer did not finish the handshake in time: %w", ctx.Err())
	}
	if err != nil {
		raw.Close()
		return nil, explain(err)
	}
	under.trusted = true
	return link, nil
}

// A WrongKeyError is ErrWrongKey, with the key that the peer showed.
type WrongKeyError struct{ Shown Key }

func (e *WrongKeyError) Error() string { return fmt.Sprintf("%v (it showed %x)", ErrWrongKey, e.Shown) }
func (e *WrongKeyError) Unwrap() error { return ErrWrongKey }

func wrongKey(key Key) error { return &WrongKeyError{key} }

func explain(err error) error {
	var notTLS tls.RecordHeaderError
	var op *net.OpError
	switch {
	case errors.Is(err, ErrWrongKey), errors.Is(err, ErrRefused), errors.Is(err, ErrNotPeer):
		return err
	case errors.As(err, &notTLS):
		return ErrNotPeer
	case errors.As(err, &op) && op.Err.Error() == "tls: no application protocol":
		return ErrNotPeer // crypto/tls does not export the alerts that it receives
	}
	return fmt.Errorf("the handshake broke off: %w", err)
}
