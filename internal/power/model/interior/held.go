package interior

import "tieline.dev/tieline/internal/power/model"

// HeldNetwork is that of a stand-in which has a wiring.
func HeldNetwork(s *model.StandIn) *Network {
	study, _ := Study(s.Wiring, s.Equivalent.Region, s.Equivalent.Ties) // it was opened with that
	return study.network
}
