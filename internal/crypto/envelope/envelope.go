// Package envelope encrypts a text for a few readers who are known only by their Ed25519 keys.
//
// The text is encrypted under a key of its own, with AES-256-GCM. That key is wrapped for each reader with X25519
// and HKDF, on the Montgomery form of the reader's key. Nothing here is random, so whoever has the text's key
// can work out every byte again. An envelope does not say who wrote it, and a wrapped key is not authenticated.
package envelope

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"slices"

	"filippo.io/edwards25519"
)

// A Key must be secret, and must encrypt only one text.
type Key = [32]byte

var onlyNonce [12]byte

// Encrypt returns the cipher text.
func Encrypt(key Key, text []byte) []byte { return gcm(key).Seal(nil, onlyNonce[:], text, nil) }

// Decrypt undoes Encrypt.
func Decrypt(key Key, cipherText []byte) ([]byte, error) {
	return gcm(key).Open(nil, onlyNonce[:], cipherText, nil)
}

func gcm(key Key) cipher.AEAD {
	block, _ := aes.NewCipher(derive(key[:], nil, "text")) // these fail only for a wrong length
	aead, _ := cipher.NewGCM(block)
	return aead
}

func derive(secret, salt []byte, use string) []byte {
	key, _ := hkdf.Key(sha256.New, secret, salt, "tieline/v1/envelope/"+use, len(Key{})) // it fails only for a wrong length
	return key
}

func x25519(scalar []byte) *ecdh.PrivateKey {
	private, _ := ecdh.X25519().NewPrivateKey(scalar) // likewise
	return private
}

func sender(key Key) *ecdh.PrivateKey { return x25519(derive(key[:], nil, "sender")) }

// Sender is the X25519 public key that each reader needs, besides its wrapped key.
func Sender(key Key) [32]byte { return [32]byte(sender(key).PublicKey().Bytes()) }

// Wrap encrypts a key for one reader.
func Wrap(key Key, reader ed25519.PublicKey) (Key, error) {
	point, err := new(edwards25519.Point).SetBytes(reader)
	if err != nil {
		return Key{}, err
	}
	from := Sender(key)
	return mask(key, sender(key), point.BytesMontgomery(), slices.Concat(from[:], reader))
}

// Unwrap undoes Wrap. It returns some other key if that was not for this reader.
func Unwrap(wrapped Key, from [32]byte, reader ed25519.PrivateKey) (Key, error) {
	scalar := sha512.Sum512(reader.Seed()) // as Ed25519 derives it
	return mask(wrapped, x25519(scalar[:32]), from[:], slices.Concat(from[:], reader[ed25519.SeedSize:]))
}

func mask(key Key, own *ecdh.PrivateKey, other, salt []byte) (Key, error) {
	public, _ := ecdh.X25519().NewPublicKey(other) // it fails only for a wrong length
	shared, err := own.ECDH(public)
	if err != nil {
		return Key{}, err
	}
	subtle.XORBytes(key[:], key[:], derive(shared, salt, "wrap"))
	return key, nil
}
