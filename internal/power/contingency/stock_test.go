package contingency

import (
	"bytes"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/crypto/merkle"
	"tieline.dev/tieline/internal/wire"
)

// briefsOfOneDispatch returns what makes briefs that show so many entries of each of some lists.
func briefsOfOneDispatch(lists int) func(entries ...int) *Brief {
	outages := briefOf(20, 20, 1).Excerpts[0].Outages
	tailAt := func(list, n int) Tail {
		return Excerpt.hash(Excerpt{Outages: outages[n:], Rest: Tail{Hash: merkle.Hash{byte(list)}}})
	}
	var leaves []merkle.Hash
	for list := range lists {
		leaves = append(leaves, tailAt(list, 0).leaf())
	}
	tree := merkle.New(leaves)
	return func(entries ...int) *Brief {
		b := &Brief{Tops: make([]Grade, lists), Root: tree.Root(), Docket: &Docket{Tops: []Grade{1}, Busy: []Bitmap{{1}}}}
		for list, n := range entries {
			if n > 0 {
				b.Excerpts = append(b.Excerpts, Excerpt{Index: list, Outages: slices.Clone(outages[:n]), Rest: tailAt(list, n), Path: tree.Path(list)})
			}
		}
		return b
	}
}

func TestAnAuditorIsSentEachOutageOfADispatchOnce(t *testing.T) {
	brief := briefsOfOneDispatch(7)
	stock := NewStock(brief(5))
	for i, c := range []struct {
		whole        *Brief
		sent, hashes int
	}{{brief(3, 4), 4, 1}, {brief(8, 4, 0, 2), 5, 2}, {brief(8, 1, 0, 2), 0, 0}, {brief(0, 0, 1, 0, 1, 1, 1), 4, 6}} {
		short, leftOut := c.whole.Beyond(nil, stock.Lengths())
		sent, hashes := 0, 0
		for _, e := range short.Excerpts {
			sent, hashes = sent+len(e.Outages), hashes+len(e.Path)
		}
		got, err := stock.Complete(short, leftOut)
		if err != nil || sent != c.sent || hashes != c.hashes || short.Tops != nil || !bytes.Equal(wire.Encode(got), wire.Encode(c.whole)) {
			t.Errorf("brief %d is sent with %d outages and %d hashes, or is completed as another: %v", i, sent, hashes, err)
		}
	}
}

func TestAStockTakesNothingThatItsDispatchDoesNotCommitTo(t *testing.T) {
	brief := briefsOfOneDispatch(4)
	for name, spoil := range map[string]func(b **Brief, leftOut []Omission){
		"no brief":            func(b **Brief, _ []Omission) { *b = nil },
		"another flow":        func(b **Brief, _ []Omission) { (*b).Excerpts[0].Outages[0].FlowMW++ },
		"another root":        func(b **Brief, _ []Omission) { (*b).Excerpts[0].Rest.Hash[0]++; (*b).Root = merkle.Hash{} },
		"no such list":        func(b **Brief, leftOut []Omission) { (*b).Excerpts[0].Index, leftOut[0].Entries = 4, 0 },
		"more than is held":   func(_ **Brief, leftOut []Omission) { leftOut[0].Entries = 6 },
		"fewer than are sent": func(b **Brief, leftOut []Omission) { (*b).Excerpts[0].Outages, leftOut[0].Sent = nil, Bitmap{1} },
		"more than is held, of an empty start": func(b **Brief, leftOut []Omission) {
			e := &(*b).Excerpts[0]
			e.Outages, e.Rest, leftOut[0].Entries = nil, brief(5).Excerpts[0].hash(), 6
		},
		"one list twice": func(b **Brief, leftOut []Omission) {
			(*b).Excerpts[0].Outages, (*b).Excerpts[0].Rest = nil, brief(5).Excerpts[0].Rest
			(*b).Excerpts[1], leftOut[1] = (*b).Excerpts[0], leftOut[0]
		},
	} {
		stock := NewStock(brief(5))
		short, leftOut := brief(8, 2).Beyond(nil, stock.Lengths())
		spoil(&short, leftOut)
		if _, err := stock.Complete(short, leftOut); err == nil || len(stock.Lengths()) != 1 || len(stock.outages[0]) != 5 {
			t.Errorf("with %s the error is %v, and the stock has %v", name, err, stock.Lengths())
		}
	}
}

func TestAStockLeavesAMissingOrAStrayDocketToTheOpening(t *testing.T) {
	with := briefsOfOneDispatch(4)(5)
	without := new(*with)
	without.Docket = nil
	for _, c := range [][2]*Brief{{with, without}, {without, with}} {
		if got, err := NewStock(c[0]).Complete(c[1], nil); err != nil || got.Docket != c[1].Docket {
			t.Errorf("the docket has changed, with error %v", err)
		}
	}
}

