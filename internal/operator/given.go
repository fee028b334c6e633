package operator

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/disk"
	"tieline.dev/tieline/internal/grid"
)

const givenPrefix = "given/"

// given is what the API was given for one interval.
type given struct {
	grid.Inputs
	encoded []byte
}

func newGiven(changes grid.Inputs) given {
	encoded, _ := json.Marshal(changes) // valid inputs are finite, so this cannot fail
	return given{changes, encoded}
}

func (g given) count() int {
	return len(g.Loads) + len(g.Offers) + len(g.Curves) + len(g.Ramps) + len(g.Telemetry) + len(g.Outages)
}

// Put records changes that hold from an interval on, in place of any given for
// that interval before. They are durable when it returns nil.
//
// An agent cannot tell that its disk is old. So the caller may name, as after,
// the last earlier interval that it gave inputs for, and is told if those are
// gone. Inputs that restate everything need no such check, and pass 0.
func (in *Inputs) Put(interval, after uint64, changes grid.Inputs) error {
	if interval == 0 || interval > grid.MaxID || after >= interval {
		return fmt.Errorf("%w: the interval must be from 1 to %d, and later than the one it builds on", ErrInvalid, grid.MaxID)
	}
	if _, err := in.base.With(changes); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	entry := newGiven(changes)

	in.mu.Lock()
	defer in.mu.Unlock()
	if _, held := in.given[after]; after != 0 && !held {
		return fmt.Errorf("%w, those of interval %d; send all inputs again, without \"after\"", ErrGap, after)
	}
	next := maps.Clone(in.given)
	next[interval] = entry
	if err := cmp.Or(in.checkUnchanged(interval, next), in.checkPutBounds(interval, next)); err != nil {
		return err
	}
	past := max(in.opened, in.settled)
	prune(next, past-min(past, keptWhole))
	if err := checkRoom(next, past); err != nil {
		return err
	}
	writes := difference(in.given, next)
	if in.lost {
		writes = append(writes, disk.Change{Key: lostKey})
	}
	if err := in.store.Write(writes); err != nil {
		return err
	}
	in.given, in.lost = next, false
	in.announce()
	return nil
}

// prune drops the changes that later ones, up to interval by, have overruled. So
// the past holds at most one change to each load, limit, cost, ramp rate and branch,
// and no telemetry.
func prune(all map[uint64]given, by uint64) {
	var buses, limits, costs, ramps, branches idSet
	newest := true
	for _, n := range slices.Backward(slices.Sorted(maps.Keys(all))) {
		if n > by {
			continue
		}
		g := all[n]
		left := given{Inputs: grid.Inputs{
			Loads: latest(g.Loads, func(l grid.Load) bool { return buses.add(l.Bus) }),
			// Curves come before offers, because one wins over a polynomial of its interval.
			Curves: latest(g.Curves, func(c grid.OfferCurve) bool { return costs.add(c.Gen) }),
			Offers: latest(g.Offers, func(o grid.Offer) bool {
				setsLimits, setsCost := limits.add(o.Gen), o.Polynomial != nil && costs.add(o.Gen)
				return setsLimits || setsCost
			}),
			Ramps:   latest(g.Ramps, func(r grid.Ramp) bool { return ramps.add(r.Gen) }),
			Outages: latest(g.Outages, func(o grid.Outage) bool { return branches.add(o.Branch) }),
		}}
		if left.count() == 0 && !newest { // the next Put may build on the newest
			delete(all, n)
		} else if left.count() < g.count() {
			all[n] = newGiven(left.Inputs)
		}
		newest = false
	}
}

// latest asks of each change, from the last to the first, whether it still counts. It
// returns those that do, in their order.
func latest[T any](changes []T, counts func(T) bool) (left []T) {
	for _, c := range slices.Backward(changes) {
		if counts(c) {
			left = append(left, c)
		}
	}
	slices.Reverse(left)
	return left
}

type idSet map[int]bool

// add reports whether the ID is new to the set.
func (s *idSet) add(id int) bool {
	if *s == nil {
		*s = idSet{}
	}
	seen := (*s)[id]
	(*s)[id] = true
	return !seen
}

func checkRoom(all map[uint64]given, past uint64) error {
	ahead, sizeBytes := 0, 0
	for n, g := range all {
		if sizeBytes += len(g.encoded); n > past {
			ahead++
		}
	}
	if ahead > maxAhead || sizeBytes > maxInputBytes {
		return fmt.Errorf("%w (%d intervals ahead, or %d MiB); send these nearer their time", ErrTooMany, maxAhead, maxInputBytes>>20)
	}
	return nil
}

// difference is what to write so that a store that holds old holds next.
func difference(old, next map[uint64]given) (writes []disk.Change) {
	key := func(n uint64) string { return givenPrefix + strconv.FormatUint(n, 10) }
	for n := range old {
		if _, stays := next[n]; !stays {
			writes = append(writes, disk.Change{Key: key(n)})
		}
	}
	for n, g := range next {
		if !bytes.Equal(old[n].encoded, g.encoded) {
			writes = append(writes, disk.Change{Key: key(n), Value: g.encoded})
		}
	}
	return writes
}

func (in *Inputs) restoreGiven(key string, encoded []byte) error {
	g := given{encoded: encoded}
	interval, err := strconv.ParseUint(strings.TrimPrefix(key, givenPrefix), 10, 31)
	if err == nil {
		err = json.Unmarshal(encoded, &g.Inputs)
	}
	if err != nil {
		return fmt.Errorf("the inputs kept in %s cannot be read: %w", in.dir, err)
	}
	// Equipment that has since left the region is passed over when they are used.
	in.given[interval] = g
	return nil
}
