package plausible

import (
	"fmt"
	"math"
	"slices"
)

// A jump is allowed for each interval since the operator last spoke, so that a feed which was down catches up.
// A mistyped figure that is sent in every interval would then get in at last. So the store remembers each figure that it
// has turned away, and time does nothing for that one, or for any like it.

// A figure is one whose jumps are bounded: that of one entry of a list or, with an ID of 0, a sum over the list.
type figure struct {
	List string `json:"list"`
	ID   int    `json:"id"`
	name string
}

// A Refusal is a jump that was turned away.
type Refusal struct {
	figure
	Interval int     `json:"interval"` // the first for which it was
	Jumps    float64 `json:"jumps"`    // how many were allowed then
	FromMW   float64 `json:"from_mw"`
	ToMW     float64 `json:"to_mw"` // the nearest
}

// A JumpError has all the jumps of one kind that were too far, under their keys, and describes the first.
type JumpError struct {
	error
	Refusals map[string]Refusal
}

// A jump is what an interval does to a figure.
type jump struct {
	figure
	fromMW, toMW float64
}

func (j jump) String() string {
	if j.ID == 0 {
		return j.name
	}
	return fmt.Sprint(j.name, " ", j.ID)
}

func (j jump) key() string {
	if j.toMW > j.fromMW {
		return j.String() + " up"
	}
	return j.String() + " down"
}

// checkJumps holds some jumps to the bound that a setting gives for each interval.
func (s *Step) checkJumps(jumps []jump, setting string, boundMW float64) error {
	jumps = slices.DeleteFunc(jumps, func(j jump) bool { return !exceeds(j.toMW-j.fromMW, boundMW) })
	if len(jumps) == 0 || s.Spoken == 0 {
		return nil
	}
	earlier, failed := s.Held.Refusals(), JumpError{Refusals: map[string]Refusal{}}
	for _, j := range jumps {
		dated := max(s.Dated, s.Held.LastInputFor(j.List, j.ID, s.Dated+1, s.Spoken))
		r := Refusal{figure{List: j.List, ID: j.ID}, s.Interval, float64(s.Interval - dated), j.fromMW, j.toMW}
		since := fmt.Sprint("interval ", dated)
		if old, refused := earlier[j.key()]; refused && s.repeats(j, old) {
			r.Interval, r.Jumps = old.Interval, min(old.Jumps, r.Jumps)
			since = fmt.Sprintf("such a figure was turned away for interval %d; if it is true, reach it in smaller "+
				"steps, or raise the bound", old.Interval)
			if math.Abs(old.ToMW-j.fromMW) < math.Abs(j.toMW-j.fromMW) {
				r.ToMW = old.ToMW
			}
		}
		if !exceeds((j.toMW-j.fromMW)/r.Jumps, boundMW) {
			continue
		}
		failed.Refusals[j.key()] = r
		if failed.error == nil {
			failed.error = fmt.Errorf("%v goes from %.10g to %.10g MW, but %s allows %.10g since %s",
				j, j.fromMW, j.toMW, setting, boundMW*r.Jumps, since)
		}
	}
	if failed.error == nil {
		return nil
	}
	return failed
}

// repeats reports whether a jump ends nearer to one that was turned away than to where both began,
// with no good figure in between. One that a mended feed sends is nearer to the last good one, as a rule.
func (s *Step) repeats(j jump, old Refusal) bool {
	alike := j.fromMW == old.FromMW && math.Abs(j.toMW-old.ToMW) < math.Abs(j.toMW-j.fromMW)
	return alike && s.Interval >= old.Interval && s.Held.LastInputFor(j.List, j.ID, old.Interval, s.Interval-1) == 0
}
