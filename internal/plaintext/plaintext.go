// Package plaintext turns the files that people save into text, in one way for every reader.
package plaintext

import (
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode returns a file as UTF-8. One that has no byte order mark, and is not UTF-8, is read as Windows-1252.
func Decode(data []byte) []byte {
	unmarked := encoding.Nop
	if !utf8.Valid(data) {
		unmarked = charmap.Windows1252
	}
	text, _, _ := transform.Bytes(unicode.BOMOverride(unmarked.NewDecoder()), data) // bad bytes are replaced, and are no error
	return text
}
