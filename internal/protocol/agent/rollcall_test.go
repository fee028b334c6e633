package agent

import (
	"errors"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestOnlyAFreshAnswerByAPresentKeyMakesAStartDecline(t *testing.T) {
	p, self := pooltest.New(4, 3), pool.Agent(1)
	retired := p.Secret(self)
	p.Rotate(self, func(*pool.Member) {})
	keys, timing := pool.Keyring{retired, p.Secret(self)}, limits.TimingOf(p.Pool.Current())
	answer := func(key *pool.Secret, nonce byte) *message.Present {
		call := message.RollCall{Nonce: pool.Hash{nonce}}
		return &message.Present{RollCall: call, Signature: key.Sign(call.Digest(p.Pool.Fingerprint(), self))}
	}
	c := NewRollCall(p.Pool, self, keys.Public(), pool.Hash{1})
	expect := func(at time.Duration, wantOver, wantDeclined bool) {
		t.Helper()
		if over, err := c.Verdict(at); over != wantOver || (err != nil) != wantDeclined {
			t.Fatalf("at %v the verdict is %t, %v", at, over, err)
		}
	}
	c.Asked(1, 0)
	c.Receive(1, answer(keys[1], 2))
	c.Receive(1, answer(retired, 1))
	expect(timing.Patience-1, false, false)
	expect(timing.Patience, true, true) // one replica is too few
	c.Asked(2, time.Second)
	c.Receive(2, new(message.Present))
	expect(time.Second+timing.Absence()-1, false, false)
	expect(time.Second+timing.Absence(), true, false)
	c.Asked(3, time.Second)
	c.Receive(3, new(message.Present))
	expect(time.Second, true, false)
	c.Receive(3, answer(keys[1], 1))
	if _, err := c.Verdict(time.Hour); !errors.Is(err, ErrRunning) {
		t.Error(err)
	}
}

func TestAnAgentAnswersRollCallsOnlySoOften(t *testing.T) {
	b := started(t)
	for _, answered := range []bool{true, false} {
		if b.send(1, &message.RollCall{}); (sent[message.Present](b) != nil) != answered {
			t.Errorf("it answers: %t", !answered)
		}
	}
}
