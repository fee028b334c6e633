package corrections

import (
	"errors"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// MaxCases is how many corrections a docket holds. A finished one makes way for a new one.
const MaxCases = 32

// ErrFull is for a docket whose every case still waits for its draft.
var ErrFull = errors.New("too many corrections are waiting for their reruns: try again when one has its draft")

// MaxTries is how many idle times are spent on a correction each time that it is submitted: an hour's, at five minutes.
const MaxTries = 12

// A Case is a correction with a quorum's leave, and how far it has come.
type Case struct {
	Correction *signed.Correction
	Tries      int           // of this replica's calling
	Trouble    string        // why the last try gave no draft, for people
	Awaited    []int         // the regions that were not heard in the last try
	Draft      *signed.Rerun // verified, and bound to the first dispatch; nil until a try succeeds
}

// Waiting reports whether the case is to be tried again.
func (c *Case) Waiting() bool { return c.Draft == nil && c.Tries < MaxTries }

// A Docket is a replica's list of cases, oldest first. It is only in memory, since a draft binds nobody,
// and the same file can be submitted again. It is safe for concurrent use, and its zero value is empty.
type Docket struct {
	mu    sync.Mutex
	cases []*Case
}

// Add takes a verified correction. If that is there already and has no draft, its tries begin again.
func (d *Docket) Add(c *signed.Correction) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	found, err := d.place(c)
	if err == nil {
		found.Tries = 0
	}
	return err
}

// place returns a correction's case, which it makes if need be.
func (d *Docket) place(c *signed.Correction) (*Case, error) {
	if found := d.find(c.Digest()); found != nil {
		return found, nil
	}
	if len(d.cases) >= MaxCases {
		finished := slices.IndexFunc(d.cases, func(c *Case) bool { return !c.Waiting() })
		if finished < 0 {
			return nil, ErrFull
		}
		d.cases = slices.Delete(d.cases, finished, finished+1)
	}
	d.cases = append(d.cases, &Case{Correction: c})
	return d.cases[len(d.cases)-1], nil
}

func (d *Docket) find(digest pool.Hash) *Case {
	if i := slices.IndexFunc(d.cases, func(c *Case) bool { return c.Correction.Digest() == digest }); i >= 0 {
		return d.cases[i]
	}
	return nil
}

// Cases returns a copy of each. What they point to must not be modified.
func (d *Docket) Cases() []Case {
	d.mu.Lock()
	defer d.mu.Unlock()
	list := make([]Case, len(d.cases))
	for i, c := range d.cases {
		list[i] = *c
	}
	return list
}

// Next counts a try for the waiting case that has had the fewest, and returns its correction, or nil.
func (d *Docket) Next() *signed.Correction {
	d.mu.Lock()
	defer d.mu.Unlock()
	var next *Case
	for _, c := range d.cases {
		if c.Waiting() && (next == nil || c.Tries < next.Tries) {
			next = c
		}
	}
	if next == nil {
		return nil
	}
	next.Tries++
	return next.Correction
}

// Fail says why a try has given no draft.
func (d *Docket) Fail(c *signed.Correction, why error, awaited []int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if found := d.find(c.Digest()); found != nil && found.Draft == nil {
		found.Trouble, found.Awaited = why.Error(), awaited
	}
}

// Finish takes a draft, whichever replica called for it. The first stays, since operators may be signing it.
func (d *Docket) Finish(draft *signed.Rerun) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if found, err := d.place(&draft.Correction); err == nil && found.Draft == nil {
		found.Draft, found.Trouble, found.Awaited = draft, "", nil
	}
}
