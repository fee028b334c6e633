package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"tieline.dev/tieline/internal/node/corrections"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/outbox"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/sleep"
)

// Correct has the pool solve a correction's interval again, after the next dispatch. It is enough to give it to one replica.
func (r *Replica) Correct(c *signed.Correction) error {
	if _, err := r.firstOf(c); err != nil {
		return err
	}
	return r.docket.Add(c)
}

// Corrections are those that this replica has been given since it started, or has seen a draft of.
func (r *Replica) Corrections() []corrections.Case { return r.docket.Cases() }

// firstOf checks a correction, and returns the dispatch that it names.
func (r *Replica) firstOf(c *signed.Correction) (*signed.Outcome, error) {
	p := r.Pool()
	if err := c.Verify(p); err != nil {
		return nil, err
	}
	if c.First.Interval == 0 || c.First.Interval > r.ledger.Last() {
		return nil, fmt.Errorf("interval %d has no outcome here", c.First.Interval)
	}
	record, err := history.Get(r.ledger, c.First.Interval)
	if err != nil {
		return nil, err
	}
	if c.Roster != p.Current().Hash {
		err = signed.ErrLapsed
	}
	return &record.Outcome, cmp.Or(err, c.Fits(p, &record.Outcome))
}

// standInsDir is in a replica's data folder, and no part of its ledger or of a backup.
const standInsDir = "stand-ins"

func (r *Replica) openStandIns(open opener) {
	dir := filepath.Join(r.party.DataDir(), standInsDir)
	r.standIns = corrections.NewStandIns(func() (disk.FS, error) { return open(r.group, dir) }, corrections.StandInsBytes)
}

// keepStandIns has those of a new dispatch stored, beside the loop.
func (r *Replica) keepStandIns() {
	interval, entries := r.machine.StandIns(r.heldUpTo)
	r.heldUpTo = interval
	if len(entries) == 0 {
		return
	}
	r.spawn(func() {
		if err := r.standIns.Keep(interval, entries); err != nil {
			r.log.Warn("cannot keep the stand-ins that a correction may need", "interval", interval, "error", err.Error())
		}
	})
}

// callRerun calls for the rerun of a correction on the docket, if any is waiting.
func (r *Replica) callRerun(s *recess, reruns *replica.Reruns) {
	c := r.docket.Next()
	if c == nil {
		return
	}
	r.guardRerun(s, func() error {
		err := r.rerun(s, reruns, c, true)
		if err != nil && !errors.Is(err, signer.ErrRerunTwice) {
			r.docket.Fail(c, err, nil)
		}
		return err
	})
}

// rerun is the replica's heedFunc. If the replica calls for the rerun, it summons the others.
func (r *Replica) rerun(s *recess, reruns *replica.Reruns, c *signed.Correction, calls bool) error {
	first, err := r.firstOf(c)
	if err != nil {
		return err
	}
	ledger, err := history.EndingWith(r.ledger, first.Last()-1)
	if err != nil {
		return err
	}
	if calls { // even if it has just joined at another's call, since that may be a liar's that summons no agent
		summonses, err := history.NewSummonses(reruns.Pool, s.after.Interval, c, first, ledger)
		if err != nil {
			return err
		}
		r.guardRerun(s, func() error { return r.summon(s, c, first.Head, summonses) })
	}
	var o *secondRun
	second, abandon, err := reruns.Start(c, first, ledger, r.standIns.Find, func(why error) { o.end(why) })
	if err != nil {
		return err
	}
	o = r.newRerun(s, c.Digest(), second.Pool())
	context.AfterFunc(o.ctx, abandon)
	o.finish(o.runReplica(second, ledger, func(outcome *signed.Outcome) {
		draft := &signed.Rerun{Correction: *c, After: s.after, Outcome: *outcome}
		if err := checkDraft(reruns.Pool, draft, first); err != nil {
			r.log.Warn("the rerun for a correction has given no draft", "of", first.Last(), "error", err.Error())
			r.docket.Fail(c, err, o.unheard())
		} else {
			r.docket.Finish(draft)
		}
	}))
	if o.reached.Load() < o.Last {
		r.docket.Fail(c, fmt.Errorf("the rerun was ended: %w", context.Cause(o.ctx)), o.unheard())
	}
	return nil
}

// checkDraft gives a rerun's outcome the checks that any reader will.
func checkDraft(p *pool.Pool, draft *signed.Rerun, first *signed.Outcome) error {
	if !draft.Outcome.Saved() {
		return fmt.Errorf("the rerun was refused: %s", draft.Outcome.Refusal.Reason)
	}
	if err := draft.Verify(p); err != nil {
		return err
	}
	return draft.BoundTo(p, first)
}

// summon calls each party that a rerun needs, until that is heard in it. Either copy of an agent may be the one that speaks.
func (r *Replica) summon(s *recess, c *signed.Correction, first *dispatch.Head, summonses *history.Summonses) error {
	roster, leftOut := r.Pool().Current(), c.LeftOut(first.Absent)
	then, err := r.Pool().Roster(first.Roster)
	if err != nil {
		return err
	}
	parties := slices.DeleteFunc(slices.Concat(roster.Members(), roster.Standbys), func(m *pool.Member) bool {
		return m.Party == r.self || then.Member(m.Party.Member()) == nil || !m.Party.IsReplica() && slices.Contains(leftOut, m.Party.ID)
	})
	sleep.For(s.ctx, limits.Retry) // the others would ignore a summons that overtook the dispatch
	for pause := 2 * limits.Retry; len(parties) > 0 && s.ctx.Err() == nil; pause *= 2 {
		for _, m := range parties {
			if l := r.inbox.newestLink(m.Party); l != nil {
				l.Post(message.Encode(summonses.For(m.Party)), outbox.Route{Lane: outbox.Background, Interval: s.after.Interval + 1})
			}
		}
		sleep.For(s.ctx, pause)
		o := r.rerunOf(c.Digest())
		parties = slices.DeleteFunc(parties, func(m *pool.Member) bool { return o != nil && o.hasHeard(m.Party.Member()) })
	}
	return nil
}

// unheard lists the regions that a rerun needs, and from which nothing has come in it.
func (o *secondRun) unheard() (regions []int) {
	roster := o.Pool.Current()
	for _, m := range roster.Agents {
		if !o.hasHeard(m.Party) && !slices.Contains(roster.LeftOut(), m.Party.ID) {
			regions = append(regions, m.Party.ID)
		}
	}
	return regions
}
