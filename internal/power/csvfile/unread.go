package csvfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A file may have columns of its own, and may leave out those of its format that may be empty. If it does both, one of
// its own could be meant for one that is left out. Only the heading decides that. If the values did, a feed that has
// worked for years would have its files rejected on the day that somebody wrote "offline" in a note.

// statusColumn is the one column that holds no quantity.
const statusColumn = "status"

// These match folded headings, with any question mark or unit after them.
var (
	statusHeading = regexp.MustCompile(`^(is|unit|gen|link|op)?(on|off|in|out|oos|[io]/s|(on|off)line|on/?off|(in|outof)?service|state?|mode|flag|` +
		`(un)?(avail(able|ability)?|blocked|commit(ted|ment)?)|outage|tripped|(in)?active|(en|dis)abled|running|stopped)(\?|\(.*\))?$`)
	quantityHeading = regexp.MustCompile(`^(p|eco|upper|lower|marginal|offer|normal|emergency)?` +
		`(min(imum)?|max(imum)?|low|high|[hl]sl|cap(acity)?|limit|rat(e|ing).?|cost|price|ramp|mw)(mw|output|power|limit|rate)?(\(.*\))?$`)
)

// couldMean reports whether a folded heading could be meant for a column of the format.
func couldMean(heading, column string) bool {
	name := fold(column)
	switch {
	case strings.Contains(heading, name), isMisspelt(heading, name):
		return true
	case column == statusColumn:
		return statusHeading.MatchString(heading)
	}
	return quantityHeading.MatchString(heading)
}

// checkLeftOut sees that none of the file's own columns could be meant for one that it leaves out.
func (l *layout) checkLeftOut(column string) error {
	for _, at := range l.others() {
		if couldMean(l.headings[at], column) {
			return fmt.Errorf("the column %.40q would not be read: call it %s, or else add a column %[2]s, which may be empty",
				l.headings[at], column)
		}
	}
	return nil
}

// A markedRows tells a row that was struck out with a # from one whose first cell is a ticket, such as #4711.
// That matters only where the first column is the file's own. A struck row would look like the others without its mark.
type markedRows struct {
	markedLine [cellShapes]int // of the first marked row with each shape
	unmarked   [cellShapes]bool
}

// The shapes of a cell.
const (
	emptyCell = iota
	numberCell
	wordCell
	cellShapes
)

func shapeOf(cell string) int {
	switch {
	case cell == "":
		return emptyCell
	case isNumber(cell):
		return numberCell
	}
	return wordCell
}

// spreadsheetError matches what a spreadsheet puts for a formula that fails.
var spreadsheetError = regexp.MustCompile(`^#(N/A|[A-Z/0]+[!?])$`)

func (m *markedRows) see(l *layout, cells []string, line int) {
	if slices.Contains(l.at, 0) {
		return
	}
	first := strings.TrimSpace(cells[0])
	rest, marked := strings.CutPrefix(first, "#")
	switch shape := shapeOf(rest); {
	case !marked:
		m.unmarked[shape] = true
	case m.markedLine[shape] == 0 && !spreadsheetError.MatchString(first):
		m.markedLine[shape] = line
	}
}

// check is for the end of a file.
func (m *markedRows) check() *lineError {
	for shape, line := range m.markedLine {
		if line > 0 && m.unmarked[shape] {
			return &lineError{line, fmt.Errorf("this could be a row or a comment: remove the #, or begin with %q", commentMark)}
		}
	}
	return nil
}
