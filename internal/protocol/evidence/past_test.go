package evidence_test

import (
	"os"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/message"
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

func TestTheSwitchBarsAKeyWithoutItsProofUntilItIsReplaced(t *testing.T) {
	p, liar := pooltest.New(4, 3).InFormat(1), pool.Replica(1)
	p.File(p.Save().Last(), p.PastMiscomputation())
	p.Upgrade()
	d, _ := evidence.Load(nil, p.Pool)
	if !slices.Equal(d.Barred(), []pool.Party{liar}) || !d.Bars(liar) || len(d.Proved()) > 0 {
		t.Errorf("an empty replica bars %v, and claims proofs against %v", d.Barred(), d.Proved())
	}
	p.Rotate(liar)
	if d.Review(p.Pool.Current()); d.Bars(liar) {
		t.Error("a new key does not lift the bar")
	}
}

func TestAnOldProofIsPassedOnOnlyIfTheSwitchListsItsKey(t *testing.T) {
	listed := pooltest.New(4, 3).InFormat(2)
	last, proof := listed.Save().Last(), listed.PastMiscomputation()
	unlisted := listed.Fork()
	listed.File(last, proof)
	stored := map[string][]byte{"proof/" + pool.Hash(proof.Key(listed.Pool)).String(): wire.Encode(proof)}
	for want, p := range []*pooltest.Pool{unlisted, listed} {
		p.Upgrade()
		if d, _ := evidence.Load(stored, p.Pool); len(d.Incidents()) != 1 || len(d.LackedBy(new(message.ReplicaStatus))) != want {
			t.Errorf("it must keep the proof, and pass on %d", want)
		}
	}
}
