package signed_test

import (
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/bounds"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// Every replica stores a proof, and sends it on.
func TestLiarCannotMakeItsProofTooLargeToKeep(t *testing.T) {
	p := pooltest.New(4, 3)
	for floats, valid := range map[int]bool{3: true, 100: false, 6 << 20: false} {
		proof := p.Miscomputation()
		proof.Round.Update.Slices[0].Prices = make([]float64, floats)
		proof.Round.Sign(p.Secret(pool.Replica(1)))
		if err := proof.Verify(p.Pool); (err == nil) != valid {
			t.Errorf("with a slice of %d prices: %v", floats, err)
		}
	}
}

// Each monitored line adds a row and a column to what replicas keep and solve.
func TestReportCannotOutgrowItsTerritory(t *testing.T) {
	p := pooltest.New(4, 3)
	m, roster := p.Miscomputation().Objects, p.Pool.Current()
	own, foreign := roster.Agents[0].Territory.Lines, roster.Agents[1].Territory.Lines
	for _, c := range []struct {
		lines []int
		fits  bool
	}{{own, true}, {foreign[:1], false}, {slices.Repeat(own, 2), false}} {
		rep := signed.Report{Region: m.Reports[0].Region, Equivalent: m.Reports[0].Equivalent, Values: m.Reports[0].Values}
		for _, line := range c.lines {
			rep.Values.Monitored = append(rep.Values.Monitored, model.Limit{Branch: line, LowMW: -1, HighMW: 1})
			rep.Values.BaseMW = append(rep.Values.BaseMW, 0)
		}
		if err := rep.Fits(roster, m.Equivalents[0]); (err == nil) != c.fits {
			t.Errorf("watching lines %v: %v", c.lines, err)
		}
	}
}

// A zero takes one byte in a frame and eight in memory. Each report has few enough to be
// decoded by itself, but the two together have too many.
func TestAProofIsValidOnlyIfItsReceiverCanDecodeIt(t *testing.T) {
	p := pooltest.New(4, 2000)
	proof, factors := p.DoubleReport(), make([]float64, 2000)
	for offers := 250; offers <= 8000; offers += offers / 2 {
		for _, rep := range proof.Reports {
			rep.Values.Bids = &model.Bids{Offers: slices.Repeat([]model.Bid{{ShiftFactors: factors}}, offers/2), Aggregates: slices.Repeat([]model.Bid{{ShiftFactors: factors}}, offers/2)}
			rep.Sign(p.Secret(proof.Accused()))
		}
		proof = signed.ProveDoubleReport(proof.Reports[0], proof.Reports[1])
		if wire.Decode(wire.Encode(proof), new(signed.Proof)) == nil {
			continue
		}
		if err := proof.Verify(p.Pool); err == nil || !strings.Contains(err.Error(), "could read") {
			t.Errorf("with %d bids: %v", offers, err)
		}
		return
	}
	t.Error("every proof could be decoded, so this shows nothing")
}

// A link allows a proof less memory than the decoder does.
func TestAProofIsValidOnlyIfALinkWouldTakeIt(t *testing.T) {
	const buses = 2000
	p := pooltest.New(4, buses)
	limit := limits.ProofLimit(p.Pool.Current())
	filling := limit.Memory / (4 * 8 * buses) // so many bids, in two lists of two reports, take all of it
	for bids, fits := range map[int]bool{filling / 2: true, filling + 1: false} {
		proof, list := p.DoubleReport(), slices.Repeat([]model.Bid{{ShiftFactors: make([]float64, buses)}}, bids)
		for _, rep := range proof.Reports {
			rep.Values.Bids = &model.Bids{Offers: list, Aggregates: list}
			rep.Sign(p.Secret(proof.Accused()))
		}
		proof = signed.ProveDoubleReport(proof.Reports[0], proof.Reports[1])
		if cost := wire.Measure(proof); cost.Within(limit) != fits {
			t.Fatalf("%d bids cost %+v against a limit of %+v, so this shows nothing", bids, cost, limit)
		}
		if err := proof.Verify(p.Pool); (err == nil) != fits || err != nil && !strings.Contains(err.Error(), "could read") {
			t.Errorf("with %d bids: %v", bids, err)
		}
	}
}

// A stand-in outlives its author, and agents must fetch it whole to audit the region while it is absent.
func TestAStandInIsNoLargerThanAuditorsAllowFor(t *testing.T) {
	p := pooltest.New(4, 500)
	s := &p.Close().Answers.Reports[0].Result.StandIn.Frozen
	if allowed := dispatch.AuditReplyBytes(p.Pool.Current(), 1); message.Size(s) > allowed {
		t.Errorf("it has %d bytes, and auditors allow for %d", message.Size(s), allowed)
	}
	s.Wiring = &model.Wiring{Lines: append(s.Wiring.Lines, s.Wiring.Lines...)}
	if bounds.Check(p.Pool, s) == nil {
		t.Error("it may have more lines than its territory")
	}
}
