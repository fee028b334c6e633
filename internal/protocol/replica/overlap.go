package replica

import "slices"

// While the pool waits for a region that is missing, the leader runs the rounds without it, and makes the dispatch.
// It signs nothing that would outlast the region's return: no dispatch, no refusal, and no request for the regions' data.
// Its signature and one lying witness's are a majority, so it is the leader that must hold those back until the wait is over.

// An overlap is the work that a leader has done ahead of that.
type overlap struct {
	missing bool   // some of the regions that it goes without are only missing
	paused  bool   // its next step must wait for those
	ready   *draft // that step, if it is a dispatch, which has passed every check
}

// goesWithout lists the regions that the leader's next round would leave out, and whether any of those is only missing.
func (l *leader) goesWithout() (absent []int, missing bool, err error) {
	it := l.it
	absent, err = l.absence.regions()
	if err != nil || it.disclosed {
		return absent, false, err
	}
	var all []int
	for index, agent := range it.roster.Agents {
		if out, _ := it.register.Out(index); out || it.register.Missing(index, l.clock.Running) {
			all = append(all, agent.Party.ID)
		}
	}
	if len(all) == len(absent) || l.absence.check(all) != nil {
		return absent, false, nil
	}
	return all, true, nil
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

// letsGoAhead reports whether a witness lets its round leave out a region for which it still waits.
func (w *witness) letsGoAhead(index int) bool {
	rd := w.round
	return !rd.Header.Final && !rd.Discloses() && w.it.register.MayBeMissing(index, w.clock.Running)
}
