package model

import (
	"reflect"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/wire"
)

type notePlace struct{ note *contingency.Note }

func (p *notePlace) Code(c *wire.Coder) { CodeNote(c, &p.note) }

func TestARoughNoteTakesTwoBytesForAFlowAndAnyOtherKeepsItsDigits(t *testing.T) {
	exact := &contingency.Note{LocalMW: slices.Repeat([]float64{-100.3, 0.7}, 50), BackMW: slices.Repeat([]float64{1e-7}, 100)}
	rough := RoughNote(exact)
	if off := DistanceMW(rough.LocalMW[:1], exact.LocalMW[:1]); !dense.Within(0.008, off) {
		t.Errorf("a flow is off by %v MW", off)
	}
	if bytes := wire.Measure(&notePlace{rough}).Bytes; bytes > 220 {
		t.Errorf("100 flows take %d bytes", bytes)
	}
	for _, note := range []*contingency.Note{nil, {}, exact, rough, {LocalMW: []float64{1e15}}} {
		var got notePlace
		if err := wire.Decode(wire.Encode(&notePlace{note}), &got); err != nil || !reflect.DeepEqual(got.note, note) {
			t.Errorf("%v was read as %v: %v", note, got.note, err)
		}
	}
}

func TestANoteHasOneEncoding(t *testing.T) {
	const inFull, inSteps = 1, 3
	bare, flowing := wire.Encode(new(contingency.Note)), wire.Encode(&contingency.Note{LocalMW: []float64{1}})
	for name, encoded := range map[string][]byte{
		"rough flows in full": slices.Concat([]byte{inFull}, flowing),
		"flows in both forms": slices.Concat([]byte{inSteps, 0, 0, 0, 0}, flowing),
		"steps of no note":    slices.Concat([]byte{inSteps - inFull, 0, 0, 0, 0}, bare),
		"too many steps":      slices.Concat([]byte{inSteps, 1, 0x82, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x40, 0, 0, 0}, bare),
	} {
		if wire.Decode(encoded, new(notePlace)) == nil {
			t.Errorf("%s are read", name)
		}
	}
}
