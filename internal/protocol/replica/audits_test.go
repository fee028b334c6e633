package replica

import (
	"math"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/wire"
)

func TestAnAuditRequestThatOvertakesItsDispatchIsAnsweredButNotWithoutEnd(t *testing.T) {
	b := readyWithout(t, 3).wait(5 * time.Second).close()
	final := b.run.Final()
	auditRequest := &dispatch.AuditRequest{Final: final.Header.Digest(), Region: 3}
	b.send(pool.Agent(1), auditRequest)
	if b.send(leader1, final); sent[dispatch.AuditReply](b) == nil {
		t.Fatal("the witness did not answer once it held the dispatch")
	}
	b.sent = nil
	for range 50 {
		b.send(pool.Agent(1), auditRequest)
		b.send(pool.Agent(2), &dispatch.AuditRequest{Final: auditRequest.Final, Region: 99})
	}
	auditReplies := 0
	for _, e := range b.sent {
		if _, ok := e.Message.(*dispatch.AuditReply); ok {
			auditReplies++
		}
	}
	if auditReplies > 1 {
		t.Errorf("an agent drew %d more audit replies in no time", auditReplies)
	}
}

func TestAStandInIsShownOnlyOnceAMajorityHaveLeftItsRegionOut(t *testing.T) {
	shows := func(b *bench, rd *rounds.Round, peerWaits bool) bool {
		b.peers.find(peer2).status.Awaited = bls.NewBitmap(4)
		if peerWaits {
			b.peers.find(peer2).status.Awaited.Set(2)
		}
		b.forget()
		b.send(pool.Agent(1), &dispatch.AuditRequest{Final: rd.Digest, Region: 3})
		return sent[dispatch.AuditReply](b) != nil
	}
	b, _, rd := sentEarly(t)
	if shows(b, rd, true) {
		t.Fatal("it shows a stand-in on the leader's word alone")
	}
	if !shows(b, rd, false) {
		t.Error("it keeps back a stand-in though the other two have given up on the region")
	}
	b, _, rd = sentEarly(t)
	b.report()
	if !shows(b.wait(2*time.Second), rd, true) {
		t.Error("it keeps back a stand-in though it has given up on the region too")
	}
	if b, rd := stillWithout(t); !shows(b, rd, true) {
		t.Error("it keeps back a stand-in that the dispatch in force has shown")
	}
}

// A neighbour of the absent region decides how long its own lists are, and the auditor must read them all.
func TestAnAuditIsGivenTimeForTheListsOfTheAbsentRegionsNeighbours(t *testing.T) {
	b := readyWithout(t, 3).wait(5 * time.Second).close()
	d, roster := b.run.Final().Draft, b.it.roster
	for branch := range 30_000 {
		d.Parts[1].Overloads = append(d.Parts[1].Overloads, model.Overload{Branch: 1 + branch, MW: 1.234567})
	}
	held := b.absence.allHeld(d.Head.Absent)[0]
	q := &dispatch.AuditRequest{Region: 3, Show: dispatch.Surroundings(roster, 3)}
	needs := limits.TransferTime(message.Size(q.Answer(roster, 2, held, d.Inclusions())))
	if given := d.AuditTime(roster, []*model.Frozen{&held.StandIn}, nil); needs < time.Second || given < needs-limits.Tick {
		t.Errorf("the reply takes %v on a thin line, and is given %v", needs, given)
	}
}

// Were it otherwise, a slow link at the replicas would make the whole pool late.
func TestNobodyOwesASealWhileMostAreAuditing(t *testing.T) {
	b := readyWithout(t, 3).wait(5 * time.Second).close()
	final := b.run.Final()
	b.send(leader1, final)
	for _, region := range []int{1, 2, 4} {
		b.send(pool.Agent(region), &message.Share{Header: final.Header, Auditing: true})
	}
	if b.wait(6*time.Second).says(machine.Absent, "share of the seal") {
		t.Errorf("got %v", b.events)
	}
}

func TestAnAgentsDebtForTheSealStartsAfreshWhenItBeginsItsAudit(t *testing.T) {
	lateAfter := func(audits bool) (waited time.Duration) {
		b := readyWithout(t, 3).wait(5 * time.Second).close()
		final := b.run.Final()
		b.countersigns(final)
		for _, i := range []int{0, 1} {
			b.send(pool.Agent(i+1), &message.Share{Header: final.Header, Sealed: true, Seal: b.run.SealShare(final, i)})
		}
		b.now = b.wait(time.Second).now.Add(limits.Heartbeat) // so that a tick is due
		b.send(pool.Agent(4), &message.Share{Header: final.Header, Auditing: audits})
		for ; waited < 20*time.Second && !b.says(machine.Absent, "share of the seal"); waited += limits.Heartbeat {
			b.wait(limits.Heartbeat)
		}
		return waited
	}
	if silent, auditing := lateAfter(false), lateAfter(true); auditing <= silent {
		t.Errorf("a silent agent is late after %v, and one that audits after %v", silent, auditing)
	}
}

func TestAnAgentCannotPutOffItsSealForEverByAuditing(t *testing.T) {
	b := readyWithout(t, 3).wait(5 * time.Second).close()
	final := b.run.Final()
	b.countersigns(final)
	for _, i := range []int{0, 1} {
		b.send(pool.Agent(i+1), &message.Share{Header: final.Header, Sealed: true, Seal: b.run.SealShare(final, i)})
	}
	b.send(pool.Agent(4), &message.Share{Header: final.Header, Auditing: true})
	if !b.wait(20*time.Second).says(machine.Absent, "share of the seal") {
		t.Errorf("the agent is never late: %v", b.events)
	}
}

