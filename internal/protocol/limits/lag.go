package limits

import "time"

// A party hears and sends nothing while it waits for its disk, or for a processor. If that is so at most of them, a change
// of leader cures nothing, and costs more syncs. So each replica allows its leader for the waits that it has lately measured itself.
const (
	// LongestStarvation is as much of a wait for a processor as counts. Any more was a pause.
	LongestStarvation = 2 * time.Second
	// lagsInARow may come between two of a leader's messages: one step can write both the ledger and the store.
	lagsInARow = 2
	// lagsToCommit come one after another in an outcome: two for the leader's vote and a witness's, and two for their receipts.
	lagsToCommit = 4
)

// A Lag says for how long the parties keep being held up.
type Lag struct {
	Likely time.Duration // the leader is given time for this
	Sure   time.Duration // an interval is given up sooner for this
}

// Lagging returns the limits for a lag. A verdict must still be read by the deadline, but none is due before half of that has passed.
func (t Timing) Lagging(lag Lag) Timing {
	t.lag = min(lag.Likely, t.Turn)
	t.Silence += t.Leeway()
	t.Turn += lagsToCommit * t.lag
	t.GiveUp = max(t.GiveUp-lagsToCommit*lag.Sure, t.Deadline/2)
	return t
}

// OneWasHonest reports whether so many leaders in a row must have included an honest one.
func (t Timing) OneWasHonest(leaders int) bool { return leaders > int(t.badLeaders) }

// Leeway is what the lag adds to each wait for a leader.
func (t Timing) Leeway() time.Duration { return lagsInARow * t.lag }

// VaultPause is how long a party with syncs of this length keeps its disk for the rounds, after each write in an open interval. That is 0 unless
// the two syncs of a write to the vault would make it slower than a region may be. If all parties are as slow, its next step comes after up to four syncs.
func VaultPause(sync time.Duration) time.Duration {
	const most = 15 * time.Second
	if lagsInARow*sync <= SlowRegion {
		return 0
	}
	return min(lagsToCommit*sync, most)
}
