package agent

import (
	"slices"
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

var lostSite = []int{3, 6, 9, 12, 15, 18, 21, 24}

// A site plays the replicas for an agent that audits only some of many absent regions.
type site struct {
	*bench
	skeleton *message.Skeleton
	whole    map[int]*dispatch.AuditReply // of the last dispatch, by region
	down     int                          // a replica that answers nothing
	spoil    func(replica int, e *dispatch.AuditReply)
	asked    []*dispatch.AuditRequest
	askedOf  map[int]int // how often, by replica
	sealed   bool
}

func losingASite(t *testing.T) *site {
	p := pooltest.New(34, 3)
	p.SetMarket(grid.Market{Contingencies: grid.Contingencies{All: true}})
	b := readySecure(t, p)
	b.commit(b.run.Save())
	return &site{bench: b}
}

// dispatch plays an interval without the site, until the agent has sealed or waits.
func (s *site) dispatch() {
	s.open(lostSite...)
	f := s.close().final()
	s.skeleton, s.whole = s.run.Skeleton(), map[int]*dispatch.AuditReply{}
	for _, region := range lostSite {
		s.whole[region] = s.run.AuditReply(s.last, dispatch.RequestOf(s.pool.Current(), f.Header.Digest(), region))
	}
	s.Receive(s.now, 1, f)
	s.serve(0)
}

// serve answers the agent's requests for some time.
func (s *site) serve(d time.Duration) {
	s.asked, s.askedOf, s.sealed = nil, map[int]int{}, false
	for end := s.now.Add(d); ; {
		out, answered := s.Step(s.now), false
		s.sealed = s.sealed || slices.ContainsFunc(out.Events, func(e machine.Event) bool { return e.Kind == machine.Sealed })
		for _, e := range out.Send {
			if q, ok := e.Message.(*dispatch.AuditRequest); ok {
				s.asked, answered = append(s.asked, q), true
				s.answer(e.To.ID, q)
			}
		}
		if !answered && !s.now.Before(end) {
			return
		} else if !answered {
			s.now = s.now.Add(limits.Retry)
		}
	}
}

func (s *site) answer(replica int, q *dispatch.AuditRequest) {
	if s.askedOf[replica]++; replica == s.down {
		return
	}
	roster := s.pool.Current()
	index, _ := roster.Index(q.Region)
	e := q.Answer(roster, s.inbox.number, *s.whole[q.Region].Held, s.last.Draft.Inclusions())
	e.AddBrief(roster, q, s.run.Brief(index), s.skeleton.Equivalents)
	e = pooltest.Copy(e)
	if s.spoil != nil {
		s.spoil(replica, e)
	}
	s.Receive(s.now, replica, e)
}

// save tells the agent the outcome at once, so that most of a period is left. It returns what opens the next interval.
func (s *site) save() (openNext func()) {
	o := s.run.Save()
	s.send(1, decision(o, 0))
	return func() { s.commit(o) }
}

func (s *site) regionsAsked() (regions []int) {
	for _, q := range s.asked {
		regions = append(regions, q.Region)
	}
	slices.Sort(regions)
	return regions
}

func (s *site) kept() int {
	return len(slices.DeleteFunc(slices.Clone(s.asked), func(q *dispatch.AuditRequest) bool { return q.Kept.IsZero() }))
}

func TestAnAgentReadsEveryAbsentRegionOnceAndThenAsksForNoStandIn(t *testing.T) {
	s := losingASite(t)
	s.dispatch()
	drawn := s.regionsAsked()
	if !s.sealed || len(drawn) == len(lostSite) || s.kept() > 0 {
		t.Fatalf("it has audited %v, and sealed: %t", drawn, s.sealed)
	}
	openNext := s.save()
	s.serve(3 * time.Second)
	if all := slices.Sorted(slices.Values(slices.Concat(drawn, s.regionsAsked()))); !slices.Equal(all, lostSite) {
		t.Fatalf("after %v it has read %v", drawn, s.regionsAsked())
	}
	openNext()
	if s.dispatch(); !s.sealed || s.kept() != len(s.asked) {
		t.Errorf("it has kept %d of %d stand-ins, and sealed: %t", s.kept(), len(s.asked), s.sealed)
	}
	openNext = s.save()
	if s.serve(3 * time.Second); len(s.asked) > 0 {
		t.Errorf("it reads %v again", s.regionsAsked())
	}
	openNext()
	s.open()
	if s.commit(s.close().run.Save()); len(s.absentees.byRegion) > 0 {
		t.Error("it keeps regions that are back")
	}
}

func TestAnAgentReadsNothingOnceAnIntervalIsAboutToOpen(t *testing.T) {
	s := losingASite(t)
	s.dispatch()
	s.save()
	s.now = s.pool.Current().Settings.Opening(3).Add(-time.Second)
	if s.serve(3 * time.Second); len(s.asked) > 0 || s.interval == nil {
		t.Errorf("it has asked for %v", s.regionsAsked())
	}
}

func TestTwoReplicasCannotPlantAnythingBetweenIntervals(t *testing.T) {
	s := losingASite(t)
	s.dispatch()
	openNext, read := s.save(), len(s.absentees.byRegion)
	s.spoil = func(replica int, e *dispatch.AuditReply) { e.Held.StandIn.BusMW[0]++ }
	if s.serve(3 * time.Second); len(s.absentees.byRegion) > read {
		t.Fatal("it keeps a false stand-in")
	}
	s.spoil = func(replica int, e *dispatch.AuditReply) {
		switch replica {
		case 1:
			e.Brief.Grades = nil
		case 2:
			e.Brief.Excerpts = append(e.Brief.Excerpts, contingency.Excerpt{Index: 33, Outages: make([]contingency.Outage, 1)})
		}
	}
	if s.serve(20 * time.Second); s.absentees.reading != nil {
		t.Fatalf("%d regions are unread, though one replica is honest", len(s.absentees.reading.open))
	}
	s.spoil = nil
	openNext()
	if s.dispatch(); !s.sealed || s.kept() != len(s.asked) {
		t.Errorf("it has kept %d of %d stand-ins, and sealed: %t", s.kept(), len(s.asked), s.sealed)
	}
}

func TestAnAuditDoesNotWaitForAReplicaThatAnsweredNoneOfTheLast(t *testing.T) {
	s := losingASite(t)
	s.down = 3
	if s.dispatch(); s.sealed || s.askedOf[3] == 0 {
		t.Fatal("the first audit did without the replica")
	}
	s.serve(limits.TimingOf(s.pool.Current()).Patience)
	s.save()()
	if s.dispatch(); !s.sealed || s.askedOf[3] > 0 {
		t.Fatal("the second waits for it")
	}
	s.save()()
	s.down = 0
	s.Receive(s.now, 3, &message.Vouch{})
	if s.dispatch(); s.askedOf[3] == 0 {
		t.Error("it is asked for nothing once it is back")
	}
}

func TestAReplicaThatSeemsDownIsAskedForWhatTheOthersWithhold(t *testing.T) {
	s := losingASite(t)
	s.line.replicas[3].unansweredSince = s.clock.Running - time.Minute
	s.spoil = func(replica int, e *dispatch.AuditReply) {
		if replica != 3 {
			e.Held = nil
		}
	}
	s.dispatch()
	if s.serve(2 * time.Second); !s.sealed {
		t.Errorf("it has asked the replicas %v times", s.askedOf)
	}
}

// The race detector is the judge.
func TestAgentsOfOneProcessShareAnAbsentee(t *testing.T) {
	s := losingASite(t)
	s.dispatch()
	au, shelf := s.inbox.lastAudit, new(message.Shelf)
	e := s.whole[s.asked[0].Region]
	var all [3]*dispatch.Absentee
	var wg sync.WaitGroup
	for i := range all {
		wg.Go(func() {
			x := dispatch.NewAbsentee(au.roster, e.Region, au.opened[e.Region].Leaf.StandIn, e.Held.StandIn, au.candidate.patch.Skeleton())
			all[i] = shelf.Share(x, au.roster.Hash, au.candidate.skeleton)
			for !all[i].Study(new(contingency.Budget(1))) {
			}
			brief, err := all[i].OpenBrief(au.opened, &au.final.Head, au.candidate.skeleton, e.Brief)
			if err == nil {
				_, err = au.checkOf(e, brief)(new(contingency.StepBudget))
			}
			pooltest.Expect(t, "the audit", err, "")
		})
	}
	if wg.Wait(); all[0] != all[1] || all[0] != all[2] {
		t.Error("each has its own")
	}
}

func secureWithout3(t *testing.T) *bench {
	b := readySecure(t, pooltest.NewSecure())
	b.commit(b.run.Save())
	b.open(3)
	return b.close()
}

func TestABriefThatItsStockCannotFaultMustStillOpen(t *testing.T) {
	b := secureWithout3(t)
	b.send(1, b.final())
	q := sent[dispatch.AuditRequest](b)
	bad := b.run.AuditReply(b.last, q)
	bad.Brief.Grades = nil
	if b.seals(bad) || !b.seals(b.run.AuditReply(b.last, q)) {
		t.Errorf("the agent sealed on the bad copy, or not on the good one: %v", b.events)
	}
}

func TestARightBriefDoesNotExcuseAWrongPrice(t *testing.T) {
	b := secureWithout3(t)
	if b.seals(b.final(func(rd *signed.Round) { rd.Draft.Boundaries[2].Prices[0]++ })) || !b.says("at absent region 3") {
		t.Errorf("the agent did not decline: %v", b.events)
	}
}

// An amendment can change a stand-in while its region is away.
func TestAStandInThatIsKeptGivesWayToTheOneThatTheDispatchNames(t *testing.T) {
	b := secureWithout3(t)
	old := dispatch.NewAbsentee(b.pool.Current(), 3, pool.Hash{1}, model.EmptyStandIn(3).Frozen, nil)
	b.absentees.byRegion[3] = &absentee{Absentee: old, memory: new(contingency.Memory), read: true}
	if !b.seals(b.final()) {
		t.Errorf("the agent did not seal: %v", b.events)
	}
}

func TestAnAgentSaysWhoseCopyItAwaitsAndWithdrawsOnceThatComes(t *testing.T) {
	b := secureWithout3(t)
	b.send(1, b.final())
	first := sent[dispatch.AuditRequest](b)
	requests := func() (to []int, all []*dispatch.AuditRequest) {
		for _, e := range b.Step(b.now).Send {
			if q, ok := e.Message.(*dispatch.AuditRequest); ok {
				to, all = append(to, e.To.ID), append(all, q)
			}
		}
		return to, all
	}
	b.now = b.now.Add(2 * limits.LongGrace)
	asked, second := requests()
	if first.Awaits != 0 || len(second) != 1 || second[0].Awaits != 1 {
		t.Fatalf("the first request awaits replica %d, and then it sends %v", first.Awaits, second)
	}
	b.Receive(b.now, 1, b.run.AuditReply(b.last, first))
	if told, third := requests(); !slices.Equal(told, asked) || !third[0].Withdrawn {
		t.Error("the second replica is left to send its copy")
	}
}
