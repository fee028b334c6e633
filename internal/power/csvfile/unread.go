package csvfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A file may have columns of its own, and may leave out those of its format that may be empty. If it does
// both, one of its own could be meant for one that is left out, under any heading. Its heading or its values show that it could.

// statusColumn is the one column that holds no quantity.
const statusColumn = "status"

var (
	// stateWord matches, once folded, a word that says by itself whether equipment is on.
	stateWord = regexp.MustCompile(`^(off|out|oos|[io]/s|(on|off)line|on/?off|(in|outof)service|(un)?(available|blocked|committed)|` +
		`(in)?active|(en|dis)abled|running|stopped)(\?|\(.*\))?$`)
	// stateHeading matches a word that says so only as a heading.
	stateHeading = regexp.MustCompile(`^(state?|service|on|in)(\?|\(.*\))?$`)
	// noAnswer matches what people put for an empty cell.
	noAnswer = regexp.MustCompile(`^(|\?|#?n/?a|nan|null|none|unknown|tbd)$`)
	// yesOrNo matches an answer that says so only under a heading.
	yesOrNo = regexp.MustCompile(`^([01]([.,]0+)?|[yntf]|yes|no|true|false|on|in|out|up|down)$`)
	// likeQuantity matches a number with any sign or unit around it.
	likeQuantity = regexp.MustCompile(`(?i)^\PL*(\d|inf(inity)?$)`)
	// spreadsheetError matches what a spreadsheet puts for a formula that fails.
	spreadsheetError = regexp.MustCompile(`^#(N/A|[A-Z/0]+[!?])$`)
)

// An unreadColumn is what the rows so far have had in one of the file's own columns.
type unreadColumn struct {
	at                         int
	hasQuantity                bool
	hasStateWord               bool // in a cell, or as its heading
	hasYesOrNo, hasOtherValues bool
}

// An unread watches the cells that are not read, for any that could have been meant to change the inputs.
type unread struct {
	*layout
	lacksStatus     bool
	lackingQuantity string // the first such column, if any
	watched         []unreadColumn

	markedLine  int // of the first row whose own first cell begins with #
	hasUnmarked bool
}

func (l *layout) watchUnread() *unread {
	u := &unread{layout: l}
	for i, column := range slices.Backward(l.columns) {
		switch {
		case l.at[i] >= 0:
		case column == statusColumn:
			u.lacksStatus = true
		default:
			u.lackingQuantity = column
		}
	}
	if l.found() < len(l.columns) {
		for _, at := range l.others() {
			u.watched = append(u.watched, unreadColumn{at: at, hasStateWord: couldHeadStatus(l.headings[at])})
		}
	}
	return u
}

func couldHeadStatus(heading string) bool {
	return stateWord.MatchString(heading) || stateHeading.MatchString(heading) || isMisspelt(heading, statusColumn)
}

// see takes a row that is as wide as the header.
func (u *unread) see(cells []string, line int) {
	for i := range u.watched {
		c := &u.watched[i]
		text := strings.TrimSpace(cells[c.at])
		if u.lackingQuantity != "" {
			c.hasQuantity = c.hasQuantity || likeQuantity.MatchString(text)
		}
		if u.lacksStatus {
			c.seeWord(fold(text))
		}
	}
	switch first := strings.TrimSpace(cells[0]); {
	case slices.Contains(u.at, 0):
	case !strings.HasPrefix(first, "#") || spreadsheetError.MatchString(first):
		u.hasUnmarked = true
	case u.markedLine == 0:
		u.markedLine = line
	}
}

func (c *unreadColumn) seeWord(word string) {
	switch {
	case noAnswer.MatchString(word):
	case stateWord.MatchString(word):
		c.hasStateWord = true
	case !c.hasOtherValues && yesOrNo.MatchString(word):
		c.hasYesOrNo = true
	default:
		c.hasOtherValues = true
	}
}

func (c *unreadColumn) couldBeStatus() bool {
	return c.hasStateWord || c.hasYesOrNo && !c.hasOtherValues
}

// check is for the end of a file.
func (u *unread) check() *lineError {
	for _, c := range u.watched {
		switch {
		case u.lacksStatus && c.couldBeStatus():
			return &lineError{u.headLines, u.couldBe(c.at, statusColumn)}
		case u.lackingQuantity != "" && c.hasQuantity:
			return &lineError{u.headLines, u.couldBe(c.at, u.lackingQuantity)}
		}
	}
	if u.markedLine > 0 && u.hasUnmarked {
		return &lineError{u.markedLine, fmt.Errorf("this could be a row or a comment: remove the #, or begin with %q", commentMark)}
	}
	return nil
}

// couldBe is the error for a column of the file's own that may be meant for one which the file leaves out.
func (l *layout) couldBe(at int, column string) error {
	return fmt.Errorf("the column %.40q would not be read: call it %s, or else add a column %[2]s, which may be empty",
		l.headings[at], column)
}
