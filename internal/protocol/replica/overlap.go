package replica

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/rounds"
)

// While the pool waits for a region that is missing, the leader runs the rounds without it, and makes the dispatch. If the region
// was absent before, that is audited and sealed too. Nothing of that may outlast the region's return. The leader's header and one lying witness are a majority, so an agent
// signs for a dispatch that leaves a region out only once the leader has vouched for it too, which it does when the wait is over.
// Until then it also signs no refusal, and no request for the regions' data.

// An overlap is the work that a leader has done ahead of that.
type overlap struct {
	missing bool   // some of the regions that it goes without are only missing
	paused  bool   // its next step must wait for those
	ready   *draft // that step, if it is a dispatch, which has passed every check
}

// holdsBack reports whether a dispatch, a failed solve or a request for data must wait for a missing region, and if so pauses the rounds.
func (l *leader) holdsBack() bool {
	l.overlap.paused = l.overlap.missing
	return l.overlap.paused
}

// resume follows goesWithout. It reports whether the rounds should go on, and issues the dispatch that is ready if its time has come.
func (l *leader) resume(absent []int, missing bool) bool {
	was, unchanged := l.overlap, !l.news && slices.Equal(absent, l.absent)
	if was.paused && missing && unchanged {
		return false
	}
	l.overlap = overlap{missing: missing}
	if was.ready != nil && unchanged {
		l.issueDraft(was.ready)
		return false
	}
	if was.paused {
		l.news, l.unused = true, true
	}
	return true
}

// maySendEarly reports whether a dispatch may go out while a region is only missing. If that returns, the agents must seal
// another. So it happens once in a turn, and only if it costs them none of the time that they have for what is large.
// Its auditors are shown the stand-ins, so it may only lack regions that are left out, or whose stand-ins they have been shown before.
func (l *leader) maySendEarly(d *draft) bool {
	timing := l.it.timing
	if !l.overlap.missing || l.early != nil {
		return false
	}
	out, _ := l.absence.regions()
	if slices.ContainsFunc(d.body.Draft.Head.Absent, func(region int) bool { return !slices.Contains(out, region) && !l.absence.isShown(region) }) {
		return false
	}
	if slices.ContainsFunc(d.copyBytes, func(bytes int) bool { return limits.TransferTime(bytes) > timing.AllowedDelay }) {
		return false
	}
	return d.body.Draft.AuditTime(d.roster, d.problem.Objects.StandIns, d.briefs) <= timing.Objection
}

// withholdsVouch reports whether a round is a dispatch that went out early, and is still waiting.
func (l *leader) withholdsVouch(rd *rounds.Round) bool { return rd == l.early && rd != l.vouched }

// overtaken reports whether a region has come or gone since the leader made a dispatch.
func (l *leader) overtaken(rd *rounds.Round) bool {
	absent, _, _ := l.absence.goesWithout(l.clock.Running)
	return !slices.Equal(absent, rd.Draft().Head.Absent)
}

// vouch lets the agents sign for the leader's pending round, if that is a dispatch which leaves a region out.
func (l *leader) vouch(rd *rounds.Round) {
	if rd.Draft() == nil || len(rd.Draft().Head.Absent) == 0 {
		return
	}
	if l.withholdsVouch(rd) {
		if out, _ := l.absence.regions(); !slices.Equal(out, rd.Draft().Head.Absent) {
			return
		}
		l.countersigned = l.clock.Running
	}
	if l.vouched != rd {
		l.vouched, l.repeat = rd, 0
	}
	if l.repeat.Due(l.clock.Running, limits.Retry+l.it.register.Slack()) {
		postVouch(l.it, rd, l.out)
	}
}

// postVouch is for the agents whose signature on a round has yet to come.
func postVouch(it *interval, rd *rounds.Round, out *Output) {
	word := &message.Vouch{Header: rd.Digest}
	for _, role := range it.roles() {
		if rd.Shares.Wants(it.voter(it.swap(role.Party)).Key) {
			out.Post(role.Party, word)
		}
	}
}

// letsGoAhead reports whether a witness lets its round leave out a region for which it still waits.
func (w *witness) letsGoAhead(index int) bool {
	rd := w.round
	return !rd.Header.Final && !rd.Discloses() && w.it.register.MayBeMissing(index, w.clock.Running)
}
