package operator

import (
	"context"
	"errors"
	"slices"

	"tieline.dev/tieline/internal/protocol/limits"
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
)

// counting is what the store says of its revision.
type counting struct {
	Revision signed.Revision `json:"revision,omitzero"`
	// Uncounted says that there are changes since that revision. They wait until the agent has heard the replicas' notes.
	Uncounted bool `json:"uncounted,omitempty"`
	// Runs say which run counted what, newest first. They go back to the last loss or the start of this version's count, at most.
	Runs [limits.RunsRemembered]signed.Stretch `json:"runs,omitzero"`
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
		c.Runs[0] = signed.Stretch{Run: run, From: c.Revision.Count}
	}
	return c
}

// Lineage says which run counted each durable revision. It takes no lock.
func (in *Inputs) Lineage() signed.Lineage {
	c := in.counted.Load()
	used := slices.Index(c.Runs[:], signed.Stretch{})
	if used < 0 {
		used = len(c.Runs)
	}
	return signed.Lineage{Newest: c.Revision, Runs: c.Runs[:used]}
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
	in.given, in.unwritten = in.markLeftovers(), true
	in.markOldFiles()
	_ = in.write(in.given) // should this fail, the replicas still have the note to show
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
var errUnconfirmed = errors.New("the change is stored and will be bid, but it is not confirmed: it takes a note at every replica, or at a majority " +
	"of them and a quorum of the agents, to show the loss if this disk were restored from a backup; repeat the request")

// awaitNotes returns nil only once the pool has confirmed a note of the change. It gives up when ctx ends.
func (region Region) awaitNotes(ctx context.Context) error {
	in := region.Inputs
	change := in.counted.Load()
	for {
		state := region.State()
		if change.Uncounted {
			change = in.counted.Load()
		}
		if !change.Uncounted && !state.Confirmed.Before(change.Revision) {
			return nil
		}
		select {
		case <-state.NewNotes:
		case <-ctx.Done():
			return errUnconfirmed
		}
	}
}
