package attendance

import (
	"cmp"
	"time"
)

// With a replica away, an agent that has started may bid only once a quorum of the agents have marked its claim on the
// vault. That wait is theirs, so its clock stands meanwhile. A liar can claim for no reason, so this holds for one claim
// in an interval, and only until the pool hurries. It then gains as long as the others take, and none of the reserve.

// Claiming says, for the next Tick, which run of an agent waits for this replica to settle its claim. That is 0 if none does.
func (r *Register) Claiming(index int, run uint64) {
	a := &r.agents[index]
	a.claim = cmp.Or(a.claim, run)
	a.claimWaits = run != 0 && run == a.claim
}

// spareClaim makes the debts of such an agent younger, and returns by how much.
func (r *Register) spareClaim(a *agent, elapsed time.Duration) time.Duration {
	if !a.claimWaits || r.hurried {
		return 0
	}
	for i := range a.debts {
		a.debts[i].since += elapsed
	}
	if a.seal != nil {
		a.seal.since += elapsed
	}
	return elapsed
}

// AwaitsClaim reports whether an agent's clock stands for its claim, so that it never comes to need help.
func (r *Register) AwaitsClaim(index int) bool { return r.agents[index].claimWaits }
