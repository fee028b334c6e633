package casefile_test

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/casefile"
)

// The reader takes # for a comment, as Octave does. Octave then also has blocks between #{ and #}.
func TestRowsInAnOctaveBlockCommentAreNotRead(t *testing.T) {
	const row = "\t20 40 0 0 0 40 0 0 0 0 1;\n"
	c, err := casefile.ParseCase("case.m", []byte(strings.Replace(plainCase, row, row+"#{\n\t30 10 0 0.1 0 120 0 0 0 0 1;\n#}\n", 1)))
	if err == nil && len(c.Branches) != 4 {
		t.Errorf("the case has 4 branches, and %d were read", len(c.Branches))
	}
}
