package node

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

var agent4 = pool.Agent(4)

// copyFolder copies all that region 4's agent writes, and returns what stops the agent and puts that copy back.
func (p *testPool) copyFolder() (goBack func()) {
	p.stop(agent4)
	copies := map[string]string{p.party(agent4).DataDir(): p.TempDir(), p.party(agent4).InputsDir(): p.TempDir()}
	for dir, old := range copies {
		check(os.CopyFS(old, os.DirFS(dir)))
	}
	p.start(agent4)
	p.expectNothingLost()
	return func() {
		p.stop(agent4)
		for dir, old := range copies {
			check(os.RemoveAll(dir))
			check(os.CopyFS(dir, os.DirFS(old)))
		}
	}
}

// outage takes one of region 4's lines out of service.
func (p *testPool) outage() grid.Inputs {
	return grid.Inputs{Outages: []grid.Outage{{Branch: p.party(agent4).Region.Lines[0].ID}}}
}

// expectUnconfirmedOutage sends region 4's agent an outage, which it must store and must not confirm.
func (p *testPool) expectUnconfirmedOutage(interval uint64) {
	p.Helper()
	err := p.operator(4).PutInputs(p.Context(), interval, p.outage())
	if !errors.Is(err, operator.ErrUnsure) || !strings.Contains(err.Error(), "not confirmed") {
		p.Fatalf("no replica has a note of the outage, and yet the answer is %v", err)
	}
	if p.dispatch(4).Inputs.Newest != interval {
		p.Fatal("the outage is not stored")
	}
}

// confirmOutage has region 4's agent accept an outage, and waits until each running replica has a note of it.
// The answer to the request waits for that too, but not for as long as a test may have to.
func (p *testPool) confirmOutage(interval uint64) {
	n := p.agents[4].nodes[0]
	check(p.operator(4).PutInputs(p.Context(), interval, p.outage()))
	for id, r := range p.replicas {
		p.until("a replica stored the note", func() bool { return r == nil || n.state().Noted[id] == n.inputs.Newest() })
	}
}

// expectSittingOut starts region 4's agent, which must find a loss before it opens an interval.
func (p *testPool) expectSittingOut() {
	p.Helper()
	p.start(agent4)
	p.until("the agent caught up", func() bool { return p.dispatch(4).CaughtUp })
	if d := p.dispatch(4); len(d.Inputs.Awaited) == 0 || d.Open != 0 {
		p.Fatalf("the line is bid in service, though its outage was confirmed: interval %d is open, and the inputs are %+v", d.Open, d.Inputs)
	}
}

// store gives region 4's agent a change, and waits for its note. It does not wait for the outcome of a contested interval.
func (p *testPool) store(interval int, change grid.Inputs) {
	n := p.agents[4].nodes[0]
	check(unlessContested(n.inputs.Put(uint64(interval), 0, change)))
	p.until("the pool had a note of the change", func() bool { return n.state().Confirmed == n.inputs.Newest() })
}

func unlessContested(err error) error {
	if errors.Is(err, operator.ErrUnsure) && strings.Contains(err.Error(), "stored and will be bid") {
		return nil
	}
	return err
}

// restate gives region 4's agent all its lists anew.
func (p *testPool) restate(interval int) { p.store(interval, p.restated(interval)) }

func (p *testPool) restated(interval int) grid.Inputs {
	restated := p.workload.Inputs(4, interval)
	restated.Curves, restated.Ramps, restated.Ratings, restated.Outages = []grid.OfferCurve{}, []grid.Ramp{}, []grid.Rating{}, []grid.Outage{}
	restated.Loads, restated.Offers = p.workload.Regions(interval)[3].Restated().Loads, append([]grid.Offer{}, restated.Offers...)
	return restated
}

// The copy is from after the last bid, and the desk of outages has no reason to speak again before the interval opens.
func TestAnOutageThatAnOldDiskLostBeforeAnyBidIsNotPassedOver(t *testing.T) {
	p := runningPool(t)
	p.save(1)
	goBack := p.copyFolder()
	p.confirmOutage(3)
	goBack()
	p.stopAll() // so the notes must come from the replicas' disks
	for id := 1; id <= 3; id++ {
		p.start(pool.Replica(id))
		p.start(pool.Agent(id))
	}
	p.expectSittingOut()

	p.restate(2)
	if !p.save(2).Head.Covers(4) {
		t.Error("the region is still out, though its inputs were sent again")
	}
	p.stop(agent4)
	p.start(agent4)
	p.expectNothingLost()
}

