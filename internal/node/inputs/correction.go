package inputs

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Corrected returns a past bid with changes, which must keep to the rules that the pool had then.
// All else stays, its telemetry and its energy too unless that list is empty.
func Corrected(bid *grid.Region, then pool.Settings, interval uint64, in grid.Inputs) (*grid.Region, error) {
	terms := Terms{Region: bid, Offers: then.Offers, Reserves: then.Market.ReserveRules, NoStores: then.StoreRules().Check()}
	if err := cmp.Or(refuseEmptyLists(in), CheckCorrection(terms, interval, in)); err != nil {
		return nil, err
	}
	if in.Telemetry == nil || len(in.Telemetry) > 0 {
		in.Telemetry = slices.Concat(bid.Restated().Telemetry, in.Telemetry)
	}
	if in.Energy == nil || len(in.Energy) > 0 {
		in.Energy = slices.Concat(bid.Restated().Energy, in.Energy)
	}
	next, err := bid.With(in)
	if err != nil {
		return nil, err
	}
	return next, next.CheckPriced()
}

// refuseEmptyLists is for lists that carry over. At an agent an empty one takes back what was given for the interval,
// but a bid does not say what that was.
func refuseEmptyLists(in grid.Inputs) error {
	in.Telemetry, in.Energy = nil, nil
	for field, list := range reflect.ValueOf(in).Fields() {
		if !list.IsNil() && list.Len() == 0 {
			return fmt.Errorf("an empty list of %s takes nothing back in a correction: give the true figures", strings.ToLower(field.Name))
		}
	}
	return nil
}

// CheckCorrection holds changes to a past bid, which is the terms' region, to the pool's rules as Put would have.
func CheckCorrection(terms Terms, interval uint64, changes grid.Inputs) error {
	if err := checkChanges(terms.Region, changes); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := checkCorrectedStores(terms, changes); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	s := &Store{outlook: &Outlook{Present: terms}} // which needs no other inputs, since the bid has them all
	return cmp.Or(s.checkProducts(interval, grid.Inputs{}, changes), s.checkCosts(new(schedule.Schedule), interval, changes))
}
