package model

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/wire"
)

type steppedList []float64

func (l *steppedList) Code(c *wire.Coder) { codeStepped(c, (*[]float64)(l), 10) }

type decimal float64

func (x *decimal) Code(c *wire.Coder) { CodeDecimal(c, (*float64)(x)) }

func TestAListInStepsIsShortAndEveryOtherArrivesToo(t *testing.T) {
	for bytes, list := range map[int]steppedList{
		2: nil, 5: {0, 1, -3}, 7: {InSteps(0.001, 1.0/(1<<20)), 0, InSteps(-0.002, 1.0/(1<<20))},
		11: {0.1}, 12: {1 << 48, 0}, 13: {math.SmallestNonzeroFloat64, 0, 0}, 20: {1 << 30, 1.0 / (1 << 30)},
	} {
		var got steppedList
		if err := wire.Decode(wire.Encode(&list), &got); err != nil || !slices.Equal(got, list) || len(wire.Encode(&list)) != bytes {
			t.Errorf("%v arrives as %v in %d bytes, not %d: %v", list, got, len(wire.Encode(&list)), bytes, err)
		}
	}
}

func TestADecimalIsShortAndEveryOtherFigureArrivesToo(t *testing.T) {
	for x, bytes := range map[decimal]int{0: 1, -30.4: 2, 12.34: 3, 1e-6: 1, 1e-7: 9, math.Pi: 9, 1e300: 9} {
		var got decimal
		if err := wire.Decode(wire.Encode(&x), &got); err != nil || got != x || len(wire.Encode(&x)) != bytes {
			t.Errorf("%v arrives as %v in %d bytes, not %d: %v", x, got, len(wire.Encode(&x)), bytes, err)
		}
	}
}

// Otherwise one signed report could be shown as two.
func TestAShortFigureHasNoSecondEncoding(t *testing.T) {
	one := binary.BigEndian.AppendUint64(nil, math.Float64bits(1))
	for name, data := range map[string][]byte{
		"two halves": {2, 1, 4}, "a float": append([]byte{0, 1, 1}, one...), "too many digits": {50, 1, 2},
		"too many steps": binary.AppendVarint([]byte{1, 1}, 1<<60+1), "no figures": {2, 0},
	} {
		if wire.Decode(data, new(steppedList)) == nil {
			t.Errorf("a list decodes with %s", name)
		}
	}
	for name, data := range map[string][]byte{
		"ten tenths": binary.AppendVarint(nil, 10*8+1), "a float": append(binary.AppendVarint(nil, noDecimal), one...),
		"a count and a float": append(binary.AppendVarint(nil, 8+noDecimal), one...), "too many steps": binary.AppendVarint(nil, 1<<62+8),
	} {
		if wire.Decode(data, new(decimal)) == nil {
			t.Errorf("a decimal decodes with %s", name)
		}
	}
}

func TestRestsNeedAFlowEach(t *testing.T) {
	s := &Stated{Rests: []Meter{{7, 0}}}
	encoded := wire.Encode(s)
	if err := wire.Decode(encoded, new(Stated)); err != nil {
		t.Fatal(err)
	}
	if wire.Decode(append(encoded[:len(encoded)-2], 0), new(Stated)) == nil {
		t.Error("one decodes without")
	}
}
