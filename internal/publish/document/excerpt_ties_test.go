package document_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/wire"
)

func TestAnExcerptProvesTheTiesThatItsNeighbourLists(t *testing.T) {
	p := pooltest.New(4, 3)
	o := p.Save()
	for _, c := range []struct {
		want  string
		spoil func(*document.Excerpt)
	}{
		{"", func(*document.Excerpt) {}},
		{"lacks region 2's ties", func(e *document.Excerpt) { e.Across = nil }},
		{"lacks region 2's ties", func(e *document.Excerpt) { e.Across[0].Exchanges[0].Ties[0].Price++ }},
		{"lacks region 2's ties", func(e *document.Excerpt) { e.Across[0].Leaf.Inputs++ }},
		{"lacks region 2's ties", func(e *document.Excerpt) {
			e.Across[0] = document.Across{Leaf: e.Part.Leaf(), Exchanges: e.Part.Exchanges, Path: e.Path}
		}},
	} {
		e := pooltest.Changed(document.NewExcerpt(o, 2), c.spoil)
		pooltest.Expect(t, c.want, pooltest.ErrorOf(document.ReadExcerpt(p.Pool, 2, wire.Encode(e))), c.want)
	}
}
