package musig

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	ed "filippo.io/edwards25519"
)

// peek returns the live secret of n without spending it, as a debugger could.
func peek(n *SecretNonce) *[2]ed.Scalar {
	secret := n.take()
	n.take = func() *[2]ed.Scalar { return secret }
	return secret
}

// This is the limit stated in the package comment, and why a nonce signs once.
func TestRestoredMemoryLeaksTheKey(t *testing.T) {
	s := begin(1)
	secret := peek(s.unspent[0])
	snapshot := *secret
	var shares, bindings, weights [3]*ed.Scalar
	for i := range shares {
		*secret = snapshot
		msg := fmt.Append(nil, i)
		session := must(s.newSession(s.nonces[0], msg))
		shares[i] = scalarOf(must(s.Sign(s.secrets[0], s.unspent[0], s.nonces[0], msg)))
		bindings[i], weights[i] = session.binding, s.keyWeight(session, 0)
	}
	// Three equations, three unknowns: eliminate both halves of the nonce.
	eliminate := func(v [3]*ed.Scalar) *ed.Scalar {
		return sub(mul(sub(v[1], v[0]), sub(bindings[2], bindings[0])), mul(sub(v[2], v[0]), sub(bindings[1], bindings[0])))
	}
	expect(t, div(eliminate(shares), eliminate(weights)).Equal(s.secrets[0].scalar) == 1, "three uses give the key")
}

func TestNonceSignsOnceHoweverItIsCopied(t *testing.T) {
	s := begin(1)
	var signed atomic.Int32
	var wg sync.WaitGroup
	for i := range 16 {
		copied := *s.unspent[0]
		wg.Go(func() {
			if _, err := s.Sign(s.secrets[0], &copied, s.nonces[0], fmt.Append(nil, i)); err == nil {
				signed.Add(1)
			}
		})
	}
	wg.Wait()
	expect(t, signed.Load() == 1, "one copy signs, got %d", signed.Load())
	for _, nonce := range []*SecretNonce{s.unspent[0], {}, nil} {
		_, err := s.Sign(s.secrets[0], nonce, s.nonces[0], message)
		expect(t, err != nil, "a spent, empty or missing nonce does not sign")
	}
}

func TestNonceIsErasedWhateverHappens(t *testing.T) {
	s, outsider := begin(2), testKey(2)
	for name, c := range map[string]struct {
		drawer, signer *SecretKey
		sum            PublicNonce
	}{
		"success":       {s.secrets[0], s.secrets[0], s.nonces[0]},
		"bad sum":       {s.secrets[0], s.secrets[0], PublicNonce{2}},
		"another's key": {s.secrets[0], s.secrets[1], s.nonces[0]},
		"not a member":  {outsider, outsider, s.nonces[0]},
	} {
		nonce := must(NewNonce(rand.Reader, c.drawer))
		var secret *[2]ed.Scalar
		take := nonce.take
		nonce.take = func() *[2]ed.Scalar { secret = take(); return secret }
		_, err := s.Sign(c.signer, nonce, c.sum, message)
		expect(t, (err == nil) == (name == "success"), "%s: the right outcome, got %v", name, err)
		expect(t, *secret == [2]ed.Scalar{} && take() == nil, "%s: erased and spent", name)
	}
}

func TestNonceCannotBeSerialised(t *testing.T) {
	nonce := must(NewNonce(rand.Reader, testKey(0)))
	//lint:ignore SA9005 That nothing is exported is what this test guards.
	encoded, _ := json.Marshal(nonce)
	expect(t, string(encoded) == "{}", "JSON holds nothing, got %s", encoded)
	expect(t, gob.NewEncoder(io.Discard).Encode(nonce) != nil, "gob refuses")
}

func TestRepeatingRandomnessDoesNotRepeatANonce(t *testing.T) {
	s := begin(1)
	k, key := s.secrets[0], s.Key()

	// Ed25519's way, a nonce from the key and the message: a co-signer changes its
	// own nonce, so the challenge changes while ours does not.
	fixed := reduce(hash("naive", k.scalar.Bytes(), message))
	var shares, challenges [2]*ed.Scalar
	for i := range shares {
		challenges[i] = challenge(plus(base(fixed), base(randomScalar())), key[:], message)
		shares[i] = add(fixed, mul(challenges[i], k.scalar))
	}
	found := div(sub(shares[0], shares[1]), sub(challenges[0], challenges[1]))
	expect(t, found.Equal(k.scalar) == 1, "a deterministic nonce gives the key")

	stuck := func() io.Reader { return bytes.NewReader(make([]byte, 32)) }
	seen := make(map[[32]byte]bool)
	for _, nonce := range []*SecretNonce{
		must(NewNonce(stuck(), k)), must(NewNonce(stuck(), k)), // the count differs
		must(NewNonce(stuck(), testKey(0))), must(NewNonce(stuck(), testKey(1))), // the key differs
		must(NewNonce(rand.Reader, testKey(0))), // a restart: only the randomness differs
	} {
		seen[[32]byte(nonce.public[:32])], seen[[32]byte(nonce.public[32:])] = true, true
	}
	expect(t, len(seen) == 10, "ten different points, got %d", len(seen))

	_, err := NewNonce(bytes.NewReader(make([]byte, 31)), k)
	expect(t, err != nil, "no nonce without enough randomness")
}

