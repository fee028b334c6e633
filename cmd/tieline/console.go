package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/node"
	"tieline.dev/tieline/internal/node/console"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/node/mirror"
	"tieline.dev/tieline/internal/protocol/pool"
)

// anyLoopbackPort is where a console listens that another command starts for itself.
const anyLoopbackPort = "127.0.0.1:0"

func consoleCommand() *cobra.Command {
	var flags readingFlags
	var listen string
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Serve a console on this machine that no replica can lie to",
		Long: `Serve the console's pages on this machine, until Ctrl-C. Every price and set point
on them comes from a dispatch whose signatures were checked here, against the pool's
file. A dispatch is called current only while a majority of replicas know of none
newer. The pages name any replica that serves an altered or an old one, and mark
what nothing signs, such as a round's progress, as one replica's word.

The same address serves the read-only part of the replicas' API, verified likewise.`,
		Example: `  tieline console --pool pool.json
  tieline console --pool pool.json --token-file tokens --ca-file pool-ca.pem`,
		Args: exactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			p, err := flags.readPool()
			if err != nil {
				return err
			}
			config, err := flags.clientConfig(true)
			if err != nil {
				return err
			}
			url, stopped, err := startConsole(cmd.Context(), listen, p, config)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Pool %q, fingerprint %s\nConsole: %s\n", p.Founding.Name, p.Fingerprint(), url)
			return <-stopped
		},
	}
	f := cmd.Flags()
	f.StringVar(&flags.pool, "pool", folder.PoolFile, "the pool's `file`, or the folder that holds it")
	flags.addRemote(f)
	f.StringVar(&listen, "listen", "127.0.0.1:7100", "serve at this loopback `host:port`")
	return cmd
}

// startConsole serves a verified console until ctx ends. It listens only on
// loopback: from any other machine it would be one more server to be trusted.
func startConsole(ctx context.Context, address string, p *pool.Pool, config client.Config) (url string, stopped <-chan error, err error) {
	m, err := mirror.New(ctx, mirror.Config{Pool: p, Client: config})
	if err != nil {
		return "", nil, err
	}
	if len(m.Findings().Sources) == 0 {
		return "", nil, errors.New("the pool's file lists no replica's API; give each with --url")
	}
	l, err := net.Listen("tcp", address)
	if err != nil {
		return "", nil, fmt.Errorf("cannot listen on %q; give --listen a free port, such as 127.0.0.1:7099: %w", address, err)
	}
	if !l.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return "", nil, errors.Join(errors.New("--listen must be a loopback address: each reader runs a console of their own"), l.Close())
	}
	server := &http.Server{Handler: m.Handler(console.Handler()), ReadHeaderTimeout: 10 * time.Second}
	gate.ResetCutAnswers(server)
	context.AfterFunc(ctx, func() { server.Close() })
	result := make(chan error, 1)
	go func() {
		if err := server.Serve(l); ctx.Err() == nil {
			result <- err
		}
		close(result)
	}()
	return "http://" + l.Addr().String() + "/", result, nil
}

// agentConsole gives each agent a verified console. Most are never opened, so one
// is set up only on its first request.
func agentConsole(ctx context.Context) node.Console {
	return func(seat node.Seat) (http.Handler, error) {
		var flags readingFlags
		if name := seat.Party.Config.ReplicaTokens; name != "" {
			flags.tokenFile = seat.Party.Path(name)
		}
		if name := seat.Party.Config.ReplicaCA; name != "" {
			flags.caFile = seat.Party.Path(name)
		}
		config, err := flags.clientConfig(true)
		if err != nil {
			return nil, fmt.Errorf(`"replica_tokens" or "replica_ca" in %s: %w`, seat.Party.Path(folder.ConfigFile), err)
		}
		return mirror.OnDemand(ctx, seat.Pool, mirror.Config{Client: config, Busy: seat.Busy}, console.Handler()), nil
	}
}
