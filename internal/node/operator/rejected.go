package operator

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sort"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
)

// The jump that is allowed grows with each interval. So files that are beyond a bound must not simply be judged again, at a start or at any
// other time: a typing error would get in with nobody's help. But good files can be beyond a bound too. A feed that trims its rows may be ahead of
// its agent, and then has no load for what the agent takes to be the next interval. Only such files are judged again, once their rows have begun.
//
// Nor can an agent that is behind the pool judge its files: a step in an interval that is long past would count as one that is still to come.
// Such a verdict is provisional, and the files are judged once more when the agent has caught up.

const verdictKey = "verdict"

// A verdict is what the store says of the files that were last turned away for a bound.
type verdict struct {
	Of         []byte `json:"of"` // see digest
	Reason     string `json:"reason"`
	Since      int    `json:"since"`       // see files.outOfBounds
	RetryAfter uint64 `json:"retry_after"` // see files.retryAfter
}

// A provisional verdict is one that the agent reached while it may have been behind. It is not stored.
type provisional struct {
	digest []byte
	reason error
	past   uint64 // the last interval that the agent then knew to have opened
}

// MayHaveReached gives the agent's way to tell the last interval that the pool may have opened without its knowing. It must not call the inputs.
func (in *Inputs) MayHaveReached(last func() uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.reached = last
}

// reviewProvisional reports whether the agent may be behind. If not, a provisional verdict becomes final, unless it was reached on an earlier interval.
func (in *Inputs) reviewProvisional() (behind bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.reached() > in.past()+1 { // the region may still bid in the interval after the last that it knows of
		return true
	}
	switch p := in.files.provisional; {
	case p == nil:
	case p.past < in.past():
		in.files.retryAfter = in.past()
	default:
		in.keepVerdict(p.digest, p.reason)
	}
	in.files.provisional = nil
	return false
}

// digest covers the files, and what an operator may change so as to have them taken: the bounds, and the region's file.
func (in *Inputs) digest(contents map[string][]byte) []byte {
	h := sha256.New()
	_ = json.NewEncoder(h).Encode([]any{in.rules.InputBounds, in.base})
	for _, name := range schedule.Files() {
		fmt.Fprintln(h, len(contents[name]))
		h.Write(contents[name])
	}
	return h.Sum(nil)
}

// keepVerdict stores why the files with a digest have just been turned away.
func (in *Inputs) keepVerdict(digest []byte, reason error) {
	encoded, _ := json.Marshal(verdict{digest, reason.Error(), in.files.outOfBounds, in.files.retryAfter})
	_ = in.write(in.given, disk.Change{Key: verdictKey, Value: encoded}) // should this fail, the next start judges them anew
}

// restoreVerdict reports whether the files were turned away before this start. They then stay so, as if the agent had never stopped.
func (in *Inputs) restoreVerdict(stored []byte, contents map[string][]byte) bool {
	var v verdict
	if json.Unmarshal(stored, &v) != nil || !slices.Equal(v.Of, in.digest(contents)) {
		return false
	}
	in.files.read, in.files.outOfBounds, in.files.retryAfter = in.files.seen, v.Since, v.RetryAfter
	in.rejectFiles(errors.New(v.Reason))
	return true
}

// retryAfter is for files that are beyond a bound. If that is only for want of rows that begin later, it returns the last interval before those. Otherwise it returns 0.
func (in *Inputs) retryAfter(files *schedule.Schedule) uint64 {
	bridged := in.bridge(files)
	if in.checkFileBounds(bridged, in.toCome(bridged)) != nil {
		return 0
	}
	alone, helped := merge(files, in.given, grid.MaxID), merge(bridged, in.given, grid.MaxID)
	later := in.toCome(files)[1:]
	i := sort.Search(len(later), func(i int) bool { // for the first in which the files need no bridge
		n := later[i]
		with, err := in.base.With(helped.Inputs(in.base, n))
		without, errWithout := in.base.With(alone.Inputs(in.base, n))
		return err == nil && errWithout == nil && in.checkStep(with, without, n-1, n, bridged.Inputs(in.base, n), n) == nil
	})
	if i == len(later) {
		return 0
	}
	return uint64(later[i] - 1)
}

// bridge lays files over what the last good ones had up to the next interval, and over the last bid, so that no figure falls back to an older one.
func (in *Inputs) bridge(files *schedule.Schedule) *schedule.Schedule {
	bridged := new(schedule.Schedule)
	add := func(s *schedule.Schedule, through uint64) {
		changes := s.Changes(in.base)
		for _, n := range s.Intervals() {
			if uint64(n) <= through {
				bridged.Add(n, *changes[n])
			}
		}
	}
	if good := in.files.schedule; good != nil {
		var bid grid.Inputs
		if json.Unmarshal(in.bids[bidKey(in.kept.Bid)], &bid) == nil {
			bridged.Add(int(max(in.kept.Dated, 1)), onlyLists(bid, good.Inputs(in.base, grid.MaxID)))
		}
		add(good, in.past()+1)
	}
	add(files, grid.MaxID)
	return bridged
}
