package agent

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Two runs of one copy of an agent count as a faulty one. So a folder that starts in a new place calls the roll, and
// declines if a running copy answers through any replica. The answer is signed, and is to a fresh number, so a liar can
// neither make one up nor repeat one, nor have the region's other copy give it.

// A RollCall needs no Agent, whose links would displace those of a running copy.
type RollCall struct {
	Message message.RollCall

	pool     *pool.Pool
	self     pool.Party
	keys     []pool.Key
	askedAt  map[int]time.Duration // by replica
	unlinked map[int]bool
	heardBy  int
}

// ErrRunning is why a start declines.
var ErrRunning = errors.New("another copy of the agent is running")

// NewRollCall begins one with a nonce that has just been drawn. Its times count from now.
// keys are all that the agent has, oldest first.
func NewRollCall(p *pool.Pool, self pool.Party, keys []pool.Key, nonce pool.Hash) *RollCall {
	// The running copy may have moved on to a newer key. An older one may be a thief's.
	if m := p.Current().Member(self); m != nil {
		keys = keys[max(slices.Index(keys, m.Keys.Message), 0):]
	}
	return &RollCall{message.RollCall{Nonce: nonce}, p, self, keys, map[int]time.Duration{}, map[int]bool{}, 0}
}

// Asked notes that a replica has been sent the call.
func (c *RollCall) Asked(replica int, at time.Duration) { c.askedAt[replica] = at }

// Receive takes an answer from a replica that has been asked.
func (c *RollCall) Receive(replica int, m *message.Present) {
	digest := c.Message.Digest(c.pool.Fingerprint(), c.self)
	if slices.ContainsFunc(c.keys, func(k pool.Key) bool { return k.Verify(digest, m.Signature) }) {
		c.heardBy = replica
	} else {
		c.unlinked[replica] = true
	}
}

// Verdict reports whether the call is over, and why the start must decline, if it must. A replica keeps its link to a
// machine that has lost its power for a while, and a liar may say nothing. So silence is waited for only so long.
func (c *RollCall) Verdict(now time.Duration) (over bool, err error) {
	roster := c.pool.Current()
	timing, asked := limits.TimingOf(roster), slices.Sorted(maps.Values(c.askedAt))
	switch {
	case c.heardBy != 0:
		return true, fmt.Errorf("%w, and has just answered through replica %d", ErrRunning, c.heardBy)
	case len(c.unlinked) == len(roster.Replicas):
		return true, nil
	case len(asked) >= roster.Majority():
		return now >= asked[roster.Majority()-1]+timing.Absence(), nil
	case now >= timing.Patience:
		return true, fmt.Errorf("only %d of the %d replicas could be asked whether the agent is running", len(asked), len(roster.Replicas))
	}
	return false, nil
}

// Glance is Verdict for a plain start, which goes on as soon as a majority have no link to another copy.
func (c *RollCall) Glance(now time.Duration) (over bool, err error) {
	over, err = c.Verdict(now)
	return over || len(c.unlinked) >= c.pool.Current().Majority(), err
}

// onRollCall answers each replica only so often. An honest one repeats the call.
func (a *Agent) onRollCall(from int, m *message.RollCall) {
	if a.line.replicas[from].rollCall.Due(a.clock.Running, limits.Heartbeat/2) {
		a.out.Post(pool.Replica(from), a.signer.Present(m))
	}
}
