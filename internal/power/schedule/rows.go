package schedule

import (
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/csvfile"
	"tieline.dev/tieline/internal/power/grid"
)

// Rows are what files state for each interval, with nothing carried over from earlier ones.
type Rows map[int]grid.Inputs

// MaxIntervals bounds Rows, each of whose intervals takes far more memory than a row does. It is over a year's worth.
const MaxIntervals = 1 << 17

// A BareRow gives a generator or a branch by its number, though the region's file says that its feeds use keys.
type BareRow struct {
	File         string
	Interval, ID int
}

// ParseRows is Parse for whoever keeps the rows themselves. intervalOf, unless it is nil, reads an interval that is not a number.
func ParseRows(files map[string][]byte, networks Networks, intervalOf func(string) (uint64, error)) (Rows, []BareRow, error) {
	r := &reader{equipmentIn: networks.equipment()}
	rows, err := r.readRows(func(f csvfile.Format, add func([]float64) error) error {
		if intervalOf != nil {
			f = csvfile.WithWords(f, "interval", intervalOf)
		}
		return given(files)(f, add)
	})
	return rows, r.bare, err
}

func (r *reader) readRows(files source) (Rows, error) {
	kept := map[int]*grid.Inputs{}
	bounded := func(f csvfile.Format, add func([]float64) error) error {
		return files(f, func(row []float64) error {
			if known := kept[int(row[0])] != nil; !known && len(kept) >= MaxIntervals {
				return fmt.Errorf("the files may have rows for at most %d intervals; remove those long past or far ahead", MaxIntervals)
			} else if !known {
				kept[int(row[0])] = new(grid.Inputs)
			}
			return add(row)
		})
	}
	r.rows = kept
	if _, err := r.read(bounded); err != nil {
		return nil, err
	}
	rows := make(Rows, len(kept))
	for _, n := range slices.Sorted(maps.Keys(kept)) {
		slices.SortFunc(kept[n].Curves, func(a, b grid.OfferCurve) int { return a.Gen - b.Gen })
		slices.SortFunc(kept[n].Worth, func(a, b grid.Worth) int { return a.Gen - b.Gen })
		rows[n] = *kept[n]
	}
	return rows, nil
}

// Add adds a row to the rows, if those are kept. The schedule then needs only what other rows are checked against.
func (r *reader) Add(interval int, row grid.Inputs) {
	if r.rows == nil || len(row.Interfaces)+len(row.Links) > 0 {
		r.Schedule.Add(interval, row)
	}
	if r.rows == nil {
		return
	}
	in := r.rows[interval]
	in.Loads = append(in.Loads, row.Loads...)
	in.Offers = append(in.Offers, row.Offers...)
	in.Curves = append(in.Curves, row.Curves...)
	in.Ramps = append(in.Ramps, row.Ramps...)
	in.Telemetry = append(in.Telemetry, row.Telemetry...)
	in.Outages = append(in.Outages, row.Outages...)
	in.Ratings = append(in.Ratings, row.Ratings...)
	in.Interfaces = append(in.Interfaces, row.Interfaces...)
	in.Interchange = append(in.Interchange, row.Interchange...)
	in.Links = append(in.Links, row.Links...)
	in.Reserves = append(in.Reserves, row.Reserves...)
	in.Obligations = append(in.Obligations, row.Obligations...)
	in.Flows = append(in.Flows, row.Flows...)
	in.Stores = append(in.Stores, row.Stores...)
	in.Energy = append(in.Energy, row.Energy...)
	in.Worth = append(in.Worth, row.Worth...)
}
