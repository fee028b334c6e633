package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"tieline.dev/tieline/internal/power/check/examine"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// This file is the replicas' side of N-1 security: see package contingency. An update lists its pairs, and each
// that is metered is a Sum in its market. So whether the update solves that market needs no sheet, and no
// screening. A witness then vouches for the pairs, and screens the answers before it lets a round be the last.

// maxClearings bounds how often one round is cleared again for pairs that its own update breaks.
const maxClearings = 6

// Skeleton is the pool's network as of the last solve or check. It is nil without contingencies.
func (s *Solver) Skeleton() *contingency.Skeleton { return s.screener.Skeleton() }

// screens reports whether a round on these inputs has pairs. A central solve finds its own.
func (s *Solver) screens(in []model.Input) bool {
	return s.Contingencies.On() && !slices.ContainsFunc(in, func(x model.Input) bool { return x.Report != nil && model.Discloses(x.Report) })
}

// survey shows the screener a market's inputs, and returns their views.
func (s *Solver) survey(m *market.Problem) ([]contingency.View, error) {
	views, err := examine.Survey(&s.screener, m.Network, m.In, s.Contingencies)
	if err == market.ErrInputs {
		return nil, err
	}
	if err != nil {
		failure := &model.Failure{Cause: err.Error()}
		if cancels, ok := errors.AsType[contingency.Cancels](err); ok {
			failure.Suspects = []int{cancels.Region}
		}
		return nil, failure
	}
	m.Meter.Add(int64(s.screener.TakeWork()), 1)
	if len(m.In) > 0 && m.In[0].Interval != s.screened {
		s.screened = m.In[0].Interval
		s.screener.Carry()
	}
	return views, nil
}

// adopt holds an update's pairs, which is how a witness comes to hold the leader's.
func (s *Solver) adopt(u *model.Update) {
	if u == nil {
		return
	}
	for _, p := range u.Pairs {
		s.screener.Hold(p.Name, false)
	}
	for _, n := range pricedPairs(u) {
		s.screener.Hold(n, true)
	}
}

func pricedPairs(u *model.Update) (names []contingency.Name) {
	for i := range u.Slices {
		for k := range u.Slices[i].Sums {
			if p, ok := u.Slices[i].Sums[k].Pair(); ok {
				names = append(names, p.Name)
			}
		}
	}
	return names
}

// tellOfOutages gives each slice of an update what only the screener knows.
func (s *Solver) tellOfOutages(u *model.Update) {
	for i := 0; s.Contingencies.On() && i < len(u.Slices); i++ {
		u.Slices[i].Elsewhere, u.Slices[i].Held = s.screener.Elsewhere(i) != 0, s.screener.Patch(i).Count(u.Slices[i].Pairs())
		u.Slices[i].Named = s.screener.CountNamed(i)
	}
}

// markMetered marks the pairs whose flows a market has, and returns the lines that each region must monitor for them all.
func markMetered(m *market.Problem, pairs []contingency.Pair) (monitored [][]int) {
	const pairNs = 200
	type request struct{ input, line int }
	rowOf, monitored := m.BranchRows(), make([][]int, len(m.In))
	requests := dense.MapRuns(len(pairs), pairNs, func(from, to int) (requests []request) {
		for k := from; k < to; k++ {
			pairs[k].Metered = true
			for _, part := range model.SumOfPair(pairs[k], 0).Parts {
				i, found := sort.Find(len(m.In), func(i int) int { return part.Region - m.In[i].Region })
				j, known := rowOf[part.Branch]
				pairs[k].Metered = pairs[k].Metered && known
				if found && m.In[i].Report != nil && (!known || j >= m.FirstLine[0]) {
					requests = append(requests, request{i, part.Branch})
				}
			}
		}
		return requests
	})
	for _, r := range slices.Concat(requests...) {
		monitored[r.input] = append(monitored[r.input], r.line)
	}
	for i := range monitored {
		slices.Sort(monitored[i])
		monitored[i] = slices.Compact(monitored[i])
	}
	return monitored
}

