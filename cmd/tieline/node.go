package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"

	"tieline.dev/tieline/internal/node/folder"
)

// nodeFlags are what 'coordinator' and 'agent' share. They override config.json.
type nodeFlags struct {
	api, tlsCert, tlsKey, pprof string
	trace                       string
	replicas                    map[string]string
	logFormat, logLevel         string
}

func (f *nodeFlags) register(cmd *cobra.Command, api string) {
	flags := cmd.Flags()
	flags.StringVar(&f.api, "api", "", "serve "+api+" at this `host:port`")
	flags.StringVar(&f.tlsCert, "tls-cert", "", "the API's certificate, a PEM `file`; needed beyond loopback")
	flags.StringVar(&f.tlsKey, "tls-key", "", "that certificate's key, a PEM `file`")
	flags.StringToStringVar(&f.replicas, "replica", nil, "dial a replica elsewhere than pool.json says, as `N=host:port`")
	flags.StringVar(&f.pprof, "pprof", "", "serve Go's profiles at this loopback `host:port`")
	// --trace gains the tables of bench/spent. It is off because it costs processor time and disk. Give it to every
	// party of a run that is to be measured. See journal/decisions/trace.md, which has the figures.
	flags.StringVar(&f.trace, "trace", "", "write down where the time goes, in this `folder` (see bench/README.md)")
	flags.StringVar(&f.logFormat, "log-format", "text", "text or json")
	flags.StringVar(&f.logLevel, "log-level", "info", "debug (every round), info, warn or error")
}

func (f *nodeFlags) logger(cmd *cobra.Command) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(f.logLevel)) != nil {
		return nil, fmt.Errorf("--log-level is %q, but must be debug, info, warn or error", f.logLevel)
	}
	options := &slog.HandlerOptions{Level: level}
	switch f.logFormat {
	case "text":
		return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), options)), nil
	}
	return nil, fmt.Errorf("--log-format is %q, but must be text or json", f.logFormat)
}

// open reads a party's folder, and applies the flags to its config.
func (f *nodeFlags) open(dir string) (*folder.Party, error) {
	party, err := folder.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := party.StayWhereListed(); err != nil {
		return nil, err
	}
	party.TraceDir = f.trace
	c := &party.Config
	if f.api != "" {
		c.API, party.NextAPI = f.api, ""
	}
	if (f.tlsCert == "") != (f.tlsKey == "") {
		return nil, errors.New("give both --tls-cert and --tls-key, or neither")
	}
	if f.tlsCert != "" { // paths in a config start from its folder, and these from here
		c.TLSCert, err = filepath.Abs(f.tlsCert)
		if err != nil {
			return nil, err
		}
		c.TLSKey, err = filepath.Abs(f.tlsKey)
		if err != nil {
			return nil, err
		}
	}
	for number, address := range f.replicas {
		id, err := strconv.Atoi(number)
		if _, _, malformed := net.SplitHostPort(address); err != nil || id < 1 || malformed != nil {
			return nil, fmt.Errorf("--replica %s=%s must have the form 2=host:port", number, address)
		}
		if c.Replicas == nil {
			c.Replicas = map[int]string{}
		}
		c.Replicas[id] = address
	}
	return party, nil
}

// A runningNode is a replica, or the agents of a process.
type runningNode interface {
	ServeProfiles(address string) error
	Reload() error
	Wait() error
}

// catchHangups comes first, so that a SIGHUP during a slow start waits and does not kill.
func catchHangups() <-chan os.Signal {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	return hangups
}

func reloadOn(hangups <-chan os.Signal, n runningNode, log *slog.Logger) {
	for range hangups {
		if err := n.Reload(); err != nil {
			log.Error("cannot reload; the old tokens and certificate stay in use", "error", err.Error())
		} else {
			log.Info("reloaded the tokens and the certificate")
		}
	}
}

// await says that the node is up, and returns when it has stopped.
func (f *nodeFlags) await(n runningNode, hangups <-chan os.Signal, log *slog.Logger) error {
	if f.pprof != "" {
		if err := n.ServeProfiles(f.pprof); err != nil {
			return err
		}
	}
	go reloadOn(hangups, n, log)
	notifySystemd(log)
	if err := n.Wait(); err != nil {
		return err
	}
	log.Info("stopped")
	return nil
}

// notifySystemd says READY once the node listens. It does not wait to catch up:
// that needs the other parties, whose units may be waiting for this one.
func notifySystemd(log *slog.Logger) {
	socket := os.Getenv("NOTIFY_SOCKET")
	if socket == "" {
		return
	}
	conn, err := net.Dial("unixgram", socket)
	if err == nil {
		defer conn.Close()
		_, err = conn.Write([]byte("READY=1"))
	}
	if err != nil {
		log.Warn("cannot tell systemd that the node is up", "error", err.Error())
	}
}
