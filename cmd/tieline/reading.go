package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/node/audit"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/plaintext"
	"tieline.dev/tieline/internal/protocol/pool"
)

// readingFlags are shared by the commands that read a pool.
type readingFlags struct {
	pool, tokenFile, caFile string
	urls                    []string
	json                    bool
}

func (r *readingFlags) addOffline(f *pflag.FlagSet) {
	f.StringVar(&r.pool, "pool", folder.PoolFile, "the pool's `file`, or the folder that holds it")
	// --json gains output that a script can read, which was not measured. It is off because people read the usual
	// output more easily. Give it in scripts. It has no journal entry.
	f.BoolVar(&r.json, "json", false, "print JSON, for scripts")
}

func (r *readingFlags) add(f *pflag.FlagSet) {
	r.addOffline(f)
	r.addRemote(f)
}

func (r *readingFlags) addRemote(f *pflag.FlagSet) {
	f.StringSliceVar(&r.urls, "url", nil, "a replica's API; repeat it for several (default: those in the pool's file)")
	f.StringVar(&r.tokenFile, "token-file", "", "a `file` with a line 'URL TOKEN' for each replica, or with just the token of the only --url")
	f.StringVar(&r.caFile, "ca-file", "", "a PEM `file` of the authorities that sign the replicas' TLS certificates")
}

func (r *readingFlags) readPool() (*pool.Pool, error) {
	path := poolFileAt(r.pool)
	data, err := plaintext.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("name the pool's file with --pool: %w", err)
	}
	p, err := pool.Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

func (r *readingFlags) client(p *pool.Pool) (*client.Client, error) {
	config, err := r.clientConfig(false)
	if err != nil {
		return nil, err
	}
	config.Pool, config.Fingerprint = p.Marshal(), p.Fingerprint().String()
	return client.New(config)
}

// connect reads the pool's file, and returns a client of that pool too.
func (r *readingFlags) connect() (*pool.Pool, *client.Client, error) {
	p, err := r.readPool()
	if err != nil {
		return nil, nil, err
	}
	c, err := r.client(p)
	return p, c, err
}

// clientConfig says how to reach the replicas. compress should be as in the
// transport that would be used without --ca-file.
func (r *readingFlags) clientConfig(compress bool) (client.Config, error) {
	config := client.Config{URLs: r.urls, Tokens: map[string]string{}}
	if r.tokenFile != "" {
		text, err := folder.ReadPrivate(r.tokenFile)
		if err != nil {
			return config, err
		}
		for line := range strings.Lines(string(text)) {
			if words := strings.Fields(line); len(words) == 1 {
				config.Token = words[0]
			} else if len(words) > 1 {
				config.Tokens[words[0]] = words[1]
			}
		}
	}
	if r.caFile != "" {
		pem, err := os.ReadFile(r.caFile)
		if err != nil {
			return config, err
		}
		authorities := x509.NewCertPool()
		if !authorities.AppendCertsFromPEM(pem) {
			return config, fmt.Errorf("%s must hold a certificate in PEM form", r.caFile)
		}
		config.HTTPClient = &http.Client{Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, TLSClientConfig: &tls.Config{RootCAs: authorities}, ForceAttemptHTTP2: true,
			DisableCompression: !compress,
		}}
	}
	return config, nil
}

// source opens the ledger in a folder or, if dir is empty, behind the API.
func (r *readingFlags) source(ctx context.Context, dir string) (*audit.Source, error) {
	if dir == "" {
		p, c, err := r.connect()
		if err != nil {
			return nil, err
		}
		return audit.API(ctx, p, c)
	}
	p, err := r.readPool()
	if err != nil {
		return nil, err
	}
	if len(r.urls) > 0 {
		return nil, errors.New("give a folder or --url, not both")
	}
	dir = dataFolder(dir)
	s, err := audit.Folder(p, dir)
	if err == nil && s.Last == 0 {
		return s, fmt.Errorf("%s %w", dir, errNoInterval)
	}
	return s, err
}

// amendedSource is the ledger behind the API, with the amendments that no outcome names yet.
func (r *readingFlags) amendedSource(ctx context.Context) (*audit.Source, error) {
	p, c, err := r.connect()
	if err != nil {
		return nil, err
	}
	if err := c.Refresh(ctx); err != nil {
		return nil, err
	}
	return audit.API(ctx, p, c)
}

var errNoInterval = errors.New("holds no committed interval: name a replica's folder, its data folder or a backup")

// dataFolder is dir, unless that is a party's folder.
func dataFolder(dir string) string {
	if _, err := os.Stat(filepath.Join(dir, folder.ConfigFile)); err == nil {
		return (&folder.Party{Dir: dir}).DataDir()
	}
	return dir
}
