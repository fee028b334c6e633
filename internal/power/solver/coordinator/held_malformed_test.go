package coordinator

import (
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// screenedClaims returns copies of region 2's claim on a ring with contingencies.
func screenedClaims(t *testing.T) func() *closed {
	_, fresh := newTestPool().close(t, securedRing(), 1)
	return fresh
}

func TestAMalformedStandInIsNotOpened(t *testing.T) {
	type F = *model.Frozen
	open := func(f F) error { _, err := interior.Open(f); return err }
	eachFails(t, &screenedClaims(t)().StandIn.Frozen, open,
		func(f F) { f.Wiring = nil },
		func(f F) { *f = model.EmptyStandIn(0).Frozen },
		func(f F) { f.BusMW, f.BackMW = f.BusMW[1:], nil },
		func(f F) { f.BusMW = append(f.BusMW, 0); f.BackMW = nil },
		func(f F) { f.BusMW[0]++ },
		func(f F) { f.BackMW = make([]float64, len(f.BusMW)+1) },
		func(f F) { f.BackMW = slices.Repeat([]float64{nan}, len(f.BusMW)) },
		func(f F) { f.LineRatings = append(f.LineRatings, model.Rating{}) },
		func(f F) { f.LineRatings[0].EmergencyMW = 2 * grid.MaxMW },
		func(f F) { f.InjectionsMW = append(f.InjectionsMW, 0) },
		func(f F) { f.InjectionsMW = f.InjectionsMW[1:] },
		func(f F) { f.Angles, f.FineAngles = f.Angles[1:], nil },
		func(f F) { f.Angles[0], f.FineAngles = nan, nil },
		func(f F) { f.Ratings.Ties = nil },
		func(f F) { // a bus that it lacks is called a boundary bus, in the place of one that it has
			f.Wiring.Buses, f.BusMW, f.BackMW = append(f.Wiring.Buses, 97), append(f.BusMW, 0), nil
			f.Equivalent.Buses, f.InjectionsMW, f.RelaxedMW = append(f.Equivalent.Buses, 98), append(f.InjectionsMW, 0), nil
			f.Angles, f.FineAngles = append(f.Angles, 0), nil
		},
	)
	f := resend(t, &screenedClaims(t)().StandIn.Frozen)
	f.BusMW[0] = nan
	if err := open(f); err == nil || !strings.Contains(err.Error(), "one sane injection for each bus") {
		t.Errorf("got %v", err)
	}
}

func TestAStandInsNetworkMustBeInOrder(t *testing.T) {
	type W = *model.Wiring
	eachFails(t, screenedClaims(t)().StandIn.Wiring, W.Validate,
		func(w W) { slices.Reverse(w.Buses) },
		func(w W) { slices.Reverse(w.Lines) },
	)
}

func TestWhatARegionStatesOfItsStandInMustSuitItsNetwork(t *testing.T) {
	fresh := screenedClaims(t)
	s := fresh().StandIn
	line := s.Screened.Sheet[0].Branch
	pair := func(line, outage int, rateMW float64) *model.Screened {
		return &model.Screened{Stated: model.Stated{Pairs: []contingency.OwnPair{{Name: contingency.Name{Line: line, Outage: outage}, RateMW: rateMW}}}}
	}
	if _, err := interior.OpenStated(&s.Frozen, pair(line, 0, 1)); err != nil {
		t.Fatal(err)
	}
	for name, stated := range map[string]*model.Screened{
		"nothing":                  nil,
		"a pair with no rating":    pair(line, 0, 0),
		"a line that it lacks":     pair(99, line, 1),
		"an outage that it lacks":  pair(line, 99, 1),
		"a rest that is no line's": {Stated: model.Stated{Rests: []model.Meter{{Branch: 99}}, Pairs: pair(line, 0, 1).Pairs}},
	} {
		if _, err := interior.OpenStated(&s.Frozen, stated); err == nil {
			t.Errorf("it may state %s", name)
		}
	}
	for name, spoil := range map[string]func(s *model.StandIn){
		"a sheet that is out of order": func(s *model.StandIn) { slices.Reverse(s.Screened.Sheet) },
		"a line that is in its sheet twice": func(s *model.StandIn) {
			sc := s.Screened
			sc.Sheet, sc.RatesMW = slices.Concat(sc.Sheet[:1], sc.Sheet), slices.Concat(sc.RatesMW[:1], sc.RatesMW)
		},
		"a line with an insane share":    func(s *model.StandIn) { s.Screened.Sheet[0].Self = nan },
		"a line that has no limit":       func(s *model.StandIn) { s.LineLimits, s.Screened.Rests = s.LineLimits[1:], nil },
		"a line that has other terms":    func(s *model.StandIn) { s.LineLimits[0].Terms = nil },
		"a rating for a line too many":   func(s *model.StandIn) { s.Screened.RatesMW = append(s.Screened.RatesMW, 1) },
		"a pair on a line off the sheet": func(s *model.StandIn) { s.Screened = pair(line, 0, 1) },
	} {
		s := fresh().StandIn
		s.Screened.Sheet, s.Screened.Pairs = slices.Clone(s.Screened.Sheet), nil
		if spoil(s); s.Validate() == nil {
			t.Errorf("it may have %s", name)
		}
	}
}

func TestAStandInMustAgreeWithItsNote(t *testing.T) {
	fresh := screenedClaims(t)
	if err := fresh().CheckScreened(1); err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(c *closed){
		"the pool has no contingencies": func(c *closed) { c.Contingencies = grid.Contingencies{} },
		"its note has another rating":   func(c *closed) { c.Report.Note.RatesMW[0]++ },
		"its note has another pair":     func(c *closed) { c.Report.Note.Pairs = append(c.Report.Note.Pairs, contingency.OwnPair{}) },
		"its note has another flow":     func(c *closed) { c.Report.Note.LocalMW = append(c.Report.Note.LocalMW, 0) },
		"a rest makes up its flow": func(c *closed) {
			sc := c.StandIn.Screened
			line, restMW := sc.Sheet[0].Branch, 4e-4
			if len(sc.Rests) > 0 && sc.Rests[0].Branch == line {
				sc.Rests[0].FlowMW += restMW
			} else {
				sc.Rests = slices.Insert(sc.Rests, 0, model.Meter{Branch: line, FlowMW: restMW})
			}
			c.Report.Note.LocalMW[0] += restMW
		},
	} {
		c := fresh()
		if spoil(c); c.CheckScreened(1) == nil {
			t.Errorf("it passes though %s", name)
		}
	}
}

// heldAtItsLimit plays an interval in which region 2 is absent, and its own pair has a price.
func heldAtItsLimit(t *testing.T) *interval {
	p := newTestPool()
	p.solve(t, throughFlow(2, 4, 10))
	p.absent = map[int]bool{2: true}
	return p.solve(t, throughFlow(2, 4, 600))
}

func TestAuditorsCountAHeldRegionsContingencies(t *testing.T) {
	iv := heldAtItsLimit(t)
	iv.boundaries[2].Contingencies.Checked++
	if err := iv.checkOutages(iv.standIns); err == nil || !strings.Contains(err.Error(), "miscounted") {
		t.Errorf("got %v", err)
	}
}

// A take-back that nobody screened puts 0.1 MW more on each line, and the loss of line 4 throws three quarters of its own onto line 5.
func TestAuditorsHoldAHeldRegionsOwnPairsAtThePublishedFlows(t *testing.T) {
	iv := heldAtItsLimit(t)
	b := resend(t, iv.boundaries[2])
	b.Back.Angles[0] += 1e-4
	iv.boundaries[2] = b
	if err := iv.checkOutages(iv.standIns); err == nil || !strings.Contains(err.Error(), "branch 5 is 0.175 MW over its emergency rating") {
		t.Errorf("got %v", err)
	}
}

func TestAuditorsCheckAHeldRegionsTakeBack(t *testing.T) {
	iv := heldAtItsLimit(t)
	b := resend(t, iv.boundaries[2])
	b.Back.Angles[0] += 1e-4
	if check.ExactStandIn(iv.standIns[2], b, hard, 1, iv.boundaries) == nil {
		t.Error("a take-back may leave the region out of balance")
	}
}

func TestAStandInHasThePublishedAnglesToTheirFineParts(t *testing.T) {
	c := honest(t)
	c.StandIn.FineAngles = make([]float64, len(c.StandIn.Angles))
	c.StandIn.FineAngles[0] = 1e-25
	if err := c.Consistent(&c.outline); err == nil || !strings.Contains(err.Error(), "differ on the angles") {
		t.Errorf("got %v", err)
	}
}
