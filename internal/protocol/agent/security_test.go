package agent

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

// readySecure is ready, in a pool with contingencies.
func readySecure(t *testing.T, p *pooltest.Pool) *bench {
	b := startedIn(t, p)
	b.admit()
	b.open()
	return b
}

func TestAnUpdateWithoutItsSkeletonIsNotSigned(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure())
	good := b.update()
	bad := pooltest.Copy(good)
	if bad.Survey = bad.Survey[1:]; b.signs(bad) || !b.signs(good) {
		t.Error("the agent signed the bad copy, or not the good one")
	}
}

func TestADispatchThatWouldOverloadALineAfterAnOutageIsDeclined(t *testing.T) {
	p := pooltest.NewSecure()
	for i := range p.Regions[0].Ties {
		p.Regions[0].Ties[i].EmergencyMW = 11
	}
	b := readySecure(t, p)
	if b.run.Blind = true; b.seals(b.close().final()) || !b.says("over its emergency rating") {
		t.Errorf("the agent did not decline: %v", b.events)
	}
}

func TestAnAuditorChecksAnAbsentRegionAgainstEveryOutage(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure())
	b.commit(b.run.Save())
	for i, tie := range b.p.Regions[3].Ties {
		if tie.Neighbour == 3 {
			b.p.Regions[3].Ties[i].EmergencyMW = 1
		}
	}
	b.open(3)
	if b.run.Blind = true; b.seals(b.close().final()) || !b.says("at absent region 3: branch") {
		t.Errorf("the agent did not decline: %v", b.events)
	}
}

func TestASpoiledBriefNeitherPassesNorFailsADispatch(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure())
	b.commit(b.run.Save())
	b.open(3)
	bad := b.close().final()
	if bad.Brief.Root[0]++; b.seals(bad) || b.signs(b.final()) || sent[dispatch.AuditRequest](b) == nil {
		t.Fatalf("the agent did not pass over the bad copy, and audit the good one: %v", b.events)
	}
	q := sent[dispatch.AuditRequest](b)
	auditReply := b.run.AuditReply(b.last, q)
	if auditReply.Brief = nil; b.seals(auditReply) || !b.seals(b.run.AuditReply(b.last, q)) {
		t.Errorf("the agent sealed on an audit reply without a brief, or not on the good one: %v", b.events)
	}
}

func TestADispatchMustHoldTheVeryResultThatWasScreened(t *testing.T) {
	for i, forget := range []func(*candidate){
		func(o *candidate) { o.patch = nil },
		func(o *candidate) { o.result.StandInDigest[0]++ },
		func(o *candidate) { o.result.BoundaryDigest[0]++ },
	} {
		b := readySecure(t, pooltest.NewSecure()).close()
		f := b.final()
		forget(b.interval.candidateFor(&f.Head))
		if err := b.interval.checkFinal(b.pool.Current(), f, b.now); err == nil || !strings.Contains(err.Error(), "not its answer") {
			t.Errorf("case %d: got %v", i, err)
		}
	}
}

func TestADispatchThatOverloadsTheAgentsInterfaceIsDeclined(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure()).close()
	if b.seals(b.final(func(rd *signed.Round) { rd.Draft.Boundaries[2].Ratings.Interfaces[0].MaxMW = 1 })) || !b.says("interface 1") {
		t.Errorf("the agent did not decline: %v", b.events)
	}
}

func TestADispatchOfARoundThatWasNeverAnsweredIsNotScreened(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure()).close()
	if b.seals(b.final(func(rd *signed.Round) { rd.Draft.Head.Rounds[0]++ })) {
		t.Error("the agent sealed it")
	}
}

// A brief with thousands of closed breakers takes many steps. The test puts one such check before the region's own.
func TestABriefThatTakesSeveralStepsIsCheckedToItsEndAndOnlyOnce(t *testing.T) {
	for _, late := range []bool{false, true} {
		b := readySecure(t, pooltest.NewSecure()).close()
		f, over := b.final(), false
		o := b.interval.candidateFor(&f.Head)
		o.briefs = append(o.briefs, func(*contingency.Budget) (bool, error) { return over, nil })
		if b.signs(f) || b.signs() || len(o.briefs) != 2 {
			t.Fatalf("the agent did not wait, or has %d checks to make for 2: %v", len(o.briefs), b.events)
		}
		if over = true; late {
			b.now = b.now.Add(b.pool.Current().Settings.Deadline())
		}
		if b.signs() == late {
			t.Errorf("late: %t, but the agent's events are %v", late, b.events)
		}
	}
}

