package bls

import (
	"fmt"
	"maps"
	"math"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

func BenchmarkMember(b *testing.B) {
	k := testKey(0)
	g, shares := signAll(b, k)
	proof := k.Prove(owner)
	bench(b, "Sign", func() bool { return k.Sign(message) == shares[0] })
	bench(b, "VerifyShare", func() bool { return g.VerifyShare(0, message, shares[0]) })
	bench(b, "VerifyPossession", func() bool { return VerifyPossession(k.Public(), owner, proof) == nil })
}

func BenchmarkGroup(b *testing.B) {
	for _, n := range []int{40, 400, 4000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			keys := testKeys(n)
			public := publicKeys(keys)
			g, shares := signAll(b, keys...)
			sig, signers, _ := g.Aggregate(message, shares)
			bench(b, "NewGroup", func() bool {
				again, err := NewGroup(public)
				return err == nil && again.total.Equals(&g.total)
			})
			bench(b, "Verify", func() bool { return g.Verify(message, signers, sig) == nil })
			for _, badCount := range []int{0, 1, n / 3} {
				spoiled := spoil(shares, badCount)
				bench(b, fmt.Sprintf("Aggregate/bad=%d", badCount), func() bool {
					_, signers, bad := g.Aggregate(message, spoiled)
					return len(bad) == badCount && signers.Count() == n-badCount
				})
			}
		})
	}
}

// BenchmarkSift compares the budget in use with its two extremes.
func BenchmarkSift(b *testing.B) {
	const n = 400
	g, shares := signAll(b, testKeys(n)...)
	hash := hashToCurve(message, shareTag)
	for _, badCount := range []int{1, 10, n / 3} {
		all, _ := g.decodeShares(spoil(shares, badCount))
		for name, budget := range map[string]int{"each": 0, "budget": siftBudget(n), "halving": math.MaxInt} {
			b.Run(fmt.Sprintf("bad=%d/%s", badCount, name), func(b *testing.B) {
				for b.Loop() {
					_, failed, checks := g.sift(all, hash, budget)
					expect(b, len(failed) == badCount, "every bad share is found")
					b.ReportMetric(float64(checks), "checks")
				}
			})
		}
	}
}

// spoil returns a copy of shares with count bad ones, evenly spread.
func spoil(shares map[int]Share, count int) map[int]Share {
	spoiled := maps.Clone(shares)
	for j := range count {
		i := j * len(shares) / count
		spoiled[i] = shift(shares[i], blst.P1Generator())
	}
	return spoiled
}

func bench(b *testing.B, name string, right func() bool) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			if !right() {
				b.Fatal("wrong answer")
			}
		}
	})
}
