package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"time"
)

// protocolName is negotiated in the handshake. It keeps other programs out,
// and other versions of the framing.
const protocolName = "tieline/2.4"

// Key is an Ed25519 public key: all that identifies an end of a link.
type Key = [32]byte

// KeyOf is the public half of a private key.
func KeyOf(private ed25519.PrivateKey) Key { return Key(private.Public().(ed25519.PublicKey)) }

// Identity returns this end's key. It is asked at each handshake, so keys can rotate.
type Identity func() ed25519.PrivateKey

// newConfig returns the TLS settings for either end.
//
// A certificate here is only an envelope for a key: its names, dates and own
// signature mean nothing, so chain verification is off. What is never off is
// TLS's check that the peer signed this very handshake with that key. Whether
// the key is welcome is decided in handshake.go.
func newConfig(self ed25519.PrivateKey) (*tls.Config, error) {
	if len(self) != ed25519.PrivateKeySize {
		return nil, errors.New("this end has no Ed25519 key for its links")
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280's "no expiry"
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, self.Public(), self)
	if err != nil {
		return nil, fmt.Errorf("cannot make a certificate from this end's key: %w", err)
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		NextProtos:         []string{protocolName},
		Certificates:       []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: self}},
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		// A resumed session would skip the proof of the key.
		SessionTicketsDisabled: true,
		// A frame is of no use until it is whole, so small records only add writes.
		DynamicRecordSizingDisabled: true,
	}, nil
}

func peerKey(state tls.ConnectionState) (Key, error) {
	if state.NegotiatedProtocol != protocolName || len(state.PeerCertificates) != 1 {
		return Key{}, ErrNotPeer
	}
	key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok || len(key) != ed25519.PublicKeySize {
		return Key{}, ErrNotPeer
	}
	return Key(key), nil
}

// A rationedConn bounds what a peer can make TLS buffer before it is known.
type rationedConn struct {
	net.Conn
	leftBytes int
	trusted   bool
}

func (c *rationedConn) Read(b []byte) (int, error) {
	if c.trusted {
		return c.Conn.Read(b)
	}
	if c.leftBytes == 0 {
		return 0, ErrNotPeer
	}
	n, err := c.Conn.Read(b[:min(len(b), c.leftBytes)])
	c.leftBytes -= n
	return n, err
}
