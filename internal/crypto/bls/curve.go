package bls

import (
	"runtime"
	"sync"

	blst "github.com/supranational/blst/bindings/go"
)

// This package spreads whole checks over the cores. Left alone, blst would also
// split each pairing, which costs more processor time in all.
func init() { blst.SetMaxProcs(1) }

var minusGenerator = *new(blst.P2).Sub(blst.P2Generator()).ToAffine()

// The decoders accept one encoding of each point on the curve, and never the
// identity (blst's zero value). They leave out the costly subgroup check.

func decodeKey(key PublicKey) (point blst.P2Affine, ok bool) {
	ok = point.Uncompress(key[:]) != nil && point != blst.P2Affine{}
	return point, ok
}

func decodeSignature(sig Signature) (point blst.P1Affine, ok bool) {
	ok = point.Uncompress(sig[:]) != nil && point != blst.P1Affine{}
	return point, ok
}

func decodeShare(share Share) (point blst.P1Affine, ok bool) {
	// blst would also take a compressed point followed by any 48 bytes.
	const compressedFlag = 0x80
	ok = share[0]&compressedFlag == 0 && point.Deserialize(share[:]) != nil && point != blst.P1Affine{}
	return point, ok
}

func hashToCurve(msg []byte, tag string) blst.P1Affine {
	return *blst.HashToG1(msg, []byte(tag)).ToAffine()
}

// holds is the one verification rule: neither sig nor key is the identity, sig is
// in G1, and e(sig, generator) = e(hash, key). The pairing cannot see a part of
// sig outside G1, so without that check each signature would have many forms.
func holds(sig blst.P1Affine, key blst.P2Affine, hash blst.P1Affine) bool {
	if sig == (blst.P1Affine{}) || key == (blst.P2Affine{}) || !sig.InG1() {
		return false
	}
	product := blst.Fp12MillerLoopN([]blst.P2Affine{minusGenerator, key}, []blst.P1Affine{sig, hash})
	product.FinalExp()
	one := blst.Fp12One()
	return product.Equals(&one)
}

// inParallel calls do(0) to do(n-1), on at most one goroutine for each core.
func inParallel(n int, do func(i int)) {
	workers := min(n, runtime.GOMAXPROCS(0))
	var wg sync.WaitGroup
	for first := range workers {
		wg.Go(func() {
			for i := first; i < n; i += workers {
				do(i)
			}
		})
	}
	wg.Wait()
}
