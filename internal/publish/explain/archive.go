package explain

import (
	"errors"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

const (
	// keptDispatches is a day's, and keptBytes holds that many of 9,000 buses.
	keptDispatches, keptBytes = 288, 128 << 20
	// keptStudies covers the dispatch in force, and one that a reader has turned back to.
	keptStudies = 2
)

// ErrNotKept is for a dispatch whose networks a replica no longer has, or never had.
var ErrNotKept = errors.New("the networks of that dispatch are no longer held: a replica keeps up to a day's, until it restarts")

// An Archive holds the networks of a replica's last dispatches, in memory. The zero value is empty,
// and it is safe for concurrent use.
type Archive struct {
	mu        sync.Mutex
	kept      []kept // oldest first
	sizeBytes int
	studies   []studied // least recently used first
}

type kept struct {
	interval  uint64
	regions   []region
	sizeBytes int // of what it does not share with the one before
}

type studied struct {
	interval uint64
	study    func() (*study, error)
}

// Newest is the last interval that was kept, or 0.
func (a *Archive) Newest() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.kept) == 0 {
		return 0
	}
	return a.kept[len(a.kept)-1].interval
}

// Keep takes the stand-ins of a newer dispatch, one for each of its parts. It copies none of their lists, and works nothing out.
func (a *Archive) Keep(interval uint64, standIns []*model.Frozen) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var before []region
	if len(a.kept) > 0 {
		before = a.kept[len(a.kept)-1].regions
	}
	next := kept{interval: interval}
	for i, f := range standIns {
		r, old := regionOf(f), region{}
		if i < len(before) {
			old = before[i]
		}
		next.regions, next.sizeBytes = append(next.regions, r), next.sizeBytes+r.bytesBeyond(old)
	}
	a.kept, a.sizeBytes = append(a.kept, next), a.sizeBytes+next.sizeBytes
	for len(a.kept) > keptDispatches || len(a.kept) > 1 && a.sizeBytes > keptBytes {
		a.sizeBytes -= a.kept[0].sizeBytes
		a.kept = slices.Delete(a.kept, 0, 1)
	}
}

func (r region) bytesBeyond(old region) int {
	const number, rating, branch = 8, 16, 80
	return number*(unshared(r.buses, old.buses)+unshared(r.busMW, old.busMW)) +
		rating*(unshared(r.lineRatings, old.lineRatings)+unshared(r.ratings.Ties, old.ratings.Ties)) +
		branch*(unshared(r.lines, old.lines)+unshared(r.ties, old.ties))
}

// unshared is a list's length, or 0 if it is the old one.
func unshared[T any](list, old []T) int {
	if len(list) > 0 && len(old) > 0 && &list[0] == &old[0] {
		return 0
	}
	return len(list)
}

// Factors works out those of a price in a saved dispatch of the pool.
func (a *Archive) Factors(p *pool.Pool, o *signed.Outcome, e *Explanation) (*Factors, error) {
	roster, err := o.Roster(p)
	if err != nil {
		return nil, err
	}
	s, err := a.studyOf(roster, o)()
	if err != nil {
		return nil, err
	}
	return s.factors(e)
}

// studyOf returns the work, so that it is done outside the lock, and once for all who ask at the same time.
func (a *Archive) studyOf(roster *pool.Roster, o *signed.Outcome) func() (*study, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	at := slices.IndexFunc(a.kept, func(k kept) bool { return k.interval == o.Head.Interval })
	if at < 0 {
		return func() (*study, error) { return nil, ErrNotKept }
	}
	regions := a.kept[at].regions
	wanted := studied{o.Head.Interval, sync.OnceValues(func() (*study, error) { return newStudy(roster, o.Parts, regions) })}
	if i := slices.IndexFunc(a.studies, func(s studied) bool { return s.interval == wanted.interval }); i >= 0 {
		wanted = a.studies[i]
		a.studies = slices.Delete(a.studies, i, i+1)
	} else if len(a.studies) == keptStudies {
		a.studies = slices.Delete(a.studies, 0, 1)
	}
	a.studies = append(a.studies, wanted)
	return wanted.study
}
