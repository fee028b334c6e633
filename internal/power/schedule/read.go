package schedule

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/csvfile"
	"tieline.dev/tieline/internal/power/grid"
)

// formats pairs each file with what takes its rows. A new kind of file is one more line here.
var formats = [...]struct {
	csvfile.Format
	add func(*reader, []float64) error
}{
	{loadsCSV, (*reader).addLoad},
	{offersCSV, (*reader).addOffer},
	{curvesCSV, (*reader).addPoint},
	{rampsCSV, (*reader).addRamp},
	{telemetryCSV, (*reader).addTelemetry},
	{outagesCSV, (*reader).addOutage},
	{ratingsCSV, (*reader).addRating},
	{interfacesCSV, (*reader).addInterfaceLimit},
	{interchangeCSV, (*reader).addInterchange},
	{linksCSV, (*reader).addLinkSetting},
	{reservesCSV, (*reader).addReserve},
	{obligationsCSV, (*reader).addObligation},
	{flowsCSV, (*reader).addFlow},
	{storesCSV, (*reader).addStore},
	{energyCSV, (*reader).addReading},
	{worthCSV, (*reader).addWorth},
}

// FileCount is how many Files there are.
const FileCount = len(formats)

// FormatOf returns the format of one of the Files.
func FormatOf(name string) csvfile.Format { return formats[slices.Index(Files(), name)].Format }

// Files names the files that make up a schedule.
func Files() (names []string) {
	for _, f := range formats {
		names = append(names, f.Name)
	}
	return names
}

// Parse reads one region's own files, given by name; one that is missing is nil.
// Every row must be valid, and about that region's equipment.
func Parse(files map[string][]byte, region *grid.Region) (*Schedule, error) {
	return (&reader{equipmentIn: Always(region).equipment()}).read(given(files))
}

// A source passes each row of one of the files to add.
type source func(f csvfile.Format, add func([]float64) error) error

func given(files map[string][]byte) source {
	return func(f csvfile.Format, add func([]float64) error) error {
		if files[f.Name] == nil {
			return nil
		}
		return f.Parse(f.Name, files[f.Name], add)
	}
}

// Read reads whichever of the files are in a folder, for a whole case and some outside networks.
func Read(dir string, c *grid.Case, outside []int) (*Schedule, error) {
	e := equipmentOfCase(c)
	for _, id := range outside {
		e.outside[id] = true
	}
	read := func(f csvfile.Format, add func([]float64) error) error { return f.ReadOptional(dir, add) }
	s, err := (&reader{equipmentIn: func(int) *equipment { return e }}).read(read)
	if err != nil {
		return nil, err
	}
	return s, s.checkStores(c, read)
}

func (r *reader) read(files source) (*Schedule, error) {
	r.Schedule, r.curves, r.worths = new(Schedule), map[curveKey]grid.Curve{}, map[curveKey][]grid.WorthPoint{}
	read := func(f csvfile.Format, add func([]float64) error) error {
		about, named := strings.Split(f.Header, ",")[1], false
		names := func(row []float64) *grid.Directory {
			named = true
			return r.equipmentIn(int(row[0])).names
		}
		return files(f.NamingByRow(names), func(row []float64) error {
			r.equipment = r.equipmentIn(int(row[0]))
			if r.byKeys && !named && (about == "gen" || about == "branch") {
				r.bare = append(r.bare, BareRow{f.Name, int(row[0]), int(row[1])})
			}
			named = false
			return add(row)
		})
	}
	for _, f := range formats {
		if err := read(f.Format, func(row []float64) error { return f.add(r, row) }); err != nil {
			return nil, err
		}
	}
	// Rows may come in any order, so only now is it known which limits are in force together.
	if err := cmp.Or(read(interfacesCSV, r.checkUncrossed), read(linksCSV, r.checkLink)); err != nil {
		return nil, err
	}
	// Curves come last, because one wins over a polynomial of the same interval.
	for key, points := range r.curves {
		r.Add(key.interval, grid.Inputs{Curves: []grid.OfferCurve{{Gen: key.gen, Points: points}}})
	}
	for key, points := range r.worths {
		r.Add(key.interval, grid.Inputs{Worth: []grid.Worth{{Gen: key.gen, Points: points}}})
	}
	return r.Schedule, nil
}

type reader struct {
	*Schedule
	*equipment                                // of the row that is being read
	curves     map[curveKey]grid.Curve        // the points read so far
	worths     map[curveKey][]grid.WorthPoint // likewise
	rows       map[int]*grid.Inputs           // nil unless they are wanted

	equipmentIn func(interval int) *equipment
	bare        []BareRow
}

type curveKey struct{ interval, gen int }

func (r *reader) addLoad(row []float64) error {
	l := grid.Load{Bus: int(row[1]), MW: row[2]}
	if !r.buses[l.Bus] {
		return fmt.Errorf("%s has no bus %d", r.owner, l.Bus)
	}
	r.Add(int(row[0]), grid.Inputs{Loads: []grid.Load{l}})
	return l.Validate()
}

func (r *reader) check(in grid.GenInput) error {
	if !r.gens[in.Generator()] {
		return fmt.Errorf("%s has no generator %d", r.owner, in.Generator())
	}
	return in.Validate()
}

