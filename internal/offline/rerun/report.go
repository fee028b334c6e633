package rerun

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/plaintext"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

// A Ledger gives a verified outcome, and a pool that has its roster.
type Ledger func(ctx context.Context, interval uint64) (*pool.Pool, *signed.Outcome, error)

// Load reads exports, and perhaps dispatches, from files. The interval is that of the newest export.
// The ledger is asked for that interval's dispatch, the one before, and that of each held bid with losses, unless they are among the files.
// If a draft or a revision is among them, its figures take the place of that interval's dispatch.
func Load(ctx context.Context, p *pool.Pool, files []string, ledger Ledger) (*Case, error) {
	var bids []*document.Bid
	var interval uint64
	given := map[pool.Hash]*signed.Outcome{}
	var keys []keySource
	var revision *signed.Revision
	for _, file := range files {
		if source, err := readKeySource(file); err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		} else if source != nil {
			keys = append(keys, source)
			continue
		}
		read, err := readFile(p, file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		switch read := read.(type) {
		case *document.Bid:
			bids, interval = append(bids, read), max(interval, read.Interval)
		case *document.Verified:
			given[read.Outcome.Digest()] = read.Outcome
		case *signed.Revision:
			if revision != nil {
				return nil, fmt.Errorf("%s: give only one draft or revision", file)
			}
			revision = read
		}
	}
	if len(bids) == 0 {
		return nil, errors.New("give the file that 'tieline export inputs' wrote for each region")
	}
	get := func(n uint64) (o *signed.Outcome, err error) {
		for _, o := range given {
			if first, last := o.Span(); first <= n && n <= last {
				return o, nil
			}
		}
		p, o, err = ledger(ctx, n)
		if err != nil {
			return nil, fmt.Errorf("the outcome of interval %d is not among the files, and: %w", n, err)
		}
		return o, nil
	}
	saved, err := get(interval)
	if err != nil {
		return nil, err
	}
	if !saved.Saved() {
		return nil, fmt.Errorf("interval %d was refused, so nothing commits to its inputs", interval)
	}
	previous := given[saved.Previous()]
	for n := interval - 1; !saved.Previous().IsZero() && n > 0 && (previous == nil || !previous.Saved()); {
		previous, err = get(n)
		if err != nil {
			return nil, err
		}
		n, _ = previous.InForce()
	}
	if revision != nil {
		if err := revision.BoundTo(p, saved); err != nil {
			return nil, err
		}
		saved, _ = revision.InPlaceOf(saved.Digest()) // it is bound to that
	}
	c, err := NewCase(p, saved, previous, bids, get)
	if err == nil {
		c.keys, c.revision = keys, revision
	}
	return c, err
}

// readFile returns a bid, an outcome, a draft or a revision.
func readFile(p *pool.Pool, file string) (any, error) {
	data, err := plaintext.ReadFile(file)
	if err != nil {
		return nil, err
	}
	switch kind, _ := document.Kind(data); kind {
	case document.KindInputs:
		return document.ParseInputs(data)
	case document.KindDraft:
		return document.ReadDraft(p, data)
	case document.KindRevision:
		return document.ReadRevision(p, data)
	}
	return document.ReadOutcome(p, data)
}

// CorrectedBy applies corrections that are each written REGION=FILE. The file is a body for the agent's API.
func (c *Case) CorrectedBy(corrections []string) (*Case, error) {
	for _, correction := range corrections {
		number, file, _ := strings.Cut(correction, "=")
		region, err := strconv.Atoi(number)
		if err != nil || file == "" {
			return nil, fmt.Errorf("write a correction as REGION=FILE, and not as %q", correction)
		}
		body, err := plaintext.ReadFile(file)
		if err != nil {
			return nil, err
		}
		c, err = c.Corrected(region, func(bid *grid.Region) (grid.Inputs, error) {
			return operator.DecodeInputs(bytes.NewReader(body), bid)
		})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
	}
	return c, nil
}

// A Report is what a rerun found.
type Report struct {
	Interval   uint64     `json:"interval"`
	Digest     pool.Hash  `json:"digest"` // of the saved dispatch, or else of the draft or the revision that was given
	Revised    bool       `json:"revised,omitempty"`
	Absent     []int      `json:"absent"`
	Difference Difference `json:"difference"`
	// These compare the corrected dispatch with the rerun, if there is a correction.
	Gains   []Gain   `json:"gains,omitempty"`
	Changes []Change `json:"changes,omitempty"`

	rerun, corrected *Solution
}

// A Progress is told of each round, and whether that is with the corrections.
type Progress func(corrected bool, round int, r model.Residuals)

// Run solves a case as it was bid and, if there are corrections, again with those.
func Run(ctx context.Context, c *Case, corrections []string, progress Progress) (*Report, error) {
	corrected, err := c.CorrectedBy(corrections)
	if err != nil {
		return nil, err
	}
	r := &Report{Interval: c.saved.Last(), Digest: c.saved.Digest(), Absent: append([]int{}, c.saved.Head.Absent...)}
	if c.revision != nil {
		r.Digest, r.Revised = c.revision.Digest(), true
	}
	r.rerun, err = c.Solve(ctx, func(round int, left model.Residuals) { progress(false, round, left) })
	if err != nil {
		return nil, fmt.Errorf("as it was bid, %w", err)
	}
	r.Difference = r.rerun.FromSaved()
	if len(corrections) == 0 {
		return r, nil
	}
	r.corrected, err = corrected.Solve(ctx, func(round int, left model.Residuals) { progress(true, round, left) })
	if err != nil {
		return nil, fmt.Errorf("with the corrections, %w", err)
	}
	r.Changes, r.Gains = Changes(r.rerun, r.corrected)
	return r, nil
}

// Write puts rerun-report.json, rerun.json and any corrected.json in a folder, in place of those of an earlier rerun.
func (r *Report) Write(dir string) error {
	write := func(name string, v any) error {
		data, err := json.Marshal(v)
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(dir, name), append(data, '\n'), 0o600) // the changes give away loads
	}
	err := errors.Join(os.MkdirAll(dir, 0o755), write("rerun.json", r.rerun.Dispatch), write("rerun-report.json", r))
	if r.corrected == nil {
		return errors.Join(err, os.RemoveAll(filepath.Join(dir, "corrected.json")))
	}
	return errors.Join(err, write("corrected.json", r.corrected.Dispatch))
}
