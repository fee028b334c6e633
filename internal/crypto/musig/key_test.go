package musig

import (
	"crypto/ed25519"
	"testing"

	ed "filippo.io/edwards25519"
)

func TestRogueKeyCannotSignForTheGroup(t *testing.T) {
	victim, x := testKey(0).Public(), randomScalar()
	rogue := PublicKey(minus(base(x), point(victim[:])).Bytes())

	naive := plus(point(victim[:]), point(rogue[:])).Bytes()
	expect(t, ed25519.Verify(naive, message, signAlone(x, naive, message)), "with keys simply added, the attacker signs for both")

	proof := Signature(signAlone(x, rogue[:], possessionMessage(owner)))
	expect(t, VerifyPossession(rogue, owner, proof) != nil, "the rogue key has no proof")

	// Even if it were admitted, the victim's key does not drop out.
	g := must(NewGroup([]PublicKey{victim, rogue}))
	key := g.Key()
	for _, guess := range []*ed.Scalar{x, mul(g.coefficients[1], x)} {
		expect(t, !ed25519.Verify(key[:], message, signAlone(guess, key[:], message)), "the coefficients stop the forgery")
	}
}

// If a coefficient covered only its own key, attackers with many keys could search
// for a set that cancels the victim's (Wagner's algorithm).
func TestCoefficientDependsOnEveryKey(t *testing.T) {
	victim := testKey(0).Public()
	one := must(NewGroup([]PublicKey{victim, testKey(1).Public()}))
	other := must(NewGroup([]PublicKey{victim, testKey(2).Public()}))
	expect(t, one.coefficients[0].Equal(other.coefficients[0]) == 0, "the victim's coefficient moves")
}

func TestKeysThatSumToZeroMustStillSign(t *testing.T) {
	x := base(randomScalar())
	_, err := NewGroup([]PublicKey{PublicKey(x.Bytes()), PublicKey(minus(identity, x).Bytes())})
	expect(t, err == nil, "the group's key is not the identity, got %v", err)
}

func TestCopiedKeyIsRefused(t *testing.T) {
	victim := testKey(0)
	proof := victim.Prove(owner)
	expect(t, VerifyPossession(victim.Public(), owner, proof) == nil, "the owner is admitted")
	for _, thief := range []string{"pool A, agent 2", "pool B, agent 1", ""} {
		expect(t, VerifyPossession(victim.Public(), []byte(thief), proof) != nil, "%q is refused", thief)
	}
	_, err := NewGroup([]PublicKey{victim.Public(), victim.Public()})
	expect(t, err != nil, "a group refuses the same key twice")
	_, err = NewGroup(nil)
	expect(t, err != nil, "a group refuses no keys")
}

func TestProofAndSignatureAreNotInterchangeable(t *testing.T) {
	k, proven := testKey(0), possessionMessage(owner)
	alone := must(NewGroup([]PublicKey{k.Public()}))
	key, proof := alone.Key(), k.Prove(owner)
	expect(t, !ed25519.Verify(key[:], proven, proof[:]), "a proof is no signature, even for a group of one")

	nonce := nonceOf(point(proof[:32]), identity)
	expect(t, !alone.VerifyShare(0, nonce, nonce, proven, Share(proof[32:])), "a proof is no share")

	public := k.Public()
	unlabelled := Signature(signAlone(k.scalar, public[:], owner))
	expect(t, VerifyPossession(public, owner, unlabelled) != nil, "a signature on the bare name is no proof")
}

func TestKeysThatStockEd25519AcceptsAreRefused(t *testing.T) {
	x := randomScalar()
	for name, weak := range map[string]struct {
		key    []byte
		secret *ed.Scalar
	}{
		"the identity":          {identity.Bytes(), ed.NewScalar()},
		"y not reduced":         {unhex("eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"), ed.NewScalar()},
		"minus zero":            {unhex("0100000000000000000000000000000000000000000000000000000000000080"), ed.NewScalar()},
		"order eight":           {orderEight.Bytes(), ed.NewScalar()},
		"a part of order eight": {plus(base(x), orderEight).Bytes(), x},
	} {
		// At least one try in eight passes.
		var proof []byte
		for try := 0; !ed25519.Verify(weak.key, possessionMessage(owner), proof); try++ {
			expect(t, try < 1000, "crypto/ed25519 accepts %s", name)
			proof = signAlone(weak.secret, weak.key, possessionMessage(owner))
		}
		key := PublicKey(weak.key)
		expect(t, CheckPoint(key) != nil && VerifyPossession(key, owner, Signature(proof)) != nil, "%s is refused", name)
		if weak.secret != x {
			_, err := NewGroup([]PublicKey{testKey(0).Public(), key})
			expect(t, err != nil, "a group refuses %s", name)
		}
	}
	honest := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	expect(t, CheckPoint([32]byte(honest)) == nil, "an ordinary key is admitted")
}

// NewGroup trusts its caller about members, but never yields a key on which
// verifiers could disagree. A coefficient clears the bad part one time in eight.
func TestGroupKeyIsOfPrimeOrderWhateverWasAdmitted(t *testing.T) {
	for i := range 8 {
		key := testKey(i).Public()
		g, err := NewGroup([]PublicKey{PublicKey(plus(point(key[:]), orderEight).Bytes())})
		expect(t, err != nil || CheckPoint(g.Key()) == nil, "key %d gives an error or a sound group key", i)
	}
}
