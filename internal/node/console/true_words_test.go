package console

import (
	"fmt"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
)

func TestAnIntervalUnderANoticeIsShownAsRefused(t *testing.T) {
	b, s := newBrowser(t), newStage(t)
	s.pool.Save()
	s.show(1)
	b.open(s.url)
	b.shows("#standing", "Interval 1Fresh")
	s.Change(func(state *apitest.State) { state.Notice = s.pool.Notice(2) })
	s.show(4)
	b.shows("#standing", "Interval 1Carried over", "Interval 2–3 was refused: too few agents")
	b.shows("#recent tr", "2–3", "Refused", "not yet in the ledger")
	b.click(".alarm" + acknowledge)
	b.click(".alarm a")
	b.shows(".check", "Download the notice")

	// The proofs never come, since their arrival has every alarm's words made again.
	b.until(`window.fetch = ((real) => (url, ...rest) => String(url).includes("proofs") ? new Promise(() => {}) : real(url, ...rest))(fetch), true`)
	s.pool.Refuse(2, "no quorum")
	s.show(4)
	b.shows(".check", "Download the refusal")
	b.shows(".alarm", "no quorum", "intervals 2 to 3", "Acknowledged")
	b.until(`dispatchEvent(new Event("refresh")) && dispatchEvent(new Event("refresh"))`)
	b.shows(".alarm", "no quorum") // a later refresh keeps the words
	b.counts(".alarm", 1)
}

func TestWrongClocksAreNamed(t *testing.T) {
	longtest.Medium(t)
	b, s := newBrowser(t), newStage(t)
	s.Change(func(*apitest.State) {
		for i, aheadMs := range []int64{31_000, 0, 31_000, -2_500, 0, 0, 0, 0} {
			s.clocks = append(s.clocks, replica.ClockOffset{Party: pool.Agent(i + 1), AheadMs: aheadMs})
		}
	})
	b.open(s.url)
	b.shows("#attendance", "4 of 12 keeping up", "3 wrong clocks", "agent-1 is 31.0 s ahead", "agent-4 is 2.5 s behind")
}

func TestTheHistoryOfWhatDoesNotExistIsAnError(t *testing.T) {
	longtest.Medium(t)
	b, s := newBrowser(t), newStage(t)
	s.pool.Save()
	s.show(1)
	for query, want := range map[string]string{
		"bus=9999": "no bus 9999", "bus=x": "no bus x", "region=99": "no region 99", "region=2&bus=1": "Bus 1 is in region 1, and not in region 2",
	} {
		b.open("about:blank")
		b.open(s.url + "/#/history?" + query)
		b.shows("#span", want)
		b.shows("h1", "History")
		b.counts(".plot", 0)
	}
}

func TestTheVerifiedConsoleShowsANoticeAndCountsTheLastReplicaAsUp(t *testing.T) {
	longtest.Medium(t)
	b := newBrowser(t)
	p, sites := apitest.NewSites(t, stagedRegions, replicaAPI)
	p.Save()
	sites.Show(p)
	sites[2].Change(func(s *apitest.State) { s.Notice = p.Notice(1) })
	b.open(serveMirror(t, p.Pool))
	b.shows(".alarm", "Interval 2 was refused: too few agents")

	sites[1].Stop()
	sites[2].Stop()
	sites[3].Change(func(s *apitest.State) { s.Alone = true })
	b.shows("#replicas", "1 of 3 up, 0 ready, 2 needed")
	b.shows("#standing", "Interval 1Unconfirmed", "Interval 3 is past its deadline") // this pool began long ago
}

func TestPricesAndContingenciesAreShownWithTheirCaveats(t *testing.T) {
	longtest.Medium(t)
	b, s := newBrowser(t), stageOf(t, pooltest.New(stagedRegions, 5).InFormat(3))
	s.pool.Save()
	parts := s.pool.SaveWithStatuses().Parts
	s.show(2)
	dead, held := parts[0].Outputs.Dead[0], parts[stagedRegions-1]
	b.open(s.url + "/#/intervals/2")
	b.shows(".strip", "24checked", "on 12 lines")
	b.shows("tbody tr", "Region 12", "Held since 1", strings.TrimLeft(meanPrice(held), "$-"))
	b.open(fmt.Sprint(s.url, "/#/history?bus=", dead.Bus))
	b.shows(".reading", fmt.Sprint("Dead: priced as bus ", dead.PricedAs))
	b.open(fmt.Sprint(s.url, "/#/history?bus=", held.Outputs.Prices[0].Bus))
	b.shows(".reading", "Held", "$")

	s.pool.SaveWithStatuses(func(parts []dispatch.Part) {
		for i := range parts {
			parts[i].Outputs.Watched = 0
		}
	})
	s.pool.SaveWithStatuses(func(parts []dispatch.Part) { parts[stagedRegions-1] = parts[stagedRegions-1].AsFormat3or4(true) })
	s.show(4)
	b.open(s.url + "/#/intervals/3")
	b.shows(".strip", "No line watched")
	b.shows(".alarm", "Not secure", "Region 12")
	b.open(s.url + "/#/intervals/4")
	b.shows("tbody tr", "Region 12", "Unguarded")
}
