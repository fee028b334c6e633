package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// A group is some intervals that are alike, the quickest first.
type group struct {
	name string
	all  []*figures
}

// typical is the median interval, or the quicker of the middle two.
func (g group) typical() *figures { return percentile(g.all, 50) }

// slowest begins the slowest 1%: it is the third slowest of 300, and the slowest of 100 or fewer.
func (g group) slowest() *figures { return g.all[len(g.all)-1-(len(g.all)-1)/100] }

// mean is that of a tally which each interval has.
func (g group) mean(of func(f *figures, t tally)) tally {
	sum := tally{}
	for _, f := range g.all {
		t := tally{}
		of(f, t)
		sum.add(t, 1/float64(len(g.all)))
	}
	return sum
}

// A page takes tables in Markdown.
type page struct{ io.Writer }

func (p page) table(title string, head ...string) {
	fmt.Fprintf(p, "\n### %s\n\n", title)
	p.row(head...)
	p.row(slices.Repeat([]string{"---"}, len(head))...)
}

func (p page) row(cells ...string) { fmt.Fprintf(p, "| %s |\n", strings.Join(cells, " | ")) }

func fixed(v float64) string   { return fmt.Sprintf("%.2f", v) }
func percent(v float64) string { return fmt.Sprintf("%.0f", 100*v) }

// shares names the largest parts of a tally.
func shares(t tally, most int) string {
	var parts []string
	for _, name := range t.ranked()[:min(most, len(t))] {
		if t[name] > t.total()/25 {
			parts = append(parts, fmt.Sprintf("%s %s%%", name, percent(t[name]/t.total())))
		}
	}
	return strings.Join(parts, ", ")
}

func (p page) summary(groups []group) {
	p.times(groups)
	p.paths(groups)
	p.phases(groups)
	p.states(groups)
	p.tails(groups)
	p.bytes(groups)
	p.machines(groups)
}

func (p page) times(groups []group) {
	p.table("Time and limit, s", "case", "n", "rounds", "typical", "slowest 1%", "limit", "distance + bytes + mathematics + syncs",
		"typical / limit", "limit in two rounds", "withheld from the leader, %")
	for _, g := range groups {
		var rounds []int
		count := fmt.Sprint(len(g.all))
		for _, f := range g.all {
			if rounds = append(rounds, len(f.rounds)); !f.saved {
				count += fmt.Sprintf(", **%d refused**", f.number)
			}
		}
		span := fmt.Sprint(slices.Min(rounds))
		if most := slices.Max(rounds); most > slices.Min(rounds) {
			span += fmt.Sprint(" to ", most)
		}
		t, s := g.typical(), g.slowest()
		l := t.played
		parts := fmt.Sprintf("%.2f + %.2f + %.2f + %.2f", l.distance, l.bytes, l.mathematics, l.syncs)
		withheld := func(f *figures) string { return percent(f.withheld[f.leaderAt(f.to).machine]) }
		p.row(g.name, count, span, fixed(t.length()), fixed(s.length()), fixed(l.total()), parts,
			fmt.Sprintf("%.1f", t.length()/l.total()), fixed(t.shortest.total()), withheld(t)+"; "+withheld(s))
	}
}

func (p page) paths(groups []group) {
	p.table("The critical path, mean s", slices.Concat([]string{"case"}, pathColumns, []string{"in all"})...)
	for _, g := range groups {
		mean := g.mean(func(f *figures, t tally) {
			for _, l := range f.legs {
				t[l.column] += l.seconds
			}
		})
		cells := []string{g.name}
		for _, column := range pathColumns {
			cells = append(cells, fixed(mean[column]))
		}
		p.row(append(cells, fixed(mean.total()))...)
	}
}

func (f *figures) marks(ph *phase) string {
	switch {
	case ph.group == "":
		return ""
	case ph.ends == nil:
		return fixed(ph.last - f.from)
	}
	return fmt.Sprintf("%.2f / %.2f / %.2f", ph.half-f.from, ph.most-f.from, ph.last-f.from)
}

func (p page) phases(groups []group) {
	p.table("Phases: half / 90% / last, s", "case", "interval", "opening reports in", "last update out", "its answers in",
		"copies out", "seals in", "confirmations in", "verified")
	for _, g := range groups {
		for i, f := range slices.Compact([]*figures{g.typical(), g.slowest()}) {
			cells := []string{[]string{g.name, "its slowest"}[i], fmt.Sprint(f.number)}
			for _, name := range []string{"opening", "update", "answers", "copies", "seals", "confirmations", "verified"} {
				cells = append(cells, f.marks(f.lastOf(name)))
			}
			p.row(cells...)
		}
	}
}

