package docs_test

import (
	"bytes"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
)

// Keys 0 to 2 are the regions' whole keys, and the halves follow in pairs. A quorum is five halves.
func TestEveryReaderCountsHalves(t *testing.T) {
	for _, c := range []struct {
		keys      []int
		objection string
	}{
		{[]int{3, 4, 5, 6, 8}, ""},
		{[]int{0, 5, 6, 7}, ""},
		{[]int{3, 5, 6, 8}, "agents"},
		{[]int{0, 1, 3, 4, 5, 6}, "agents"}, // two regions, with every key that they have
	} {
		p := pooltest.New(3, 2, pooltest.WithStandby)
		o := p.Save()
		o.Confirmed = p.SignedBy(o.ConfirmationDigest(), c.keys...)
		readByBoth(t, p, o, c.objection)
		if out, err := askTheChecker(t, p, o); (err == nil) != (c.objection == "") || err != nil && !bytes.Contains(out, []byte("not a quorum")) {
			t.Errorf("of the keys %v the checker says: %s", c.keys, out)
		}
	}
}
