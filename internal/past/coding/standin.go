package coding

import (
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// This file reads the stand-ins of formats 3 and 4, at which an absent region is held across the switch. It only decodes.
// A digest or a signature covers the bytes, and whoever opens the result checks its figures, as for any other stand-in.

// ReadStandIn reads one that a region signed.
func ReadStandIn(c *wire.Coder, f *model.Frozen) {
	ReadEquivalent(c, &f.Equivalent)
	var wired bool
	c.Flags(&wired, &f.GivesWay, &f.Stranded, new(bool)) // the last said that a refit had retired a link
	if wired {
		f.Wiring = new(model.Wiring)
		readWiring(c, f.Wiring)
	}
	if f.GivesWay {
		codeList(c, &f.Guesses, func(g *model.Guess) { codeSparse(c, &g.MW, &g.SpareMW) })
	}
	ReadAbridged(c, f)
}

// ReadEnrolled reads one that a member of format 4 enrolled. It passes over how that differed from the member's last file.
func ReadEnrolled(c *wire.Coder, e *interior.Enrolled) {
	ReadStandIn(c, &e.Frozen)
	codeList(c, &e.Units, func(u *interior.FixedUnit) { readFloats(c, &u.MW, &u.CapacityMW) })
	codeList(c, new([]int), func(branch *int) {
		const hasLimits = 1 << 5
		var flags int
		codeNumbers(c, branch, &flags)
		if flags&hasLimits != 0 {
			readFloats(c, new(float64), new(float64), new(float64))
		}
	})
	codeList(c, &e.Out, func(l *grid.Branch) {
		codeNumbers(c, &l.ID, &l.From, &l.To)
		readFloats(c, &l.MWPerRad, &l.ShiftMW, &l.LimitMW, &l.EmergencyMW)
	})
	c.Fixed(make([]byte, c.Unread()))
}

// ReadEquivalent reads a region's boundary.
func ReadEquivalent(c *wire.Coder, e *model.Equivalent) {
	const gainMark, capacitorsMark = 1 << 63, 1<<63 + 1
	var first uint64
	wire.Uint(c, &first)
	if first < gainMark {
		e.Region = int(first)
	} else {
		wire.Uint(c, &e.Gain)
		wire.Uint(c, &e.Region)
	}
	if first == capacitorsMark {
		codeList(c, &e.Capacitors, func(terms *[]model.Term) { readTerms(c, terms) })
	}
	readNumbers(c, &e.Buses)
	codeList(c, &e.Links, func(l *sparse.Edge) {
		codeNumbers(c, &l.From, &l.To)
		c.Float(&l.Weight)
	})
	codeList(c, &e.Ties, func(t *grid.Tie) {
		readBranch(c, &t.Branch)
		wire.Uint(c, &t.Neighbour)
	})
}

func readWiring(c *wire.Coder, w *model.Wiring) {
	readNumbers(c, &w.Buses)
	codeList(c, &w.Lines, func(l *grid.Branch) { readBranch(c, l) })
	codeList(c, &w.Open, func(l *model.Ends) { codeNumbers(c, &l.From, &l.To) })
	readNumbers(c, &w.Terminals)
	c.Bool(&w.Screened)
	c.Bool(&w.Listed.All)
	readNumbers(c, &w.Listed.Branches)
}

// ReadAbridged reads all of a stand-in but its network.
func ReadAbridged(c *wire.Coder, f *model.Frozen) {
	for _, list := range []*[]float64{&f.InjectionsMW, &f.RelaxedMW, &f.Angles, &f.FineAngles} {
		c.Floats(list)
	}
	ReadRatings(c, &f.Ratings)
	LinkFlows(c, &f.HVDC)
	codeAwards(c, &f.Awards)
	if Marked(c, MaxEntries, false) {
		readSparseList(c, &f.LossesMW)
	}
	readSparseList(c, &f.BusMW)
	if Marked(c, MaxEntries, false) {
		ReadTrade(c, &f.Trade)
		codeList(c, &f.Trade.Unserved, func(l *grid.Load) {
			wire.Uint(c, &l.Bus)
			c.Float(&l.MW)
		})
	}
	readSparseList(c, &f.BackMW)
	c.Bytes((*[]byte)(&f.Idle))
	codeList(c, (*[]contingency.Capacity)(&f.Capacities), func(at *contingency.Capacity) {
		wire.Uint(c, &at.Bus)
		c.Float(&at.MW)
	})
	readRatingList(c, &f.LineRatings)
}

// ReadRatings reads what a region states of its ties, interfaces, links, reserves and losses.
func ReadRatings(c *wire.Coder, r *model.Ratings) {
	if Marked(c, MaxTies, false) {
		readOutside(c, &r.Outside)
	}
	readRatingList(c, &r.Ties)
	codeList(c, &r.Interfaces, func(f *grid.LimitedInterface) {
		wire.Uint(c, &f.ID)
		codeList(c, &f.Branches, func(signed *int) { wire.Int(c, signed) })
		f.MinMW, f.MaxMW = readBound(c, -grid.NoBound()), readBound(c, grid.NoBound())
	})
	codeList(c, (*[]model.Supply)(&r.Supplies), func(s *model.Supply) { *s = readSupply(c) })
	codeList(c, &r.HVDC, func(l *grid.Link) { ReadLink(c, l) })
	codeObligations(c, &r.Obligations)
	codeList(c, &r.Tangents.Pieces, func(t *model.Tangent) { readTangent(c, t) })
	readSparseList(c, &r.Tangents.TieSlopes)
}

func readSupply(c *wire.Coder) model.Supply {
	kinds, kind := []model.Supply{model.Fed, model.Unfed, model.Idle}, 0
	wire.Uint(c, &kind)
	if kind >= len(kinds) {
		c.Fail("a supply is of no known kind")
		return model.Fed
	}
	return kinds[kind]
}

func readTangent(c *wire.Coder, t *model.Tangent) {
	wire.Uint(c, &t.Bus)
	c.Float(&t.WeightMW)
	if Marked(c, MaxBorder, false) {
		readSparseList(c, &t.Fine)
	}
	readTerms(c, &t.Terms)
	codeList(c, &t.Ties, func(w *model.TieWeight) {
		codeNumbers(c, &w.Tie, &w.Bus)
		c.Float(&w.MW)
	})
	readFloats(c, new(float64), new(float64)) // the range of its factors
}

func readOutside(c *wire.Coder, f *grid.OutsideFigures) {
	codeInterchange(c, &f.Interchange)
	codeSparse(c, &f.LoopMW, &f.ReturnMW, &f.AllReturnMW)
	wire.Uint(c, &f.Interval)
	codeList(c, &f.Ends, func(e *grid.LinkEnd) { codeNumbers(c, &e.Link, &e.Region) })
	codeList(c, &f.Followed, func(l *grid.Followed) {
		codeNumbers(c, &l.Network, &l.Link)
		c.Float(&l.PerMW)
		codeSparse(c, &l.FixedMW)
	})
}

// ReadTrade reads a region's shares of the outside networks, and of the links to those.
func ReadTrade(c *wire.Coder, t *grid.Trade) {
	readShares := func(shares *[]grid.Gateway) {
		codeList(c, shares, func(g *grid.Gateway) {
			wire.Uint(c, &g.Bus)
			c.Float(&g.Share)
		})
	}
	codeList(c, &t.Networks, func(o *grid.Outside) {
		wire.Uint(c, &o.ID)
		c.Float(&o.ExportMW)
		c.Bool(&o.Scheduled)
		readShares(&o.Gateways)
	})
	codeList(c, &t.Links, func(l *grid.OutsideLink) {
		ReadLink(c, &l.Link)
		c.Float(&l.ScheduledMW)
		for side := range l.Ends {
			wire.Uint(c, &l.Ends[side].Network)
			readShares(&l.Ends[side].Shares)
		}
	})
}

// ReadLink reads an HVDC link, as one of its ends states it.
func ReadLink(c *wire.Coder, l *grid.Link) {
	codeNumbers(c, &l.ID, &l.From, &l.To, &l.FromRegion, &l.ToRegion)
	codeSparse(c, &l.Loss0MW, &l.Loss1, &l.C2, &l.C1, &l.C0)
	codeList(c, (*[]grid.Point)(&l.Curve), func(p *grid.Point) { readFloats(c, &p.MW, &p.Price) })
	c.Bool(&l.InService)
	c.Bool(&l.Reach.Bounded)
	codeSparse(c, &l.MinMW, &l.MaxMW, &l.Reach.LowMW, &l.Reach.HighMW, &l.InForceMW)
	wire.Uint(c, &l.Interval)
}

func readBranch(c *wire.Coder, b *grid.Branch) {
	codeNumbers(c, &b.ID, &b.From, &b.To)
	c.Bool(&b.InService)
	c.Float(&b.MWPerRad)
	codeSparse(c, &b.ShiftMW)
}

func readTerms(c *wire.Coder, terms *[]model.Term) {
	codeList(c, terms, func(t *model.Term) {
		wire.Uint(c, &t.Bus)
		c.Float(&t.MWPerRad)
	})
}

func readRatingList(c *wire.Coder, list *[]model.Rating) {
	codeList(c, list, func(r *model.Rating) { r.LimitMW, r.EmergencyMW = readRating(c), readRating(c) })
}

// readRating reads 1 more than a count of hundredths, or else a zero and a float.
func readRating(c *wire.Coder) (mw float64) {
	var short uint64
	wire.Uint(c, &short)
	if short > 0 {
		return float64(short-1) / 100
	}
	c.Float(&mw)
	return mw
}

func readBound(c *wire.Coder, none grid.Bound) grid.Bound {
	var limited bool
	c.Bool(&limited)
	if limited {
		c.Float((*float64)(&none))
	}
	return none
}

func readFloats(c *wire.Coder, figures ...*float64) {
	for _, v := range figures {
		c.Float(v)
	}
}

func readNumbers(c *wire.Coder, list *[]int) { wire.Each(c, list, MaxEntries, wire.Uint[int]) }

func readSparseList(c *wire.Coder, list *[]float64) {
	codeList(c, list, func(v *float64) { codeSparse(c, v) })
}
