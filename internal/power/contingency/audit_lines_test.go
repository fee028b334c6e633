package contingency_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
)

// In a ring, the loss of any branch sends all its flow the other way round. Each rating here is passed by just one
// outage, which is either the region's own tie or another region's line, and a bound that rules that out hides it.
func TestALineIsHeldToItsRatingAfterTheLossOfAnOwnTieOrALineElsewhere(t *testing.T) {
	fresh, tried := sealed(t), map[bool]int{}
	for _, outage := range fresh().open(t).Shown() {
		for i, line := range fresh().Sheet {
			check := func(rateMW float64) error {
				audit := fresh().open(t)
				audit.NarrowTo(outage.Branch)
				audit.Empty(i)
				audit.Pairs, audit.RatesMW[i] = nil, rateMW
				return audit.Check(1)
			}
			afterMW := math.Abs(outage.FlowMW)
			if afterMW < 1 {
				continue
			}
			tried[outage.Own]++
			if err := check(afterMW + 0.01); err != nil {
				t.Error(err)
			}
			want := fmt.Sprintf("branch %d is 0.0099", line.Branch)
			if err := check(afterMW - 0.01); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("after the loss of branch %d: %v", outage.Branch, err)
			}
		}
	}
	if tried[true] == 0 || tried[false] == 0 {
		t.Errorf("%d overloads were tried for an own tie, and %d for an outage elsewhere", tried[true], tried[false])
	}
}

func TestATieThatEndsInTheRegionIsHeldToItsRatingAfterTheLossOfAnOwnLine(t *testing.T) {
	const tie, place = 12, 3 // it closes the ring, and follows the region's two lines and its own tie
	s := sealed(t)()
	audit := s.open(t)
	audit.NarrowTo(s.Sheet[0].Branch)
	audit.Empty(place)
	audit.Pairs = nil
	audit.TieRateMW = func(id int) float64 { return map[int]float64{tie: math.Abs(audit.OwnOutage().FlowMW) - 0.01}[id] }
	if err := audit.Check(1); err == nil || !strings.Contains(err.Error(), "branch 12 is 0.0099") {
		t.Errorf("got %v", err)
	}
}
