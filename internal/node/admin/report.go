// Package admin is what the 'tieline pool' commands do: enrol a party, found a pool, and amend it.
// Its errors are for the operator who ran the command, so they name its flags.
package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A Report is what a command has to say to a person.
type Report struct{ strings.Builder }

// Say adds a line.
func (r *Report) Say(format string, args ...any) { fmt.Fprintf(r, format+"\n", args...) }

// PoolFacts are what a script is told of a pool.
type PoolFacts struct {
	Name        string        `json:"name"`
	Fingerprint pool.Hash     `json:"fingerprint"`
	Version     int           `json:"version"`
	Format      int           `json:"format"`
	Quorum      int           `json:"quorum"`
	Settings    pool.Settings `json:"settings"`
	Members     []MemberFacts `json:"members"`
}

// MemberFacts are what a script is told of one member.
type MemberFacts struct {
	Party   pool.Party `json:"party"`
	Name    string     `json:"name,omitempty"`
	Key     pool.Key   `json:"key"`
	Address string     `json:"address,omitempty"`
	URL     string     `json:"url,omitempty"`
}

// FactsOf describes a pool's newest roster.
func FactsOf(p *pool.Pool) PoolFacts {
	r := p.Current()
	facts := PoolFacts{p.Founding.Name, p.Fingerprint(), r.Version, r.Format, r.Quorum(), r.Settings, nil}
	for _, m := range r.Members() {
		facts.Members = append(facts.Members, memberFactsOf(m))
	}
	return facts
}

func memberFactsOf(m *pool.Member) MemberFacts {
	return MemberFacts{m.Party, m.Name, m.Keys.Message, m.Address, m.API}
}

// Pool describes a pool. Whatever another party wrote is printed with %q, here
// and for amendments, so that it cannot forge a line or steer the terminal.
func (r *Report) Pool(p *pool.Pool) {
	now := p.Current()
	r.Say("Pool %q, version %d: %s and %s", p.Founding.Name, now.Version,
		Plural(len(now.Replicas), "replica", "replicas"), Plural(len(now.Agents), "region", "regions"))
	r.Say("  fingerprint  %s", p.Fingerprint())
	r.Say("  format       %d", now.Format)
	if s := now.Settings; s.OnDemand() {
		r.Say("  intervals    on demand")
	} else {
		r.Say("  intervals    every %s from %s", time.Duration(s.PeriodMs)*time.Millisecond,
			s.Opening(1).UTC().Format(time.RFC3339))
	}
	if now.FirstInterval != 0 {
		r.Say("  holds from   %s", describeInterval(p, now.FirstInterval))
	}
	r.Say("  rules        %s", rulesOf(now))
	r.Say("  market       %s", DescribeMarket(now.Settings.Market))
	r.namedContingencies(now.Settings.Market.Contingencies.Named)
	r.unknownBranches(now)
	r.unbounded(now)
	r.tightLimits(now)
}

// tightLimits warns of a deadline or a patience for which the time limits do not add up.
func (r *Report) tightLimits(roster *pool.Roster) {
	timing := limits.TimingOf(roster)
	if timing.Fits() {
		return
	}
	remedy := "a longer --patience"
	if shortest := limits.ShortestDeadline(roster); shortest > 0 {
		remedy = fmt.Sprintf("a --deadline of at least %.0fs", shortest.Seconds())
	}
	r.Say("Warning: with a deadline of %s and a patience of %s, one dishonest party and one fault may have an "+
		"interval refused,\n"+
		"or a slow region left out. To rule that out, choose %s: see \"The time limits\" in docs/protocol.md.",
		timing.Deadline, timing.Patience.Round(time.Millisecond), remedy)
}

func rulesOf(r *pool.Roster) string {
	rules := fmt.Sprintf("a deadline of %s, a quorum of %d, at most %s absent after %s of silence, %d to consent "+
		"to a change",
		r.Settings.Deadline(), r.Quorum(), Plural(r.MaxAbsent(), "region", "regions"),
		limits.PatienceOf(r.Settings).Round(time.Millisecond), r.ConsentsNeeded())
	if len(r.Standbys) > 0 {
		rules += fmt.Sprintf(", %s, room to lose %s (a region with no standby counts as two)",
			Plural(len(r.Standbys), "standby", "standbys"), Plural(r.SpareHalves(), "copy", "copies"))
	}
	if v := r.Settings.Vault; v != (pool.VaultSettings{}) {
		rules += fmt.Sprintf(", past inputs kept for %.0f days within %d MiB for each region",
			v.Period().Hours()/24, v.QuotaBytes()>>20)
	}
	if floor := r.Settings.Offers.Floor; floor != nil {
		rules += fmt.Sprintf(", an offer floor of %.10g $/MWh", *floor)
	}
	if most := r.Settings.Offers.Cap; most != nil {
		rules += fmt.Sprintf(", an offer cap of %.10g $/MWh", *most)
	}
	if method := r.Settings.Optimiser(); method.Relative {
		rules += ", bids within 0.2% of the price"
	} else if method.Bids {
		rules += fmt.Sprintf(", bids within $%.2f/MWh", method.Window)
	} else {
		rules += ", plain ADMM"
	}
	if r.Settings.MinRounds > 0 {
		rules += fmt.Sprintf(", at least %d rounds", r.Settings.MinRounds)
	}
	if r.Settings.Outlook > 0 {
		rules += ", an outlook of " + Plural(r.Settings.Outlook, "interval", "intervals")
	}
	if r.Settings.BeginTogether {
		rules += ", nobody absent from the first dispatch"
	}
	return rules
}

