package evidence_test

import (
	"os"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/pool"
)

// The last program of format 1 made this proof, and it convicted replica 1 there. The
// leader's false update has a priced pair of three parts, which this program does not decode.
func TestALiarOfFormat1CannotMakeItsBarLiftWithTheUpgrade(t *testing.T) {
	if openbug.Expect(t, `the liar is no longer barred`) {
		return
	}
	proof, err := os.ReadFile("testdata/format-1-proof-with-a-long-pair")
	if err != nil {
		t.Fatal(err)
	}
	p, liar := pooltest.New(4, 3).InFormat1(), pool.Replica(1)
	key := pool.Hash(p.Pool.Current().Member(liar).Keys.Message)
	if d, unreadable := evidence.Load(map[string][]byte{"proof/" + key.String(): proof}, p.Pool); !d.Bars(liar) {
		t.Errorf("the liar is no longer barred: %v", unreadable)
	}
}
