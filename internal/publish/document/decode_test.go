package document

import (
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
