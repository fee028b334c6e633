package agent

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol"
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
	b.settle(b.run.Save())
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
	b.settle(b.run.Save())
	b.open(3)
	bad := b.close().final()
	if bad.Brief.Root[0]++; b.seals(bad) || b.signs(b.final()) || sent[protocol.Inquiry](b) == nil {
		t.Fatalf("the agent did not pass over the bad copy, and audit the good one: %v", b.events)
	}
	q := sent[protocol.Inquiry](b)
	exhibit := b.run.Exhibit(b.last, q)
	if exhibit.Brief = nil; b.seals(exhibit) || !b.seals(b.run.Exhibit(b.last, q)) {
		t.Errorf("the agent sealed on an exhibit without a brief, or not on the good one: %v", b.events)
	}
}
