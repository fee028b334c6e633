package node

import (
	"fmt"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/node/spool"
	"tieline.dev/tieline/internal/node/upgrade"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestThePlansOfAnyFormatAreReadOfflineAndRaiseNoQuestion(t *testing.T) {
	t.Parallel()
	for format := 1; format < pool.OldestLiveFormat; format++ {
		fakeclock.Run(t, fmt.Sprint(format), func(t *testing.T) {
			p := unpackOldPool(t, fmt.Sprint("format-", format))
			said := strings.Join(must(upgrade.Dir(p.party(pool.Agent(1)).Dir, upgrade.Options{DryRun: true})), "\n")
			for _, words := range []string{"Question:", "Dropped:", "Read the agent's warnings", "until this is mended"} {
				if strings.Contains(said, words) {
					t.Errorf("the dry run says: %s", said)
				}
			}
			p.upgrade()
			party := p.party(pool.Agent(1))
			held := must(spool.ReadOffline(party, must(party.LoadPool())))
			for interval, planned := range map[uint64]bool{oldPlanned - 1: false, oldPlanned: true} {
				loadMW := 0.0
				for _, b := range must(party.Region.With(held.InForce(party.Region, interval))).Buses {
					loadMW += b.LoadMW + b.ShuntMW
				}
				if (loadMW == oldPlannedMW) != planned {
					t.Errorf("interval %d is to have %g MW of load", interval, loadMW)
				}
			}
		})
	}
}
