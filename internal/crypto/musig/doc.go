// Package musig makes the aggregate signature that seals a dispatch. Every member
// of a group signs, and the result is a plain Ed25519 signature under the group's
// key, which crypto/ed25519, OpenSSL or a browser can check.
//
// The scheme is MuSig2 (Nick, Ruffing and Seurin, IACR ePrint 2020/1261) with two
// nonces, laid out like BIP-327 but over edwards25519, without tweaks and without
// the shortcut that gives one key the coefficient 1.
//
// # Notation
//
// B is the base point of RFC 8032 and l its order. Points are encoded in 32 bytes
// as in that RFC, and scalars in 32 bytes, little-endian, below l. Labels are
// ASCII, and
//
//	H(label, parts...) = SHA-512(label || 0x00 || parts, joined with nothing between)
//
// Where a hash serves as a scalar, all its 64 bytes are read as a little-endian
// integer and reduced modulo l.
//
// # Key aggregation
//
// For distinct keys X_1 ... X_n of prime order, in the group's order:
//
//	L   = H("tieline/musig/list/v1", X_1, ..., X_n)      (64 bytes, not reduced)
//	a_i = H("tieline/musig/coefficient/v1", L, X_i)      (a scalar)
//	X   = a_1 X_1 + ... + a_n X_n
//
// The encoding of X is the group's Ed25519 public key. This is all that a verifier
// needs; testdata/vector.json is an example.
//
// # Signing
//
// Member i draws two secret scalars k_i1 and k_i2, and publishes the nonce
// k_i1 B || k_i2 B, if it likes before the message m or the group is known. Anyone
// sums the nonces, half by half, into R_1 || R_2. Then, with X_i = x_i B:
//
//	b   = H("tieline/musig/binding/v1", X, R_1, R_2, m)
//	R   = R_1 + b R_2
//	c   = SHA-512(R || X || m)                           (Ed25519's own challenge)
//	s_i = k_i1 + b k_i2 + c a_i x_i                      (member i's share)
//
// The signature is R || s_1 + ... + s_n. Messages are signed as given: the caller
// puts its own label, the pool and the interval in them.
//
// # What the caller must know
//
// A nonce that signs more than once gives away the key. This package lets each
// sign once and never lets it out of memory, but it cannot notice that the memory
// itself was rolled back: never resume a signer from a snapshot of a running machine.
//
// A share is no evidence. Whoever chooses the nonce can make one that passes
// [Group.VerifyShare] without the key.
package musig
