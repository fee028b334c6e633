package inputs

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sort"

	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
)

// The jump that is allowed grows with each interval. So files that are beyond a bound must not simply be judged again,
// at a start or at any other time: a typing error would get in with nobody's help. But good files can be beyond a bound
// too. A feed that trims its rows may be ahead of its agent, and then has no load for what the agent takes to be the
// next interval. Only such files are judged again, once their rows have begun.
//
// Nor can an agent that is behind the pool judge its files: a step in an interval that is long past would count as one
// that is still to come. Such a verdict is provisional, and the files are judged once more when the agent has caught
// up.

const verdictKey = "verdict"

// A verdict is what the store says of the files that were last turned away for a bound.
type verdict struct {
	Of         []byte `json:"of"` // see digest
	Reason     string `json:"reason"`
	Since      int    `json:"since"`       // see folderState.outOfBounds
	RetryAfter uint64 `json:"retry_after"` // see folderState.retryAfter
}

// A provisional verdict is one that the agent reached while it may have been behind. It is not stored.
type provisional struct {
	digest []byte
	reason error
	past   uint64 // the last interval that the agent then knew to have opened
}

// behind reports whether the pool may have passed intervals that the agent knows nothing of.
// The region may still bid in the interval after the last that it knows of.
func (s *Store) behind() bool { return s.reached() > s.past()+1 }

// reviewProvisional makes a provisional verdict final, unless it was reached on an earlier interval.
func (s *Store) reviewProvisional() {
	switch p := s.folder.provisional; {
	case p == nil || s.behind():
		return
	case p.past < s.past():
		s.folder.retryAfter = s.past()
	default:
		s.keepVerdict(p.digest, p.reason)
	}
	s.folder.provisional = nil
}

// digest covers the files, and what an operator may change so as to have them taken: the bounds, and the region's file.
func (s *Store) digest(sources map[string]Source) []byte {
	h := sha256.New()
	_ = json.NewEncoder(h).Encode([]any{s.rules.InputBounds, s.base})
	for _, l := range lists.All {
		fmt.Fprintln(h, sources[l.Name].Digest)
	}
	return h.Sum(nil)
}

// keepVerdict stores why the files with a digest have just been turned away.
func (s *Store) keepVerdict(digest []byte, reason error) {
	s.note(verdictKey, verdict{digest, reason.Error(), s.folder.outOfBounds, s.folder.retryAfter})
	if s.folder.retryAfter == 0 { // or else no figure is at fault
		s.noteRefusals(reason)
	}
	s.write()
}

// earlierVerdict says why the files were turned away before this start, if they were.
// They then stay so, as if the agent had never stopped.
func (s *Store) earlierVerdict(j judgement) error {
	var v verdict
	if s.state != awaitingFiles || !s.noted(verdictKey, &v) || !slices.Equal(v.Of, s.digest(j.sources)) {
		return nil
	}
	s.folder.outOfBounds, s.folder.retryAfter = v.Since, v.RetryAfter
	if s.notes[refusedKey] == nil && v.RetryAfter == 0 { // format 3's program noted no jumps
		next := s.judged(j)
		s.noteRefusals(s.checkFileBounds(asTheyAre(next.files()), period{first: v.Since, last: grid.MaxID}.intervalsOf(next.files())))
	}
	return errors.New(v.Reason)
}

// retryAfter is for files that are beyond a bound. If that is only for want of rows that begin later, it returns the
// last interval before those. Otherwise it returns 0.
func (s *Store) retryAfter(files proposal) uint64 {
	bridges := map[*grid.Region]*schedule.Schedule{}
	bridged := func(at uint64) *schedule.Schedule {
		r := s.outlook.At(at).Region
		if bridges[r] == nil {
			bridges[r] = s.at(at).bridge(s.files(), files(at))
		}
		return bridges[r]
	}
	if s.checkFileBounds(bridged, s.toCome(bridged(0))) != nil {
		return 0
	}
	later := s.toCome(files(0))[1:]
	i := sort.Search(len(later), func(i int) bool { // for the first in which the files need no bridge
		n, at := later[i], uint64(later[i])
		alone, helped := s.over(files(at), s.base, at), s.over(bridged(at), s.base, at)
		with, err := s.base.With(helped.Inputs(s.base, n))
		without, errWithout := s.base.With(alone.Inputs(s.base, n))
		return err == nil && errWithout == nil && s.checkStep(with, without, n-1, n, bridged(at).Inputs(s.base, n), n) == nil
	})
	if i == len(later) {
		return 0
	}
	return uint64(later[i] - 1)
}

// bridge lays files over what the last good ones had up to the next interval, and over the last bid, so that no figure
// falls back to an older one.
func (s *Store) bridge(good, files *schedule.Schedule) *schedule.Schedule {
	bridged := new(schedule.Schedule)
	add := func(rows *schedule.Schedule, through uint64) {
		changes := rows.Changes(s.base)
		for _, n := range rows.Intervals() {
			if uint64(n) <= through {
				bridged.Add(n, *changes[n])
			}
		}
	}
	if len(s.filed) > 0 {
		bid := s.lastBid()
		bridged.Add(int(max(bid.Dated, 1)), lists.Only(bid.Inputs, good.Inputs(s.base, grid.MaxID)))
		add(good, s.past()+1)
	}
	add(files, grid.MaxID)
	return bridged
}
