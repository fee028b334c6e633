package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/rights"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// addStandby starts a second copy of region 4's agent, has the pool adopt it, and seats it. p.agents[4] is still the first.
func (p *testPool) addStandby() (second *Agents) {
	first, known, dir := p.agents[4], p.replicas[1].Pool(), filepath.Join(p.TempDir(), "second")
	e := must(p.party(agent4).MakeStandby(known, dir))
	p.startAs(p.open(dir))
	second, p.agents[4] = p.agents[4], first
	for _, as := range []*Agents{first, second} {
		p.Cleanup(func() {
			as.stop()
			check(as.Wait())
		})
	}
	p.enrol(*e.Member, p.party(agent4).Keys[0])
	p.until("the first copy had the amendment", func() bool { return first.Pool().Current().HasStandby(4) })
	return second
}

func speaks(as *Agents) func() bool {
	return func() bool { s := as.nodes[0].state(); return s.Ready() && !s.Follows }
}

func TestAStandbyTakesOverByItselfAndHandsBack(t *testing.T) {
	longtest.Medium(t)
	fakeclock.Test(t, func(t *testing.T) {
		p := runningPool(t)
		second := p.addStandby()
		p.save(2)
		p.until("the standby was seated", func() bool { s := second.nodes[0].state(); return s.Seated && s.Ready() && s.Follows })
		p.save(3)
		p.confirmOutage(7)
		p.stop(agent4)
		p.agents[4] = second
		check(p.operator(4).Ready(t.Context()))
		if err := p.operator(4).PutInputs(t.Context(), 6, p.outage()); !errors.Is(err, inputs.ErrHeld) {
			t.Fatalf("a follower answers a request with %v", err)
		}
		if d := p.dispatch(4); d.InForce == nil || !d.CaughtUp || d.Role != "follower" {
			t.Fatalf("the follower serves no set points: %+v", d)
		}
		p.until("the standby spoke", speaks(second))
		if read, err := p.operator(4).Inputs(t.Context(), 7); err != nil || len(read.InForce.Outages) == 0 {
			t.Fatalf("it lacks an outage that was confirmed: %+v, %v", read, err)
		}
		if read, err := p.operator(4).Inputs(t.Context(), 6); err != nil || len(read.InForce.Outages) == 0 {
			t.Fatalf("it lacks the outage that it held: %+v, %v", read, err)
		}
		if o := p.save(4); len(o.Head.Absent) > 0 {
			t.Fatal("it is left out")
		}

		p.start(agent4)
		first := p.agents[4]
		time.Sleep(10 * time.Second)
		if s := first.nodes[0].state(); !s.Follows || !s.Ready() {
			t.Fatal("the first copy does not come back as a follower")
		}
		if err := p.operator(4).PutInputs(t.Context(), 5, p.workload.Inputs(4, 5)); !errors.Is(err, inputs.ErrHeld) {
			t.Errorf("a follower answers a request with %v", err)
		}
		check(p.party(agent4).AskToSpeak())
		p.until("the first copy spoke", func() bool { return !p.party(agent4).IsAskedToSpeak() && second.nodes[0].state().Follows })
		p.stop(pool.Agent(3)) // so that the quorum needs both copies
		if o := p.save(5); len(o.Head.Absent) != 1 {
			t.Error(o.Head.Absent)
		}
	})
}

func TestAStandbyTakesNoInputForAnIntervalThatTheOldSpeakerMayBid(t *testing.T) {
	longtest.Medium(t)
	fakeclock.Test(t, func(t *testing.T) {
		p := newPool(t, pool.Settings{StartMs: time.Now().Add(5 * time.Second).UnixMilli(), PeriodMs: 60_000, DeadlineMs: 60_000, MaxAbsent: 1})
		p.startAll()
		p.await(1)
		second, settings := p.addStandby(), p.replicas[1].Pool().Current().Settings
		time.Sleep(time.Until(settings.Opening(3)) - 4*time.Second)
		p.stop(agent4)
		p.agents[4] = second
		p.until("the standby spoke", speaks(second))
		if time.Until(settings.Opening(3)) < time.Second {
			t.Fatal("it has not taken over before the opening")
		}
		if err := p.operator(4).PutInputs(t.Context(), 3, p.outage()); err == nil {
			t.Error("it confirms an input for an interval whose intent it has found")
		}
		p.confirmOutage(4)
		if o := p.await(3); len(o.Head.Absent) > 0 {
			t.Error("it is left out")
		}
	})
}