// Members lists the members and the amendments.
func (r *Report) Members(p *pool.Pool) {
	r.Say("")
	for _, m := range p.Current().Members() {
		r.Say("%s: %s\n  key %s", memberTitle(m), memberOutline(m), pool.Hash(m.Keys.Message))
	}
	for _, a := range p.Amendments {
		r.Say("Version %d, with %s: %q", a.Version, Plural(len(a.Consents), "consent", "consents"), a.Reason)
	}
	r.looseTies(p.Current())
}

// looseTies warns of what may be a forgotten enrolment.
func (r *Report) looseTies(roster *pool.Roster) {
	outside := map[int]bool{}
	for _, m := range roster.Agents {
		for _, far := range m.Neighbours() {
			if roster.Member(pool.Agent(far)) == nil {
				outside[far] = true
			}
		}
	}
	if len(outside) > 0 {
		r.Say("Ties to regions outside the pool count as open: %s.", ListSome(slices.Sorted(maps.Keys(outside))))
	}
}

// unknownBranches warns of a slip that would leave a contingency or an interface unguarded for good.
// It is no error, since the branch may be that of a region which has yet to join.
func (r *Report) unknownBranches(roster *pool.Roster) {
	unknown, market := map[int]bool{}, roster.Settings.Market
	for _, branch := range market.Contingencies.Branches {
		unknown[branch] = true
	}
	for _, named := range market.Contingencies.Named {
		for _, branch := range named.Branches {
			unknown[branch] = true
		}
	}
	for _, f := range market.Interfaces {
		for _, signed := range f.Branches {
			unknown[max(signed, -signed)] = true
		}
	}
	for _, m := range roster.Agents {
		for _, line := range m.Territory.Lines {
			delete(unknown, line)
		}
		for _, tie := range m.Territory.Ties {
			delete(unknown, tie.Branch)
		}
	}
	if len(unknown) > 0 {
		r.Say("Warning: no member has these branches of the contingencies or interfaces, so they count for "+
			"nothing: %s.", ListSome(slices.Sorted(maps.Keys(unknown))))
	}
	r.unknownGens(roster)
	r.opposedLinks(roster)
}

// opposedLinks warns of what is a slip unless the plant really has two links.
func (r *Report) opposedLinks(roster *pool.Roster) {
	var links []grid.LinkOutline
	for _, m := range roster.Agents {
		for _, l := range m.Territory.Links {
			if l.FromRegion == m.Party.ID {
				links = append(links, l)
			}
		}
	}
	for _, warning := range grid.WarnOfOpposedLinks(links) {
		r.Say("Warning: %s.", warning)
	}
}

func memberTitle(m *pool.Member) string {
	if m.Name == "" {
		return m.Party.String()
	}
	return fmt.Sprintf("%s (%q)", m.Party, m.Name)
}

func memberOutline(m *pool.Member) string {
	if m.Party.IsReplica() {
		return fmt.Sprintf("links at %q, API at %q", m.Address, m.API)
	}
	t := &m.Territory
	parts := []string{Plural(len(t.Buses), "bus", "buses"), Plural(len(t.Gens), "generator", "generators"),
		Plural(len(t.Lines), "line", "lines"), Plural(len(t.Ties), "tie", "ties")}
	for _, l := range t.Links {
		parts = append(parts, linkOutline(l))
	}
	if t.Capacitors {
		parts = append(parts, "a series capacitor")
	}
	if t.Shifters {
		parts = append(parts, "a phase shifter")
	}
	return strings.Join(parts, ", ")
}

// linkOutline shows all that is enrolled of an HVDC link, since its losses and its cost move every region's prices.
func linkOutline(l grid.LinkOutline) string {
	cost := fmt.Sprintf("c2 %g, c1 %g", l.C2, l.C1)
	if len(l.Curve) > 0 {
		cost = fmt.Sprintf("the curve %v", l.Curve)
	}
	return fmt.Sprintf("link %d (from bus %d in region %d to bus %d in region %d, losing %g MW and %g of its flow, at %s and c0 %g)",
		l.ID, l.From, l.FromRegion, l.To, l.ToRegion, l.Loss0MW, l.Loss1, cost, l.C0)
}
