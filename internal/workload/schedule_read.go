package workload

import (
	"cmp"
	"fmt"

	"tieline.dev/tieline/internal/grid"
)

// ScheduleFiles names the files that make up a schedule.
func ScheduleFiles() []string { return []string{loadsCSV.name, offersCSV.name, outagesCSV.name} }

// ParseSchedule reads one region's own files, given by name; any may be missing.
// Every row must be valid, and about that region's equipment.
func ParseSchedule(files map[string][]byte, region *grid.Region) (*Schedule, error) {
	r := scheduleReader{new(Schedule), equipmentOf(region)}
	parse := func(f format, add func([]float64) error) error { return f.parse(f.name, files[f.name], add) }
	if err := cmp.Or(parse(loadsCSV, r.addLoad), parse(offersCSV, r.addOffer), parse(outagesCSV, r.addOutage)); err != nil {
		return nil, err
	}
	return r.Schedule, nil
}

// readSchedule reads whichever of the three files are in a workload's folder.
func readSchedule(dir string, e *equipment) (*Schedule, error) {
	r := scheduleReader{new(Schedule), e}
	err := cmp.Or(loadsCSV.readOptional(dir, r.addLoad), offersCSV.readOptional(dir, r.addOffer),
		outagesCSV.readOptional(dir, r.addOutage))
	if err != nil {
		return nil, err
	}
	return r.Schedule, nil
}

// equipment is what a schedule may mention.
type equipment struct {
	owner       string
	buses, gens map[int]bool
	branches    map[int]error // why the branch may not be switched in, or nil
}

func equipmentOf(r *grid.Region) *equipment {
	e := &equipment{fmt.Sprintf("region %d", r.ID), map[int]bool{}, map[int]bool{}, map[int]error{}}
	for _, b := range r.Buses {
		e.buses[b.ID] = true
	}
	for _, g := range r.Gens {
		e.gens[g.ID] = true
	}
	for _, b := range r.Lines {
		e.branches[b.ID] = b.CanSwitchIn()
	}
	for _, t := range r.Ties {
		e.branches[t.ID] = t.CanSwitchIn()
	}
	return e
}

func equipmentOfCase(c *grid.Case) *equipment {
	e := &equipment{"the case", map[int]bool{}, map[int]bool{}, map[int]error{}}
	for _, b := range c.Buses {
		e.buses[b.ID] = true
	}
	for _, g := range c.Gens {
		e.gens[g.ID] = true
	}
	for _, b := range c.Branches {
		e.branches[b.ID] = b.Branch(c.BaseMVA).CanSwitchIn()
	}
	return e
}

type scheduleReader struct {
	*Schedule
	*equipment
}

func (r scheduleReader) addLoad(row []float64) error {
	l := grid.Load{Bus: int(row[1]), MW: row[2]}
	if !r.buses[l.Bus] {
		return fmt.Errorf("%s has no bus %d", r.owner, l.Bus)
	}
	r.Add(int(row[0]), grid.Inputs{Loads: []grid.Load{l}})
	return l.Validate()
}

func (r scheduleReader) addOffer(row []float64) error {
	o := grid.Offer{Gen: int(row[1]), MinMW: row[2], MaxMW: row[3], C2: row[4], C1: row[5]}
	if !r.gens[o.Gen] {
		return fmt.Errorf("%s has no generator %d", r.owner, o.Gen)
	}
	r.Add(int(row[0]), grid.Inputs{Offers: []grid.Offer{o}})
	return o.Validate()
}

func (r scheduleReader) addOutage(row []float64) error {
	o := grid.Outage{Branch: int(row[1]), InService: row[2] == 1}
	unusable, known := r.branches[o.Branch]
	switch {
	case !known:
		return fmt.Errorf("%s has no branch %d", r.owner, o.Branch)
	case row[2] != 0 && row[2] != 1:
		return fmt.Errorf("status is %g, but must be 0 (out) or 1 (in)", row[2])
	case o.InService && unusable != nil:
		return unusable
	}
	r.Add(int(row[0]), grid.Inputs{Outages: []grid.Outage{o}})
	return nil
}
