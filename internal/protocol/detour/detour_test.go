package detour

import (
	"reflect"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// In these tests replica 1 reaches agent 1 by way of replica 2, which the test plays.
const carrier = 2

var deaf, region = pool.Replica(1), pool.Agent(1)

// A party is one end, with its own key and running time.
type party struct {
	*Ends
	t    *testing.T
	p    *pooltest.Pool
	self pool.Party
	now  time.Duration
	out  machine.Output
}

func start(t *testing.T, p *pooltest.Pool, self pool.Party, random uint64) *party {
	e := &party{t: t, p: p, self: self}
	e.Ends = New(e, random)
	return e
}

func (e *party) Party() pool.Party { return e.self }

func (e *party) SignDetour(d *message.Detour) error {
	d.Signature = e.p.Secret(e.self).Sign(d.Digest())
	return nil
}

// sent returns the last detour that the party has put out since the last call, or nil.
func (e *party) sent() (last *message.Detour) {
	for _, envelope := range e.out.Send {
		if d, ok := envelope.Message.(*message.Detour); ok && envelope.To == pool.Replica(d.Via) {
			last = d
		}
	}
	e.out.Send = nil
	return last
}

func (e *party) knock() *message.Detour {
	e.Knock(region, carrier, e.now, &e.out)
	return e.sent()
}

// say sends a message, and returns the copy that takes the detour, or nil.
func (e *party) say(m message.Message) *message.Detour {
	e.out.Post(map[pool.Party]pool.Party{deaf: region, region: deaf}[e.self], m)
	e.Copy(e.p.Pool.Current(), e.now, &e.out)
	return e.sent()
}

func (e *party) take(d *message.Detour) (m message.Message, opened bool) {
	e.t.Helper()
	m, opened, err := e.Take(e.p.Pool.Current(), d.Via, d, e.now, &e.out)
	if err != nil {
		e.t.Fatal(err)
	}
	return m, opened
}

// takes reports whether the party acts on a detour in any way.
func (e *party) takes(d *message.Detour) bool {
	m, opened := e.take(d)
	return m != nil || opened
}

// joined returns both ends of an open detour.
func joined(t *testing.T) (replica, agent *party) {
	p := pooltest.New(4, 2)
	replica, agent = start(t, p, deaf, 1<<60), start(t, p, region, 1<<62)
	if agent.takes(replica.knock()) {
		t.Fatal("a first knock, which may be a replay, has opened the detour")
	}
	if !replica.takes(agent.sent()) || !agent.takes(replica.knock()) {
		t.Fatal("the detour does not open")
	}
	return replica, agent
}

var up, down = &message.AgentStatus{ClockMs: 7}, &message.StatusToAgent{Probe: 7}

func TestAnOpenDetourCarriesMessagesBothWays(t *testing.T) {
	replica, agent := joined(t)
	if m, opened := replica.take(agent.say(up)); opened || !reflect.DeepEqual(m, up) {
		t.Errorf("the replica took %v, and the way is new: %t", m, opened)
	}
	if m, opened := agent.take(replica.say(down)); opened || *m.(*message.StatusToAgent) != *down {
		t.Errorf("the agent took %v, and the way is new: %t", m, opened)
	}
	if agent.say(&signed.NewView{}) != nil {
		t.Error("the agent sends by the detour what no carrier would pass on")
	}
}

func TestACarrierCannotAlterOrMisdirectADetour(t *testing.T) {
	replica, agent := joined(t)
	for name, c := range map[string]struct {
		change func(*message.Detour)
		signed bool
	}{
		"another message":         {func(d *message.Detour) { d.Frame = message.Encode(&message.StatusToAgent{}) }, false},
		"a later stamp":           {func(d *message.Detour) { d.Stamp++ }, false},
		"a fresher echo":          {func(d *message.Detour) { d.Echo++ }, false},
		"one for another agent":   {func(d *message.Detour) { d.To = pool.Agent(2) }, true},
		"one for another carrier": {func(d *message.Detour) { d.Via = 3 }, true},
	} {
		d := replica.say(down)
		if c.change(d); c.signed {
			_ = replica.SignDetour(d)
		}
		if m, _, err := agent.Take(agent.p.Pool.Current(), carrier, d, agent.now, &agent.out); m != nil || err == nil {
			t.Errorf("%s is not held against the carrier", name)
		}
	}
}

func TestACarrierCannotRepeatOrReorderDetours(t *testing.T) {
	replica, agent := joined(t)
	first, second := agent.say(up), agent.say(up)
	if !replica.takes(second) || replica.takes(second) || replica.takes(first) {
		t.Error("only the first to come may be taken")
	}
}

func TestACarrierCannotHoldADetourBackForLong(t *testing.T) {
	replica, agent := joined(t)
	first, second := agent.say(up), agent.say(up)
	if replica.now += limits.DetourLife - time.Millisecond; !replica.takes(first) {
		t.Error("a fresh one is not taken")
	}
	if replica.now += 2 * time.Millisecond; replica.takes(second) || replica.sent() != nil {
		t.Error("a stale one is taken, or answered")
	}
}

func TestNoDetourFromBeforeARestartIsTaken(t *testing.T) {
	replica, _ := joined(t)
	old := replica.say(down)
	// The new start may be drawn anywhere, even just after the stamp that the old detour echoes.
	for _, random := range []uint64{1, 2*old.Echo + 1000, 1 << 63} {
		if start(t, replica.p, region, random).takes(old) {
			t.Errorf("an agent that starts from %d takes it", random)
		}
	}
}

func TestADetourOutlivesARestartOfEitherEnd(t *testing.T) {
	replica, _ := joined(t)
	for _, random := range []uint64{1 << 50, 1 << 63} {
		agent := start(t, replica.p, region, random)
		replica.now += limits.Retry
		agent.take(replica.knock())
		replica.take(agent.sent())
		if replica.now += limits.Retry; !agent.takes(replica.knock()) || !replica.takes(agent.say(up)) {
			t.Error("the detour is lost with the agent's restart")
		}
		replica = start(t, replica.p, deaf, random+1)
		agent.now += limits.Retry
		agent.take(replica.knock())
		if !replica.takes(agent.sent()) || !agent.takes(replica.say(down)) {
			t.Error("the detour is lost with the replica's restart")
		}
	}
}

func TestAReplicaTakesOnlyTheDetourThatItChose(t *testing.T) {
	replica, agent := joined(t)
	replica.Knock(region, 3, replica.now, &replica.out)
	if replica.takes(agent.say(up)) {
		t.Error("it takes one from a carrier that it has dropped")
	}
	if replica.Close(region); replica.takes(agent.say(up)) {
		t.Error("it takes one although its own link works")
	}
}

func TestAnAgentSendsNothingTwiceUnlessItIsAskedTo(t *testing.T) {
	replica, agent := joined(t)
	if agent.now += limits.DetourLife + time.Millisecond; agent.say(up) != nil {
		t.Error("it goes on copying once the replica has stopped knocking")
	}
	stale, answers := replica.say(down), 0
	for range 10 {
		if agent.take(stale); agent.sent() != nil {
			answers++
		}
	}
	if answers != 1 || agent.say(up) != nil {
		t.Errorf("replays drew %d answers, or opened the detour", answers)
	}
}
