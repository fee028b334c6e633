package main

import (
	"cmp"
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

// A queue starts jobs in order, as cores fall free.
type queue struct {
	report     *report
	chosen     *regexp.Regexp
	listOnly   bool
	times      times
	lastChance time.Time // for waiting, and for another play

	waiting []*job
	matched int // jobs that were chosen
}

// choose applies -only and -list to the jobs that another has prepared.
func (q *queue) choose(jobs []*job) (chosen []*job) {
	for _, j := range jobs {
		if j.then == nil {
			if !q.chosen.MatchString(j.title()) {
				continue
			}
			if q.matched++; q.listOnly {
				q.report.say("%s", j.title())
				continue
			}
		}
		chosen = append(chosen, j)
	}
	return chosen
}

func (q *queue) add(jobs []*job) {
	q.waiting = append(q.waiting, jobs...)
	slices.SortStableFunc(q.waiting, func(a, b *job) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(b.cores, a.cores), cmp.Compare(q.times.of(b), q.times.of(a)))
	})
}

// drain runs the waiting jobs, and those that they lead to. It leaves those with deadlines unless it is to be quiet.
func (q *queue) drain(cores []int, quiet bool) {
	type ending struct {
		job     *job
		cores   []int
		took    time.Duration
		further []*job
	}
	free, running, ended := slices.Clone(cores), map[*job]time.Time{}, make(chan ending)
	minutes := time.NewTicker(time.Minute)
	defer minutes.Stop()
	for {
		next := slices.IndexFunc(q.waiting, func(j *job) bool { return quiet || j.deadlines == nil })
		if next < 0 && len(running) == 0 {
			return
		}
		// No job overtakes another, or a wide one could wait until the end.
		if next >= 0 && min(q.waiting[next].cores, len(cores)) <= len(free) {
			j := q.waiting[next]
			q.waiting = slices.Delete(q.waiting, next, next+1)
			width := min(j.cores, len(cores))
			own := slices.Clone(free[:width])
			free, running[j] = free[width:], time.Now()
			go func() {
				took, further := q.perform(j, own)
				ended <- ending{j, own, took, further}
			}()
			continue
		}
		select {
		case <-minutes.C:
			q.report.progress(running, len(q.waiting))
		case e := <-ended:
			delete(running, e.job)
			free = slices.Sorted(slices.Values(append(free, e.cores...)))
			q.times[e.job.title()] = e.took.Seconds()
			if e.job.then != nil {
				e.further = q.choose(e.further)
			}
			q.add(e.further)
		}
	}
}

func (q *queue) perform(j *job, cores []int) (took time.Duration, further []*job) {
	if j.deadlines != nil {
		return q.performQuietly(j, cores)
	}
	o := j.run(cores, q.report.newLog(j))
	if j.then != nil {
		var err error
		further, err = j.then(o.output, o.err == nil)
		o.err = cmp.Or(o.err, err)
	}
	q.report.add(j, o)
	return o.took, further
}

// times has the seconds that each job last took on this machine. They only order the jobs, so they may be stale or lost.
type times map[string]float64

// of takes a new job for the longest.
func (t times) of(j *job) float64 { return cmp.Or(t[j.title()], math.Inf(1)) }

func timesFile() string {
	dir, _ := os.UserCacheDir()
	return filepath.Join(cmp.Or(dir, os.TempDir()), "tieline", "job-times.json")
}

func readTimes() times {
	t := times{}
	data, _ := os.ReadFile(timesFile())
	_ = json.Unmarshal(data, &t)
	return t
}

func (t times) write() {
	data, _ := json.MarshalIndent(t, "", "\t")
	_ = os.MkdirAll(filepath.Dir(timesFile()), 0o755)
	_ = os.WriteFile(timesFile(), data, 0o644)
}
