package transport

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"io"
	"time"

	"filippo.io/edwards25519"
)

// A knock is the first thing that a client sends, before TLS. It shows, for the
// price of a hash, that the connection is very likely a member's, so the server
// need not make it compete with strangers for the round trips of a handshake.
// It grants nothing else: only TLS decides who the peer is.
//
//	protocolName, the client's key (32 bytes), Unix nanoseconds (8, big-endian), tag (32)
//
// The tag is an HMAC of the rest, under a secret that only the holders of the
// two keys can compute. So one replica cannot pass a knock on to another.
type knock [knockTagAt + sha256.Size]byte

const (
	knockKeyAt   = len(protocolName)
	knockStampAt = knockKeyAt + len(Key{})
	knockTagAt   = knockStampAt + 8

	knockLabel = "tieline/knock/v1"
)

func newKnock(self ed25519.PrivateKey, server Key, now time.Time) (k knock) {
	copy(k[:], protocolName)
	copy(k[knockKeyAt:], self.Public().(ed25519.PublicKey))
	binary.BigEndian.PutUint64(k[knockStampAt:], uint64(now.UnixNano()))
	copy(k[knockTagAt:], k.tag(knockSecret(self, server)))
	return k
}

// readKnock gives up as soon as it sees that the caller is another program.
func readKnock(r io.Reader) (k knock, err error) {
	n, err := io.ReadAtLeast(r, k[:], knockKeyAt)
	if err != nil {
		return k, err
	}
	if string(k[:knockKeyAt]) != protocolName {
		return k, ErrNotPeer
	}
	_, err = io.ReadFull(r, k[n:])
	return k, err
}

func (k *knock) client() Key   { return Key(k[knockKeyAt:]) }
func (k *knock) stamp() uint64 { return binary.BigEndian.Uint64(k[knockStampAt:]) }

func (k *knock) tag(secret []byte) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(knockLabel))
	mac.Write(k[:knockTagAt])
	return mac.Sum(nil)
}

func (k *knock) genuine(secret []byte) bool {
	return secret != nil && hmac.Equal(k[knockTagAt:], k.tag(secret))
}

// knockSecret is X25519 between two Ed25519 keys, converted as age and libsodium
// do. It is nil if the peer's key is not a usable point.
func knockSecret(self ed25519.PrivateKey, peer Key) []byte {
	point, err := new(edwards25519.Point).SetBytes(peer[:])
	if err != nil {
		return nil
	}
	scalar := sha512.Sum512(self.Seed())
	private, err := ecdh.X25519().NewPrivateKey(scalar[:32])
	if err != nil {
		return nil
	}
	public, err := ecdh.X25519().NewPublicKey(point.BytesMontgomery())
	if err != nil {
		return nil
	}
	secret, _ := private.ECDH(public) // nil for a point of small order
	return secret
}
