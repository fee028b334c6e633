// Package plaintext turns the files that people save into text, in one way for every reader.
package plaintext

import (
	"bytes"
	"fmt"
	"os"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode returns a file as UTF-8 with no byte order mark. It must be in UTF-8, or have the mark of UTF-16.
// The name is only for the error.
func Decode(name string, data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(transform.Chain(unicode.BOMOverride(transform.Nop), encoding.UTF8Validator), data)
	if err != nil {
		line := 1 + bytes.Count(text, []byte("\n"))
		return nil, fmt.Errorf("%s:%d: this line has a byte that is not UTF-8: save the file as text in UTF-8", name, line)
	}
	return text, nil
}

// ReadFile is os.ReadFile and then Decode.
func ReadFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Decode(path, data)
}
