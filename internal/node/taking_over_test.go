package node

import (
	"bytes"
	"context"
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
