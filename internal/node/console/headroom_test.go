package console

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/dispatch"
)

func TestThePoolsHeadroomLeavesOutTheAbsentAndNamesWhoMakesUpMostOfIt(t *testing.T) {
	b, s := newBrowser(t), newStage(t)
	s.pool.Save() // each region has 5 MW
	s.pool.Save(3, 4)
	s.show(2)
	b.open(s.url)
	b.shows("#standing .figure", "Headroom", "50MW stated", "−10 MW in")
	s.pool.SaveAltered(func(parts []dispatch.Part) { parts[6].HeadroomMW = 9000 })
	s.show(3)
	b.shows("#standing .figure", "Headroom", "9,055MW", "most in region 7")
}

func TestAPartyThatIsLeftBehindIsShown(t *testing.T) {
	b, s := newBrowser(t), newStage(t)
	b.open(s.url)
	b.shows(".versions li", hostile, "up to format 1: agent-8", "Left behind: needs format 2")
	b.shows(".versions li", "Version v2, up to format 2: 4 parties")
}
