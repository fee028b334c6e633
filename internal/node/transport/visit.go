package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"net"
)

// Visit connects to whoever listens at an address, whatever key it holds. It is for
// two ends that cannot link because they disagree about each other's keys, and
// must carry only what the receiver can verify for itself.
//
// The server still decides whether this end's key is welcome. It keeps visits apart
// from links, so that someone who diverts a visit to another server cannot displace
// this end's link there. likely is the key for which to knock.
func Visit(ctx context.Context, addr string, self ed25519.PrivateKey, likely Key, lim Limits) (*Link, error) {
	raw, err := connect(ctx, lim.Network, addr)
	if err != nil {
		return nil, err
	}
	return handshake(ctx, raw, self, func(under net.Conn, config *tls.Config) (*Link, error) {
		conn, err := knockAndShake(under, config, self, likely)
		if err != nil {
			return nil, err
		}
		peer, err := peerKey(conn.ConnectionState())
		if err != nil {
			return nil, err
		}
		ours := greetingOf(lim)
		ours.visit = true
		return greet(raw, conn, peer, ours, lim)
	})
}

// IsVisit reports whether the connection was made by Visit, or joins two ends of which one
// does not know the other's format, or takes no part in its own.
func (l *Link) IsVisit() bool { return l.visit }
