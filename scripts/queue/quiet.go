package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A job with real deadlines can be failed by a host that withholds its processors. So each play waits until the host
// is quiet, and a play from which it has withheld too much is followed by another. No result has a say in either.
// The least disturbed play is judged in full, however disturbed it was. The others may only be late.
// See journal/decisions/withheld-processors.md.
const (
	mostWithheld = 0.2
	mostPlays    = 3
)

// deadlines says how to judge the plays of a job. Each has its number in the environment, as PLAY.
type deadlines struct {
	// seconds is about how long they are. The withheld share is that of the worst span of this length.
	seconds int
	// isWrong reports whether the output of a failed play shows a fault that lateness cannot explain.
	isWrong func(output string) bool
	// judge, if set, returns the job that judges a play which has ended well.
	judge func(play int, inFull bool) *job
}

func (q *queue) performQuietly(j *job, cores []int) (took time.Duration, further []*job) {
	var plays []outcome
	for {
		q.awaitQuiet(j, cores)
		o := j.run(cores, q.report.newLog(j), fmt.Sprint("PLAY=", len(plays)+1))
		plays = append(plays, o)
		if o.withheld <= mostWithheld || len(plays) == mostPlays || time.Now().After(q.lastChance) {
			break
		}
		q.report.disturbed(j, o)
	}
	least := slices.MinFunc(plays, func(a, b outcome) int { return cmp.Compare(a.withheld, b.withheld) })
	for i, o := range plays {
		inFull := o.log == least.log
		if inFull || o.err != nil && j.deadlines.isWrong(o.output) {
			q.report.add(j, o)
		} else if o.err != nil && i == len(plays)-1 { // the others have been printed
			q.report.say("Not counted, since another play was less disturbed: %s", describe(j, o))
		}
		if o.err == nil && j.deadlines.judge != nil {
			further = append(further, j.deadlines.judge(i+1, inFull))
		}
	}
	return least.took, further
}

func (q *queue) awaitQuiet(j *job, cores []int) {
	for tries := 0; time.Now().Before(q.lastChance); tries++ {
		share := probe(cores)
		if share <= mostWithheld {
			return
		}
		if tries%12 == 1 {
			q.report.say("%s waits: the host withholds %.0f%% of its cores.", j.title(), 100*share)
		}
		time.Sleep(5 * time.Second)
	}
}
