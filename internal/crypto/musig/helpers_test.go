package musig

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	ed "filippo.io/edwards25519"
)

var (
	message = []byte("pool A, interval 7")
	owner   = []byte("pool A, agent 1")

	identity   = ed.NewIdentityPoint()
	orderEight = point(unhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))
)

func expect(t testing.TB, ok bool, what string, args ...any) {
	t.Helper()
	if !ok {
		t.Fatalf("expected: "+what, args...)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func testKey(i int) *SecretKey { return NewSecretKey(sha256.Sum256(fmt.Append(nil, i))) }

// A signing is one run of the protocol, laid open so that a test can meddle.
type signing struct {
	*Group
	secrets []*SecretKey
	keys    []PublicKey
	unspent []*SecretNonce
	nonces  []PublicNonce
	sum     PublicNonce
	shares  []Share
}

// begin makes a group of n and draws its nonces.
func begin(n int) *signing {
	s := new(signing)
	for i := range n {
		k := testKey(i)
		nonce := must(NewNonce(rand.Reader, k))
		s.secrets, s.keys = append(s.secrets, k), append(s.keys, k.Public())
		s.unspent, s.nonces = append(s.unspent, nonce), append(s.nonces, nonce.Public())
	}
	s.Group = must(NewGroup(s.keys))
	return s
}

// signAll sums the nonces as they now stand, and has every member sign message.
func (s *signing) signAll() *signing {
	s.sum = must(SumNonces(s.nonces))
	for i, k := range s.secrets {
		s.shares = append(s.shares, must(s.Sign(k, s.unspent[i], s.sum, message)))
	}
	return s
}

func (s *signing) blamed() (members []int) {
	for i := range s.shares {
		if !s.VerifyShare(i, s.nonces[i], s.sum, message, s.shares[i]) {
			members = append(members, i)
		}
	}
	return members
}

// The attacker's algebra.

func add(a, b *ed.Scalar) *ed.Scalar            { return ed.NewScalar().Add(a, b) }
func sub(a, b *ed.Scalar) *ed.Scalar            { return ed.NewScalar().Subtract(a, b) }
func mul(a, b *ed.Scalar) *ed.Scalar            { return ed.NewScalar().Multiply(a, b) }
func div(a, b *ed.Scalar) *ed.Scalar            { return mul(a, ed.NewScalar().Invert(b)) }
func plus(p, q *ed.Point) *ed.Point             { return new(ed.Point).Add(p, q) }
func minus(p, q *ed.Point) *ed.Point            { return new(ed.Point).Subtract(p, q) }
func times(s *ed.Scalar, p *ed.Point) *ed.Point { return new(ed.Point).ScalarMult(s, p) }
func base(s *ed.Scalar) *ed.Point               { return new(ed.Point).ScalarBaseMult(s) }

func unhex(s string) []byte                  { return must(hex.DecodeString(s)) }
func point(b []byte) *ed.Point               { return must(new(ed.Point).SetBytes(b)) }
func scalarOf(s Share) *ed.Scalar            { return must(ed.NewScalar().SetCanonicalBytes(s[:])) }
func randomScalar() *ed.Scalar               { return reduce(hash("test", []byte(rand.Text()))) }
func nonceOf(p, q *ed.Point) PublicNonce     { return PublicNonce(append(p.Bytes(), q.Bytes()...)) }
func sigOf(r *ed.Point, s *ed.Scalar) []byte { return append(r.Bytes(), s.Bytes()...) }

func challenge(r *ed.Point, key, msg []byte) *ed.Scalar {
	digest := sha512.Sum512(slices.Concat(r.Bytes(), key, msg))
	return reduce(digest[:])
}

// signAlone makes an Ed25519 signature with x, claiming that it is key's.
func signAlone(x *ed.Scalar, key, msg []byte) []byte {
	k := randomScalar()
	return sigOf(base(k), add(k, mul(challenge(base(k), key, msg), x)))
}