// sidedBriefs returns what makes briefs of one dispatch, which has one list of outages and two of named contingencies.
// Each letter stands for an entry of the first list of either kind, which is whole or folded.
func sidedBriefs() func(forms string) *Brief {
	outages, entries := briefOf(20, 20, 1).Excerpts[0].Outages[:6], []Entry(nil)
	for i := range outages {
		outages[i].Sides = Sides{byte(1 + i)}
		part := Part{Members: []Member{{Line: outages[i].Line, FlowMW: float64(i)}}}
		entries = append(entries, Entry{Number: 1 + i, Grade: 9, Sides: outages[i].Sides, Parts: []Part{part}})
	}
	namedTail := func(n int) (tail Tail) {
		for _, e := range slices.Backward(entries[n:]) {
			tail = tail.before(e.Number, e.Grade, e.Sides, digestOf(digestsOf(e.Parts)))
		}
		return tail
	}
	top := Excerpt{Outages: outages}.hash()
	tree, named := merkle.New([]merkle.Hash{top.leaf()}), merkle.New([]merkle.Hash{namedTail(0).leaf(), Tail{}.leaf()})
	return func(forms string) *Brief {
		n := len(forms)
		e := Excerpt{Outages: slices.Clone(outages[:n]), Rest: Excerpt{Outages: outages[n:]}.hash()}
		start := Start{Entries: slices.Clone(entries[:n]), Rest: namedTail(n), Path: named.Path(0)}
		for i, form := range forms {
			if form == 'f' {
				e.Outages[i], start.Entries[i] = e.Outages[i].folded(), start.Entries[i].folded()
			}
		}
		return &Brief{Tops: []Grade{top.Grade}, Root: tree.Root(), Excerpts: []Excerpt{e},
			Docket: &Docket{Tops: []Grade{9, 0}, Root: named.Root(), Starts: []Start{start}}}
	}
}

func TestAnAuditorIsSentEachEntryAtMostOnceFoldedAndOnceWhole(t *testing.T) {
	brief := sidedBriefs()
	stock := NewStock(brief("fw"))
	for _, c := range []struct {
		forms string
		sent  int
	}{{"fwf", 1}, {"fff", 0}, {"wfffw", 3}, {"wwffw", 0}, {"w", 0}, {"ffwwff", 3}, {"wwwwwf", 0}} {
		short, leftOut := brief(c.forms).Beyond(nil, stock.Lengths())
		outages, entries := len(short.Excerpts[0].Outages), len(short.Docket.Starts[0].Entries)
		got, err := stock.Complete(short, leftOut)
		if err != nil || outages != c.sent || entries != c.sent || !wire.Equal(got, brief(c.forms)) {
			t.Errorf("%s is sent with %d outages and %d contingencies, or is completed as another: %v", c.forms, outages, entries, err)
		}
	}
}

func TestAStockTakesNoNamedContingencyThatItsDispatchDoesNotCommitTo(t *testing.T) {
	brief := sidedBriefs()
	for name, spoil := range map[string]func(d *Docket, leftOut []Omission) []Omission{
		"another flow": func(d *Docket, leftOut []Omission) []Omission {
			d.Starts[0].Entries[0].Parts = []Part{{Members: []Member{{FlowMW: 7}}}}
			return leftOut
		},
		"an empty list with entries left out": func(d *Docket, leftOut []Omission) []Omission {
			d.Starts[0], leftOut[1].Entries = brief("").Docket.Starts[0], 3
			return leftOut
		},
		"one list twice": func(d *Docket, leftOut []Omission) []Omission {
			d.Starts = slices.Repeat(brief("").Docket.Starts, 2)
			return leftOut[:1]
		},
	} {
		stock := NewStock(brief("fw"))
		short, leftOut := brief("fww").Beyond(nil, stock.Lengths())
		leftOut = spoil(short.Docket, leftOut)
		if _, err := stock.Complete(short, leftOut); err == nil || len(stock.named[0]) != 2 {
			t.Errorf("with %s the error is %v, and the stock has %v", name, err, stock.Lengths())
		}
	}
}

func TestAnAuditorRemembersLinesThatAreTooFewForAResult(t *testing.T) {
	b := &Brief{Excerpts: []Excerpt{{Outages: []Outage{{Line: Line{Branch: 1, Terms: []Term{{MWPerRad: 1}}}}}}}}
	if len((&Reader{last: b}).Recall().Known) != 0 || len(Remember(b).Known) != 1 {
		t.Errorf("it names %v", Remember(b).Known)
	}
}

func TestAStockNamesNoMoreFoldedEntriesThanARequestHasRoomFor(t *testing.T) {
	const long = 8*MaxFoldedBytes + 1
	lengths := lengthsOf(map[int][]Outage{0: make([]Outage, long), 1: slices.Repeat([]Outage{{Folded: true}}, long)}, 0)
	if lengths[0].Entries != long || lengths[1].Entries != long-1 || len(lengths[1].Folded) != MaxFoldedBytes {
		t.Errorf("it names %d whole and %d folded", lengths[0].Entries, lengths[1].Entries)
	}
}
