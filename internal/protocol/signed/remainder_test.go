package signed_test

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

func lossyRun() (*pooltest.Pool, *pooltest.Run) {
	p := pooltest.NewSecure()
	p.AddLosses()
	return p, p.Open().Finish()
}

func TestAStandInsListsByBusAreRestoredToTheBitFromFewBytes(t *testing.T) {
	p, run := lossyRun()
	for index, sent := range run.Reports {
		got, err := received(t, p, run, index)
		if err != nil {
			t.Fatal(err)
		}
		f, g := &sent.Result.StandIn, &got.Result.StandIn
		if len(f.LossesMW) == 0 || !slices.Equal(f.BusMW, g.BusMW) || !slices.Equal(f.LossesMW, g.LossesMW) || !slices.Equal(f.BackMW, g.BackMW) {
			t.Errorf("injections of %v and losses of %v were read as %v and %v", f.BusMW, f.LossesMW, g.BusMW, g.LossesMW)
		}
		if whole := 8 * (len(f.BusMW) + len(f.LossesMW) + len(f.BackMW)); 3*len(sent.Result.Remainder) > 2*whole {
			t.Errorf("%d bytes travel as %d", whole, len(sent.Result.Remainder))
		}
	}
}

// Its liar must be convicted of what it signed, and not get away with garbage.
func TestListsThatTheGuessMissesAreRestoredToo(t *testing.T) {
	p, run := lossyRun()
	sent := run.Alter(0, func(rep *signed.Report) { rep.Result.StandIn.LossesMW[0] = -math.Pi })
	got, err := received(t, p, run, 0)
	if err != nil || !slices.Equal(got.Result.StandIn.LossesMW, sent.Result.StandIn.LossesMW) {
		t.Fatalf("they are not restored: %v", err)
	}
	if got.Consistent(p.Pool.Current(), run.Equivalents[0]) == nil {
		t.Error("false losses pass")
	}
}

func TestNoRemainderPassesButThatOfTheStandInWhichWasEndorsed(t *testing.T) {
	for want, change := range map[string]func(*signed.Result){
		"malformed":                func(res *signed.Result) { res.Remainder = res.Remainder[:len(res.Remainder)-1] },
		"injections are malformed": func(res *signed.Result) { res.Remainder = []byte{1, 0, 0, 0, 0} },
		"another network":          func(res *signed.Result) { res.Remainder[len(res.Remainder)-1] ^= 1 },
		"for another network":      func(res *signed.Result) { res.Points.MW[0]++ },
		"network than the report":  func(res *signed.Result) { res.Points.MW = nil },
	} {
		p, run := lossyRun()
		rep := pooltest.Copy(run.Reports[0])
		change(rep.Result)
		rep.Signature = p.Secret(pool.Agent(rep.Region)).Sign(rep.Digest())
		run.Reports[0] = rep
		_, err := received(t, p, run, 0)
		pooltest.WantError(t, err, want)
	}
}

type inReport struct{ *model.StandIn }

func (s inReport) Code(c *wire.Coder) { s.CodeInReport(c) }

func TestAStandInsListsByBusHaveOneEncoding(t *testing.T) {
	s := &model.StandIn{Frozen: model.Frozen{BusMW: []float64{1}}}
	doubled := append(wire.Encode(pool.Fields(s.CodeAbridged)), 0)
	pooltest.WantError(t, wire.Decode(doubled, inReport{new(model.StandIn)}), "lists by bus")
}
