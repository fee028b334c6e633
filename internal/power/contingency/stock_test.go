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
	for name, spoil := range map[string]func(b **Brief, leftOut []int){
		"no brief":          func(b **Brief, _ []int) { *b = nil },
		"another flow":      func(b **Brief, _ []int) { (*b).Excerpts[0].Outages[0].FlowMW++ },
		"another root":      func(b **Brief, _ []int) { (*b).Excerpts[0].Rest.Hash[0]++; (*b).Root = merkle.Hash{} },
		"no such list":      func(b **Brief, leftOut []int) { (*b).Excerpts[0].Index, leftOut[0] = 4, 0 },
		"more than is held": func(_ **Brief, leftOut []int) { leftOut[0] = 6 },
		"one list twice": func(b **Brief, leftOut []int) {
			(*b).Excerpts[0].Outages, (*b).Excerpts[0].Rest = nil, brief(5).Excerpts[0].Rest
			(*b).Excerpts[1], leftOut[1] = (*b).Excerpts[0], leftOut[0]
		},
	} {
		stock := NewStock(brief(5))
		short, leftOut := brief(8, 2).Beyond(nil, stock.Lengths())
		spoil(&short, leftOut)
		if _, err := stock.Complete(short, leftOut); err == nil || !slices.Equal(stock.Lengths(), []Length{{0, 5}}) {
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
