package signed_test

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// received is a report as a replica reads it.
func received(t *testing.T, p *pooltest.Pool, run *pooltest.Run, index int) (*signed.Report, error) {
	t.Helper()
	rep, r := new(signed.Report), p.Pool.Current()
	if err := wire.Decode(wire.Encode(run.Reports[index]), rep); err != nil {
		t.Fatal(err)
	}
	if err := rep.Verify(r); err != nil {
		t.Fatal(err)
	}
	if err := rep.Fits(r, run.Equivalents[index]); err != nil {
		return nil, err
	}
	return rep.Whole(r, run.Topologies[index])
}

func TestAResultsFlowsAreRestoredFromItsStandIn(t *testing.T) {
	p := pooltest.NewSecure()
	run := p.Open().Finish()
	for index, sent := range run.Reports {
		got, err := received(t, p, run, index)
		if err != nil {
			t.Fatal(err)
		}
		near := func(a, b float64) bool { return math.Abs(a-b) <= 4e-15 }
		if want := sent.Values.Note.LocalMW; len(want) == 0 || !slices.EqualFunc(got.Values.Note.LocalMW, want, near) {
			t.Errorf("flows of %v were read as %v", want, got.Values.Note.LocalMW)
		}
		if !wire.Equal(got, sent) {
			t.Error("the report would be passed on in other bytes than were signed")
		}
		if bytes := wire.Measure(flows{sent.Result.Leftover}).Bytes; bytes > 16+3*len(sent.Values.Note.LocalMW) {
			t.Errorf("%d flows take %d bytes", len(sent.Values.Note.LocalMW), bytes)
		}
	}
}

type flows struct{ note *contingency.Note }

func (f flows) Code(c *wire.Coder) { model.CodeNote(c, &f.note) }

func TestNoReportThatMayBeTheLastPassesWithoutItsTrueFlows(t *testing.T) {
	for want, change := range map[string]func(*signed.Report){
		"must give its lines' flows": func(rep *signed.Report) { rep.Values.Note.LocalMW, rep.Values.Note.BackMW = nil, nil },
		"give its lines' flows":      func(rep *signed.Report) { rep.Values.Note, rep.Result = model.WithoutFlows(rep.Values.Note), nil },
		"one flow for each":          func(rep *signed.Report) { rep.Values.Note.HiddenMW = []float64{1} },
		"one sane flow":              func(rep *signed.Report) { rep.Values.Note.LocalMW[0] = 1e30 },
		"very flow of its note":      func(rep *signed.Report) { rep.Values.Note.LocalMW[0] += 1e-9 },
	} {
		p := pooltest.NewSecure()
		run := p.Open().Finish()
		run.Alter(0, change)
		rep, err := received(t, p, run, 0)
		if err == nil {
			err = rep.Consistent(p.Pool.Current(), run.Equivalents[0])
		}
		pooltest.WantError(t, err, want)
	}
}

func TestAResultsFlowsHaveOneEncoding(t *testing.T) {
	rep := pooltest.NewSecure().Open().Finish().Reports[0]
	whole, bare := *rep, *rep
	whole.Result, bare.Result = nil, nil
	bare.Values.Note = model.WithoutFlows(rep.Values.Note)
	tail := 1 + len(rep.Signature) // from the flag that says whether a result follows
	head, short := wire.Encode(&whole), wire.Encode(&bare)
	doubled := slices.Concat(head[:len(head)-tail], wire.Encode(rep)[len(short)-tail:])
	pooltest.WantError(t, wire.Decode(doubled, new(signed.Report)), "follow from its stand-in")
}
