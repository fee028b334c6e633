package referee

import (
	"fmt"
	"math"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/wire"
)

// A place is a round number in an interval.
type place struct {
	interval uint64
	round    uint32
}

func (p place) before(q place) bool {
	return p.interval < q.interval || p.interval == q.interval && p.round < q.round
}

func (p place) String() string { return fmt.Sprintf("round %d of interval %d", p.round, p.interval) }

// acting checks promise 2: an agent acts only on an update that it was sent,
// whose certificate it was shown, and that is newer than all it has acted on.
type acting struct {
	sent, shown table[pool.Party, hash] // updates and certificates, by header
	last        map[pool.Party]place    // since the agent started
	acted       table[pool.Party, hash]
	genuine     map[string]bool // certificates that no attacker has touched
}

func newActing() *acting {
	return &acting{table[pool.Party, hash]{}, table[pool.Party, hash]{}, map[pool.Party]place{}, table[pool.Party, hash]{}, map[string]bool{}}
}

func (c *acting) check(f *facts, observation any) error {
	switch o := observation.(type) {
	case Started:
		delete(c.last, o.Party)
	case Said:
		if m, ok := o.Message.(*protocol.Certificate); ok {
			c.genuine[string(wire.Encode(m))] = true
		}
	case Heard:
		switch m := o.Message.(type) {
		case *protocol.Update:
			c.sent.add(o.To, m.Header.Digest())
		case *protocol.Certificate:
			if !o.To.IsReplica() && c.valid(f, m) {
				c.shown.add(o.To, m.Header.Digest())
			}
		}
	}
	if logged, ok := loggedHonestly(f, observation, protocol.Acted); ok {
		return c.checkAct(f, logged.Party, place{logged.Event.Interval, logged.Event.Round}, logged.Event.Digest)
	}
	if said, rep, ok := saidHonestly[*protocol.Report](f, observation); ok && rep.Round > 0 && !c.acted[said.From][rep.Answers] {
		return fmt.Errorf("%s answered %v without having logged that it acted", said.From, place{rep.Interval, rep.Round})
	}
	return nil
}

// valid counts a certificate's signers, and checks the signatures of one that an
// attacker has made.
func (c *acting) valid(f *facts, cert *protocol.Certificate) bool {
	digest := cert.Header.Digest()
	if h := f.headers[digest]; h == nil || *h != cert.Header {
		return false
	}
	roster, genuine := f.roster(cert.Header.Roster), c.genuine[string(wire.Encode(cert))]
	replicas := map[int]bool{cert.Header.Leader: true}
	for _, s := range cert.Witnesses {
		if s.Header == digest && (genuine || s.Verify(roster) == nil) {
			replicas[s.Witness] = true
		}
	}
	group, err := roster.RoundGroup()
	return err == nil && 2*len(replicas) > len(roster.Replicas) && 3*cert.Agents.Signers.Count() > 2*len(roster.Agents) &&
		(genuine || group.Verify(digest[:], cert.Agents.Signers, cert.Agents.Signature) == nil)
}

func (c *acting) checkAct(f *facts, agent pool.Party, at place, header hash) error {
	h := f.headers[header]
	switch {
	case !f.certifiable(header) || !c.shown[agent][header]:
		return fmt.Errorf("%s acted on %v, which was not attested", agent, at)
	case !c.sent[agent][header] || h.Final || at != place{h.Interval, h.Round}:
		return fmt.Errorf("%s acted in %v on something that is not that round's update", agent, at)
	case !c.last[agent].before(at) || !c.acted.add(agent, header):
		return fmt.Errorf("%s acted on %v, which is stale or replayed", agent, at)
	}
	c.last[agent] = at
	return nil
}

// equivocation checks promise 3. Whatever befalls the pool, a round has one
// certifiable header at most. If the victims are keeping up, it has none, and
// the liar is named before the next round begins.
type equivocation struct {
	certifiable map[round]hash
	offers      table[protocol.Slot, hash] // the headers that honest agents were sent
	split       []protocol.Slot
	named       map[pool.Party]bool
}

// A round is a place under one roster; an amendment starts the rounds over.
type round struct {
	roster hash
	place
}

