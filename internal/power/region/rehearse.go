package region

import (
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// Rehearse follows Study. It does ahead of the seal what a new network would cost the check of the named contingencies.
func (r *Region) Rehearse() {
	sc := &r.screening
	if sc.survey == nil || sc.network != r.Network {
		return
	}
	own := &model.Input{Region: r.Network.Equivalent.Region, Equivalent: r.Network.Equivalent, Wiring: r.Wiring()}
	v := &contingency.View{Network: interior.NetworkOf(own)}
	v.Hidden = sc.hidden
	sc.survey.Rehearse(v)
}
