package inputs

import (
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/inputs/bids"
	"tieline.dev/tieline/internal/power/grid"
)

// Advisory returns the region's data for an interval to come, as Open would if nothing more were given. It returns nil
// if the region would sit out. It works on a copy of the store, so it fixes no bid and makes no later input late.
//
// Unless the operator shares its plans, the data are those of its last bid, which the replicas have seen already.
// Unless it shares its offers, their prices are coarse.
// WaitForInputs does not count here: it guards against being moved on old inputs, and an outlook moves nothing.
func (s *Store) Advisory(interval uint64) (data *grid.Region, dated uint64) {
	v := s.view()
	if v.state != current || !v.folder.known {
		return nil, 0
	}
	offered, dated, known := v.advised(interval)
	if !known {
		return nil, 0
	}
	_, data, err := v.makeBid(interval, bids.Mark{}, v.base, offered)
	if err != nil {
		return nil, 0
	}
	if !v.settings.ShareOffers {
		data = data.Coarse(v.offerLimits())
	}
	return data, dated
}

// advised returns the inputs that stand for an interval in an outlook, and the interval that their loads date from.
// No outlook reaches an amendment, so they are all for the present network.
func (s *Store) advised(interval uint64) (offered grid.Inputs, dated uint64, known bool) {
	if s.settings.SharePlans {
		awaited, _ := s.awaited(interval)
		return s.inForce(s.base, interval), s.dateOf(interval), len(awaited) == 0
	}
	last := s.lastBid()
	if last.Interval == 0 || last.Lost {
		return offered, 0, false
	}
	offered = s.offeredIn(last.Interval, s.base)
	offered.Telemetry, offered.Energy = nil, nil // these were measured as that interval opened
	return offered, last.Dated, true
}

// Settings are those that the store goes by, which may be the vault's and not the folder's.
func (s *Store) Settings() folder.BidSettings { return s.view().settings }
