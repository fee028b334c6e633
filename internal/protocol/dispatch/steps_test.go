package dispatch_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A chain is the last dispatch of a pool of four regions, with only what bears on the steps of relaxation. Region 4 has no boundary bus.
type chain struct {
	p        *pool.Pool
	last     *dispatch.Draft
	standIns [4]*model.StandIn
}

// next drafts a dispatch without some regions, in which limits give way by some steps more than an honest leader takes.
func (c chain) next(absent []int, moreSteps int) (*dispatch.Draft, chain) {
	d := &dispatch.Draft{Head: dispatch.Head{Roster: c.p.Current().Hash, Interval: 1, Absent: absent}}
	if c.last != nil {
		d.Head.Interval = c.last.Head.Interval + 1
	}
	steps := 0
	for _, region := range absent {
		if c.last == nil {
			c.standIns[region-1] = model.EmptyStandIn(region)
		}
		steps = max(steps, c.standIns[region-1].NeededSteps())
	}
	relaxationMW := model.SteppedRelaxationMW(d.Head.Interval, steps+moreSteps)
	for i := range c.standIns {
		part := dispatch.Undispatched(i + 1)
		if d.Head.Covers(i + 1) {
			s := &model.StandIn{Equivalent: model.Equivalent{Region: i + 1}, RelaxationMW: relaxationMW}
			if i < 3 {
				s.Equivalent.Buses, s.InjectionsMW = []int{i + 1}, []float64{0}
			}
			c.standIns[i], part = s, dispatch.Part{Region: i + 1, Covered: d.Head.Interval, StandIn: dispatch.StandInDigest(s)}
		} else if c.last != nil {
			part = c.last.Parts[i]
		}
		b := model.Boundary{Region: i + 1, Buses: c.standIns[i].Equivalent.Buses, RelaxationMW: relaxationMW}
		d.Parts, d.Boundaries = append(d.Parts, part.Hold(&b)), append(d.Boundaries, b)
	}
	d.Head.Parts, c.last = dispatch.PartsTree(d.Parts).Root(), d
	return d, c
}

// audit is what an auditor makes of a replica's reply about a region, once that has been changed.
func (c chain) audit(d *dispatch.Draft, region int, change func(*dispatch.AuditReply)) error {
	r, held := c.p.Current(), dispatch.Held{StandIn: *model.EmptyStandIn(region)}
	var last *dispatch.Head
	if c.last != nil {
		last = &c.last.Head
		held = dispatch.Held{StandIn: *c.standIns[region-1], Before: c.last.Parts[region-1].Leaf(), Path: dispatch.PartsTree(c.last.Parts).Path(region - 1)}
	}
	holding, _ := dispatch.NewHolding(c.p, r, last, d.Head.Absent)
	q := dispatch.Neighbourhood{}.Requests(r, pool.Hash{}, []int{region})[0]
	return dispatch.Neighbourhood{}.Take(r, &d.Head, holding, q, pooltest.Changed(q.Answer(r, d.Head.Interval, held, d.Inclusions()), change))
}

// showing has a reply show every region of a dispatch as the one that was held later, so that any which would do is among them.
func showing(r *pool.Roster, d *dispatch.Draft) func(*dispatch.AuditReply) {
	all := d.Inclusions()
	return func(e *dispatch.AuditReply) { e.Later = slices.Concat(all.Around(r, 1), all.Around(r, 3)) }
}

// This plays every history of four intervals, with eight sets of absent regions. A region that misses the first is undispatched.
func TestAuditorsTakeTheFewestStepsOfRelaxationAndNoMore(t *testing.T) {
	var play func(c chain, history [][]int)
	play = func(c chain, history [][]int) {
		for _, absent := range [][]int{nil, {1}, {2}, {4}, {1, 2}, {1, 4}, {1, 2, 3}, {1, 2, 4}} {
			honest, after := c.next(absent, 0)
			greedy, _ := c.next(absent, 1)
			caught := absent == nil
			for _, region := range absent {
				if err := c.audit(honest, region, func(*dispatch.AuditReply) {}); err != nil {
					t.Fatalf("without %v, after %v, the auditors of region %d do not take an honest dispatch: %v", absent, history, region, err)
				}
				caught = caught || c.audit(greedy, region, showing(c.p.Current(), greedy)) != nil
			}
			if !caught {
				t.Fatalf("without %v, after %v, every auditor takes one more step", absent, history)
			}
			if len(history) < 3 {
				play(after, append(slices.Clone(history), absent))
			}
		}
	}
	play(chain{p: pooltest.New(4, 2).Pool}, nil)
}

func TestTheRegionThatWasHeldLaterMustBeShownAsTheDispatchHasIt(t *testing.T) {
	_, c := chain{p: pooltest.New(4, 2).Pool}.next(nil, 0)
	_, c = c.next([]int{1}, 0)
	d, _ := c.next([]int{1, 2}, 0)
	for name, spoil := range map[string]func(*dispatch.AuditReply){
		"nothing":      func(e *dispatch.AuditReply) { e.Later = nil },
		"another leaf": func(e *dispatch.AuditReply) { e.Later[0].Leaf.Covered++ },
		"other buses":  func(e *dispatch.AuditReply) { e.Later[0].Boundary.Buses[0]++ },
	} {
		pooltest.Expect(t, name, c.audit(d, 1, spoil), "further than the stand-in needs")
	}
	d.Boundaries[0].RelaxationMW += model.RelaxationStepMW
	d.Parts[0] = d.Parts[0].Hold(&d.Boundaries[0])
	d.Head.Parts = dispatch.PartsTree(d.Parts).Root()
	pooltest.Expect(t, "one with fewer steps", c.audit(d, 1, func(*dispatch.AuditReply) {}), "further than the stand-in needs")
}

// No tie carries the relaxation into a piece of the pool that is cut off from every held region.
func TestAnAuditorHoldsItsOwnRegionToTheRelaxationOfTheHeldOne(t *testing.T) {
	p, run := pooltest.Running(3)
	r, final := p.Pool.Current(), run.Finish().Final()
	head, e := &final.Draft.Head, run.AuditReply(final, about3)
	holding, _ := dispatch.NewHolding(p.Pool, r, p.Latest().Head, head.Absent)
	own := final.Draft.Inclusions().Around(r, 1)[0]
	v := dispatch.Neighbourhood{1: &own}
	pooltest.Expect(t, "the reply", v.Take(r, head, holding, about3, e), "")
	pooltest.Expect(t, "the region", v.CheckHeld(r, head, 3, &e.Held.StandIn), "")
	own.Boundary.RelaxationMW += model.RelaxationStepMW
	pooltest.WantError(t, v.CheckHeld(r, head, 3, &e.Held.StandIn), "alike in every region")
}
