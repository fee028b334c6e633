package pool

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// People give an interval by its number, or by a time in RFC 3339 with an offset. These functions read either, and
// differ only in what a time means. A number comes back as it is, even 0.

// IntervalFrom reads the first interval of something, such as an input, an amendment or a range. A time must be an
// opening: nobody can tell whether 14:02 means the interval that is running then, or the next.
func (s Settings) IntervalFrom(text string) (uint64, error) {
	return s.readInterval(text, s.openingAt)
}

// IntervalUntil reads the last interval of a range. A time must be an opening, and the range ends just before it.
func (s Settings) IntervalUntil(text string) (uint64, error) {
	return s.readInterval(text, func(t time.Time) (uint64, error) {
		next, err := s.openingAt(t)
		if next == 1 {
			return 0, errors.New("is when the pool began, so no interval ends then")
		}
		return next - 1, err
	})
}

// IntervalDuring reads the interval that a query asks about. A time means the one that was running then.
func (s Settings) IntervalDuring(text string) (uint64, error) {
	return s.readInterval(text, func(t time.Time) (uint64, error) { return s.IntervalAt(t), nil })
}

func (s Settings) openingAt(t time.Time) (uint64, error) {
	n := s.IntervalAt(t)
	if !s.Opening(n).Equal(t) {
		return 0, fmt.Errorf("is not when an interval opens: give %s or %s", s.openingBeside(n, t), s.openingBeside(n+1, t))
	}
	return n, nil
}

// openingBeside writes an opening with the offset that the user gave.
func (s Settings) openingBeside(interval uint64, given time.Time) string {
	_, offset := given.Zone()
	return s.Opening(interval).In(time.FixedZone("", offset)).Format(time.RFC3339Nano)
}

func (s Settings) readInterval(text string, intervalOf func(time.Time) (uint64, error)) (uint64, error) {
	if n, err := strconv.ParseUint(text, 10, 64); err == nil {
		return n, nil
	}
	var n uint64
	t, err := parseTime(text)
	switch {
	case err != nil:
	case s.OnDemand():
		err = errors.New("is a time, but these intervals have no timetable: give a number")
	case s.IntervalAt(t) == 0:
		err = fmt.Errorf("is before the pool began, at %s", s.openingBeside(1, t))
	default:
		n, err = intervalOf(t)
	}
	if err != nil {
		return 0, fmt.Errorf("%.40q %w", text, err)
	}
	return n, nil
}

// parseTime also takes the small letters, and the space after the date, that RFC 3339 allows.
func parseTime(text string) (time.Time, error) {
	text = strings.ToUpper(text)
	if date := len(time.DateOnly); len(text) > date && text[date] == ' ' {
		text = text[:date] + "T" + text[date+1:]
	}
	t, err := time.Parse(time.RFC3339, text)
	if err == nil {
		return t, nil
	}
	if _, err := time.Parse(time.RFC3339, text+"Z"); err == nil {
		return t, errors.New("has no offset from UTC, so it could be any of several times: end it with Z, or one such as -05:00")
	}
	if _, err := time.Parse(time.RFC3339, strings.Replace(text, " ", "+", 1)); err == nil {
		return t, errors.New("has a space in place of its offset's sign: in a URL's query, write + as %2B")
	}
	return t, errors.New("is neither an interval's number nor a time such as 2027-03-01T14:05:00-05:00")
}
