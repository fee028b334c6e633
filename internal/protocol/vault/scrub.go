package vault

import "time"

// A scrub reads an agent's entries again and again, so that one which is damaged is fetched while the replicas keep it.
type scrub struct {
	recall
	reading  pace
	began    pace
	lastTook time.Duration
}

// A pass begins at most every ownScrubEvery, and a long one takes a small share of the time.
const (
	ownScrubEvery = time.Minute
	scrubsApart   = 20
)

func (c *scrub) begin(now time.Time, from Ref) {
	c.recall, c.began = recall{trail: trail{head: from}}, pace{now}
}

// step is for a run that has recalled its past, as far back as the entry known, which nobody has.
func (c *scrub) step(now time.Time, s *shelf, known Ref) {
	if c.began.last.IsZero() { // the recall was the first pass
		c.begin(now, Ref{})
	}
	if c.done && c.began.over(now, max(ownScrubEvery, scrubsApart*c.lastTook)) {
		c.begin(now, s.newest())
	}
	if c.done || !c.reading.due(now, s.cfg.Beat) {
		return
	}
	sought := c.search.entry
	c.past(now, s)
	c.lastTook = min(now.Sub(c.began.last).Abs(), leastKept/scrubsApart)
	if gap := c.search.entry; gap != sought && gap != known {
		s.out.Trouble = append(s.out.Trouble, "an entry of the vault is damaged or missing on this disk, "+
			"so the agent asks the replicas for it")
	}
}

// Fetch has the writer get an entry that its disk lacks. If nobody has it, [Status.Unobtainable] will say so.
func (w *Writer) Fetch(now time.Time, entry Ref) {
	if w.scrub.done || w.scrub.search.entry != entry {
		w.scrub.begin(now, entry)
	}
}
