// Package attack holds the dishonest parties of the drill and the simulator.
//
// An attacker wraps an honest party, called its core. It holds the core's real
// keys and sits on its links, where it alters what the core sends and hides what
// the core must not learn. So no honest code has a switch that makes it lie.
// Like the state machines, an attacker has no socket, disk, clock or goroutine.
package attack

import (
	"fmt"
	"io"
	"slices"

	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// A Packet is a message that has just left its sender.
type Packet struct {
	From, To pool.Party
	Message  message.Message
}

// An Attacker decides what travels in a packet's place: the packet itself,
// nothing, or others, perhaps to other parties. It never modifies a message.
type Attacker interface {
	Intercept(Packet) []Packet
}

// A Chain passes each packet through several attackers in turn.
type Chain []Attacker

// Intercept implements Attacker.
func (c Chain) Intercept(p Packet) []Packet {
	packets := []Packet{p}
	for _, a := range c {
		var next []Packet
		for _, p := range packets {
			next = append(next, a.Intercept(p)...)
		}
		packets = next
	}
	return packets
}

// Loot is what an attacker has stolen. It is asked at each use, because a party
// that is readmitted has new keys.
type Loot struct {
	Pool func() *pool.Pool // with the newest amendments
	Keys func(pool.Party) pool.Keyring
	// An Impostor also needs its region's data, and randomness for its nonces.
	Data   func(interval uint64, region int) *grid.Region
	Random io.Reader
	// InForce gives it the region's part of the newest dispatch, or nil. Its generators
	// ramp from there, and it can bid from the opening, as its core does.
	InForce func(region int) *model.Outputs
}

// A Strike says who first misbehaved, and when.
type Strike struct {
	Party    pool.Party
	Interval uint64
	Round    uint64 // 0 if it was at the opening
}

// An Attack plays one dishonest fault. It starts by itself when it sees the
// fault's round go by, or else the final signing. It may be put on the links at
// any time before that; a replay must see the interval before its own. It is
// not safe for concurrent use.
type Attack struct {
	fault   workload.Fault
	loot    Loot
	tactic  Attacker // what this kind of fault does
	byAgent bool     // the dishonest parties are agents, not a replica
	strike  *Strike
	stopped bool
}

// New returns the attacker that plays a fault.
func New(f workload.Fault, loot Loot) (*Attack, error) {
	a := &Attack{fault: f, loot: loot}
	switch f.Kind {
	case workload.Equivocate, workload.Skew:
		a.tactic = &lie{Attack: a}
	case workload.Censor:
		a.tactic = &censor{Attack: a}
	case workload.Replay:
		a.tactic = &replay{Attack: a, victims: map[pool.Party]*recording{}}
	case workload.FalseReport:
		a.tactic, a.byAgent = &falseReport{a, once{}}, true
	case workload.BadShare:
		a.tactic, a.byAgent = &badShare{Attack: a, shares: once{}, unconfirmed: once{}}, true
	case workload.DoubleSign:
		a.tactic, a.byAgent = &doubleSign{a, map[pool.Party]*signer{}}, true
	case workload.Spoil, workload.Churn, workload.Inflate:
		a.tactic, a.byAgent = &impostors{Attack: a, agents: map[pool.Party]*Impostor{}}, true
	case workload.Usurp:
		a.tactic = &usurper{Attack: a}
	case workload.Desert:
		a.tactic = &deserter{Attack: a}
	default:
		return nil, fmt.Errorf("a %s fault needs no attacker with keys", f.Kind)
	}
	return a, nil
}

// Intercept implements Attacker.
func (a *Attack) Intercept(p Packet) []Packet {
	if !a.Concerns(p.From, p.To) {
		return []Packet{p}
	}
	// A core's own detours would take what it sends and learns past its attacker.
	if d, ok := p.Message.(*message.Detour); ok && (a.wraps(d.From) || a.wraps(d.To)) {
		return nil
	}
	return a.tactic.Intercept(p)
}

// wraps reports whether a party is a core whose messages the attacker alters. A replay alters only what its victims get.
func (a *Attack) wraps(p pool.Party) bool {
	if a.byAgent {
		return a.names(p)
	}
	return a.fault.Kind != workload.Replay && a.strike != nil && p == a.strike.Party
}

// Concerns reports whether the attacker has any use for what passes between two
// parties now. The rest need not be decoded for it.
func (a *Attack) Concerns(from, to pool.Party) bool {
	switch _, answers := a.tactic.(*impostors); {
	case a.byAgent:
		return a.names(from) || answers && a.names(to)
	case a.fault.Kind == workload.Replay:
		return a.names(to) || from.IsReplica() && to.IsReplica()
	case a.strike == nil:
		return from.IsReplica()
	}
	return from == a.strike.Party || to == a.strike.Party
}

// Open starts a censorship at the opening of its interval, before the leader
// has given itself away by a header.
func (a *Attack) Open(leader int) {
	if a.fault.Kind == workload.Censor {
		a.begin(pool.Replica(leader), uint64(a.fault.Interval), 0)
	}
}

// Struck says when the attack began, if it has.
func (a *Attack) Struck() (Strike, bool) {
	if a.strike == nil {
		return Strike{}, false
	}
	return *a.strike, true
}

// Aim moves an attack that has not struck to the round with this number.
func (a *Attack) Aim(number workload.Round) {
	if a.strike == nil {
		a.fault.Round = number
	}
}

// StartOver gives up a single lie whose teller has lost the lead to this turn with the lie still untold,
// and reports whether it has. The lie is then told in the first round that is due in this turn or a later one.
func (a *Attack) StartOver(turn uint64) bool {
	l, lies := a.tactic.(*lie)
	if !lies || a.strike == nil || a.stopped || !a.fault.StrikesOnce() || l.forgeries[0].round != nil || turn <= l.turn {
		return false
	}
	a.strike, a.tactic = nil, &lie{Attack: a, turn: turn}
	return true
}

// Stop ends a fault that lasts for some seconds, which an attacker cannot
// count. It goes on hiding what it has done.
func (a *Attack) Stop() { a.stopped = true }

func (a *Attack) begin(culprit pool.Party, interval uint64, round uint64) {
	if a.strike == nil {
		a.strike = &Strike{culprit, interval, round}
	}
}

// names reports whether the fault lists p among its agents.
func (a *Attack) names(p pool.Party) bool {
	return !p.IsReplica() && slices.Contains(a.fault.Agents, p.ID)
}

// lasts reports whether the fault has yet to end when an interval is open.
func (a *Attack) lasts(interval uint64) bool {
	return !a.stopped && (a.fault.ForS > 0 || interval <= uint64(a.fault.LastInterval()))
}

// due reports whether a round lies between the fault's start and its end.
func (a *Attack) due(interval uint64, round uint64, final bool) bool {
	f := &a.fault
	if interval == uint64(f.Interval) {
		return !a.stopped && (final || f.Round != workload.Final && int(round) >= max(int(f.Round), 1))
	}
	return interval > uint64(f.Interval) && a.lasts(interval)
}

// secret is the key that a party signs with under a roster, or nil.
func (l Loot) secret(p pool.Party, roster pool.Hash) (*pool.Secret, *pool.Roster) {
	r, err := l.Pool().Roster(roster)
	if err != nil {
		return nil, nil
	}
	return l.Keys(p).For(r, p), r
}

// issued is the header of a round that p's sender is sending out as its leader,
// or nil.
func issued(p Packet) *signed.Header {
	var h *signed.Header
	switch m := p.Message.(type) {
	case *signed.Round:
		h = &m.Header
	case *message.ShortRound:
		h = &m.Header
	case *signed.Update:
		h = &m.Header
	case *message.Final:
		h = &m.Header
	case *signed.Proposal:
		h = &m.Header
	}
	if h == nil || pool.Replica(h.Leader) != p.From {
		return nil
	}
	return h
}

// certificateIn is the certificate that a message is or, if it is a lock, holds.
func certificateIn(m message.Message) *signed.Certificate {
	switch m := m.(type) {
	case *signed.Certificate:
		return m
	case *signed.Lock:
		return &m.Certificate
	}
	return nil
}

// carrying is p with other messages in the place of its own.
func (p Packet) carrying(messages ...message.Message) []Packet {
	packets := make([]Packet, len(messages))
	for i, m := range messages {
		packets[i] = Packet{p.From, p.To, m}
	}
	return packets
}

// clone copies a message in depth. What an honest party sent always decodes.
func clone[T any, P wire.Pointer[T]](m P) P {
	c := P(new(T))
	if err := wire.Decode(wire.Encode(m), c); err != nil {
		panic("attack: an honest party's message does not decode: " + err.Error())
	}
	return c
}
