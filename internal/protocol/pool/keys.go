package pool

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"io"

	fasted25519 "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/wire"
)

// A Secret is one generation of a party's private keys. Each scheme has its
// own key, derived from one seed under its own label.
type Secret struct {
	Seed  [32]byte
	Link  ed25519.PrivateKey // TLS
	Round *bls.SecretKey     // shares and confirmations; agents only
	Seal  *musig.SecretKey   // dispatches; agents only

	message ed25519.PrivateKey

	firstHalf, secondHalf *bls.SecretKey // see RoundOf
}

// NewSecret draws a new generation of keys.
func NewSecret(random io.Reader) (*Secret, error) {
	var seed [32]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return nil, fmt.Errorf("drawing a key: %w", err)
	}
	return SecretFromSeed(seed), nil
}

// SecretFromSeed rebuilds the keys that a key file holds.
func SecretFromSeed(seed [32]byte) *Secret {
	derive := func(use string) []byte { return deriveKey(seed, use) }
	return &Secret{
		Seed:    seed,
		Link:    ed25519.NewKeyFromSeed(derive("link")),
		Round:   bls.NewSecretKey([32]byte(derive("round"))),
		Seal:    musig.NewSecretKey([32]byte(derive("seal"))),
		message: ed25519.NewKeyFromSeed(derive("message")),

		firstHalf:  bls.NewSecretKey([32]byte(derive("standby/round/first"))),
		secondHalf: bls.NewSecretKey([32]byte(derive("standby/round/second"))),
	}
}

func deriveKey(seed [32]byte, use string) []byte {
	// Digest would do the same, but leave the seed in a shared buffer.
	h := sha256.Sum256(append([]byte("tieline/v1/key/"+use+"\x00"), seed[:]...))
	return h[:]
}

// Key is the public key for single messages, which identifies the generation.
func (s *Secret) Key() Key { return Key(s.message[ed25519.SeedSize:]) }

// Sign signs a labelled digest with the key for single messages.
func (s *Secret) Sign(digest Hash) Signature {
	return Signature(fasted25519.Sign(fasted25519.PrivateKey(s.message), digest[:]))
}

// stockRule makes the faster library accept exactly the signatures that Go's own does.
// Parties that differed on one could disagree about a proof.
var stockRule = &fasted25519.Options{Verify: fasted25519.VerifyOptionsStdLib}

// Verify checks a signature on a labelled digest, by the stock Ed25519 rule. Every
// replica checks every report, and the next round waits for that.
func (k Key) Verify(digest Hash, sig Signature) bool {
	return fasted25519.VerifyWithOptions(k[:], digest[:], sig[:], stockRule)
}

// A Keyring holds every generation of one party's keys. During a rotation it
// has both the old and the new, and the roster in force chooses between them.
type Keyring []*Secret

// For returns the keys that the roster lists for p, or nil.
func (k Keyring) For(r *Roster, p Party) *Secret {
	if m := r.Member(p); m != nil {
		for _, s := range k {
			if s.Key() == m.Keys.Message {
				return s
			}
		}
	}
	return nil
}

// Public lists the key for single messages of each generation.
func (k Keyring) Public() (keys []Key) {
	for _, s := range k {
		keys = append(keys, s.Key())
	}
	return keys
}

// Keys are a party's public keys, with proofs that it holds the private ones.
// The proofs name their owner, so they cannot be copied under another name.
// The member's own signature is the proof for Message.
type Keys struct {
	Message    Key          `json:"message"`
	Link       Key          `json:"link"`
	LinkProof  Signature    `json:"link_proof"`
	Round      BLSKey       `json:"round,omitzero"`
	RoundProof BLSSignature `json:"round_proof,omitzero"`
	Seal       Key          `json:"seal,omitzero"`
	SealProof  Signature    `json:"seal_proof,omitzero"`
}

func (k *Keys) Code(c *wire.Coder) {
	for _, field := range [][]byte{k.Message[:], k.Link[:], k.LinkProof[:], k.Round[:], k.RoundProof[:], k.Seal[:], k.SealProof[:]} {
		c.Fixed(field)
	}
}

// owner is what a proof of possession is bound to.
func owner(poolName string, p Party, message Key) Hash {
	return Digest("owner", Fields(func(c *wire.Coder) {
		c.String(&poolName, maxNameBytes)
		p.Code(c)
		c.Fixed(message[:])
	}))
}

func (s *Secret) public(poolName string, p Party) Keys {
	who := owner(poolName, p, s.Key())
	k := Keys{Message: s.Key(), Link: Key(s.Link[ed25519.SeedSize:]), LinkProof: Signature(ed25519.Sign(s.Link, who[:]))}
	if !p.IsReplica() {
		k.Round, k.RoundProof = BLSKey(s.Round.Public()), BLSSignature(s.Round.Prove(who[:]))
		k.Seal, k.SealProof = Key(s.Seal.Public()), Signature(s.Seal.Prove(who[:]))
	}
	return k
}

func (k *Keys) verify(poolName string, p Party) error {
	who := owner(poolName, p, k.Message)
	if err := musig.CheckPoint(k.Message); err != nil {
		return fmt.Errorf("message key: %w", err)
	}
	if err := musig.CheckPoint(k.Link); err != nil {
		return fmt.Errorf("link key: %w", err)
	}
	if !k.Link.Verify(who, k.LinkProof) {
		return fmt.Errorf("link key: its proof of possession is not for %s of pool %q", p, poolName)
	}
	if p.IsReplica() {
		if *k != (Keys{Message: k.Message, Link: k.Link, LinkProof: k.LinkProof}) {
			return fmt.Errorf("a replica has no round or seal key")
		}
		return nil
	}
	if err := bls.VerifyPossession(bls.PublicKey(k.Round), who[:], bls.Signature(k.RoundProof)); err != nil {
		return fmt.Errorf("round key: %w", err)
	}
	if err := musig.VerifyPossession(musig.PublicKey(k.Seal), who[:], musig.Signature(k.SealProof)); err != nil {
		return fmt.Errorf("seal key: %w", err)
	}
	return nil
}