func TestAFollowerGoesByTheSpeakersTokensAndSettings(t *testing.T) {
	longtest.Medium(t)
	fakeclock.Test(t, func(t *testing.T) {
		p := newPool(t, pool.Settings{StartMs: time.Now().Add(5 * time.Second).UnixMilli(), PeriodMs: 60_000, DeadlineMs: 60_000, MaxAbsent: 1})
		party := p.party(agent4)
		party.Config.ReadTokens = "readers"
		check(party.SaveConfig())
		check(os.WriteFile(party.Path("readers"), []byte(leakedToken), 0o600))
		p.startAll()
		p.await(1)
		second := p.addStandby()
		p.await(2)
		right := func() rights.Right { return second.nodes[0].tokens.accepted.Holder(leakedToken).Right }
		if right() != rights.Read {
			t.Fatal("the follower never had the token")
		}
		check(os.WriteFile(party.Path("readers"), nil, 0o600))
		check(p.agents[4].Reload())
		time.Sleep(10 * time.Second)
		if right() != rights.None || !second.nodes[0].state().Follows {
			t.Fatal("a withdrawn token still reads at the follower")
		}

		p.stop(agent4)
		party.Config.WaitForInputs = true
		check(party.SaveConfig())
		p.start(agent4)
		time.Sleep(15 * time.Second)
		first := p.agents[4]
		defer func() { p.agents[4] = first }()
		p.agents[4] = second
		if err := p.operator(4).PutInputs(t.Context(), 3, grid.Inputs{}); !errors.Is(err, inputs.ErrHeld) {
			t.Fatal(err)
		}
		if store := second.nodes[0].inputs; !store.Fed(3) || store.Fed(4) {
			t.Error("the follower does not know that the region now waits for its inputs")
		}
	})
}

func TestAStandbyIsRotatedBackedUpAndGivenUp(t *testing.T) {
	longtest.Medium(t)
	fakeclock.Test(t, func(t *testing.T) {
		p := runningPool(t)
		second := p.addStandby()
		first, standby := p.party(agent4), second.nodes[0].party
		votes := func() bool { s := second.nodes[0].state(); return s.Seated && s.Ready() }
		p.save(2)
		p.until("the standby was seated", votes)
		if away := p.replicas[1].Snapshot().FollowersAway; away != nil {
			t.Fatal("the replica has no link to the followers of", away)
		}
		if _, err := admin.Rotate(standby.Dir, admin.RotateOptions{}); err == nil {
			t.Fatal("the standby makes keys that the first copy lacks")
		}

		edited := &editedPool{testPool: p, self: agent4}
		updatePool := func() { check(folder.SavePool(first.PoolPath(), p.replicas[1].Pool())) }
		updatePool()
		rotated := must(admin.Rotate(first.Dir, admin.RotateOptions{}))
		check(os.WriteFile(standby.Path(folder.KeysFile), must(os.ReadFile(first.Path(folder.KeysFile))), 0o600))
		edited.enrolFrom(p.replicas[1].Pool(), rotated, 0)
		time.Sleep(10 * time.Second)
		p.until("the standby had the new keys", func() bool { return second.Pool().Current().Version == 3 && votes() })
		check(first.AskToSpeak()) // either may have claimed first under those
		p.until("the first copy spoke", func() bool { return !first.IsAskedToSpeak() })
		p.save(3)
		p.stop(pool.Agent(3)) // so that the quorum needs both copies
		p.save(4)
		p.start(pool.Agent(3))

		time.Sleep(10 * time.Second)
		backup := filepath.Join(t.TempDir(), "backup")
		must(Backup(standby, backup))
		if _, err := Restore(first, backup); err == nil || !strings.Contains(err.Error(), "is a backup of") {
			t.Fatal("the first copy takes the standby's votes:", err)
		}

		second.Stop()
		check(second.Wait())
		p.until("the replica missed it", func() bool { return len(p.replicas[1].Snapshot().FollowersAway) == 1 })
		updatePool()
		edited.enrolFrom(p.replicas[1].Pool(), must(admin.Rotate(first.Dir, admin.RotateOptions{KeepKeys: true, NoStandby: true})), 0)
		p.save(5)
		p.stop(pool.Agent(3)) // so that it needs the first copy's whole vote
		if o := p.save(6); len(o.Head.Absent) != 1 {
			t.Error(o.Head.Absent)
		}
	})
}
