package contingency

import (
	"bytes"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/wire"
)

// docketOf shows so many contingencies of the region at index 1. Their terms depend on the version of its network.
func docketOf(shown int, version, flowMW float64) *Brief {
	all, start := make(filedList, 3*shown), Start{List: 1}
	for i := range shown {
		m := Member{Line: Line{Branch: 1 + i, MWPerRad: 1}, Couplings: []float64{0.5}, FlowMW: flowMW, BackMW: -flowMW}
		for bus := range 20 {
			m.Terms = append(m.Terms, Term{bus, version + float64(i*bus)})
		}
		pieces := []Piece{{Buses: []int{0, 1}, Busy: flowMW > 1}}
		parts := []Part{{Index: 1, Members: []Member{m}, Pieces: pieces, Pickups: []Pickup{{MW: flowMW}}}}
		number := 3 * (i + 1)
		all[number-1] = (&fault{number: number, fate: skipped}).file(parts)
		start.Entries = append(start.Entries, Entry{Number: number, Parts: parts})
	}
	return &Brief{Docket: &Docket{Starts: []Start{start}}, filed: all}
}

// readDocket is read for a brief that has only a docket.
func readDocket(t *testing.T, r *Reader, b *Brief) float64 {
	t.Helper()
	m, arrived := r.Recall(), new(Brief)
	b.Abridge(m.Known)
	sent := wire.Encode(b.AsSent())
	if err := wire.Decode(sent, arrived); err != nil {
		t.Fatal(err)
	}
	restored := m.Restore(arrived)
	digests := func(b *Brief) (all []byte) {
		b.Docket.eachPart(func(_ int, part *Part) { all = append(all, new(part.Digest())[:]...) })
		return all
	}
	if !wire.Equal(restored, b) || !bytes.Equal(digests(restored), digests(b)) {
		t.Fatal("the docket is restored as another")
	}
	m.Opened(restored)
	return float64(len(sent)) / float64(wire.Measure(b).Bytes)
}

func TestADocketRepeatsOnlyThePartsThatItsReaderLacks(t *testing.T) {
	r := new(Reader)
	for i, c := range []struct {
		shown                int
		version, least, most float64
	}{{100, 1, 1, 1}, {100, 1, 0, 0.2}, {200, 1, 0.5, 0.6}, {200, 2, 1, 1}, {200, 2, 0, 0.2}} {
		b := docketOf(c.shown, c.version, float64(i))
		if share := readDocket(t, r, b); share < c.least || share > c.most || (b.Bulkiest() == 1) != (c.least > 0) {
			t.Errorf("%.2f of docket %d travels, and the bulkiest region is at %d", share, i, b.Bulkiest())
		}
	}
}

// A digest that left a field out would let a replica show a region another figure there than its owner checked.
func TestAPartsDigestCoversEveryField(t *testing.T) {
	fresh := func() *Part { return &docketOf(1, 1, 2).Docket.Starts[0].Entries[0].Parts[0] }
	for i, change := range []func(*Part, *Member){
		func(p *Part, _ *Member) { p.Index++ },
		func(p *Part, _ *Member) { p.Pieces[0].Busy = false },
		func(p *Part, _ *Member) { p.Pieces[0].Buses[1]++ },
		func(p *Part, _ *Member) { p.Pickups[0].MW++ },
		func(p *Part, _ *Member) { p.Pickups[0].Island++ },
		func(_ *Part, m *Member) { m.Branch++ },
		func(_ *Part, m *Member) { m.Terms[3].MWPerRad++ },
		func(_ *Part, m *Member) { m.Ends[1]++ },
		func(_ *Part, m *Member) { m.Couplings[0]++ },
		func(_ *Part, m *Member) { m.FineCouplings = []float64{1} },
		func(_ *Part, m *Member) { m.FineTerms = []Term{{1, 1}} },
		func(_ *Part, m *Member) { m.FlowMW++ },
		func(_ *Part, m *Member) { m.BackMW++ },
	} {
		other := fresh()
		change(other, &other.Members[0])
		if other.Digest() == fresh().Digest() || other.equal(*fresh()) {
			t.Errorf("change %d is not noticed", i)
		}
	}
}

