package musig

import (
	"bytes"
	"crypto/sha512"
	"errors"
	"runtime"
	"sync"

	ed "filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

const (
	keyLabel         = "tieline/musig/key/v1"
	possessionLabel  = "tieline/musig/possession/v1"
	listLabel        = "tieline/musig/list/v1"
	coefficientLabel = "tieline/musig/coefficient/v1"
	nonceLabel       = "tieline/musig/nonce/v1"
	bindingLabel     = "tieline/musig/binding/v1"
)

// hash is H of the package comment. Only the last part may vary in length.
func hash(label string, parts ...[]byte) []byte {
	h := sha512.New()
	h.Write(append([]byte(label), 0))
	for _, part := range parts {
		h.Write(part)
	}
	return h.Sum(nil)
}

// reduce turns a SHA-512 digest into a scalar.
func reduce(digest []byte) *ed.Scalar {
	s, err := ed.NewScalar().SetUniformBytes(digest)
	if err != nil {
		panic("musig: a digest is not 64 bytes long")
	}
	return s
}

// decodePoint accepts one encoding of each point on the curve. The library also
// takes a y that is not reduced, and a minus sign on x = 0. Looking for those is
// far cheaper than encoding the point again.
func decodePoint(encoded [32]byte) (*ed.Point, bool) {
	point, err := new(ed.Point).SetBytes(encoded[:])
	if err != nil {
		return nil, false
	}
	x, _, _, _ := point.ExtendedCoordinates()
	minusZero := encoded[31]>>7 == 1 && x.Equal(new(field.Element)) == 1
	encoded[31] &= 0x7f
	y, err := new(field.Element).SetBytes(encoded[:])
	return point, err == nil && !minusZero && bytes.Equal(y.Bytes(), encoded[:])
}

func isIdentity(p *ed.Point) bool { return p.Equal(ed.NewIdentityPoint()) == 1 }

// minusOne is the scalar l-1. The order l itself is not a scalar.
var minusOne = ed.NewScalar().Negate(reduce(append([]byte{1}, make([]byte, 63)...)))

// CheckPoint admits a public key, for this package or for plain Ed25519: it must
// be the canonical encoding of a point of prime order. crypto/ed25519 asks for
// less. It takes the identity, under which anyone can sign, and keys with a part
// of small order, on whose signatures verifiers disagree.
func CheckPoint(key [32]byte) error {
	point, ok := decodePoint(key)
	if !ok {
		return errors.New("musig: the key is not a canonical edwards25519 point; generate a new one")
	}
	timesOrder := new(ed.Point).VarTimeDoubleScalarBaseMult(minusOne, point, ed.NewScalar())
	if isIdentity(point) || !isIdentity(timesOrder.Add(timesOrder, point)) {
		return errors.New("musig: the key is not of prime order; generate a new one")
	}
	return nil
}

// runLength is how many members' points are worth a goroutine.
const runLength = 32

// inRuns cuts 0 to n-1 into consecutive runs, at most one for each core, and works
// on them at once. It returns the runs' results in order, or the first error.
func inRuns[T any](n int, do func(from, to int) (T, error)) ([]T, error) {
	runs := max(1, min(n/runLength, runtime.GOMAXPROCS(0)))
	results, errs := make([]T, runs), make([]error, runs)
	var wg sync.WaitGroup
	for r := range runs {
		wg.Go(func() { results[r], errs[r] = do(r*n/runs, (r+1)*n/runs) })
	}
	wg.Wait()
	for _, err := range errs {
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}
