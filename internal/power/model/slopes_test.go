package model

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/wire"
)

type slopesPlace []float64

func (p *slopesPlace) Code(c *wire.Coder) { codeSlopes(c, (*[]float64)(p)) }

func TestShortSlopesKeepSixDigitsInHalfTheBytes(t *testing.T) {
	exact := slopesPlace{math.Pi, -1e-9 / 3, 0, math.Nextafter(2, 0)}
	short := slices.Clone(exact)
	Shorten(short)
	if !slices.EqualFunc(short, exact, func(a, b float64) bool { return math.Abs(a-b) <= 5e-7*math.Abs(b) }) {
		t.Errorf("%v became %v", exact, short)
	}
	for row, bytes := range map[*slopesPlace]int{&exact: 34, &short: 18} {
		var got slopesPlace
		if encoded := wire.Encode(row); wire.Decode(encoded, &got) != nil || !slices.Equal(got, *row) || len(encoded) != bytes {
			t.Errorf("%v took %d bytes, and was read as %v", *row, len(encoded), got)
		}
	}
}

func TestSlopesHaveOneEncoding(t *testing.T) {
	for name, encoded := range map[string][]byte{
		"a short row in full": {0, 1, 0x3f, 0xf0, 0, 0, 0, 0, 0, 0},
		"negative zero":       {1, 1, 0x80, 0, 0, 0},
		"infinity":            {1, 1, 0x7f, 0xf0, 0, 0},
		"NaN":                 {1, 1, 0x7f, 0xf8, 0, 0},
	} {
		if wire.Decode(encoded, new(slopesPlace)) == nil {
			t.Errorf("%s is read", name)
		}
	}
}
