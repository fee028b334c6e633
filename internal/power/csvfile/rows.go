package csvfile

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// eachRow passes the cells of each row to take, with its line. Blank rows, comments and the line "end" are no rows.
func (l *layout) eachRow(take func(cells []string, line int) error) *lineError {
	r, ended := newReader(l.body, l.delimiter), false
	for {
		cells, err := r.Read()
		if err == io.EOF {
			return nil
		}
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			return &lineError{l.headLines + syntax.Line, syntax.Err}
		}
		line, _ := r.FieldPos(0)
		line += l.headLines
		switch {
		case filled(cells) == 0, isSavedComment(cells):
		case ended:
			err = errors.New(`nothing may follow the line "end"`)
		case l.isEndRow(cells):
			ended = true
		default:
			err = l.checkWidth(cells)
			if err == nil {
				err = take(cells, line)
			}
		}
		if err != nil {
			return &lineError{line, err}
		}
	}
}

// mostWhole bounds Format.Whole.
const mostWhole = 4

// A rowReader turns one file's cells into numbers.
type rowReader struct {
	*layout
	decimals
	finders []finder // by column
	row     []float64
	seen    seenRows
}

// parse passes each row to add.
func (l *layout) parse(add func(row []float64) error) *lineError {
	r := &rowReader{layout: l, row: make([]float64, len(l.columns))}
	r.seen.others = map[int32]map[[mostWhole]int32]int32{}
	for _, column := range l.columns {
		r.finders = append(r.finders, l.words[column])
	}
	var marked markedRows
	fault := l.eachRow(func(cells []string, line int) error {
		marked.see(l, cells, line)
		if err := r.read(cells, line); err != nil {
			return err
		}
		return add(r.row)
	})
	// A doubtful number may be why its own row was refused.
	doubt := r.decimals.check(l.delimiter)
	if fault != nil && doubt != nil && doubt.line == fault.line {
		return doubt
	}
	return cmp.Or(fault, doubt, marked.check())
}

func (r *rowReader) read(cells []string, line int) (err error) {
	for i, at := range r.at {
		text := ""
		if at >= 0 {
			text = strings.TrimSpace(cells[at])
		}
		r.row[i], err = r.value(i, text, line)
		if err != nil {
			return err
		}
	}
	if r.Repeats {
		return nil
	}
	var about [mostWhole]int32
	for i, v := range r.row[:r.Whole] {
		about[i] = int32(v)
	}
	if earlier := r.seen.add(about, int32(line)); earlier > 0 {
		return fmt.Errorf("%s %d is given twice, here and on line %d", r.columns[r.Whole-1], about[r.Whole-1], earlier)
	}
	return nil
}

// seenRows finds a row by its whole numbers. Rows mostly come in order, and none of those needs a search.
type seenRows struct {
	ascending []seenRow
	// The others are found by their first number, and then by all, which keeps the search within the processor's cache.
	others map[int32]map[[mostWhole]int32]int32
}

type seenRow struct {
	about [mostWhole]int32
	line  int32
}

func (r seenRow) compare(about [mostWhole]int32) int { return slices.Compare(r.about[:], about[:]) }

// add returns the line of an earlier row about the same, or 0.
func (s *seenRows) add(about [mostWhole]int32, line int32) (earlier int32) {
	if n := len(s.ascending); n == 0 || s.ascending[n-1].compare(about) < 0 {
		s.ascending = append(s.ascending, seenRow{about, line})
		return 0
	}
	if at, found := slices.BinarySearchFunc(s.ascending, about, seenRow.compare); found {
		return s.ascending[at].line
	}
	if s.others[about[0]] == nil {
		s.others[about[0]] = map[[mostWhole]int32]int32{}
	}
	earlier, s.others[about[0]][about] = s.others[about[0]][about], line
	return earlier
}

// value reads the trimmed text of column i.
func (r *rowReader) value(i int, text string, line int) (v float64, err error) {
	column, find := r.columns[i], r.finders[i]
	switch {
	case text == "" && (r.at[i] < 0 || r.Sparse && i >= r.Whole):
		return math.NaN(), nil
	case text != "" && find != nil && !isDigits(text) && !isNumber(text):
		v, err = find(text, r.row[:i])
		if err != nil {
			return 0, err
		}
	default:
		v, err = r.decimals.parse(text, column, line)
	}
	if err != nil || math.IsNaN(v) || math.IsInf(v, 0) && !r.Infinite {
		return 0, fmt.Errorf("%s is %.40q, but must be a finite number", column, text)
	}
	least := 1.0
	if column == r.FromZero {
		least = 0
	}
	if i < r.Whole && (v < least || v > grid.MaxID || v != math.Trunc(v)) {
		return 0, fmt.Errorf("%s is %.40s, but must be a whole number from %g", column, text, least)
	}
	return v, nil
}
