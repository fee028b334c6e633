package document

import (
	"fmt"
	"math"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/storage"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

// checkStores holds the energies and the cost of adders that a region signed to its bid of that interval.
// An energy that was carried over rests on the dispatch before, so only a rerun can check that one.
func (b *Bid) checkStores(part *dispatch.Part, rules storage.Rules) error {
	signed := &part.Outputs
	read, _ := storage.Offer(b.Data, rules, b.Interval, nil)
	for _, s := range read.Stored {
		if mwh := signed.Energy(s.Own.ID); mwh == nil || *mwh != s.MWh {
			return fmt.Errorf("did not sign the %.6f MWh that it read for generator %d", s.MWh, s.Own.ID)
		}
	}
	due := model.Outputs{Gens: signed.Gens}
	offered, signedMW := signed.Offered(b.Data, rules), signed.SetPointsMW()
	due.ListStores(offered)
	for _, e := range signed.Energies {
		// A store that the bid does not declare keeps its energy, but only while it idles.
		if due.Energy(e.Gen) == nil || offered.Store(e.Gen) == nil && signedMW[e.Gen] != 0 {
			return fmt.Errorf("signed an energy for generator %d, which it did not bid as a store", e.Gen)
		}
	}
	if !(math.Abs(signed.AdderPerH-due.AdderPerH) <= 1e-3+1e-9*math.Abs(due.AdderPerH)) {
		return fmt.Errorf("signed an adder_cost of $%.2f/h, where its stores' worths give $%.2f/h", signed.AdderPerH, due.AdderPerH)
	}
	return nil
}