// A leader can have a reader open a docket of its own making.
func TestAFalseDocketSpoilsNoLaterOne(t *testing.T) {
	for name, spoil := range map[string]func(e []Entry){
		"a false term":             func(e []Entry) { e[1].Parts[0].Members[0].Terms[0].MWPerRad++ },
		"a part that is not":       func(e []Entry) { e[1].Number++ },
		"a number beyond the last": func(e []Entry) { e[1].Number = 1000 },
		"the number 0":             func(e []Entry) { e[1].Number = 0 },
		"two parts of one number":  func(e []Entry) { e[2].Number = e[1].Number },
	} {
		r, lie := new(Reader), docketOf(100, 1, 1)
		spoil(lie.Docket.Starts[0].Entries)
		r.Recall().Opened(lie)
		if readDocket(t, r, docketOf(100, 1, 1)) != 1 {
			t.Errorf("after %s, the next is abridged", name)
		}
	}
}

func TestAReaderCannotHaveOneRegionsPartsHashedAgainAndAgain(t *testing.T) {
	r, b := new(Reader), docketOf(10, 1, 1)
	readDocket(t, r, b)
	held, wrong := r.Recall().Known[0], Known{Index: 1, Named: true, Gaps: []byte{3}}
	ofLines := Known{Index: held.Index, Gaps: held.Gaps, Digest: held.Digest}
	for want, known := range map[int][]Known{0: {wrong, wrong, held}, 4: {ofLines, ofLines, wrong, held}} {
		if got := b.filed.abridged(b.Docket, known).Starts[0].Entries[0].Parts[0].Known; got != want {
			t.Errorf("the part is taken to be in entry %d, and not %d", got, want)
		}
	}
}

func TestNoDocketCanSwellItsReadersResult(t *testing.T) {
	r, many := new(Reader), docketOf(2*MaxKnownRegions, 1, 1)
	r.Recall().Opened(docketOf(2*MaxKnownBytes, 1, 1))
	if known := r.Recall().Known; len(known) != 1 || len(known[0].Gaps) > MaxKnownBytes {
		t.Error("its reader names too much of a long docket")
	}
	many.Docket.eachPart(func(number int, part *Part) { part.Index = number })
	r.Keep()
	r.Recall().Opened(many)
	r.Keep()
	r.Recall().Opened(&Brief{Docket: many.Docket.withParts(func(_ int, part Part) Part { part.Index++; return part })})
	if len(r.Recall().Known) > MaxKnownRegions {
		t.Error("it names too many regions")
	}
}

func TestAKnownPartServesOnceAndOnlyInItsOwnShape(t *testing.T) {
	r := new(Reader)
	readDocket(t, r, docketOf(10, 1, 1))
	restore := func(sent ...Part) []Part {
		b := &Brief{Docket: &Docket{Starts: []Start{{Entries: []Entry{{Number: 3, Parts: sent}}}}}}
		return r.Recall().Restore(b).Docket.Starts[0].Entries[0].Parts
	}
	short := Part{Index: 1, Known: 1, Members: make([]Member, 1), Pieces: make([]Piece, 1)}
	if parts := restore(short, short); parts[0].terms() == 0 || parts[1].terms() > 0 {
		t.Error("a few bytes can stand for a vast docket")
	}
	moreMembers, morePieces := short, short
	moreMembers.Members, morePieces.Pieces = make([]Member, 2), make([]Piece, 2)
	if parts := slices.Concat(restore(moreMembers), restore(morePieces)); parts[0].terms()+parts[1].terms() > 0 {
		t.Error("a part of another shape is restored")
	}
}
