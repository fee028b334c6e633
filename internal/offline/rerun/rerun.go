// Package rerun solves a saved interval again from the regions' exports, and shows who would gain by other inputs.
//
//	rerun.go     what an interval was solved from, and solving that
//	held.go      an absent region's stand-in, made again
//	ruled.go     the outside networks' schedules in that stand-in
//	compare.go   how two dispatches differ
//	report.go    the whole of a dispute, from its files
package rerun

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/offline/solve"
	"tieline.dev/tieline/internal/past"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/storage"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

// A Case is all that a saved interval was solved from.
type Case struct {
	roster   *pool.Roster
	saved    *signed.Outcome
	startsMW map[int]float64
	stores   map[int]storage.Signed   // by generator, as the dispatch before has them
	data     []*grid.Region           // by index, before the market's rules; an undispatched region has only its number
	lastBid  map[int]*signed.Outcome  // by region: the last dispatch that covered each one that asLeft puts back
	heldIn   map[int][]*dispatch.Head // by held region: a dispatch under the terms of its last bid, and one under each roster since

	pool     *pool.Pool
	keys     []keySource
	revision *signed.Revision // whose figures saved has, or nil
}

// NewCase checks that the bids are those that a verified dispatch rests on. previous is the dispatch before it, if any.
// earlier gives the verified outcome of an interval.
func NewCase(p *pool.Pool, saved, previous *signed.Outcome, bids []*document.Bid, earlier func(interval uint64) (*signed.Outcome, error)) (*Case, error) {
	roster, err := saved.Roster(p)
	if err != nil {
		return nil, err
	}
	if roster.IsPast() {
		return nil, pastError(saved.Last(), roster)
	}
	if _, digest := previous.InForce(); digest != saved.Previous() {
		return nil, fmt.Errorf("the dispatch before that of interval %d is needed, since units ramp from it", saved.Last())
	}
	c := &Case{pool: p, roster: roster, saved: saved, startsMW: map[int]float64{}, data: make([]*grid.Region, len(saved.Parts))}
	c.stores = map[int]storage.Signed{}
	c.lastBid, c.heldIn = map[int]*signed.Outcome{}, map[int][]*dispatch.Head{}
	if previous != nil {
		for _, m := range roster.Agents {
			maps.Copy(c.startsMW, m.Territory.LinksAtRest())
		}
		for i := range previous.Parts {
			maps.Copy(c.startsMW, previous.Parts[i].SetPointsMW())
			previous.Parts[i].NoteStores(c.stores)
		}
	}
	for _, b := range bids {
		if err := b.Check(p, saved); err != nil {
			return nil, fmt.Errorf("region %d's export: %w", b.Region, err)
		}
		i, _ := roster.Index(b.Region)
		c.data[i] = b.Data
		if saved.Head.Covers(b.Region) {
			continue
		}
		if err := c.recallLastBid(p, &saved.Parts[i], earlier); err != nil {
			return nil, fmt.Errorf("the last dispatch that covered held region %d: %w", b.Region, err)
		}
	}
	var missing []string
	for i, part := range saved.Parts {
		if part.Covered == 0 {
			c.data[i] = &grid.Region{ID: part.Region}
		} else if c.data[i] == nil {
			missing = append(missing, fmt.Sprintf("region %d's of interval %d", part.Region, part.Covered))
		}
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("these exports are missing: %s", strings.Join(missing, ", "))
	}
	return c, nil
}

// recallLastBid takes what a held region's stand-in needs from the dispatch that last covered it, if it needs anything.
func (c *Case) recallLastBid(p *pool.Pool, held *dispatch.Part, earlier func(uint64) (*signed.Outcome, error)) error {
	c.heldIn[held.Region] = []*dispatch.Head{c.saved.Head}
	i, _ := c.roster.Index(held.Region)
	needsLast := held.Outputs.LossMW != 0 || len(held.Curtailed) > 0 && c.data[i].TakesRulings()
	if !needsLast && !hadOtherTerms(p, c.roster, held.Region) {
		return nil
	}
	last, err := earlier(held.Covered)
	if err != nil {
		return err
	}
	if needsLast {
		c.lastBid[held.Region] = last
	}
	c.heldIn[held.Region], err = c.underEachRoster(last, earlier)
	return err
}

// underEachRoster lists an earlier dispatch, and one under each later roster that has had any, up to the saved one.
func (c *Case) underEachRoster(first *signed.Outcome, earlier func(uint64) (*signed.Outcome, error)) ([]*dispatch.Head, error) {
	heads := []*dispatch.Head{first.Head}
	roster, err := first.Roster(c.pool)
	for n := first.Last() + 1; err == nil && n < c.saved.Last() && roster.Version+1 < c.roster.Version; n++ {
		var o *signed.Outcome
		o, err = earlier(n)
		if err != nil {
			return nil, err
		}
		n = max(n, o.Last())
		if o.Saved() && o.Head.Roster != roster.Hash {
			heads = append(heads, o.Head)
			roster, err = o.Roster(c.pool)
		}
	}
	return append(heads, c.saved.Head), err
}

