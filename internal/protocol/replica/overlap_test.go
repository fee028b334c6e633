package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/rounds"
)

// sentEarly returns a leader whose dispatch leaves out a region that is only missing.
func sentEarly(t *testing.T) (*bench, *leader, *rounds.Round) {
	b := readyWithout(t, 3).wait(1500 * time.Millisecond)
	b.report() // the others stay in touch
	final := b.wait(1200 * time.Millisecond).close().run.Final()
	b.countersigns(final)
	l, rd := b.newLeader(), b.it.roundStore.Find(final.Header.Digest())
	l.round, l.early = rd, rd
	return b, l, rd
}

func (l *leader) vouches(rd *rounds.Round) bool {
	l.out.Send = nil
	l.vouch(rd)
	return len(l.out.Send) > 0
}

func TestALeaderVouchesOnlyOnceThePatienceIsUp(t *testing.T) {
	b, l, rd := sentEarly(t)
	if b.wait(1500 * time.Millisecond); l.vouches(rd) || l.hopeless(rd) {
		t.Fatal("it must neither vouch nor give up while it waits")
	}
	b.report()
	if b.wait(1500 * time.Millisecond); !l.vouches(rd) || l.vouches(rd) || l.hopeless(rd) {
		t.Fatal("it must vouch once, and then give the agents time to sign")
	}
	if b.wait(2 * limits.Retry); !l.vouches(rd) {
		t.Error("it does not repeat a vouch that may have been lost")
	}
	if l.withholdsVouch(rd) {
		t.Error("it would wait for ever for agents that do not sign")
	}
}

func TestALeaderGivesUpADispatchThatTheMissingRegionHasOvertaken(t *testing.T) {
	b, l, rd := sentEarly(t)
	b.it.register.Heard(2, b.clock.Running)
	if b.wait(2 * limits.LongGrace); !l.hopeless(rd) || l.vouches(rd) {
		t.Error("the dispatch outlasts the region's return")
	}
}

// The region was out when the dispatch was made, and has returned too late to undo it.
func TestALeaderVouchesAtOnceForADispatchThatWasNotEarly(t *testing.T) {
	_, l, rd := sentEarly(t)
	if l.early = nil; !l.vouches(rd) {
		t.Error("no agent may sign")
	}
}

func TestALeaderVouchesForNoOtherRound(t *testing.T) {
	b := ready(t).close()
	b.countersigns(b.run.Final())
	for _, rd := range b.it.roundStore.All() {
		unsigned := rounds.NewStore(b.it.roster).Add(&rd.Header, 0)
		unsigned.Body = rd.Body
		if b.newLeader().vouches(unsigned) {
			t.Errorf("it vouches for round %d", rd.Header.Round)
		}
	}
}

func TestNoDispatchGoesOutEarlyThatWouldShowANewStandIn(t *testing.T) {
	b, l, rd := sentEarly(t)
	l.overlap.missing, l.early = true, nil
	if l.maySendEarly(&draft{body: rd.Body, roster: b.it.roster}) {
		t.Error("the auditors would see the loads of a region that may yet return")
	}
}

// stillWithout returns a witness in interval 3, and a dispatch that lacks region 3, as the one in force does.
func stillWithout(t *testing.T) (*bench, *rounds.Round) {
	b := readyWithout(t, 3).wait(5 * time.Second).close()
	b.countersigns(b.run.Final())
	b.commit(b.run.Save())
	b.open(3)
	final := b.wait(2 * limits.Heartbeat).close().run.Final()
	b.countersigns(final)
	if b.it.register.Agrees(2) {
		t.Fatal("it has given up on the region already")
	}
	return b, b.it.roundStore.Find(final.Header.Digest())
}

func TestOnlyOneSmallDispatchGoesOutEarly(t *testing.T) {
	b, rd := stillWithout(t)
	l := b.newLeader()
	for _, c := range []struct {
		missing, may bool
		early        *rounds.Round
		copyBytes    int
	}{{true, true, nil, 10_000}, {false, false, nil, 10_000}, {true, false, rd, 10_000}, {true, false, nil, 200_000}} {
		l.overlap.missing, l.early = c.missing, c.early
		if l.maySendEarly(&draft{body: rd.Body, roster: b.it.roster, copyBytes: []int{c.copyBytes}}) != c.may {
			t.Errorf("missing: %t, the second: %t, %d bytes: it should say %t", c.missing, c.early != nil, c.copyBytes, c.may)
		}
	}
}

// The new file has loads that no dispatch has shown, and its region may be back before a majority leave it out.
func TestAStandInThatAnAmendmentHasReplacedIsNotShownEarly(t *testing.T) {
	for _, c := range []struct {
		enrols int
		early  bool
	}{{enrols: 1, early: true}, {enrols: 3, early: false}} {
		b, rd := stillWithout(t)
		b.p.EnrolStandIn(c.enrols)
		b.send(peer2, &message.Amendments{List: b.p.Pool.Amendments})
		if b.it.roster.Enrolled(c.enrols) == nil || b.it.register.Agrees(2) {
			t.Fatal("it must have the new roster, and still wait for the region")
		}
		l := b.newLeader()
		l.overlap.missing = true
		if l.maySendEarly(&draft{body: rd.Body, roster: b.it.roster}) != c.early {
			t.Errorf("region %d has enrolled anew, and the leader's sending early should be %t", c.enrols, c.early)
		}
		unwitnessed := &exhibit{Round: &rounds.Round{Header: rd.Header}, roster: b.it.roster}
		b.peers.find(peer2).status.Awaited = bls.NewBitmap(4)
		b.peers.find(peer2).status.Awaited.Set(2)
		if b.auditServer.mayShow(unwitnessed, 3) != c.early {
			t.Errorf("region %d has enrolled anew, and showing region 3 on the leader's word should be %t", c.enrols, c.early)
		}
	}
}

func TestNoStandInCountsAsShownBeforeTheFirstDispatch(t *testing.T) {
	if ready(t).absence.isShown(3) {
		t.Error("it would be shown on one replica's word")
	}
}
