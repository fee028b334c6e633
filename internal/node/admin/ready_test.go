package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
)

func TestNoSwitchLeavesThePoolAtTheMercyOfOneParty(t *testing.T) {
	r := pooltest.New(7, 2).Pool.Current() // a dispatch may leave out two regions
	account := func(behind ...pool.Party) *replica.Snapshot {
		ready := replica.Program{Format: 2}
		for _, m := range r.Members() {
			if !slices.Contains(behind, m.Party) {
				ready.Parties = append(ready.Parties, m.Party)
			}
		}
		// A liar gains nothing by saying it twice.
		return &replica.Snapshot{Programs: []replica.Program{{Format: 1, Parties: behind}, ready, ready}}
	}
	thrice := func(behind ...pool.Party) []*replica.Snapshot {
		return slices.Repeat([]*replica.Snapshot{account(behind...)}, 3)
	}
	own, six, seven, third := pool.Agent(1), pool.Agent(6), pool.Agent(7), pool.Replica(3)
	for name, c := range map[string]struct {
		accounts []*replica.Snapshot
		despite  []pool.Party
		want     string
	}{
		"all are ready":               {thrice(), nil, "<nil>"},
		"one region is behind":        {thrice(seven), nil, "<nil>"},
		"two would leave no slack":    {thrice(six, seven), nil, "agent-6 agent-7"},
		"a replica is behind":         {thrice(third), nil, "replica-3"},
		"and is overruled":            {thrice(third), []pool.Party{third}, "<nil>"},
		"one's own agent never is":    {thrice(own), []pool.Party{own}, "restart it"},
		"a liar vouches for everyone": {[]*replica.Snapshot{account(), account(third), account(third)}, nil, "replica-3"},
		"a liar vouches for nobody":   {[]*replica.Snapshot{{}, account(), account()}, nil, "<nil>"},
	} {
		if got := fmt.Sprint(CheckSwitch(r, c.accounts, 2, own, c.despite)); !strings.Contains(got, c.want) {
			t.Errorf("%s: %s", name, got)
		}
	}
}
