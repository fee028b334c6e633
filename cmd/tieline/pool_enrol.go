package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"strconv"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

func poolEnrolCommand() *cobra.Command {
	var (
		poolName, regionFile string
		replica              int
		details              memberFlags
		bounds               grid.InputBounds
		report               poolReport
	)
	cmd := &cobra.Command{
		Use:   "enrol DIR --pool-name NAME (--region FILE | --replica N --address HOST:PORT --url URL)",
		Short: "Make one party's folder, its keys and its public enrolment",
		Long: `Make a new folder for one region's agent or for one replica, with keys that never
leave it. DIR/enrolment.json is the only file to pass on: it holds public keys, and
a replica's addresses or a region's outline, and no load or offer.`,
		Example: `  tieline pool enrol north --pool-name westmark --region region.json --name "North Power"
  tieline pool enrol site-1 --pool-name westmark --replica 1 \
      --address one.example.net:7111 --url https://one.example.net:7101`,
		Aliases: []string{"enroll"},
		Args:    exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var m pool.Member
			config := folder.Config{InputBounds: bounds}
			var region *grid.Region
			switch {
			case (regionFile == "") == (replica < 1):
				return errors.New("give either --region FILE for an agent, or --replica N (from 1) for a replica")
			case regionFile == "" && bounds != grid.InputBounds{}:
				return errors.New("--max-load-mw and the other bounds are for an agent: a replica has no inputs")
			case regionFile != "":
				region, err = folder.ReadRegion(regionFile)
				if err != nil {
					return err
				}
				m.Party, config.API = pool.Agent(region.ID), defaultAgentAPI
			default:
				m.Party, err = pool.Replica(replica), needFlags(cmd, "address", "url")
			}
			if err := cmp.Or(err, bounds.Validate(), needFlags(cmd, "pool-name"), checkLabel("pool-name", poolName), details.apply(&m, &config)); err != nil {
				return err
			}
			e, err := folder.Enrol(args[0], poolName, m, config, region)
			if err != nil {
				return err
			}
			return report.enrolled(cmd, args[0], e)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&poolName, "pool-name", "", "the `name` that the members have agreed on for the pool")
	f.StringVar(&regionFile, "region", "", "an agent's own data, a `file` such as 'tieline pool cut' writes")
	f.IntVar(&replica, "replica", 0, "a replica's `number`, from 1")
	f.Float64Var(&bounds.MaxLoadMW, "max-load-mw", 0, "have the agent turn away inputs with a larger load at any one bus")
	f.Float64Var(&bounds.MaxJumpMW, "max-jump-mw", 0, "have it turn away inputs in which a bus's load moves by more in one interval")
	f.Float64Var(&bounds.MaxBeyondUnitMW, "max-beyond-unit-mw", 0, "or in which a unit's limits or telemetry are further outside its range in the region's file")
	f.Float64Var(&bounds.MaxCapacityJumpMW, "max-capacity-jump-mw", 0, "or in which the sum of pmax, or of pmin, moves by more in one interval")
	f.Float64Var(&bounds.MaxOfferPrice, "max-offer-price", 0, "or with a larger price, either way, in $/MWh")
	f.Float64Var(&bounds.MaxReratingPercent, "max-rerating-percent", 0, "or with a rating that is further from that in the region's file")
	f.Float64Var(&bounds.MaxInterfaceChangeMW, "max-interface-change-mw", 0, "or with an interface's limit that is further from that in the region's file")
	details.add(f)
	report.addFlag(f)
	return cmd
}

func poolRotateCommand() *cobra.Command {
	var details memberFlags
	var regionFile string
	var report poolReport
	cmd := &cobra.Command{
		Use:   "rotate DIR",
		Short: "Make new keys and a new enrolment for a member",
		Long: `Add new keys to a member's folder and rewrite DIR/enrolment.json, for an amendment
to put in place of the old one. This is how to rotate a key, to ask for readmission
after being barred, to move a replica, and to announce a change in a region's equipment.
For that, give the new file with --region, and leave DIR/region.json as it is until the
amendment is made: an agent whose file differs from its enrolment takes no part.

The party goes on with its old keys until the amendment is made, and then turns to
the new ones by itself. A new address or region.json takes a restart.`,
		Example: `  tieline pool rotate north
  tieline pool rotate site-2 --address new.example.net:7111`,
		Args: exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			party, p, err := openMember(args[0])
			if err != nil {
				return err
			}
			if regionFile != "" {
				if err := party.UseRegion(regionFile); err != nil {
					return err
				}
			}
			m := pool.Member{Party: party.Config.Party}
			if listed := p.Current().Member(m.Party); listed != nil {
				m = *listed
			}
			listed, before := m, party.Config
			if err := details.apply(&m, &party.Config); err != nil {
				return err
			}
			party.Config.NoteMove(before, &listed, &m)
			e, err := party.Rotate(p.Founding.Name, m)
			if err != nil {
				return err
			}
			if err := party.SaveConfig(); err != nil {
				return err
			}
			return report.enrolled(cmd, args[0], e)
		},
	}
	cmd.Flags().SortFlags = false
	cmd.Flags().StringVar(&regionFile, "region", "", "enrol the region in this `file`, which is to replace DIR/region.json after the amendment")
	details.add(cmd.Flags())
	report.addFlag(cmd.Flags())
	return cmd
}

