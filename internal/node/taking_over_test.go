package node

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// pairedPool has saved two intervals, and region 4's standby votes.
func pairedPool(t *testing.T) (p *editedPool, second *Agents) {
	p = newEditedPool(t)
	p.startAll()
	p.expectBid(0)
	second = p.addStandby()
	p.expectBid(0)
	p.until("the standby was seated", follows(second))
	return p, second
}

func follows(as *Agents) func() bool {
	return func() bool { s := as.nodes[0].state(); return s.Ready() && s.Follows }
}

// turnTo waits until a copy speaks, and then sends it the region's requests.
func (p *editedPool) turnTo(as *Agents) {
	p.until("the other copy spoke", speaks(as))
	p.agents[4] = as
}

// comeBack starts the first copy beside a standby that speaks.
func (p *editedPool) comeBack() (first *Agents) {
	second := p.agents[4]
	p.start(agent4)
	first, p.agents[4] = p.agents[4], second
	p.Cleanup(func() {
		first.stop()
		check(first.Wait())
	})
	p.until("the first copy followed", follows(first))
	return first
}

func TestATakeoverDoesNotBidAnEditThatTheAgentNeverRanOn(t *testing.T) {
	for name, wantMW := range map[string]float64{"by itself": 0, "by a handover": 5} {
		fakeclock.Run(t, name, func(t *testing.T) {
			p, second := pairedPool(t)
			p.stop(agent4)
			p.addLoad(5)
			p.turnTo(second)
			p.expectBid(0)
			first := p.comeBack()
			if wantMW == 0 {
				p.stop(agent4)
			} else {
				check(p.party(agent4).AskToSpeak())
			}
			p.turnTo(first)
			p.expectBid(wantMW)
			if wantMW == 0 { // nor does it lie in wait for the next start
				p.restartAfter()
				p.until("it spoke again", speaks(p.agents[4]))
				p.expectBid(0)
			}
		})
	}
}

// A slowLog holds up the loop of an agent that opens an interval, as a large region's step does.
type slowLog struct {
	io.Writer
	takes time.Duration
}

func (l slowLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("msg=opened")) {
		time.Sleep(l.takes)
	}
	return l.Writer.Write(line)
}

func TestASpeakersLongStepMovesNothing(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p, second := pairedPool(t)
		p.stop(agent4)
		log := slog.New(slog.NewTextHandler(slowLog{t.Output(), 4 * time.Second}, nil))
		p.agents[4] = must(StartAgents(context.Background(), []*folder.Party{p.party(agent4)}, nil, log))
		check(p.party(agent4).AskToSpeak())
		p.until("the first copy spoke", func() bool { return !p.party(agent4).IsAskedToSpeak() })
		run, began := p.agents[4].nodes[0].state().Vault.Run, time.Now()
		p.expectBid(0)
		if time.Since(began) < 4*time.Second {
			t.Fatal("no step was long")
		}
		time.Sleep(5 * time.Second)
		if !follows(second)() || p.agents[4].nodes[0].state().Vault.Run != run {
			t.Error("the role has moved")
		}
	})
}

func TestAFirstCopyThatIsLostIsMadeAgainFromItsStandby(t *testing.T) {
	longtest.Medium(t)
	fakeclock.Test(t, func(t *testing.T) {
		p, second := pairedPool(t)
		dir := p.party(agent4).Dir
		p.confirmOutage(7)
		p.stop(agent4)
		check(os.RemoveAll(dir))
		p.turnTo(second)
		p.expectBid(0)
		check(second.nodes[0].party.RemakeFirstCopy(second.Pool(), dir))
		first := p.comeBack()
		must(admin.Rotate(dir, admin.RotateOptions{KeepKeys: true}))
		p.stop(agent4)
		p.turnTo(first)
		p.expectBid(0)
		if read, err := p.operator(4).Inputs(t.Context(), 7); err != nil || len(read.InForce.Outages) == 0 {
			t.Errorf("it lacks an outage that was confirmed: %+v, %v", read, err)
		}
		if read, err := p.operator(4).Inputs(t.Context(), 3); err != nil || read.Opening == nil || read.BidLost {
			t.Errorf("it cannot show what the other copy bid: %+v, %v", read, err)
		}
	})
}

func TestARotationDoesNotDropAStandbyUnawares(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := newPool(t, onDemand())
		first := p.party(agent4)
		must(first.MakeStandby(must(first.LoadPool()), filepath.Join(t.TempDir(), "second")))
		if _, err := admin.Rotate(first.Dir, admin.RotateOptions{}); err == nil {
			t.Error("an enrolment from an old pool.json has no standby")
		}
		must(admin.Rotate(first.Dir, admin.RotateOptions{NoStandby: true}))
	})
}

func TestAFollowersFileCountsOnlyIfItCameAfterTheSpeakersLast(t *testing.T) {
	longtest.Medium(t)
	for name, wantMW := range map[string]float64{"before": 2, "after": 1} {
		fakeclock.Run(t, name, func(t *testing.T) {
			p := &editedPool{testPool: newPool(t, pool.Settings{StartMs: time.Now().Add(5 * time.Second).UnixMilli(), PeriodMs: 20_000, DeadlineMs: 20_000, MaxAbsent: 1})}
			p.startAll()
			p.await(1)
			second := p.addStandby()
			p.await(2)
			bus := p.party(agent4).Region.Buses[0]
			write := func(to *Agents, mw float64) {
				rows := fmt.Sprintf("interval,bus,mw\n9,%d,%g\nend\n", bus.ID, mw)
				writeNow(filepath.Join(to.nodes[0].party.InputsDir(), "loads.csv"), []byte(rows))
				time.Sleep(10 * time.Second)
			}
			if name == "before" {
				write(second, 1)
			}
			write(p.agents[4], 2)
			if name == "after" {
				write(second, 1)
			}
			p.stop(agent4)
			p.turnTo(second)
			if loads := must(p.operator(4).Inputs(t.Context(), 9)).InForce.Loads; len(loads) != 1 || loads[0].MW != wantMW {
				t.Error(loads)
			}
		})
	}
}

func TestAStandbyBidsAModelThatWasEnrolledWhileItFollowed(t *testing.T) {
	longtest.Medium(t)
	fakeclock.Test(t, func(t *testing.T) {
		p, second := pairedPool(t)
		party, path := p.party(agent4), filepath.Join(t.TempDir(), "new.json")
		wider := party.Region.Clone()
		wider.Gens = append(wider.Gens, grid.Gen{ID: 999, Bus: wider.Buses[0].ID})
		wider.Buses[0].LoadMW += 7
		check(folder.WriteRegion(path, wider))
		check(folder.SavePool(party.PoolPath(), p.replicas[1].Pool()))
		p.enrolFrom(p.replicas[1].Pool(), must(admin.Rotate(party.Dir, admin.RotateOptions{RegionFile: path, KeepKeys: true})), 4)
		p.expectBid(0)
		p.stop(agent4)
		p.turnTo(second)
		p.expectBid(7)
	})
}
