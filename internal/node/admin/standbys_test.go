package admin

import (
	"crypto/rand"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
)

func TestStandbysThatNeverStartCannotStopThePool(t *testing.T) {
	p := pooltest.New(4, 2) // it can spare two halves
	for count, fits := range map[int]bool{2: true, 3: false} {
		err := new(Checks).checkSlips(p.Pool, p.StandbysDraft(true, []int{1, 2, 3}[:count]...), time.Now())
		if (err == nil) != fits {
			t.Errorf("%d at once: %v", count, err)
		}
	}
	p.SetStandbys(true, 1, 2)
	next, err := p.Pool.Preview(p.StandbysDraft(true, 3))
	if err != nil {
		t.Fatal(err)
	}
	well, neither := &replica.Snapshot{}, &replica.Snapshot{FollowersAway: []int{1, 2}}
	thrice := func(s replica.Snapshot) []*replica.Snapshot { return slices.Repeat([]*replica.Snapshot{&s}, 3) }
	for name, c := range map[string]struct {
		accounts []*replica.Snapshot
		fits     bool
	}{
		"the first two run":       {thrice(*well), true},
		"one of them does":        {thrice(replica.Snapshot{FollowersAway: []int{1}}), true},
		"neither does":            {thrice(*neither), false},
		"a whole region is away":  {thrice(replica.Snapshot{Disconnected: []int{4}}), false},
		"a liar vouches for both": {[]*replica.Snapshot{well, neither, neither}, false},
		"a liar disowns both":     {[]*replica.Snapshot{neither, well, well}, true},
	} {
		if err := CheckStandbys(p.Pool.Current(), next, c.accounts); (err == nil) != c.fits {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAProposalSaysWhoGainsOrLosesAStandby(t *testing.T) {
	p := pooltest.New(4, 2)
	for _, have := range []bool{true, false} {
		before := p.Pool.Current()
		p.SetStandbys(have, 1)
		if changes := rosterChanges(before, p.Pool.Current()); len(changes) == 0 || !strings.Contains(changes[0], " standby, ") {
			t.Errorf("%v: %q", have, changes)
		}
	}
}

func TestOfflineEveryStandbyIsTakenToBeAway(t *testing.T) {
	p := pooltest.New(4, 2)
	for region, fits := range []bool{true, true, false} {
		next, err := p.Pool.Preview(p.StandbysDraft(true, region+1))
		if err != nil {
			t.Fatal(err)
		}
		if err := CheckStandbysOffline(p.Pool.Current(), next); (err == nil) != fits {
			t.Errorf("standby %d: %v", region+1, err)
		}
		p.SetStandbys(true, region+1)
	}
}

func TestStandbysThatLackTheirNewKeysCannotStopThePool(t *testing.T) {
	p := pooltest.New(4, 2, pooltest.WithStandby)
	now := p.Pool.Current()
	a := &pool.Amendment{Version: now.Version + 1, Parent: now.Hash, Reason: "new keys"}
	for i, fits := range []bool{true, true, false} {
		secret, err := pool.NewSecret(rand.Reader)
		if err != nil {
			t.Fatal(err)
		}
		a.Enrol = append(a.Enrol, pool.Enrol(p.Pool.Founding.Name, *now.Agents[i], secret))
		if err := new(Checks).checkSlips(p.Pool, a, time.Now()); (err == nil) != fits {
			t.Errorf("%d at once: %v", i+1, err)
		}
	}
}

func TestStandbysThatAreAwayHoldUpOnlyWhatAddsToThem(t *testing.T) {
	p := pooltest.New(4, 2)
	first := p.Pool.Current()
	p.SetStandbys(true, 1, 2, 3)
	now, away := p.Pool.Current(), slices.Repeat([]*replica.Snapshot{{FollowersAway: []int{1, 2, 3}}}, 3)
	giveUp, err := p.Pool.Preview(p.StandbysDraft(false, 3))
	if err != nil {
		t.Fatal(err)
	}
	if err := CheckStandbys(first, giveUp, away); err != nil {
		t.Error("a new standby counts twice, or one that goes still counts:", err)
	}
	if err := CheckStandbys(now, giveUp, away); err != nil {
		t.Error(err)
	}
}
