// Package csvfile reads and writes the CSV files of numbers in which a grid's inputs are given. It goes by
// the header's names, and takes a file as a spreadsheet saves it. What could be read in two ways is an
// error. Each error names the file and the line, and says what to mend.
//
// A new kind of file needs only a Format.
package csvfile

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// A Format describes one of the CSV files, all of which hold only numbers, and names that stand for numbers.
type Format struct {
	Name string
	// Header lists the columns in the order in which rows are passed on and written. A file may have any order, and others too.
	Header string
	Whole  int // this many leading columns, up to mostWhole, hold whole numbers from 1
	// FromZero names one of those that may be 0 too.
	FromZero string
	// Optional says that Write leaves out the last column if no row has it.
	Optional bool
	// Sparse says that any of the other columns may be empty or left out, which reads as NaN, and Infinite that
	// they may be -Inf or Inf.
	Sparse, Infinite bool
	// AnyHeader is for other tools' partition files, which have another header, or none.
	AnyHeader bool
	// Repeats lets rows have the same whole numbers. In other files those say what a row
	// is about, and nobody can tell which of two such rows was meant, or if both were.
	Repeats bool
	// words has, for some columns, what reads a cell that is not a number.
	words map[string]finder
}

// A finder reads a word, given the values that come before it in its row.
type finder func(text string, before []float64) (float64, error)

func (f Format) columns() []string { return strings.Split(f.Header, ",") }

// WithWords returns f with a column whose cells may be words, for which find gives the numbers.
func WithWords[T int | uint64](f Format, column string, find func(text string) (T, error)) Format {
	return f.withFinder(column, func(text string, _ []float64) (float64, error) {
		n, err := find(text)
		return float64(n), err
	})
}

func (f Format) withFinder(column string, find finder) Format {
	words := map[string]finder{}
	maps.Copy(words, f.words)
	words[column] = find
	f.words = words
	return f
}

// Naming returns f with the names that its columns bus, gen and branch may hold.
func (f Format) Naming(names *grid.Directory) Format {
	return f.NamingByRow(func([]float64) *grid.Directory { return names })
}

// NamingByRow is Naming for names that depend on the values before them in their row.
func (f Format) NamingByRow(names func(before []float64) *grid.Directory) Format {
	for i, column := range []string{"bus", "gen", "branch"} {
		f = f.withFinder(column, func(text string, before []float64) (float64, error) {
			d := names(before)
			id, err := [...]grid.Index{d.Bus, d.Gen, d.Branch}[i].Find(text)
			return float64(id), err
		})
	}
	return f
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
	text, err := textOf(path, data)
	if err != nil {
		return err
	}
	if isEmpty(text) {
		return fmt.Errorf("%s is empty, as after a failed export: to say nothing, give it the header %s", path, f.Header)
	}
	l, fault := f.layoutOf(text)
	if fault == nil {
		fault = l.parse(add)
	}
	if fault != nil {
		return fmt.Errorf("%s:%d: %w", path, fault.line, fault.error)
	}
	return nil
}
