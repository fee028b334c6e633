package replica

import (
	"cmp"
	"errors"
	"slices"

	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/bounds"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/figures"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A dispatch is a function of the signed answers to one round, which every replica holds. So each makes it for
// itself, at the same time and with the same code. The leader then sends the witnesses only its header (ahead.go),
// and the replicas share out the agents' copies (copies.go).

// A drafter makes dispatches, for a leader or a witness.
type drafter struct {
	self          *member
	it            *interval
	chain         *history.Chain
	dispatchStore *history.DispatchStore
	absence       *absence
	library       *library
}

// A draft is a dispatch in the making. Only the job that has the solver may change it.
type draft struct {
	closing *rounds.Round // the round whose answers it is made of
	body    *signed.Round // of its header, only the nonces are set
	problem rounds.Problem

	// These are as they were when it was begun, for the jobs to read.
	pool   *pool.Pool
	roster *pool.Roster
	closed *signed.Round // the content of closing
	last   *dispatch.Head
	held   []dispatch.Held

	// complete adds these.
	briefs     []*contingency.Brief
	inclusions *dispatch.Inclusions
	closeCall  func() error // for audit

	copyBytes []int // audit adds these, so that the loop need not stop to measure them
}

// hasResults reports whether every region of a certified update has answered it with a good result.
func (dr *drafter) hasResults(rd *rounds.Round) bool {
	reports := dr.it.reports
	if rd.Certificate == nil || rd.Body == nil || rd.Header.Final {
		return false
	}
	for index := range dr.it.roster.Agents {
		if rd.LeavesOut(index) {
			continue
		}
		if rep := reports.Answer(index, rd); rep == nil || rep.Result == nil {
			return false
		} else if reports.Find(rd.Body.Inputs[index].Digest) == nil { // a peer may need to borrow it
			return false
		} else if judged, fault := reports.Judge(rep, rd); !judged || fault != nil {
			return false
		}
	}
	return true
}

// begin puts together the results of a round that has them all. It adds nothing but the boundary values of the absent.
func (dr *drafter) begin(closing *rounds.Round) (*draft, error) {
	it, n := dr.it, len(dr.it.roster.Agents)
	absent := it.absentFrom(closing.Body.Inputs)
	if err := dr.absence.check(absent); err != nil {
		return nil, err
	}
	_, previous := dr.chain.Latest().InForce()
	d := &dispatch.Draft{
		Head: dispatch.Head{
			Roster: it.roster.Hash, Interval: it.number, OpenedMs: max(it.opening.at.UnixMilli(), 0),
			Previous: previous, Rounds: closing.Digest, Absent: absent,
		},
		Parts: make([]dispatch.Part, n), Boundaries: make([]model.Boundary, n), Endorsements: make([]pool.Signature, n),
	}
	body := &signed.Round{Inputs: slices.Clone(closing.Body.Inputs), Draft: d}
	holding := dr.absence.holding(absent)
	for index := range n {
		if closing.LeavesOut(index) {
			if err := dr.hold(d, holding, index, &closing.Body.Update.Slices[index]); err != nil {
				return nil, err
			}
			continue
		}
		rep := it.reports.Answer(index, closing)
		d.Parts[index], d.Boundaries[index], d.Endorsements[index] = rep.Part(), rep.Result.Boundary, rep.Result.Endorsement
		body.Inputs[index].Digest = rep.Digest()
	}
	p, missing := dr.library.problem(body.Inputs)
	if len(missing) > 0 {
		return nil, errors.New("a stand-in of its round has not been found")
	}
	dr.library.expect(p)
	return &draft{
		closing: closing, body: body, problem: p,
		pool: dr.self.pool(), roster: it.roster, closed: closing.Body, last: dr.chain.Head(), held: dr.absence.allHeld(absent),
	}, nil
}

// hold fills in an absent region's part of a draft.
func (dr *drafter) hold(d *dispatch.Draft, g *dispatch.Holding, index int, slice *model.Slice) error {
	part := dr.absence.hold(g, dr.it.roster.Region(index)).part
	boundary, err := interior.Rescheduled(dr.dispatchStore.StandIn(part.StandIn), slice.Ruling).Boundary(slice)
	if err != nil {
		return err
	}
	d.Parts[index], d.Boundaries[index] = dr.absence.nextPart(g, part.Region, boundary), *boundary
	return nil
}

var errInsecure = errors.New("the answers break a pair, and the next update will hold it")

// complete works out the rest of the dispatch, and makes every check on which a proof could rest.
func (d *draft) complete(solver *coordinator.Solver) error {
	content, objects := d.body.Draft, d.problem.Objects
	var unscreened, unsummed, unchecked error
	parallel.Do( // each sets other fields
		func() { unscreened = d.screen(solver) },
		func() { d.body.Header.Nonces, unsummed = musig.SumNonces(nonces(d.problem)) },
		func() {
			content.Bind(d.roster)
			unchecked = figures.CheckDraft(content, d.pool, d.roster, d.last, d.held, objects)
			if unchecked == nil {
				d.inclusions = content.Inclusions()
			}
		},
	)
	return cmp.Or(unscreened, unsummed, unchecked)
}

// screen sees that the answers break no pair, and commits the dispatch to every region's outages.
func (d *draft) screen(solver *coordinator.Solver) (err error) {
	d.closeCall, err = solver.BeginSecure(d.problem.Inputs)
	if err != nil {
		return errInsecure
	}
	d.briefs, err = figures.Grade(d.body.Draft, d.roster, solver, d.closed.Skeleton, d.problem.Objects)
	return err
}

// audit makes the remaining checks that a witness makes of a dispatch which it is sent whole. It must be the solver's next
// job after complete. A witness's copies for the agents need not wait for it, but every signature does.
func (d *draft) audit(solver *coordinator.Solver) error {
	content, objects := d.body.Draft, d.problem.Objects
	var tooClose, unaudited, unbounded, misshapen error
	parallel.Do(
		func() { tooClose, d.closeCall = d.closeCall(), nil },
		func() {
			unaudited = figures.Audit(content, d.roster, solver, d.briefs, objects, check.FollowsTolerance)
		},
		func() { d.copyBytes = rounds.CopyBytes(d.roster, d.body, d.inclusions, d.briefs) },
		func() { unbounded = bounds.Check(d.pool, content) },
		func() {
			misshapen = cmp.Or(content.VerifyShape(d.roster), figures.CheckResults(d.body, objects, d.closed))
		},
	)
	if tooClose != nil {
		return errInsecure
	}
	return cmp.Or(unbounded, misshapen, unaudited)
}

// checkShape holds a dispatch that has crossed no link to all that one is held to on arrival.
func checkShape(p *pool.Pool, roster *pool.Roster, d *dispatch.Draft) error {
	return cmp.Or(bounds.Check(p, d), d.VerifyShape(roster))
}

// accept marks a final round whose new dispatch has passed every check, and begins to gather its seal.
func (dr *drafter) accept(rd, closing *rounds.Round, p rounds.Problem) error {
	rd.Checked, rd.Closing = true, closing.Header.Round
	rd.AuditTime = rd.Draft().AuditTime(dr.it.roster, p.Objects.StandIns, rd.Briefs)
	return rd.Seal.Open(dr.it.roster, rd.Body, nonces(p))
}