func (r *reader) addOffer(row []float64) error {
	minMW, maxMW, c2, c1, status := row[2], row[3], row[4], row[5], row[6]
	switch {
	case math.IsNaN(minMW) != math.IsNaN(maxMW):
		return errors.New("give both pmin and pmax, or leave both empty")
	case math.IsNaN(c2) != math.IsNaN(c1):
		return errors.New("give both c2 and c1, or leave both empty")
	case !math.IsNaN(status) && status != 0 && status != 1:
		return fmt.Errorf("status is %g, but must be 0 (off), 1 (on) or empty", status)
	}
	o := grid.Offer{Gen: int(row[1])}
	if !math.IsNaN(minMW) {
		o.Limits = &grid.Limits{MinMW: minMW, MaxMW: maxMW}
	}
	if !math.IsNaN(c2) {
		o.Polynomial = &grid.Polynomial{C2: c2, C1: c1}
	}
	if !math.IsNaN(status) {
		o.InService = new(status == 1)
	}
	r.Add(int(row[0]), grid.Inputs{Offers: []grid.Offer{o}})
	return r.check(o)
}

// addPoint checks the curve so far, so that an error names the line of the point at fault.
func (r *reader) addPoint(row []float64) error {
	key := curveKey{int(row[0]), int(row[1])}
	r.curves[key] = append(r.curves[key], grid.Point{MW: row[2], Price: row[3]})
	return r.check(grid.OfferCurve{Gen: key.gen, Points: r.curves[key]})
}

func (r *reader) addRamp(row []float64) error {
	ramp := grid.Ramp{Gen: int(row[1]), Up: row[2], Down: row[3]}
	r.Add(int(row[0]), grid.Inputs{Ramps: []grid.Ramp{ramp}})
	return r.check(ramp)
}

func (r *reader) addTelemetry(row []float64) error {
	t := grid.Telemetry{Gen: int(row[1]), MW: row[2]}
	r.Add(int(row[0]), grid.Inputs{Telemetry: []grid.Telemetry{t}})
	return r.check(t)
}

func (r *reader) addOutage(row []float64) error {
	o := grid.Outage{Branch: int(row[1]), InService: row[2] == 1}
	unusable, known := r.branches[o.Branch]
	switch {
	case !known:
		return fmt.Errorf("%s has no branch %d", r.owner, o.Branch)
	case row[2] != 0 && row[2] != 1:
		return fmt.Errorf("status is %g, but must be 0 (out) or 1 (in)", row[2])
	case !o.InService && grid.IsEquivalent(o.Branch):
		return fmt.Errorf("branch %d: %w", o.Branch, grid.ErrEquivalent)
	case o.InService && unusable != nil:
		return unusable
	}
	r.Add(int(row[0]), grid.Inputs{Outages: []grid.Outage{o}})
	return nil
}

// stated returns a field's value, or nil if the field was empty.
func stated[T ~float64](field float64) *T {
	if math.IsNaN(field) {
		return nil
	}
	return new(T(field))
}

func (r *reader) addRating(row []float64) error {
	rating := grid.Rating{Branch: int(row[1]), RateA: stated[float64](row[2]), RateC: stated[float64](row[3])}
	if _, known := r.branches[rating.Branch]; !known {
		return fmt.Errorf("%s has no branch %d", r.owner, rating.Branch)
	}
	if grid.IsEquivalent(rating.Branch) {
		return fmt.Errorf("branch %d: %w", rating.Branch, grid.ErrEquivalent)
	}
	r.Add(int(row[0]), grid.Inputs{Ratings: []grid.Rating{rating}})
	return rating.Validate()
}

func (r *reader) addInterfaceLimit(row []float64) error {
	l := grid.InterfaceLimit{Interface: int(row[1]), MinMW: stated[grid.Bound](row[2]), MaxMW: stated[grid.Bound](row[3])}
	if _, known := r.equipment.interfaces[l.Interface]; !known {
		return fmt.Errorf("%s has no interface %d", r.owner, l.Interface)
	}
	r.Add(int(row[0]), grid.Inputs{Interfaces: []grid.InterfaceLimit{l}})
	return l.Validate()
}

func (r *reader) addFlow(row []float64) error {
	f := grid.Flow{Branch: int(row[1]), MW: row[2]}
	if _, known := r.branches[f.Branch]; !known {
		return fmt.Errorf("%s has no branch %d", r.owner, f.Branch)
	}
	r.Add(int(row[0]), grid.Inputs{Flows: []grid.Flow{f}})
	return f.Validate()
}

func (r *reader) addInterchange(row []float64) error {
	x := grid.Interchange{Network: int(row[1]), ExportMW: row[2]}
	if !r.outside[x.Network] {
		return fmt.Errorf("%s has no outside network %d: was it read with --outside %[2]d?", r.owner, x.Network)
	}
	r.Add(int(row[0]), grid.Inputs{Interchange: []grid.Interchange{x}})
	return x.Validate()
}

// checkUncrossed checks the limits that are in force from a row's interval on.
func (r *reader) checkUncrossed(row []float64) error {
	l := grid.InterfaceLimit{Interface: int(row[1])}
	l.MinMW, l.MaxMW = r.Schedule.interfaces.inForce(l.Interface, int(row[0]))
	return r.equipment.interfaces[l.Interface].With(l).Validate()
}
