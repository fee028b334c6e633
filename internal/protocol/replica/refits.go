package replica

import (
	"errors"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A hold is what an absent region is held at.
type hold struct {
	part  dispatch.Part   // which nextPart makes into its part of the next dispatch
	basis *dispatch.Basis // nil if the dispatch in force or the roster has the stand-in
	err   error           // why there is none; the part then names no stand-in
}

// refits has the stand-ins that a replica has made from a basis, since each takes a factoring.
type refits struct {
	interval uint64
	roster   pool.Hash
	byRegion map[int]refitted
}

type refitted struct {
	hold
	standIn *model.Frozen
}

// refit is hold for a region that needs a basis. kept is as dispatch.Holding.Refit takes it.
func (a *absence) refit(g *dispatch.Holding, kept dispatch.Part) hold {
	if a.refits.interval != a.it.number || a.refits.roster != g.Roster().Hash {
		a.refits = refits{a.it.number, g.Roster().Hash, map[int]refitted{}}
	}
	r, made := a.refits.byRegion[kept.Region]
	if !made {
		basis, err := a.basis(g, kept)
		if err != nil { // a peer may yet send what it lacks
			return hold{err: err}
		}
		r = makeRefit(g, kept, basis)
		a.refits.byRegion[kept.Region] = r
	}
	if r.err == nil {
		_ = a.dispatchStore.PutStandIn(r.part.StandIn, r.standIn) // CheckHoldable has opened it
	}
	return r.hold
}

// basis gathers what a region's stand-in is refitted from.
func (a *absence) basis(g *dispatch.Holding, kept dispatch.Part) (*dispatch.Basis, error) {
	basis := new(dispatch.Basis)
	if g.Needs(kept.Region, kept.Covered).Signed {
		if g.FromPast() {
			basis.Past = a.dispatchStore.PastStandIn(kept.StandIn)
		} else if signed := a.dispatchStore.StandIn(kept.StandIn); signed != nil {
			basis.Signed = &signed.Frozen
		}
		if basis.Past == nil && basis.Signed == nil {
			return nil, errors.New("its stand-in has not been found")
		}
	}
	if !g.AddKey(basis, &kept, a.self.standInKey) {
		return nil, errors.New("the stand-in that it enrolled is not encrypted for this replica")
	}
	return basis, nil
}

func makeRefit(g *dispatch.Holding, kept dispatch.Part, basis *dispatch.Basis) refitted {
	part, standIn, err := g.Refit(kept, basis)
	if err == nil {
		err = interior.CheckHoldable(standIn)
	}
	if err != nil {
		return refitted{hold: hold{err: err}}
	}
	return refitted{hold{part: part, basis: basis}, standIn}
}
