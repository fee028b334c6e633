package csvfile

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// Write replaces the folder's file. With no rows it removes the file, so that
// an older one cannot be mistaken for part of this workload.
func (f Format) Write(dir string, rows [][]float64) error {
	path := filepath.Join(dir, f.Name)
	if len(rows) == 0 {
		return RemoveFile(path)
	}
	columns := f.columns()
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
