package workload

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/grid"
)

// ScheduleFiles names the files that make up a schedule.
func ScheduleFiles() []string { return []string{loadsCSV.name, offersCSV.name, outagesCSV.name} }

// ParseSchedule is ReadSchedule for files that have been read already, by name.
func ParseSchedule(files map[string][]byte, region *grid.Region) (*Schedule, error) {
	r := scheduleReader{new(Schedule), equipmentOf(region)}
	parse := func(f format, add func([]float64) error) error { return f.parse(f.name, files[f.name], add) }
	if err := cmp.Or(parse(loadsCSV, r.addLoad), parse(offersCSV, r.addOffer), parse(outagesCSV, r.addOutage)); err != nil {
		return nil, err
	}
	return r.Schedule, nil
}

// Last is the newest interval in which something changes, or 0.
func (s *Schedule) Last() int { return s.last }

// Clone returns a schedule that can be added to without changing s.
func (s *Schedule) Clone() *Schedule {
	return &Schedule{s.loads.clone(), s.offers.clone(), s.outages.clone(), s.last}
}

func (t timeline[T]) clone() timeline[T] {
	c := make(timeline[T], len(t))
	for id, changes := range t {
		c[id] = slices.Clip(changes) // so an insertion must copy
	}
	return c
}
