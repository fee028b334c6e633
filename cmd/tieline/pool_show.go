package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

func poolShowCommand() *cobra.Command {
	var report poolReport
	var onlyFingerprint bool
	cmd := &cobra.Command{
		Use:   "show POOL.json [AMENDMENT]",
		Short: "Check a pool.json and list its members, or say what an amendment would do",
		Example: `  tieline pool show pool.json
  tieline pool show north/pool.json amendment.json`,
		Args: rangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := folder.ReadPool(poolFileAt(args[0]), pool.Hash{})
			if err != nil {
				return err
			}
			switch {
			case onlyFingerprint:
				report.say("%s", p.Fingerprint())
			case len(args) == 2:
				a, next, err := readProposal(p, args[0], args[1])
				if err != nil {
					return err
				}
				return report.print(cmd, report.amendment(p, a, next))
			default:
				report.pool(p)
				report.members(p)
			}
			return report.print(cmd, poolFactsOf(p))
		},
	}
	cmd.Flags().BoolVar(&onlyFingerprint, "fingerprint", false, "print only the pool's fingerprint")
	report.addFlag(cmd.Flags())
	return cmd
}

type poolFacts struct {
	Name        string        `json:"name"`
	Fingerprint pool.Hash     `json:"fingerprint"`
	Version     int           `json:"version"`
	Format      int           `json:"format"`
	Quorum      int           `json:"quorum"`
	Settings    pool.Settings `json:"settings"`
	Members     []memberFacts `json:"members"`
}

type memberFacts struct {
	Party   pool.Party `json:"party"`
	Name    string     `json:"name,omitempty"`
	Key     pool.Key   `json:"key"`
	Address string     `json:"address,omitempty"`
	URL     string     `json:"url,omitempty"`
}

func poolFactsOf(p *pool.Pool) poolFacts {
	r := p.Current()
	facts := poolFacts{p.Founding.Name, p.Fingerprint(), r.Version, r.Format, r.Quorum(), r.Settings, nil}
	for _, m := range r.Members() {
		facts.Members = append(facts.Members, memberFactsOf(m))
	}
	return facts
}

func memberFactsOf(m *pool.Member) memberFacts {
	return memberFacts{m.Party, m.Name, m.Keys.Message, m.Address, m.API}
}

// pool describes a pool. Whatever another party wrote is printed with %q, here
// and for amendments, so that it cannot forge a line or steer the terminal.
func (r *poolReport) pool(p *pool.Pool) {
	now := p.Current()
	r.say("Pool %q, version %d: %s and %s", p.Founding.Name, now.Version,
		plural(len(now.Replicas), "replica", "replicas"), plural(len(now.Agents), "region", "regions"))
	r.say("  fingerprint  %s", p.Fingerprint())
	r.say("  format       %d", now.Format)
	if s := now.Settings; s.OnDemand() {
		r.say("  intervals    on demand")
	} else {
		r.say("  intervals    every %s from %s", time.Duration(s.PeriodMs)*time.Millisecond, s.Opening(1).UTC().Format(time.RFC3339))
	}
	r.say("  rules        %s", rulesOf(now))
	r.say("  market       %s", describeMarket(now.Settings.Market))
	r.unknownBranches(now)
	r.tightLimits(now)
}

// tightLimits warns of a deadline or a patience for which the time limits do not add up.
func (r *poolReport) tightLimits(roster *pool.Roster) {
	timing := limits.TimingOf(roster)
	if timing.Fits() {
		return
	}
	remedy := "a longer --patience"
	if shortest := limits.ShortestDeadline(roster); shortest > 0 {
		remedy = fmt.Sprintf("a --deadline of at least %.0fs", shortest.Seconds())
	}
	r.say("Warning: with a deadline of %s and a patience of %s, one dishonest party and one fault may have an interval refused,\n"+
		"or a slow region left out. To rule that out, choose %s: see \"The time limits\" in docs/protocol.md.",
		timing.Deadline, timing.Patience.Round(time.Millisecond), remedy)
}

func rulesOf(r *pool.Roster) string {
	rules := fmt.Sprintf("a deadline of %s, a quorum of %d, at most %s absent after %s of silence, %d to consent to a change",
		r.Settings.Deadline(), r.Quorum(), plural(r.MaxAbsent(), "region", "regions"), limits.PatienceOf(r.Settings).Round(time.Millisecond), r.ConsentsNeeded())
	if method := r.Settings.Optimiser(); method.Bids {
		rules += fmt.Sprintf(", bids within $%.2f/MWh", method.Window)
	} else {
		rules += ", plain ADMM"
	}
	if r.Settings.MinRounds > 0 {
		rules += fmt.Sprintf(", at least %d rounds", r.Settings.MinRounds)
	}
	if r.Settings.BeginTogether {
		rules += ", nobody absent from the first dispatch"
	}
	return rules
}

func (r *poolReport) members(p *pool.Pool) {
	r.say("")
	for _, m := range p.Current().Members() {
		r.say("%s: %s\n  key %s", memberTitle(m), memberOutline(m), pool.Hash(m.Keys.Message))
	}
	for _, a := range p.Amendments {
		r.say("Version %d, with %s: %q", a.Version, plural(len(a.Consents), "consent", "consents"), a.Reason)
	}
	r.looseTies(p.Current())
}

// looseTies warns of what may be a forgotten enrolment.
func (r *poolReport) looseTies(roster *pool.Roster) {
	outside := map[int]bool{}
	for _, m := range roster.Agents {
		for _, tie := range m.Territory.Ties {
			if roster.Member(pool.Agent(tie.Neighbour)) == nil {
				outside[tie.Neighbour] = true
			}
		}
	}
	if len(outside) > 0 {
		r.say("Ties to regions outside the pool count as open: %s.", listSome(slices.Sorted(maps.Keys(outside))))
	}
}

// unknownBranches warns of a slip that would leave a contingency or an interface unguarded for good.
// It is no error, since the branch may be that of a region which has yet to join.
func (r *poolReport) unknownBranches(roster *pool.Roster) {
	unknown, market := map[int]bool{}, roster.Settings.Market
	for _, branch := range market.Contingencies.Branches {
		unknown[branch] = true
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
		r.say("Warning: no member has these branches of the contingencies or interfaces, so they count for nothing: %s.", listSome(slices.Sorted(maps.Keys(unknown))))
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
	parts := []string{plural(len(t.Buses), "bus", "buses"), plural(len(t.Gens), "generator", "generators"),
		plural(len(t.Lines), "line", "lines"), plural(len(t.Ties), "tie", "ties")}
	if t.Capacitors {
		parts = append(parts, "a series capacitor (so its inner prices are its own word)")
	}
	if t.Shifters {
		parts = append(parts, "a phase shifter (so its loads' payment is its own word)")
	}
	return strings.Join(parts, ", ")
}
