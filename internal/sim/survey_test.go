package sim

import (
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/internal/attack"
	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/synth"
	"tieline.dev/tieline/internal/workload"
)

var surveyFlag = flag.String("survey", "", "measure the settings whose names contain this")

var linkFlag = flag.Int("mbit", 1, "the speed of the survey's thin links")

// A staller does not settle for as long as that cannot have it left out.
type staller struct {
	slow     bool    // its answers use nine tenths of the slack
	lives    int     // how often it starts over, each time that it would have to give in
	declines bool    // each dispatch
	shortMW  float64 // what it takes from its base
}

func (a staller) harm() Harm {
	return treachery("stalls", pool.AgentRole, func(t traitor) plot {
		timing, lives := protocol.TimingOf(t.w.pool.Current()), 0
		im := attack.NewImpostor(t.party, t.w.loot(), func(rep *protocol.Report, _ *protocol.Equivalent) {
			v := &rep.Values
			if !mustYield(v) || v.Bids != nil {
				v.BaseMW[0] -= a.shortMW
			}
			if v.Residuals != nil && !mustYield(v) {
				rep.Result, v.Residuals.MismatchMW = nil, v.Residuals.MismatchMW+1
			}
		})
		return func(p packet) (packets []packet) {
			out, delay := im.Intercept(p), time.Duration(0)
			for _, q := range out {
				if rep, ok := q.Message.(*protocol.Report); ok && q.From == t.party && mustYield(&rep.Values) && lives < a.lives {
					out, lives = im.Reopen(), lives+1
					break
				}
			}
			if a.slow {
				delay = timing.Slack * 9 / 10
			}
			for _, q := range out {
				if share, ok := q.Message.(*protocol.Share); ok && share.Header.Final && a.declines {
					t.later(delay, carrying(q, &protocol.Share{Header: share.Header, Declined: true})...)
				} else if _, report := q.Message.(*protocol.Report); report && a.slow {
					t.later(delay, q)
				} else {
					packets = append(packets, q)
				}
			}
			return packets
		}
	})
}

var lopsidedMarket = sync.OnceValue(func() *workload.Workload {
	return must(synth.Generate(synth.Options{Seed: 2, Regions: 7, Buses: 2100, Market: true}))
})

// TestSurvey measures, and asserts nothing.
func TestSurvey(t *testing.T) {
	if *surveyFlag == "" {
		t.Skip("a survey")
	}
	small := func(deadlineMs int64, faults ...Fault) func(Fault) Scenario {
		return func(f Fault) Scenario {
			s := audited(3, 2, append([]Fault{f}, faults...)...)
			s.Regions, s.Data, s.Settings.DeadlineMs = 10, meshed(10), deadlineMs
			return s
		}
	}
	slowLink := from2(0, Slow(Outbound, time.Second))
	settings := map[string]func(Fault) Scenario{
		"small 60s": small(60_000), "small 20s": small(20_000),
		"small 60s, slow link": small(60_000, slowLink), "small 20s, slow link": small(20_000, slowLink),
		"small 60s, bad leader": small(60_000, Fault{At: Moment{Interval: 2}, Whom: Leader, What: sluggard}),
		"thin":                  func(f Fault) Scenario { return withLargeRegion(3, 2, f) },
		"thin market": func(f Fault) Scenario {
			s, w := withLargeRegion(3, 2, f), lopsidedMarket()
			s.Settings.Market, s.Data = w.Market, func(n uint64) []*grid.Region { return w.Regions(int(n)) }
			return s
		},
	}
	for name, setting := range settings {
		attackers := []staller{{}, {slow: true}, {slow: true, declines: true}, {slow: true, declines: true, lives: 5}}
		if strings.HasPrefix(name, "thin") {
			attackers = []staller{{}, {shortMW: 1e5}}
		}
		for _, a := range attackers {
			if !strings.Contains(name, *surveyFlag) {
				continue
			}
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				first, last := seeds(t, 3)
				var rounds, largest int
				var took time.Duration
				ends := map[string]int{}
				for seed := first; seed <= last; seed++ {
					s := setting(from2(5, a.harm()))
					s.Seed, s.Bandwidth.Agent = seed, s.Bandwidth.Agent**linkFlag
					s.Tap = func(from, _ pool.Party, frame []byte) {
						if protocol.PeekName(frame) == "Report" && from != pool.Agent(6) {
							largest = max(largest, len(frame))
						}
					}
					r := Run(traced(s))
					end := fmt.Sprintf("%.170v", r.Failure)
					if it := r.Intervals[2]; it != nil && it.Outcome != nil {
						if rounds, took = max(rounds, it.Rounds), max(took, it.Took()); it.Outcome.Saved() {
							end += fmt.Sprintf(" absent %v %.40s", it.Outcome.Head.Absent, r.Reasons[pool.Agent(6)])
						} else {
							end += " refused"
						}
					}
					ends[end+when(r.Counts[string(protocol.Disclosed)] > 0, " disclosed")]++
				}
				fmt.Printf("admm=%v %-22s %+v: %d rounds, %.1f s, %d kB %v\n", *plainFlag, name, a, rounds, took.Seconds(), largest/1000, ends)
			})
		}
	}
}