func openMember(dir string) (*folder.Party, *pool.Pool, error) {
	party, err := folder.Open(dir)
	if err != nil {
		return nil, nil, err
	}
	p, err := party.LoadPool()
	return party, p, err
}

func (r *poolReport) enrolled(cmd *cobra.Command, dir string, e *folder.Enrolment) error {
	r.say("%s of pool %q: %s\n  key %s", memberTitle(e.Member), e.Pool, memberOutline(e.Member), pool.Hash(e.Member.Keys.Message))
	r.say("Pass on %s and nothing else. Tell the others its key by a way that they trust.", filepath.Join(dir, folder.EnrolmentFile))
	return r.print(cmd, memberFactsOf(e.Member))
}

const (
	defaultAgentAPI = "127.0.0.1:7121"
	maxLabelBytes   = 256 // as pool.json allows
)

// memberFlags are what a party says about itself, and where it listens.
type memberFlags struct{ name, address, url, listen, api string }

func (d *memberFlags) add(f *pflag.FlagSet) {
	f.StringVar(&d.name, "name", "", "the operator's or the site's name, for people")
	f.StringVar(&d.address, "address", "", "the `host:port` at which the other parties reach this replica")
	f.StringVar(&d.url, "url", "", "the `URL` at which clients reach this replica's API")
	f.StringVar(&d.listen, "listen", "", "the `host:port` at which a replica listens for links (default: --address's port)")
	f.StringVar(&d.api, "api", "", "the `host:port` at which the API listens (default: loopback, on --url's port or 7121)")
}

// apply lays the flags that were given over an enrolment and its config.
func (d *memberFlags) apply(m *pool.Member, config *folder.Config) error {
	if !m.Party.IsReplica() && d.address+d.url+d.listen != "" {
		return errors.New("an agent only dials out: leave out --address, --url and --listen")
	}
	err := cmp.Or(checkLabel("name", d.name), checkLabel("address", d.address), checkLabel("url", d.url),
		checkHostPort("address", d.address), checkHostPort("listen", d.listen), checkHostPort("api", d.api))
	if err != nil {
		return err
	}
	if d.address != "" {
		host, port, _ := net.SplitHostPort(d.address)
		if host == "" || net.ParseIP(host).IsUnspecified() {
			return errors.New("--address must name a host that others can dial, such as one.example.net:7111")
		}
		m.Address, config.Listen = d.address, net.JoinHostPort(loopbackOr(host, ""), port)
	}
	if d.url != "" {
		u, usable := parseAPI(d.url)
		if !usable {
			return errors.New("write --url as an http or https URL, such as https://one.example.net:7101")
		}
		// Opening the API to other machines takes a certificate, and so is a step of its own.
		host, _, _ := net.SplitHostPort(cmp.Or(config.API, "127.0.0.1:"))
		m.API, config.API = d.url, net.JoinHostPort(loopbackOr(u.Hostname(), host), cmp.Or(u.Port(), "7101"))
	}
	m.Name, config.Listen, config.API = cmp.Or(d.name, m.Name), cmp.Or(d.listen, config.Listen), cmp.Or(d.api, config.API)
	return nil
}

// parseAPI reads the URL of a replica's API.
func parseAPI(text string) (u *url.URL, usable bool) {
	u, err := url.Parse(text)
	return u, err == nil && u.Hostname() != "" && (u.Scheme == "http" || u.Scheme == "https")
}

func loopbackOr(host, otherwise string) string {
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return host
	}
	return otherwise
}

func checkHostPort(flag, value string) error {
	_, port, _ := net.SplitHostPort(value)
	if n, err := strconv.ParseUint(port, 10, 16); value != "" && (err != nil || n == 0) {
		return fmt.Errorf("write --%s as host:port, such as 192.0.2.1:7111, not %q", flag, value)
	}
	return nil
}

func checkLabel(flag, value string) error {
	if len(value) > maxLabelBytes || !utf8.ValidString(value) {
		return fmt.Errorf("--%s must be UTF-8 text of at most %d bytes", flag, maxLabelBytes)
	}
	return nil
}
