package console

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/signed"
)

const acknowledge = " button[data-acknowledge]"

// ownPages serves the stage's pages under the path that the agent of region 1 would.
func (s *stage) ownPages(t *testing.T) (url string) {
	server := httptest.NewServer(http.StripPrefix("/console/1", http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		req.SetBasicAuth("reader", token)
		s.server.Config.Handler.ServeHTTP(w, req)
	})))
	t.Cleanup(server.Close)
	return server.URL + "/console/1/"
}

func TestAnAlarmSaysWhoseItIsAndStaysUntilAcknowledged(t *testing.T) {
	longtest.Medium(t)
	b, s := newBrowser(t), newStage(t)
	s.pool.SetMarket(pooltest.Market)
	s.pool.SaveScarce()
	s.show(1)
	url := s.ownPages(t)
	b.open(url)
	b.shows(".alarm.own.bad", "Your region", "Shortage of 8.10 MW")
	b.shows(".alarm.other.warn", "Elsewhere", "Surplus of 0.25 MW", "Overload of 3.06 MW")

	// An acknowledgement holds while the trouble lasts, but not for what is new in it.
	b.click(".alarm.own" + acknowledge)
	b.click(".alarm.other" + acknowledge)
	s.pool.SaveAltered(func(parts []dispatch.Part) {
		s.pool.MakeScarce(parts)
		line := s.pool.Pool.Current().Agents[0].Territory.Lines[0]
		parts[0].Outputs.Constraints = []model.Constraint{{Branch: line, Shadow: pooltest.Market.LinePriceCap}}
		parts[0].Overloads = model.Overloads{{Branch: line, MW: 2}}
	})
	s.show(2)
	b.shows(".alarm.own:not(.calm)", "Overload of 2.00 MW", "intervals 1 to 2")
	b.shows(".alarm.other.calm", "Acknowledged", "intervals 1 to 2")

	// One that nobody has acknowledged outlasts its cause, and the page.
	s.pool.Save()
	s.show(3)
	b.counts(".alarm.other", 0)
	b.reload()
	b.shows(".alarm.own", "Ended", "Overload of 2.00 MW")
	b.click(".alarm.own" + acknowledge)
	b.counts(".alarm", 0)

	// What came and went while no page was open is not lost.
	b.open("about:blank")
	s.pool.Save(1)
	s.pool.Refuse(2, "late")
	s.pool.Save()
	s.show(7)
	b.open(url)
	b.shows(".alarm.own", "Ended", "Left out", "intervals 4 to 6")
	b.shows(".alarm.pool", "Ended", "Interval 5–6 was refused: late")
	b.counts(".alarm", 2)
}

func TestAConsoleThatHasSeenNoOutcomeMissesNoAlarm(t *testing.T) {
	b, s := newBrowser(t), newStage(t)
	s.show(2) // interval 1 is overdue
	b.open(s.url)
	b.shows("#source", "Live")
	s.pool.Save(4)
	s.pool.Save()
	s.show(2)
	b.shows(".alarm", "Ended", "Region 4", "interval 1")
}

func TestAConsoleThatOpensCutOffHasTheAlarmsOfItsOwnTimeOnly(t *testing.T) {
	b, s := newBrowser(t), newStage(t)
	s.Change(func(s *apitest.State) { s.Alone = true })
	s.show(3)
	b.open(s.url)
	b.shows("#source", "Unconfirmed")
	for _, absent := range [][]int{{2}, nil, {4}, nil} {
		s.pool.Save(absent...)
	}
	s.show(4)
	b.shows(".alarm", "Ended", "Region 4", "interval 3")
	b.until(`JSON.parse(localStorage.getItem('alarms %s pool')).missed.length === 0`, s.pool.Pool.Fingerprint())
	b.until(`dispatchEvent(new Event('refresh'))`)
	b.counts(".alarm", 1)
}

func TestEachProvenLieIsAnAlarmUntilAcknowledged(t *testing.T) {
	longtest.Medium(t)
	b, s := newBrowser(t), newStage(t)
	b.open(s.url)
	for i, proof := range []*signed.Proof{s.pool.Equivocation(), s.pool.DoubleReport()} {
		s.Change(func(s *apitest.State) { s.Incidents = append(s.Incidents, evidence.Incident{Proof: proof}) })
		s.pool.Save()
		s.show(uint64(i + 1))
		b.shows(".alarm.pool.bad", "A lie is proven", proof.Accused().String())
		b.until("document.title.startsWith('(!)')")
		b.click(".alarm" + acknowledge)
		b.reload()
		b.counts("nav .count", 1)
		b.counts(".alarm", 0)
	}
}

