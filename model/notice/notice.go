// Package notice is a model of the replicas' pledges and notices: see internal/protocol/signer/notice.go.
//
// It has one interval, with one ballot in each turn. Of three replicas one lies, and so does one of four agents.
// The liars sign everything. Correct voters restart at will, and then adopt any lock that they are shown.
package notice

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/model/search"
)

const (
	refusal = iota
	dispatch
	outcomes
	newRefusal = outcomes // which only the leader that comes after the faults puts forward
)

const (
	replicas = 2 // the correct ones, which come first among the voters
	agents   = 3
	quorum   = 2 // correct agents, with the liar
	all      = 1<<replicas - 1
	maxTurns = 3
)

// Variants each take one rule away.
var Variants = []string{
	"PLEDGE_WHILE_LOCKED", "RECEIPT_AFTER_PLEDGE", "SIGNS_AFTER_NOTICE", "ANY_LOCK_OVERRULES", "MAJORITY_NOTICE",
	"NOTICE_WITHOUT_PLEDGES", "NO_LOCK_OVERRULES", "NO_RELEASE", "RELEASE_ONLY_FROM_THE_VOID", "RELEASE_CONFIRMERS",
	"PLEDGE_AFTER_RECEIPT",
}

type config struct {
	turns   int
	stolen  int // 1 if the liar has every replica's key
	variant string
}

func (c *config) is(variant string) bool { return c.variant == variant }

// Check searches one setting for runs that break the named properties.
func Check(setting, names []string) (search.Result, error) {
	c := &config{turns: 2}
	var err error
	c.variant, err = search.ReadSetting(setting, map[string][]any{"turns": {&c.turns}, "stolen": {&c.stolen}}, Variants)
	if err != nil {
		return search.Result{}, err
	}
	if c.turns > maxTurns {
		return search.Result{}, errors.New("the case is too large for a packed state")
	}
	chosen, err := search.Select(c, properties, names)
	if err != nil {
		return search.Result{}, err
	}
	return search.All(c, chosen), nil
}

// A vote is an outcome in the ballot of a turn. The zero vote is none.
type vote struct{ turn, outcome uint8 }

type voter struct {
	turn, promised   uint8
	lock             vote
	adopted          uint8 // 1 if it has not confirmed that lock's outcome
	confirmed        uint8 // an agent's last turn for that, so that it is counted once
	receipted        uint8 // 1 if a replica has ever given a receipt for the dispatch
	pledged, noticed uint8 // a replica's last turn for each
}

// A tally counts the correct voters' signatures on one vote, as far as they are needed.
type tally struct{ shares, countersignatures, receipts, confirmations uint8 }

type state struct {
	voters           [replicas + agents]voter
	tallies          [maxTurns][outcomes]tally
	pledges, notices [maxTurns]uint8 // the set of replicas that have signed in each turn
}

func (s *state) tally(p vote) *tally { return &s.tallies[p.turn-1][p.outcome] }

// One correct replica makes a majority with the liar.
func (c *config) majority(correct uint8) bool { return correct > 0 || c.stolen != 0 }

func (c *config) certified(s *state, p vote) bool {
	return s.tally(p).shares == quorum && c.majority(s.tally(p).countersignatures)
}

func (c *config) pledgedByAll(s *state, turn uint8) bool {
	return turn > 0 && (s.pledges[turn-1] == all || c.stolen != 0)
}

// locks lists every vote that has a certificate, oldest first.
func (c *config) locks(s *state) (list []vote) {
	for turn := range uint8(c.turns) {
		for outcome := range uint8(outcomes) {
			if p := (vote{turn + 1, outcome}); c.certified(s, p) {
				list = append(list, p)
			}
		}
	}
	return list
}

// maySign is Voter.Sign and barsDispatch. earlier is the turn of a lock on the same outcome, or 0.
func (c *config) maySign(v *voter, p vote, earlier uint8) bool {
	overruled := earlier > v.noticed && !c.is("NO_LOCK_OVERRULES") || earlier > 0 && c.is("ANY_LOCK_OVERRULES")
	barred := p.outcome == dispatch && v.noticed > 0 && !overruled
	if barred && !c.is("SIGNS_AFTER_NOTICE") {
		return false
	}
	free := v.lock.turn == 0 || v.lock.outcome == p.outcome || earlier > v.lock.turn
	return free && p.turn >= v.turn && p.turn > v.promised
}

func (v *voter) adopt(l vote) {
	if l.turn <= v.lock.turn {
		return
	}
	if v.lock.turn == 0 || v.lock.outcome != l.outcome {
		v.adopted = 1
	}
	v.lock, v.promised, v.turn = l, max(v.promised, l.turn), max(v.turn, l.turn)
}

// release is Voter.Release, for a lock that the pledges of some turn void.
func (c *config) release(v *voter, void vote, pledged uint8) {
	if v.lock.turn == 0 || c.is("NO_RELEASE") {
		return
	}
	if !c.is("RELEASE_ONLY_FROM_THE_VOID") {
		v.adopt(void)
	}
	if voids(pledged, v.lock) && (v.adopted == 1 || c.is("RELEASE_CONFIRMERS")) {
		v.lock, v.adopted = vote{}, 0
	}
}

