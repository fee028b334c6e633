package bounds

import (
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
)

// An honest leader must list them all. If its update were then over the bound, one stand-in would stop the pool.
func TestARoundHasRoomForAllThePairsOfAnAbsentRegion(t *testing.T) {
	const lines = 2 * contingency.PairsPerLine
	s := model.StandIn{Screened: new(model.Screened)}
	for line, sc := 1, s.Screened; line <= lines; line++ {
		terms := []model.Term{{Bus: 0, MWPerRad: 1}}
		s.LineLimits = append(s.LineLimits, model.Limit{Branch: line, Terms: terms})
		sc.Sheet, sc.RatesMW, sc.Kept = append(sc.Sheet, model.Line{Branch: line, Terms: terms}), append(sc.RatesMW, 1), append(sc.Kept, line)
		for k := range contingency.PairsPerLine {
			sc.Pairs = append(sc.Pairs, contingency.OwnPair{Name: contingency.Name{Line: line, Outage: 1 + (line+k)%lines}, RateMW: 1})
		}
	}
	const clearedAndFound = 2 * contingency.PairsPerLine * lines
	if own := len(s.View(true).Pairs); own+clearedAndFound > PairsPerBranch*lines {
		t.Errorf("%d lines bring %d pairs of their own, and a round has room for %d", lines, own, PairsPerBranch*lines-clearedAndFound)
	}
}