// withPairs has clear solve the market of a plain one's inputs and the pairs that the solver holds. It screens that
// update before anyone has seen it, and has the market cleared again if the update breaks a pair that it could have held.
func (s *Solver) withPairs(plain *market.Problem, clear func(*market.Problem) (*model.Update, error)) (*model.Update, error) {
	if !s.screens(plain.In) {
		return clear(plain)
	}
	views, err := s.survey(plain)
	if err != nil {
		return nil, err
	}
	missed := s.missed(plain, views)
	breached := breaks(missed)
	s.adopt(answered(plain.In))
	for key := range s.last { // an opening report answers no update, and a line may have more priced pairs than it usually keeps
		if key.Kind == model.PairSum {
			s.screener.Hold(model.PairName(key.Branch, key.SumCase), true)
		}
	}
	holdOwed := func() { // witnesses ask for these, however many others their lines have
		for _, n := range worstOf(missed, 0) {
			s.screener.Hold(n, true)
		}
	}
	holdOwed()
	pairs := s.screener.Pairs()
	markMetered(plain, pairs)
	var inHand func() *model.Update // completes the last clearing's update
	for clearings := 1; ; clearings++ {
		m := plain.Copy()
		m.Meter.Add(numbers(m), market.ReportNumberNs)
		m.Breached = breached
		m.AddSums(model.SumsOfPairs(pairs, m.ContingencyPriceCap))
		var found []contingency.Name
		var screened *model.Update
		m.Preview = func(u *model.Update) { found, screened = append(found, s.foresee(m, u, views)...), u }
		u, err := clear(m)
		if _, failed := errors.AsType[*model.Failure](err); failed && inHand != nil && m.Meter.Exhausted() {
			return inHand(), nil // the next round has its own time for the new pairs, and that costs nobody their data
		}
		if err != nil || u.Slices[0].Disclose {
			return u, err
		}
		if screened != u {
			m.Preview(u)
		}
		s.adopt(u)
		s.adopt(answered(plain.In))
		holdOwed()
		next := s.screener.Pairs()
		markMetered(plain, next)
		cleared, last := pairs, s.last
		inHand = func() *model.Update {
			s.last = last
			s.complete(plain, u, cleared, next)
			return u
		}
		if clearings == maxClearings || !m.Wary && leavesPairsForLater(plain, u) || !mends(next, found) {
			return inHand(), nil
		}
		pairs = next
	}
}

// leavesPairsForLater reports whether a market is so large that a round which cannot be the last is not worth clearing again.
// The next round takes in the new pairs, and seldom needs one more for that. A witness that tries a request
// does clear again, since the leader may have held those pairs already, and failed on them.
func leavesPairsForLater(plain *market.Problem, u *model.Update) bool {
	const largeNs, entryRowNs = 1_500_000, 1000 // most such rows are rooms, and each stands for a plant
	return !u.Slices[0].Closing && plain.PassNs()+entryRowNs*(len(plain.Rows)-plain.FirstSum()) > largeNs
}

// Pairs returns those that a round on these inputs would begin with, and any more that are named and real.
func (s *Solver) Pairs(in []model.Input, more ...contingency.Name) ([]contingency.Pair, error) {
	m, err := s.market(in)
	if err != nil || !s.screens(in) {
		return nil, err
	}
	if _, err := s.survey(m); err != nil {
		return nil, err
	}
	for _, n := range more {
		s.screener.Hold(n, false)
	}
	return s.screener.Pairs(), nil
}

// foresee screens an update, holds what it finds, and returns those pairs that are new and over. The flows
// of ties and monitored lines are exact. The rest keep the local part that their region last gave.
func (s *Solver) foresee(m *market.Problem, u *model.Update, views []contingency.View) (over []contingency.Name) {
	if mostlyWild(views) {
		return nil
	}
	flow, scheduledMW := s.flowAt(u, views), make([][]float64, len(m.In))
	dense.InRuns(len(m.In), m.RegionNs(), func(from, to int) {
		for i := from; i < to; i++ {
			if r := m.In[i].Report; r != nil {
				scheduledMW[i] = monitoredMW(r, &u.Slices[i])
			}
		}
	})
	for i := range m.In {
		for k, mw := range scheduledMW[i] {
			flow.Set(i, m.In[i].Report.Monitored[k].Branch, mw)
		}
	}
	for _, found := range flow.Screen() {
		if isNew := s.screener.Hold(found.Name, false); isNew && found.BreachMW > contingency.MissedMW {
			over = append(over, found.Name)
		}
	}
	return over
}

