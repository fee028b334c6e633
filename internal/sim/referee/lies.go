package referee

import (
	"fmt"
	"math"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// equivocation checks promise 3. Whatever befalls the pool, a round has one
// certifiable header at most. If the victims are keeping up, it has none, and
// the liar is named before the next round begins.
type equivocation struct {
	certifiable map[round]hash
	offers      table[protocol.Slot, hash] // the headers that honest agents were sent
	unsalted    table[protocol.Slot, hash] // the same, whatever the terms' salts
	proven      []protocol.Slot            // with two offers
	split       []protocol.Slot            // with two unsalted ones
}

// A round is a place under one roster; an amendment starts the rounds over.
type round struct {
	roster hash
	place
}

func newEquivocation() *equivocation {
	return &equivocation{
		certifiable: map[round]hash{},
		offers:      table[protocol.Slot, hash]{}, unsalted: table[protocol.Slot, hash]{},
	}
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
	if !f.Punctual {
		return nil
	}
	if heard, ok := observation.(Heard); ok && f.honest(heard.To) {
		if h := offered(heard.Message); h != nil && f.headers[h.Digest()] != nil && h.Interval > f.settled {
			if c.offers.add(h.Slot(), h.Digest()) && len(c.offers[h.Slot()]) == 2 {
				c.proven = append(c.proven, h.Slot())
			}
			if c.unsalted.add(unsalted(h), h.Digest()) && len(c.unsalted[unsalted(h)]) == 2 {
				c.split = append(c.split, unsalted(h))
			}
		}
	}
	return c.checkCaught(f, observation)
}

func (c *equivocation) checkCaught(f *facts, observation any) error {
	for _, slot := range c.split {
		at := place{slot.Interval, slot.Round}
		if header, ok := c.certifiable[round{slot.Roster, at}]; ok && unsalted(f.headers[header]) == slot {
			return fmt.Errorf("agents were sent differing updates in %v, and one of them can be certified", at)
		}
	}
	for _, slot := range c.proven {
		at, liar := place{slot.Interval, slot.Round}, pool.Replica(slot.Leader)
		if !f.named[liar] && movedOn(f, observation, at) {
			return fmt.Errorf("%s sent differing updates in %v, and was not named in that round", liar, at)
		}
	}
	return nil
}

func unsalted(h *protocol.Header) protocol.Slot {
	slot := h.Slot()
	slot.Term = protocol.NewTerm(h.Term.Raft(), 0)
	return slot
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
// leader's own state machine says what they lead to. If the witnesses are shown
// the lie in full, and are keeping up, the liar is named in that round.
type truth struct {
	computed map[hash]*protocol.Round // by the digest of the inputs
	skewed   map[hash]bool            // by header
	shown    []hash                   // forged headers whose content a witness was sent
}

// skewPerMWh is the least change of a price that counts as a lie.
const skewPerMWh = 0.01

func newTruth() *truth { return &truth{computed: map[hash]*protocol.Round{}, skewed: map[hash]bool{}} }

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
		if r, ok := o.Message.(*protocol.Round); ok && f.Punctual && f.honest(o.To) && !f.honest(o.From) && r.Verify(f.roster(r.Header.Roster)) == nil {
			c.shown = append(c.shown, r.Header.Digest())
		}
	}
	if changed && c.skewed[header] && f.certifiable(header) {
		h := f.headers[header]
		return fmt.Errorf("a skewed update can be certified in %v", place{h.Interval, h.Round})
	}
	for _, header := range c.shown {
		h := f.headers[header]
		if at, liar := (place{h.Interval, h.Round}), pool.Replica(h.Leader); c.skewed[header] && !f.named[liar] && movedOn(f, observation, at) {
			return fmt.Errorf("%s showed the witnesses a skewed update in %v, and was not named in that round", liar, at)
		}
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
