package grid

import "fmt"

// A Size counts what decides how long a pool's intervals take.
type Size struct {
	Regions, Buses, Lines int
	TieEnds               int // two for each tie
	LargestBuses          int // of any one region
	MostTies              int // of any one region that has over hugeBuses
	Secure                bool
}

// hugeBuses is the size beyond which a region with a long border is too dense for a central solve.
const hugeBuses = 20_000

// Supported is the largest pool. The last three counts bind only with contingencies. It is a little beyond
// the largest that were timed: see docs/performance.md. It is no rule of the protocol, so a larger ledger can still be read.
var Supported = Size{Regions: 5_000, Buses: 200_000, Lines: 400_000, TieEnds: 2 * 30_000, LargestBuses: 40_000, MostTies: 750}

// With returns the size with one more region.
func (s Size) With(buses, lines, ties int) Size {
	if buses > hugeBuses {
		s.MostTies = max(s.MostTies, ties)
	}
	return Size{s.Regions + 1, s.Buses + buses, s.Lines + lines, s.TieEnds + ties, max(s.LargestBuses, buses), s.MostTies, s.Secure}
}

// SizeOf is that of some regions in a market.
func SizeOf(regions []*Region, m Market) Size {
	s := Size{Secure: m.Contingencies.On()}
	for _, r := range regions {
		s = s.With(len(r.Buses), len(r.Lines), len(r.Ties))
	}
	return s
}

// Check fails if a count is beyond what is supported, and beyond what the pool had before. A new pool had the zero Size.
func (s Size) Check(before Size) error {
	type count struct {
		has, had, most int
		what, cure     string
	}
	const smaller = "put part of the grid outside the pool"
	counts := []count{
		{s.Buses, before.Buses, Supported.Buses, "buses", smaller},
		{s.Lines, before.Lines, Supported.Lines, "lines inside regions", smaller},
		{s.Regions, before.Regions, Supported.Regions, "regions", "merge some regions"},
	}
	if !before.Secure {
		before = Size{}
	}
	if s.Secure {
		counts = append(counts,
			count{s.TieEnds / 2, before.TieEnds / 2, Supported.TieEnds / 2, "ties under N-1", "merge some regions"},
			count{s.LargestBuses, before.LargestBuses, Supported.LargestBuses, "buses in one region under N-1", "split that region"},
			count{s.MostTies, before.MostTies, Supported.MostTies, "ties at one huge region under N-1", "split that region"})
	}
	for _, c := range counts {
		if c.has > max(c.most, c.had) {
			return fmt.Errorf("the pool would have %d %s, and Tieline supports %d: %s", c.has, c.what, c.most, c.cure)
		}
	}
	return nil
}
