package sim

import (
	"reflect"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The parties in this file lie about reserves.

// The schemes for reserves.
const (
	// LoweredObligation solves as if one region asked for less, and PhantomAwards as if it gave more. That region is told
	// its true figures, so its own addition is wrong.
	LoweredObligation Scheme = "lowered obligation"
	PhantomAwards     Scheme = "phantom awards"
	// UntalliedAwards is PhantomAwards with every addition right, so that only the whole is wrong. OwnedAwards tells the region of them.
	UntalliedAwards Scheme = "untallied awards"
	OwnedAwards     Scheme = "owned awards"
	// NarrowedRooms and WidenedRooms solve as if generators had other room for their awards.
	NarrowedRooms Scheme = "narrowed rooms"
	WidenedRooms  Scheme = "widened rooms"
	// CheapenedShortfall solves with a lower demand curve.
	CheapenedShortfall Scheme = "cheapened shortfall"
	// RaisedReservePrice publishes a higher price than was cleared.
	RaisedReservePrice Scheme = "raised reserve price"

	// These call regions absent. They solve with another obligation or award for each, or publish another award.
	LoweredHeldObligation Scheme = "lowered held obligation"
	PhantomHeldAward      Scheme = "phantom held award"
	ChangedHeldAward      Scheme = "changed held award"
)

// misstatesEntries reports whether a scheme's lie is in those. A central solve has none, and so would tell no lie.
func (s Scheme) misstatesEntries() bool {
	return slices.Contains([]Scheme{PhantomAwards, UntalliedAwards, OwnedAwards, NarrowedRooms, WidenedRooms,
		PhantomLosses, UntoldLosses, UnsummedLosses, HeavierWeight, SteeperTies, SkewedMean, UnsummedMean,
		CountedOpenTie, DroppedClosedTie}, s)
}

// reserveLieMW is the size of those lies.
const reserveLieMW = 0.25

func (j *junta) reserveVictim() int { return int(j.w.Seed) % j.w.Regions }

// distortReserves takes inputs that share nothing but their rules.
func (j *junta) distortReserves(inputs []model.Input) []model.Input {
	for i := range inputs {
		switch in, isVictim := &inputs[i], i == j.reserveVictim(); {
		case j.scheme == LoweredObligation && isVictim, j.scheme == LoweredHeldObligation && in.StandIn != nil:
			in.Ratings().Obligations[0].MW -= reserveLieMW
		case j.scheme == PhantomHeldAward && in.StandIn != nil:
			in.StandIn.Awards[0].MW += reserveLieMW
		case (j.scheme == PhantomAwards || j.scheme == UntalliedAwards || j.scheme == OwnedAwards) && isVictim:
			eachEntry(in.Report, model.RequirementSum, func(e *model.Entry) { e.BaseMW += reserveLieMW })
		case j.scheme == NarrowedRooms:
			eachEntry(in.Report, model.RoomSum, func(e *model.Entry) { e.HighMW -= reserveLieMW })
		case j.scheme == WidenedRooms:
			eachEntry(in.Report, model.RoomSum, func(e *model.Entry) { e.HighMW += reserveLieMW })
		case j.scheme == CheapenedShortfall:
			in.Reserves.Products = slices.Clone(in.Reserves.Products)
			for k := range in.Reserves.Products {
				in.Reserves.Products[k].Shortfall = []grid.ShortfallStep{{Share: 1, Price: 1}}
			}
		}
	}
	return inputs
}

// retally hides a distortion from the region whose report it was in. inputs are the true ones.
func (j *junta) retally(u *model.Update, inputs []model.Input) {
	victim := j.reserveVictim()
	for n := range u.Slices[victim].Tallies {
		t, report := &u.Slices[victim].Tallies[n], inputs[victim].Report
		switch j.scheme {
		case LoweredObligation:
			t.Own.RequiredMW = model.ObligedMW(report.Ratings.Obligations, t.Requirement)
		case PhantomAwards, UntalliedAwards:
			if at := slices.IndexFunc(report.Entries, func(e model.Entry) bool { return e.EntryName == model.RequirementEntry(t.Requirement) }); at >= 0 {
				t.Own.MW = report.EntriesAt(u.Slices[victim].TakenMW)[at]
			}
		}
		for i := len(u.Slices) - 1; i >= 0 && j.scheme == UntalliedAwards; i-- {
			t := &u.Slices[i].Tallies[n]
			t.Below = t.Own
			for _, child := range model.RegionsBelow(i, len(u.Slices)) {
				t.Below = t.Below.Plus(u.Slices[child].Tallies[n].Below)
			}
		}
	}
}

// misstateReserves changes a draft that has been bound, and binds the change.
func (s Scheme) misstateReserves(d *dispatch.Draft) {
	switch s {
	case RaisedReservePrice:
		c := &d.Head.Requirements[0]
		c.Shadow = model.Rounded(c.Shadow+1, model.StepsPerUnit)
	case ChangedHeldAward:
		d.Parts[0].Outputs.Awards = raised(d.Parts[0].Outputs.Awards)
		d.Head.Parts = dispatch.PartsTree(d.Parts).Root()
	}
}

// eachEntry changes those of one kind. A report may share its list with an honest region.
func eachEntry(r *model.Report, kind model.SumKind, change func(*model.Entry)) {
	r.Entries = slices.Clone(r.Entries)
	for i := range r.Entries {
		if r.Entries[i].Kind == kind {
			change(&r.Entries[i])
		}
	}
}

func raised(awards model.Awards) model.Awards {
	awards = slices.Clone(awards)
	awards[0].MW += reserveLieMW
	return awards
}

// ReserveCheats are agents that each misstate one thing of their reserves. Each must have an obligation and an award.
var ReserveCheats = []Harm{
	misreporting("drops an obligation once it has seen prices", func(_ *impostor, rep *signed.Report, _ *signed.Equivalent) {
		if rep.Round > 0 {
			rep.Values.Ratings.Obligations = rep.Values.Ratings.Obligations[1:]
		}
	}),
	misreporting("states the rooms of another's generator", func(_ *impostor, rep *signed.Report, _ *signed.Equivalent) {
		eachEntry(&rep.Values, model.RoomSum, func(e *model.Entry) { e.ID++ })
	}),
	misreporting("states entries of no known kind", func(_ *impostor, rep *signed.Report, _ *signed.Equivalent) {
		eachEntry(&rep.Values, model.RequirementSum, func(e *model.Entry) { e.Kind = model.InterfaceSum })
	}),
	altering("does not publish an obligation", func(res *signed.Result) { res.Outputs.Obligations = res.Outputs.Obligations[1:] }),
	altering("leaves no obligation to be held", func(res *signed.Result) { res.StandIn.Ratings.Obligations = nil }),
	altering("leaves a larger award to be held", func(res *signed.Result) { res.StandIn.Awards = raised(res.StandIn.Awards) }),
	altering("publishes a larger award", func(res *signed.Result) {
		res.Outputs.Awards = raised(res.Outputs.Awards)
		res.StandIn.Awards = res.Outputs.Awards
	}),
	altering("does not publish an award", func(res *signed.Result) {
		res.Outputs.Awards, res.StandIn.Awards = res.Outputs.Awards[1:], res.Outputs.Awards[1:]
	}),
	altering("publishes an award of no known product", func(res *signed.Result) {
		last := res.Outputs.Awards[len(res.Outputs.Awards)-1]
		res.Outputs.Awards = append(slices.Clone(res.Outputs.Awards), model.Award{Gen: last.Gen, Product: grid.MaxProducts, MW: 1})
		res.StandIn.Awards = res.Outputs.Awards
	}),
	altering("says that it was told another sum", func(res *signed.Result) {
		res.Boundary.Tallies = slices.Clone(res.Boundary.Tallies)
		res.Boundary.Tallies[0].Below.MW += reserveLieMW
	}),
}

// EntryCheats are agents that misstate their entries, and then cannot run as they bid. They delay an interval until a central solve.
var EntryCheats = []Harm{
	misreporting("bids awards that it does not have", func(_ *impostor, rep *signed.Report, _ *signed.Equivalent) {
		eachEntry(&rep.Values, model.RequirementSum, func(e *model.Entry) { e.BaseMW += reserveLieMW })
	}),
	misreporting("states rooms that nothing can keep", func(_ *impostor, rep *signed.Report, _ *signed.Equivalent) {
		eachEntry(&rep.Values, model.RoomSum, func(e *model.Entry) { e.HighMW -= 1e5 })
	}),
}

// miscounting is a leader that changes every slice of a round that may be the last.
func miscounting(name string, change func(*model.Slice)) Harm {
	return forgery(name, func(f *forger, genuine *signed.Round) map[pool.Party]*signed.Round {
		if genuine.Draft != nil || genuine.Update.Slices[0].Back == nil {
			return nil
		}
		lie := clone(genuine)
		for i := range lie.Update.Slices {
			change(&lie.Update.Slices[i])
		}
		if reflect.DeepEqual(lie.Update, clone(genuine).Update) {
			return nil
		}
		return toAll(f.w.nodes, f.sign(lie))
	})
}

func eachSumOf(kind model.SumKind, change func(*model.PricedSum)) func(*model.Slice) {
	return func(s *model.Slice) {
		for i := range s.Sums {
			if s.Sums[i].Kind == kind {
				change(&s.Sums[i])
			}
		}
	}
}

// mispublishing is a leader that changes the first requirement in a dispatch's head.
func mispublishing(name string, figure func(*model.Cleared) *float64) Harm {
	return forgery(name, func(f *forger, genuine *signed.Round) map[pool.Party]*signed.Round {
		if genuine.Draft == nil {
			return nil
		}
		lie := clone(genuine)
		v := figure(&lie.Draft.Head.Requirements[0])
		*v = model.Rounded(*v+1e-5, model.StepsPerUnit) // which is too little for a reader to tell
		return toAll(f.w.nodes, f.sign(lie))
	})
}

// Miscounters are leaders that each alter one field of the reserves in a round.
var Miscounters = []Harm{
	miscounting("leaves out the tallies", func(s *model.Slice) { s.Tallies = nil }),
	miscounting("miscounts the obligations", func(s *model.Slice) { s.Tallies[0].Whole.RequiredMW++ }),
	miscounting("miscounts the awards", func(s *model.Slice) { s.Tallies[0].Own.MW += 1e-9 }),
	miscounting("miscounts the held awards", func(s *model.Slice) { s.Tallies[0].Below.HeldMW++ }),
	miscounting("miscounts what is taken back", func(s *model.Slice) { s.Tallies[0].Whole.BackMW += 1e-9 }),
	miscounting("raises a requirement's price", eachSumOf(model.RequirementSum, func(s *model.PricedSum) { s.Shadow += 0.01 })),
	miscounting("lowers a requirement", eachSumOf(model.RequirementSum, func(s *model.PricedSum) { s.HighMW++ })),
	miscounting("understates a shortfall", eachSumOf(model.RequirementSum, func(s *model.PricedSum) { s.OverMW /= 2 })),
	miscounting("raises a room's price", eachSumOf(model.RoomSum, func(s *model.PricedSum) { s.Shadow += 0.01 })),
	miscounting("widens a room", eachSumOf(model.RoomSum, func(s *model.PricedSum) { s.HighMW++ })),
}

// Mispublishers each alter one figure of a requirement in a dispatch.
var Mispublishers = []Harm{
	mispublishing("publishes another requirement", func(c *model.Cleared) *float64 { return &c.RequiredMW }),
	mispublishing("publishes other awards", func(c *model.Cleared) *float64 { return &c.MW }),
	mispublishing("publishes other held awards", func(c *model.Cleared) *float64 { return &c.HeldMW }),
	mispublishing("publishes another shortfall", func(c *model.Cleared) *float64 { return &c.ShortMW }),
	mispublishing("publishes another price of reserve", func(c *model.Cleared) *float64 { return &c.Shadow }),
}
