package musig

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	ed "filippo.io/edwards25519"
)

// PublicNonce is two points: one member's, or the sums over all members.
type PublicNonce [64]byte

// A SecretNonce is good for one call of [Group.Sign].
type SecretNonce struct {
	public PublicNonce
	owner  PublicKey
	// take yields the secret once, and nil ever after. Being a closure, it is
	// shared by all copies of the struct, and no encoder or logger sees inside it.
	take func() *[2]ed.Scalar
}

// NewNonce draws a nonce for k. Outside tests, random is crypto/rand.Reader.
//
// The random bytes are hashed with the secret key, in case they can be guessed,
// and with a count kept in k, in case they repeat. The count starts again with
// the process, so it is a second line of defence, not a substitute for randomness.
func NewNonce(random io.Reader, k *SecretKey) (*SecretNonce, error) {
	var fresh [32]byte
	defer clear(fresh[:])
	if _, err := io.ReadFull(random, fresh[:]); err != nil {
		return nil, fmt.Errorf("musig: no randomness for a nonce: %w", err)
	}
	count := binary.BigEndian.AppendUint64(nil, k.nonces.Add(1))
	nonce, secret := &SecretNonce{owner: k.public}, new([2]ed.Scalar)
	for half := range secret {
		digest := hash(nonceLabel, k.seed[:], fresh[:], count, []byte{byte(half)})
		scalar := reduce(digest)
		secret[half], *scalar = *scalar, ed.Scalar{}
		clear(digest)
		copy(nonce.public[32*half:], new(ed.Point).ScalarBaseMult(&secret[half]).Bytes())
	}
	var unspent atomic.Pointer[[2]ed.Scalar]
	unspent.Store(secret)
	nonce.take = func() *[2]ed.Scalar { return unspent.Swap(nil) }
	return nonce, nil
}

// Public returns the part of n to send. It remains after n is spent.
func (n *SecretNonce) Public() PublicNonce { return n.public }

// A noncePair is a decoded PublicNonce.
type noncePair struct{ first, second *ed.Point }

func decodeNonce(n PublicNonce) (noncePair, bool) {
	first, firstOK := decodePoint([32]byte(n[:32]))
	second, secondOK := decodePoint([32]byte(n[32:]))
	return noncePair{first, second}, firstOK && secondOK
}

func zeroPair() noncePair { return noncePair{ed.NewIdentityPoint(), ed.NewIdentityPoint()} }

func (p noncePair) add(q noncePair) {
	p.first.Add(p.first, q.first)
	p.second.Add(p.second, q.second)
}

// CheckNonce checks that n is two canonical points, which is all that [SumNonces]
// needs. A part of small order is costly to find and can only spoil the
// signature, so it is left for [Group.VerifyShare] to find then.
func CheckNonce(n PublicNonce) error {
	if _, ok := decodeNonce(n); !ok {
		return errors.New("musig: the nonce is not two canonical edwards25519 points")
	}
	return nil
}

// SumNonces adds up one nonce from each member, in any order.
func SumNonces(nonces []PublicNonce) (PublicNonce, error) {
	if len(nonces) == 0 {
		return PublicNonce{}, errors.New("musig: there are no nonces to sum")
	}
	partials, err := inRuns(len(nonces), func(from, to int) (noncePair, error) {
		partial := zeroPair()
		for i := from; i < to; i++ {
			pair, ok := decodeNonce(nonces[i])
			if !ok {
				return partial, fmt.Errorf("musig: nonce %d is not two canonical edwards25519 points", i)
			}
			partial.add(pair)
		}
		return partial, nil
	})
	if err != nil {
		return PublicNonce{}, err
	}
	sum := zeroPair()
	for _, partial := range partials {
		sum.add(partial)
	}
	return PublicNonce(append(sum.first.Bytes(), sum.second.Bytes()...)), nil
}
