package bls

import (
	"math/big"
	"slices"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

// order is the order of G1 and G2.
var order, _ = new(big.Int).SetString("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16)

var owner = []byte("pool A, agent 1")

// negate returns the key that cancels k.
func negate(k *SecretKey) *SecretKey {
	minus := new(big.Int).Sub(order, new(big.Int).SetBytes(k.scalar.Serialize()))
	return newSecretKey(new(blst.SecretKey).Deserialize(minus.FillBytes(make([]byte, 32))))
}

// outsideG1 returns a point on the curve that the pairing cannot see: some point
// times the order of G1.
func outsideG1() *blst.P1 {
	var point blst.P1Affine
	for x, ok := byte(1), false; !ok; x++ {
		point, ok = decodeSignature(Signature{0: 0x80, 47: x})
	}
	product := new(blst.P1)
	for bit := order.BitLen() - 1; bit >= 0; bit-- {
		product = product.Add(product)
		if order.Bit(bit) == 1 {
			product.AddAssign(&point)
		}
	}
	return product
}

func TestRogueKeyHasNoProof(t *testing.T) {
	victim, attacker := testKey(0), testKey(1)
	victimPoint, _ := decodeKey(victim.Public())
	attackerPoint, _ := decodeKey(attacker.Public())
	rogue := PublicKey(new(blst.P2).Add(&attackerPoint).Sub(&victimPoint).Compress())

	unchecked, err := NewGroup([]PublicKey{victim.Public(), rogue})
	expect(t, err == nil && unchecked.Verify(message, Bitmap{0b11}, compress(attacker.Sign(message))) == nil,
		"without proofs, the attacker signs for both")

	posing := &SecretKey{scalar: attacker.scalar, public: rogue}
	expect(t, VerifyPossession(rogue, owner, posing.Prove(owner)) != nil, "the rogue key is refused")

	// Proofs are linear too, but the victim's covers the victim's key, not the rogue.
	own, _ := decodeSignature(posing.Prove(owner))
	stolen, _ := decodeSignature(victim.Prove(owner))
	difference := Signature(new(blst.P1).Add(&own).Sub(&stolen).Compress())
	expect(t, VerifyPossession(rogue, owner, difference) != nil, "a difference of proofs is refused")
}

func TestCopiedKeyHasNoProof(t *testing.T) {
	victim := testKey(0)
	proof := victim.Prove(owner)
	expect(t, VerifyPossession(victim.Public(), owner, proof) == nil, "the owner is admitted")
	for _, thief := range []string{"pool A, agent 2", "pool B, agent 1", ""} {
		expect(t, VerifyPossession(victim.Public(), []byte(thief), proof) != nil, "%q is refused", thief)
	}
}

func TestProofAndShareAreNotInterchangeable(t *testing.T) {
	k := testKey(0)
	g, _ := signAll(t, k)
	proven := possessionMessage(k.Public(), owner)
	proof, _ := decodeSignature(k.Prove(owner))
	expect(t, !g.VerifyShare(0, proven, Share(proof.Serialize())), "a proof is no share")
	expect(t, g.Verify(proven, Bitmap{1}, k.Prove(owner)) != nil, "a proof is no aggregate")
	expect(t, VerifyPossession(k.Public(), owner, compress(k.Sign(proven))) != nil, "a share is no proof")
}

func TestKeyOutsideTheSubgroupIsRefused(t *testing.T) {
	stray := PublicKey{0: 0x80}
	for ok := false; !ok; _, ok = decodeKey(stray) {
		stray[95]++
	}
	for _, key := range []PublicKey{stray, {0xc0}} { // the second is the identity
		expect(t, VerifyPossession(key, owner, Signature{0xc0}) == errBadKey, "refused before the proof is read")
	}
}

func TestSignatureOutsideTheSubgroupIsRefused(t *testing.T) {
	g, shares := signAll(t, testKeys(2)...)
	shares[0] = shift(shares[0], outsideG1())
	point, _ := decodeShare(shares[0])
	expect(t, point.Verify(false, &g.keys[0], false, message, []byte(shareTag)), "the pairing alone accepts it")

	expect(t, !g.VerifyShare(0, message, shares[0]), "refused as a share")
	expect(t, g.Verify(message, Bitmap{1}, compress(shares[0])) != nil, "refused as an aggregate")
	sig, signers, bad := g.Aggregate(message, shares)
	expect(t, slices.Equal(bad, []int{0}) && g.Verify(message, signers, sig) == nil, "it cannot spoil a sum")
}

func TestShareHasOneEncoding(t *testing.T) {
	g, shares := signAll(t, testKey(0))
	short := compress(shares[0])
	padded := Share(append(short[:], make([]byte, 48)...))
	expect(t, new(blst.P1Affine).Deserialize(padded[:]) != nil, "blst alone reads a padded compressed point")
	expect(t, !g.VerifyShare(0, message, padded), "it is refused")
}

func TestKeysThatSumToZeroSignForNobodyElse(t *testing.T) {
	colluder := testKey(1)
	expect(t, VerifyPossession(negate(colluder).Public(), owner, negate(colluder).Prove(owner)) == nil, "both have proofs")
	g, shares := signAll(t, testKey(0), colluder, negate(colluder))
	expect(t, g.Verify(message, Bitmap{0b111}, compress(shares[0])) == nil, "the known limit: they can be added for free")
	for claim := range byte(8) {
		expect(t, g.Verify(message, Bitmap{claim}, Signature{0xc0}) != nil, "the identity is refused for %03b", claim)
	}

	delete(shares, 0)
	sig, signers, bad := g.Aggregate(message, shares)
	expect(t, len(bad) == 0 && g.Verify(message, signers, sig) == nil, "good shares that sum to zero still give a signature")
}

func TestWrongSharesThatCancelAreNoEvidence(t *testing.T) {
	keys := testKeys(32)
	g, shares := signAll(t, keys...)
	shares[3] = shift(shares[3], blst.P1Generator())
	shares[20] = shift(shares[20], new(blst.P1).Sub(blst.P1Generator()))
	sig, signers, _ := g.Aggregate(message, shares)
	expect(t, signers.Count() == 32 && g.Verify(message, signers, sig) == nil, "the sum is valid")
	expect(t, !g.VerifyShare(3, message, shares[3]) && !g.VerifyShare(20, message, shares[20]), "neither is valid alone")

	// A third bad share starts the search, which parts the two.
	shares[9] = keys[9].Sign(nil)
	sig, signers, bad := g.Aggregate(message, shares)
	expect(t, slices.Equal(bad, []int{3, 9, 20}), "only the guilty are dropped, got %v", bad)
	expect(t, g.Verify(message, signers, sig) == nil, "the rest verify")
}

func TestBitmapCannotInflateTheCount(t *testing.T) {
	g, shares := signAll(t, testKeys(11)...)
	delete(shares, 10)
	sig, signers, _ := g.Aggregate(message, shares)
	expect(t, slices.Equal(signers, Bitmap{0xff, 0b011}) && g.Verify(message, signers, sig) == nil, "the honest bitmap passes")
	for name, forged := range map[string]Bitmap{
		"an absent signer": {0xff, 0b0111},
		"a padding bit":    {0xff, 0b1011},
		"a zero byte more": {0xff, 0b0011, 0},
		"a full byte more": {0xff, 0b0011, 0xff},
		"a byte less":      {0xff},
		"nothing":          nil,
	} {
		expect(t, g.Verify(message, forged, sig) != nil, "%s is refused", name)
	}
}

func TestSignatureCannotBeReplayed(t *testing.T) {
	keys := testKeys(3)
	g, shares := signAll(t, keys[0], keys[1])
	sig, signers, _ := g.Aggregate(message, shares)
	for _, other := range []string{"pool A, interval 7, round 13", "pool A, interval 8, round 12", "pool B, interval 7, round 12"} {
		expect(t, g.Verify([]byte(other), signers, sig) != nil, "the aggregate fails for %q", other)
		expect(t, !g.VerifyShare(0, []byte(other), shares[0]), "a share fails for %q", other)
	}
	amended, _ := signAll(t, keys[0], keys[2])
	expect(t, amended.Verify(message, signers, sig) != nil, "it fails under another roster")
}
