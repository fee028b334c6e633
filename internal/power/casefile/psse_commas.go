package casefile

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// A comma parts a RAW file's fields, and a record may leave out its last ones. So a number with a decimal
// comma would move the later fields in silence. This file has what tells that from two whole numbers.

// A rawShape describes one kind of record.
type rawShape struct {
	// lengths are how many fields a whole record has, in rising order. Programs and releases differ.
	lengths []int
	// fractions has pairs of a first and a last field that may have a fraction, as far as the last that is read.
	fractions []int
	// name is the place of a quoted field, or 0. If that is in its place, nothing before it has moved.
	name int
	// shared is the same for kinds that are judged together.
	shared *rawCommas
	length int // of the first record
}

// rawCommas is what the records so far have shown.
type rawCommas struct {
	short bool // one of them has left out its last fields
	// doubtful is the first pair of fields that could also be one number, and line is where.
	doubtful string
	line     int
}

// shapes describes each kind of record in a version.
func (l rawLayout) shapes(version int) map[string]*rawShape {
	type of = []int
	by := func(lengths ...of) of { return lengths[version-32] }
	winding := by(of{17}, of{17}, of{26, 27}, of{27})
	windingFractions := of{0, l.windingCode - 1, l.windingTab - 5, l.windingTab - 2}
	// The lines of two windings are too short to vouch for themselves.
	transformer := new(rawCommas)
	shapes := map[string]*rawShape{
		"bus":         {lengths: by(of{9}, of{13}, of{13}, of{13}), fractions: of{2, 2}},
		"load":        {lengths: by(of{13}, of{14}, of{17, 18}, of{18}), fractions: of{5, 10, 14, 15}},
		"fixed shunt": {lengths: of{5}, fractions: of{3, 3}},
		"generator": {
			lengths:   by(of{28}, of{28}, of{28, 29}, of{30}),
			fractions: of{2, 6, l.genStatus - 6, l.genStatus - 1, l.genStatus + 1, l.genStatus + 3},
		},
		"branch": {
			lengths: by(of{24}, of{24}, of{34}, of{34}), name: l.branchName,
			fractions: of{3, 5, l.branchRating, l.branchRating + l.ratings + 3},
		},
		"switching device":      {lengths: of{21}, fractions: of{3, 15}},
		"transformer":           {lengths: by(of{20}, of{21}, of{22}, of{22}), fractions: of{7, 8}, name: xfName},
		"transformer impedance": {lengths: of{11}, fractions: of{0, 8}, shared: transformer},
		"transformer winding":   {lengths: winding, fractions: windingFractions, shared: transformer},
		"two-winding impedance": {lengths: of{3, 11}, fractions: of{0, 8}, shared: transformer},
		"second winding":        {lengths: append(of{2}, winding...), fractions: windingFractions, shared: transformer},
		"impedance correction":  {lengths: of{math.MaxInt}, fractions: of{1, math.MaxInt}},
		"area":                  {lengths: of{5}},
		"multi-section line":    {lengths: of{13}},
		"zone":                  {lengths: of{2}},
		"inter-area transfer":   {lengths: of{4}},
		"owner":                 {lengths: of{2}},
	}
	for _, s := range shapes {
		if s.shared == nil {
			s.shared = new(rawCommas)
		}
	}
	return shapes
}

// check refuses a record with a field too many. It also refuses "50,5" where a number may have a fraction, unless every
// record of that kind has all its fields, since only then would a decimal comma give one too many.
func (s *rawShape) check(r rawRecord, what string) {
	endsSection := len(r.fields) == 1 && (r.begins("0") || r.begins("Q"))
	if len(r.fields) == 0 || endsSection {
		return
	}
	most := slices.Max(s.lengths)
	if len(r.fields) > most && slices.ContainsFunc(r.fields[most:], func(f rawField) bool { return f.text != "" }) {
		r.failf("this line has %d fields, but one of %s data has at most %d: "+
			"is there a comma for a decimal point, is REV wrong, or does the section lack its end?", len(r.fields), what, most)
	}
	if s.length == 0 {
		s.length = len(r.fields)
	}
	seen := s.shared
	seen.short = seen.short || len(r.fields) != s.length || !slices.Contains(s.lengths, s.length)
	if seen.doubtful == "" {
		seen.doubtful, seen.line = s.doubtfulIn(r), r.line
	}
	if seen.doubtful != "" && seen.short {
		r.scanner.fail(seen.line, fmt.Errorf("%.40s could be two fields or a number with a decimal comma, since some %s data "+
			"leave out their last fields: write numbers with a point, or put a blank after each comma that ends a field", seen.doubtful, what))
	}
}

// doubtfulIn returns the first two fields of a record that could be one number, or "".
func (s *rawShape) doubtfulIn(r rawRecord) string {
	digits := func(f rawField) bool { return !f.quoted && f.text != "" && !strings.ContainsFunc(f.text, isNoDigit) }
	for _, i := range r.tight {
		whole, fraction := r.field(i), r.field(i+1)
		whole.text = strings.TrimLeft(whole.text, "+-")
		pinned := i < s.name && r.field(s.name).quoted
		if digits(whole) && digits(fraction) && !pinned && s.mayHaveFraction(i) {
			return r.field(i).text + "," + fraction.text
		}
	}
	return ""
}

func (s *rawShape) mayHaveFraction(field int) bool {
	for ends := range slices.Chunk(s.fractions, 2) {
		if ends[0] <= field && field <= ends[1] {
			return true
		}
	}
	return false
}
