package document

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/wire"
)

func TestAnExcerptCannotBeAlteredSwappedOrEmptied(t *testing.T) {
	p := pooltest.New(4, 5)
	earlier, saved, refused := p.Save(), p.Save(), p.Refuse(1, "no")
	for _, c := range []struct {
		region int
		e      *Excerpt
	}{{2, NewExcerpt(saved, 2)}, {2, NewExcerpt(refused, 2)}, {9, NewExcerpt(saved, 9)}} {
		if _, err := ReadExcerpt(p.Pool, c.region, wire.Encode(c.e)); err != nil {
			t.Errorf("a true excerpt of region %d: %v", c.region, err)
		}
	}
	for name, spoil := range map[string]func(*Excerpt){
		"another load":          func(e *Excerpt) { e.Part.Outputs.LoadMW++ },
		"another region's":      func(e *Excerpt) { *e = *NewExcerpt(saved, 3) },
		"an earlier part":       func(e *Excerpt) { e.Part = &earlier.Parts[1] },
		"no part":               func(e *Excerpt) { e.Part, e.Path = nil, nil },
		"a part with a refusal": func(e *Excerpt) { e.Outcome = refused },
		"unchecked parts":       func(e *Excerpt) { e.Outcome.Parts = earlier.Parts },
		"sealed but not saved":  func(e *Excerpt) { *e = *NewExcerpt(p.NextDispatch(), 2) },
	} {
		e := NewExcerpt(saved, 2)
		spoil(e)
		if _, err := ReadExcerpt(p.Pool, 2, wire.Encode(e)); err == nil {
			t.Errorf("%s passed", name)
		}
	}
}
