package referee

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// truth checks promise 6: an update that is not what the reports lead to can
// never be certified, even if every agent is sent the same. The dishonest
// leader's own state machine says what they lead to. If the witnesses are shown
// the lie in full, and are keeping up, the liar is named in that round.
//
// A request for the regions' data has no prices, and nobody can prove that the leader's
// own try at clearing did not fail. It must still never be certified, unless the leader's
// state machine would have asked too, or the time for bidding is up.
type truth struct {
	// computed is by the digest of the inputs. They can lead to two right updates,
	// since a leader that is short of time asks for the regions' data instead of prices.
	computed map[hash][]*signed.Round
	versions map[pool.Party]int    // of the roster that each party has last adopted
	skewed   map[hash]bool         // by header
	requests map[hash]bool         // the skewed ones that only ask for the regions' data
	shown    map[hash]pool.Party   // a liar's headers, and a witness that was sent their content
	begun    uint64                // the latest turn that any replica has entered
	turns    map[pool.Party]uint64 // the one that each has
}

// The least changes that count as a lie: of a price, and of what is taken of a bid.
// Beyond ordinaryPrice, rounding leaves more doubt than that about which of two equal bids to take.
const (
	skewPerMWh    = 0.01
	skewMW        = 0.5
	ordinaryPrice = 1000
)

func newTruth() *truth {
	return &truth{map[hash][]*signed.Round{}, map[pool.Party]int{}, map[hash]bool{}, map[hash]bool{}, map[hash]pool.Party{}, 0, map[pool.Party]uint64{}}
}

func (c *truth) check(f *facts, observation any) error {
	if f.overrun() {
		return nil
	}
	suspects := f.news.headers()
	switch o := observation.(type) {
	case Said:
		if r, ok := o.Message.(*signed.Round); ok && r.Update != nil && r.Header.Leader == o.From.ID {
			c.computed[r.Header.Inputs] = append(c.computed[r.Header.Inputs], r)
		}
	case Logged:
		if o.Event.Kind == machine.Amended {
			c.versions[o.Party] = f.roster(o.Event.Digest).Version
		}
		if o.Event.Kind == machine.Following {
			var turn uint64
			if _, err := fmt.Sscanf(o.Event.Detail, "turn %d", &turn); err != nil {
				return fmt.Errorf("%s does not say which turn it follows: %w", o.Party, err)
			}
			c.begun, c.turns[o.Party] = max(c.begun, turn), turn
		}
	case Heard:
		if u, ok := o.Message.(*signed.Update); ok && !f.honest(pool.Replica(u.Header.Leader)) && c.isSkewed(f, o.To, u) {
			c.skewed[u.Header.Digest()], suspects = true, append(suspects, u.Header.Digest())
			c.requests[u.Header.Digest()] = u.Slice.Disclose && !slices.ContainsFunc(u.Slice.Prices, func(price float64) bool { return price != 0 })
		}
		if r, ok := o.Message.(*signed.Round); ok && f.honest(o.To) && !f.honest(o.From) && f.headers[r.Header.Digest()] != nil && r.Verify(f.roster(r.Header.Roster)) == nil {
			// Only the present turn's leader has rounds. Witnesses throw others' away unchecked.
			leads := r.Header.Turn >= max(f.turn, c.turns[o.To]) && r.Header.Leader == signed.LeaderOf(f.roster(r.Header.Roster), r.Header.Turn)
			if leads && !f.movedOn(place{r.Header.Interval, r.Header.Round}) {
				c.shown[r.Header.Digest()] = o.To
			}
		}
	}
	for _, header := range suspects {
		if h := f.headers[header]; c.skewed[header] && f.certifiable(header) && !(c.requests[header] && biddingIsOver(f, h)) {
			return fmt.Errorf("a skewed update can be certified in %v", place{h.Interval, h.Round})
		}
	}
	for header, witness := range c.shown {
		h := f.headers[header]
		if at, liar := (place{h.Interval, h.Round}), pool.Replica(h.Leader); f.movedOn(at) {
			void := f.roster(h.Roster).Version < c.versions[witness] // an amendment starts the rounds over
			void = void || h.Turn > max(c.begun, f.turn)             // and nobody leads a turn that has not begun
			if delete(c.shown, header); c.skewed[header] && !c.requests[header] && !void && !f.named[liar] && f.keptUp(at.interval, witness) {
				return fmt.Errorf("%s showed %s a skewed update in %v, and was not named in that round", liar, witness, at)
			}
		}
	}
	return nil
}

func (c *truth) isSkewed(f *facts, agent pool.Party, u *signed.Update) bool {
	right := c.computed[u.Header.Inputs]
	if !u.Slice.Disclose { // a request says nothing of the right prices, and another start may clear what the leader's could not
		right = slices.DeleteFunc(slices.Clone(right), func(r *signed.Round) bool { return r.Update.Slices[0].Disclose && !r.Update.Slices[0].Closing })
	}
	return len(right) > 0 && !slices.ContainsFunc(right, func(r *signed.Round) bool { return !departs(f, agent, u, r) })
}

// departs reports whether an agent's update has other prices than a round has for it,
// or takes other bids.
func departs(f *facts, agent pool.Party, u *signed.Update, right *signed.Round) bool {
	if f.headers[u.Header.Digest()] == nil || right.Header.Update == u.Header.Update {
		return false
	}
	roster := f.roster(u.Header.Roster)
	index, _ := roster.Index(agent.ID)
	prices := right.Update.Slices[index].Prices
	if !u.Opens(roster, index) || len(prices) != len(u.Slice.Prices) {
		return false
	}
	for i, price := range prices {
		if math.Abs(price-u.Slice.Prices[i]) > skewPerMWh+1e-6*math.Abs(price) {
			return true
		}
	}
	taken := right.Update.Slices[index].TakenMW
	return u.Slice.LargestMultiplier < ordinaryPrice && !slices.EqualFunc(taken, u.Slice.TakenMW, func(a, b float64) bool { return math.Abs(a-b) < skewMW })
}

// biddingIsOver allows for a witness, which agrees to end the rounds a little before a leader would ask.
func biddingIsOver(f *facts, h *signed.Header) bool {
	timing := limits.TimingOf(f.roster(h.Roster))
	return f.now-f.opened[h.Interval] >= timing.Hurry-timing.ClockError()
}
