// Package workload reads and writes the two folders that outside tools rely
// on: a workload (a grid, a run of intervals, and what goes wrong in them) and
// the result of playing it.
package workload

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tieline.dev/tieline/internal/plaintext"
	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/cgmes"
	"tieline.dev/tieline/internal/power/csvfile"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
	"tieline.dev/tieline/internal/power/storage"
)

const caseFile, scenarioFile = "case.m", "scenario.json"

// A Workload is a whole pool's data. Only the tools that play every operator
// at once hold one. Its methods are safe to call from several goroutines.
type Workload struct {
	Case        *grid.Case
	RegionOf    map[int]int // by bus number
	Schedule    *schedule.Schedule
	Market      grid.Market
	Scenario    Scenario
	Coordinates map[int]Point // by bus number; nil if the workload has no map

	base []*grid.Region
}

// A Point places a bus on a map: X grows to the east and Y to the north.
type Point struct{ X, Y float64 }

// New returns a workload of one interval in which nothing changes.
func New(c *grid.Case, regionOf map[int]int) *Workload {
	return &Workload{Case: c, RegionOf: regionOf, Schedule: new(schedule.Schedule), Market: c.Market(),
		Scenario: DefaultScenario(1), base: c.Split(regionOf)}
}

// Options say how to read a workload. With neither Regions nor RegionsFile,
// the regions come from the folder's regions.csv, or else the case's areas.
type Options struct {
	Regions     int    // partition the grid into this many regions
	RegionsFile string // read bus,region lines, with or without a header, from this file
	// IgnoreFaults drops the scenario's faults, which then need not fit the regions.
	IgnoreFaults bool
	// IgnoreTables names those of casefile.UnmodelledTables that the case may have.
	IgnoreTables []string
	// Outside lists the regions that are not in the pool, but whose networks carry its flows.
	Outside []int
	// NormalRating and EmergencyRating choose among a RAW file's ratings, as in casefile.RawOptions.
	NormalRating, EmergencyRating int
	// MoreFiles are further files, folders or zips of a CGMES model, such as its boundary set.
	MoreFiles []string
	// Member says whose a CGMES model is, and who its neighbours are. Only that region of the workload is then whole.
	Member cgmes.Options
}

// Load reads a workload folder, or a bare case file as a workload of one
// interval. A folder without scenario.json runs until its last change.
func Load(path string, opts Options) (*Workload, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("name a workload folder or a case, in MATPOWER, PSS/E or CGMES form: %w", err)
	}
	if !info.IsDir() {
		w, err := loadCase(path, opts)
		if err != nil {
			return nil, err
		}
		return w.putOutside(opts.Outside)
	}
	if err := csvfile.CheckNames(path, optionalFiles()); err != nil {
		return nil, err
	}
	if own := filepath.Join(path, regionsCSV.Name); opts.Regions == 0 && opts.RegionsFile == "" && csvfile.Exists(own) {
		opts.RegionsFile = own
	}
	casePath, err := findCase(path, opts.MoreFiles)
	if err != nil {
		return nil, err
	}
	w, err := loadCase(casePath, opts)
	if err != nil {
		return nil, err
	}
	w.Market, err = readMarket(path, w.Case)
	if err != nil {
		return nil, err
	}
	w.Schedule, err = schedule.Read(path, w.Case, opts.Outside)
	if err != nil {
		return nil, err
	}
	if err := w.checkCoupledLoads(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := w.readCoordinates(path); err != nil {
		return nil, err
	}
	w, err = w.putOutside(opts.Outside)
	if err != nil {
		return nil, err
	}
	isMember := func(id int) bool {
		return slices.ContainsFunc(w.base, func(r *grid.Region) bool { return r.ID == id })
	}
	if err := w.Schedule.CheckReserves(w.Market.ReserveRules, isMember); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := (storage.Rules{Market: w.Market}).Check(); err != nil && w.Schedule.MentionsStores() {
		return nil, fmt.Errorf("%s: %w", filepath.Join(path, marketFile), err)
	}
	if err := w.readScenario(path, opts); err != nil {
		return nil, err
	}
	return w, nil
}

