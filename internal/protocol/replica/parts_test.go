package replica

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/turn"
	"tieline.dev/tieline/internal/timer"
)

// These tests build one part at a time, with no Replica, and hold it to what its comment guarantees.

// A kit has what several parts are given, for replica 3 in turn 1 of interval 1. It stands in for the signer too.
type kit struct {
	p      *pooltest.Pool
	clock  *timer.Clock
	out    *Output
	it     *interval
	self   *member
	peers  *peers
	signer error // what its Ready returns
}

func (k *kit) Pool() *pool.Pool { return k.p.Pool }
func (k *kit) Ready() error     { return k.signer }
func (k *kit) Leads() bool      { return true }

func (k *kit) StandInKey(*pool.EnrolledStandIn) (pool.Hash, bool) { return pool.Hash{}, false }

func newKit() *kit {
	k := &kit{p: pooltest.New(4, 3), clock: new(timer.Clock), out: new(Output)}
	roster := k.p.Pool.Current()
	evidenceStore, _ := evidence.Load(nil, k.p.Pool)
	k.it = newInterval(&lasting{number: 1}, roster, nil, 0)
	k.self = &member{it: k.it, turns: new(turn.Tracker), chain: new(history.Chain), evidenceStore: evidenceStore, party: self3, signer: k}
	k.self.turns.Reach(1, new(machine.Output))
	k.peers = &peers{clock: k.clock, it: k.it, out: k.out, evidenceStore: evidenceStore, all: others(roster, self3)}
	return k
}

func (k *kit) court() *court {
	return &court{self: k.self, clock: k.clock, it: k.it, out: k.out, turns: k.self.turns, evidenceStore: k.self.evidenceStore, peers: k.peers}
}

func (k *kit) worker() *worker {
	return &worker{self: k.self, clock: k.clock, it: k.it, out: k.out, solver: coordinator.NewSolver(k.it.roster.Settings.Market.Penalties)}
}

func TestAMemberMaySpeakOnlyIfItsSignerIsReadyAndItIsNotBarred(t *testing.T) {
	k := newKit()
	k.self.party, k.signer = leader1, errors.New("recovering")
	if k.self.active() || k.self.leads() {
		t.Error("it speaks without its signer")
	}
	k.signer = nil
	if !k.self.leads() {
		t.Error("it does not lead its turn")
	}
	must(0, k.court().convict(k.p.Equivocation()))
	if k.self.active() || k.self.leads() {
		t.Error("it speaks although it is barred")
	}
}

func TestACourtBarsOnlyForAProofThatHoldsAndThePeersThenShunTheLiar(t *testing.T) {
	k := newKit()
	liar, honest := k.peers.find(leader1), k.peers.find(peer2)
	forged := k.p.Equivocation()
	forged.Headers[1].Signature[0]++
	if k.court().convict(forged) == nil || !k.peers.hears(liar) || len(k.out.Send) > 0 {
		t.Fatal("a forgery had an effect")
	}
	must(0, k.court().convict(k.p.Equivocation()))
	k.out.Send = nil
	k.peers.send(new(message.GetByDigest))
	if k.peers.hears(liar) || !k.peers.hears(honest) || len(k.out.Send) != 1 || k.out.Send[0].To != peer2 {
		t.Errorf("the liar is still heard, or is sent to: %v", k.out.Send)
	}
	k.clock.Running += k.it.timing.Silence
	if k.peers.hears(honest) {
		t.Error("a silent peer is still heard")
	}
}

func TestACourtBlamesTheRightRegionOnceAnotherHasLeftThePool(t *testing.T) {
	k := newKit()
	founding := k.p.Pool.Current()
	leave := &pool.Amendment{Version: founding.Version + 1, Parent: founding.Hash, Reason: "it leaves", Remove: []int{1}}
	roster := must(k.p.Pool.Preview(leave))
	k.it = newInterval(&lasting{number: 1}, roster, nil, 0)
	k.court().blame(&coordinator.Unfit{Region: 3})
	for index := range roster.Agents {
		if region, blamed := roster.Region(index), k.it.register.AtFault(index); blamed != (region == 3) {
			t.Errorf("region %d is blamed: %t", region, blamed)
		}
	}
}

func TestAWorkerDropsAResultWhoseIntervalHasMovedOn(t *testing.T) {
	for _, movesOn := range []bool{false, true} {
		k, taken := newKit(), false
		w := k.worker()
		w.run(Solving, func(*coordinator.Solver) func() { return func() { taken = true } }, nil)
		k.clock.Running += 2 * limits.LongJob
		if !w.longBusy() {
			t.Error("the job does not hold the solver")
		}
		if movesOn {
			w.it = newInterval(&lasting{number: 2}, k.it.roster, k.it, 0)
		}
		k.out.Jobs[0].RunNow()
		if taken == movesOn || w.busy {
			t.Errorf("the interval has moved on: %t, the result is taken: %t, the solver is busy: %t", movesOn, taken, w.busy)
		}
	}
}