func TestNoAlarmIsOverwrittenBeforeItIsAcknowledged(t *testing.T) {
	b, s := newBrowser(t), newStage(t)
	s.pool.SetMarket(pooltest.Market)
	b.open(s.url)
	for i, absent := range [][]int{{4}, {4}, nil, {2}, {3}} {
		s.pool.Save(absent...)
		s.show(uint64(i + 1))
		b.shows("#standing a", fmt.Sprint("Interval ", i+1)) // the link to its dispatch, and not the words that it is overdue
	}
	b.shows(".alarm", "Ended", "Region 4", "intervals 1 to 2")
	b.shows(".alarm:not(.calm)", "Region 3", "Earlier, in interval 4", "Region 2", "intervals 4 to 5")
	b.click(".alarm:not(.calm)" + acknowledge)
	b.counts(".alarm"+acknowledge, 1)

	// Nor does a small trouble hide the great one just before it.
	s.pool.SaveScarce()
	s.show(6)
	b.shows(".alarm", "Shortage of 8.10 MW")
	s.pool.SaveAltered(func(parts []dispatch.Part) {
		line := s.pool.Pool.Current().Agents[2].Territory.Lines[0]
		parts[2].Outputs.Constraints = []model.Constraint{{Branch: line, Shadow: pooltest.Market.LinePriceCap}}
		parts[2].Overloads = model.Overloads{{Branch: line, MW: 1.2}}
	})
	s.show(7)
	b.shows(".alarm", "Overload of 1.20 MW", "Earlier, in interval 6", "Shortage of 8.10 MW")
}

func TestCatchingUpKeepsAnAcknowledgementAndTheWholeRunOfRefusals(t *testing.T) {
	b, s := newBrowser(t), newStage(t)
	s.pool.SetMarket(pooltest.Market)
	s.pool.SaveScarce()
	s.show(1)
	b.open(s.url)
	b.click(".alarm" + acknowledge)
	s.pool.Refuse(1, "late")
	s.show(2)
	b.shows(".alarm", "Interval 2 was refused")
	for range 3 {
		s.pool.Refuse(1, "late")
	}
	s.pool.Save()
	s.show(6)
	b.shows(".alarm", "Ended", "No new dispatch", "intervals 2 to 5")
	b.counts(".alarm", 1)
}

func TestAlarmsThatWereStoredByIDAreKept(t *testing.T) {
	b, s := newBrowser(t), newStage(t)
	s.pool.Save(4)
	s.pool.Save()
	s.show(2)
	b.open(s.url + "/livez")
	const book = `{"newest": 2, "missed": [], "alarms": {"pool absent": {"id": "pool absent", "scope": "pool", "title": "Left out.",
		"text": "Region 4", "first": 1, "last": 1, "href": "#/intervals/1", "causes": [4], "acknowledged": false, "ended": true}}}`
	b.until(`localStorage.setItem('alarms %s pool', %q) ?? true`, s.pool.Pool.Fingerprint(), book)
	b.open(s.url)
	b.shows(".alarm", "Ended", "Region 4")
	b.click(".alarm" + acknowledge)
	b.counts(".alarm", 0)
}

func TestAnAcknowledgedShortageSoundsAgainAtAnotherBus(t *testing.T) {
	b, s := newBrowser(t), newStage(t)
	s.pool.SetMarket(pooltest.Market)
	s.pool.SaveScarce()
	s.show(1)
	b.open(s.ownPages(t))
	b.shows(".alarm.own", "Shortage of 8.10 MW")
	b.click(".alarm.own" + acknowledge)
	b.shows(".alarm.own.calm", "Acknowledged")
	s.pool.SaveAltered(func(parts []dispatch.Part) {
		out := &parts[0].Outputs
		out.Prices[0].LMP = pooltest.Market.ShortagePrice
		s.pool.MakeScarce(parts)
		out.Shortages = []model.Unbalance{{Bus: out.Prices[0].Bus, MW: 4}, {Bus: out.Shortages[0].Bus, MW: 4.1}}
	})
	s.show(2)
	b.shows(".alarm.own", "intervals 1 to 2")
	if evaluate[bool](b, `document.querySelector('.alarm.own').matches('.calm')`) {
		t.Error("the alarm is still acknowledged")
	}
}
