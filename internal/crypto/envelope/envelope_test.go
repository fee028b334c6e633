package envelope

import (
	"bytes"
	"crypto/ed25519"
	"testing"
)

func TestOnlyItsReaderOpensAnEnvelope(t *testing.T) {
	key, text := Key{1}, []byte("the load at every bus")
	public, reader, _ := ed25519.GenerateKey(nil)
	_, stranger, _ := ed25519.GenerateKey(nil)
	cipherText := Encrypt(key, text)
	wrapped, err := Wrap(key, public)
	if err != nil || wrapped == key || bytes.Contains(cipherText, text[:4]) {
		t.Fatal("the envelope hides nothing, or:", err)
	}
	for i, private := range []ed25519.PrivateKey{reader, stranger} {
		got, _ := Unwrap(wrapped, Sender(key), private)
		if opened, _ := Decrypt(got, cipherText); bytes.Equal(opened, text) != (i == 0) {
			t.Errorf("party %d reads %q", i, opened)
		}
	}
	if _, err := Unwrap(wrapped, [32]byte{}, reader); err == nil {
		t.Error("a sender of low order is taken")
	}
}
