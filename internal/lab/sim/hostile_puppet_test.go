package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A puppet is a leader whose rounds are of the attacker's own making. Its core is
// shown no reports, and so only keeps the seat.
type puppet struct {
	traitor
	interval, round uint64
	last            signed.Header
	reports         [][]*signed.Report // by index, oldest first
}

// puppetry calls next whenever every region has answered the puppet's last round.
func puppetry(name string, next func(*puppet)) Harm {
	return treachery(name, pool.ReplicaRole, func(t traitor) plot {
		u := &puppet{traitor: t}
		return func(p packet) []packet {
			if _, lent := p.Message.(*signed.Objects); lent {
				return nil
			}
			rep, ok := p.Message.(*signed.Report)
			if !ok {
				return []packet{p}
			}
			if rep.Interval > u.interval {
				u.interval, u.round, u.reports = rep.Interval, 0, make([][]*signed.Report, t.w.Regions)
			}
			i, _ := t.roster(rep.Roster).Index(rep.Region)
			if !t.leads() || slices.Contains(u.reports[i], rep) {
				return nil
			}
			u.reports[i] = append(u.reports[i], rep)
			if !slices.ContainsFunc(u.reports, func(list []*signed.Report) bool { return list == nil || list[len(list)-1].Round != u.round }) {
				next(u)
			}
			return nil
		}
	})
}

func (u *puppet) newest() (reports []*signed.Report) {
	for _, list := range u.reports {
		reports = append(reports, list[len(list)-1])
	}
	return reports
}

// solve makes the right update for some reports, and signs it as the next round.
func (u *puppet) solve(reports []*signed.Report) *signed.Round {
	r := new(signed.Round)
	var problem []model.Input
	for _, rep := range reports {
		r.Inputs = append(r.Inputs, signed.Input{Digest: rep.Digest()})
		problem = append(problem, model.Input{Region: rep.Region, Interval: rep.Interval, Equivalent: &u.w.wiretap.equivalents[rep.Equivalent].Network, Report: &rep.Values, Round: rep.Round})
	}
	r.Update = must(coordinator.NewSolver(u.w.penalties()).Solve(problem))
	u.round++
	_, previous := u.w.referee.Outcome(u.interval - 1).InForce()
	r.Header = signed.Header{Roster: reports[0].Roster, Interval: u.interval, Turn: u.w.turn, Round: u.round, Leader: u.party.ID, Previous: previous}
	if r.Header.SameTurn(&u.last) {
		r.Header.Parent = u.last.Digest()
	}
	r.Sign(u.secret(r.Header.Roster))
	u.last = r.Header
	u.forged(r)
	return r
}

func (u *puppet) issue(r *signed.Round) {
	u.later(0, u.to(u.w.replicas, r)...)
	for i, n := range u.w.agents {
		u.later(0, u.to([]*node{n}, r.Updates()(i))...)
	}
}

// taskmaster sends the witnesses one right round after another, and the agents none.
// A witness is then always at work, and such time was not charged to the leader. The
// empty requests in between have it look at its watch only while it works.
var taskmaster = puppetry("keeps the witnesses busy", func(u *puppet) {
	interval, ticks := u.interval, 0
	var work func()
	work = func() {
		if u.w.referee.Committed() >= interval || !u.leads() {
			return
		}
		var m message.Message = new(message.GetByDigest)
		if ticks++; ticks%10 == 1 {
			m = u.solve(u.newest())
		}
		u.later(0, u.to(u.w.replicas, m)...)
		u.w.after(time.Millisecond, work)
	}
	work()
})

func TestLeaderCannotStopTheWatchByKeepingWitnessesBusy(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 2,
			Fault{At: Moment{Interval: 2}, Whom: AllReplicas, What: LongJobs(15 * time.Millisecond)},
			Fault{At: Moment{Interval: 2}, Whom: Leader, What: taskmaster})
		s.Regions = 4
		play(t, s, allSaved, keepsPrivacy, namesNobody)
	})
}

// keepsPrivacy demands that the regions never be asked for their data.
func keepsPrivacy(_ Scenario, r *Result) error {
	if n := r.Counts[string(machine.Disclosed)]; n > 0 {
		return fmt.Errorf("%d replicas saw the regions asked for their data", n)
	}
	return nil
}

