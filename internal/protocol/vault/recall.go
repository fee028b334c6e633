package vault

import (
	"errors"
	"math"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

var errNobodyHasIt = errors.New("no replica has an entry that the vault needs; restore a backup that has it, " +
	"or enrol new keys that name the entry to go on from")

// A recall brings a vault's entries to its agent's disk: first those that give the map, and then the rest.
type recall struct {
	trail       trail
	search      search
	began, done bool // with the past
	problem     error
}

// present reports whether the disk has the map at head, and no try to read that has failed.
func (r *recall) present(now time.Time, s *shelf, head Ref) bool {
	if head != r.trail.head {
		r.problem = nil
	}
	reads := math.MaxInt // the agent takes no part in rounds until it has the map
	if r.trail.window(s, head, &reads) == broken {
		r.ask(now, s, head.Stamp, urgentBeats)
		if len(r.search.lacking) == len(s.cfg.Replicas) {
			r.fail(s, errNobodyHasIt)
		}
		return false
	}
	if r.problem == errNobodyHasIt {
		r.problem = nil
	}
	return r.problem == nil
}

func (r *recall) fail(s *shelf, err error) {
	switch {
	case errors.Is(err, ErrMissing): // it was there a moment ago
		r.trail = trail{}
	case r.problem == nil:
		r.problem, s.out.Trouble = err, append(s.out.Trouble, err.Error())
	}
}

// past goes on back from where present ended. A replica that is refilled keeps entries for a period of its own,
// so past looks back for two, and beyond that for as long as the replicas have anything to give.
func (r *recall) past(now time.Time, s *shelf) {
	age := now.Sub(time.UnixMilli(int64(r.trail.oldestMs)))
	if r.search.entry.IsZero() && r.began && age > 2*s.cfg.Period {
		r.done = true
		return
	}
	reads := stepReads
	found := r.trail.follow(s, r.trail.head, Stamp{}, &reads)
	r.began, r.done = true, found == whole
	if found == broken {
		r.ask(now, s, Stamp{}, leisurelyBeats)
		// The last replica is waited for only so long. It is still asked, and done is false again if it has more.
		lacking := len(r.search.lacking)
		r.done = lacking == len(s.cfg.Replicas) || lacking >= s.cfg.majority() && r.search.repeat.beats > retryBeats
	}
}

func (r *recall) ask(now time.Time, s *shelf, floor Stamp, mostBeats time.Duration) {
	var replicas []pool.Party
	for _, id := range s.cfg.Replicas {
		replicas = append(replicas, pool.Replica(id))
	}
	r.search.ask(now, s, r.trail.gap(s, floor), mostBeats, replicas...)
}

// unobtainable is the entry at which past has given up, or zero.
func (r *recall) unobtainable(cfg *Config) Ref {
	if !r.done || len(r.search.lacking) < cfg.majority() {
		return Ref{}
	}
	return r.search.entry
}
