package main

import (
	"fmt"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/launch"
)

func agentCommand() *cobra.Command {
	var flags nodeFlags
	var waitForInputs bool
	cmd := &cobra.Command{
		Use:   "agent FOLDER...",
		Short: "Run the agents of one or more regions",
		Long: `Run the agents whose folders are given, until SIGTERM or SIGINT.
SIGHUP reloads their API's tokens and certificate.

Each takes its inputs from these files in its inputs folder:

  loads.csv       interval,bus,mw
  offers.csv      interval,gen,pmin,pmax,c2,c1      with c2 and c1 empty, the cost stays;
                                                    add the column status for off (0) or on (1)
  curves.csv      interval,gen,mw,price             a row for each point of an offer curve
  ramps.csv       interval,gen,up,down              in MW a minute; 0 is no limit
  telemetry.csv   interval,gen,mw                   for that interval alone
  outages.csv     interval,branch,status            0 is out, and 1 is in
  ratings.csv     interval,branch,rate_a,rate_c     empty stays, and 0 is no limit
  interfaces.csv  interval,interface,min_mw,max_mw  empty stays, and ±Inf is no limit
  interchange.csv interval,network,export_mw        of a network outside the pool
  links.csv       interval,link,status,min_mw,max_mw,ramp
  reserves.csv    interval,gen,product,mw,price     an offer of reserve
  obligations.csv interval,region,zone,product,mw   zone 0 is the whole pool
  flows.csv       interval,branch,mw                about which losses are worked out
  stores.csv      interval,gen,min_mwh,max_mwh,charge,discharge
  energy.csv      interval,gen,mwh                  a store's reading, for that interval alone
  worth.csv       interval,gen,mwh,price            a row for each point of what its energy is worth

Close each file with a line that says "end", or it is rejected as cut off.
Write each under another name and rename it, so that half a file is never read.
An interval may be given by its opening time, such as 2030-03-01T06:00:00-05:00.
A bus, generator or branch may be given by its name in region.json. Inputs come
from those files, or from the operator API, which also tells the set points and
prices in force. The API needs the region's token file, which allows everything, or a
token from the files that "read_tokens" and "write_tokens" in config.json name:

  PUT /v1/regions/{region}/inputs/{interval}   replaces the lists that it has; also GET and DELETE
  GET /v1/regions/{region}/dispatch
  GET /v1/regions/{region}/stream              the same, each time that it changes

/v1/openapi.yaml describes it. In a browser, the API's address leads to a verified
console with a page for the region. Give any name, and a token as the password.

Inputs hold until they are changed, but the dispatch calls a region stale in any
interval that has no loads of its own. If they have not changed, put {} for the
interval before it opens, or repeat any one row of loads.csv under its number.

"max_load_mw" and the other bounds in config.json say what is plausible, and inputs
beyond them are turned away. 'tieline pool enrol --help' lists them.

An agent that has lost inputs which it signed for sits out until they are sent again.
It waits for each list that its region can have, and its log names those that are missing.

One process has one API, at the address in the first folder's config.json.`,
		Example: "  tieline agent westmark/agent-7",
		Args:    atLeastArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			return runAgents(cmd, dirs, waitForInputs, &flags)
		},
	}
	// The comment on WaitForInputs in folder.Config says what this gains, why it is off and when to turn it on.
	cmd.Flags().BoolVar(&waitForInputs, "wait-for-inputs", false, "sit out an interval that has no inputs of its own, rather than bid older ones")
	flags.register(cmd, "the operator API")
	return cmd
}

func runAgents(cmd *cobra.Command, dirs []string, waitForInputs bool, flags *nodeFlags) error {
	hangups := catchHangups()
	log, err := flags.logger(cmd)
	if err != nil {
		return err
	}
	started := sizeAgentHeap(len(dirs))
	parties, buses := make([]*folder.Party, len(dirs)), 0
	for i, dir := range dirs {
		parties[i], err = flags.open(dir)
		if err != nil {
			return err
		}
		parties[i].Config.WaitForInputs = parties[i].Config.WaitForInputs || waitForInputs
		if region := parties[i].Region; region != nil {
			buses = max(buses, len(region.Buses))
		}
	}
	// A small region has work for one core, and hundreds of their agents may share a machine.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), len(dirs)+1+launch.ExtraThreads(buses)))
	}
	agents, err := node.StartAgents(cmd.Context(), parties, agentConsole(cmd.Context()), log)
	if err != nil {
		return err
	}
	pageAgents(len(parties))
	started(agents.Pool().Current())
	log.Info("started", "agents", len(parties), "api", fmt.Sprint(agents.APIAddr()))
	return flags.await(agents, hangups, log)
}