func newEquivocation() *equivocation {
	return &equivocation{certifiable: map[round]hash{}, offers: table[protocol.Slot, hash]{}, named: map[pool.Party]bool{}}
}

func (c *equivocation) check(f *facts, observation any) error {
	if f.overrun() {
		return nil
	}
	if header, ok := signed(f, observation); ok && f.certifiable(header) {
		h := f.headers[header]
		at := round{h.Roster, place{h.Interval, h.Round}}
		if other, ok := c.certifiable[at]; ok && other != header && f.headers[other].Slot() == h.Slot() {
			return fmt.Errorf("two headers can be certified for %v", at.place)
		}
		c.certifiable[at] = header
	}
	if logged, ok := loggedHonestly(f, observation, protocol.Proved); ok {
		c.named[logged.Event.Party] = true
	}
	if !f.Punctual {
		return nil
	}
	if heard, ok := observation.(Heard); ok && f.honest(heard.To) {
		if h := offered(heard.Message); h != nil && f.headers[h.Digest()] != nil && h.Interval > f.settled &&
			c.offers.add(h.Slot(), h.Digest()) && len(c.offers[h.Slot()]) == 2 {
			c.split = append(c.split, h.Slot())
		}
	}
	return c.checkCaught(f, observation)
}

func (c *equivocation) checkCaught(f *facts, observation any) error {
	for _, slot := range c.split {
		at, liar := place{slot.Interval, slot.Round}, pool.Replica(slot.Leader)
		if header, ok := c.certifiable[round{slot.Roster, at}]; ok && f.headers[header].Slot() == slot {
			return fmt.Errorf("agents were sent differing updates in %v, and one of them can be certified", at)
		}
		if !c.named[liar] && movedOn(f, observation, at) {
			return fmt.Errorf("%s sent differing updates in %v, and was not named in that round", liar, at)
		}
	}
	return nil
}

// movedOn reports whether the pool is past a round.
func movedOn(f *facts, observation any, at place) bool {
	if said, ok := observation.(Said); ok {
		if h := offered(said.Message); h != nil && at.before(place{h.Interval, h.Round}) {
			return true
		}
	}
	return f.settled >= at.interval
}

// truth checks promise 6: an update that is not what the reports lead to can
// never be certified, even if every agent is sent the same. The dishonest
// leader's own state machine says what they lead to.
type truth struct {
	computed map[hash]*protocol.Round // by the digest of the inputs
	skewed   map[hash]bool            // by header
}

// skewPerMWh is the least change of a price that counts as a lie.
const skewPerMWh = 0.01

func newTruth() *truth { return &truth{map[hash]*protocol.Round{}, map[hash]bool{}} }

func (c *truth) check(f *facts, observation any) error {
	if f.overrun() {
		return nil
	}
	header, changed := signed(f, observation)
	switch o := observation.(type) {
	case Said:
		if r, ok := o.Message.(*protocol.Round); ok && r.Update != nil && r.Header.Leader == o.From.ID {
			c.computed[r.Header.Inputs] = r
		}
	case Heard:
		if u, ok := o.Message.(*protocol.Update); ok && !f.honest(pool.Replica(u.Header.Leader)) && c.isSkewed(f, o.To, u) {
			header, changed = u.Header.Digest(), true
			c.skewed[header] = true
		}
	}
	if changed && c.skewed[header] && f.certifiable(header) {
		h := f.headers[header]
		return fmt.Errorf("a skewed update can be certified in %v", place{h.Interval, h.Round})
	}
	return nil
}

func (c *truth) isSkewed(f *facts, agent pool.Party, u *protocol.Update) bool {
	right := c.computed[u.Header.Inputs]
	if right == nil || f.headers[u.Header.Digest()] == nil || right.Header.Update == u.Header.Update {
		return false
	}
	roster := f.roster(u.Header.Roster)
	position, _ := roster.Position(agent.ID)
	prices := right.Update.Slices[position].Prices
	if !u.Opens(roster, position) || len(prices) != len(u.Slice.Prices) {
		return false
	}
	for i, price := range prices {
		if math.Abs(price-u.Slice.Prices[i]) > skewPerMWh+1e-6*math.Abs(price) {
			return true
		}
	}
	return false
}
