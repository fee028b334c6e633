package inputs

import (
	"errors"
	"time"

	"tieline.dev/tieline/internal/power/grid"
)

// WhyNotReady says why the store can confirm no input, or keeps its region out of the pool. It is empty if neither is so.
func (s *Store) WhyNotReady() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.vault.Problem != "":
		return "its vault cannot be read or written"
	case s.follows && s.heldFeedLacks(s.committed):
		return "it follows, and its own feed has stopped"
	case s.follows:
		return ""
	case s.wait.follow(&s.book) >= confirmPatience/2:
		return "the replicas do not confirm its inputs"
	case s.outlook.Present.StandIn:
		return "it has no file with the equipment that the pool enrols"
	case !s.leftOut:
		return ""
	case s.vault.FirstRun > 0 && s.book.foundHead.Seq == 0:
		return "" // an enrolment has begun the vault anew, and the procedure is to send the inputs once the agent is ready
	}
	if _, why := s.whySitsOut(); why != "" {
		return "its region sits out"
	}
	return ""
}

// A wait is that for the next confirmation of a write.
type wait struct {
	since time.Time // zero if nothing is being written
	after uint64    // the last write that had been confirmed then
}

// follow brings the wait up to date, and says how long it has lasted.
func (w *wait) follow(b *book) time.Duration {
	if !b.writing() {
		*w = wait{}
		return 0
	}
	if w.since.IsZero() || w.after != max(b.confirmed, b.before) {
		*w = wait{time.Now(), max(b.confirmed, b.before)}
	}
	return time.Since(w.since)
}

// whySitsOut says why the region cannot bid in the next interval, if it cannot, and names the lists that it awaits.
func (s *Store) whySitsOut() (awaited []string, why string) {
	if s.state == current {
		awaited, why = s.awaited(s.past() + 1)
	}
	if why == "" && s.state == current && !s.folder.known {
		return nil, "the region has yet to bid, and sits out until its files are mended or removed"
	}
	switch {
	case why != "" || s.unusable == nil:
	case s.state == unreadable:
		why = s.unusable.Error()
	case errors.Is(s.unusable, grid.ErrUnpriced):
		why = s.unusable.Error() + "; the region sits out until each has that from an offer or a curve"
	default:
		why = "the inputs do not fit the region's file: " + s.unusable.Error()
	}
	return awaited, why
}
