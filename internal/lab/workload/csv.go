package workload

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// A format describes one of the CSV files, all of which hold only numbers, and names that stand for numbers.
type format struct {
	name   string
	header string
	whole  int // this many leading columns hold whole numbers from 1
	blank  int // this many last columns may all be empty, and then read as NaN
	// sparse says that any of the other columns may be empty by itself, and infinite that
	// they may be -Inf or Inf.
	sparse, infinite bool
	// Other tools' partition files have another header, or none.
	anyHeader bool
	// repeats lets rows have the same whole numbers. In other files those say what a row
	// is about, and nobody can tell which of two such rows was meant, or if both were.
	repeats bool
	// names, if set, lets the columns bus, gen and branch hold names.
	names *grid.Directory
}

func (f format) naming(names *grid.Directory) format {
	f.names = names
	return f
}

// index returns the names that a column may hold, or nil.
func (f format) index(column string) *grid.Index {
	switch {
	case f.names == nil:
	case column == "bus":
		return &f.names.Bus
	case column == "gen":
		return &f.names.Gen
	case column == "branch":
		return &f.names.Branch
	}
	return nil
}

var (
	loadsCSV       = format{name: "loads.csv", header: "interval,bus,mw", whole: 2}
	offersCSV      = format{name: "offers.csv", header: "interval,gen,pmin,pmax,c2,c1", whole: 2, blank: 2}
	curvesCSV      = format{name: "curves.csv", header: "interval,gen,mw,price", whole: 2, repeats: true}
	rampsCSV       = format{name: "ramps.csv", header: "interval,gen,up,down", whole: 2}
	telemetryCSV   = format{name: "telemetry.csv", header: "interval,gen,mw", whole: 2}
	outagesCSV     = format{name: "outages.csv", header: "interval,branch,status", whole: 2}
	ratingsCSV     = format{name: "ratings.csv", header: "interval,branch,rate_a,rate_c", whole: 2, sparse: true}
	interfacesCSV  = format{name: "interfaces.csv", header: "interval,interface,min_mw,max_mw", whole: 2, sparse: true, infinite: true}
	interchangeCSV = format{name: "interchange.csv", header: "interval,network,export_mw", whole: 2}
	regionsCSV     = format{name: "regions.csv", header: "bus,region", whole: 2, anyHeader: true, repeats: true}
	coordinatesCSV = format{name: "coordinates.csv", header: "bus,x,y", whole: 1}
)

// readOptional passes each row of the folder's file, if it has one, to add.
func (f format) readOptional(dir string, add func(row []float64) error) error {
	path := filepath.Join(dir, f.name)
	if !exists(path) {
		return nil
	}
	return f.read(path, add)
}

// exists counts a dangling link as a file, so that reading it fails aloud.
// Workloads share big files by links, which a careless copy breaks.
func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func (f format) read(path string, add func(row []float64) error) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return f.parse(path, data, add)
}

func (f format) parse(path string, data []byte, add func(row []float64) error) error {
	r := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	r.ReuseRecord, r.TrimLeadingSpace, r.FieldsPerRecord = true, true, -1
	columns := strings.Split(f.header, ",")
	row := make([]float64, len(columns))
	lineOf := map[[2]float64]int{} // by a row's whole numbers
	take := func(line int) error {
		if f.repeats {
			return add(row)
		}
		var about [2]float64
		copy(about[:], row[:f.whole])
		if earlier, twice := lineOf[about]; twice {
			return fmt.Errorf("%s %.0f is given twice, here and on line %d", columns[f.whole-1], row[f.whole-1], earlier)
		}
		lineOf[about] = line
		return add(row)
	}
	for first := true; ; first = false {
		fields, err := r.Read()
		if err == io.EOF {
			return nil
		}
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("%s:%d: %w", path, syntax.Line, syntax.Err)
		}
		line, _ := r.FieldPos(0)
		switch {
		case len(fields) == 1 && fields[0] == "":
		case first && !f.anyHeader:
			err = f.checkHeader(fields)
		case first && !strings.ContainsAny(fields[0], "0123456789"):
		default:
			if err = f.parseRow(columns, fields, row); err == nil {
				err = take(line)
			}
		}
		if err != nil {
			return fmt.Errorf("%s:%d: %w", path, line, err)
		}
	}
}

// checkHeader guards against columns in another order, which would parse.
func (f format) checkHeader(fields []string) error {
	if !strings.EqualFold(strings.ReplaceAll(strings.Join(fields, ","), " ", ""), f.header) {
		return fmt.Errorf("the first line must be the header %s", f.header)
	}
	return nil
}

func (f format) parseRow(columns, fields []string, row []float64) error {
	if len(fields) != len(columns) {
		return fmt.Errorf("this line has %d values, but needs %d: %s", len(fields), len(columns), f.header)
	}
	if stated := len(fields) - f.blank; strings.TrimSpace(strings.Join(fields[stated:], "")) == "" {
		for i := stated; i < len(row); i++ {
			row[i] = math.NaN()
		}
		fields = fields[:stated]
	}
	for i, text := range fields {
		if f.sparse && i >= f.whole && strings.TrimSpace(text) == "" {
			row[i] = math.NaN()
			continue
		}
		v, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
		if index := f.index(columns[i]); err != nil && index != nil && text != "" {
			id, err := index.Find(text)
			if err != nil {
				return err
			}
			row[i] = float64(id)
			continue
		}
		if err != nil || math.IsNaN(v) || math.IsInf(v, 0) && !f.infinite {
			return fmt.Errorf("%s is %.40q, but must be a finite number", columns[i], text)
		}
		if i < f.whole && (v < 1 || v > grid.MaxID || v != math.Trunc(v)) {
			return fmt.Errorf("%s is %.40s, but must be a whole number from 1", columns[i], text)
		}
		row[i] = v
	}
	return nil
}

// write replaces the folder's file. With no rows it removes the file, so that
// an older one cannot be mistaken for part of this workload.
func (f format) write(dir string, rows [][]float64) error {
	path := filepath.Join(dir, f.name)
	if len(rows) == 0 {
		return removeFile(path)
	}
	out := []byte(f.header + "\n")
	for _, row := range rows {
		for _, v := range row {
			if !math.IsNaN(v) {
				out = strconv.AppendFloat(out, v, 'f', -1, 64)
			}
			out = append(out, ',')
		}
		out[len(out)-1] = '\n'
	}
	return replaceFile(path, out)
}

func removeFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// replaceFile never shows a reader half a file, and replaces a link rather
// than writing through it into another workload.
func replaceFile(path string, data []byte) error {
	if err := os.WriteFile(path+".tmp", data, 0o666); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
