// Package csvfile reads and writes the CSV files of numbers in which a grid's inputs are given. Each
// error names the file and the line, and says what to mend.
package csvfile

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
	"slices"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// A Format describes one of the CSV files, all of which hold only numbers, and names that stand for numbers.
type Format struct {
	Name   string
	Header string
	Whole  int // this many leading columns hold whole numbers from 1
	// Optional says that a file may leave out the last column, which then reads as NaN.
	Optional bool
	// Sparse says that any of the other columns may be empty, which reads as NaN, and Infinite that
	// they may be -Inf or Inf.
	Sparse, Infinite bool
	// AnyHeader is for other tools' partition files, which have another header, or none.
	AnyHeader bool
	// Repeats lets rows have the same whole numbers. In other files those say what a row
	// is about, and nobody can tell which of two such rows was meant, or if both were.
	Repeats bool
	// names, if set, lets the columns bus, gen and branch hold names.
	names *grid.Directory
}

// Naming returns f with the names that its columns may hold.
func (f Format) Naming(names *grid.Directory) Format {
	f.names = names
	return f
}

// index returns the names that a column may hold, or nil.
func (f Format) index(column string) *grid.Index {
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

// ReadOptional passes each row of the folder's file, if it has one, to add.
func (f Format) ReadOptional(dir string, add func(row []float64) error) error {
	path := filepath.Join(dir, f.Name)
	if !Exists(path) {
		return nil
	}
	return f.Read(path, add)
}

// Exists counts a dangling link as a file, so that reading it fails aloud.
// Workloads share big files by links, which a careless copy breaks.
func Exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// Read passes each row of a file to add.
func (f Format) Read(path string, add func(row []float64) error) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return f.Parse(path, data, add)
}

// Parse is Read for a file's content. The path is only for errors.
func (f Format) Parse(path string, data []byte, add func(row []float64) error) error {
	r := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	r.ReuseRecord, r.TrimLeadingSpace, r.FieldsPerRecord = true, true, -1
	columns := strings.Split(f.Header, ",")
	row := make([]float64, len(columns))
	lineOf := map[[2]float64]int{} // by a row's whole numbers
	take := func(line int) error {
		if f.Repeats {
			return add(row)
		}
		var about [2]float64
		copy(about[:], row[:f.Whole])
		if earlier, twice := lineOf[about]; twice {
			return fmt.Errorf("%s %.0f is given twice, here and on line %d", columns[f.Whole-1], row[f.Whole-1], earlier)
		}
		lineOf[about] = line
		return add(row)
	}
	ended := false
	for first := true; ; {
		fields, err := r.Read()
		if err == io.EOF && first {
			return fmt.Errorf("%s is empty, as after a failed export: to say nothing, give it the header %s", path, f.Header)
		}
		if err == io.EOF {
			return nil
		}
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("%s:%d: %w", path, syntax.Line, syntax.Err)
		}
		line, _ := r.FieldPos(0)
		switch {
		case len(fields) == 1 && fields[0] == "":
			continue
		case ended:
			err = errors.New(`nothing may follow the line "end"`)
		case !first && isEnd(strings.Join(fields, ",")):
			ended = true
		case first && !f.AnyHeader:
			columns, err = f.columnsOf(fields)
		case first && !strings.ContainsAny(fields[0], "0123456789"):
		default:
			err = f.parseRow(columns, fields, row)
			if err == nil {
				err = take(line)
			}
		}
		if err != nil {
			return fmt.Errorf("%s:%d: %w", path, line, err)
		}
		first = false
	}
}

// isEnd allows the empty fields with which a spreadsheet fills a row.
func isEnd(line string) bool { return strings.EqualFold(strings.Trim(line, ", \t\r\""), "end") }

// Ended reports whether a file's last line is the word "end", which shows that it was not cut off between two rows.
func Ended(data []byte) bool {
	data = bytes.TrimSpace(data)
	return isEnd(string(data[bytes.LastIndexByte(data, '\n')+1:]))
}

// columnsOf guards against a header with its columns in another order, whose rows would parse.
func (f Format) columnsOf(header []string) ([]string, error) {
	columns, expected := strings.Split(f.Header, ","), f.Header
	if last := len(columns) - 1; f.Optional {
		expected = strings.Join(columns[:last], ",") + ", with or without a last column " + columns[last]
		if len(header) == last {
			columns = columns[:last]
		}
	}
	if !strings.EqualFold(strings.ReplaceAll(strings.Join(header, ","), " ", ""), strings.Join(columns, ",")) {
		return nil, fmt.Errorf("the first line must be the header %s", expected)
	}
	return columns, nil
}

func (f Format) parseRow(columns, fields []string, row []float64) error {
	if len(fields) != len(columns) {
		return fmt.Errorf("this line has %d values, but needs %d: %s", len(fields), len(columns), strings.Join(columns, ","))
	}
	for i := len(fields); i < len(row); i++ {
		row[i] = math.NaN()
	}
	for i, text := range fields {
		if f.Sparse && i >= f.Whole && strings.TrimSpace(text) == "" {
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
		if err != nil || math.IsNaN(v) || math.IsInf(v, 0) && !f.Infinite {
			return fmt.Errorf("%s is %.40q, but must be a finite number", columns[i], text)
		}
		if i < f.Whole && (v < 1 || v > grid.MaxID || v != math.Trunc(v)) {
			return fmt.Errorf("%s is %.40s, but must be a whole number from 1", columns[i], text)
		}
		row[i] = v
	}
	return nil
}

// Write replaces the folder's file. With no rows it removes the file, so that
// an older one cannot be mistaken for part of this workload.
func (f Format) Write(dir string, rows [][]float64) error {
	path := filepath.Join(dir, f.Name)
	if len(rows) == 0 {
		return RemoveFile(path)
	}
	columns := strings.Split(f.Header, ",")
	last := len(columns) - 1
	if f.Optional && !slices.ContainsFunc(rows, func(row []float64) bool { return !math.IsNaN(row[last]) }) {
		columns = columns[:last]
	}
	out := []byte(strings.Join(columns, ",") + "\n")
	for _, row := range rows {
		for _, v := range row[:len(columns)] {
			if !math.IsNaN(v) {
				out = strconv.AppendFloat(out, v, 'f', -1, 64)
			}
			out = append(out, ',')
		}
		out[len(out)-1] = '\n'
	}
	return ReplaceFile(path, out)
}

// RemoveFile removes a file, if there is one.
func RemoveFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ReplaceFile never shows a reader half a file, and replaces a link rather
// than writing through it into another workload.
func ReplaceFile(path string, data []byte) error {
	if err := os.WriteFile(path+".tmp", data, 0o666); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
