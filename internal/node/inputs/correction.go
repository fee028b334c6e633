package inputs

import (
	"cmp"
	"fmt"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
)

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
