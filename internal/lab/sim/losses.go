package sim

import (
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The parties in this file lie about losses. Every region must have one piece, and that must have losses.

// The schemes for losses. Each is at one region, which depends on the seed.
const (
	// PhantomLosses solves as if a region lost more, and tells it so. UntoldLosses tells it its true sum, so that its
	// addition is wrong. UnsummedLosses has every addition right, so that only the island's equation is wrong.
	PhantomLosses  Scheme = "phantom losses"
	UntoldLosses   Scheme = "untold losses"
	UnsummedLosses Scheme = "unsummed losses"
	// These solve with another weight for a region, another slope on its ties, or another cap.
	HeavierWeight  Scheme = "heavier weight"
	SteeperTies    Scheme = "steeper ties"
	LoweredLossCap Scheme = "lowered loss cap"
	// CountedOpenTie weighs all a region's ties, and tells it that none is open. DroppedClosedTie leaves out the first, and calls that open.
	CountedOpenTie   Scheme = "counted open tie"
	DroppedClosedTie Scheme = "dropped closed tie"
	// SkewedMean solves as if a region's buses had another mean price, and UnsummedMean hides that as UnsummedLosses does.
	SkewedMean   Scheme = "skewed mean"
	UnsummedMean Scheme = "unsummed mean"
	// BentParts changes the loss parts of a region's prices, and ShiftedParts those of all. Every addition is right.
	BentParts    Scheme = "bent parts"
	ShiftedParts Scheme = "shifted parts"
	// UnlistedLosses publishes other losses than were cleared.
	UnlistedLosses Scheme = "unlisted losses"

	// These call regions absent, and then publish other losses for one, or other parts of its prices.
	ChangedHeldLosses Scheme = "changed held losses"
	ChangedHeldParts  Scheme = "changed held parts"
)

// The sizes of those lies, in MW and in shares of a price.
const lossLieMW, lossLieShare = 1e-3, 1e-6

// distortLosses takes objects that it may change.
func (j *junta) distortLosses(m *signed.Objects) {
	r := &m.Reports[j.reserveVictim()%len(m.Reports)].Values
	switch pieces := r.Ratings.Tangents.Pieces; j.scheme {
	case CountedOpenTie: // as if the ties were lines
		r.Intakes[0] = r.WholeIntake(0, nil)
		r.Entries[0].BaseMW -= pieces[0].TiesMW(nil)
		pieces[0].WeightMW, pieces[0].Ties = pieces[0].WholeMW(nil), nil
	case DroppedClosedTie:
		pieces[0].Ties = pieces[0].Ties[1:]
	case PhantomLosses, UntoldLosses, UnsummedLosses:
		r.Entries[0].BaseMW += lossLieMW
	case HeavierWeight:
		pieces[0].WeightMW += lossLieMW
	case SteeperTies:
		r.Ratings.Tangents.TieSlopes[0] += lossLieShare
	case SkewedMean, UnsummedMean:
		r.Intakes[0].OnEntry += lossLieShare
	}
}

// retallyLosses hides a distortion from the regions that could see it most easily.
func (j *junta) retallyLosses(u *model.Update, inputs []model.Input) {
	switch j.scheme {
	case CountedOpenTie:
		u.Slices[j.reserveVictim()].Losses.Open = nil
	case DroppedClosedTie:
		u.Slices[j.reserveVictim()].Losses.Open = model.OpenTies{0}
	}
	if u.Slices[0].Losses == nil || u.Slices[0].Back == nil {
		return
	}
	shiftParts := func(l *model.Losses) {
		l.FineParts, l.Pieces[0].Own.Part = nil, l.Pieces[0].Own.Part+lossLieShare
		for bus := range l.Parts {
			l.Parts[bus] += lossLieShare
		}
	}
	victim := u.Slices[j.reserveVictim()].Losses
	switch p := &victim.Pieces[0]; j.scheme {
	case UntoldLosses:
		p.Own.MW -= lossLieMW
		return
	case UnsummedLosses:
		p.Own.MW -= lossLieMW
	case UnsummedMean:
		p.Own = p.Own.Plus(model.LossTally{MW: -lossLieShare * p.TakenMW(), Price: -lossLieShare * p.Price, Part: -lossLieShare})
	case BentParts:
		shiftParts(victim)
	case ShiftedParts:
		for _, s := range u.Slices {
			shiftParts(s.Losses)
		}
	default:
		return
	}
	addUpLosses(u, inputs, 0)
}

// addUpLosses makes the tallies of a region, and of all below it, follow from their own.
func addUpLosses(u *model.Update, inputs []model.Input, i int) {
	s, e := &u.Slices[i], inputs[i].Ward()
	p := &s.Losses.Pieces[0]
	p.Below = p.Alone()
	for k, tie := range e.Ties {
		far := slices.IndexFunc(inputs, func(in model.Input) bool { return in.Region == tie.Neighbour })
		bus, isFrom := model.OwnEnd(e.Buses, &tie)
		farBus, _ := model.OwnEnd(inputs[far].Ward().Buses, &tie)
		perRad := inputs[i].Ratings().Tangents.TieSlopes[k] * tie.MWPerRad
		if !isFrom {
			perRad = -perRad
		}
		p.Below.MW += perRad * (s.Angles[bus] - u.Slices[far].Angles[farBus])
		p.Below.BackMW += perRad * (s.Back.Angles[bus] - u.Slices[far].Back.Angles[farBus])
		if placed := s.Islands[k]; placed.Depth > 0 && placed.FromBelow != isFrom {
			addUpLosses(u, inputs, far)
			p.Below = p.Below.Plus(u.Slices[far].Losses.Pieces[0].Below)
		}
	}
}

// misstateLosses changes a draft that has been bound, and binds the change.
func (s Scheme) misstateLosses(d *dispatch.Draft) {
	switch p := &d.Parts[0]; s {
	case UnlistedLosses:
		p.Listing.Lost = slices.Clone(p.Listing.Lost)
		nudge(&p.Listing.Lost[0].MW)
	case ChangedHeldLosses:
		nudge(&p.Outputs.LossMW)
	case ChangedHeldParts:
		p.Outputs.Parts = slices.Clone(p.Outputs.Parts)
		nudge(&p.Outputs.Parts[1].Loss)
	default:
		return
	}
	d.Head.Parts = dispatch.PartsTree(d.Parts).Root()
}

// nudge moves a published figure by too little for a reader to tell.
func nudge(x *float64) { *x = model.Rounded(*x+3*model.LastDecimal, model.StepsPerUnit) }

// rewording is an agent that changes its own copy of each report's values.
func rewording(name string, change func(round uint64, r *model.Report)) Harm {
	return misreporting(name, func(_ *impostor, rep *signed.Report, _ *signed.Equivalent) {
		if rep.Values.Disclosure == nil {
			rep.Values = *clone(&rep.Values)
			change(rep.Round, &rep.Values)
		}
	})
}

// LossCheats are agents that each misstate one thing of their losses.
var LossCheats = []Harm{
	rewording("changes its weight once it has seen prices", func(round uint64, r *model.Report) {
		r.Ratings.Tangents.Pieces[0].WeightMW += float64(round)
	}),
	rewording("changes its intake once it has seen prices", func(round uint64, r *model.Report) {
		r.Intakes[0].OnEntry += float64(round) * lossLieShare
	}),
	rewording("takes no share of the losses", func(_ uint64, r *model.Report) { clear(r.Intakes[0].ShiftFactors) }),
	rewording("has no intake", func(_ uint64, r *model.Report) { r.Intakes = nil }),
	rewording("misnames the entry of its losses", func(_ uint64, r *model.Report) { r.Entries[0].ID++ }),
	rewording("has a negative weight", func(_ uint64, r *model.Report) { r.Ratings.Tangents.Pieces[0].WeightMW = -1 }),
	rewording("puts a tie's weight at no bus", func(_ uint64, r *model.Report) { r.Ratings.Tangents.Pieces[0].Ties[0].Bus += 2 }),
	rewording("changes a tie's weight once it has seen prices", func(round uint64, r *model.Report) {
		r.Ratings.Tangents.Pieces[0].Ties[0].MW += float64(round)
	}),
	rewording("has an absurd slope on a tie", func(_ uint64, r *model.Report) { r.Ratings.Tangents.TieSlopes[0] = 1e6 }),
	rewording("has losses that follow where angles are measured from", func(_ uint64, r *model.Report) {
		r.Ratings.Tangents.Pieces[0].Terms = []model.Term{{MWPerRad: 1}}
	}),
	altering("publishes other losses", func(res *signed.Result) { nudge(&res.Outputs.LossMW) }),
	altering("publishes no parts of its prices", func(res *signed.Result) { res.Outputs.Parts = nil }),
	altering("publishes another price of energy", func(res *signed.Result) {
		res.Outputs.Parts = slices.Clone(res.Outputs.Parts)
		nudge(&res.Outputs.Parts[1].Energy)
	}),
	altering("publishes other loss parts", func(res *signed.Result) {
		res.Outputs.Parts = slices.Clone(res.Outputs.Parts)
		for i := range res.Outputs.Parts {
			nudge(&res.Outputs.Parts[i].Loss)
		}
	}),
	altering("says that it was told another sum", func(res *signed.Result) {
		res.Boundary.Losses = clone(res.Boundary.Losses)
		res.Boundary.Losses.Pieces[0].Below.MW += lossLieMW
	}),
	altering("shows its neighbours another slope", func(res *signed.Result) {
		res.Boundary.Ratings.Tangents = *clone(&res.Boundary.Ratings.Tangents)
		res.Boundary.Ratings.Tangents.TieSlopes[0] += lossLieShare
	}),
}

// TangentCheats are agents whose reports do not follow from their points. They delay an interval until a central solve.
var TangentCheats = []Harm{
	rewording("bids losses that it does not have", func(_ uint64, r *model.Report) { r.Entries[0].BaseMW++ }),
	rewording("says that its losses make more than themselves", func(_ uint64, r *model.Report) { r.Intakes[0].OnEntry = 900 }),
}

// mislosing is a leader that changes one figure of every region's losses in a round.
func mislosing(name string, figure func(*model.Losses) *float64, by float64) Harm {
	return miscounting(name, func(s *model.Slice) { *figure(s.Losses) += by })
}

// Mislosers are leaders that each alter one field of the losses in a round.
var Mislosers = []Harm{
	miscounting("leaves out the losses", func(s *model.Slice) { s.Losses = nil }),
	miscounting("adds a piece", func(s *model.Slice) { s.Losses.Pieces = append(s.Losses.Pieces, model.PieceLosses{}) }),
	miscounting("names another island", func(s *model.Slice) { s.Losses.Pieces[0].Bus++ }),
	miscounting("calls a tie open", func(s *model.Slice) { s.Losses.Open = model.OpenTies{0} }),
	mislosing("raises the cap", func(l *model.Losses) *float64 { return &l.Cap }, 1),
	mislosing("raises the weight", func(l *model.Losses) *float64 { return &l.Pieces[0].WeightMW }, lossLieMW),
	mislosing("raises the losses", func(l *model.Losses) *float64 { return &l.Pieces[0].MW }, lossLieMW),
	mislosing("raises the price of energy", func(l *model.Losses) *float64 { return &l.Pieces[0].Price }, 0.01),
	mislosing("takes back more of the losses", func(l *model.Losses) *float64 { return &l.Pieces[0].BackMW }, lossLieMW),
	mislosing("takes back more of their price", func(l *model.Losses) *float64 { return &l.Pieces[0].BackPrice }, 0.01),
	mislosing("miscounts a region's weight", func(l *model.Losses) *float64 { return &l.Pieces[0].Own.WeightMW }, 1e-9),
	mislosing("miscounts a region's losses", func(l *model.Losses) *float64 { return &l.Pieces[0].Own.MW }, 1e-9),
	mislosing("miscounts a region's mean price", func(l *model.Losses) *float64 { return &l.Pieces[0].Own.Price }, 1e-9),
	mislosing("misadds what is taken back", func(l *model.Losses) *float64 { return &l.Pieces[0].Below.BackMW }, 1e-9),
	mislosing("misadds the loss parts", func(l *model.Losses) *float64 { return &l.Pieces[0].Below.Part }, 1e-9),
	mislosing("raises a loss part", func(l *model.Losses) *float64 { return &l.Parts[0] }, lossLieShare),
}
