package lists

import (
	"bytes"

	"tieline.dev/tieline/internal/power/grid"
)

// Packed are some lists, each with its encoding.
type Packed struct {
	grid.Inputs
	Encoded [Count][]byte // nil for a list that is not stated
}

// Pack encodes each list that is stated.
func Pack(in grid.Inputs) Packed {
	p := Packed{Inputs: in}
	for i, l := range All {
		if l.Stated(&in) {
			p.Encoded[i] = l.Encode(&in)
		}
	}
	return p
}

// Add decodes one of the lists.
func (p *Packed) Add(list int, encoded []byte) error {
	p.Encoded[list] = encoded
	return All[list].Decode(&p.Inputs, encoded)
}

// Differing has the lists that are not the same in two sets of inputs: those of is, or else, if it has no entries,
// those of was.
func Differing(was, is Packed) (some grid.Inputs) {
	for i, l := range All {
		switch {
		case bytes.Equal(was.Encoded[i], is.Encoded[i]):
		case len(l.IDs(&is.Inputs)) > 0:
			l.Copy(&some, &is.Inputs)
		default:
			l.Copy(&some, &was.Inputs)
		}
	}
	return some
}
