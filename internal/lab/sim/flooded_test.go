package sim

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

// The shift drives over 10¹¹ MW round a ring that resonates.
const floodedLines, floodingDeg = 40, 1.2e5

// Region 2 has made its line a row of 40, on a ring that resonates once region 1 has lost line 1. Such overloads are too
// large to price. The ring is tuned only from the last interval, and region 1 is absent from the second.
func floodedRow(last uint64) Scenario {
	const lines, factor = floodedLines, 400_000
	s := onPlainRing(last, func(interval uint64, c *plainRing) {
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
		c.Branches[2].ShiftDeg, c.Branches[3].ReactancePU = 1, -0.1
		if interval >= last {
			c.Branches[2].ShiftDeg, c.Branches[3].ReactancePU = floodingDeg, -0.7*(1-1./factor)
		}
	})
	if last > 1 {
		s.Faults = []Fault{{At: Moment{Interval: 2}, Whom: Agents(0), What: gone}}
	}
	s.Format = 3
	s.Settings.Market.Contingencies, s.Flooded = grid.Contingencies{Branches: []int{1}}, 2
	return s
}

func TestAMagnifiedOutageThatCannotBePricedHasNobodyLeftOut(t *testing.T) {
	t.Parallel()
	present, absent := play(t, floodedRow(1), onlyAbsent(1)), play(t, floodedRow(2), onlyAbsent(1), onlyAbsent(2, 0))
	for interval, parts := range [][]dispatch.Part{present.Intervals[1].Outcome.Parts, absent.Intervals[2].Outcome.Parts} {
		if n := parts[0].Listing.Count; n != (contingency.Count{Singular: 1}) {
			t.Errorf("interval %d counts %+v", 1+interval, n)
		}
		if listed := len(parts[1].Listing.Sums); listed != floodedLines-1 {
			t.Errorf("interval %d lists %d of the row's lines", 1+interval, listed)
		}
	}
}

func TestAFloodIsListedBesideALink(t *testing.T) {
	t.Parallel()
	s := floodedRow(2)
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
		s := floodedRow(1)
		s.Faults = []Fault{{At: Moment{Interval: 1}, Whom: Leader, What: misnaming(name, func(u *model.Update) {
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
