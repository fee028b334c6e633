package protocol_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/pooltest"
	"tieline.dev/tieline/internal/protocol"
)

// Proofs go into the ledger, and a record that did not fit would stop the pool.
func TestLiarCannotMakeItsProofTooLargeToKeep(t *testing.T) {
	p := pooltest.New(4, 3)
	for floats, valid := range map[int]bool{3: true, 100: false, protocol.MaxProofBytes / 8: false} {
		proof := p.Miscomputation()
		proof.Round.Update.Slices[0].Prices = make([]float64, floats)
		proof.Round.Sign(p.Secret(pool.Replica(1)))
		if err := proof.Verify(p.Pool); (err == nil) != valid {
			t.Errorf("with a slice of %d prices: %v", floats, err)
		}
	}
}

// Each watched line adds a row and a column to what replicas keep and solve.
func TestReportCannotOutgrowItsTerritory(t *testing.T) {
	p := pooltest.New(4, 3)
	m, roster := p.Miscomputation().Materials, p.Pool.Current()
	own, foreign := roster.Agents[0].Territory.Lines, roster.Agents[1].Territory.Lines
	for _, c := range []struct {
		lines []int
		fits  bool
	}{{own, true}, {foreign[:1], false}, {slices.Repeat(own, 2), false}} {
		rep := protocol.Report{Region: m.Reports[0].Region, Equivalent: m.Reports[0].Equivalent, Values: m.Reports[0].Values}
		for _, line := range c.lines {
			rep.Values.Watched = append(rep.Values.Watched, admm.Limit{Branch: line, LowMW: -1, HighMW: 1})
			rep.Values.BaseMW = append(rep.Values.BaseMW, 0)
		}
		if err := rep.Fits(roster, m.Equivalents[0]); (err == nil) != c.fits {
			t.Errorf("watching lines %v: %v", c.lines, err)
		}
	}
}
