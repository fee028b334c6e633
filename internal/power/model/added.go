package model

import (
	"bytes"
	"encoding/binary"

	"tieline.dev/tieline/internal/wire"
)

// codeIfAny is codeUnlessZero for a list with the same limit as the next.
func codeIfAny(c *wire.Coder, list *[]float64, limit int) {
	codeUnlessZero(c, limit, func() bool { return len(*list) == 0 }, func() { wire.Each(c, list, limit, codeMostlyZero) })
}

// codeUnlessZero codes a rare field, just before a list with some limit. It codes nothing
// if the field is zero, and otherwise begins with a count that the list cannot have.
func codeUnlessZero(c *wire.Coder, limit int, isZero func() bool, code func()) {
	mark := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), uint64(limit+1))
	if isZero() && !bytes.HasPrefix(c.Peek(), mark) {
		return
	}
	c.Fixed(bytes.Clone(mark))
	code()
	if isZero() {
		c.Fail("an empty field is not left out")
	}
}
