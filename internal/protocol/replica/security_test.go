package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestAnUpdateMustNameTheSkeletonOfItsReports(t *testing.T) {
	b := readyIn(t, pooltest.NewSecure())
	b.objects(b.changed(b.run.Round(), func(rd *signed.Round) { rd.Skeleton[0]++ }), "names another network")
}

func TestAWitnessSignsNoDispatchThatAnOutageWouldOverload(t *testing.T) {
	p := pooltest.NewSecure()
	p.Regions[0].Ties[0].EmergencyMW = 1
	b := readyIn(t, p)
	b.run.Blind = true
	if final := b.close().run.Final(); b.countersigns(final) || !b.wait(3*time.Second).says(machine.Deposed, "") {
		t.Errorf("the witness did not object: %v", b.events)
	}
}

// An agent's audit allows some hundreds of watts, which would leave a leader the choice between two pairs. A witness allows none.
func TestAWitnessSignsNoDispatchThatAnOutageWouldOverloadByAFewWatts(t *testing.T) {
	var objector *bench
	for low, high := 1.0, 64.0; high-low > 1e-5; {
		p, rateMW := pooltest.NewSecure(), (low+high)/2
		p.Regions[0].Ties[0].EmergencyMW = rateMW
		b := readyIn(t, p)
		if b.run.Blind = true; b.countersigns(b.close().run.Final()) {
			high = rateMW
		} else {
			low, objector = rateMW, b
		}
	}
	if !objector.wait(3*time.Second).says(machine.Deposed, "is not secure") {
		t.Errorf("at the highest rating that it does not sign for, its events are %v", objector.events)
	}
}

func TestADispatchMustCommitToTheOutagesThatTheRegionsSigned(t *testing.T) {
	b := readyIn(t, pooltest.NewSecure()).close()
	b.objects(b.changed(b.run.Final(), func(rd *signed.Round) { rd.Draft.Head.Outages[0]++ }), "does not commit to the outages")
}

// Only the round that the regions converged on shows whether their answers break a pair.
func TestAStepForABrokenPairIsNotJudgedWithoutTheRoundThatWasAnswered(t *testing.T) {
	b := readyIn(t, pooltest.NewSecure())
	b.run.Finish()
	next := b.changed(b.run.Round(), func(rd *signed.Round) {
		for i := range rd.Update.Slices {
			rd.Update.Slices[i].Step++
		}
	})
	b.countersigns(next)
	_, lent := b.run.Inputs()
	b.send(leader1, &lent)
	if b.report(); b.wait(time.Second).says(machine.Deposed, "") || b.signed(next) {
		t.Errorf("the witness did not wait: %v", b.events)
	}
}