func TestAPanicInAWitnesssCheckIsARejection(t *testing.T) {
	k := newKit()
	w := &witness{self: k.self, it: k.it, worker: k.worker()}
	rd, spoilt := new(rounds.Round), w.worker.solver
	w.judge(rd, rounds.Problem{}, func(*coordinator.Solver) error { panic("an index is out of range") }, func() { t.Error("the round has passed") })
	k.out.Jobs[0].RunNow()
	if rd.Checked || w.objection == nil || w.worker.busy || w.worker.solver == spoilt {
		t.Errorf("the witness objects that %v, and its worker is %+v", w.objection, w.worker)
	}
	if len(k.out.Events) != 1 || !strings.Contains(k.out.Events[0].Detail, "out of range") {
		t.Errorf("the operator is told %v", k.out.Events)
	}
}

func TestAPanicInASolveStopsNoReplica(t *testing.T) {
	k := newKit()
	l := &leader{self: k.self, it: k.it, turns: k.self.turns, worker: k.worker(), solving: true}
	l.whileLeading(Solving, func(*coordinator.Solver) func() { panic("an index is out of range") })
	if k.out.Jobs[0].RunNow(); l.solving || l.obstacle == "" || l.worker.busy {
		t.Errorf("the leader is still solving: %t, and its obstacle is %q", l.solving, l.obstacle)
	}
}

func TestACertifierNeverGoesBackToAnEarlierCertificate(t *testing.T) {
	k := newKit()
	c := &certifier{self: k.self, clock: k.clock, it: k.it, out: k.out, turns: k.self.turns, worker: k.worker()}
	for _, b := range []signed.Ballot{ballot(2, 7), ballot(1, 5)} {
		c.noteCertificate(nil, &k.p.Lock(k.p.NextRefusal(1, "late"), b).Certificate)
	}
	if k.it.certified() != 7 || k.self.turns.Turn() != 2 {
		t.Errorf("round %d is the newest certified, in turn %d", k.it.certified(), k.self.turns.Turn())
	}
}

func TestAnAbsenceAllowsNoMoreThanThePoolDoes(t *testing.T) {
	k := newKit()
	a := &absence{self: k.self, it: k.it, chain: k.self.chain, dispatchStore: must(history.LoadDispatchStore(nil))}
	if err := a.check([]int{2}); err != nil {
		t.Error(err)
	}
	if a.check([]int{2, 3}) == nil {
		t.Error("half of the regions may be absent")
	}
	if reason := a.withoutRegions([]int{2}, "late"); !strings.Contains(reason, "undispatched regions [2]") {
		t.Errorf("a region that was never dispatched is said to be held: %s", reason)
	}
}

func TestALibraryHoldsADispatchOnlyWithItsStandIns(t *testing.T) {
	k := newKit()
	lib := &library{it: k.it, chain: k.self.chain, dispatchStore: must(history.LoadDispatchStore(nil))}
	o := k.p.NextDispatch()
	lib.dispatchStore.Put(&dispatch.Body{Head: *o.Head, Parts: o.Parts})
	if lib.stored(k.p.Lock(o, ballot(1, 5))) || !lib.stored(k.p.Lock(k.p.NextRefusal(1, "late"), ballot(1, 5))) {
		t.Error("a dispatch needs its stand-ins, and a refusal needs nothing")
	}
}

func TestATimetableForgetsTheClocksOfAgentsThatHaveFallenSilent(t *testing.T) {
	k := newKit()
	table := &timetable{self: k.self, clock: k.clock, it: k.it, agentClocks: agentClocks{}}
	k.clock.Running, k.self.anchored = time.Minute, true
	for region := 1; region <= 2; region++ {
		table.heard(region, &message.AgentStatus{ClockMs: k.it.roster.Settings.Opening(1).Add(-time.Second).UnixMilli()})
	}
	if table.allowsRefusal(1) {
		t.Error("two agents say that the interval has not opened")
	}
	k.clock.Running += 2 * k.it.timing.Patience
	if !table.allowsRefusal(1) {
		t.Error("agents that are gone hold up the refusal for ever")
	}
}

func TestAnAgentsClockSaysThatTimeIsUpOnlyNearTheEnd(t *testing.T) {
	k := newKit()
	timing, timed, onDemand := k.it.timing, k.it.roster.Settings, pool.Settings{}
	for _, age := range []time.Duration{time.Second, timing.GiveUp} {
		clock, want := agentClock{shows: timed.Opening(1).Add(age), open: 1, age: age}, age == timing.GiveUp
		if clock.timeIsUp(timed, timing, 1, 0) != want || clock.timeIsUp(onDemand, timing, 1, 0) != want || clock.timeIsUp(onDemand, timing, 2, 0) {
			t.Errorf("it is wrong %v after the opening", age)
		}
	}
}
