package model

import (
	"bytes"
	"encoding/binary"

	"tieline.dev/tieline/internal/wire"
)

// codeIfAny codes a list that format 3 lacks, just before another list with the same limit. It codes nothing
// if the list is empty, and otherwise begins with a count that the other cannot have.
func codeIfAny(c *wire.Coder, list *[]float64, limit int) {
	mark := binary.AppendUvarint(nil, uint64(limit+1))
	if len(*list) == 0 && !bytes.HasPrefix(c.Peek(), mark) {
		return
	}
	c.Fixed(mark)
	wire.Each(c, list, limit, codeMostlyZero)
	if len(*list) == 0 {
		c.Fail("an empty list is not left out")
	}
}
