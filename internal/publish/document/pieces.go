package document

import (
	"bytes"
	"errors"
	"slices"

	"tieline.dev/tieline/internal/parallel"
)

// Every client waits while a dispatch is written and read, so its long lists are cut
// into pieces, and each piece has a core.

// pieces is how many a list of this many entries is worth.
func pieces(entries int) int {
	const entriesPerTask = 32
	return parallel.Workers(entries / entriesPerTask)
}

// writePieces returns the texts that, joined, are a list's entries with commas between.
func writePieces[T any](list []T, write func(out []byte, entry T) []byte) [][]byte {
	const usualEntryBytes = 48
	texts := make([][]byte, pieces(len(list)))
	parallel.Run(len(texts), func(k int) {
		from, to := k*len(list)/len(texts), (k+1)*len(list)/len(texts)
		out := make([]byte, 0, usualEntryBytes*(to-from))
		for i := from; i < to; i++ {
			if i > 0 {
				out = append(out, ',')
			}
			out = write(out, list[i])
		}
		texts[k] = out
	})
	return texts
}

// readPieces reads the text between a list's brackets, whose entries are flat objects.
// read is given runs of whole entries.
func readPieces[T any](text []byte, read func(run []byte) ([]T, error)) ([]T, error) {
	const valuesPerEntry = 3
	var runs [][]byte
	for left := pieces(countValues(text) / valuesPerEntry); left > 1; left-- {
		from := len(text) / left
		if i := bytes.Index(text[from:], []byte("},{")); i >= 0 {
			runs, text = append(runs, text[:from+i+1]), text[from+i+2:]
		}
	}
	runs = append(runs, text)
	lists, errs := make([][]T, len(runs)), make([]error, len(runs))
	parallel.Run(len(runs), func(k int) { lists[k], errs[k] = read(runs[k]) })
	return slices.Concat(lists...), errors.Join(errs...)
}

// readRun reads a run of whole entries.
func readRun[T any](run []byte) (list []T, err error) {
	err = unmarshalWeighed[[]weighed[T, struct{}]](slices.Concat([]byte("["), run, []byte("]")), &list)
	return list, err
}
