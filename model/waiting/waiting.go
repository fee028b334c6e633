// Package waiting is a model of how long liars can keep a seal waiting for its write to the vault.
//
// A region is left out only once the witnesses have run out of patience with it, whatever the leader says. So no liar
// can have it left out by this wait, if the wait is bounded. The model counts it in hops, each of which is one message's
// delay. It follows one write through internal/protocol/vault: writer.go, settle.go and witness.go.
//
// Of three replicas one lies. So does one region, which sends no echo, and so every correct copy's echo is needed.
// Two copies stand for them all. In each hop the lying replica may sign a new inventory for either peer or both, and
// tell each copy that it holds everything or nothing. It never answers the writer, since an answer could only help.
package waiting

import (
	"errors"
	"fmt"

	"tieline.dev/tieline/model/search"
)

// Variants each take one rule away. README.md says what they do.
var Variants = []string{"MARKS_ON_ONE_WORD", "ECHO_GIVES_WAY"}

const (
	correct   = 2 // replicas
	liar      = correct
	agents    = 2
	maxGossip = 3
	forged    = 255 // a tick that no replica holds

	// listedAt is the hop in which the replicas list the note. The entry, the note and the request to settle take two each.
	listedAt = 5
)

type config struct {
	gossip  int // how many hops a replica takes to get a peer's inventory, with its notes
	hops    int // the longest wait that is right
	variant string
}

func (c *config) is(variant string) bool { return c.variant == variant }

// Check searches one setting for runs that break the named properties.
func Check(setting, names []string) (search.Result, error) {
	c := &config{gossip: 1, hops: 10}
	var err error
	c.variant, err = search.ReadSetting(setting, map[string][]any{"gossip": {&c.gossip}, "hops": {&c.hops}}, Variants)
	if err != nil {
		return search.Result{}, err
	}
	if c.gossip < 1 || c.gossip > maxGossip || c.hops >= forged {
		return search.Result{}, errors.New("the case is too large for a state")
	}
	chosen, err := search.Select(c, properties, names)
	if err != nil {
		return search.Result{}, err
	}
	return search.All(c, chosen), nil
}

// ticks name an inventory of each replica. A correct replica's is 1 if that lists the write.
type ticks [correct + 1]uint8

func (t ticks) with(o ticks) ticks {
	for i := range t {
		t[i] = max(t[i], o[i])
	}
	return t
}

type replica struct {
	held    ticks
	gossip  [maxGossip]ticks // on its way from the correct peer, soonest first
	waiting [agents]ticks
	counted [agents]bool // an echo that names its own inventory
}

func (r *replica) hasSettled() bool { return r.counted == [agents]bool{true, true} }

type state struct {
	hop       uint8
	replicas  [correct]replica
	marked    [agents]ticks
	confirmed bool
}

var properties = map[string]func(*config, *state) bool{
	"bounded": func(c *config, s *state) bool { return s.confirmed || int(s.hop) < c.hops },
}

// Start implements search.Model.
func (c *config) Start() state { return state{} }

// A move is what the lying replica does in a hop. Each field has a bit for each of those that it may do it to.
type move struct{ inventory, boast int }

func (m move) String() string {
	return fmt.Sprintf("the liar signs an inventory for replicas %02b, and boasts to copies %02b", m.inventory, m.boast)
}

// Next implements search.Model.
func (c *config) Next(s *state, f func(*state, move)) {
	if s.confirmed || int(s.hop) >= c.hops {
		return
	}
	for inventory := range 1 << correct {
		for boast := range 1 << agents {
			m := move{inventory, boast}
			t := state{hop: s.hop + 1}
			for j := range t.replicas {
				t.replicas[j] = c.stepReplica(s, j, m)
			}
			for i := range t.marked {
				t.marked[i] = c.mark(s, i, m)
			}
			t.confirmed = s.replicas[0].hasSettled() && s.replicas[1].hasSettled()
			f(&t, m)
		}
	}
}

// stepReplica is settler.step, on what was sent in the hop before.
func (c *config) stepReplica(s *state, j int, m move) replica {
	r := s.replicas[j]
	r.gossip[c.gossip-1] = s.replicas[1-j].held
	r.held = r.held.with(r.gossip[0])
	copy(r.gossip[:], append(r.gossip[1:len(r.gossip):len(r.gossip)], ticks{}))
	if m.inventory>>j&1 == 1 {
		r.held[liar] = s.hop + 1
	}
	if s.hop+1 >= listedAt {
		r.held[j] = 1
	}
	for i, newest := range s.marked {
		if c.is("ECHO_GIVES_WAY") {
			r.waiting[i] = newest
		}
		for range 2 { // as in echoes.count
			if r.held.with(r.waiting[i]) == r.held {
				r.counted[i], r.waiting[i] = r.counted[i] || r.waiting[i][j] == 1, newest
			}
		}
	}
	return r
}

// mark is Witness.Step.
func (c *config) mark(s *state, agent int, m move) ticks {
	next := s.marked[agent]
	for i := range next {
		first, second := s.replicas[0].held[i], s.replicas[1].held[i]
		switch {
		case m.boast>>agent&1 == 0:
			next[i] = max(next[i], min(first, second))
		case c.is("MARKS_ON_ONE_WORD"):
			next[i] = forged
		default:
			next[i] = max(next[i], first, second)
		}
	}
	return next
}

// Pack implements search.Model.
func (c *config) Pack(s *state) state { return *s }

// Unpack implements search.Model.
func (c *config) Unpack(k *state) state { return *k }