func TestBetweenIntervalsAnAgentIsShownEachAbsentRegionOfTheDispatchInForceOnce(t *testing.T) {
	b := readyWithout(t, 3).wait(5 * time.Second).close()
	final := b.run.Final()
	b.send(leader1, final)
	q := &dispatch.AuditRequest{Final: final.Header.Digest(), Region: 3}
	b.send(pool.Agent(1), q)
	audited, o := sent[dispatch.AuditReply](b), b.run.Save()
	b.commit(o)
	replies := func(region int, q *dispatch.AuditRequest) (count int) {
		b.forget()
		for range 20 {
			b.send(pool.Agent(region), q)
		}
		for _, e := range b.sent {
			if reply, ok := e.Message.(*dispatch.AuditReply); ok && reply.Saved && wire.Equal(reply.Held, audited.Held) {
				count++
			}
		}
		return count
	}
	if replies(1, q) > 0 {
		t.Error("it answers a request that the outcome has overtaken")
	}
	q.Saved = true
	if n := replies(2, q); n < 1 || n > 2 {
		t.Errorf("an agent is sent %d copies in no time", n)
	}
	if b.open(3); replies(4, q) > 0 {
		t.Error("it fills its line while an interval is open")
	}
}

// auditing returns a witness that has checked a dispatch whose audit replies are large, a request for one, and how long that takes
// on a third of agent 1's line.
func auditing(t *testing.T) (b *bench, q *dispatch.AuditRequest, travel time.Duration) {
	b = readyWithout(t, 3).wait(5 * time.Second).close()
	final := b.run.Final()
	b.send(leader1, final)
	rd := b.it.roundStore.Find(final.Header.Digest())
	b.library.link(1).agentStatus.LineMbitS, rd.AuditTime = 2, 5*time.Second
	q = dispatch.RequestOf(b.it.roster, rd.Digest, 3)
	b.send(pool.Agent(2), q)
	held := b.auditServer.exhibits[0].held[3]
	held.StandIn.BackMW = slices.Repeat([]float64{math.Pi}, 10_000)
	b.auditServer.exhibits[0].held[3] = held
	b.send(pool.Agent(4), q)
	travel = limits.TransferTime(3*message.Size(sent[dispatch.AuditReply](b))) / 2
	b.forget()
	q.Awaits = leader1.ID
	return b, q, travel
}

func TestASecondCopyWaitsUntilTheFirstWouldHaveCome(t *testing.T) {
	b, q, travel := auditing(t)
	b.send(pool.Agent(1), q)
	if b.wait(travel/2).send(pool.Agent(1), q); sent[dispatch.AuditReply](b) != nil {
		t.Fatal("it sends the second copy at once")
	}
	if b.wait(travel/2 + 2*limits.Heartbeat); sent[dispatch.AuditReply](b) == nil {
		t.Error("one replica can withhold the reply, or a reminder puts it off")
	}
}

func TestASecondCopyIsNotSentOnceTheFirstHasCome(t *testing.T) {
	b, q, travel := auditing(t)
	b.send(pool.Agent(1), q)
	b.send(pool.Agent(1), &dispatch.AuditRequest{Final: q.Final, Region: q.Region, Withdrawn: true})
	if b.wait(2 * travel); sent[dispatch.AuditReply](b) != nil {
		t.Error("it is sent all the same")
	}
}

func TestASecondCopyIsNeverPutOffAtTheAgentsCost(t *testing.T) {
	for name, change := range map[string]func(b *bench, q *dispatch.AuditRequest, travel time.Duration){
		"none is awaited": func(_ *bench, q *dispatch.AuditRequest, _ time.Duration) { q.Awaits = 0 },
		"the first replica is down": func(b *bench, q *dispatch.AuditRequest, _ time.Duration) {
			q.Awaits, b.peers.find(peer2).down = peer2.ID, true
		},
		"the agent's time is nearly up": func(b *bench, q *dispatch.AuditRequest, travel time.Duration) {
			b.it.roundStore.Find(q.Final).AuditTime = travel
		},
	} {
		b, q, travel := auditing(t)
		change(b, q, travel)
		if b.send(pool.Agent(1), q); sent[dispatch.AuditReply](b) == nil {
			t.Errorf("it waits though %s", name)
		}
	}
}

// The second may leave out inclusions that the first brings.
func TestNoAuditReplyOvertakesOneThatIsPutOff(t *testing.T) {
	b, q, _ := auditing(t)
	e := b.auditServer.exhibits[0]
	e.held[2] = e.held[3]
	b.send(pool.Agent(1), q)
	if b.send(pool.Agent(1), &dispatch.AuditRequest{Final: q.Final, Region: 2}); len(b.auditServer.auditors[1].auditRequests) != 2 {
		t.Error("the second request does not wait")
	}
}

func TestOnlyASealLimitsHowLongASecondCopyWaits(t *testing.T) {
	b, q, _ := auditing(t)
	e := b.auditServer.exhibits[0]
	putsOff := func(region int) bool {
		return b.auditServer.putsOff(region, e, &auditRequest{AuditRequest: q, askedAt: b.clock.Running, bytes: 1000})
	}
	if !putsOff(1) || putsOff(99) {
		t.Error("it should wait for a member, and not for an agent that has been removed")
	}
	e.AuditTime, q.Saved = 0, true
	if !putsOff(1) {
		t.Error("a dispatch that is in force limits the wait")
	}
}
