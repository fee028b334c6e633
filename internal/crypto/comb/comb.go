// Package comb verifies Ed25519 signatures under a key that is used often, from a table of the key's
// multiples (the comb method of Lim and Lee). It computes the very equation that crypto/ed25519 does, on
// the same curve library, so the two accept the same signatures. Nothing here is secret.
package comb

import (
	"bytes"
	"crypto/sha512"
	"sync"

	ed "filippo.io/edwards25519"
)

// A scalar's bits are laid out in rows of this length, and each column is looked up at once. That takes 37
// doublings in place of 253, and a table of 20 kB.
const rows, columns = 7, 37

// A table has, at each index, the sum of 2^(columns*row) times a point over the rows that the index has set.
type table [1 << rows]ed.Point

func newTable(p *ed.Point) *table {
	t, multiple := new(table), new(ed.Point).Set(p)
	t[0].Set(ed.NewIdentityPoint())
	for row := range rows {
		for lower := range 1 << row {
			t[1<<row|lower].Add(&t[lower], multiple)
		}
		for range columns {
			multiple.Double(multiple)
		}
	}
	return t
}

// indices cuts a little-endian scalar into its columns.
func indices(scalar []byte) (index [columns]uint8) {
	for bit := range 8 * len(scalar) {
		index[bit%columns] |= scalar[bit/8] >> (bit % 8) & 1 << (bit / columns)
	}
	return index
}

var generator = sync.OnceValue(func() *table { return newTable(ed.NewGeneratorPoint()) })

// A Key is a public key A, with the table of -A. It is safe for concurrent use.
type Key struct {
	encoded [32]byte
	minus   *table
}

// NewKey returns nil if the bytes are no point of the curve.
func NewKey(encoded [32]byte) *Key {
	a, err := new(ed.Point).SetBytes(encoded[:])
	if err != nil {
		return nil
	}
	return &Key{encoded, newTable(a.Negate(a))}
}

// Verify reports whether the signature (R, S) has a reduced S, and R is the encoding of
// S*B - k*A, where B is the generator and k the hash of R, A and the digest.
func (key *Key) Verify(digest [32]byte, signature [64]byte) bool {
	r, s := signature[:32], signature[32:]
	if _, err := ed.NewScalar().SetCanonicalBytes(s); err != nil {
		return false
	}
	hash := sha512.Sum512(bytes.Join([][]byte{r, key.encoded[:], digest[:]}, nil))
	k, _ := ed.NewScalar().SetUniformBytes(hash[:]) // it fails only for another length
	b, ofS, ofK, sum := generator(), indices(s), indices(k.Bytes()), ed.NewIdentityPoint()
	for column := columns - 1; column >= 0; column-- {
		sum.Double(sum)
		sum.Add(sum, &b[ofS[column]])
		sum.Add(sum, &key.minus[ofK[column]])
	}
	return bytes.Equal(sum.Bytes(), r)
}
