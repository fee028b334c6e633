package evidence_test

import (
	"os"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// The last program of format 1 made this proof, and it convicted replica 1 there. The
// leader's false update has a priced pair of three parts, which format 2 did not decode.
func TestALiarOfFormat1CannotMakeItsBarLiftWithTheUpgrade(t *testing.T) {
	proof, err := os.ReadFile("testdata/format-1-proof-with-a-long-pair")
	if err != nil {
		t.Fatal(err)
	}
	p, liar := pooltest.New(4, 3).InFormat(1), pool.Replica(1)
	key := pool.Hash(p.Pool.Current().Member(liar).Keys.Message)
	if d, unreadable := evidence.Load(map[string][]byte{"proof/" + key.String(): proof}, p.Pool); !d.Bars(liar) {
		t.Errorf("the liar is no longer barred: %v", unreadable)
	}
}

func TestABarWithoutAProofIsKeptOnlyForAKeyOfFormat1(t *testing.T) {
	p, liar, out := pooltest.New(4, 3).InFormat(1), pool.Agent(2), new(machine.Output)
	p.Upgrade()
	p.Rotate(pool.Agent(3))
	d, _ := evidence.Load(nil, p.Pool)
	for _, party := range []pool.Party{liar, pool.Agent(3), pool.Agent(9)} {
		d.BarUnproved(p.Pool, party, out)
	}
	restarted, _ := evidence.Load(out.Store, p.Pool)
	if len(d.Barred()) != 1 || !d.Bars(liar) || len(restarted.Barred()) != 1 || !restarted.Bars(liar) {
		t.Errorf("it bars %v, and after a restart %v", d.Barred(), restarted.Barred())
	}
	var again machine.Output
	if d.BarUnproved(p.Pool, liar, &again); again.Store != nil {
		t.Error("a bar that it holds costs a write")
	}
	p.Rotate(liar)
	if d.Review(p.Pool.Current()); d.Bars(liar) {
		t.Error("a new key does not lift the bar")
	}
}

func TestAStoredOldProofBarsOnlyIfItsSignaturesAreGenuine(t *testing.T) {
	liar, p := pool.Replica(1), pooltest.New(4, 3).InFormat(2)
	genuine, forged, equivocation := wire.Encode(p.PastMiscomputation()), wire.Encode(p.PastMiscomputation()), p.Equivocation()
	forged[len(forged)-1]++
	equivocation.Headers[0].Round++
	key := pool.Hash(p.Pool.Current().Member(liar).Keys.Message)
	for i, data := range [][]byte{genuine, forged, wire.Encode(equivocation), []byte("unreadable")} {
		d, unreadable := evidence.Load(map[string][]byte{"proof/" + key.String(): data}, p.Pool)
		if bars := i == 0; d.Bars(liar) != bars || (len(unreadable) == 0) != bars || d.Bars(pool.Replica(2)) {
			t.Errorf("proof %d bars %v: %v", i, d.Barred(), unreadable)
		}
	}
}
