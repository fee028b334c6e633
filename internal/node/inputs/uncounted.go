package inputs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
)

// An input that does not count was confirmed all the same, so it is never passed over in silence.

// noticeIntervals is for how long such an input is named, unless it is given again. That is a week of five minutes.
// A past request cannot be taken back, so the warning about one that rightly does not count must end by itself.
const noticeIntervals = 2016

func loadAt(bus int) schedule.Figure {
	return schedule.Figure{Name: "load", Noun: "bus", IDs: [2]int{bus}}
}

func subjectOf(f schedule.Figure) lists.Subject { return lists.Subject{Noun: f.Noun, ID: f.IDs[0]} }

func sortedFigures(newest map[schedule.Figure]int) []schedule.Figure {
	return slices.SortedFunc(maps.Keys(newest), func(a, b schedule.Figure) int {
		return cmp.Or(cmp.Compare(a.Noun, b.Noun), slices.Compare(a.IDs[:], b.IDs[:]), cmp.Compare(a.Name, b.Name))
	})
}

// uncounted describes the inputs that would hold in a period, but for its file.
// Those for equipment that has left are named only while they are planned, or are still being sent.
func (s *Store) uncounted(held *schedule.Schedule, p period) (all []string) {
	r, sentFrom := p.region, p.first
	if uint64(p.first) == s.past()+1 && r == s.base {
		sentFrom = int(max(s.past(), 1))
	}
	planned := held.Newest(p.last)
	for _, f := range sortedFigures(planned) {
		if of, n := subjectOf(f), planned[f]; !of.IsIn(r) && n >= sentFrom {
			all = append(all, fmt.Sprintf("the %s of interval %d for %s does not count, since the region does not "+
				"have that then", f.Name, n, of.LabelIn(r)))
		}
	}
	dated := s.dated(r)
	for _, newest := range []map[schedule.Figure]int{held.Newest(p.first), planned} {
		for _, f := range sortedFigures(newest) {
			of, n := subjectOf(f), uint64(newest[f])
			from := of.EntryIn(dated).InputsFrom
			if !of.IsIn(r) || n >= from || s.past() >= from+noticeIntervals {
				continue
			}
			if f.Name != "telemetry" && f.Name != "reading" || n >= uint64(p.first) {
				all = append(all, fmt.Sprintf("the %s of interval %d for %s is from before a change of owner or meaning, "+
					"and does not count; give it again for interval %d or later if it still holds",
					f.Name, n, of.LabelIn(r), max(from, uint64(p.first))))
			}
		}
	}
	return all
}

// unfed describes the new buses that have no load as a period begins.
func unfed(held *schedule.Schedule, p period) (all []string) {
	for _, b := range held.Unfed(p.region, p.first) {
		all = append(all, fmt.Sprintf("%s is new, and has no load until it is given one: the figure in the region's "+
			"file is not bid, since the feed may still count that at another bus", p.region.Label(grid.BusKind, b)))
	}
	return all
}

// Uncounted describes each entry of a request for an interval that is about retired equipment.
// The rest of such a request counts.
func (s *Store) Uncounted(interval uint64, changes grid.Inputs) (all []string) {
	r := s.Outlook().At(interval).Region
	for _, e := range lists.EntriesOf(interval, onlyRetired(r, changes)) {
		all = append(all, fmt.Sprintf("in interval %d the region no longer has %v, so its entry in %s does not count",
			interval, e.Subject(), lists.All[e.List].Name))
	}
	return all
}

func onlyRetired(r *grid.Region, changes grid.Inputs) grid.Inputs {
	return lists.Sift(changes, func(t lists.Topic) bool { return t.Subject().IsRetiredIn(r) })
}

func withoutRetired(r *grid.Region, changes grid.Inputs) grid.Inputs {
	return lists.Sift(changes, func(t lists.Topic) bool { return !t.Subject().IsRetiredIn(r) })
}

// checkRetired checks the figures that a request gives for retired equipment, since an undoing would bid them.
func checkRetired(r *grid.Region, changes grid.Inputs) error {
	retired := onlyRetired(r, changes)
	return cmp.Or(
		validateEach(retired.Loads), validateEach(retired.Offers), validateEach(retired.Curves),
		validateEach(retired.Ramps), validateEach(retired.Telemetry), validateEach(retired.Ratings),
		validateEach(retired.Links), validateEach(retired.Reserves), validateEach(retired.Flows),
		validateEach(retired.Stores), validateEach(retired.Energy), validateEach(retired.Worth))
}

func validateEach[T interface{ Validate() error }](entries []T) (err error) {
	for _, e := range entries {
		err = cmp.Or(err, e.Validate())
	}
	return err
}
