package region

import (
	"cmp"
	"slices"
	"sort"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// fit returns the report that build makes of a state. While that is too much to send, it puts off
// half of the offers and lines that are new since an earlier state, the least needed first. Offers that are bid only to save a round go before all else.
// Whatever it puts off is still wanted after the next round, so the region cannot converge without it.
func (r *Region) fit(s, earlier *state, prices []float64, build func() *model.Report) *model.Report {
	noted := func() *model.Report {
		report := build()
		report.Note = s.note
		return report
	}
	if len(s.monitored) > model.MaxMonitored && (s.book == nil || !r.Network.Travels(r.method.AnswerBytes)) {
		s.monitorOnly(max(model.MaxMonitored, len(r.pinned)))
	}
	report := noted()
	if !r.oversized(report, earlier) {
		return report
	}
	offers, lines := 0, min(len(earlier.monitored), len(s.monitored))
	if earlier.book != nil {
		offers = len(earlier.book.offered)
	}
	var newOffers []int
	needed := 0
	if s.book != nil {
		distance := func(i int) float64 {
			if r.Bidders[i].Coupling != nil { // a plant's units stay together
				return 0
			}
			return distanceOf(new(r.Units[i].Bid(s.book.fromMW[i])), prices[r.Units[i].BusIndex])
		}
		s.book = new(*s.book)
		s.book.offered = slices.Clone(s.book.offered)
		newOffers = s.book.offered[offers:]
		slices.SortStableFunc(newOffers, func(i, j int) int { return cmp.Compare(distance(i), distance(j)) })
		needed = sort.Search(len(newOffers), func(k int) bool { return distance(newOffers[k]) > 0 })
	}
	for moreOffers, moreLines := len(newOffers), len(s.monitored)-lines; moreOffers+moreLines > 0; {
		if moreOffers > needed {
			moreOffers = needed
		} else {
			moreOffers, moreLines = moreOffers/2, moreLines/2
		}
		s.monitorOnly(lines + moreLines)
		if s.book != nil {
			s.book.offered = s.book.offered[:offers+moreOffers]
		}
		report = noted()
		if !r.oversized(report, earlier) {
			break
		}
	}
	return report
}

// oversized reports whether a report is too much to send after that of an earlier state.
func (r *Region) oversized(report *model.Report, earlier *state) bool {
	most := r.method.AnswerBytes
	if tooMany := report.Bids.TooMany(); tooMany || most == 0 {
		return tooMany
	}
	whole := wire.Measure(report)
	switch {
	case !whole.Within(wire.Cost{Bytes: model.WholeAnswers * most, Memory: cmp.Or(r.method.ReportMemory, whole.Memory)}):
		return true
	case whole.Bytes <= most || earlier.report == nil:
		return whole.Bytes > most
	}
	return wire.Measure(report.Abridged(earlier.report, earlier.round)).Bytes > most
}
