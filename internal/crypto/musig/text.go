package musig

import (
	"encoding/hex"
	"errors"
)

// MarshalText writes a public nonce in hexadecimal, as a header's JSON has it.
func (n PublicNonce) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, n[:]), nil }

// UnmarshalText reads that form. It does not check the points: see [CheckNonce].
func (n *PublicNonce) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(n)) {
		return errors.New("musig: a public nonce has 128 hexadecimal digits")
	}
	_, err := hex.Decode(n[:], text)
	return err
}
