package bls

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

var message = []byte("pool A, interval 7, round 12")

func testKey(i int) *SecretKey { return NewSecretKey(sha256.Sum256(fmt.Append(nil, i))) }

func testKeys(n int) []*SecretKey {
	keys := make([]*SecretKey, n)
	inParallel(n, func(i int) { keys[i] = testKey(i) })
	return keys
}

func publicKeys(keys []*SecretKey) (public []PublicKey) {
	for _, k := range keys {
		public = append(public, k.Public())
	}
	return public
}

// signAll returns the group of keys, and every member's share for message.
func signAll(t testing.TB, keys ...*SecretKey) (*Group, map[int]Share) {
	t.Helper()
	g, err := NewGroup(publicKeys(keys))
	if err != nil {
		t.Fatal(err)
	}
	shares := make(map[int]Share)
	for i, k := range keys {
		shares[i] = k.Sign(message)
	}
	return g, shares
}

// shift adds offset to a share.
func shift(s Share, offset *blst.P1) Share {
	point, _ := decodeShare(s)
	return Share(offset.Add(&point).Serialize())
}

func compress(s Share) Signature {
	point, _ := decodeShare(s)
	return Signature(point.Compress())
}

func expect(t testing.TB, ok bool, what string, args ...any) {
	t.Helper()
	if !ok {
		t.Fatalf("expected: "+what, args...)
	}
}

// The expected bytes come from gnark-crypto and the draft's KeyGen, not from blst.
func TestBytesMatchAnotherLibrary(t *testing.T) {
	const (
		key = "b6f8b9f81cd3287ffb325d2b91c64b7e8de1e080e09804046635d3c1234ca0e92e6bfc9a82bbea8c95959e8e2592ef2d" +
			"03a2e094e23ed077d67e22547fcdf560247c258b2736b9fe86aeed745d304c89949e31ae3e97a5273a3019f9244aba88"
		share = "b9e87c6247d6e41b6a95de6aaa3522771e0ea064c548f67e8e0071d7776449bc0eac914cf4d68d4e166d96ff04ffe36b"
		proof = "89b09b89a81a1df41bdf15937f0e48629c3fcdd93b107e32d09c152c45c5850d106fe67e01170a97786bad984ddb61db"
	)
	k := NewSecretKey([32]byte(bytes.Repeat([]byte{1}, 32)))
	expect(t, fmt.Sprintf("%x", k.Public()) == key, "the same key")
	expect(t, fmt.Sprintf("%x", compress(k.Sign(message))) == share, "the same signature")
	expect(t, fmt.Sprintf("%x", k.Prove([]byte("agent 1"))) == proof, "the same proof")
}

func TestEverySubsetVerifiesUnderItsOwnBitmapOnly(t *testing.T) {
	const n = 4
	g, shares := signAll(t, testKeys(n)...)
	var wg sync.WaitGroup // the race detector watches the shared group
	for subset := byte(1); subset < 1<<n; subset++ {
		wg.Go(func() {
			chosen := make(map[int]Share)
			for i := range n {
				if (Bitmap{subset}).Has(i) {
					chosen[i] = shares[i]
				}
			}
			sig, signers, bad := g.Aggregate(message, chosen)
			if signers[0] != subset || len(bad) > 0 {
				t.Errorf("subset %04b: signers %04b, bad %v", subset, signers[0], bad)
			}
			for claim := range byte(1 << n) {
				if err := g.Verify(message, Bitmap{claim}, sig); (err == nil) != (claim == subset) {
					t.Errorf("subset %04b claimed as %04b: %v", subset, claim, err)
				}
			}
		})
	}
	wg.Wait()
}

func TestBadSharesAreDroppedAndNoOthers(t *testing.T) {
	const n = 64
	for _, every := range []int{n, 20, 3, 1} {
		keys := testKeys(n)
		g, shares := signAll(t, keys...)
		var want []int
		for i := every - 1; i < n; i += every {
			shares[i], want = keys[i].Sign([]byte("another round")), append(want, i)
		}
		sig, signers, bad := g.Aggregate(message, shares)
		expect(t, slices.Equal(bad, want), "bad = %v, got %v", want, bad)
		expect(t, signers.Count() == n-len(want), "every good share is kept")
		expect(t, (g.Verify(message, signers, sig) == nil) == (len(want) < n), "valid if any share is good")
	}
}

func TestMalformedAndMisplacedSharesAreDropped(t *testing.T) {
	g, shares := signAll(t, testKeys(5)...)
	shares[-1], shares[5] = shares[0], shares[0] // no such members
	shares[1] = shares[0]                        // a copy
	shares[2] = Share{0x40}                      // the identity
	shares[3] = Share{1, 2, 3}                   // not on the curve
	sig, signers, bad := g.Aggregate(message, shares)
	expect(t, slices.Equal(bad, []int{-1, 1, 2, 3, 5}), "all five are bad, got %v", bad)
	expect(t, signers[0] == 0b10001 && g.Verify(message, signers, sig) == nil, "the rest verify")
	for _, i := range bad {
		expect(t, !g.VerifyShare(i, message, shares[i]), "share %d fails alone", i)
	}
	sig, signers, _ = g.Aggregate(message, nil)
	expect(t, signers.Count() == 0 && g.Verify(message, signers, sig) != nil, "no shares, no signature")
}

func TestFloodOfBadSharesCostsBoundedWork(t *testing.T) {
	const n = 128
	g, shares := signAll(t, testKeys(n)...)
	checks := func(budget int) int {
		all, _ := g.decodeShares(shares)
		_, _, checks := g.sift(all, hashToCurve(message, shareTag), budget)
		return checks
	}
	shares[0] = shift(shares[0], blst.P1Generator())
	expect(t, checks(siftBudget(n)) <= 14, "two checks a level for one bad share")
	for i := 0; i < n; i += 3 {
		shares[i] = shift(shares[i], blst.P1Generator())
	}
	expect(t, checks(math.MaxInt) > n+n/4, "halving alone overruns the bound")
	expect(t, checks(siftBudget(n)) <= n+n/4, "the budget keeps it")
}

func TestGroupRefusesUnusableKeys(t *testing.T) {
	good := testKey(0).Public()
	for name, keys := range map[string][]PublicKey{
		"none": nil, "twice": {good, good}, "identity": {good, {0xc0}}, "zeros": {good, {}},
	} {
		_, err := NewGroup(keys)
		expect(t, err != nil, "%s is refused", name)
	}
}
