package operator

import (
	"context"
	"errors"
	"sync"
	"time"

	"tieline.dev/tieline/internal/protocol/signed"
)

// A dispatch shows only a disk that is older than the region's last bid (see loss.go). For what was accepted
// since, each change raises the inputs' revision in the same write, and the replicas keep a note of that.
// The methods here are agent.Revisions, where the rest of the argument is.

const (
	// lossStride is how far the count leaps at a loss. A liar may have kept back later notes of the
	// inputs that are gone, and could otherwise show one after each start.
	lossStride = 1 << 24
	// maxCount is the bound on a note's count.
	maxCount = 1<<53 - 1
	// keptRuns is how many of the last runs that counted something the store remembers.
	keptRuns = 16
)

// counting is what the store says of its revision.
type counting struct {
	Revision signed.Revision `json:"revision,omitzero"`
	// Uncounted says that there are changes since that revision. They wait until the agent has heard the replicas' notes.
	Uncounted bool `json:"uncounted,omitempty"`
	// Runs say which run counted what, newest first. They go back to the last loss or the start of this version's count, at most.
	Runs [keptRuns]stretch `json:"runs,omitzero"`
}

// A stretch is the counts of one run. It ends where the next begins.
type stretch struct {
	Run  uint64 `json:"run,omitempty"`
	From uint64 `json:"from,omitempty"`
}

// under returns the counting with all changes counted, once there is a version of the roster to count them under.
// A new version starts a new count even with no change, so that the replicas get a note under the newest key.
func (c counting) under(version int, run uint64) counting {
	switch r := c.Revision; {
	case version == 0 || c == counting{}:
		return c
	case r.Version < version:
		c = counting{Revision: signed.Revision{Version: version}}
	case !c.Uncounted:
		return c
	}
	c.Uncounted = false
	if c.Revision.Count == maxCount {
		return c
	}
	c.Revision.Count++
	if c.Runs[0].Run != run {
		copy(c.Runs[1:], c.Runs[:])
		c.Runs[0] = stretch{run, c.Revision.Count}
	}
	return c
}

// Author is the run that counted a durable revision, or 0 if the store does not say. It takes no lock.
func (in *Inputs) Author(r signed.Revision) uint64 {
	c := in.counted.Load()
	if r.Version != c.Revision.Version || c.Revision.Before(r) {
		return 0
	}
	for _, s := range c.Runs {
		if s.From <= r.Count {
			return s.Run
		}
	}
	return 0
}

// Newest is the newest revision that is durable. It takes no lock, since the agent asks at each step.
func (in *Inputs) Newest() signed.Revision { return in.counted.Load().Revision }

// Number lets changes be counted under a version of the roster, by a run of the agent.
func (in *Inputs) Number(version int, run uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.version, in.run = version, run
	_ = in.write(in.given) // should this fail, the next write counts them
}

// Lose notes that the agent once had a revision which this disk lacks.
func (in *Inputs) Lose(shown signed.Revision) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.lose(true)
	shown.Count = min(shown.Count+lossStride, maxCount)
	if in.progress.Revision.Before(shown) {
		in.progress.Revision = shown
	} else {
		in.progress.Uncounted = true
	}
	clear(in.progress.Runs[:]) // or each of the lost changes' notes would show the same loss anew
	_ = in.write(in.given)     // should this fail, the replicas still have the note to show
}

// Vouch notes that the pool knows of no revision later than r. If the agent started
// with that one then its disk has all that was confirmed, whatever bids it may have missed.
func (in *Inputs) Vouch(r signed.Revision) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if r != in.found {
		return
	}
	in.vouched = true
	if in.doubted {
		in.doubted, in.progress.Lost = false, false
		_ = in.write(in.given) // should this fail, the next start is in doubt
	}
}

// errUnconfirmed is for a change that only this disk is known to have.
var errUnconfirmed = errors.New("the change is stored and will be bid, but it is not confirmed: a majority of the replicas " +
	"have no note of it yet, so if this disk were restored from a backup nothing would show the loss; repeat the request")

// awaitNotes returns nil only once a majority of the replicas have stored a note of the change. One of
// those may be a liar, so it waits a little for the others too. It gives up when ctx ends.
func (region Region) awaitNotes(ctx context.Context) error {
	in := region.Inputs
	change := in.counted.Load()
	var othersAreLate <-chan time.Time // set once, so that no liar can put it off
	for {
		state := region.State()
		if change.Uncounted {
			change = in.counted.Load()
		}
		var since time.Time // when the last of those that lack the note was first waited for
		stored := 0
		for _, l := range state.Replicas {
			if holds := state.Noted[l.Replica]; !change.Uncounted && !holds.Before(change.Revision) {
				stored++
			} else if its := in.lags.since(l, holds); its.After(since) {
				since = its
			}
		}
		if stored >= state.Majority {
			left := time.Until(since.Add(minorityPatience))
			if left <= 0 {
				return nil
			}
			if othersAreLate == nil {
				othersAreLate = time.After(left)
			}
		}
		select {
		case <-state.NewNotes:
		case <-othersAreLate:
			return nil
		case <-ctx.Done():
			return errUnconfirmed
		}
	}
}

// lags say how long each replica has kept requests waiting, so that one which is down delays only the first.
type lags struct {
	started time.Time

	mu sync.Mutex
	of map[int]lag
}

type lag struct {
	holds signed.Revision
	since time.Time
}

// since is when a replica was first waited for while it had stored no more than now, or when its link went if that was earlier.
func (ls *lags) since(l Link, holds signed.Revision) time.Time {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	known, ok := ls.of[l.Replica]
	if !ok || known.holds != holds {
		known = lag{holds, time.Now()}
		ls.of[l.Replica] = known
	}
	switch {
	case l.Since.IsZero():
		return ls.started
	case l.Up == l.Since.After(known.since): // a new link gets its time afresh, and a broken one has had some already
		return l.Since
	}
	return known.since
}
