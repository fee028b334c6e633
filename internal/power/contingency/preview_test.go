package contingency

import "testing"

// previewSheet has lines from 1 to a count, each with twenty terms of some weight.
func previewSheet(count int, weight float64) (sheet []Line) {
	for id := 1; id <= count; id++ {
		line := Line{Branch: id}
		for bus := range 20 {
			line.Terms = append(line.Terms, Term{Bus: bus, MWPerRad: weight})
		}
		sheet = append(sheet, line)
	}
	return sheet
}

func briefShowing(index int, lines []Line) *Brief {
	e := Excerpt{Index: index}
	for _, line := range lines {
		e.Outages = append(e.Outages, Outage{Line: line})
	}
	return &Brief{Excerpts: []Excerpt{e}}
}

// readerOf has been shown a brief of the dispatch in force.
func readerOf(b *Brief) *Reader { return &Reader{last: b, inForce: b} }

func TestAPreviewLetsAReaderNameTheLinesOfARegionThatHasSwitched(t *testing.T) {
	shown, switched := briefShowing(1, previewSheet(9, 1)[:5]), previewSheet(9, 2)
	r := readerOf(shown)
	r.Expect(shown.Outline().Preview([][]Line{switched, switched}))
	m := r.Recall()
	if !m.names(readerOf(briefShowing(1, switched[:5])).Recall().Known[0]) {
		t.Error("the reader does not name the new lines")
	}
	if !m.names(readerOf(shown).Recall().Known[0]) || len(m.Known) != 2 {
		t.Error("the reader has lost the lines of the dispatch in force, or holds others too")
	}
	if p := shown.Outline().Preview([][]Line{switched, nil}); len(p.Excerpts) > 0 {
		t.Error("a region that has not switched is previewed")
	}
}

func TestAPreviewCannotSwellAReadersMemory(t *testing.T) {
	shown := briefShowing(1, previewSheet(5, 1))
	opened := readerOf(shown)
	opened.Recall().Opened(briefShowing(1, previewSheet(5, 1)))
	for name, c := range map[string]struct {
		reader  *Reader
		preview *Brief
	}{
		"of a region that was not shown": {readerOf(shown), briefShowing(0, previewSheet(5, 2))},
		"with many more lines":           {readerOf(shown), briefShowing(1, previewSheet(11, 2))},
		"after the brief":                {opened, briefShowing(1, previewSheet(5, 2))},
		"before any dispatch":            {new(Reader), briefShowing(1, previewSheet(5, 2))},
	} {
		before := len(c.reader.Recall().Known)
		c.reader.Expect(c.preview)
		if len(c.reader.Recall().Known) != before {
			t.Errorf("a preview %s is taken", name)
		}
	}
}
