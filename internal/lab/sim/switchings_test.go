package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestASwitchedRegionSendsOnlyHowItsEquivalentDiffers(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s, ring := audited(3, 2), ringOfStars(4, 40)
	s.Regions, s.Data = 4, func(interval uint64) []*grid.Region {
		regions := ring(interval)
		regions[0].Lines[3].InService = interval == 1
		return regions
	}
	bytes := map[string][]int{}
	s.Tap = func(from, _ pool.Party, frame []byte) {
		if from == pool.Agent(1) {
			bytes[message.PeekName(frame)] = append(bytes[message.PeekName(frame)], len(frame))
		}
	}
	play(t, s, allSaved, namesNobody)
	if whole, short := bytes["Equivalent"], bytes["Switching"]; len(whole) > 3 || len(short) != 3 || short[0] > 2000 {
		t.Errorf("it sent equivalents of %v bytes, and differences of %v", whole, short)
	}
}
