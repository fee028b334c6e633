package node

import "tieline.dev/tieline/internal/publish/explain"

// Networks are those of the replica's last dispatches, from which it explains their prices.
func (r *Replica) Networks() *explain.Archive { return &r.networks }

// keepNetworks runs on the loop. It comes before a dispatch is announced, so that its first reader finds them.
func (r *Replica) keepNetworks() {
	if interval, standIns := r.machine.StandInsAfter(r.networks.Newest()); standIns != nil {
		r.networks.Keep(interval, standIns)
	}
}
