//go:build ignore

// Package msig is a study implementation of a two-nonce Schnorr multisignature
// (SpeedyMuSig shape: summed keys, proofs of possession) whose result is an
// ordinary Ed25519 signature under the subset key. Not audited.
package msig

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"errors"

	ed "filippo.io/edwards25519"
)

// Hash maps the concatenation of parts to a scalar. Only the last part may vary in length.
func Hash(parts ...[]byte) *ed.Scalar {
	h := sha512.New()
	for _, p := range parts {
		h.Write(p)
	}
	s, _ := ed.NewScalar().SetUniformBytes(h.Sum(nil))
	return s
}

func Random() *ed.Scalar {
	var b [64]byte
	rand.Read(b[:])
	s, _ := ed.NewScalar().SetUniformBytes(b[:])
	return s
}

func Base(s *ed.Scalar) *ed.Point { return new(ed.Point).ScalarBaseMult(s) }

func popChallenge(id int, pub, r []byte) *ed.Scalar {
	return Hash([]byte("msig/pop"), binary.BigEndian.AppendUint32(nil, uint32(id)), pub, r)
}

// Prove returns a proof of possession of x that is tied to the agent id.
func Prove(id int, x *ed.Scalar) []byte {
	k := Random()
	r := Base(k).Bytes()
	return append(r, ed.NewScalar().MultiplyAdd(popChallenge(id, Base(x).Bytes(), r), x, k).Bytes()...)
}

// Admit accepts a key only if it is canonical, of prime order and possessed.
func Admit(id int, pub, pop []byte) (*ed.Point, error) {
	a, err := new(ed.Point).SetBytes(pub)
	if err != nil || !bytes.Equal(a.Bytes(), pub) || len(pop) != 64 {
		return nil, errors.New("bad encoding")
	}
	one, _ := ed.NewScalar().SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	la := new(ed.Point).ScalarMult(ed.NewScalar().Negate(one), a)
	if zero := ed.NewIdentityPoint(); a.Equal(zero) == 1 || la.Add(la, a).Equal(zero) != 1 {
		return nil, errors.New("not of prime order")
	}
	s, err := ed.NewScalar().SetCanonicalBytes(pop[32:])
	if err != nil {
		return nil, err
	}
	c := popChallenge(id, pub, pop[:32])
	if !bytes.Equal(new(ed.Point).VarTimeDoubleScalarBaseMult(c.Negate(c), a, s).Bytes(), pop[:32]) {
		return nil, errors.New("bad proof of possession")
	}
	return a, nil
}

// Nonce is a secret pair, good for one Sign.
type Nonce struct{ K1, K2 *ed.Scalar }

func NewNonce() (*Nonce, []byte) {
	n := &Nonce{Random(), Random()}
	return n, append(Base(n.K1).Bytes(), Base(n.K2).Bytes()...)
}

// Session holds the values that every signer derives for itself.
type Session struct {
	Key, R []byte
	B, C   *ed.Scalar
}

// NewSession takes the subset key, the summed nonces and a message that includes the bitmap.
func NewSession(key *ed.Point, aggNonce, msg []byte) (*Session, error) {
	if len(aggNonce) != 64 {
		return nil, errors.New("bad nonce length")
	}
	r1, e1 := new(ed.Point).SetBytes(aggNonce[:32])
	r2, e2 := new(ed.Point).SetBytes(aggNonce[32:])
	if err := errors.Join(e1, e2); err != nil {
		return nil, err
	}
	s := &Session{Key: key.Bytes()}
	s.B = Hash([]byte("msig/bind"), s.Key, aggNonce, msg)
	r := new(ed.Point).VarTimeDoubleScalarBaseMult(s.B, r2, ed.NewScalar())
	s.R = r.Add(r, r1).Bytes()
	s.C = Hash(s.R, s.Key, msg)
	return s, nil
}

// Sign spends the nonce.
func (s *Session) Sign(x *ed.Scalar, n *Nonce) (*ed.Scalar, error) {
	if n.K1 == nil {
		return nil, errors.New("nonce already spent")
	}
	z := ed.NewScalar().MultiplyAdd(s.B, n.K2, n.K1)
	*n = Nonce{}
	return z.MultiplyAdd(s.C, x, z), nil
}

// CheckShare is cofactorless, like crypto/ed25519. It also works on sums of shares.
func (s *Session) CheckShare(z *ed.Scalar, key, r1, r2 *ed.Point) bool {
	want := new(ed.Point).VarTimeMultiScalarMult([]*ed.Scalar{s.B, s.C}, []*ed.Point{r2, key})
	return want.Add(want, r1).Equal(Base(z)) == 1
}

func (s *Session) Signature(sum *ed.Scalar) []byte { return append(bytes.Clone(s.R), sum.Bytes()...) }

func (s *Session) Verify(msg, sig []byte) bool { return ed25519.Verify(s.Key, msg, sig) }
