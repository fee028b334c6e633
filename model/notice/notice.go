// Package notice is a model of the replicas' pledges and notices: see internal/protocol/signer/notice.go.
//
// It has one interval, with one ballot in each turn. Of three replicas one lies, and so does one of four agents.
// Agents' votes are counted in halves, since some regions may have two copies: see committing/halves.go.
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
	regions  = 3 // the honest ones
	whole    = 2 // halves of a region's vote
	quorum   = 4 // correct halves, with the liar's two
	all      = 1<<replicas - 1
	maxTurns = 3
)

// Variants each take one rule away.
var Variants = []string{
	"PLEDGE_WHILE_LOCKED", "RECEIPT_AFTER_PLEDGE", "SIGNS_AFTER_NOTICE", "ANY_LOCK_OVERRULES", "MAJORITY_NOTICE",
	"NOTICE_WITHOUT_PLEDGES", "NO_LOCK_OVERRULES", "NO_RELEASE", "RELEASE_ONLY_FROM_THE_VOID", "RELEASE_CONFIRMERS",
	"PLEDGE_AFTER_RECEIPT", "COPY_COUNTS_WHOLE", "COPIES_OVERRULE",
}

type config struct {
	turns   int
	stolen  int // 1 if the liar has every replica's key
	steady  int // 1 if no agent restarts, which leaves room for more copies
	pairs   int // the regions that have two copies, which follow the replicas among the voters
	variant string
}

func (c *config) voters() int { return replicas + regions + c.pairs }

// weight is what an agent's vote counts for.
func (c *config) weight(voter int) uint8 {
	if voter < replicas+2*c.pairs && !c.is("COPY_COUNTS_WHOLE") {
		return 1
	}
	return whole
}

func (c *config) is(variant string) bool { return c.variant == variant }

// Check searches one setting for runs that break the named properties.
func Check(setting, names []string) (search.Result, error) {
	c := &config{turns: 2}
	var err error
	c.variant, err = search.ReadSetting(setting, map[string][]any{
		"turns": {&c.turns}, "stolen": {&c.stolen}, "pairs": {&c.pairs}, "steady": {&c.steady},
	}, Variants)
	if err != nil {
		return search.Result{}, err
	}
	if c.turns > maxTurns || c.pairs > regions {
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
	voters           [replicas + 2*regions]voter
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
	for i := range c.voters() {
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
			if i < replicas || c.steady == 0 {
				try("restarts, and adopts", l, func(_ *state, v *voter) { v.adopt(l) })
			}
			c.confirm(s, i, l, try)
		}
		if s.voters[i].noticed > 0 && c.overruled(s) {
			try("withdraws its notice against", vote{s.voters[i].noticed, dispatch}, func(_ *state, v *voter) { v.noticed = 0 })
		}
	}
}

// overruled is notifier.overrule: more halves than can be dishonest say that they have confirmed the dispatch.
func (c *config) overruled(s *state) bool {
	if c.is("COPIES_OVERRULE") {
		return true // the lying region's two copies are more than one agent
	}
	return slices.ContainsFunc(s.voters[replicas:], func(v voter) bool { return v.lock.outcome == dispatch && v.adopted == 0 })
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
				t.tally(p).shares = min(t.tally(p).shares+c.weight(i), quorum)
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
			t.tally(l).confirmations = min(t.tally(l).confirmations+c.weight(i), quorum)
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

// A key is a state in a third of the room. Each field of a voter or a tally takes a few bits.
type key struct {
	voters           [replicas + 2*regions]uint16
	tallies          [maxTurns][outcomes]uint8
	pledges, notices [maxTurns]uint8
}

// Pack implements search.Model. It puts the copies in order, and the other agents.
func (c *config) Pack(s *state) key {
	k := key{pledges: s.pledges, notices: s.notices}
	for i, v := range s.voters[:c.voters()] {
		low := v.turn | v.promised<<2 | v.lock.turn<<4 | v.lock.outcome<<6 | v.adopted<<7
		high := v.confirmed | v.pledged<<2 | v.noticed<<4 | v.receipted<<6
		k.voters[i] = uint16(high)<<8 | uint16(low)
	}
	for turn := range s.tallies {
		for outcome, t := range s.tallies[turn] {
			k.tallies[turn][outcome] = t.shares | t.confirmations<<3 | t.countersignatures<<6 | t.receipts<<7
		}
	}
	slices.Sort(k.voters[replicas : replicas+2*c.pairs])
	slices.Sort(k.voters[replicas+2*c.pairs : c.voters()])
	return k
}

// Unpack implements search.Model.
func (c *config) Unpack(k *key) state {
	s := state{pledges: k.pledges, notices: k.notices}
	for i, bits := range k.voters {
		low, high := uint8(bits), uint8(bits>>8)
		s.voters[i] = voter{
			turn: low & 3, promised: low >> 2 & 3, lock: vote{low >> 4 & 3, low >> 6 & 1}, adopted: low >> 7,
			confirmed: high & 3, pledged: high >> 2 & 3, noticed: high >> 4 & 3, receipted: high >> 6,
		}
	}
	for turn := range k.tallies {
		for outcome, t := range k.tallies[turn] {
			s.tallies[turn][outcome] = tally{shares: t & 7, confirmations: t >> 3 & 7, countersignatures: t >> 6 & 1, receipts: t >> 7}
		}
	}
	return s
}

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