func loadCase(path string, opts Options) (*Workload, error) {
	c, err := readCase(path, opts)
	if err != nil {
		return nil, err
	}
	regionOf, err := assignRegions(c, opts)
	if err != nil {
		return nil, err
	}
	inPool := func(bus int) bool { return !slices.Contains(opts.Outside, regionOf[bus]) }
	if err := c.AddAngleInterfaces(inPool); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return New(c, regionOf), nil
}

// CheckPriced sees that every generator in service has a cost from the first interval on,
// from the case or else from the schedule.
func (w *Workload) CheckPriced() error {
	for _, r := range w.Regions(1) {
		if err := r.CheckPriced(); err != nil {
			return err
		}
	}
	return nil
}

func (w *Workload) readScenario(dir string, opts Options) error {
	path := filepath.Join(dir, scenarioFile)
	if !csvfile.Exists(path) {
		w.Scenario = DefaultScenario(max(1, w.Schedule.Last()))
		return w.Scenario.Validate()
	}
	data, err := plaintext.ReadFile(path)
	if err != nil {
		return err
	}
	w.Scenario, err = parseScenario(path, data, func(id int) bool { return opts.IgnoreFaults || w.region(id) != nil })
	if opts.IgnoreFaults {
		w.Scenario.Faults = nil
	}
	return err
}

func (w *Workload) readCoordinates(dir string) error {
	known := map[int]bool{}
	for _, b := range w.Case.Buses {
		known[b.ID] = true
	}
	return coordinatesCSV.Naming(w.Case.Names.Directory()).ReadOptional(dir, func(row []float64) error {
		bus := int(row[0])
		if !known[bus] {
			return fmt.Errorf("the case has no bus %d", bus)
		}
		if w.Coordinates == nil {
			w.Coordinates = map[int]Point{}
		}
		w.Coordinates[bus] = Point{row[1], row[2]}
		return nil
	})
}

func (w *Workload) region(id int) *grid.Region {
	i, ok := slices.BinarySearchFunc(w.base, id, func(r *grid.Region, id int) int { return cmp.Compare(r.ID, id) })
	if !ok {
		return nil
	}
	return w.base[i]
}

// Base returns a copy of each region as the case states it, sorted by ID.
func (w *Workload) Base() []*grid.Region { return w.Regions(0) }

// Regions returns a copy of each region as its agent would bid it in an interval, sorted by ID.
func (w *Workload) Regions(interval int) []*grid.Region {
	regions := make([]*grid.Region, len(w.base))
	for i, base := range w.base {
		in, _ := w.Schedule.Inputs(base, interval).WithPossibleTelemetry(base)
		r, err := base.With(in)
		if err != nil {
			// Load checks every row, so only our own code can bring this about.
			panic(fmt.Sprintf("workload: interval %d was built wrongly: %v", interval, err))
		}
		regions[i] = r
	}
	return regions
}

// Inputs returns what turns a region of Base into that region as of an
// interval. A tie's outage or rating goes to both its ends.
func (w *Workload) Inputs(region, interval int) grid.Inputs {
	r := w.region(region)
	if r == nil {
		return grid.Inputs{}
	}
	return w.Schedule.Inputs(r, interval)
}

// Write writes the workload folder, creating dir if need be.
func (w *Workload) Write(dir string) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	var regions, points [][]float64
	for _, b := range w.Case.Buses {
		regions = append(regions, []float64{float64(b.ID), float64(cmp.Or(w.RegionOf[b.ID], w.base[0].ID))})
		if p, ok := w.Coordinates[b.ID]; ok {
			points = append(points, []float64{float64(b.ID), p.X, p.Y})
		}
	}
	return cmp.Or(csvfile.ReplaceFile(filepath.Join(dir, caseFile), casefile.Format(w.Case)),
		regionsCSV.Write(dir, regions), coordinatesCSV.Write(dir, points), w.Schedule.Write(dir),
		writeMarket(dir, w.Market), writeJSON(filepath.Join(dir, scenarioFile), w.Scenario))
}

func writeJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", " ")
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return csvfile.ReplaceFile(path, append(data, '\n'))
}
