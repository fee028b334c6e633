package musig

import (
	"errors"
	"fmt"

	ed "filippo.io/edwards25519"
)

// A Group is an ordered list of members who all sign. It is safe for concurrent use.
type Group struct {
	key          PublicKey
	index        map[PublicKey]int
	points       []*ed.Point
	coefficients []*ed.Scalar
}

// NewGroup aggregates keys that have each passed [VerifyPossession]. Another
// order gives another group.
func NewGroup(keys []PublicKey) (*Group, error) {
	n := len(keys)
	if n == 0 {
		return nil, errors.New("musig: a group needs at least one key")
	}
	g := &Group{index: make(map[PublicKey]int, n), points: make([]*ed.Point, n), coefficients: make([]*ed.Scalar, n)}
	list := make([]byte, 0, n*len(PublicKey{}))
	for i, key := range keys {
		if first, ok := g.index[key]; ok {
			return nil, fmt.Errorf("musig: members %d and %d have the same key; give each its own", first, i)
		}
		g.index[key] = i
		list = append(list, key[:]...)
	}
	listHash := hash(listLabel, list)
	partials, err := inRuns(n, func(from, to int) (*ed.Point, error) { return g.weigh(keys, listHash, from, to) })
	if err != nil {
		return nil, err
	}
	sum := ed.NewIdentityPoint()
	for _, partial := range partials {
		sum.Add(sum, partial)
	}
	g.key = PublicKey(sum.Bytes())
	// Whatever the caller admitted, verifiers must agree about the group's key.
	if CheckPoint(g.key) != nil {
		return nil, errors.New("musig: the group's key is not of prime order; check each member's proof of possession")
	}
	return g, nil
}

// weigh fills in a run of members and returns their part of the group's key.
// Each coefficient depends on every key, so no key can be chosen to cancel others.
func (g *Group) weigh(keys []PublicKey, listHash []byte, from, to int) (*ed.Point, error) {
	for i := from; i < to; i++ {
		point, ok := decodePoint(keys[i])
		if !ok || isIdentity(new(ed.Point).MultByCofactor(point)) {
			return nil, fmt.Errorf("musig: member %d's key is malformed or of small order; generate a new one", i)
		}
		g.points[i] = point
		g.coefficients[i] = reduce(hash(coefficientLabel, listHash, keys[i][:]))
	}
	// The multiplication holds a table of 1.5 kB for each point, so it takes a few at a time.
	const batch = 128
	sum := ed.NewIdentityPoint()
	for ; from < to; from += batch {
		end := min(from+batch, to)
		sum.Add(sum, new(ed.Point).VarTimeMultiScalarMult(g.coefficients[from:end], g.points[from:end]))
	}
	return sum, nil
}

// Key returns the Ed25519 public key that verifies the group's signatures.
func (g *Group) Key() PublicKey { return g.key }
