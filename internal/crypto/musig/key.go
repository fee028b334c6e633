package musig

import (
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"slices"
	"sync/atomic"

	ed "filippo.io/edwards25519"
)

// PublicKey is an Ed25519 public key: a member's, or a whole group's.
type PublicKey [32]byte

// Signature is an Ed25519 signature: a group's, or a proof of possession.
type Signature [64]byte

// A SecretKey makes one member's shares. It is safe for concurrent use.
type SecretKey struct {
	// The secrets sit behind pointers, so printing a key shows only addresses.
	seed   *[ed25519.SeedSize]byte
	scalar *ed.Scalar
	public PublicKey
	nonces atomic.Uint64 // how many were drawn; see NewNonce
}

// NewSecretKey derives a key from a secret, uniformly random seed. The seed is
// hashed first, so the key is unrelated to the plain Ed25519 key of that seed.
func NewSecretKey(seed [32]byte) *SecretKey {
	own := [ed25519.SeedSize]byte(hash(keyLabel, seed[:]))
	expanded := sha512.Sum512(own[:]) // RFC 8032, section 5.1.5
	scalar, err := ed.NewScalar().SetBytesWithClamping(expanded[:32])
	if err != nil {
		panic("musig: half a digest is not 32 bytes long")
	}
	public := PublicKey(new(ed.Point).ScalarBaseMult(scalar).Bytes())
	return &SecretKey{seed: &own, scalar: scalar, public: public}
}

// Public returns the key under which k joins a group.
func (k *SecretKey) Public() PublicKey { return k.public }

// Prove shows that owner holds k. The owner should name the pool and the member.
// The proof is k's Ed25519 signature on "tieline/musig/possession/v1" || 0x00 || owner.
func (k *SecretKey) Prove(owner []byte) Signature {
	return Signature(ed25519.Sign(ed25519.NewKeyFromSeed(k.seed[:]), possessionMessage(owner)))
}

// VerifyPossession admits a member's key. The coefficients already defeat rogue
// keys; the proof also stops a member from enrolling a copy of another's key, or
// one that nobody can sign with.
func VerifyPossession(key PublicKey, owner []byte, proof Signature) error {
	if err := CheckPoint(key); err != nil {
		return err
	}
	if !ed25519.Verify(key[:], possessionMessage(owner), proof[:]) {
		return errors.New("musig: the proof of possession was not made with this key for this owner")
	}
	return nil
}

func possessionMessage(owner []byte) []byte {
	return slices.Concat([]byte(possessionLabel), []byte{0}, owner)
}
