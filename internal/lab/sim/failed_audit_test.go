package sim

import (
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// restating has an agent change what each of its results says of pairs, alike in its note and its stand-in.
func restating(change func(sc *model.Screened, round uint64)) Harm {
	return misreporting("restates its pairs", func(_ *impostor, rep *signed.Report, _ *signed.Equivalent) {
		if rep.Result == nil {
			return
		}
		sc := rep.Result.StandIn.Screened
		change(sc, rep.Round)
		s := &rep.Result.StandIn
		for i, line := range sc.Sheet { // the ratings travel by line of the wiring
			at := slices.IndexFunc(s.Wiring.Lines, func(l grid.Branch) bool { return l.ID == line.Branch })
			s.LineRatings[at].EmergencyMW = sc.RatesMW[i]
		}
		if note := rep.Values.Note; note != nil {
			note.RatesMW, note.Pairs = sc.RatesMW, sc.Pairs
		}
	})
}

// The replicas run each region's audit before they issue a dispatch. A region's own figures can fail its own audit.
func TestARegionThatFailsItsOwnAuditCannotStopThePool(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, change := range map[string]func(*model.Screened, uint64){
		"drops its priced pairs": func(sc *model.Screened, _ uint64) { sc.Pairs = nil },
		"misstates a factor": func(sc *model.Screened, round uint64) {
			for i := range sc.Pairs {
				sc.Pairs[i].Coupling += 0.01 * float64(round)
			}
		},
		"adds a broken pair": func(sc *model.Screened, round uint64) {
			sc.Pairs = slices.Insert(sc.Pairs, 0, contingency.OwnPair{Name: contingency.Name{Line: 2, Outage: 9, Reverse: true}, RateMW: 1, Coupling: -100})
		},
		"raises its ratings": func(sc *model.Screened, round uint64) {
			for i := range sc.RatesMW {
				sc.RatesMW[i] *= 1 + 0.01*float64(round)
			}
		},
		"lowers its ratings": func(sc *model.Screened, round uint64) {
			for i := range sc.RatesMW {
				sc.RatesMW[i] /= 1 + 0.01*float64(round)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := onPlainRing(2, func(_ uint64, c *plainRing) {
				c.Branches[1].EmergencyMW = 20
				c.addBranch(3, 4, 1000).EmergencyMW = 20
			}, from2(1, restating(change)))
			play(t, s, savedWithAllButRegion2)
		})
	}
}

// A leader's header and one lying witness are a majority, so the header must wait for the leader's audit.
func TestNoHonestLeaderSignsADispatchThatFailsItsAudit(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := onPlainRing(2, func(_ uint64, c *plainRing) {
		c.Branches[1].EmergencyMW = 20
		c.addBranch(3, 4, 1000).EmergencyMW = 20
	}, from2(1, restating(func(sc *model.Screened, _ uint64) { sc.Pairs = nil })))
	failed, signedFor := 0, map[pool.Hash]bool{}
	s.Events = func(_ pool.Party, e machine.Event) {
		if e.Kind == machine.Trouble && strings.Contains(e.Detail, "has a price, but is not real") {
			failed++
		}
	}
	s.Tap = func(_, _ pool.Party, frame []byte) {
		if h, ok := message.PeekHeader(frame); ok && h.Final && h.Interval == 2 {
			signedFor[h.Update] = true
		}
	}
	r := play(t, s, savedWithAllButRegion2)
	if failed == 0 && !*plainFlag {
		t.Error("no dispatch failed its audit")
	}
	if len(signedFor) != 1 || r.Intervals[2].Turns > 0 {
		t.Errorf("%d dispatches were signed, and the leader changed %d times", len(signedFor), r.Intervals[2].Turns)
	}
}
