package agent

import (
	"errors"
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
)

// An agent gives no share of a seal after the deadline, by the time that it is given or by the system's clock.
//
// The two differ after a leap of that clock, which may be false, or may mean that the machine was suspended: see pool.Clock.
// An agent for which only the leap ends an interval is in doubt. It opens the interval afresh, but signs no update.
// So if an update that is based on its new report is certified, a quorum of agents that are in no doubt have signed that.
// A dispatch also needs a quorum's answers to that update. One honest agent has then done both, and so the leap is false.
// If the whole pool was suspended, nothing is certified.

var errDeadline = errors.New("the interval's deadline has passed")

// SetLeap says, before a step, how far the system's clock is ahead of the time that the agent is given.
func (a *Agent) SetLeap(leap time.Duration) {
	a.leap = leap
	if it := a.interval; it != nil { // a leap that has been mended must not hide a later suspension
		it.doubted = max(min(it.doubted, leap), 0)
	}
}

// inDoubt reports whether an interval's deadline has passed by the system's clock alone.
func (a *Agent) inDoubt(number uint64) bool {
	settings := a.pool.Current().Settings
	if settings.OnDemand() {
		return false
	}
	left := settings.Opening(number).Add(settings.Deadline()).Sub(a.clock.Wall)
	return 0 < left && left <= a.leap.Truncate(time.Second) // the two clocks are read a moment apart
}

// pastDeadline reports whether the open interval's deadline has passed.
func (a *Agent) pastDeadline() bool {
	latest := a.clock.Wall.Add(max(a.leap-a.interval.doubted, 0))
	return !latest.Before(a.interval.opened.Add(a.pool.Current().Settings.Deadline()))
}

// WithholdLateSeal takes a step's output just before it is sent, with the system's time. The process may have been
// paused since the step began, or its disk may be slow. If the step sealed a dispatch and the deadline has
// passed since, nothing is sent, and the agent has declined. The replicas ask again for whatever else they lack.
func (a *Agent) WithholdLateSeal(system time.Time, out *machine.Output) {
	a.SetLeap(system.Round(0).Sub(a.clock.Wall))
	if a.interval == nil || !a.pastDeadline() {
		return
	}
	for i := range out.Events {
		if e := &out.Events[i]; e.Kind == machine.Sealed {
			e.Kind, e.Detail, out.Send = machine.Declined, errDeadline.Error(), nil
			a.unseal(e.Round)
		}
	}
}

// unseal takes the share of a round's seal out of the answers that the agent keeps to repeat.
func (a *Agent) unseal(round uint64) {
	var kept []*message.Share
	for _, d := range slices.Concat(a.inbox.deliveries[:]...) {
		kept = append(kept, d.share)
	}
	for _, o := range a.interval.candidates {
		kept = append(kept, o.answer)
	}
	for _, s := range kept {
		if s != nil && s.Sealed && s.Header.Round == round {
			*s = message.Share{Header: s.Header, Signed: s.Signed, Share: s.Share, Declined: true}
		}
	}
}
