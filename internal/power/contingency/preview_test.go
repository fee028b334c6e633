package contingency

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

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

// previewOf takes the new sheets of two regions.
func previewOf(shown *Brief, first, second []Line) *Brief {
	return NewPreviewer(nil, []View{{Sheet: first}, {Sheet: second}}, grid.Contingencies{}).Preview(shown.Outline())
}

// readerOf has been shown a brief of the dispatch in force.
func readerOf(b *Brief) *Reader { return &Reader{last: b, inForce: b} }

func TestAPreviewLetsAReaderNameTheLinesOfARegionThatHasSwitched(t *testing.T) {
	shown, switched := briefShowing(1, previewSheet(9, 1)[:5]), previewSheet(9, 2)
	r := readerOf(shown)
	r.Expect(previewOf(shown, switched, switched))
	m := r.Recall()
	if !m.names(readerOf(briefShowing(1, switched[:5])).Recall().Known[0]) {
		t.Error("the reader does not name the new lines")
	}
	if !m.names(readerOf(shown).Recall().Known[0]) || len(m.Known) != 2 {
		t.Error("the reader has lost the lines of the dispatch in force, or holds others too")
	}
	if previewOf(shown, switched, nil) != nil {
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
		"that is vast, before any brief": {new(Reader), briefShowing(1, previewSheet(mostFirstPreviewBytes/150, 2.1))},
	} {
		before := len(c.reader.Recall().Known)
		c.reader.Expect(c.preview)
		if len(c.reader.Recall().Known) != before {
			t.Errorf("a preview %s is taken", name)
		}
	}
}

func TestAReaderHoldsAFirstPreviewUntilItHasABrief(t *testing.T) {
	r, previewed, shown := new(Reader), briefShowing(1, previewSheet(9, 2)), briefShowing(0, previewSheet(5, 1))
	r.Expect(previewed)
	m := r.Recall()
	if !m.names(readerOf(previewed).Recall().Known[0]) {
		t.Error("the reader does not name the lines")
	}
	m.Opened(shown)
	r.Expect(previewed)
	if m := r.Recall(); len(m.Known) != 1 || m.Known[0].Index != 0 || r.first != nil {
		t.Errorf("after a brief the reader names %v", m.Known)
	}
}

func TestAPreviewsPartsAreHeldOnlyInThePlaceOfOthersOfTheirSize(t *testing.T) {
	swollen := docketOf(5, 2, 1)
	swollen.Docket.eachPart(func(_ int, part *Part) { part.Pieces[0].Buses = make([]int, 1000) })
	for name, c := range map[string]struct {
		preview     *Brief
		least, most float64 // of the next docket that travels
	}{
		"true":          {docketOf(5, 2, 1), 0, 0.3},
		"of many more":  {docketOf(50, 2, 1), 0, 0.3},
		"false":         {docketOf(5, 3, 1), 1, 1},
		"far too large": {swollen, 1, 1},
	} {
		r := readerOf(docketOf(5, 1, 1))
		r.Expect(c.preview)
		if held := wire.Measure(r.last).Bytes; held > 2*wire.Measure(r.inForce).Bytes {
			t.Errorf("after a preview that is %s the reader holds %d bytes", name, held)
		}
		if share := readDocket(t, r, docketOf(5, 2, 1)); share < c.least || share > c.most {
			t.Errorf("after a preview that is %s, %.2f of the docket travels", name, share)
		}
	}
}
