package operator

import (
	"context"
	"errors"
	"fmt"
)

// A pool that runs on demand has no clock to say which interval was open as an agent started, and the agent cannot shut
// the next one, since inputs are what opens it. So it stores a change for that interval and bids it. But an earlier run may
// have sealed another bid, which a liar could hold back until the last moment. If there is any sign of such a run the interval
// is contested, and only its outcome can confirm the change.

var (
	errContested = fmt.Errorf("%w; the change is stored and will be bid, but it is not confirmed until the interval has an outcome, "+
		"so send whatever else that needs, and then repeat the request", ErrUnsure)
	errOutbid = errors.New("the change is stored and holds for later intervals, but it is not confirmed: " + savedWithAnotherBid)
)

const savedWithAnotherBid = "the dispatch may have been made from a bid of an earlier run of this agent"

// An EarlierRun is what the agent has learned of the time before it started.
type EarlierRun struct {
	// Open is the first interval that had no outcome as the agent caught up, and so the last that it can have bid before.
	// It is 0 until then, and in a pool with a clock.
	Open uint64
	// Reported says that a replica claims to hold such a bid.
	Reported bool
	// Unheard says that some replica has yet to answer. It may be the only honest party with a note of a change that was never confirmed.
	Unheard bool
}

// contest is what the store says of contested intervals, so that a restart forgets none.
type contest struct {
	Contested uint64 `json:"contested,omitempty"` // the one that has no outcome yet, or 0
	Unheard   bool   `json:"unheard,omitempty"`   // it is contested only until all the replicas have answered
	Outbid    uint64 `json:"outbid,omitempty"`    // the last that may have been saved with a bid which the agent did not know for its own
}

// outbid notes that an interval may have been saved with a bid that this disk does not hold. That can happen in a pool with a clock too.
func (c *contest) outbid(interval uint64) { c.Outbid = max(c.Outbid, interval) }

// MayHaveBid gives the agent's way to tell what it knows of an earlier run.
func (in *Inputs) MayHaveBid(earlier func() EarlierRun) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.earlierRun = earlier
}

// SavedOwn notes that an interval was saved with a bid that the agent has made since it started. It must come before Passed.
func (in *Inputs) SavedOwn(interval uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.own = max(in.own, interval)
}

// reviewContest stores whether the open interval is contested. It must come before each change and each bid.
func (in *Inputs) reviewContest() error {
	run, c := in.earlierRun(), &in.progress.contest
	// If the agent has opened the interval with the inputs that it found, it has made the earlier run's bid again.
	unaccounted := in.opened < run.Open && (run.Reported || in.startedWith(run.Open))
	switch {
	case run.Open <= in.committed:
	case in.mending || unaccounted:
		c.Contested, c.Unheard = run.Open, false
	case run.Unheard && c.Contested == 0 && in.kept.Bid < run.Open:
		c.Contested, c.Unheard = run.Open, true
	case !run.Unheard && c.Unheard:
		c.Contested, c.Unheard = 0, false
	}
	if *c == in.kept.contest {
		return nil
	}
	return in.write(in.given)
}

// startedWith reports whether the inputs that the agent found at its start were enough to open an interval.
func (in *Inputs) startedWith(interval uint64) bool {
	return in.givenAtStart[interval] || interval <= in.filedAtStart
}

func (in *Inputs) noteStart() {
	in.givenAtStart = map[uint64]bool{}
	for interval := range in.given {
		in.givenAtStart[interval] = true
	}
	if in.files.schedule != nil {
		in.filedAtStart = uint64(in.files.schedule.Last())
	}
}

// settleContest ends the contest once its interval has an outcome. One that does not cover the region has used no bid of it.
func (in *Inputs) settleContest() {
	c := in.progress.contest
	if c.Contested == 0 || in.committed < c.Contested {
		return
	}
	if in.covered >= c.Contested && in.own != c.Contested {
		c.outbid(c.Contested)
	}
	in.progress.contest = contest{Outbid: c.Outbid}
	_ = in.write(in.given) // should this fail, the next start takes the bid for another run's
}

// checkNotOutbid comes before a change. What the disk holds for such an interval may not be what was used, so even a repeat is turned away.
func (in *Inputs) checkNotOutbid(interval uint64) error {
	if interval <= in.progress.Outbid {
		return fmt.Errorf("%w: %s; give these changes for interval %d or later", ErrOpened, savedWithAnotherBid, in.past()+1)
	}
	return in.reviewContest()
}

// checkUncontested comes after a change has been stored. One for an interval that passed without the region holds for the contested one too.
func (in *Inputs) checkUncontested(interval uint64) error {
	if in.covered < interval && interval <= in.progress.Contested {
		return errContested
	}
	return nil
}

// checkOutcome returns nil if no dispatch has been or can be saved without a change that was stored for an interval.
func (in *Inputs) checkOutcome(interval uint64) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	if interval <= in.progress.Outbid {
		return errOutbid
	}
	if err := in.reviewContest(); err != nil {
		return err
	}
	return in.checkUncontested(interval)
}

// awaitOutcome waits while the interval of a change is contested. It gives up when ctx ends, and at once if the
// region still lacks lists, since the caller may be the one that is to send them.
func (region Region) awaitOutcome(ctx context.Context, interval uint64) error {
	for {
		state := region.State() // before the check, so that no news is missed
		err := region.Inputs.checkOutcome(interval)
		if !errors.Is(err, errContested) || len(region.Inputs.Status().Awaited) > 0 {
			return err
		}
		select {
		case <-state.News:
		case <-ctx.Done():
			return err
		}
	}
}
