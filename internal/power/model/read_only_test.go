package model

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/wire"
)

type codedBy func(*wire.Coder)

func (code codedBy) Code(c *wire.Coder) { code(c) }

// Several goroutines may encode one report at once.
func TestEncodingWritesToNeitherANoteNorItsSlopes(t *testing.T) {
	rough := &contingency.Note{LocalMW: []float64{1}}
	note, slopes := rough, []float64{math.Copysign(0, -1)}
	wire.Encode(codedBy(func(c *wire.Coder) {
		CodeNote(c, &note)
		codeSlopes(c, &slopes)
	}))
	if note != rough || !math.Signbit(slopes[0]) {
		t.Errorf("the note is replaced: %t; the slopes are %v", note != rough, slopes)
	}
}
