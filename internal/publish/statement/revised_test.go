package statement

import (
	"context"
	"reflect"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/signed"
)

func revisedBy(p *pooltest.Pool, v *signed.Revision) Source {
	src := sourceOf(p)
	src.Revision = func(_ context.Context, interval uint64) (*signed.Revision, error) {
		if interval == v.Interval() {
			return v, nil
		}
		return nil, nil
	}
	return src
}

// side is the first or the final figures of the lines that have any.
func side(lines []RevisedLine, pick func(RevisedLine) Figures) (plain []Line) {
	for _, l := range lines {
		if f := pick(l); f != (Figures{}) {
			plain = append(plain, Line{Item: l.Item, Name: l.Name, MWh: f.MWh, Dollars: f.Dollars, MeanPrice: f.MeanPrice})
		}
	}
	return plain
}

func TestTheFinalFiguresAreThoseOfAPoolThatHadSavedTheRevision(t *testing.T) {
	p := pooltest.New(4, 2)
	p.SetMarket(pooltest.Market)
	p.Save()
	other := p.Fork()
	p.SaveScarce()
	p.Refuse(2, "the pool was down")
	v := p.Revise(2)
	other.SaveAltered(func(parts []dispatch.Part) { copy(parts, v.Outcome.Parts) })
	other.Refuse(2, "the pool was down")

	for _, c := range []struct{ region, from, settles int }{{0, 1, 3}, {2, 1, 3}, {0, 4, 1}} {
		from := uint64(c.from)
		s, err := MakeRevised(t.Context(), revisedBy(p, v), c.region, from, 4)
		first, errFirst := Make(t.Context(), revisedBy(p, v), c.region, from, 4)
		final, errFinal := Make(t.Context(), sourceOf(other), c.region, from, 4)
		if err != nil || errFirst != nil || errFinal != nil {
			t.Fatal(err, errFirst, errFinal)
		}
		if want := []Applied{{2, v.Digest(), 1, "bad telemetry", uint64(c.settles)}}; !slices.Equal(s.Revisions, want) {
			t.Errorf("%+v: it rests on %+v", c, s.Revisions)
		}
		for i, a := range s.Regions {
			if got := side(a.Lines, func(l RevisedLine) Figures { return l.First }); !reflect.DeepEqual(got, first.Regions[i].Lines) {
				t.Errorf("%+v: the first figures are %+v, and were %+v", c, got, first.Regions[i].Lines)
			}
			if got := side(a.Lines, func(l RevisedLine) Figures { return l.Final }); !reflect.DeepEqual(got, final.Regions[i].Lines) {
				t.Errorf("%+v: the final figures are %+v, and should be %+v", c, got, final.Regions[i].Lines)
			}
			var dollars float64
			for _, l := range a.Lines {
				if dollars += Float(l.Difference.Dollars); Cents(Float(l.First.Dollars)+Float(l.Difference.Dollars)) != Float(l.Final.Dollars) {
					t.Errorf("%+v does not add up", l)
				}
			}
			if Cents(dollars) != 0 {
				t.Errorf("region %d's differences add up to $%.2f", a.Region, dollars)
			}
		}
	}
}

func TestNoRevisionOfAnotherHistoryIsSettledOn(t *testing.T) {
	p := pooltest.New(4, 2)
	other := p.Fork()
	p.Save()
	other.Save()
	pooltest.WantError(t, pooltest.ErrorOf(MakeRevised(t.Context(), revisedBy(p, other.Revise(1)), 0, 1, 1)), "two histories")
}

func TestLoadIsShownByBusOnBothSidesOfARevisionOrOnNeither(t *testing.T) {
	p := pooltest.NewSaved()
	v := p.Revise(1)
	knowing := func(known *signed.Outcome) (*Revised, error) {
		src := revisedBy(p, v)
		src.Bids = func(_ context.Context, part *dispatch.Part) ([]grid.Bus, error) {
			if part.Commitment != known.Parts[0].Commitment {
				return nil, nil
			}
			return p.Regions[0].Buses, nil
		}
		return MakeRevised(t.Context(), src, 1, 1, 1)
	}
	pooltest.WantError(t, pooltest.ErrorOf(knowing(&p.Record(1).Outcome)), "put its file back")
	if s, err := knowing(&v.Outcome); err != nil || s.Regions[0].Itemised != 0 {
		t.Errorf("without the first bid the statement is %+v, or %v", s, err)
	}
}
