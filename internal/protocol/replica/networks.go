package replica

import (
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// StandInsAfter returns those of the dispatch in force, one for each of its parts, if that is later than some interval.
// It returns none while the replica lacks any. They are never modified, so the caller may keep them.
func (r *Replica) StandInsAfter(known uint64) (interval uint64, standIns []*model.Frozen) {
	o := r.chain.InForce()
	if o == nil || o.Head.Interval <= known {
		return 0, nil
	}
	for i := range o.Parts {
		s := r.dispatchStore.StandIn(o.Parts[i].StandIn)
		if s == nil {
			return 0, nil
		}
		s = interior.Rescheduled(s, grid.Ruling{Terms: grid.Terms{Interchange: o.Parts[i].Outputs.Ruled}})
		standIns = append(standIns, s.BeforeCurtailments())
	}
	return o.Head.Interval, standIns
}
