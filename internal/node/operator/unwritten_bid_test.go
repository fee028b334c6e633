package operator

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// withLines is the terms of a region that has been given some more lines.
func withLines(more int) inputs.Terms {
	r := inputstest.TwoBuses()
	for i := range more {
		r.Lines = append(r.Lines, grid.Branch{ID: 2 + i, From: 1, To: 2, InService: true, MWPerRad: 100})
	}
	return inputstest.TermsOf(r, 0)
}

// dieAfterRejoining has an agent come back on a new file after interval 3, and be killed once it has sealed a later one.
func dieAfterRejoining(t *testing.T, interval uint64, wroteItsStart bool) (*fixture, dispatch.Part) {
	f := newFixture(t)
	f.Prepare = func(s *inputs.Store) { s.NoteFormat(pool.NewestFormat) }
	f.Restart()
	f.Expect(f.Put(1, 0, inputstest.Load(1, 11)), nil)
	f.Dispatch(1)
	f.comeBackUndispatched()
	f.Flush()
	f.Amend(inputs.Outlook{Present: withLines(1), Former: withLines(0)})
	if wroteItsStart {
		f.Flush()
	}
	f.Passed(interval-1, 0)
	f.Seal(interval)
	part := dispatch.Part{Covered: interval, Commitment: f.Commitment(interval)}
	f.LoseUnwritten()
	f.Restore(nil)
	return f, part
}

func (f *fixture) expectExport(part dispatch.Part) {
	f.Helper()
	f.Flush()
	export, err := Region{Inputs: f.Store, Console: onePart{part: part}}.export(f.Context(), part.Covered, pool.Hash{})
	if err != nil {
		f.Fatal(err)
	}
	if dispatch.Commit(export.Salt, []byte(export.Text)) != part.Commitment || !bytes.Equal(export.RegionFile, withLines(1).Text) {
		f.Fatal("it exports another bid:", export.Text)
	}
}

func TestAnUnwrittenBidAfterAnAbsenceOpensThoughItsRegionHasBecomeUndispatched(t *testing.T) {
	for name, c := range map[string]struct {
		interval      uint64
		wroteItsStart bool
		amendments    int
	}{
		"it bid at once":           {4, true, 1},
		"it missed some more":      {6, true, 1},
		"the vault lacks its file": {4, false, 1},
		"it is amended twice":      {6, true, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f, part := dieAfterRejoining(t, c.interval, c.wroteItsStart)
			f.Amend(inputs.Outlook{Present: withLines(1 + c.amendments), Former: withLines(c.amendments)})
			f.Passed(8, 0)
			f.Restart()
			for n := uint64(9); n < 18; n++ { // until only the history has it
				f.expectExport(part)
				if f.Dispatch(n); n == 15 {
					f.Amend(inputs.Outlook{Present: withLines(5), Former: withLines(1 + c.amendments)})
				}
			}
		})
	}
}

func TestAnUnwrittenBidOpensThoughItsRegionHasLeft(t *testing.T) {
	for _, interval := range []uint64{4, 5, 40} {
		f, part := dieAfterRejoining(t, interval, true)
		f.NoteLeaving(true)
		f.expectExport(part)
	}
}

func TestAnUnwrittenBidIsNotCalledLostUntilItHasBeenSought(t *testing.T) {
	f, part := dieAfterRejoining(t, 4, true)
	f.Passed(8, 0)
	f.Restart()
	f.Flush()
	for path, want := range map[string]int{
		"inputs/4": 200, "exports/4": 503, "exports/4?commitment=" + part.Commitment.String(): 200,
		"exports/4?commitment=" + pool.Hash{1}.String(): 410,
	} {
		if w := f.answer(httptest.NewRequest(http.MethodGet, "/v1/regions/7/"+path, nil), "Bearer ours"); w.Code != want {
			t.Error(path, w.Code, w.Body)
		}
	}
	for part, wantLost := range map[*dispatch.Part]bool{{Covered: 1, Commitment: pool.Hash{1}}: false, {Covered: 5, Commitment: pool.Hash{1}}: true} {
		read, err := Region{Inputs: f.Store, Console: onePart{part: *part}}.read(t.Context(), 5, pool.Hash{})
		if err != nil || read.Opening != nil || read.BidLost != wantLost {
			t.Error(part.Covered, read, err)
		}
	}
}

func TestASavedBidOpensThoughItHadAChangeThatWasNeverConfirmed(t *testing.T) {
	if openbug.Expect(t, "its bid was lost") {
		return
	}
	f := newFixture(t)
	f.Prepare = func(s *inputs.Store) { s.NoteFormat(pool.NewestFormat) }
	f.Restart()
	f.Dispatch(1)
	f.Flush()
	f.Expect(f.Put(2, 0, inputstest.Load(1, 11)), nil)
	f.Seal(2)
	part := dispatch.Part{Covered: 2, Commitment: f.Commitment(2)}
	f.LoseUnwritten()
	f.Restore(nil)
	f.Passed(3, 0)
	f.Restart()
	f.Flush()
	if _, err := (Region{Inputs: f.Store, Console: onePart{part: part}}).export(f.Context(), 2, pool.Hash{}); err != nil {
		t.Error(err)
	}
}
