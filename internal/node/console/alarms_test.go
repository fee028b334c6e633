package console

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"tieline.dev/tieline/internal/lab/apitest"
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
	b.do(chromedp.Reload())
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

func TestEachProvenLieIsAnAlarmUntilAcknowledged(t *testing.T) {
	b, s := newBrowser(t), newStage(t)
	b.open(s.url)
	for i, proof := range []*signed.Proof{s.pool.Equivocation(), s.pool.DoubleReport()} {
		s.Change(func(s *apitest.State) { s.Incidents = append(s.Incidents, evidence.Incident{Proof: proof}) })
		s.pool.Save()
		s.show(uint64(i + 1))
		b.shows(".alarm.pool.bad", "A lie is proven", proof.Accused().String())
		b.until("document.title.startsWith('(!)')")
		b.click(".alarm" + acknowledge)
		b.do(chromedp.Reload())
		b.counts("nav .count", 1)
		b.counts(".alarm", 0)
	}
}