// A leader may call many regions absent, and pad the brief of each to just under a step's work.
func TestTheBriefsOfOneDispatchShareAStepsBudget(t *testing.T) {
	var o candidate
	for range 3 {
		o.briefs = append(o.briefs, func(budget *contingency.Budget) (bool, error) {
			paid := *budget > 0
			*budget -= contingency.StepBudget
			return paid, nil
		})
	}
	if over, _ := o.checkBriefs(); over || len(o.briefs) != 2 {
		t.Errorf("%d of 3 checks are left after one step", len(o.briefs))
	}
}

// The region's 199 lines are on a ring, and take a solve on the skeleton for every 32. An agent sends nothing during a step.
func TestAnAuditorOpensALargeRegionInSeveralSteps(t *testing.T) {
	p := pooltest.New(4, 200)
	p.SetMarket(grid.Market{Contingencies: grid.Contingencies{All: true}})
	b := readySecure(t, p)
	b.commit(b.run.Save())
	b.open(3)
	b.send(1, b.close().final())
	q := sent[dispatch.AuditRequest](b)
	au, reply := b.interval.auditOf(q.Final), b.run.AuditReply(b.last, q)
	pooltest.Expect(t, "the reply", b.takeReply(au, au.open[0], reply), "")
	if err := b.study(au, au.open[0], new(contingency.Budget(1))); err != nil {
		t.Fatal(err)
	}
	if au.seen > 0 {
		t.Fatal("the whole region was opened on the budget of one solve")
	}
	for range 3 {
		pooltest.Expect(t, "a later step", b.study(au, au.open[0], new(contingency.Budget(1))), "")
	}
	if !b.seals() {
		t.Errorf("the agent did not finish its audit: %v", b.events)
	}
}

// The region's lines are closed breakers, so it takes several steps to measure. A replica has a spoiled brief taken just before each good one comes.
func TestSpoiledBriefsCannotKeepAnAuditorMeasuringALargeRegion(t *testing.T) {
	p := pooltest.New(4, 200)
	p.SetMarket(grid.Market{Contingencies: grid.Contingencies{All: true}})
	for i := range p.Regions[2].Lines {
		p.Regions[2].Lines[i].MWPerRad = grid.BreakerMWPerRad
	}
	b := readySecure(t, p)
	b.commit(b.run.Save())
	b.open(3)
	b.send(1, b.close().final())
	q := sent[dispatch.AuditRequest](b)
	s := b.interval.auditOf(q.Final).open[0]
	for copies := 1; copies <= 50; copies++ {
		spoiled := b.run.AuditReply(b.last, q)
		spoiled.Brief.Grades = nil
		if b.send(2, spoiled); s.reply == nil {
			b.send(2, spoiled)
		}
		if b.signs(b.run.AuditReply(b.last, q)) {
			if copies == 1 {
				t.Error("the region was measured in one step")
			}
			return
		}
	}
	t.Error("the agent has dropped 50 good replies")
}

// switched returns a skeleton in which one link of the first region is so much stronger.
func switched(s *message.Skeleton, by int) *message.Skeleton {
	equivalents := slices.Clone(s.Equivalents)
	equivalents[0].Links = slices.Clone(equivalents[0].Links)
	equivalents[0].Links[0].Weight += float64(by)
	return message.NewSkeleton(equivalents)
}

func TestASwitchingWritesLittleAndOutlastsARestart(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure())
	equivalents := slices.Clone(b.run.Skeleton().Equivalents)
	equivalents[0].Ties = equivalents[0].Ties[:1] // so that it is under a quarter of the whole
	first := message.NewSkeleton(equivalents)
	var v survey
	disk := map[string][]byte{}
	for i, s := range []*message.Skeleton{first, switched(first, 1), switched(first, 2), first} {
		var out machine.Output
		v.use(s)
		v.endInterval(&out)
		maps.Copy(disk, out.Store)
		if whole := out.Store[skeletonKey] != nil; whole != (i == 0) {
			t.Errorf("skeleton %d is written whole: %t", i, whole)
		}
		if loadSurvey(disk, b.pool.Current(), nil).skeleton.Digest() != s.Digest() {
			t.Errorf("skeleton %d is not read back", i)
		}
	}
}

