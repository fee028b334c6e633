package bls

import (
	"errors"
	"fmt"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

// A Group is an ordered list of members' keys. It is safe for concurrent use.
type Group struct {
	keys  blst.P2Affines
	total blst.P2 // the sum of keys
}

// NewGroup takes keys that have each passed [VerifyPossession]. It refuses a key
// that appears twice, because one share would then count twice.
func NewGroup(keys []PublicKey) (*Group, error) {
	if len(keys) == 0 {
		return nil, errors.New("bls: a group needs at least one key")
	}
	seen := make(map[PublicKey]int, len(keys))
	for i, key := range keys {
		if first, ok := seen[key]; ok {
			return nil, fmt.Errorf("bls: members %d and %d have the same key; give each its own", first, i)
		}
		seen[key] = i
	}
	g := &Group{keys: make(blst.P2Affines, len(keys))}
	decoded := make([]bool, len(keys))
	inParallel(len(keys), func(i int) { g.keys[i], decoded[i] = decodeKey(keys[i]) })
	if i := slices.Index(decoded, false); i >= 0 {
		return nil, fmt.Errorf("bls: member %d's key is malformed; generate a new one", i)
	}
	g.total = *g.keys.Add()
	return g, nil
}

// Verify checks that the members in signers signed msg. Whether they are enough
// is for the caller to check.
func (g *Group) Verify(msg []byte, signers Bitmap, sig Signature) error {
	if !signers.Valid(len(g.keys)) {
		return fmt.Errorf("bls: the bitmap does not fit a group of %d", len(g.keys))
	}
	point, ok := decodeSignature(sig)
	if !ok {
		return errors.New("bls: the signature is malformed")
	}
	if !holds(point, g.keyOf(signers), hashToCurve(msg, shareTag)) {
		return errors.New("bls: the signature is not by these signers on this message")
	}
	return nil
}

// VerifyShare reports whether s is member i's signature on msg. Only this makes a
// share evidence: a valid aggregate may hold wrong shares that cancel.
func (g *Group) VerifyShare(i int, msg []byte, s Share) bool {
	point, ok := decodeShare(s)
	return ok && g.has(i) && holds(point, g.keys[i], hashToCurve(msg, shareTag))
}

func (g *Group) has(i int) bool { return i >= 0 && i < len(g.keys) }

// keyOf sums the signers' keys. Nearly everyone signs, so it is quicker to take
// the absent keys from the total.
func (g *Group) keyOf(signers Bitmap) blst.P2Affine {
	absent := make(blst.P2Affines, 0, len(g.keys)-signers.Count())
	for i := range g.keys {
		if !signers.Has(i) {
			absent = append(absent, g.keys[i])
		}
	}
	key := g.total
	if len(absent) > 0 {
		key.SubAssign(absent.Add())
	}
	return *key.ToAffine()
}