func (p page) states(groups []group) {
	p.table("Up to the 90%, % of the time: the mean agent's; the leader's", append([]string{"case"}, states...)...)
	for _, g := range groups {
		agents := g.overPhases(func(_ *figures, ph *phase) tally { return ph.agents })
		leader := g.overPhases(func(_ *figures, ph *phase) tally { return ph.leader })
		cells := []string{g.name}
		for _, state := range states {
			cells = append(cells, percent(agents[state]/agents.total())+"; "+percent(leader[state]/leader.total()))
		}
		p.row(cells...)
	}
}

func (g group) overPhases(of func(*figures, *phase) tally) tally {
	return g.mean(func(f *figures, t tally) {
		for _, ph := range f.phases {
			t.add(of(f, ph), 1)
		}
	})
}

func (p *party) described() string { return fmt.Sprintf("%s (%d buses)", p.name, p.start.Buses) }

func (p page) tails(groups []group) {
	p.table("Why the last were last", "case", "tails, mean s", "in which phases", "where the last agent lost most", "which agent", "its machine")
	for _, g := range groups {
		by := func(key func(*phase) string) tally {
			return g.overPhases(func(f *figures, ph *phase) tally {
				if ph.straggler == nil {
					return nil
				}
				return tally{key(ph): f.tail(ph)}
			})
		}
		phases := by(func(ph *phase) string { return ph.group })
		p.row(g.name, fixed(phases.total()), shares(phases, 2), shares(by(func(ph *phase) string { return ph.why }), 4),
			shares(by(func(ph *phase) string { return ph.straggler.described() }), 2),
			shares(by(func(ph *phase) string { return ph.straggler.machine }), 1))
	}
}

func (p page) bytes(groups []group) {
	p.table("Bytes, mean MB", append([]string{"case"}, lines...)...)
	for _, g := range groups {
		cells := []string{g.name}
		for _, line := range lines {
			mean := g.mean(func(f *figures, t tally) { t.add(f.bytes[line], 1e-6) })
			cells = append(cells, fmt.Sprintf("**%.2f**: %s", mean.total(), shares(mean, 4)))
		}
		p.row(cells...)
	}
}

func (p page) machines(groups []group) {
	p.table("Machines", "case", "processor s: leader", "witnesses", "agents", "clocks differ by, ms", "withheld from each, %")
	for _, g := range groups {
		used := g.mean(func(f *figures, t tally) { t.add(f.processor, 1) })
		withheld := g.mean(func(f *figures, t tally) { t.add(f.withheld, 1) })
		var each []string
		for _, host := range slices.Sorted(maps.Keys(withheld)) {
			each = append(each, host+" "+percent(withheld[host]))
		}
		p.row(g.name, fixed(used["leader"]), fixed(used["witness"]), fixed(used["agent"]),
			fmt.Sprintf("%.1f", 1000*g.typical().skew()), strings.Join(each, ", "))
	}
}

// details has every phase of one interval, and its critical path leg by leg.
func (p page) details(name string, f *figures) {
	title := fmt.Sprintf("%s: interval %d, %.2f s", name, f.number, f.length())
	p.table(title, "round", "phase", "agents", "half / 90% / last", "the last, and why", "the agents up to 90%", "the leader")
	for _, ph := range f.phases {
		var round, count, last string
		if ph.round > 0 {
			round = fmt.Sprint(ph.round)
		}
		if ph.straggler != nil {
			count, last = fmt.Sprint(len(ph.ends)), ph.straggler.described()+"; "+ph.why
		}
		p.row(round, ph.group, count, f.marks(ph), last, shares(ph.agents, 3), shares(ph.leader, 3))
	}
	p.table("Its critical path", "at, s", "ms", "on", "where")
	for _, l := range slices.SortedStableFunc(slices.Values(f.legs), func(a, b leg) int { return cmp.Compare(a.at, b.at) }) {
		if l.seconds > f.length()/200 {
			p.row(fmt.Sprintf("%.3f", l.at-f.from), fmt.Sprintf("%.0f", 1000*l.seconds), l.String(), l.where)
		}
	}
}
