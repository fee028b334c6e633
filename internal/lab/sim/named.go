package sim

import (
	"reflect"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The parties in this file lie about named contingencies.

// misnoting is an agent that changes what its notes add for them, in each report from some round on.
func misnoting(name string, from uint64, change func(*contingency.Hidden)) Harm {
	return misreporting(name, func(_ *impostor, rep *signed.Report, _ *signed.Equivalent) {
		if rep.Round >= from && rep.Values.Note != nil {
			rep.Values.Note = clone(rep.Values.Note)
			change(&rep.Values.Note.Hidden)
		}
	})
}

func addToEach(list []float64, mw float64) {
	for i := range list {
		list[i] += mw
	}
}

// NamedCheats are agents that give two accounts of their idle buses, or of their hidden lines.
var NamedCheats = []Harm{
	misnoting("has no idle bus once it has seen prices", 1, func(h *contingency.Hidden) { h.Idle = nil }),
	misnoting("tells the replicas of no idle bus", 0, func(h *contingency.Hidden) { h.Idle = nil }),
	misnoting("tells the replicas of higher ratings", 0, func(h *contingency.Hidden) { addToEach(h.HiddenRatesMW, 1) }),
	misnoting("tells the replicas of other flows", 0, func(h *contingency.Hidden) { addToEach(h.HiddenMW, -0.01) }),
	misnoting("tells the replicas of another take-back", 0, func(h *contingency.Hidden) { addToEach(h.HiddenBackMW, -0.01) }),
	altering("leaves a stand-in with no idle bus", func(res *signed.Result) { res.StandIn.Idle = nil }),
	misreporting("calls all its buses idle", func(_ *impostor, rep *signed.Report, _ *signed.Equivalent) {
		all := contingency.Bitmap{0xff}
		if rep.Values.Note != nil {
			rep.Values.Note = clone(rep.Values.Note)
			rep.Values.Note.Idle = all
		}
		if rep.Result != nil {
			rep.Result.StandIn.Idle = all
		}
	}),
	altering("miscounts its named contingencies", func(res *signed.Result) { res.Boundary.Named.Skipped++ }),
}

// misnaming is a leader that changes the first update in which that makes a difference.
func misnaming(name string, change func(*model.Update)) Harm {
	return forgery(name, func(f *forger, genuine *signed.Round) map[pool.Party]*signed.Round {
		if genuine.Draft != nil {
			return nil
		}
		lie := clone(genuine)
		if change(lie.Update); reflect.DeepEqual(lie.Update, clone(genuine).Update) {
			return nil
		}
		return toAll(f.w.nodes, f.sign(lie))
	})
}

// Misnamers are leaders whose rounds the witnesses must refuse.
var Misnamers = []Harm{
	misnaming("miscounts the named contingencies", func(u *model.Update) { u.Slices[0].Named.Checked++ }),
	misnaming("raises the shares of named pairs", func(u *model.Update) { RaisedShares.Pairs(u.Pairs) }),
}

func dropFirstNamed(pairs []contingency.Pair) []contingency.Pair {
	return slices.DeleteFunc(pairs, func(p contingency.Pair) bool { return p.Outage == grid.NamedOutage(1) })
}

// hidingFirstNamed drops the pairs of named contingency 1, and has every docket cover that up.
func hidingFirstNamed(name string, change func(*contingency.Docket)) PairLie {
	return PairLie{Name: name, Pairs: dropFirstNamed, Brief: func(b *contingency.Brief) { change(b.Docket) }}
}

// withholdOthers leaves a docket only the starts that show nothing, which are those of its reader's own lists.
func withholdOthers(d *contingency.Docket) {
	d.Starts = slices.DeleteFunc(d.Starts, func(s contingency.Start) bool { return len(s.Entries) > 0 })
}

// skipAll has a docket say that no named contingency is guarded against.
func skipAll(d *contingency.Docket) {
	clear(d.Tops)
	d.Starts = nil
}

// RaisedShares is RaisedFactors for named contingencies.
var RaisedShares = PairLie{Name: " with shares 0.1% up", Pairs: eachPair(func(p *contingency.Pair) {
	p.Shares = slices.Clone(p.Shares)
	for i := range p.Shares {
		p.Shares[i].Factor *= 1.001
		p.Factor = contingency.LargestShare(p.Shares)
	}
})}

// NamedLies are those of all the replicas together.
var NamedLies = []PairLie{
	RaisedShares,
	hidingFirstNamed(" that drops a named contingency", func(*contingency.Docket) {}),
	hidingFirstNamed(" that withholds it", withholdOthers),
	hidingFirstNamed(" that says that it is out of service", func(d *contingency.Docket) {
		skipAll(d)
		d.Shared = nil
	}),
	hidingFirstNamed(" that says that it is skipped", skipAll),
	hidingFirstNamed(" that understates it", func(d *contingency.Docket) {
		withholdOthers(d)
		for list, g := range d.Tops {
			d.Tops[list] = min(g, 1)
		}
	}),
	hidingFirstNamed(" that calls every region idle", func(d *contingency.Docket) { clear(d.Busy) }),
}
