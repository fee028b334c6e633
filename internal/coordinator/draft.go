package coordinator

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/merkle"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// closingRound returns the certified round of this number if it could become
// the dispatch: it leaves out the right regions, and every other has answered
// it with a result.
func (r *Replica) closingRound(number uint64) *round {
	it := r.interval
	if number < it.roster.Settings.MinRounds {
		return nil
	}
	for _, rd := range it.rounds {
		if rd.header.Round != number || rd.certificate == nil || rd.body == nil || rd.header.Final || !r.sameAbsent(rd) {
			continue
		}
		for _, s := range it.seats {
			if rep := s.answer(rd); !rd.body.Absent(s.position) && (rep == nil || rep.Result == nil) {
				return nil
			}
		}
		for _, s := range it.seats {
			if !rd.body.Absent(s.position) && !r.judgeAnswer(s.answer(rd), rd) {
				return nil
			}
		}
		return rd
	}
	return nil
}

// issueFinal puts the regions' results for a round together as the dispatch.
// The leader adds nothing of its own but the boundary values of the absent.
func (r *Replica) issueFinal(closing *round) {
	it, l := r.interval, r.interval.leading
	r.findOpening()
	if it.opened.IsZero() {
		return
	}
	_, previous := r.latest.InForce()
	d := &protocol.Draft{
		Head: protocol.Head{
			Roster: it.roster.Hash, Interval: it.number, OpenedMs: max(it.opened.UnixMilli(), 0),
			Previous: previous, Rounds: it.certified.digest, Absent: l.absent,
		},
		Parts: make([]protocol.Part, len(it.seats)), Boundaries: make([]admm.Boundary, len(it.seats)),
		Endorsements: make([]pool.Signature, len(it.seats)),
	}
	var err error
	inputs := slices.Clone(closing.body.Inputs)
	for i, s := range it.seats {
		if closing.body.Absent(i) {
			err = errors.Join(err, r.hold(d, s, &closing.body.Update.Slices[i]))
			continue
		}
		rep := s.answer(closing)
		d.Parts[i], d.Boundaries[i], d.Endorsements[i] = rep.Part(), rep.Result.Boundary, rep.Result.Endorsement
		r.standIns[d.Parts[i].StandIn], inputs[i].Digest = &rep.Result.StandIn, rep.Digest()
	}
	if err == nil {
		d.Head.Parts = protocol.PartsTree(d.Parts).Root()
		p, _ := r.lookUp(inputs)
		err = d.Check(r.pool, it.roster, r.inForceHead(), p.materials)
	}
	if err != nil {
		l.finalAfter, l.obstacle, l.news, l.unused = closing.header.Round, err.Error(), true, true
		r.trouble(err)
		return
	}
	r.issue(&protocol.Round{Inputs: inputs, Draft: d}, problem{})
}

// hold fills in an absent region's part from the dispatch in force.
func (r *Replica) hold(d *protocol.Draft, s *seat, slice *admm.Slice) error {
	part := *r.heldPart(s.region)
	standIn := r.standIns[part.StandIn]
	boundary, err := standIn.Boundary(slice)
	if err != nil {
		return err
	}
	d.Held = append(d.Held, protocol.Held{StandIn: *standIn, Before: part.Leaf(), Path: r.inForceTree().Path(r.heldPosition(s.region))})
	part.Boundary = protocol.BoundaryDigest(boundary)
	d.Parts[s.position], d.Boundaries[s.position] = part, *boundary
	return nil
}

// heldPosition is a region's position in the dispatch in force, or -1.
func (r *Replica) heldPosition(region int) int {
	if r.inForce != nil {
		roster, _ := r.inForce.Roster(r.pool)
		if i, ok := roster.Position(region); ok {
			return i
		}
	}
	return -1
}

// heldPart is a region's part of the dispatch in force, or nil.
func (r *Replica) heldPart(region int) *protocol.Part {
	if i := r.heldPosition(region); i >= 0 {
		return &r.inForce.Parts[i]
	}
	return nil
}

func (r *Replica) inForceHead() *protocol.Head {
	if r.inForce == nil {
		return nil
	}
	return r.inForce.Head
}

func (r *Replica) inForceTree() *merkle.Tree {
	if r.tree == nil {
		r.tree = protocol.PartsTree(r.inForce.Parts)
	}
	return r.tree
}
