package pooltest

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// DraftOf is region 1's correction of a saved interval, with every leave, solved after the newest dispatch.
// The covered regions' figures are made up afresh, and then given to each of alter.
func (p *Pool) DraftOf(interval uint64, alter ...func(*dispatch.Head, []dispatch.Part)) *signed.Revision {
	return p.DraftWithout(interval, nil, alter...)
}

// DraftWithout is DraftOf, for a correction that has some regions held.
func (p *Pool) DraftWithout(interval uint64, held []int, alter ...func(*dispatch.Head, []dispatch.Part)) *signed.Revision {
	inForce, _ := p.Latest().InForce()
	after := p.Record(inForce).Outcome.Base()
	after.Roster = p.Pool.Current().Hash // as if that dispatch had come after any amendment
	return p.DraftAfter(interval, after, held, alter...)
}

// DraftAfter is DraftWithout, and claims to be solved after any dispatch.
func (p *Pool) DraftAfter(interval uint64, after pool.Base, held []int, alter ...func(*dispatch.Head, []dispatch.Part)) *signed.Revision {
	first, now := &p.Record(interval).Outcome, p.Pool.Current()
	c := signed.Correction{
		Roster: now.Hash, First: first.Base(), Region: 1, Commitment: pool.RandomHash(p.random),
		Without: held, Reason: "bad telemetry", ProposedMs: now.Settings.Opening(p.Latest().Last()).UnixMilli(),
	}
	for _, m := range now.Agents {
		c.AddLeave(pool.Consent{Region: m.Party.ID, Signature: p.Secret(m.Party).Sign(c.Digest())})
	}
	fork := p.Fork()
	fork.Pool = must(p.Pool.Rerun(must(c.Terms(after, first.Head.Absent))))
	fork.Records = p.Records[:slices.Index(p.Records, p.Record(interval))]
	head, parts := fork.draft(c.LeftOut(first.Head.Absent))
	head.OpenedMs = c.ProposedMs
	for i := range parts {
		if head.Covers(parts[i].Region) {
			parts[i].Commitment = c.CommitmentOf(parts[i].Region, first.Parts[i].Commitment)
		}
	}
	for _, change := range alter {
		change(head, parts)
	}
	head.Parts = dispatch.PartsTree(parts).Root()
	o := fork.Commit(&signed.Outcome{Head: head, Parts: parts, Seal: fork.Seal(head), Voters: head.Roster})
	return &signed.Revision{Rerun: signed.Rerun{Correction: c, After: after, Outcome: *o}}
}

// Agree returns a draft with the consents of these regions, and no others.
func (p *Pool) Agree(draft *signed.Revision, regions ...int) *signed.Revision {
	v := &signed.Revision{Rerun: draft.Rerun}
	for _, region := range regions {
		secret := p.keys[pool.Agent(region)].For(must(p.Pool.Roster(v.Correction.Roster)), pool.Agent(region))
		v.Add(pool.Consent{Region: region, Signature: secret.Sign(v.Digest())})
	}
	return v
}

// Revise returns a revision of a saved interval, with just enough consents.
func (p *Pool) Revise(interval uint64) *signed.Revision {
	var regions []int
	for _, m := range p.Pool.Current().Agents[:p.Pool.Current().ConsentsNeeded()] {
		regions = append(regions, m.Party.ID)
	}
	return p.Agree(p.DraftOf(interval), regions...)
}

// Join has a region with one bus and no tie join, with every agent's consent.
func (p *Pool) Join(region int) *pool.Amendment {
	m := pool.Member{Party: pool.Agent(region), Territory: pool.Territory{Buses: []int{1000 + region}}}
	return p.amend(&pool.Amendment{Reason: "it joins", Enrol: []*pool.Member{p.enrol(m)}})
}
