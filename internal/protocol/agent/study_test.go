package agent

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestASkeletonIsStudiedOnlyOnceAMajorityOfTheReplicasHaveForecastIt(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure())
	s, v := b.run.Skeleton(), &b.region.survey
	forecast := &message.Forecast{Skeleton: s.Digest()}
	b.send(1, s.Since(nil), forecast, forecast)
	b.send(2, &message.Forecast{Skeleton: switched(s, 1).Digest()})
	b.send(1)
	if v.trusts(s) || b.dueStudy() != nil || !b.agentStatus(1).Preparing {
		t.Fatal("one replica's word was enough")
	}
	b.send(3, forecast)
	b.send(1)
	if !v.trusts(s) || b.agentStatus(1).Preparing {
		t.Fatal("the agent has not studied what two replicas forecast")
	}
	b.send(3, &message.Forecast{}, forecast)
	if b.dueStudy() != nil {
		t.Error("a replica that changes its word has the skeleton studied again")
	}
}

func TestAStudyOfAnotherSkeletonChangesNoAnswer(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure())
	other := message.NewSkeleton(append(b.run.Skeleton().Equivalents[:1:1], switched(message.NewSkeleton(b.run.Skeleton().Equivalents[1:]), 1).Equivalents...))
	b.send(1, other.Since(nil), &message.Forecast{Skeleton: other.Digest()})
	b.send(2, &message.Forecast{Skeleton: other.Digest()})
	b.send(1)
	if !b.region.survey.trusts(other) {
		t.Fatal("the skeleton was not studied")
	}
	if !b.signs(b.close().final()) {
		t.Errorf("the agent did not sign the dispatch: %v", b.events)
	}
}

func TestFalseSurveysOnABaseAreCountedAgainstTheirSender(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure())
	base, roster := b.run.Skeleton(), b.pool.Current()
	v := survey{skeleton: base}
	good, bad := switched(base, 1).ShortSince(base), switched(base, 2).ShortSince(base)
	bad.Skeleton = good.Skeleton
	for range limits.SurveysKept {
		pooltest.WantError(t, v.take(roster, 1, bad), "does not bring")
		pooltest.WantError(t, v.take(roster, 2, switched(base, 3).ShortSince(switched(base, 4))), "does not hold")
	}
	pooltest.WantError(t, v.take(roster, 1, good), "one network after another")
	pooltest.Expect(t, "the survey of a replica that only had the wrong base", v.take(roster, 2, good), "")
}

func TestASurveyThatNamesNoSkeletonIsNotKept(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure())
	m := b.run.Skeleton().Since(nil)
	m.Skeleton = pool.Hash{}
	pooltest.WantError(t, new(survey).take(b.pool.Current(), 1, m), "is missing")
}

func TestTheSkeletonInUseIsNotStudiedWhileAnotherIsOnOffer(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure())
	base, roster := b.run.Skeleton(), b.pool.Current()
	v := survey{skeleton: base}
	if v.unstudied(roster) != base {
		t.Fatal("it is not studied even with no other")
	}
	pooltest.Expect(t, "a survey", v.take(roster, 1, switched(base, 1).ShortSince(base)), "")
	if v.unstudied(roster) != nil {
		t.Error("a skeleton is studied before the replicas have forecast one")
	}
}
