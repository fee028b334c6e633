package contingency

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"tieline.dev/tieline/internal/wire"
)

// briefOf shows the first so many of one region's lines, and a tie. Their terms depend on the version of its network.
func briefOf(lines, shown int, version float64) *Brief {
	p, e := &Patch{branches: make([]branch, lines)}, Excerpt{Outages: []Outage{{Line: Line{Branch: 1}}}}
	for i := range lines {
		l := Line{Branch: 3 * (i + 1), MWPerRad: 1}
		for bus := range 20 {
			l.Terms = append(l.Terms, Term{bus, version + float64(i*bus)})
		}
		p.sheet = append(p.sheet, l)
	}
	for _, l := range slices.Backward(p.sheet[:shown]) {
		e.Outages = append(e.Outages, Outage{Line: l, FlowMW: float64(shown)})
	}
	p.begun = sync.OnceValue(p.beginHashes)
	return &Brief{Excerpts: []Excerpt{e}, patches: []*Patch{p}}
}

// read sends a brief to a reader, and returns the share of its bytes that travel.
func read(t *testing.T, r *Reader, b *Brief) float64 {
	t.Helper()
	m, arrived := r.Recall(), new(Brief)
	b.Abridge(m.Known)
	sent := wire.Encode(b.AsSent())
	if err := wire.Decode(sent, arrived); err != nil {
		t.Fatal(err)
	}
	restored := m.Restore(arrived)
	if !bytes.Equal(wire.Encode(restored), wire.Encode(b)) || Excerpt.hash(restored.Excerpts[0]) != Excerpt.hash(b.Excerpts[0]) {
		t.Fatal("the brief is restored as another")
	}
	m.Opened(restored)
	return float64(len(sent)) / float64(wire.Measure(b).Bytes)
}

func TestABriefRepeatsOnlyTheLinesThatItsReaderLacks(t *testing.T) {
	r := new(Reader)
	for i, c := range []struct {
		shown                int
		version, least, most float64
	}{{100, 1, 1, 1}, {90, 1, 0, 0.12}, {180, 1, 0.5, 0.6}, {180, 2, 1, 1}, {180, 2, 0, 0.12}} {
		if share := read(t, r, briefOf(200, c.shown, c.version)); share < c.least || share > c.most {
			t.Errorf("%.2f of brief %d travels", share, i)
		}
	}
}

// The region switches twice, and is then left out.
func TestAReaderStillHoldsTheLinesOfTheDispatchInForce(t *testing.T) {
	r := new(Reader)
	read(t, r, briefOf(100, 100, 1))
	r.Keep()
	for i, c := range []struct {
		version float64
		whole   bool
		named   int
	}{{1, false, 1}, {2, true, 2}, {2, false, 2}, {3, true, 2}, {1, false, 1}} {
		if share := read(t, r, briefOf(100, 100, c.version)); (share > 0.12) != c.whole || len(r.Recall().Known) != c.named {
			t.Errorf("%.2f of brief %d travels, and its reader then names %d sets of lines", share, i, len(r.Recall().Known))
		}
	}
}

func TestAReaderCannotHaveOneRegionsLinesHashedAgainAndAgain(t *testing.T) {
	r, b := new(Reader), briefOf(10, 10, 1)
	read(t, r, b)
	wrong := Known{Gaps: []byte{3}}
	if at, _ := b.linesHeld([]Known{wrong, wrong, r.Recall().Known[0]}, 0); at >= 0 {
		t.Error("a third entry for one region is tried")
	}
	if at, _ := b.linesHeld([]Known{{Index: 1}, {Index: 2}, r.Recall().Known[0]}, 0); at != 2 {
		t.Error("other regions' entries use up the tries")
	}
	if at, _ := b.linesHeld([]Known{{Named: true}, {Named: true}, r.Recall().Known[0]}, 0); at != 2 {
		t.Error("entries for its named contingencies use up the tries")
	}
}

// A leader can have a reader open a brief of its own making.
func TestAFalseBriefSpoilsNoLaterOne(t *testing.T) {
	for name, spoil := range map[string]func(o []Outage){
		"a false term":          func(o []Outage) { o[1].Terms[0].MWPerRad++ },
		"a line for a tie":      func(o []Outage) { o[1].Branch = 1 },
		"a line that is not":    func(o []Outage) { o[1].Branch = 0 },
		"two lines of a number": func(o []Outage) { o[2].Branch = o[1].Branch },
	} {
		r, lie := new(Reader), briefOf(100, 100, 1)
		spoil(lie.Excerpts[0].Outages)
		r.Recall().Opened(lie)
		if read(t, r, briefOf(100, 100, 1)) != 1 {
			t.Errorf("after %s, the next is abridged", name)
		}
	}
}

func TestNoBriefCanSwellItsReadersResult(t *testing.T) {
	r, many := new(Reader), new(Brief)
	read(t, r, briefOf(2*MaxKnownBytes, 2*MaxKnownBytes, 1))
	if share := read(t, r, briefOf(2*MaxKnownBytes, 2*MaxKnownBytes, 1)); share > 0.6 || len(r.Recall().Known[0].Gaps) > MaxKnownBytes {
		t.Errorf("%.2f of a long brief travels, or its reader names too much of it", share)
	}
	for index := range 2 * MaxKnownRegions {
		many.Excerpts = append(many.Excerpts, Excerpt{Index: index, Outages: briefOf(4, 4, 1).Excerpts[0].Outages})
	}
	if r.Recall().Opened(many); len(r.Recall().Known) > MaxKnownRegions {
		t.Error("it names too many regions")
	}
}

func TestAKnownLineServesOnce(t *testing.T) {
	r, b := new(Reader), briefOf(10, 10, 1)
	read(t, r, b)
	repeated := &Brief{Excerpts: []Excerpt{{Known: 1, Outages: slices.Repeat([]Outage{{Line: Line{Branch: 3}}}, 2)}}}
	if o := r.Recall().Restore(repeated).Excerpts[0].Outages; len(o[0].Terms) == 0 || len(o[1].Terms) > 0 {
		t.Error("a few bytes can stand for a vast brief")
	}
	for _, gaps := range [][]byte{{3, 1}, {3, 0}, {3, 0x80}, append([]byte{3}, bytes.Repeat([]byte{0xff}, 11)...)} {
		if ids, _ := b.patches[0].linesNamed(Known{Gaps: gaps}); ids != nil {
			t.Errorf("%v names lines %v", gaps, ids)
		}
	}
}

func TestOnlyTheLinesThatTravelMakeABriefBulky(t *testing.T) {
	r, b := new(Reader), briefOf(100, 100, 1)
	if read(t, r, b); b.Bulkiest() != 0 {
		t.Error("the lines of the first brief count for nothing")
	}
	if read(t, r, b); b.Bulkiest() != -1 {
		t.Error("the lines that its reader holds count too")
	}
	b = new(Brief)
	for index, shown := range []int{5, 9, 7} {
		b.Excerpts = append(b.Excerpts, Excerpt{Index: 2 * index, Outages: briefOf(10, shown, 1).Excerpts[0].Outages})
	}
	if got := b.Bulkiest(); got != 2 {
		t.Errorf("the bulkiest is at index %d", got)
	}
}
