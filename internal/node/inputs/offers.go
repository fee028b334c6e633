package inputs

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/node/inputs/bids"
	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/node/inputs/plausible"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
)

// A pool may have an offer cap and floor. A cost that is given beyond them is turned away. But one may be there
// already: in the region's file, or from before the amendment. To sit out for that would let a new cap stop the pool,
// so it is bid at the limit. The bid has that as a curve, so its commitment opens to what was dispatched.

// ErrBeyondOfferLimits is for a cost above the pool's offer cap, or below its floor.
var ErrBeyondOfferLimits = errors.New("an offer is beyond the pool's limits")

// offersKey has the limits under which the contents are bid, so that a later run can make a bid again.
const offersKey = "offer-limits"

func (c *contents) offerLimits() (l grid.OfferLimits) {
	c.noted(offersKey, &l)
	return l
}

// noteOfferLimits reports whether those in force are new.
func (s *Store) noteOfferLimits() bool {
	changed := !s.offerLimits().Equal(s.outlook.Present.Offers)
	if changed {
		s.note(offersKey, s.outlook.Present.Offers)
	}
	return changed
}

// unclampedKey has those lists of the newest bid that the limits changed, as they were offered.
// Each is under its name and the tag of what was bid for it.
const unclampedKey = "unclamped"

func clampedName(b *bids.Bid, list int) string {
	return lists.All[list].Name + "/" + listKey(b.Tags[list])
}

func (c *contents) noteUnclamped(b *bids.Bid, offered grid.Inputs) {
	changed := map[string][]byte{}
	if !c.offerLimits().IsZero() {
		for i, encoded := range lists.Pack(offered).Encoded {
			if !bytes.Equal(encoded, b.Encoded[i]) {
				changed[clampedName(b, i)] = encoded
			}
		}
	}
	if len(changed) > 0 {
		c.note(unclampedKey, changed)
	} else {
		c.forget(unclampedKey)
	}
}

// unclamped returns the newest bid's inputs as they were offered, for an amendment that lifts a limit.
func (c *contents) unclamped(b *bids.Bid) grid.Inputs {
	var changed map[string][]byte
	c.noted(unclampedKey, &changed)
	var offered lists.Packed
	for i, encoded := range b.Encoded {
		if before, clamped := changed[clampedName(b, i)]; clamped {
			encoded = before
		}
		if encoded != nil && offered.Add(i, encoded) != nil {
			return b.Inputs
		}
	}
	return offered.Inputs
}

// checkCosts holds the costs that are stated for an interval to its limits. Other changes pass, so that a trip is never
// turned away for its unit's price. all gives each unit's range, over which a polynomial is judged.
func (s *Store) checkCosts(all *schedule.Schedule, interval uint64, stated grid.Inputs) error {
	terms := s.outlook.At(interval)
	for _, setting := range stated.Reserves {
		if err := terms.Offers.CheckReserve(plausible.Asked(setting)); err != nil {
			return fmt.Errorf("%w: in interval %d %w", ErrBeyondOfferLimits, interval, err)
		}
	}
	costs := map[int]grid.Inputs{}
	for _, o := range stated.Offers {
		if o.Polynomial != nil {
			costs[o.Gen] = grid.Inputs{Offers: []grid.Offer{o}}
		}
	}
	for _, c := range stated.Curves { // a curve wins over a polynomial
		costs[c.Gen] = grid.Inputs{Curves: []grid.OfferCurve{c}}
	}
	for _, id := range slices.Sorted(maps.Keys(costs)) {
		i, found := slices.BinarySearchFunc(terms.Region.Gens, id, func(g grid.Gen, id int) int { return g.ID - id })
		if !found { // the unit has left, or has yet to come
			continue
		}
		unit := &grid.Region{Gens: terms.Region.Gens[i : i+1]}
		for _, g := range plausible.Offered(plausible.Offered(unit.Gens, all.Inputs(unit, int(interval))), costs[id]) {
			if err := terms.Offers.Check(&g); err != nil {
				return fmt.Errorf("%w: in interval %d %w", ErrBeyondOfferLimits, interval, err)
			}
		}
	}
	return nil
}

// checkPutCosts passes a request for an interval that has opened, since that can only be a repeat.
func (s *Store) checkPutCosts(interval uint64, changes grid.Inputs, next map[uint64]given) error {
	if s.outlook.At(interval).Offers.IsZero() || interval <= s.opened || len(changes.Offers)+len(changes.Curves)+len(changes.Reserves) == 0 {
		return nil
	}
	return s.checkCosts(merge(s.files(), next, interval), interval, changes)
}

// checkFiledCosts checks only the costs that are new in the files. Rows from before a cap must not keep out the loads.
func (s *Store) checkFiledCosts(next *contents) error {
	var all *schedule.Schedule
	for _, n := range slices.Sorted(maps.Keys(next.filed)) {
		if s.outlook.At(n).Offers.IsZero() {
			continue
		}
		if all == nil {
			all = merge(next.files(), s.given, grid.MaxID)
		}
		if err := s.checkCosts(all, n, plausible.NewCosts(s.filed[n].Inputs, next.filed[n].Inputs)); err != nil {
			return err
		}
	}
	return nil
}
