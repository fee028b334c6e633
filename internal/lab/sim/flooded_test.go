package sim

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

const floodedLines = 40

// Region 2 has made its line a row of 40, on a ring that resonates once region 1 has lost line 1. No price could be published
// for those pairs. Region 1 is absent from the second interval.
func floodedRow() Scenario {
	const lines, factor = floodedLines, 400_000
	s := onPlainRing(2, func(_ uint64, c *plainRing) {
		c.Branches[6].ReactancePU = -0.7 * (1 - 1./factor)
		c.addBranch(1, 2, 1000)
		c.Branches[1].InService = false
		from := 3
		for range lines - 1 {
			c.addBus(0, 0, 0)
			c.addBranch(from, len(c.Buses), 1000*lines).EmergencyMW = 1000
			from = len(c.Buses)
		}
		c.addBranch(from, 4, 1000*lines)
		for i := range c.Gens {
			c.Gens[i].MaxMW = 0
		}
		c.Gens[0].MaxMW = 1000
		c.Branches[4].ShiftDeg = 30
	}, Fault{At: Moment{Interval: 2}, Whom: Agents(0), What: gone})
	s.Settings.Market.Contingencies, s.Flooded = grid.Contingencies{Branches: []int{1}}, 2
	return s
}

func TestAMagnifiedOutageThatCannotBePricedHasNobodyLeftOut(t *testing.T) {
	t.Parallel()
	r := play(t, floodedRow(), onlyAbsent(1), onlyAbsent(2, 0))
	for interval := range uint64(2) {
		if n := r.Intervals[1+interval].Outcome.Parts[0].Listing.Count; n != (contingency.Count{Singular: 1}) {
			t.Errorf("interval %d counts %+v", 1+interval, n)
		}
		if listed := len(r.Intervals[1+interval].Outcome.Parts[1].Listing.Sums); listed != floodedLines-1 {
			t.Errorf("interval %d lists %d of the row's lines", 1+interval, listed)
		}
	}
}

func TestAFloodIsListedBesideALink(t *testing.T) {
	t.Parallel()
	s := floodedRow()
	plain := s.Data
	s.Data = func(interval uint64) []*grid.Region {
		regions := plain(interval)
		links := []grid.Link{grid.CaseLink{ID: 1, From: 1, To: 20, InService: true, MaxMW: 5, Loss1: 0.02}.Between(1, 2)}
		regions[0].Links, regions[1].Links = links, slices.Clone(links)
		return regions
	}
	r := play(t, s, onlyAbsent(1), onlyAbsent(2, 0))
	if part := r.Intervals[2].Outcome.Parts[1]; len(part.Listing.Sums) != floodedLines-1 || !part.Listing.HVDC[0].InService {
		t.Errorf("it lists %+v", part.Listing)
	}
}

// A region repeats its slice's list in what it signs, so a false list must not make that a proof against it.
func TestALeaderThatMisstatesAFloodHasNoAgentNamedOrLeftOut(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(*model.Slice){
		"lists nothing":       func(s *model.Slice) { s.Breaches = nil },
		"floods every region": func(s *model.Slice) { s.Flooded = true },
		"lists another's branch, after no contingency": func(s *model.Slice) {
			s.Flooded, s.Breaches = true, []contingency.Breach{{Line: 4, Outage: 99, OverMW: 1}}
		},
	} {
		s := floodedRow()
		s.Intervals, s.Faults = 1, []Fault{{At: Moment{Interval: 1}, Whom: Leader, What: misnaming(name, func(u *model.Update) {
			for i := range u.Slices {
				if u.Slices[i].Schedule != nil {
					lie(&u.Slices[i])
				}
			}
		})}}
		if play(t, s, onlyAbsent(1)).Counts["deposed"] == 0 {
			t.Errorf("a leader that %s keeps its turn", name)
		}
	}
}
