package past_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/past/coding"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// The archive has what e9d505af encoded while it ran its own tests, under formats 3 and 4.
// Each file is named for its kind and its length, and a part for its leaf too.
func TestEveryShapeOfFormats3And4IsRead(t *testing.T) {
	const doubleReport = 6
	shapes := archive(t, "format-4-shapes.zip")
	for kind, read := range map[string]func(name string, data []byte) error{
		"part": func(name string, data []byte) error {
			part := past.NewPart(data)
			err := wire.Decode(data, part)
			leaf := part.Leaf()
			if !strings.HasSuffix(name, hex.EncodeToString(leaf[:])) || !bytes.Equal(wire.Encode(part), data) {
				return errors.New("it has another leaf or encoding")
			}
			return err
		},
		"standin": func(_ string, data []byte) error {
			_, err := past.StandIn(data).Read()
			return err
		},
		"enrolled": func(_ string, data []byte) error {
			return wire.Decode(data, pool.Fields(func(c *wire.Coder) { coding.ReadEnrolled(c, new(interior.Enrolled)) }))
		},
		"report": func(_ string, data []byte) error {
			return wire.Decode(slices.Concat([]byte{doubleReport}, data, data), new(past.Proof))
		},
		"proof": func(_ string, data []byte) error { return wire.Decode(data, new(past.Proof)) },
	} {
		names := must(fs.Glob(shapes, kind+"-*"))
		if len(names) < 50 {
			t.Errorf("the archive has %d of the kind %q", len(names), kind)
		}
		for _, name := range names {
			if err := read(name, must(fs.ReadFile(shapes, name))); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}
