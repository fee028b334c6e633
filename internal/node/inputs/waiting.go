package inputs

import (
	"bytes"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/vault"
)

// A file's far rows wait outside the vault when that has no room for them: see room.go. They have been accepted all
// the same. So those that switch equipment go in regardless, and the rest do when they are near, whatever has become
// of the other files.

// withFarSwitching returns some of the files' rows, with each of the other lists that switches equipment on or off.
// It adds none if they are too large to be a plan of outages, or if the map has no room for them.
func (s *Store) withFarSwitching(next contents, some map[uint64]lists.Packed) map[uint64]lists.Packed {
	more, addedBytes := maps.Clone(some), 0
	for n, all := range next.filed {
		for i, l := range lists.All {
			rows := more[n]
			if bytes.Equal(all.Encoded[i], rows.Encoded[i]) || !switchesIn(l, all) && !switchesIn(l, rows) {
				continue
			}
			l.Copy(&rows.Inputs, &all.Inputs)
			rows.Encoded[i] = all.Encoded[i]
			more[n] = rows
			addedBytes += len(keyOf(filedPrefix, n)) + len(l.Name) + len(all.Encoded[i])
		}
	}
	if addedBytes == 0 || addedBytes > vault.OfferBytes {
		return some
	}
	next.file(more)
	roomy := s.copy()
	roomy.vault.Full = false
	if roomy.checkRoom(&next, true) != nil {
		return some
	}
	return more
}

func switchesIn(l lists.List, rows lists.Packed) bool {
	var in grid.Inputs
	l.Copy(&in, &rows.Inputs)
	return len(in.Outages) > 0 ||
		slices.ContainsFunc(in.Offers, func(o grid.Offer) bool { return o.InService != nil }) ||
		slices.ContainsFunc(in.Links, func(l grid.LinkSetting) bool { return l.InService != nil })
}

// lacksRows reports whether a bid would pass off older figures of a list for some that wait.
// Loads that date from before those do not, since the dispatch calls them stale.
func (c *contents) lacksRows(list string, interval uint64) bool {
	from := c.sources[list].LacksFrom
	return from != 0 && from <= interval && (list != "loads" || from <= c.dateOf(interval))
}

// WantsWaiting reports whether TakeWaiting is due. It is once in an interval, while the folder has a problem.
func (s *Store) WantsWaiting() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	troubled := s.folder.problem != nil || s.folder.warning != ""
	return s.state == current && troubled && s.folder.waitedFor <= s.past() && s.partlyFiled() != ""
}

// TakeWaiting takes the rows that have come near, from files that the store has in part. They are the last good ones,
// so it changes nothing of what is said of the folder. It must not overlap with TakeFiles.
func (s *Store) TakeWaiting(f Files) {
	view, j := s.view(), judgement{err: f.Err}
	if view.state == current && j.err == nil {
		j = view.judge(f)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if view.state != current || view.book.hold != s.book.hold || view.outlook != s.outlook {
		return
	}
	s.folder.waitedFor = view.past() + 1
	if said := s.folder; j.err == nil && !j.same {
		_ = s.acceptFiles(f, j) // the status says that the rows still wait
		s.folder = said
	}
}
