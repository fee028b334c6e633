package inputs

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/vault"
)

// NoteVault tells the store how its vault stands.
func (s *Store) NoteVault(status vault.Status) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.vault = status
}

// isPlan reports whether an interval is too far off to have room kept for it.
func (s *Store) isPlan(interval uint64) bool {
	return interval > max(s.past(), s.reached())+comingIntervals
}

// checkRoom sees that the vault can hold next in place of the contents. plans says that they differ in a far interval.
// Such a change must leave room for the coming intervals, or a feed that numbers its plans wrongly would lock them out.
func (s *Store) checkRoom(next *contents, plans bool) error {
	ahead, givenBytes := 0, 0
	for n, g := range next.given {
		if n > s.past() {
			ahead++
		}
		for _, encoded := range g.Encoded {
			givenBytes += len(encoded)
		}
	}
	mapBytes, maxBytes := sizeBytes(next.values())+next.rows.sizeBytes, cmp.Or(s.vault.MaxMapBytes, math.MaxInt)
	const advice = "take some plans back, or send these nearer their time"
	switch {
	case plans && s.vault.Full:
		return fmt.Errorf("%w: what is left of the region's quota at the replicas is for the next %d intervals",
			ErrTooMany, comingIntervals)
	case mapBytes <= sizeBytes(s.book.stored)+s.rows.sizeBytes:
	case plans && (ahead > MaxAhead || givenBytes > MaxBytes):
		return fmt.Errorf("%w (%d intervals ahead, or %d MiB); %s", ErrTooMany, MaxAhead, MaxBytes>>20, advice)
	case plans && mapBytes > maxBytes/4*3, mapBytes > maxBytes/8*7: // the last eighth is for the bids
		return fmt.Errorf("%w (its vault may hold %d bytes); %s", ErrTooMany, maxBytes, advice)
	}
	if plans {
		return nil
	}
	return s.ration(next)
}

// revisions counts how often each list has been changed since an interval passed, while the quota is nearly used up.
type revisions struct {
	past   uint64
	counts [lists.Count]int
}

// ration keeps the last of the quota from a feed that revises the coming interval without end.
// It counts a change that it lets through. One that switches equipment on or off always gets through.
func (s *Store) ration(next *contents) error {
	if !s.vault.Scarce || s.switches(next) {
		return nil
	}
	after := s.revisions
	if after.past != s.past() {
		after = revisions{past: s.past()}
	}
	for i, changed := range s.changedLists(next) {
		if !changed {
			continue
		}
		after.counts[i]++
		if after.counts[i] > scarceRevisions {
			return fmt.Errorf("%w: its quota at the replicas is nearly used up, so the %s can be changed only %d times "+
				"in an interval; send them less often, or raise --vault-quota-mib", ErrTooMany, lists.All[i].Name, scarceRevisions)
		}
	}
	s.revisions = after
	return nil
}

func (c *contents) changedLists(next *contents) (changed [lists.Count]bool) {
	for _, source := range [][2]map[uint64]lists.Packed{{c.requested(), next.requested()}, {c.filed, next.filed}} {
		was := source[0]
		for n, in := range source[1] {
			for i, encoded := range in.Encoded {
				changed[i] = changed[i] || encoded != nil && !bytes.Equal(encoded, was[n].Encoded[i])
			}
		}
	}
	return changed
}

// switches reports whether other contents would have other equipment running in any of the coming intervals.
func (s *Store) switches(next *contents) bool {
	first := max(s.past()+1, s.reached())
	for n := first; !s.isPlan(n); n++ {
		r := s.outlook.At(n).Region
		if !slices.Equal(running(r, s.inForce(r, n)), running(r, next.inForce(r, n))) {
			return true
		}
	}
	return false
}

// running says of each unit, branch and link whether some inputs let it run.
func running(r *grid.Region, in grid.Inputs) (all []bool) {
	data, err := r.WithUnchecked(in)
	if err != nil {
		return nil
	}
	for _, g := range data.Gens {
		all = append(all, g.InService && (g.MinMW != 0 || g.MaxMW != 0))
	}
	for _, b := range data.Lines {
		all = append(all, b.InService)
	}
	for _, t := range data.Ties {
		all = append(all, t.InService)
	}
	for _, l := range data.InputLinks() {
		all = append(all, l.InService)
	}
	return all
}

// onlyRemoves reports whether each list that differs has lost entries, or has gone.
func onlyRemoves(was, is lists.Packed) bool {
	for i := range lists.All {
		if !bytes.Equal(was.Encoded[i], is.Encoded[i]) && !isShorter(was, is, i) {
			return false
		}
	}
	return true
}

func isShorter(was, is lists.Packed, list int) bool {
	ids := lists.All[list].IDs
	return is.Encoded[list] == nil || len(is.Encoded[list]) < len(was.Encoded[list]) && len(ids(&is.Inputs)) < len(ids(&was.Inputs))
}

// withoutNewPlans returns some files' rows, but for far intervals those that the store has, unless they are fewer.
func (s *Store) withoutNewPlans(filed map[uint64]lists.Packed) map[uint64]lists.Packed {
	near := maps.Clone(filed)
	for n, rows := range filed {
		if !s.isPlan(n) {
			continue
		}
		held := s.filed[n]
		for i, l := range lists.All {
			if !isShorter(held, rows, i) {
				l.Copy(&rows.Inputs, &held.Inputs)
				rows.Encoded[i] = held.Encoded[i]
			}
		}
		near[n] = rows
		if lists.CountEntries(rows.Inputs) == 0 {
			delete(near, n)
		}
	}
	return near
}

func sizeBytes(values map[string][]byte) (total int) {
	for key, value := range values {
		total += len(key) + len(value)
	}
	return total
}

// filePartly puts some of the files' rows in place of all, and marks each file that has more.
func (c *contents) filePartly(some map[uint64]lists.Packed) {
	for n, all := range c.filed {
		for i, l := range lists.All {
			if source := c.sources[l.Name]; !bytes.Equal(all.Encoded[i], some[n].Encoded[i]) {
				source.Partial, source.LacksFrom = true, min(n, cmp.Or(source.LacksFrom, n))
				c.sources = with(c.sources, l.Name, source)
			}
		}
	}
	c.file(some)
}

// partlyFiled says which files have rows that the vault lacks, and why. It is empty if none has.
func (c *contents) partlyFiled() string {
	var names []string
	for _, l := range lists.All {
		if c.sources[l.Name].Partial {
			names = append(names, l.Name+".csv")
		}
	}
	if names == nil {
		return ""
	}
	var why string
	c.noted(partlyFiledKey, &why)
	return fmt.Sprintf("the new rows of %s for later intervals wait until those are near, and are not in the vault, "+
		"so after a takeover each such file must be written again: %s", strings.Join(names, " and "), why)
}
