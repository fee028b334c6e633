package vote

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
)

var digest, another = pool.Hash{1}, pool.Hash{2}

// tallyOfFour returns a tally that needs three shares, and a way to give it some.
func tallyOfFour() (tally *Tally, roster *pool.Roster, add func(on pool.Hash, indices ...int)) {
	p := pooltest.New(4, 2)
	tally = NewTally(p.Pool.Current(), digest)
	return tally, p.Pool.Current(), func(on pool.Hash, indices ...int) {
		for _, i := range indices {
			tally.Add(i, p.Secret(pool.Agent(i+1)).Round.Sign(on[:]))
		}
	}
}

func TestOneAgentCountsOnce(t *testing.T) {
	tally, roster, add := tallyOfFour()
	add(digest, 0, 1, 1, 1)
	if aggregate, _ := tally.Aggregate(map[int]bool{}); aggregate != nil || tally.Wants(1) || !tally.Wants(2) {
		t.Fatal("two agents made a quorum")
	}
	add(digest, 2)
	aggregate, _ := tally.Aggregate(map[int]bool{})
	if add(another, 3); aggregate == nil || aggregate.Verify(roster, digest) != nil || tally.Wants(3) {
		t.Error("three did not")
	}
}

func TestABadShareIsSilenceAndGetsNoSecondTry(t *testing.T) {
	tally, roster, add := tallyOfFour()
	suspects := map[int]bool{}
	add(digest, 0, 2)
	add(another, 1)
	if aggregate, bad := tally.Aggregate(suspects); aggregate != nil || !slices.Equal(bad, []int{1}) || !suspects[1] {
		t.Fatalf("got %v, with bad shares from %v", aggregate, bad)
	}
	add(another, 1)
	if _, bad := tally.Aggregate(suspects); bad != nil || tally.Wants(1) {
		t.Error("the spoiler can keep the tally busy")
	}
	add(digest, 3)
	if aggregate, _ := tally.Aggregate(suspects); aggregate == nil || aggregate.Verify(roster, digest) != nil {
		t.Error("the other three made no aggregate")
	}
}

func TestASuspectsShareIsUsedOnlyIfNeeded(t *testing.T) {
	tally, _, add := tallyOfFour()
	add(digest, 0, 2, 3)
	add(another, 1)
	if aggregate, bad := tally.Aggregate(map[int]bool{1: true}); aggregate == nil || bad != nil {
		t.Error("a known spoiler still costs a search")
	}
	tally, _, add = tallyOfFour()
	add(digest, 0, 1, 2)
	if aggregate, _ := tally.Aggregate(map[int]bool{1: true}); aggregate == nil {
		t.Error("one bad share in the past has cost the agent its vote")
	}
}

func TestAShareOfAKeyThatTheRosterLacksIsNotKept(t *testing.T) {
	tally, roster, _ := tallyOfFour()
	tally.Add(-1, bls.Share{})
	tally.Add(roster.RoundKeys(), bls.Share{})
	if kept := tally.Received().Shares; len(kept) > 0 {
		t.Errorf("it keeps %d", len(kept))
	}
}
