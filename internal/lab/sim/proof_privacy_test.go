package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
)

func wantSomeLinesKeptOutOfTheProof(t *testing.T, lie Fault) {
	s := withTowers(lie)
	w := newWorld(traced(s))
	judged(t, s, w.run(), allSaved)
	proofs := 0
	for _, n := range w.replicas {
		for _, in := range n.replica.Incidents() {
			if proofs++; len(in.Proof.Sheets) == s.Regions {
				t.Fatal("the proof has every region's lines")
			}
		}
	}
	if proofs == 0 {
		t.Error("the leader is not named")
	}
}

func TestAProofAboutANamedContingencysFactorsHasOnlyItsRegionsLines(t *testing.T) {
	t.Parallel()
	wantSomeLinesKeptOutOfTheProof(t, lyingAboutPairs(RaisedShares))
}

func TestAProofAboutACountOfOutagesHasNotEveryRegionsLines(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `the proof has every region's lines`) {
		return
	}
	wantSomeLinesKeptOutOfTheProof(t, Fault{At: Moment{Interval: 2}, Whom: Leader, What: Misnamers[0]})
}