// The copy has a restatement that no round has used. No dispatch has been saved since, so none can show that the copy is old.
func TestARestatementThatComesBackWithAnOldDiskDoesNotMendALaterLoss(t *testing.T) {
	longtest.Only(t)
	p := runningPool(t)
	goBack := p.copyFolder()
	p.confirmOutage(3)
	goBack()
	p.expectSittingOut()
	p.restate(2)
	goBack = p.copyFolder() // which sees that a plain restart keeps the restatement
	p.confirmOutage(4)
	goBack()
	p.expectSittingOut()
}

// Interval 2 is saved with an outage, which came while no replica was in reach. The agent comes back with a copy that lacks the
// outage, and that has bid interval 2 as well, with the same loads. So the dispatch agrees with all that the copy says.
// Nothing here waits for a note.
func TestAnOldFolderIsFoundIfTheSavedBidHasTheSameDateAsItsOwn(t *testing.T) {
	p := runningPool(t)
	p.stopAll()
	alone := func(change func(*operator.Inputs)) { // with no replica, the agent opens nothing by itself
		p.start(agent4)
		inputs := p.agents[4].nodes[0].inputs
		inputs.MayHaveSealed(func() uint64 { return 0 })
		change(inputs)
		p.stop(agent4)
	}
	keepInputs := func() (putBack func()) {
		dir, kept := p.party(agent4).InputsDir(), t.TempDir()
		check(os.CopyFS(kept, os.DirFS(dir)))
		return func() {
			check(os.RemoveAll(dir))
			check(os.CopyFS(dir, os.DirFS(kept)))
		}
	}
	alone(func(in *operator.Inputs) { check(in.Put(2, 0, p.workload.Inputs(4, 2))) })
	beforeAnyBid := keepInputs()
	alone(func(in *operator.Inputs) {
		if data, dated := in.Open(2, true); data == nil || dated != 2 {
			t.Fatal("the copy has not bid")
		}
		check(in.KeepBid())
	})
	withTheOtherBid := keepInputs()
	beforeAnyBid()
	alone(func(in *operator.Inputs) { check(in.Put(2, 0, p.outage())) })

	p.startAll()
	p.giveAllButRegion4(2)
	if part := p.await(2).Parts[3]; part.Covered != 2 || part.Inputs != 2 {
		t.Fatal("the bid with the outage was not saved")
	}
	p.stop(agent4)
	withTheOtherBid()
	p.expectSittingOut()
	p.store(3, grid.Inputs{})
	if data, _ := p.agents[4].nodes[0].inputs.Open(3, true); data != nil {
		t.Error("interval 3 is bid with the line in service, though interval 2 was saved with its outage")
	}
}

// The agent has bid interval 2 with an outage, and its copy has the same loads without that. The first bid may yet be saved, so there must be no second.
func TestAnOldFolderDoesNotBidAnOpenIntervalAgain(t *testing.T) {
	p := runningPool(t)
	p.save(1)
	p.stopAll()
	p.start(agent4) // alone, it opens nothing
	p.agents[4].nodes[0].inputs.MayHaveSealed(func() uint64 { return 0 })
	check(p.agents[4].nodes[0].inputs.Put(2, 0, p.workload.Inputs(4, 2)))
	p.stop(agent4)
	old := t.TempDir()
	check(os.CopyFS(old, os.DirFS(p.party(agent4).InputsDir())))

	p.start(agent4) // no replica hears of the outage before the bid
	n := p.agents[4].nodes[0]
	n.inputs.MayHaveSealed(func() uint64 { return 0 })
	check(n.inputs.Put(2, 0, grid.Inputs{Outages: []grid.Outage{{Branch: n.party.Region.Lines[0].ID}}}))
	for id := 1; id <= 3; id++ {
		p.start(pool.Replica(id))
	}
	p.until("the agent bid", func() bool { return p.dispatch(4).Open == 2 })
	p.confirmOutage(2) // a repeat, which changes nothing
	p.stop(agent4)
	check(os.RemoveAll(p.party(agent4).InputsDir()))
	check(os.CopyFS(p.party(agent4).InputsDir(), os.DirFS(old)))
	p.expectSittingOut()
}

