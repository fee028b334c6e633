package referee

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// equivocation checks promise 3.
//
// Whatever befalls the pool, agents certify one header at most for a round
// number, whoever leads. And a witness that has been shown two headers for one
// slot signs neither.
//
// Nobody can know what a silent agent received, nor undo a round for a header
// that is sent after it. But if the agents were sent differing headers before a
// quorum had signed either, and are keeping up, then neither is certified, and
// the liar is named before the next round begins. A header can also reach its agent
// after its turn has ended, when the next leader has nothing to wait for. Neither is
// certified then either, and the liar is named before that leader's second round begins.
type equivocation struct {
	certified    map[place]hash
	shown        table[showing, hash]   // to honest replicas, by honest agents
	shownHeaders map[slot][]shownHeader // the first that each honest agent was sent
	split        []slot                 // with offers that differ
	turn         uint64                 // the newest that an honest party follows
	overtaken    map[slot]place         // splits that came after their turn, and the round in which each must be named
}

type showing struct {
	witness pool.Party
	slot
}

type shownHeader struct {
	agent  pool.Party
	header hash
}

func newEquivocation() *equivocation {
	return &equivocation{certified: map[place]hash{}, shown: table[showing, hash]{}, shownHeaders: map[slot][]shownHeader{}, overtaken: map[slot]place{}}
}

func (c *equivocation) check(f *facts, observation any) error {
	if heard, ok := observation.(Heard); ok && f.honest(heard.To) {
		c.hear(f, heard)
	}
	if logged, ok := observation.(Logged); ok && logged.Event.Kind == machine.Following && f.honest(logged.Party) {
		var turn uint64
		_, _ = fmt.Sscanf(logged.Event.Detail, "turn %d", &turn) // the check of promise 6 insists on this form
		c.turn = max(c.turn, turn)
	}
	for _, v := range f.news.signed {
		if err := c.checkVote(f, v); err != nil {
			return err
		}
	}
	for i, s := range c.split {
		at := place{s.Interval, s.Round}
		if due, ok := c.overtaken[s]; ok {
			if due == at && f.movedOn(at) {
				c.overtaken[s] = f.reached
			}
			at = c.overtaken[s]
		}
		if f.movedOn(at) {
			c.split = slices.Delete(c.split, i, i+1)
			return c.checkCaught(f, s)
		}
	}
	return nil
}

func (c *equivocation) hear(f *facts, heard Heard) {
	h := headerOf(heard.Message)
	if h == nil || h.Interval != f.committed+1 { // an honest leader's count too, as it may turn in mid-round
		return
	}
	digest := h.Digest()
	if signed := f.headers[digest]; signed == nil || *signed != *h {
		return
	}
	s := f.slot(h)
	if _, share := heard.Message.(*message.Share); share && f.honest(heard.From) {
		c.shown.add(showing{heard.To, s}, digest)
	}
	shownHeaders := c.shownHeaders[s]
	tooLate := func(o shownHeader) bool {
		return o.agent == heard.To || f.quorum(h, f.attested[o.header])
	}
	if heard.To.IsReplica() || offered(heard.Message) == nil || f.movedOn(place{h.Interval, h.Round}) || slices.ContainsFunc(shownHeaders, tooLate) {
		return
	}
	if len(shownHeaders) > 0 && shownHeaders[0].header != digest && !slices.Contains(c.split, s) {
		c.split = append(c.split, s)
		if h.Turn < c.turn {
			c.overtaken[s] = place{s.Interval, s.Round}
		}
	}
	c.shownHeaders[s] = append(shownHeaders, shownHeader{heard.To, digest})
}

func (c *equivocation) checkVote(f *facts, v vote) error {
	h := f.headers[v.header]
	if h == nil {
		return fmt.Errorf("%s signed a header that no leader has signed", v.voter)
	}
	at, roster := place{h.Interval, h.Round}, f.roster(h.Roster)
	if len(c.shown[showing{v.voter, f.slot(h)}]) > 1 {
		return fmt.Errorf("%s signed %v, although agents had shown it two headers for that round", v.voter, at)
	}
	if !f.quorum(h, f.attested[v.header]) || !f.majority(roster, f.attested[v.header]) {
		return nil
	}
	// An agent that has lost its disk counts as faulty for the rest of that interval.
	forgetful := f.those(func(p pool.Party) bool { return f.forgotSince(p, f.opened[h.Interval]) })
	if other, ok := c.certified[at]; ok && other != v.header && f.halvesIn(roster, forgetful) < 2*(halvesOf(roster)-len(roster.Agents)) {
		return fmt.Errorf("two headers can be certified for %v", at)
	}
	c.certified[at] = v.header
	return nil
}

func (c *equivocation) checkCaught(f *facts, s slot) error {
	heardOf := map[hash]bool{}
	for _, o := range c.shownHeaders[s] {
		if f.honest(o.agent) && f.keptUp(s.Interval, o.agent) {
			heardOf[o.header] = true
		}
	}
	at, liar := place{s.Interval, s.Round}, pool.Replica(s.Leader)
	if len(heardOf) < 2 || f.majority(f.Pool().Current(), f.hinderedSince(f.opened[s.Interval]-aftermath)) {
		return nil
	}
	if header, ok := c.certified[at]; ok && f.slot(f.headers[header]) == s {
		return fmt.Errorf("agents were sent differing updates in %v, and one of them can be certified", at)
	}
	if !f.named[liar] {
		return fmt.Errorf("%s sent differing updates in %v, and was not named in that round", liar, at)
	}
	return nil
}
