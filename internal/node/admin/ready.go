package admin

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
)

// CheckSwitch sees that a switch would leave the pool able to outlast any one party. A liar can
// say that it is ready and then fall silent, so no replica may be left behind, and one region
// fewer than a dispatch can leave out. A liar can also say that it is not ready, which is what despite is for.
func CheckSwitch(r *pool.Roster, accounts []*replica.Snapshot, format int, own pool.Party,
	despite []pool.Party) error {
	var replicas, agents []pool.Party
	for _, party := range unready(r, accounts, format) {
		switch {
		case party == own:
			return fmt.Errorf("%s is not running a program that knows format version %d: restart it with this one "+
				"first", own, format)
		case slices.Contains(despite, party):
		case party.IsReplica():
			replicas = append(replicas, party)
		default:
			agents = append(agents, party)
		}
	}
	if spare := max(r.MaxAbsent()-1, 0); len(replicas) > 0 || len(agents) > spare {
		return fmt.Errorf("not known to be ready for format version %d: %s. The pool can spare no replica, and %s: "+
			"have them upgraded first",
			format, ListParties(append(replicas, agents...)), Plural(spare, "region", "regions"))
	}
	return nil
}

// unready lists the members of which no majority of the replicas says that they know a format.
// So one lying replica can neither vouch for a party, nor disown one that the others vouch for.
func unready(r *pool.Roster, accounts []*replica.Snapshot, format int) (parties []pool.Party) {
	vouchers := map[pool.Party]int{}
	for _, account := range accounts {
		ready := map[pool.Party]bool{}
		for _, program := range account.Programs {
			for _, party := range program.Parties {
				ready[party] = program.Format >= format
			}
		}
		for party, is := range ready {
			if is {
				vouchers[party]++
			}
		}
	}
	for _, m := range r.Members() {
		if vouchers[m.Party] < r.Majority() {
			parties = append(parties, m.Party)
		}
	}
	return parties
}
