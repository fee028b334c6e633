package document

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/wire"
)

func TestNothingIsShownOfABinaryFormThatDoesNotVerify(t *testing.T) {
	p := pooltest.New(4, 3)
	genuine := wire.Encode(p.Open().Save())
	if v, data, err := Decode(p.Pool, genuine); err != nil || v.Dispatch == nil || len(data) == 0 {
		t.Fatal(err)
	}
	for at := range len(genuine) + 1 {
		forged := append([]byte{}, genuine...)
		if at == len(forged) {
			forged = append(forged, 0)
		}
		forged[at] ^= 1
		if v, data, err := Decode(p.Pool, forged); err == nil || v != nil || data != nil {
			t.Errorf("byte %d can be changed", at)
		}
	}
}

// Laying a dispatch out looks its products up in the pool's rules.
func TestADispatchIsNotLaidOutUntilItIsVerified(t *testing.T) {
	p := pooltest.New(4, 3)
	genuine := p.Open().Save()
	const requirement = `"requirements":[{"zone":0,"product":1,"required_mw":1,"mw":0,"held_mw":0,"short_mw":1,"shadow_price":0}],`
	text := strings.Replace(string(must(WriteOutcome(p.Pool, genuine))), `"certificate":`, requirement+`"certificate":`, 1)
	if _, err := ReadOutcome(p.Pool, []byte(text)); err == nil {
		t.Error("the document verifies")
	}
	var claimed Dispatch
	if err := claimed.unmarshal([]byte(text)); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Decode(p.Pool, wire.Encode(must(claimed.outcome()))); err == nil {
		t.Error("the binary form verifies")
	}
}
