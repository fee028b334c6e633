package main

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/offline/solve"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/register"
	"tieline.dev/tieline/internal/protocol/pool"
)

func poolRecutCommand() *cobra.Command {
	var (
		load     workload.Options
		o        admin.RecutOptions
		asking   matchFlags
		agentURL string
		out      outFile
		report   poolReport
	)
	cmd := &cobra.Command{
		Use:   "recut DIR CASE... --out FILE",
		Short: "Match a region's next network model to its last, and show what that changes",
		Long: `Cut your region out of a new case, so that each bus, unit and branch keeps the number
and the direction that it has had, whatever rows the case gives it. Its inputs, plans
and interfaces then stay with it. CASE may also be an edited copy of DIR/region.json.

This lists what is new, retired, moved, split and changed, with the inputs and rules that
each touches, and solves a trial interval. It asks whatever the files do not say. It
changes nothing in DIR, and the agent may be running or not.

Enrol FILE with 'tieline pool propose DIR --region FILE' or, if another drafts the
amendment, with 'tieline pool rotate DIR --region FILE --keep-keys'.`,
		Example: `  tieline pool recut north week-2.raw --first-interval 2030-03-01T06:00:00Z --out week-2.json`,
		Args:    atLeastArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			party, p, err := admin.OpenMember(args[0])
			if err := cmp.Or(err, needFlags(cmd, "out"), out.check()); err != nil {
				return err
			}
			next, err := readModel(cmd, party, args[1:], load)
			if err != nil {
				return err
			}
			o.With = asking.with
			recut, err := admin.OpenRecut(party, p, next, o, time.Now())
			if err != nil {
				return err
			}
			if err := asking.interview(cmd).Run(next, recut.Match); err != nil {
				return err
			}
			facts := recut.Facts()
			facts.Trial = recut.Try(detailOf(cmd.Context(), party, agentURL), solveAlone(cmd.Context()))
			if err := folder.WriteRegion(out.path, recut.Region); err != nil {
				return err
			}
			report.Recut(p, facts)
			report.NextStep(args[0], out.path, facts)
			return report.print(cmd, facts)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&o.FirstInterval, "first-interval", "", "the `interval`, or its opening time, from which the model is to hold (default: the next)")
	asking.add(f)
	// --same-rows saves the questions about sister units and parallel lines whose figures all change. It is off because
	// rows that have moved would then swap their plans. Give it if your export keeps its rows. See journal/decisions/register.md.
	f.BoolVar(&o.SameRows, "same-rows", false, "take it that whatever was in the last case is in the same row of this one")
	f.StringVar(&agentURL, "agent-url", "", "the `URL` of the agent's API, for the trial's tie flows (default: from its config.json)")
	out.addFlags(f)
	addRegionFlags(cmd, &load)
	addCaseFlags(cmd, &load)
	addNeighbourFlag(cmd, &load)
	report.addFlag(f)
	return cmd
}

// matchFlags are those of a command that may have to ask which equipment is which.
type matchFlags struct {
	answers, feedsUse string
	with              []string
}

func (m *matchFlags) add(f *pflag.FlagSet) {
	f.StringVar(&m.answers, "answers", "", "list the questions in this `file`, and read their answers from it (default: ask at the terminal)")
	f.StringVar(&m.feedsUse, "feeds-use", "", "`numbers` if your feeds keep to the register's, or keys to have bare numbers refused")
	f.StringArrayVar(&m.with, "with", nil, "a neighbour's next enrolment or its region's `file`, whose numbers are then kept; may be repeated")
}

func (m *matchFlags) interview(cmd *cobra.Command) *admin.Interview {
	v := &admin.Interview{File: m.answers, In: cmd.InOrStdin(), Out: cmd.ErrOrStderr()}
	if m.feedsUse != "" {
		v.Given = register.Answers{register.FeedsSubject: m.feedsUse}
	}
	return v
}

func readModel(cmd *cobra.Command, party *folder.Party, paths []string, load workload.Options) (admin.Model, error) {
	if party.Region == nil {
		return admin.Model{}, errors.New(party.Dir + " is a replica's folder, and only an agent has a region")
	}
	if len(paths) > 1 || !strings.EqualFold(filepath.Ext(paths[0]), ".json") {
		load.Member.Last = party.Region
		return cutModel(cmd, paths, load, party.Region.ID)
	}
	r, err := party.ReadOwnRegion(paths[0])
	return admin.Model{Region: r}, err
}

// detailOf is nil if the agent does not answer. The trial then says so.
func detailOf(ctx context.Context, party *folder.Party, url string) *operator.Detail {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	agent, err := operator.ClientOf(party, url)
	if err != nil {
		return nil
	}
	detail, _ := agent.Detail(ctx)
	return detail
}

func solveAlone(ctx context.Context) admin.Solver {
	return func(r *grid.Region) (*model.Result, error) {
		out := new(solve.Pool).Interval(ctx, []*grid.Region{r}, solve.Options{Method: pool.Settings{}.Optimiser()})
		if out.Refusal != nil {
			return nil, out.Refusal
		}
		return out.Results[0], nil
	}
}

// ownChange has the flags with which an operator drafts an amendment from its own folder.
type ownChange struct{ regionFile, consentFile string }

func (o *ownChange) addFlags(f *pflag.FlagSet) {
	f.StringVar(&o.regionFile, "region", "", "enrol this `file` from 'pool recut' for the agent whose folder DIR is")
	f.StringVar(&o.consentFile, "consent", "", "also consent as DIR's operator, which cannot be taken back, and write that to this `file`")
}

func (o *ownChange) enrol(dir string, proposal *admin.Proposal, force bool) error {
	if err := (&outFile{o.consentFile, force}).check(); err != nil || o.regionFile == "" {
		return err
	}
	return proposal.EnrolOwn(dir, o.regionFile, force)
}

func (o *ownChange) poolAt(path string) (*pool.Pool, error) {
	if *o == (ownChange{}) {
		return folder.ReadPool(poolFileAt(path), pool.Hash{})
	}
	_, p, err := admin.OpenMember(path)
	return p, err
}

func (o *ownChange) consent(dir string, a *pool.Amendment, checks *admin.Checks, report *admin.Report) error {
	if o.consentFile == "" {
		return nil
	}
	if a.Format != 0 {
		return errors.New("the draft is written, but a switch of format takes 'tieline pool consent', which asks who is ready")
	}
	party, p, err := admin.OpenMember(dir)
	if err != nil {
		return err
	}
	if next, err := p.Preview(a); err == nil && len(admin.NewStandbys(p.Newest(), next)) > 0 {
		return errors.New("the draft is written, but a new standby takes 'tieline pool consent', which asks who is away")
	}
	c, err := checks.Consent(party, p, a, "", time.Now())
	if err != nil {
		return err
	}
	report.Say("%s has consented, in %s.", party.Config.Party, o.consentFile)
	return c.Write(o.consentFile)
}