// hadOtherTerms reports whether any version before a roster had another market, or another enrolment of a region.
func hadOtherTerms(p *pool.Pool, r *pool.Roster, region int) bool {
	agent := pool.Agent(region)
	for version := 1; version < r.Version; version++ {
		then, _ := p.Version(version)
		sameEnrolment := then.Enrolled(region) == r.Enrolled(region) && r.Member(agent).SameEquipment(then.Member(agent))
		if !reflect.DeepEqual(then.Settings.Market, r.Settings.Market) || then.Member(agent) != nil && !sameEnrolment {
			return true
		}
	}
	return false
}

// Corrected returns the case with changes to one region's bid.
func (c *Case) Corrected(region int, changes func(bid *grid.Region) (grid.Inputs, error)) (*Case, error) {
	i, member := c.roster.Index(region)
	if !member || !c.saved.Head.Covers(region) {
		return nil, fmt.Errorf("region %d took no part in interval %d, so it has no bid there to correct", region, c.saved.Last())
	}
	in, err := changes(c.data[i])
	if err != nil {
		return nil, err
	}
	next := *c
	next.data = slices.Clone(c.data)
	next.data[i], err = inputs.Corrected(c.data[i], c.roster.Settings, c.saved.Last(), in)
	return &next, err
}

// A Solution is a case's dispatch, which nobody has signed.
type Solution struct {
	*Case
	Parts    []dispatch.Part
	Dispatch *solve.Dispatch
}

// Solve runs the pool's own optimiser, from a cold start. It tells progress of each round.
func (c *Case) Solve(ctx context.Context, progress func(round int, r model.Residuals)) (*Solution, error) {
	head, settings := c.saved.Head, c.roster.Settings
	opts := solve.Options{Method: settings.Optimiser(), Interval: head.Interval, Absent: map[int]*model.StandIn{}, Progress: progress}
	data := make([]*grid.Region, len(c.data))
	for i, bid := range c.data {
		offered, _ := storage.Offer(bid, settings.StoreRules(), head.Interval, c.stores) // a store with a fault was idle at its agent too
		data[i] = c.under(c.roster, offered)
		data[i].Date(head.Interval)
		if head.Covers(bid.ID) {
			continue
		}
		standIn, err := c.held(bid, &c.saved.Parts[i])
		if err != nil {
			return nil, fmt.Errorf("held region %d: %w", bid.ID, err)
		}
		opts.Absent[bid.ID] = standIn
	}
	out := new(solve.Pool).Interval(ctx, data, opts)
	if out.Refusal != nil {
		return nil, fmt.Errorf("there is no dispatch: %w", out.Refusal)
	}
	s := &Solution{Case: c, Parts: c.partsOf(out.Results, opts.Absent)}
	for i := range s.Parts {
		out.Results[i].Outputs = s.Parts[i].Outputs
	}
	s.Dispatch = solve.NewDispatch(int(head.Interval), "", settings.Market, out.Results, head.Absent...)
	return s, nil
}

func (c *Case) under(roster *pool.Roster, bid *grid.Region) *grid.Region {
	market := roster.Settings.Market
	market.Interfaces = roster.LimitableBy(bid.ID)
	return bid.Under(market, c.startsMW)
}

// partsOf lays out results as a leader would.
func (c *Case) partsOf(results []*model.Result, absent map[int]*model.StandIn) []dispatch.Part {
	d := dispatch.Draft{Head: *c.saved.Head}
	for i, result := range results {
		part := c.saved.Parts[i].Hold(&result.Boundary)
		if standIn := absent[part.Region]; standIn != nil {
			part = part.Priced(c.roster, standIn, &result.Boundary)
		} else {
			part.Outputs = result.Outputs
		}
		d.Parts, d.Boundaries = append(d.Parts, part), append(d.Boundaries, result.Boundary)
	}
	d.Bind(c.roster)
	return d.Parts
}

// pastError says why an interval of a past format is not run again.
func pastError(interval uint64, r *pool.Roster) error {
	if r.IsFormat1or2() {
		return fmt.Errorf("interval %d is of format %d, which has no commitment to inputs", interval, r.Format)
	}
	return fmt.Errorf("interval %d is of format %d, whose rules no longer run: release %s of tieline can run it again",
		interval, r.Format, past.Release(r.Format))
}
