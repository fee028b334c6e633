package pool

import (
	"testing"

	"tieline.dev/tieline/internal/crypto/bls"
)

func TestVotersAreCountedByTheirHalves(t *testing.T) {
	v := Voters{All: []Voter{
		{Party: Agent(1), Halves: 2}, {Party: Agent(2), Halves: 1}, {Party: Agent(3), Halves: 1}, {Party: Agent(4), Halves: 2},
	}, Needed: 5}
	for _, c := range []struct {
		numbers         [4]uint64
		quorum, inEvery uint64
	}{
		{[4]uint64{0, 0, 0, 0}, 0, 0},
		{[4]uint64{0, 7, 0, 0}, 0, 0},
		{[4]uint64{0, 7, 8, 0}, 0, 7},
		{[4]uint64{9, 7, 8, 0}, 0, 9},
		{[4]uint64{9, 0, 3, 5}, 3, 9},
		{[4]uint64{9, 6, 7, 1}, 1, 9},
	} {
		number := func(p Party) uint64 { return c.numbers[p.ID-1] }
		if got := v.Reached(number); got != c.quorum {
			t.Errorf("%v: a quorum has reached %d", c.numbers, got)
		}
		if got := v.InEveryQuorum().Reached(number); got != c.inEvery {
			t.Errorf("%v: one of every quorum has reached %d", c.numbers, got)
		}
		if got := v.Enough(func(p Party) bool { return number(p) > 0 }); got != (c.quorum > 0) {
			t.Errorf("%v: enough is %t", c.numbers, got)
		}
	}
	if left := v.Without(func(p Party) bool { return p.ID < 3 }); left.Needed != 2 || len(left.All) != 2 || v.All[0].Party != Agent(1) {
		t.Error(left, v)
	}
}

func TestABitWithNoKeyBehindItCountsForNothing(t *testing.T) {
	r := &Roster{Agents: make([]*Member, 4)}
	if halves := r.HalvesIn(bls.Bitmap{0b1111_0101, 0xff}); halves != 4 {
		t.Error(halves)
	}
	if halves := r.HalvesOf(-1); halves != 0 {
		t.Errorf("a negative key counts for %d", halves)
	}
}
