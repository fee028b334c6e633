package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/pflag"

	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
)

// switchFlags are for the commands that take a switch of format a step further.
type switchFlags struct {
	remote  readingFlags
	offline bool
	despite []string
}

func (s *switchFlags) add(f *pflag.FlagSet, offline string) {
	// --offline lets a stopped pool be amended, and --despite keeps one party from blocking a switch of format.
	// Neither gain was measured. Both are off because they skip what the replicas would say, so a switch could strand
	// parties that are not ready. Give the first when no replica runs, and the second when the operators have agreed
	// to go on without that party. See journal/decisions/upgrades.md.
	f.BoolVar(&s.offline, "offline", false, offline)
	f.StringSliceVar(&s.despite, "despite", nil, "switch the format though this `party` does not say that it is ready; may be repeated")
	s.remote.addRemote(f)
}

// check asks the replicas whether the pool can bear an amendment's switch of format, or its new standbys.
// own is the party that is about to consent, if any.
//
// Each operator asks before it consents, because a consent cannot be taken back: whoever has
// collected enough of them can make the switch at any time, ready or not.
func (s *switchFlags) check(ctx context.Context, p *pool.Pool, a *pool.Amendment, own pool.Party) error {
	next, err := p.Preview(a) // which fails for 'pool amend', whose pool has the amendment already
	switches, addsStandbys := a.Format != 0 && !a.RetiresRules(), err == nil && len(admin.NewStandbys(p.Newest(), next)) > 0
	if s.offline && addsStandbys {
		return admin.CheckStandbysOffline(p.Current(), next)
	}
	if s.offline || !switches && !addsStandbys {
		return nil
	}
	var despite []pool.Party
	for _, name := range s.despite {
		party, err := pool.ParseParty(name)
		if err != nil {
			return err
		}
		despite = append(despite, party)
	}
	c, err := s.remote.client(p)
	if err != nil {
		return err
	}
	defer c.Close()
	var accounts []*replica.Snapshot
	var failures []error
	for _, status := range c.Status(ctx) {
		if r := replicaStatusOf(status, p); r.Snapshot != nil {
			accounts = append(accounts, r.Snapshot)
		} else {
			failures = append(failures, fmt.Errorf("%s: %s", r.URL, r.Error))
		}
	}
	if roster := p.Current(); len(accounts) < roster.Majority() {
		return fmt.Errorf("a switch of format or a new standby takes word from %d replicas of who is ready for it, or --offline if the pool is stopped: %w",
			roster.Majority(), errors.Join(failures...))
	}
	if addsStandbys {
		if err := admin.CheckStandbys(p.Current(), next, accounts); err != nil || !switches {
			return err
		}
	}
	return admin.CheckSwitch(p.Current(), accounts, a.Format, own, despite)
}

// printPrograms says who runs which version, by one replica's account.
func printPrograms(out io.Writer, now *replica.Snapshot) {
	const mostShown = 10
	for _, program := range now.Programs[:min(len(now.Programs), mostShown)] {
		state := ""
		if program.Format < now.Format {
			state = fmt.Sprintf(" (LEFT BEHIND: the pool uses format %d)", now.Format)
		}
		fmt.Fprintf(out, "version     %.64q, up to format %d: %s%s\n", program.Version, program.Format, admin.ListParties(program.Parties), state)
	}
	if len(now.Programs) > mostShown {
		fmt.Fprintf(out, "version     %d more: --json lists all\n", len(now.Programs)-mostShown)
	}
}

// leftBehind reports whether a replica says that its own program does not know the format in force.
func leftBehind(now *replica.Snapshot) bool {
	return slices.ContainsFunc(now.Programs, func(p replica.Program) bool {
		return p.Format < now.Format && slices.Contains(p.Parties, pool.Replica(now.Replica))
	})
}
