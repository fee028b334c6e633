package grid

import (
	"fmt"
	"slices"
)

// A cable is a link that has a Loss1 and may run backwards. Whichever end sends, that share is lost on the way.
// If it could run both ways at once it would burn power at a negative price, so each interval opens just one way for it.
// That is the way in which it is running. One that is at rest is offered each way in turn.

// mostCableLoss bounds a cable's Loss1, so that a MW which arrives never takes over two.
const mostCableLoss = 0.5

// IsCable reports whether the link has a Loss1, and limits that let it run backwards.
func (l *Link) IsCable() bool { return l.Loss1 > 0 && l.MinMW < 0 }

// CheckWay refuses a setting that would run a lossy link backwards, unless l, as its file has it, is a cable.
func (l *Link) CheckWay(s LinkSetting) error {
	if next := l.With(s); next.IsCable() && !l.IsCable() {
		return About("link", l.ID, fmt.Errorf("min_mw is %g, but it has a LOSS1 and runs one way: "+
			"to make it a cable, give it a negative lower limit in its case", next.MinMW))
	}
	return nil
}

// deliveredPerMW is what the To bus gets for each MW that the From bus gives, where both are negative if it runs backwards.
func deliveredPerMW(loss1, mw float64) float64 {
	if mw < 0 {
		return 1 / (1 - loss1)
	}
	return 1 - loss1
}

// DeliveredPerMW is the slope of what the To bus gets, while the link carries mw.
func (l *LinkOutline) DeliveredPerMW(mw float64) float64 { return deliveredPerMW(l.Loss1, mw) }

// steer narrows a cable's Reach to the way that is open in its Interval. Its limits still win over that.
func (l *Link) steer() {
	if !l.IsCable() || l.MaxMW <= 0 {
		return
	}
	backward := l.InForceMW < 0
	if l.InForceMW == 0 {
		// The ends' files may differ on StartsBackward. If it set their turns for good, each would always close the other's way.
		backward = l.Interval%2 == 0 || l.Interval == 1 && l.StartsBackward
	}
	if !l.Reach.Bounded {
		l.Reach = Reach{true, -MaxMW, MaxMW}
	}
	if backward {
		l.Reach.HighMW = min(l.Reach.HighMW, 0)
	} else {
		l.Reach.LowMW = max(l.Reach.LowMW, 0)
	}
}

// WarnOfOpposedLinks describes each pair of lossy links that can send power there and back between two buses.
func WarnOfOpposedLinks(links []LinkOutline) (warnings []string) {
	for i, l := range links {
		opposes := func(m LinkOutline) bool { return m.From == l.To && m.To == l.From && l.Loss1+m.Loss1 > 0 }
		if j := slices.IndexFunc(links[:i], opposes); j >= 0 {
			warnings = append(warnings, fmt.Sprintf("links %d and %d are opposed, so at a negative price they run both ways at once, "+
				"to burn power. If they are one cable, enter it as one link with a negative lower limit", links[j].ID, l.ID))
		}
	}
	return warnings
}
