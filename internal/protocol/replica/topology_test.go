package replica

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

func switching(from, to *signed.Equivalent) *message.Switching {
	return &message.Switching{Base: from.Digest(), Lines: to.Lines, Packed: wire.Encode(to.Network.Since(&from.Network))}
}

// beforeASwitching returns a replica, and an equivalent of region 1 that is not the one which its report names.
func beforeASwitching(t *testing.T) (b *bench, earlier *signed.Equivalent) {
	b = started(t, Founded())
	b.heartbeat()
	b.run = b.p.Open()
	return b, with(b.run.Equivalents[0], func(e *signed.Equivalent) { e.Network.Links[0].Weight++ })
}

func TestASwitchingCostsAReplicaThatLacksItsBaseOneRequest(t *testing.T) {
	for _, held := range []bool{true, false} {
		b, earlier := beforeASwitching(t)
		agent, e := pool.Agent(1), b.run.Equivalents[0]
		if held {
			b.send(agent, earlier)
		}
		b.send(agent, switching(earlier, e), b.run.Reports[0])
		need := sent[message.GetByDigest](b)
		if asked := need != nil && slices.Contains(need.Digests, e.Digest()); asked == held || (b.it.reports.Newest(0) != nil) != held {
			t.Errorf("the base is held: %t, and the replica asks for %v", held, need)
		}
	}
}

// inStudy returns a replica whose node is studying region 1's new lines, and which has the report that needs them.
func inStudy(t *testing.T) (b *bench, lines *signed.Lines) {
	b, _ = beforeASwitching(t)
	lines = b.run.Topologies[0].Lines
	earlier := with(lines, func(l *signed.Lines) { l.Wiring.Lines[0].MWPerRad++ })
	m := &message.Rewiring{Difference: *lines.Wiring.Since(earlier.Wiring)}
	if _, err := m.On(b.p.Pool, earlier); err != nil {
		t.Fatal(err)
	}
	b.receiver.onRewiring(pool.Agent(1), m)
	b.send(pool.Agent(1), b.run.Equivalents[0], b.run.Reports[0])
	return b, lines
}

func asksFor(b *bench, lines *signed.Lines) bool {
	need := sent[message.GetByDigest](b)
	return need != nil && slices.Contains(need.Digests, lines.Digest())
}

func TestLinesThatAreBeingStudiedAreNotAskedFor(t *testing.T) {
	b, lines := inStudy(t)
	if asksFor(b, lines) {
		t.Error("they are")
	}
	if b.send(pool.Agent(1), lines); b.TopologyOf(b.run.Reports[0]).Lines == nil {
		t.Error("they are not taken")
	}
}

func TestLinesWhoseStudyIsLostAreAskedForAfterAGrace(t *testing.T) {
	b, lines := inStudy(t)
	asked := false
	for waited := time.Duration(0); waited <= limits.LongGrace && !asked; waited += limits.Tick {
		b.heartbeat()
		asked = asksFor(b.wait(limits.Tick), lines)
	}
	if !asked {
		t.Error("they are not")
	}
}

func TestAnAgentCannotKeepAReplicaBusyWithSwitchings(t *testing.T) {
	b, earlier := beforeASwitching(t)
	agent, e := pool.Agent(1), b.run.Equivalents[0]
	b.send(agent, earlier, switching(earlier, earlier), switching(earlier, e))
	if b.receiver.topologies.Find(1, e.Digest()).Equivalent != nil {
		t.Error("two differences were applied at once")
	}
	if b.wait(limits.Retry).send(agent, switching(earlier, e)); b.receiver.topologies.Find(1, e.Digest()).Equivalent == nil {
		t.Error("a later one was not applied")
	}
}

func TestASwitchingMakesNoEquivalentThatCouldNotHaveBeenSent(t *testing.T) {
	for want, change := range map[string]func(*signed.Equivalent){
		"sane weights": func(e *signed.Equivalent) { e.Network.Links[0].Weight = 1e90 },
		"its bound is": func(e *signed.Equivalent) {
			for bus := range 100 {
				e.Network.Buses = append(e.Network.Buses, 1000+bus)
			}
		},
	} {
		b, earlier := beforeASwitching(t)
		b.send(pool.Agent(1), earlier)
		b.rejects(pool.Agent(1), switching(earlier, with(earlier, change)), want)
	}
	b, earlier := beforeASwitching(t)
	b.send(pool.Agent(1), earlier)
	b.rejects(pool.Agent(1), &message.Switching{Base: earlier.Digest(), Packed: []byte{1}}, "ends early")
}
