package schedule

import (
	"cmp"
	"fmt"
	"math"

	"tieline.dev/tieline/internal/power/grid"
)

// linkSettings are the rows of links.csv, in which each field may be left as it is.
type linkSettings struct{ timeline[grid.LinkSetting] }

// add joins a setting to any that the link has for the same interval.
func (t *linkSettings) add(interval int, s grid.LinkSetting) {
	if c := t.newest(s.Link, interval); c.interval == interval {
		s = over(s, c.value)
	}
	t.timeline.add(s.Link, interval, s)
}

// over fills in what a setting leaves as it is from an earlier one.
func over(s, earlier grid.LinkSetting) grid.LinkSetting {
	return grid.LinkSetting{Link: s.Link, InService: cmp.Or(s.InService, earlier.InService),
		MinMW: cmp.Or(s.MinMW, earlier.MinMW), MaxMW: cmp.Or(s.MaxMW, earlier.MaxMW), Ramp: cmp.Or(s.Ramp, earlier.Ramp)}
}

// inForce joins a link's settings up to an interval. It is empty if there are none.
func (t linkSettings) inForce(link, interval int) []grid.LinkSetting {
	joined := grid.LinkSetting{Link: link}
	for _, c := range t.timeline[link][:through(t.timeline[link], interval)] {
		joined = over(c.value, joined)
	}
	if joined == (grid.LinkSetting{Link: link}) {
		return nil
	}
	return []grid.LinkSetting{joined}
}

func linkRow(_ int, s grid.LinkSetting) [][]float64 {
	row := []float64{math.NaN()}
	if s.InService != nil {
		row[0] = status(*s.InService)
	}
	for _, value := range []*float64{s.MinMW, s.MaxMW, s.Ramp} {
		row = append(row, *cmp.Or(value, new(math.NaN())))
	}
	return [][]float64{row}
}

func (r *reader) addLinkSetting(row []float64) error {
	s := grid.LinkSetting{Link: int(row[1]), MinMW: stated[float64](row[3]), MaxMW: stated[float64](row[4]), Ramp: stated[float64](row[5])}
	filed, known := r.equipment.links[s.Link]
	if !known {
		return fmt.Errorf("%s has no link %d", r.owner, s.Link)
	}
	if r.held[s.Link] && s.Ramp != nil && *s.Ramp != 0 {
		return grid.About("link", s.Link, grid.ErrOutsideRamp)
	}
	switch status := row[2]; {
	case status == 0, status == 1:
		s.InService = new(status == 1)
	case !math.IsNaN(status):
		return fmt.Errorf("status is %g, but must be 0 (out), 1 (in) or empty", status)
	}
	r.Add(int(row[0]), grid.Inputs{Links: []grid.LinkSetting{s}})
	return cmp.Or(s.Validate(), filed.CheckWay(s))
}

// checkLink checks the limits that are in force from a row's interval on.
func (r *reader) checkLink(row []float64) error {
	l := r.equipment.links[int(row[1])]
	for _, s := range r.Schedule.links.inForce(l.ID, int(row[0])) {
		l = l.With(s)
	}
	return l.Validate()
}
