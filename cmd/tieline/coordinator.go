package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node"
	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/node/console"
	"tieline.dev/tieline/internal/node/folder"
)

func coordinatorCommand() *cobra.Command {
	var flags nodeFlags
	var listen string
	cmd := &cobra.Command{
		Use:   "coordinator FOLDER",
		Short: "Run one replica of the coordinator",
		Long: `Run the replica whose folder is given, until SIGTERM or SIGINT.
SIGHUP reloads its API's tokens and certificate.

It leads or witnesses the rounds, keeps the ledger and serves the public API.
After each start it catches up with the other replicas before it votes or
answers, so its data folder may be old or empty.`,
		Example: "  tieline coordinator westmark/replica-1",
		Args:    exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return runCoordinator(cmd, args[0], listen, &flags)
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "", "accept links at this `host:port`")
	flags.register(cmd, "the public API")
	return cmd
}

func runCoordinator(cmd *cobra.Command, dir, listen string, flags *nodeFlags) error {
	hangups := catchHangups()
	log, err := flags.logger(cmd)
	if err != nil {
		return err
	}
	party, err := flags.open(dir)
	if err != nil {
		return err
	}
	if listen != "" {
		party.Config.Listen, party.NextListen = listen, ""
	}
	replica, err := node.StartReplica(cmd.Context(), party, log)
	if err != nil {
		return err
	}
	pageReplica(len(replica.Pool().Current().Agents))
	sizeReplicaHeap(replica.Pool().Current())
	log = log.With("self", party.Config.Party.String())
	if party.Config.API != "" {
		if err := servePublicAPI(replica, party, log); err != nil {
			return err
		}
	}
	log.Info("started", "listen", party.Config.Listen, "api", party.Config.API, "pool", replica.Pool().Fingerprint().Short())
	return flags.await(replica, hangups, log)
}

func servePublicAPI(replica *node.Replica, party *folder.Party, log *slog.Logger) error {
	tokens, err := replica.LoadTokens()
	if err != nil {
		return err
	}
	config := api.Config{
		Replica: replica, ID: party.Config.Party.ID, Newest: replica.Newest, Outlooks: replica.Outlooks(),
		Tokens: tokens, PublicRead: party.Config.PublicRead, Console: console.Handler(), Log: log,
	}
	return replica.ServeAPI(api.New(config))
}
