package operator

import (
	"fmt"
	"math"

	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/workload"
)

// A pool with penalty prices takes any load at its word, and a mistyped one then raises real
// outputs and prices for everyone. Only the operator knows what is plausible in its region,
// so its own agent holds its loads to the grid.LoadBounds that it has set.

// checkFileBounds checks every interval still to come in which new files could change a load.
// That includes the next one, in which whatever they say of the past takes effect.
func (in *Inputs) checkFileBounds(files *workload.Schedule) error {
	if in.bounds == (grid.LoadBounds{}) {
		return nil
	}
	next, merged := int(min(in.opened+1, grid.MaxID)), merge(files, in.given, grid.MaxID)
	if err := in.checkBounds(merged, next); err != nil {
		return err
	}
	for _, n := range files.Intervals() {
		if n > next {
			if err := in.checkBounds(merged, n); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkPutBounds checks only the interval that was put. Were it to check later ones too,
// something given for next week could keep out today's loads.
func (in *Inputs) checkPutBounds(interval uint64, next map[uint64]given) error {
	if in.bounds == (grid.LoadBounds{}) || interval <= in.opened { // then they say nothing new
		return nil
	}
	return in.checkBounds(merge(in.files.schedule, next, interval), int(interval))
}

// checkBounds checks the loads that change in an interval that has not opened. A jump is
// allowed for each interval since the operator last spoke. So a feed that was down, or whose
// true step was turned away, catches up by itself. The first inputs are no jump, since the
// base case is not a measurement.
func (in *Inputs) checkBounds(proposed *workload.Schedule, interval int) error {
	before, dated := in.before(proposed, interval)
	after, err := in.base.With(grid.Inputs{Loads: proposed.Inputs(in.base, interval).Loads})
	if err != nil || before == nil {
		return err
	}
	jumpMW := in.bounds.MaxJumpMW * float64(interval-dated)
	for i, bus := range after.Buses {
		switch wasMW := before.Buses[i].LoadMW; {
		case bus.LoadMW == wasMW:
		case in.bounds.MaxLoadMW > 0 && math.Abs(bus.LoadMW) > in.bounds.MaxLoadMW:
			return fmt.Errorf("%w: in interval %d the load at bus %d is %.10g MW, but max_load_mw is %.10g",
				ErrBeyondBound, interval, bus.ID, bus.LoadMW, in.bounds.MaxLoadMW)
		case jumpMW > 0 && dated > 0 && math.Abs(bus.LoadMW-wasMW) > jumpMW:
			return fmt.Errorf("%w: in interval %d the load at bus %d goes from %.10g to %.10g MW, but max_jump_mw allows %.10g since interval %d",
				ErrBeyondBound, interval, bus.ID, wasMW, bus.LoadMW, jumpMW, dated)
		}
	}
	return nil
}

// before returns the region's data just before an interval, and when that dates from. For
// one that has opened it is what was used, whatever is now proposed for the past.
func (in *Inputs) before(proposed *workload.Schedule, interval int) (data *grid.Region, dated int) {
	if uint64(interval-1) == in.opened {
		if in.data != nil {
			return in.data, int(in.dated)
		}
		proposed = merge(in.files.schedule, in.given, in.opened)
	}
	data, _ = in.base.With(grid.Inputs{Loads: proposed.Inputs(in.base, interval-1).Loads}) // nil if those are invalid
	return data, proposed.LastThrough(interval - 1)
}
