package admin

import (
	"fmt"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// AmendmentFacts are what a script is told of an amendment.
type AmendmentFacts struct {
	Amendment pool.Hash `json:"amendment"`
	Version   int       `json:"version"`
	Reason    string    `json:"reason"`
	Changes   []string  `json:"changes"`
	Exact     []string  `json:"exact_changes"`
	Needs     int       `json:"consents_needed"`
}

// Amendment says what a would do. It compares the two rosters rather than
// reading a's fields, so nothing that takes effect can go unmentioned.
func (r *Report) Amendment(p *pool.Pool, a *pool.Amendment, next *pool.Roster) AmendmentFacts {
	now := p.Current()
	changes := append(rosterChanges(now, next), timingChanges(p, a, time.Now())...)
	facts := AmendmentFacts{a.Digest(), a.Version, a.Reason, changes, exactChanges(now, next), now.ConsentsNeeded()}
	r.Say("Amendment %s makes version %d of pool %q.\nIts author's reason: %q", facts.Amendment, a.Version,
		p.Founding.Name, a.Reason)
	for _, change := range facts.Changes {
		r.Say("  - %s", change)
	}
	if len(facts.Exact) > 0 {
		r.Say("In the terms of pool.json, exactly this changes:")
	}
	for _, change := range facts.Exact {
		r.Say("    %s", change)
	}
	r.looseTies(next)
	r.unknownBranches(next)
	r.tightLimits(next)
	r.Say("It needs the consent of %d of the %s.", now.ConsentsNeeded(), Plural(len(now.Agents), "operator",
		"operators"))
	if len(a.Enrol) > 0 {
		r.Say("Anyone can make a key in another's name: check each new one with its owner.")
	}
	return facts
}

func rosterChanges(now, next *pool.Roster) []string {
	var changes []string
	if next.Format != now.Format {
		changes = append(changes, fmt.Sprintf("the format becomes version %d for good (it was %d), and a program "+
			"that does not know it can take no part", next.Format, now.Format))
	}
	for _, m := range now.Members() {
		if next.Member(m.Party) == nil {
			changes = append(changes, memberTitle(m)+" leaves the pool")
		}
	}
	for _, m := range next.Members() {
		old := now.Member(m.Party)
		if m != old && m.Vault != nil {
			changes = append(changes, memberTitle(m)+" "+vaultStartChange(*m.Vault))
		}
		if old == nil {
			changes = append(changes, fmt.Sprintf("%s joins with %s, and key %s", memberTitle(m), memberOutline(m),
				pool.Hash(m.Keys.Message)))
			continue
		}
		for _, change := range memberChanges(old, m) {
			changes = append(changes, memberTitle(old)+" "+change)
		}
		if standInDigest(now, m.Party) != standInDigest(next, m.Party) {
			changes = append(changes, memberTitle(old)+" enrols a new stand-in, which only the replicas can read")
		}
	}
	others := next.Settings
	others.Market = now.Settings.Market
	if !now.Settings.Equal(others) || rulesOf(now) != rulesOf(next) {
		changes = append(changes, fmt.Sprintf("the rules become: %s (they were: %s)", rulesOf(next), rulesOf(now)))
	}
	if was, is := now.Settings.Market, next.Settings.Market; !was.Equal(is) {
		changes = append(changes, fmt.Sprintf("the market becomes: %s (it was: %s)", DescribeMarket(is),
			DescribeMarket(was)))
		changes = append(changes, namedChanges(was.Contingencies.Named, is.Contingencies.Named)...)
	}
	return append(changes, lapsingLimits(now, next)...)
}

// lapsingLimits names the regions that lose their say in an interface which stays on the map. Limits are
// private inputs, so nobody else can tell whether the interface still has one.
func lapsingLimits(now, next *pool.Roster) (changes []string) {
	limiters := func(r *pool.Roster) map[int][]int {
		regions := map[int][]int{}
		for _, m := range r.Agents {
			for _, f := range r.LimitableBy(m.Party.ID) {
				regions[f.ID] = append(regions[f.ID], m.Party.ID)
			}
		}
		return regions
	}
	was, is := limiters(now), limiters(next)
	for _, f := range next.Settings.Market.Interfaces {
		if lost := without(was[f.ID], is[f.ID]); len(lost) > 0 {
			changes = append(changes, fmt.Sprintf("interface %d loses any limits from regions %s, and keeps only "+
				"those that regions %s give", f.ID, ListSome(lost), ListSome(is[f.ID])))
		}
	}
	return changes
}

func memberChanges(old, m *pool.Member) (changes []string) {
	note := func(happens bool, format string, args ...any) {
		if happens {
			changes = append(changes, fmt.Sprintf(format, args...))
		}
	}
	newKey := old.Keys.Message != m.Keys.Message
	note(newKey, "gets the new key %s, and is readmitted if it was barred", pool.Hash(m.Keys.Message))
	note(!newKey && old.Keys != m.Keys, "changes its link, round or seal key")
	note(old.Standby == nil && m.Standby != nil, "gets a standby, which has half of its vote whether or not it runs")
	note(old.Standby != nil && m.Standby == nil, "gives up its standby, and its first copy has the whole vote again")
	note(old.Name != m.Name, "is renamed %q", m.Name)
	note(old.Address != m.Address, "moves from %q to %q", old.Address, m.Address)
	note(old.API != m.API, "serves its API at %q instead of %q", m.API, old.API)
	note(old.Register != m.Register, "loads another model of its network")
	note(!old.Names.Equal(&m.Names), "changes the names of some of its equipment")
	note(old.OutsideModel != m.OutsideModel, "has another model of the networks outside the pool, and is "+
		"undispatched until it has bid with that")
	note(describePledge(old) != describePledge(m), "%s", describePledge(m))
	note(!old.Gateways.Equal(&m.Gateways), "enrols other loads or equivalent branches for its gateways, which count while it is undispatched")
	was, is := equipmentOf(&old.Territory), equipmentOf(&m.Territory)
	kinds := [4]grid.Kind{grid.BusKind, grid.GenKind, grid.BranchKind, grid.BranchKind}
	for i, kind := range []string{"buses", "generators", "lines", "ties"} {
		gained, lost := without(is[i], was[i]), without(was[i], is[i])
		note(len(gained) > 0, "gains %s %s", kind, listNamed(gained, *m.Names.Of(kinds[i])))
		note(len(lost) > 0, "gives up %s %s", kind, listNamed(lost, *old.Names.Of(kinds[i])))
	}
	for i, gen := range m.Territory.Gens {
		if k, kept := slices.BinarySearch(old.Territory.Gens, gen); kept {
			note(old.Territory.GenBuses[k] != m.Territory.GenBuses[i], "moves generator %s to bus %s",
				listNamed([]int{gen}, m.Names.Gens), listNamed(m.Territory.GenBuses[i:i+1], m.Names.Buses))
		}
	}
	note(m.Territory.Capacitors && !old.Territory.Capacitors, "now has a series capacitor")
	note(m.Territory.Shifters && !old.Territory.Shifters, "now has a phase shifter")
	note(old.Territory.Capacitors && !m.Territory.Capacitors, "no longer has a series capacitor")
	note(old.Territory.Shifters && !m.Territory.Shifters, "no longer has a phase shifter")
	for _, tie := range m.Territory.Ties {
		verb := "has"
		if _, had := slices.BinarySearch(was[3], tie.Branch); had {
			verb = "restates"
		}
		note(!slices.Contains(old.Territory.Ties, tie), "%s tie %d: bus %d to %d, with region %d, %g MW/rad, a shift of %g MW",
			verb, tie.Branch, tie.From, tie.To, tie.Neighbour, tie.MWPerRad, tie.ShiftMW)
	}
	for _, l := range m.Territory.Links {
		note(!old.Territory.HasLink(l), "has %s", linkOutline(l))
	}
	for _, l := range old.Territory.Links {
		note(m.Territory.Link(l.ID) == nil, "gives up link %d", l.ID)
	}
	return changes
}

func equipmentOf(t *pool.Territory) [4][]int {
	var ties []int
	for _, tie := range t.Ties {
		ties = append(ties, tie.Branch)
	}
	return [4][]int{t.Buses, t.Gens, t.Lines, ties}
}

// without returns the ids that are not in sorted.
func without(ids, sorted []int) []int {
	return slices.DeleteFunc(slices.Clone(ids), func(id int) bool {
		_, found := slices.BinarySearch(sorted, id)
		return found
	})
}
