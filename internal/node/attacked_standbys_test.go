package node

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Each copy seems fed while it follows. The pool cannot go without the region, so the interval stays open.
func TestFilesThatStopAtBothCopiesMoveTheRoleThereAndBackOnly(t *testing.T) {
	longtest.Medium(t)
	fakeclock.Test(t, func(t *testing.T) {
		p := newPool(t, pool.Settings{StartMs: time.Now().Add(5 * time.Second).UnixMilli(), PeriodMs: 30_000, DeadlineMs: 30_000})
		party := p.party(agent4)
		party.Config.WaitForInputs = true
		check(party.SaveConfig())
		bus := party.Region.Buses[0]
		rows := fmt.Sprintf("interval,bus,mw\n1,%d,%g\n2,%[1]d,%[2]g\nend\n", bus.ID, bus.LoadMW)
		writeNow(filepath.Join(party.InputsDir(), "loads.csv"), []byte(rows))
		p.startAll()
		p.await(1)
		copies := []*Agents{p.agents[4], p.addStandby()}
		p.await(2)
		settings, runs := p.replicas[1].Pool().Current().Settings, map[uint64]bool{}
		for time.Until(settings.Opening(3)) > -20*time.Second {
			time.Sleep(100 * time.Millisecond)
			for _, as := range copies {
				if speaks(as)() {
					runs[as.nodes[0].state().Vault.Run] = true
				}
			}
		}
		if moves := len(runs) - 1; moves != 2 {
			t.Errorf("the role moved %d times in one interval", moves)
		}
	})
}

func TestEitherCopyGivesItsRegionsAdvice(t *testing.T) {
	longtest.Medium(t)
	fakeclock.Test(t, func(t *testing.T) {
		p := outlookPool(t, outlookIntervals)
		p.await(1)
		second := p.addStandby()
		p.await(3)
		p.completes(1, 3)
		p.stop(agent4)
		p.agents[4] = second
		p.await(4)
		p.completes(1, 4)
	})
}
