package evidence_test

import (
	"os"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// The last program of format 1 made this proof, and it convicted replica 1 there. The
// leader's false update has a priced pair of three parts, which this program does not decode.
func TestALiarOfFormat1CannotMakeItsBarLiftWithTheUpgrade(t *testing.T) {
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

func TestOnlyAProofThatFormat1MayHaveTakenBarsThoughItFails(t *testing.T) {
	liar, old, fresh := pool.Replica(1), pooltest.New(4, 3).InFormat1(), pooltest.New(4, 3)
	outOfBounds := old.Miscomputation()
	outOfBounds.Objects = signed.Objects{}
	forged := old.Equivocation()
	forged.Headers[0].Round++
	for name, c := range map[string]struct {
		p    *pooltest.Pool
		data []byte
		bars bool
	}{
		"a false round of format 1":         {old, wire.Encode(outOfBounds), true},
		"two headers, which have no bounds": {old, wire.Encode(forged), false},
		"an unreadable one of format 2":     {fresh, []byte("unreadable"), false},
	} {
		key := pool.Hash(c.p.Pool.Current().Member(liar).Keys.Message)
		d, unreadable := evidence.Load(map[string][]byte{"proof/" + key.String(): c.data}, c.p.Pool)
		if len(unreadable) != 1 || d.Bars(liar) != c.bars || len(d.Proved()) > 0 || d.Bars(pool.Replica(2)) {
			t.Errorf("%s bars %v: %v", name, d.Barred(), unreadable)
		}
	}
}

func TestABarWithoutAProofIsKeptOnlyForAKeyOfFormat1(t *testing.T) {
	p, liar, out := pooltest.New(4, 3).InFormat1(), pool.Agent(2), new(machine.Output)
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
