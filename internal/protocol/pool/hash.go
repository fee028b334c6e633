package pool

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"sync"

	"tieline.dev/tieline/internal/wire"
)

// A Hash is a SHA-256 digest. Like the other fixed-size values here, its text
// form is lower-case hexadecimal.
type Hash [32]byte

// A Key is a public key on edwards25519.
type Key [32]byte

// A Signature is an Ed25519 signature, by one party or sealed by many.
type Signature [64]byte

// A BLSKey is a compressed point of G2.
type BLSKey [96]byte

// A BLSSignature is a compressed point of G1.
type BLSSignature [48]byte

// Digest hashes v for one use: SHA-256 of "tieline/v1/", the label, a zero
// byte and v's encoding. Every signature in Tieline is over such a digest, so
// what is signed for one use means nothing in another.
func Digest(label string, v wire.Value) Hash {
	s := hashers.Get().(*hasher)
	defer hashers.Put(s)
	s.Reset()
	s.buf = wire.Stream(s.Hash, append(append(append(s.buf[:0], "tieline/v1/"...), label...), 0), v)
	return Hash(s.Sum(s.buf))
}

type hasher struct {
	hash.Hash
	buf []byte
}

// hashers are for Digest, which a round calls thousands of times.
var hashers = sync.Pool{New: func() any { return &hasher{Hash: sha256.New()} }}

// Fields lets a function that lists some fields stand as a wire.Value.
type Fields func(c *wire.Coder)

// Code implements wire.Value.
func (f Fields) Code(c *wire.Coder) { f(c) }

func (h *Hash) Code(c *wire.Coder)      { c.Fixed(h[:]) }
func (s *Signature) Code(c *wire.Coder) { c.Fixed(s[:]) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Short is the start of the hash, for people to read.
func (h Hash) Short() string { return hex.EncodeToString(h[:6]) }

// IsZero reports whether h stands for "none".
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) MarshalText() ([]byte, error)         { return hex.AppendEncode(nil, h[:]), nil }
func (k Key) MarshalText() ([]byte, error)          { return hex.AppendEncode(nil, k[:]), nil }
func (s Signature) MarshalText() ([]byte, error)    { return hex.AppendEncode(nil, s[:]), nil }
func (k BLSKey) MarshalText() ([]byte, error)       { return hex.AppendEncode(nil, k[:]), nil }
func (s BLSSignature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

func (h *Hash) UnmarshalText(text []byte) error         { return unhex(h[:], text) }
func (k *Key) UnmarshalText(text []byte) error          { return unhex(k[:], text) }
func (s *Signature) UnmarshalText(text []byte) error    { return unhex(s[:], text) }
func (k *BLSKey) UnmarshalText(text []byte) error       { return unhex(k[:], text) }
func (s *BLSSignature) UnmarshalText(text []byte) error { return unhex(s[:], text) }

func unhex(dst, text []byte) error {
	if len(text) == 2*len(dst) {
		if _, err := hex.Decode(dst, text); err == nil && hex.EncodeToString(dst) == string(text) {
			return nil
		}
	}
	return fmt.Errorf("want %d lower-case hexadecimal digits, not %.20q", 2*len(dst), text)
}
