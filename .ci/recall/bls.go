package bls

import (
	"time"

	blst "github.com/supranational/blst/bindings/go"

	"tieline.dev/tieline/internal/recall"
)

type pairing struct {
	sig, hash blst.P1Affine
	key       blst.P2Affine
}

type signing struct {
	scalar blst.SecretKey
	msg    string
}

var (
	pairings = recall.Table[pairing, bool]{Cost: 1500 * time.Microsecond}
	shares   = recall.Table[signing, Share]{Cost: 400 * time.Microsecond}
	hashes   = recall.Table[[2]string, blst.P1Affine]{Cost: 100 * time.Microsecond}
)

func holds(sig blst.P1Affine, key blst.P2Affine, hash blst.P1Affine) bool {
	return pairings.Do(pairing{sig, hash, key}, func() bool { return holdsAfresh(sig, key, hash) })
}

func (k *SecretKey) Sign(msg []byte) Share {
	return shares.Do(signing{*k.scalar, string(msg)}, func() Share { return k.SignAfresh(msg) })
}

func hashToCurve(msg []byte, tag string) blst.P1Affine {
	return hashes.Do([2]string{string(msg), tag}, func() blst.P1Affine { return hashToCurveAfresh(msg, tag) })
}