func TestAFalseSurveyDoesNotReachTheOtherAgentsOfAProcess(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure())
	shelf, roster := new(message.Shelf), b.pool.Current()
	one, other := survey{shelf: shelf}, survey{shelf: shelf}
	good, bad := b.run.Skeleton().Since(nil), switched(b.run.Skeleton(), 1).Since(nil)
	bad.Skeleton = good.Skeleton
	pooltest.WantError(t, one.take(roster, 1, bad), "does not bring")
	pooltest.Expect(t, "the true one", errors.Join(other.take(roster, 1, good), one.take(roster, 2, good)), "")
	if factors := one.use(one.find(good.Skeleton)); factors == nil || factors != other.use(other.find(good.Skeleton)) {
		t.Error("each agent has factors of its own")
	}
}

func TestASurveyThatIsNotWhatItNamesIsNotKept(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure())
	bare := b.update()
	bare.Survey = nil
	good := b.run.Skeleton().Since(nil)
	bad := switched(b.run.Skeleton(), 1).Since(nil)
	bad.Skeleton = good.Skeleton
	padded, empty := &message.Survey{Skeleton: good.Skeleton, Packed: append(good.Packed, 0)}, &message.Survey{Packed: []byte{0}}
	if b.signs(bad, padded, empty, &message.Survey{}, bare) || len(b.region.survey.held()) > 0 {
		t.Fatal("the agent kept a false survey, or signed without the skeleton")
	}
	if !b.signs(good, bare) || !slices.Contains(sent[message.AgentStatus](b).Skeletons, good.Skeleton) {
		t.Errorf("the agent did not sign on the true one, or say that it has that: %v", b.events)
	}
}

// The other replicas send an update without its skeleton, once the agent has said that it holds that.
func TestAReplicaCannotTakeBackASurveyOrFillAnAgentWithThem(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure())
	bare := b.update()
	bare.Survey = nil
	good := b.run.Skeleton().Since(nil)
	b.signs(good)
	for i := range 20 {
		b.signs(switched(b.run.Skeleton(), 1+i).Since(b.run.Skeleton()))
	}
	if held := len(b.region.survey.held()); held != limits.SurveysKept || !b.signs(bare) {
		t.Errorf("the agent holds %d skeletons, or does not sign: %v", held, b.events)
	}
}

// Each survey fits a frame, but one may build on another.
func TestASkeletonLargerThanAFrameIsNotKept(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure())
	equivalents := slices.Clone(b.run.Skeleton().Equivalents)
	e := model.Equivalent{Region: equivalents[1].Region}
	for bus := range 1400 {
		e.Buses = append(e.Buses, 1+bus)
		e.Ties = append(e.Ties, grid.Tie{Branch: grid.Branch{ID: 1 + bus, From: 1 + bus, To: 5000}, Neighbour: 99})
		for to := bus + 1; to < 1400; to++ {
			e.Links = append(e.Links, sparse.Edge{From: bus, To: to, Weight: 1})
		}
	}
	equivalents[1] = e
	large := message.NewSkeleton(equivalents)
	pooltest.WantError(t, b.region.survey.take(b.pool.Current(), 1, large.Since(nil)), "its bound is")
	b.region.survey.skeleton = large
	m := switched(large, 1).Since(large)
	pooltest.WantError(t, b.region.survey.take(b.pool.Current(), 1, m), "too large")
	m.Skeleton[0]++
	pooltest.WantError(t, b.region.survey.take(b.pool.Current(), 1, m), "does not bring")
}

func TestOneReplicasSurveysUseUpNeitherAnothersRoomNorThatOfTheNextInterval(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure())
	v, roster, offered := &b.region.survey, b.pool.Current(), 0
	fill := func(from int) {
		for range limits.SurveysKept {
			offered++
			m := switched(b.run.Skeleton(), offered).Since(nil)
			pooltest.Expect(t, "a survey", v.take(roster, from, m), "")
		}
	}
	fill(1)
	fill(2)
	if v.endInterval(&b.out); len(v.held()) != 2 {
		t.Errorf("an agent that took no part keeps %d skeletons of two replicas", len(v.held()))
	}
	fill(1)
}
