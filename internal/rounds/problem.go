package rounds

import (
	"errors"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/protocol"
)

var errNotAsked = errors.New("it answers a round that held no update for it")

// A Problem is a round's inputs, laid out for the optimiser and for a proof.
type Problem struct {
	Inputs    []admm.Input
	Materials protocol.Materials
}

// LookUp finds what a round's inputs name, or else lists the digests that are
// missing. saved is the stand-in that a region left in the dispatch in force, or nil.
// An input that is absent must name that one, or the empty one.
func (rs *Reports) LookUp(inputs protocol.Inputs, saved func(region int) *admm.StandIn) (p Problem, missing []protocol.Hash) {
	for i, in := range inputs {
		region, rep := rs.roster.Region(i), rs.byDigest[in.Digest]
		standIn := saved(region)
		if in.Absent && in.Digest == protocol.Undispatched(region).StandIn {
			standIn = admm.EmptyStandIn(region)
		}
		switch {
		case in.Absent && standIn != nil:
			p.Inputs = append(p.Inputs, admm.Input{Region: region, StandIn: standIn})
			p.Materials.StandIns = append(p.Materials.StandIns, standIn)
		case !in.Absent && rep != nil && rep.Region == region:
			p.Inputs = append(p.Inputs, admm.Input{Region: region, Equivalent: &rep.Network.Network, Report: &rep.Values, Round: rep.Round, Saved: standIn})
			rep.AddTo(&p.Materials)
		default:
			missing = append(missing, in.Digest)
		}
	}
	return p, missing
}

// AddTo adds the report, with its equivalent, to some materials.
func (a *Report) AddTo(m *protocol.Materials) {
	m.Reports, m.Equivalents = append(m.Reports, a.Report), append(m.Equivalents, a.Network)
}

// StandIn finds a part's stand-in among its agent's reports, or returns nil.
func (rs *Reports) StandIn(part *protocol.Part) *admm.StandIn {
	if position, ok := rs.roster.Position(part.Region); ok {
		for _, rep := range rs.Of(position) {
			if rep.Result != nil && rep.Part().StandIn == part.StandIn {
				return &rep.Result.StandIn
			}
		}
	}
	return nil
}