// mostlyWild reports whether most regions' flows are still too far off to be worth screening.
func mostlyWild(views []contingency.View) bool {
	wild := 0
	for _, v := range views {
		if len(v.LocalMW) < len(v.RatesMW) {
			wild++
		}
	}
	return 2*wild > len(views)
}

// monitoredMW returns the flow that a slice schedules on each line that the report monitors.
func monitoredMW(r *model.Report, s *model.Slice) []float64 {
	mw := r.Scheduled(s)[len(s.Prices):]
	for i, l := range r.Monitored {
		mw[i] += contingency.FlowAt(l.Terms, s.WideAngles())
	}
	return mw
}

// mends reports whether a market with these pairs would hold one of those that are over.
func mends(pairs []contingency.Pair, over []contingency.Name) bool {
	return slices.ContainsFunc(over, func(n contingency.Name) bool {
		at, listed := slices.BinarySearchFunc(pairs, n, contingency.Pair.Compare)
		return listed && pairs[at].Metered
	})
}

// complete lists in an update the pairs that it was cleared with. Those found since then are listed as not
// metered, so that their lines are monitored in the next round.
func (s *Solver) complete(m *market.Problem, u *model.Update, cleared, held []contingency.Pair) {
	for i := range held {
		held[i].Metered = false
	}
	u.Pairs = contingency.FirstOfEach(slices.Concat(cleared, held))
	u.Pairs = u.Pairs[:min(len(u.Pairs), contingency.MaxPairs)]
	for i, monitored := range markMetered(m, slices.Clone(u.Pairs)) {
		u.Slices[i].Monitor = monitored
	}
	s.tellOfOutages(u)
}

// vouch is a witness's check of the pairs in an ordinary update that solves its market. The leader is free to hold
// any that are real. But it must hold those that the rounds have shown to matter, or it could run down the
// clock, and so have every region disclose its data.
func (s *Solver) vouch(m *market.Problem, u *model.Update, views []contingency.View) error {
	if !s.screens(m.In) {
		if m.Breached || len(u.Pairs) > 0 || slices.ContainsFunc(u.Slices, func(s model.Slice) bool {
			return len(s.Monitor) > 0 || s.Elsewhere || s.Held != (contingency.Count{}) || s.Named != (contingency.Count{})
		}) {
			return errors.New("the pool has no contingencies")
		}
		return nil
	}
	missed := s.missed(m, views)
	s.screener.Vouch(u.Pairs, func(p contingency.Pair, off float64) {
		s.suspects = append(s.suspects, suspect{p.Name, p.Regions, off})
	})
	var owed []contingency.Name
	for _, p := range s.screener.Describe(nil) {
		if _, listed := slices.BinarySearchFunc(u.Pairs, p.Name, contingency.Pair.Compare); !listed {
			s.suspects = append(s.suspects, suspect{p.Name, p.Regions, 1})
		}
		owed = append(owed, p.Name)
	}
	if len(s.suspects) > 0 {
		return errors.New("a pair is invented, misstated or left out")
	}
	if m.Breached && len(missed) == 0 {
		return errors.New("the step is counted for a pair that the answers do not break")
	}
	meterable := slices.Clone(u.Pairs)
	for i, monitored := range markMetered(m, meterable) {
		if !slices.Equal(u.Slices[i].Monitor, monitored) || !examine.ToldOfOutages(&s.screener, i, &u.Slices[i]) {
			return fmt.Errorf("region %d is not told what the pairs need of it", m.In[i].Region)
		}
	}
	for i, p := range u.Pairs { // the answers are not screened for one that is metered
		if p.Metered && !meterable[i].Metered {
			return fmt.Errorf("the limit on branch %d for the loss of branch %d is said to be in a market that lacks its flows", p.Line, p.Outage)
		}
	}
	if last := answered(m.In); last != nil {
		owed = append(owed, slices.DeleteFunc(pricedPairs(last), func(n contingency.Name) bool { return !s.screener.Real(n) })...)
	}
	if m.Breached {
		owed = append(owed, worstOf(missed, 2*contingency.MissedMW)...)
	}
	for _, n := range owed {
		if at, listed := slices.BinarySearchFunc(u.Pairs, n, contingency.Pair.Compare); !listed || u.Pairs[at].Metered != meterable[at].Metered {
			return fmt.Errorf("the limit on branch %d for the loss of branch %d is left out", n.Line, n.Outage)
		}
	}
	s.adopt(u)
	return nil
}