func voids(pledged uint8, l vote) bool { return l.outcome == dispatch && l.turn <= pledged }

// Start implements search.Model.
func (c *config) Start() state { return state{} }

// Next implements search.Model.
func (c *config) Next(s *state, f func(*state, move)) {
	locks := c.locks(s)
	var t state
	for i := range s.voters {
		if i < replicas && c.stolen != 0 {
			continue // the liar can sign all that a replica would
		}
		try := func(does string, p vote, change func(*state, *voter)) {
			t = *s
			change(&t, &t.voters[i])
			if t != *s {
				f(&t, move{i, does, p})
			}
		}
		for turn := uint8(1); int(turn) <= c.turns; turn++ {
			c.sign(s, i, turn, locks, try)
			if i < replicas {
				c.lapse(s, i, turn, try)
			}
			for _, l := range locks {
				if c.pledgedByAll(s, turn) && voids(turn, l) {
					try("is released from", l, func(_ *state, v *voter) { c.release(v, l, turn) })
				}
			}
		}
		for _, l := range locks {
			try("restarts, and adopts", l, func(_ *state, v *voter) { v.adopt(l) })
			c.confirm(s, i, l, try)
		}
	}
}

// An attempt makes a voter's move on a copy of the state.
type attempt func(does string, p vote, change func(*state, *voter))

func (c *config) sign(s *state, i int, turn uint8, locks []vote, try attempt) {
	var earlier [outcomes]uint8
	for _, l := range locks {
		if l.turn < turn {
			earlier[l.outcome] = l.turn
		}
	}
	for outcome := range uint8(outcomes) {
		p := vote{turn, outcome}
		if !c.maySign(&s.voters[i], p, earlier[outcome]) {
			continue
		}
		try("signs", p, func(t *state, v *voter) {
			v.turn, v.promised = turn, turn
			if i < replicas {
				t.tally(p).countersignatures = 1
			} else {
				t.tally(p).shares = min(t.tally(p).shares+1, quorum)
			}
		})
	}
}

func (c *config) confirm(s *state, i int, l vote, try attempt) {
	v := &s.voters[i]
	switch {
	case l.turn < v.turn || l.turn == v.confirmed:
		return
	case i >= replicas && !c.majority(s.tally(l).receipts):
		return
	case voids(v.pledged, l) && !c.is("RECEIPT_AFTER_PLEDGE"):
		return
	}
	try("confirms", l, func(t *state, v *voter) {
		v.adopt(l)
		v.adopted = 0
		if i < replicas {
			t.tally(l).receipts = 1
			if l.outcome == dispatch && !c.is("PLEDGE_AFTER_RECEIPT") && !c.is("PLEDGE_WHILE_LOCKED") {
				v.receipted = 1
			}
		} else {
			v.confirmed = l.turn
			t.tally(l).confirmations = min(t.tally(l).confirmations+1, quorum)
		}
	})
}

// lapse is Replica.Pledge and Replica.GiveNotice.
func (c *config) lapse(s *state, i int, turn uint8, try attempt) {
	v := &s.voters[i]
	if turn < v.turn || v.receipted == 1 || v.lock.outcome == dispatch && !c.is("PLEDGE_WHILE_LOCKED") {
		return
	}
	try("pledges against", vote{turn, dispatch}, func(t *state, v *voter) {
		v.turn, v.pledged = turn, turn
		t.pledges[turn-1] |= 1 << i
	})
	if v.pledged == turn && (c.pledgedByAll(s, turn) || c.is("NOTICE_WITHOUT_PLEDGES")) {
		try("gives notice against", vote{turn, dispatch}, func(t *state, v *voter) {
			v.noticed = turn
			t.notices[turn-1] |= 1 << i
		})
	}
}

// Pack implements search.Model. The agents are alike, so it puts them in order.
func (c *config) Pack(s *state) state {
	t := *s
	rank := func(v voter) (n int) {
		for _, field := range [...]uint8{v.turn, v.promised, v.lock.turn, v.lock.outcome, v.adopted, v.confirmed} {
			n = n<<2 | int(field)
		}
		return n
	}
	slices.SortFunc(t.voters[replicas:], func(a, b voter) int { return rank(a) - rank(b) })
	return t
}

// Unpack implements search.Model.
func (c *config) Unpack(k *state) state { return *k }

type move struct {
	voter int
	does  string
	p     vote
}

func (m move) String() string {
	who := fmt.Sprint("agent ", m.voter-replicas+1)
	if m.voter < replicas {
		who = fmt.Sprint("replica ", m.voter+1)
	}
	return fmt.Sprintf("%s %s the %s of turn %d", who, m.does, [...]string{"refusal", "dispatch"}[m.p.outcome], m.p.turn)
}
