package committing

import (
	"fmt"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signer"
)

func rosterOf(firstRegion, lastRegion int) *pool.Roster {
	r := new(pool.Roster)
	for region := firstRegion; region <= lastRegion; region++ {
		r.Agents = append(r.Agents, &pool.Member{Party: pool.Agent(region)})
	}
	return r
}

// A pool of four has a lying agent and a lying replica. One region joins, and another may leave at once.
// The file cases has larger amendments.
func TestARealSignerConsentsToJustThoseAmendmentsThatKeepOneOutcome(t *testing.T) {
	for leavers := range 2 {
		next := rosterOf(1+leavers, 5)
		setting := fmt.Sprintf("liars=1/1 outcomes=RS amended=1/%d/%d rosters=12", leavers, next.Quorum())
		result, err := Check(strings.Fields(setting), []string{"one_outcome"})
		if err != nil {
			t.Fatal(err)
		}
		forks := result.Runs["one_outcome"] != nil
		if err := signer.CheckOverlap(rosterOf(1, 4), next); forks != (err != nil) {
			t.Errorf("%s: the model forks (%t), and the signer says %v", setting, forks, err)
		}
	}
}