// Replica 1 is away as the old disk starts, and the other two have lost the note with their own disks. By the time that replica 1
// is back, the old disk has counted past that note, the agent has restarted, and the peers have passed on a later one.
func TestALossIsFoundThoughTheOldDiskHasCountedPastIt(t *testing.T) {
	longtest.Only(t)
	p := runningPool(t)
	goBack := p.copyFolder()
	old := map[int]string{2: t.TempDir(), 3: t.TempDir()}
	for id, dir := range old {
		p.stop(pool.Replica(id))
		check(os.CopyFS(dir, os.DirFS(p.party(pool.Replica(id)).DataDir())))
		p.start(pool.Replica(id))
	}
	p.confirmOutage(3)
	goBack()
	p.stop(pool.Replica(1))
	for id := range old {
		p.stop(pool.Replica(id))
	}
	for id, dir := range old {
		p.wipe(pool.Replica(id))
		check(os.CopyFS(p.party(pool.Replica(id)).DataDir(), os.DirFS(dir)))
		p.start(pool.Replica(id))
	}
	p.start(agent4)
	for interval := uint64(4); interval <= 6; interval++ {
		check(p.operator(4).PutInputs(t.Context(), interval, grid.Inputs{}))
	}
	p.stop(agent4)
	p.start(pool.Replica(1))
	time.Sleep(3 * limits.IdleHeartbeat) // the peers' notes are due by then; if they are later still, the loss must be found all the same
	p.start(agent4)
	p.until("the agent found its loss", func() bool { return len(p.dispatch(4).Inputs.Awaited) > 0 })
}

// The note is of the old roster, and the agent was down as the new one came into force.
func TestALossIsFoundThoughTheRosterHasChangedSince(t *testing.T) {
	longtest.Only(t)
	p := runningPool(t)
	p.save(1)
	goBack := p.copyFolder()
	p.confirmOutage(3)
	goBack()
	p.amendWithoutRegion4(func(s *pool.Settings) { s.DeadlineMs += 1000 })
	p.expectSittingOut()
}

func TestInputsThatComeWhileNoReplicaIsInReachAreNotedLater(t *testing.T) {
	longtest.Only(t)
	p := runningPool(t)
	p.save(1)
	goBack := p.copyFolder()
	for id := 1; id <= 3; id++ {
		p.stop(pool.Replica(id))
	}
	p.expectUnconfirmedOutage(3)
	p.stop(agent4)
	for id := 1; id <= 3; id++ {
		p.start(pool.Replica(id))
	}
	p.start(agent4)
	p.expectNothingLost()
	p.confirmOutage(3) // a repeat, which changes nothing
	goBack()
	p.expectSittingOut()
}

// The disk could go back before the agent has reached a replica, and would leave no trace of the outage.
// The note at one replica would not do either, since the other two are enough for the agent to bid.
func TestAnOutageIsNotConfirmedWithoutAMajorityInReach(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, stopped := range map[string]int{"no replica": 3, "one replica": 2} {
		t.Run(name, func(t *testing.T) {
			p := runningPool(t)
			for id := 1; id <= stopped; id++ {
				p.stop(pool.Replica(id))
			}
			p.expectUnconfirmedOutage(3)
		})
	}
}

// Every link is up, but an agent that cannot store what it must sends nothing.
func TestAnOutageIsNotConfirmedIfAFullDiskKeepsItsNoteFromGoingOut(t *testing.T) {
	longtest.Only(t)
	p := newPool(t, onDemand())
	p.inputsFit = true
	p.startAll()
	p.save(1)
	p.full[agent4].Store(true)
	p.amendWithoutRegion4(func(s *pool.Settings) { s.DeadlineMs += 1000 })
	p.until("a write failed", func() bool { return p.dispatch(4).DiskProblem != "" })
	p.agents[4].nodes[0].inputs.MayHaveSealed(func() uint64 { return 0 }) // as in a pool with a clock
	p.expectUnconfirmedOutage(3)
	p.full[agent4].Store(false)
	p.confirmOutage(3)
}
