package musig

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	ed "filippo.io/edwards25519"
)

func TestSignatureIsStockEd25519(t *testing.T) {
	for _, n := range []int{1, 2, 40, 401} {
		s := begin(n).signAll()
		sig, key := must(s.Combine(s.sum, message, s.shares)), s.Key()
		expect(t, ed25519.Verify(key[:], message, sig[:]), "crypto/ed25519 accepts %d signers", n)
		expect(t, len(s.blamed()) == 0, "nobody is blamed")
	}
}

func TestOpenSSLAcceptsOnlyTheSignedMessage(t *testing.T) {
	if version, _ := exec.Command("openssl", "version").Output(); !bytes.HasPrefix(version, []byte("OpenSSL 3")) {
		t.Skip("needs OpenSSL 3")
	}
	s := begin(40).signAll()
	sig, key, dir := must(s.Combine(s.sum, message, s.shares)), s.Key(), t.TempDir()
	der := must(x509.MarshalPKIXPublicKey(ed25519.PublicKey(key[:])))
	for name, content := range map[string][]byte{"key": der, "sig": sig[:], "signed": message, "other": message[1:]} {
		expect(t, os.WriteFile(filepath.Join(dir, name), content, 0o600) == nil, "%s is written", name)
	}
	for _, in := range []string{"signed", "other"} {
		cmd := exec.Command("openssl", "pkeyutl", "-verify", "-pubin", "-keyform", "DER", "-inkey", "key", "-rawin", "-in", in, "-sigfile", "sig")
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		expect(t, (err == nil) == (in == "signed"), "the right verdict on %q, got %s", in, out)
	}
}

// The vector was computed with plain integers in another language. If this test
// fails, old seals no longer verify.
func TestBytesMatchAnotherImplementation(t *testing.T) {
	var want struct {
		Seeds, Keys                          []string
		GroupKey, Random, Message, Signature string
	}
	expect(t, json.Unmarshal(must(os.ReadFile("testdata/vector.json")), &want) == nil, "the vector parses")
	var s signing
	for i, seed := range want.Seeds {
		k := NewSecretKey([32]byte(unhex(seed)))
		expect(t, fmt.Sprintf("%x", k.Public()) == want.Keys[i], "the same key %d", i)
		nonce := must(NewNonce(bytes.NewReader(unhex(want.Random)), k))
		s.secrets, s.keys = append(s.secrets, k), append(s.keys, k.Public())
		s.unspent, s.nonces = append(s.unspent, nonce), append(s.nonces, nonce.Public())
	}
	g, sum, msg := must(NewGroup(s.keys)), must(SumNonces(s.nonces)), []byte(want.Message)
	expect(t, fmt.Sprintf("%x", g.Key()) == want.GroupKey, "the same group key")
	for i, k := range s.secrets {
		s.shares = append(s.shares, must(g.Sign(k, s.unspent[i], sum, msg)))
	}
	expect(t, fmt.Sprintf("%x", must(g.Combine(sum, msg, s.shares))) == want.Signature, "the same signature")
}

func TestSignatureCannotBeReplayed(t *testing.T) {
	s := begin(3).signAll()
	sig := must(s.Combine(s.sum, message, s.shares))
	for _, other := range []string{"pool A, interval 8", "pool B, interval 7"} {
		_, err := s.Combine(s.sum, []byte(other), s.shares)
		expect(t, err != nil && !s.VerifyShare(0, s.nonces[0], s.sum, []byte(other), s.shares[0]), "shares fail for %q", other)
	}
	k := s.keys
	for _, roster := range [][]PublicKey{k[:2], {k[1], k[0], k[2]}, {k[0], k[1], k[2], testKey(3).Public()}} {
		key := must(NewGroup(roster)).Key()
		expect(t, !ed25519.Verify(key[:], message, sig[:]), "it fails under another roster")
	}
}

func TestEveryMemberMustSign(t *testing.T) {
	s := begin(3).signAll()
	for _, shares := range [][]Share{nil, s.shares[:2], {s.shares[0], s.shares[1], {}}, append(slices.Clone(s.shares), Share{})} {
		_, err := s.Combine(s.sum, message, shares)
		expect(t, err != nil, "one share from each member, or no signature")
	}
	for _, i := range []int{-1, 1, 3} {
		expect(t, !s.VerifyShare(i, s.nonces[0], s.sum, message, s.shares[0]), "member 0's share is not member %d's", i)
	}
}

func TestSpoilerAloneIsBlamed(t *testing.T) {
	const spoiler = 2
	halves := func(n PublicNonce) noncePair { pair, _ := decodeNonce(n); return pair }
	for name, spoil := range map[string]func(s *signing){
		"wrong share":  func(s *signing) { s.signAll().shares[spoiler][0] ^= 1 },
		"copied share": func(s *signing) { s.signAll().shares[spoiler] = s.shares[0] },
		"share plus l": func(s *signing) { s.signAll().shares[spoiler] = plusOrder(s.shares[spoiler]) },
		"copied nonce": func(s *signing) { s.nonces[spoiler] = s.nonces[0]; s.signAll() },
		"nonce that cancels the others": func(s *signing) {
			others := halves(must(SumNonces(s.nonces[:spoiler])))
			s.nonces[spoiler] = nonceOf(minus(identity, others.first), minus(identity, others.second))
			s.signAll()
		},
		"nonce with a part of small order": func(s *signing) {
			own := halves(s.nonces[spoiler])
			s.nonces[spoiler] = nonceOf(plus(own.first, orderEight), own.second)
			s.signAll()
		},
	} {
		s := begin(3)
		spoil(s)
		_, err := s.Combine(s.sum, message, s.shares)
		expect(t, err != nil && slices.Equal(s.blamed(), []int{spoiler}), "%s: blamed %v, error %v", name, s.blamed(), err)
	}
}

// Whether parts of small order cancel depends on the binding. In each of the 64
// cases, Combine and VerifyShare must agree, or a spoiler could hide.
func TestSmallOrderNonceCannotHide(t *testing.T) {
	for parts := range 64 {
		s := begin(2)
		pair, _ := decodeNonce(s.nonces[1])
		for range parts / 8 {
			pair.first.Add(pair.first, orderEight)
		}
		for range parts % 8 {
			pair.second.Add(pair.second, orderEight)
		}
		s.nonces[1] = nonceOf(pair.first, pair.second)
		s.signAll()
		var want []int
		if _, err := s.Combine(s.sum, message, s.shares); err != nil {
			want = []int{1}
		}
		expect(t, slices.Equal(s.blamed(), want), "case %d blames %v, got %v", parts, want, s.blamed())
	}
}

// plusOrder returns a second encoding of the same scalar.
func plusOrder(s Share) Share {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	slices.Reverse(s[:])
	order.Add(order, new(big.Int).SetBytes(s[:])).FillBytes(s[:])
	slices.Reverse(s[:])
	return s
}

func TestAShareThatAFaultHasSpoiledIsNotGivenOut(t *testing.T) {
	s := begin(3)
	k := s.secrets[0]
	k.scalar = ed.NewScalar().Add(k.scalar, k.scalar)
	share, err := s.Sign(k, s.unspent[0], must(SumNonces(s.nonces)), message)
	expect(t, err != nil && share == Share{}, "no share")
}
