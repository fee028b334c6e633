package coordinator

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
)

// A witness that refuses a round for its pairs tries to prove that the leader lied: see contingency.Evidence.

// maxSuspects bounds the pairs that it tries that with.
const maxSuspects = 8

// Suspicions returns the evidence on the pairs for which the last Check or CheckSecure failed.
func (s *Solver) Suspicions() (list []*contingency.Evidence) {
	slices.SortStableFunc(s.suspects, func(a, b suspect) int { return cmp.Compare(b.off, a.off) })
	for _, x := range s.suspects[:min(len(s.suspects), maxSuspects)] {
		e := s.Evidence(x.Name)
		if x.regions != [2]int{} {
			e.Regions = x.regions
		}
		list = append(list, e)
	}
	s.suspects = nil
	return list
}

// Evidence prepares that of any pair, on the network of the last solve or check.
func (s *Solver) Evidence(n contingency.Name) *contingency.Evidence { return s.screener.Evidence(n) }
