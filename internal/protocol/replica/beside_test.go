package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// nextToLead returns a witness of turn 2 that holds every region's opening report.
func nextToLead(t *testing.T, p *pooltest.Pool) *bench {
	b := readyIn(t, p)
	b.run.Turn = 2
	b.send(peer2, b.statusOfPeer(2))
	return b.wait(b.it.timing.Silence / 2)
}

func TestAWitnessSignsTheUpdatesThatItHasSolvedItselfWithoutBeingSentThem(t *testing.T) {
	for _, p := range []*pooltest.Pool{pooltest.New(4, 3), pooltest.NewSecure()} {
		for b := nextToLead(t, p); !b.run.Closed(); {
			rd := b.run.Round()
			if b.status.Solves != markOf(rd.Inputs) {
				t.Fatalf("it does not say that it solves round %d", rd.Header.Round)
			}
			b.forget()
			if b.show(rd.Header); !b.signed(rd) || b.askedFor(rd) {
				t.Fatalf("round %d signed: %t; asked for: %t; %v", rd.Header.Round, b.signed(rd), b.askedFor(rd), b.events)
			}
			b.answer(rd)
		}
	}
}

func TestOnlyTheWitnessesThatTheLeaderNeedsSolveBesideIt(t *testing.T) {
	b := ready(t)
	if b.wait(b.it.timing.Silence / 2); b.status.Solves != 0 {
		t.Error("no witness is left that checks")
	}
}

func TestAWitnessTakesItsOwnUpdateForNoOtherHeader(t *testing.T) {
	for name, change := range map[string]func(*signed.Round){
		"prices": func(rd *signed.Round) { rd.Update.Slices[1].Prices[0]++ },
		"inputs": func(rd *signed.Round) { rd.Inputs[1].Digest[0]++ },
		"parent": func(rd *signed.Round) { rd.Header.Parent[0]++ },
		"turn":   func(rd *signed.Round) { rd.Header.Turn += 3 },
		"chain":  func(rd *signed.Round) { rd.Header.Previous[0]++ },
	} {
		b := nextToLead(t, pooltest.New(4, 3))
		lie := b.changed(b.run.Round(), change)
		if b.show(lie.Header); b.signed(lie) || b.countersigns(lie) {
			t.Errorf("it signs for other %s", name)
		}
	}
}

func TestAnUpdateThatDiffersIsAskedForAtOnceAndNamesOnlyALiar(t *testing.T) {
	b := nextToLead(t, pooltest.New(4, 3))
	lie := b.changed(b.run.Round(), func(rd *signed.Round) { rd.Update.Slices[1].Prices[0]++ })
	if b.show(lie.Header); !b.askedFor(lie) || b.bars(peer2) {
		t.Errorf("asked for the content: %t; barred without it: %t", b.askedFor(lie), b.bars(peer2))
	}
	if b.send(peer2, lie); !b.bars(peer2) {
		t.Error("the liar is not named")
	}

	// A witness that has lost its caches may round differently.
	b = nextToLead(t, pooltest.New(4, 3))
	b.witness.solved.body.Update.Slices[1].Prices[0] += 1e-12
	b.witness.solved.body.Bind()
	honest := b.run.Round()
	if b.show(honest.Header); !b.askedFor(honest) || !b.countersigns(honest) {
		t.Errorf("asked for the content: %t; %v", b.askedFor(honest), b.events)
	}
}

func TestAWitnessThatSolvesBesideTheLeaderStillDefendsAnIgnoredRegion(t *testing.T) {
	b := nextToLead(t, pooltest.New(4, 3))
	rd := b.run.Round()
	b.send(pool.Agent(2), b.run.Alter(1, func(rep *signed.Report) { rep.Incarnation++ }))
	b.witness.forward(b.it.reports.Newest(1), new(signed.Objects))
	longAgo := b.witness.forwarded[1]
	longAgo.at -= b.it.watch.Scale(b.it.timing.Objection) + limits.Tick
	b.witness.forwarded[1] = longAgo
	if b.show(rd.Header); b.askedFor(rd) || !b.says(machine.Deposed, "ignores the reports of region 2") {
		t.Errorf("asked for the content: %t; %v", b.askedFor(rd), b.events)
	}
}

func TestAWitnessSolvesBesideALeaderThatGoesOnWithoutAMissingRegion(t *testing.T) {
	b := nextToLead(t, pooltest.New(4, 3)).close()
	b.countersigns(b.run.Final())
	b.commit(b.run.Save())
	b.open(3)
	if b.wait(1500 * time.Millisecond).report(); b.status.Solves != 0 {
		t.Fatal("it solves without a region that is not missing yet")
	}
	b.wait(1500 * time.Millisecond)
	if out, _ := b.it.register.Out(2); out || b.status.Solves != markOf(b.run.Round().Inputs) {
		t.Errorf("the region is left out: %t, and the witness solves %x", out, b.status.Solves)
	}
}
