package coordinator

import (
	"bytes"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// surge is a grid of three regions, whose loads are so many times the usual.
func surge(times float64) []*grid.Region {
	data := priced(gridtest.Random(3, 240, 3).Regions())
	for _, r := range data {
		for i := range r.Buses {
			r.Buses[i].LoadMW *= times
		}
	}
	return data
}

// answers plays a calm interval and a surge, and calls do with each answer to the surge and the report that it is based on.
func answers(t *testing.T, answerBytes int, do func(earlier, answer *model.Report)) *interval {
	p := newTestPool()
	p.solve(t, surge(1))
	p.method.AnswerBytes = answerBytes
	iv := p.solve(t, surge(3))
	for _, r := range p.regions {
		for round := range iv.round {
			do(r.Reported(round), r.Reported(round+1))
		}
	}
	return iv
}

func TestNoAnswerIsLargerThanTheRegionsLineCarries(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	sent := func(answerBytes int) (most int) {
		answers(t, answerBytes, func(earlier, answer *model.Report) {
			if answer.Disclosure == nil {
				most = max(most, len(wire.Encode(answer.Abridged(earlier, 0))))
			}
		})
		return most
	}
	limit := sent(0) * 3 / 4
	const residualsBytes = 40 // which are measured last
	if most := sent(limit); most > limit+residualsBytes {
		t.Errorf("the limit is %d bytes, and an answer has %d", limit, most)
	}
}

func TestAnAbridgedReportIsRestoredToTheBit(t *testing.T) {
	if !usualMethod.Bids {
		t.Skip("only bids are abridged")
	}
	twins, tails := false, false
	restore := func(earlier, answer *model.Report) {
		if answer.Disclosure != nil { // the surge leaves a shortage to share, and so ends in a central solve
			return
		}
		short := resend(t, answer.Abridged(earlier, 0))
		if whole, err := short.Restored(earlier); err != nil || !bytes.Equal(wire.Encode(whole), wire.Encode(answer)) || !whole.Extends(answer) {
			t.Fatalf("it is restored to something else: %v", err)
		}
		twins = twins || slices.ContainsFunc(short.Bids.Offers, func(b model.Bid) bool { return b.Twin != 0 })
		if short.ValidateBids() == nil {
			t.Error("an abridged report is valid")
		}
		if len(short.Bids.Abridged.Tails) == 0 {
			return
		}
		tails = true
		for name, spoil := range map[string]func(r, earlier *model.Report){
			"a short tail":    func(r, _ *model.Report) { r.Bids.Abridged.Tails = r.Bids.Abridged.Tails[1:] },
			"a long tail":     func(r, _ *model.Report) { r.Bids.Abridged.Tails = append(r.Bids.Abridged.Tails, 1) },
			"a missing twin":  func(r, _ *model.Report) { r.Bids.Offers = append(r.Bids.Offers, model.Bid{Twin: model.MaxBids}) },
			"no earlier bids": func(_, earlier *model.Report) { earlier.Bids = nil },
			"too many offers": func(r, _ *model.Report) { r.Bids.Offers = make([]model.Bid, model.MaxShiftFactors/len(r.BaseMW)+1) },
		} {
			r, base := resend(t, short), *earlier
			spoil(r, &base)
			if _, err := r.Restored(&base); err == nil {
				t.Errorf("it is restored with %s", name)
			}
		}
	}
	answers(t, 0, func(earlier, answer *model.Report) {
		restore(earlier, answer)
		restore(writtenOut(earlier), writtenOut(answer))
	})
	if !twins || !tails {
		t.Error("nothing was left out, so nothing was tested")
	}
}

// writtenOut returns a report that sends its shift factors, however many they are.
func writtenOut(r *model.Report) *model.Report {
	if r = new(*r); r.Bids != nil {
		r.Bids = &model.Bids{Offers: r.Bids.Offers, Aggregates: r.Bids.Aggregates}
	}
	return r
}

func TestAFewBytesOfTwinsCannotStandForAVastReport(t *testing.T) {
	b := model.Bids{Offers: slices.Repeat([]model.Bid{{Twin: 1}}, model.MaxBids)}
	b.Offers[0] = model.Bid{ShiftFactors: make([]float64, model.MaxBoundaryBuses)}
	if wire.Decode(wire.Encode(&b), new(model.Bids)) == nil {
		t.Error("it decodes")
	}
}

func TestTheAnswerToACentralSolveTravelsWithoutTheDataThatItRepeats(t *testing.T) {
	p := newTestPool().centrally()
	iv := p.solve(t, ring())
	disclosure, answer := iv.inputs[iv.final-1][0].Report, p.regions[1].Reported(iv.final)
	short := resend(t, answer.Abridged(disclosure, iv.final-1))
	if short.Disclosure != nil || short.Abridgement() == nil {
		t.Fatal("the data is sent again")
	}
	if whole, err := short.Restored(disclosure); err != nil || !bytes.Equal(wire.Encode(whole), wire.Encode(answer)) {
		t.Errorf("it is restored to something else: %v", err)
	}
}