// snoop wants the regions' data. Every update that it issues is right, but each is
// based on one report that has not converged, and is a second or so old. So the regions
// count step after step, until the rounds seem to lead nowhere.
var snoop = puppetry("draws the rounds out", func(u *puppet) {
	const renewEvery, swapAt = 26, 53
	reports := u.newest()
	if reports[0].Values.Disclosure != nil {
		return // it has what it came for
	}
	switch {
	case u.round < swapAt-1:
		reports[2] = u.reports[2][u.round-u.round%renewEvery]
	case u.round >= swapAt: // now that region catches up
		reports[3] = u.reports[3][u.round-(u.round-swapAt)%renewEvery]
	}
	u.issue(u.solve(reports))
})

// Of three replicas a witness makes the certificates, which spares the puppet that.
func TestLeaderCannotMakeTheRegionsDiscloseTheirData(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	play(t, audited(3, 2, Fault{At: Moment{Interval: 2}, Whom: Leader, What: snoop}), allSaved, keepsPrivacy, namesNobody)
}

// A leader's accomplice signs a report that discloses its own data unasked. It names
// no real round, so nobody can judge it, but one such input once made a request due.
func TestAccompliceCannotMakeTheRegionsDiscloseTheirData(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	snoop := puppetry("has an accomplice disclose first", func(u *puppet) {
		if u.round > 0 {
			return
		}
		reports, accomplice := u.newest(), traitor{u.w, u.w.agents[1]}
		u.w.corrupt(accomplice.party)
		rep := clone(reports[1])
		rep.Round, rep.Values = 1, model.Report{
			BaseMW: make([]float64, len(rep.Values.BaseMW)), SlopeScale: rep.Values.SlopeScale, Residuals: &model.Residuals{MismatchMW: 1},
			Ratings: rep.Values.Ratings, Disclosure: &model.Disclosure{Region: *u.w.market.region(rep.Interval, rep.Region)},
		}
		rep.Sign(accomplice.secret(rep.Roster))
		reports[1] = rep
		r := u.solve(reports)
		lent := &signed.Objects{Reports: []*signed.Report{rep}, Equivalents: []*signed.Equivalent{u.w.wiretap.equivalents[rep.Equivalent]}}
		u.issue(r)
		u.later(3*u.w.Latency, u.to(u.w.replicas, lent)...)
	})
	play(t, audited(3, 2, Fault{At: Moment{Interval: 2}, Whom: Leader, What: snoop}), carriesOn, keepsPrivacy, namesNobody)
}

// penelope is a leader that undoes the regions' progress. Every few rounds
// it goes back to an old report of one of them. That round counts as no step, but the
// honest rounds that repair the damage do, until the rounds seem to lead nowhere.
var penelope = puppetry("undoes the rounds' progress", func(u *puppet) {
	const patientSteps = 50
	reports := u.newest()
	if reports[0].Values.Disclosure != nil {
		return // it has what it came for
	}
	if u.round%4 == 3 || u.round%2 == 1 && u.round > 75 {
		// It goes back to one region's opening, and then to a report of another that
		// has taken all its steps, while the first catches up.
		index, i := 3, slices.IndexFunc(u.reports[3], func(rep *signed.Report) bool {
			return rep.Values.Steps >= patientSteps && !rep.Values.Converged()
		})
		if i < 0 {
			index, i = 2, 0
		}
		if u.round%20 == 19 && u.round > 20 && int(u.round)-18 > i {
			i = int(u.round) - 18 // the witnesses then see the reports that they forwarded being used
		}
		reports[index] = u.reports[index][i]
		u.later(3*u.w.Latency, u.to(u.w.replicas, &signed.Objects{Reports: reports[index : index+1]})...)
	}
	u.issue(u.solve(reports))
})

func TestLeaderCannotMakeTheRegionsDiscloseByUndoingTheirProgress(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	play(t, audited(3, 2, Fault{At: Moment{Interval: 2}, Whom: Leader, What: penelope}), allSaved, keepsPrivacy, namesNobody)
}
