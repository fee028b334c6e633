package sim

import (
	"math"
	"reflect"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The parties in this file lie about HVDC links.

// tollPrice is what a liar adds to a link's cost, in $/MWh.
const tollPrice = 3

// eachLink changes what a report states of its links. The report shares them with its honest region.
func eachLink(rep *signed.Report, change func(*grid.Link)) {
	links := slices.Clone(rep.Values.Ratings.HVDC)
	for i := range links {
		change(&links[i])
	}
	rep.Values.Ratings.HVDC = links
}

func (s Scheme) distortLinks(m *signed.Objects) {
	for i := 0; s == FreedLinks && i < len(m.StandIns); i++ {
		for k := range m.StandIns[i].HVDC {
			m.StandIns[i].HVDC[k].MW -= 0.25
		}
	}
	for _, rep := range m.Reports {
		eachLink(rep, func(l *grid.Link) {
			switch s {
			case DeratedLinks:
				l.MaxMW -= 0.25
			case FreedLinks:
				l.InForceMW -= 0.25
			case TrippedLinks:
				l.InService = false
			case TolledLinks:
				l.C1 += tollPrice
			}
		})
	}
}

func (s Scheme) hideTolls(u *model.Update) {
	for i := 0; s == TolledLinks && i < len(u.Slices); i++ {
		for k := range u.Slices[i].HVDC {
			u.Slices[i].HVDC[k].C1 -= tollPrice
		}
	}
}

// misstateLinks changes a draft that has been bound, and binds the change.
func (s Scheme) misstateLinks(d *dispatch.Draft) {
	if s != UnlistedLinks && s != ShiftedLinkPayments {
		return
	}
	for i := range d.Parts {
		p := &d.Parts[i]
		if s == UnlistedLinks && !d.Head.Covers(p.Region) {
			p.Listing.HVDC = nil
		}
		for k, x := range p.Exchanges {
			if s == ShiftedLinkPayments && x.LinksPerH != 0 {
				p.Exchanges[k].LinksPerH = model.RoundedPerH(x.LinksPerH - math.Copysign(1, x.LinksPerH))
			}
		}
	}
	d.Head.Parts = dispatch.PartsTree(d.Parts).Root()
}

// cheatingOnLinks is an agent that changes its links in each report from some round on.
func cheatingOnLinks(name string, from uint64, change func(*grid.Link)) Harm {
	return misreporting(name, func(_ *impostor, rep *signed.Report, _ *signed.Equivalent) {
		if rep.Round >= from {
			eachLink(rep, change)
		}
	})
}

// LinkCheats are agents that state another link than they enrolled, or than they opened the interval with.
var LinkCheats = []Harm{
	cheatingOnLinks("adds a toll to its link", 0, func(l *grid.Link) { l.C1 += tollPrice }),
	cheatingOnLinks("hides its link's losses", 0, func(l *grid.Link) { l.Loss0MW = 0 }),
	cheatingOnLinks("derates its link once it has seen prices", 1, func(l *grid.Link) { l.MaxMW-- }),
	cheatingOnLinks("trips its link once it has seen prices", 1, func(l *grid.Link) { l.InService = false }),
	cheatingOnLinks("gives its link another ramp", 1, func(l *grid.Link) { l.Reach = grid.Reach{Bounded: true} }),
	cheatingOnLinks("gives its link another MW in force", 1, func(l *grid.Link) { l.InForceMW++ }),
	cheatingOnLinks("gives its link another date", 1, func(l *grid.Link) { l.Interval++ }),
	altering("leaves its link to be held elsewhere", func(res *signed.Result) {
		res.StandIn.HVDC = slices.Clone(res.StandIn.HVDC)
		res.StandIn.HVDC[0].MW--
	}),
	altering("says that its link is held", func(res *signed.Result) { res.Boundary.HeldHVDC = res.StandIn.HVDC }),
	altering("publishes less on its link", func(res *signed.Result) {
		res.Boundary.HVDC = *clone(&res.Boundary.HVDC)
		res.Boundary.HVDC[0].TakenMW[0]--
		res.StandIn.HVDC = res.Boundary.HVDC.Published()
	}),
	altering("leaves a stand-in with another terminal", func(res *signed.Result) {
		w := clone(res.StandIn.Wiring)
		w.Terminals, res.StandIn.Wiring = w.Buses, w
	}),
}

// misrouting is a leader that changes what it tells every region of its links.
func misrouting(name string, change func(*model.LinkFlow)) Harm {
	return forgery(name, func(f *forger, genuine *signed.Round) map[pool.Party]*signed.Round {
		if genuine.Draft != nil {
			return nil
		}
		lie := clone(genuine)
		for i := range lie.Update.Slices {
			for k := range lie.Update.Slices[i].HVDC {
				change(&lie.Update.Slices[i].HVDC[k])
			}
		}
		if reflect.DeepEqual(lie.Update, clone(genuine).Update) { // an ADMM round has no take-back to alter
			return nil
		}
		return toAll(f.w.nodes, f.sign(lie))
	})
}

// Misrouters are leaders that each alter one field of the links in a round.
var Misrouters = []Harm{
	misrouting("moves a link's MW", func(f *model.LinkFlow) { f.TakenMW[0] -= 0.01 }),
	misrouting("widens a link's limits", func(f *model.LinkFlow) { f.MaxMW++ }),
	misrouting("makes up a link's relief", func(f *model.LinkFlow) { f.Reliefs[0] = model.Relief{LowMW: 1, HighMW: 1} }),
	misrouting("makes up a link's help", func(f *model.LinkFlow) { f.HelpMW++ }),
	misrouting("changes a link's losses", func(f *model.LinkFlow) { f.Loss0MW++ }),
	misrouting("takes back more of a link", func(f *model.LinkFlow) {
		for k := range f.BackMW {
			f.BackMW[k] -= 0.01
		}
	}),
}
