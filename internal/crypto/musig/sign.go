package musig

import (
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"fmt"
	"slices"

	ed "filippo.io/edwards25519"
)

// Share is one member's part of a signature: a scalar.
type Share [32]byte

// A session holds what follows from the group, the summed nonces and the message.
// Each signer derives it for itself and takes none of it on trust.
type session struct {
	binding    *ed.Scalar // b
	commitment []byte     // R
	challenge  *ed.Scalar // c
}

// newSession takes any two points as the sum, even the identity. A member can
// force the sum to any value by sending its nonce last; if honest members then
// refused to sign, there would be no bad share to show who did it.
func (g *Group) newSession(sum PublicNonce, msg []byte) (session, error) {
	pair, ok := decodeNonce(sum)
	if !ok {
		return session{}, errors.New("musig: the sum of nonces is not two canonical edwards25519 points")
	}
	// The binding moves each signer's effective nonce whenever the message or the
	// sum moves. That is what defeats forgery from many open sessions (ROS).
	binding := reduce(hash(bindingLabel, g.key[:], sum[:], msg))
	point := new(ed.Point).VarTimeDoubleScalarBaseMult(binding, pair.second, ed.NewScalar())
	commitment := point.Add(point, pair.first).Bytes()
	digest := sha512.Sum512(slices.Concat(commitment, g.key[:], msg))
	return session{binding, commitment, reduce(digest[:])}, nil
}

// keyWeight is c a_i, the factor of member i's key in its share.
func (g *Group) keyWeight(s session, i int) *ed.Scalar {
	return ed.NewScalar().Multiply(s.challenge, g.coefficients[i])
}

// Sign returns k's share for msg, given the sum of all members' nonces. A false
// sum can spoil the signature, but cannot forge one or expose the key.
//
// Sign spends and erases nonce before it returns, even with an error.
func (g *Group) Sign(k *SecretKey, nonce *SecretNonce, sum PublicNonce, msg []byte) (Share, error) {
	if nonce == nil || nonce.take == nil {
		return Share{}, errors.New("musig: there is no nonce; draw one with NewNonce")
	}
	secret := nonce.take()
	if secret == nil {
		return Share{}, errors.New("musig: the nonce is spent; draw a new one")
	}
	defer clear(secret[:])
	if nonce.owner != k.public {
		return Share{}, errors.New("musig: the nonce was drawn for another key")
	}
	i, ok := g.index[k.public]
	if !ok {
		return Share{}, errors.New("musig: the key is not in the group")
	}
	s, err := g.newSession(sum, msg)
	if err != nil {
		return Share{}, err
	}
	share := ed.NewScalar().MultiplyAdd(s.binding, &secret[1], &secret[0])
	encoded := Share(share.MultiplyAdd(g.keyWeight(s, i), k.scalar, share).Bytes())
	// As BIP-327 advises: a share that a fault of the machine has spoiled could tell of the key.
	if !g.VerifyShare(i, nonce.public, sum, msg, encoded) {
		return Share{}, errors.New("musig: this machine has miscomputed its share")
	}
	return encoded, nil
}

// Combine adds one share from each member, and returns the signature only if
// crypto/ed25519 accepts it. If not, [Group.VerifyShare] finds who spoiled it.
func (g *Group) Combine(sum PublicNonce, msg []byte, shares []Share) (Signature, error) {
	if len(shares) != len(g.points) {
		return Signature{}, fmt.Errorf("musig: got %d shares, but all %d members must sign", len(shares), len(g.points))
	}
	s, err := g.newSession(sum, msg)
	if err != nil {
		return Signature{}, err
	}
	var total, scalar ed.Scalar
	for i := range shares {
		if _, err := scalar.SetCanonicalBytes(shares[i][:]); err != nil {
			return Signature{}, fmt.Errorf("musig: share %d is not a canonical scalar", i)
		}
		total.Add(&total, &scalar)
	}
	sig := Signature(slices.Concat(s.commitment, total.Bytes()))
	if !ed25519.Verify(g.key[:], msg, sig[:]) {
		return Signature{}, errors.New("musig: the shares do not add up to a signature; verify each to find the bad one")
	}
	return sig, nil
}

// VerifyShare reports whether s is the right share from member i, who sent nonce.
// The answer names a culprit only to the party that summed the nonces itself, and
// had them and the shares over authenticated links.
//
// The equation, s B = R_i1 + b R_i2 + c a_i X_i, is checked exactly: it is not
// multiplied by the cofactor, and b is not negated modulo l. So the members'
// equations add up to the one that Combine checks, parts of small order included,
// and if that fails then one of these does.
func (g *Group) VerifyShare(i int, nonce, sum PublicNonce, msg []byte, s Share) bool {
	pair, ok := decodeNonce(nonce)
	if !ok || i < 0 || i >= len(g.points) {
		return false
	}
	scalar, err := ed.NewScalar().SetCanonicalBytes(s[:])
	if err != nil {
		return false
	}
	session, err := g.newSession(sum, msg)
	if err != nil {
		return false
	}
	want := new(ed.Point).VarTimeMultiScalarMult(
		[]*ed.Scalar{session.binding, g.keyWeight(session, i)},
		[]*ed.Point{pair.second, g.points[i]})
	return want.Add(want, pair.first).Equal(new(ed.Point).ScalarBaseMult(scalar)) == 1
}