// An openSession is a victim who has published a nonce and will answer once. For
// either of two harmless messages, offer tells the nonce point R and the challenge
// c such that the answer s will satisfy s B = R + c X.
type openSession struct {
	offer  func(msg []byte) (*ed.Point, *ed.Scalar)
	answer func(msg []byte) *ed.Scalar
}

// forgeByROS mounts the attack of Benhamouda et al. (IACR ePrint 2020/945). It
// weighs 253 sessions so that choosing a message in each sets one bit of the
// combined challenge, which it steers to that of a message nobody signed.
func forgeByROS(key, evil []byte, open func() openSession) []byte {
	const bits = 253
	harmless := [2][]byte{[]byte("harmless"), []byte("also harmless")}
	var sessions [bits]openSession
	var weights [bits]*ed.Scalar
	r, offset, power := identity, ed.NewScalar(), scalarOf(Share{1})
	for i := range sessions {
		sessions[i] = open()
		nonce, first := sessions[i].offer(harmless[0])
		_, second := sessions[i].offer(harmless[1])
		weights[i] = div(power, sub(second, first))
		r, offset, power = plus(r, times(weights[i], nonce)), add(offset, mul(weights[i], first)), add(power, power)
	}
	choices, s := sub(challenge(r, key, evil), offset).Bytes(), ed.NewScalar()
	for i, session := range sessions {
		s = add(s, mul(weights[i], session.answer(harmless[choices[i/8]>>(i%8)&1])))
	}
	return sigOf(r, s)
}

func TestManyOpenSessionsGiveNoForgery(t *testing.T) {
	s, evil := begin(1), []byte("a skewed dispatch")
	victim, key := s.secrets[0], s.Key()

	oneNonce := func() openSession {
		k, x := randomScalar(), mul(s.coefficients[0], victim.scalar)
		return openSession{
			offer:  func(msg []byte) (*ed.Point, *ed.Scalar) { return base(k), challenge(base(k), key[:], msg) },
			answer: func(msg []byte) *ed.Scalar { return add(k, mul(challenge(base(k), key[:], msg), x)) },
		}
	}
	expect(t, ed25519.Verify(key[:], evil, forgeByROS(key[:], evil, oneNonce)), "with one nonce, the forgery works")

	twoNonces := func() openSession {
		nonce := must(NewNonce(rand.Reader, victim))
		return openSession{
			offer: func(msg []byte) (*ed.Point, *ed.Scalar) {
				session := must(s.newSession(nonce.Public(), msg))
				return point(session.commitment), session.challenge
			},
			answer: func(msg []byte) *ed.Scalar { return scalarOf(must(s.Sign(victim, nonce, nonce.Public(), msg))) },
		}
	}
	expect(t, !ed25519.Verify(key[:], evil, forgeByROS(key[:], evil, twoNonces)), "with two, it fails")
}

// The attack above varies the message. It could as well vary a co-signer's nonce
// or the group, so the binding must move with those too.
func TestBindingCoversTheSumAndTheGroup(t *testing.T) {
	s, p, q := begin(2), base(randomScalar()), base(randomScalar())
	seen := make(map[Share]bool)
	for _, g := range []*Group{s.Group, must(NewGroup(s.keys[:1]))} {
		for _, sum := range []PublicNonce{nonceOf(p, p), nonceOf(p, q), nonceOf(q, p)} {
			seen[Share(must(g.newSession(sum, message)).binding.Bytes())] = true
		}
	}
	expect(t, len(seen) == 6, "six different bindings, got %d", len(seen))
}

func TestForgedShareGivesNoSignature(t *testing.T) {
	s := begin(2).signAll()
	session := must(s.newSession(s.sum, message))

	// Pick the victim's share first, then solve for a nonce that fits it.
	share, second := randomScalar(), base(randomScalar())
	first := minus(minus(base(share), times(session.binding, second)), times(s.keyWeight(session, 0), s.points[0]))
	s.nonces[0], s.shares[0] = nonceOf(first, second), Share(share.Bytes())
	expect(t, len(s.blamed()) == 0, "the known limit: the forged share passes, so shares are no evidence")

	_, err := s.Combine(s.sum, message, s.shares)
	expect(t, err != nil, "it does not combine under the old sum")
	s.sum = must(SumNonces(s.nonces))
	_, err = s.Combine(s.sum, message, s.shares)
	expect(t, err != nil && !s.VerifyShare(0, s.nonces[0], s.sum, message, s.shares[0]), "nor pass under a sum that holds its nonce")
}
