// Package bls makes the aggregate signature that attests a round. Any subset of
// a group can sign, and the subset is chosen afterwards, so a late agent never
// forces the others to sign again.
//
// The scheme is the proof-of-possession ciphersuite of
// draft-irtf-cfrg-bls-signature on BLS12-381, with signatures in G1 and keys in
// G2. It departs from the draft in one place: a proof of possession signs
//
//	key || "tieline/bls/possession/v1" || owner
//
// and not the key alone, so that nobody can enrol a copy of another's key.
//
// A valid signature shows that every honest member in its bitmap signed. It shows
// nothing about a member who is left out, nor about members who collude: their
// keys or their shares may cancel. Many signatures are valid for one message, so
// compare messages, never signatures. Messages are signed as given: the caller
// puts its own label, the pool, the interval and the round in them.
package bls

import (
	"errors"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

const (
	// The draft's two tags keep a proof of possession from serving as a share.
	shareTag = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	proofTag = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"

	keyLabel        = "tieline/bls/key/v1"
	possessionLabel = "tieline/bls/possession/v1"
)

var errBadKey = errors.New("bls: the key is not a point of prime order; generate a new one")

// PublicKey is a compressed point of G2.
type PublicKey [96]byte

// Signature is an aggregate or a proof of possession: a compressed point of G1.
type Signature [48]byte

// Share is one member's signature. It is not compressed, which saves whoever
// aggregates a square root for each member.
type Share [96]byte

// A SecretKey signs. It has no other state, so restoring an old copy is harmless.
type SecretKey struct {
	scalar *blst.SecretKey
	public PublicKey
}

// NewSecretKey derives a key from a secret, uniformly random seed.
func NewSecretKey(seed [32]byte) *SecretKey {
	return newSecretKey(blst.KeyGen(seed[:], []byte(keyLabel)))
}

func newSecretKey(scalar *blst.SecretKey) *SecretKey {
	return &SecretKey{scalar, PublicKey(new(blst.P2Affine).From(scalar).Compress())}
}

// Public returns the key that verifies k's shares.
func (k *SecretKey) Public() PublicKey { return k.public }

// Sign returns k's share for msg. It is deterministic, and safe to send again.
func (k *SecretKey) Sign(msg []byte) Share {
	return Share(new(blst.P1Affine).Sign(k.scalar, msg, []byte(shareTag)).Serialize())
}

// Prove shows that owner holds k. The owner should name the pool and the member.
func (k *SecretKey) Prove(owner []byte) Signature {
	msg := possessionMessage(k.public, owner)
	return Signature(new(blst.P1Affine).Sign(k.scalar, msg, []byte(proofTag)).Compress())
}

// VerifyPossession must pass before a key enters a [Group]. Without it, the last
// member to enrol could subtract the others' keys from its own and sign for all.
func VerifyPossession(key PublicKey, owner []byte, proof Signature) error {
	point, ok := decodeKey(key)
	if !ok || !point.InG2() {
		return errBadKey
	}
	sig, ok := decodeSignature(proof)
	if !ok || !holds(sig, point, hashToCurve(possessionMessage(key, owner), proofTag)) {
		return errors.New("bls: the proof of possession was not made with this key for this owner")
	}
	return nil
}

func possessionMessage(key PublicKey, owner []byte) []byte {
	return slices.Concat(key[:], []byte(possessionLabel), owner)
}
