package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/node/rights"
	"tieline.dev/tieline/internal/plaintext"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Grants reads the lists of tokens that the config names, and adds the party's
// own, which allows everything. No error quotes a token.
func (p *Party) Grants() (rights.Grants, error) {
	if p.Config.Party.IsReplica() && p.Config.WriteTokens != "" {
		return nil, fmt.Errorf(`%s gives "write_tokens", but only an agent takes inputs: remove it`, p.Path(ConfigFile))
	}
	grants := rights.Grants{p.Token: rights.Administer}
	places := map[string]string{p.Token: p.Path(TokenFile)}
	for _, list := range []struct {
		setting, name string
		right         rights.Right
	}{
		{"read_tokens", p.Config.ReadTokens, rights.Read},
		{"write_tokens", p.Config.WriteTokens, rights.Write},
		{"admin_tokens", p.Config.AdminTokens, rights.Administer},
	} {
		if list.name == "" {
			continue
		}
		path := p.Path(list.name)
		data, err := plaintext.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("%q in %s must name a file of tokens: %w", list.setting, p.Path(ConfigFile), err)
		}
		if err := checkPrivate(path); err != nil {
			return nil, err
		}
		for i, line := range strings.Split(string(data), "\n") {
			token, place := strings.TrimSpace(line), fmt.Sprintf("%s:%d", path, i+1)
			switch {
			case token == "" || strings.HasPrefix(token, "#"):
				continue
			case len(token) < minTokenBytes || strings.ContainsFunc(token, unfitForAHeader):
				return nil, fmt.Errorf("%s: a line must be one random token of at least %d ASCII characters, with no spaces", place, minTokenBytes)
			case places[token] != "":
				// Otherwise a screen's password could write, and nobody would see that it can.
				return nil, fmt.Errorf("%s: this token is also in %s; make a new one for each use", place, places[token])
			}
			grants[token] = list.right
			places[token] = place
		}
	}
	return grants, nil
}

// tokenHistoryFile tells a token that was taken off a folder's lists from one that was never on them.
// It also keeps what was withdrawn, since a vault may be out of reach or start anew.
const tokenHistoryFile = "token-history.json"

// RememberTokens adds to that file, and returns all that it has. After an error it returns what it could find.
func (p *Party) RememberTokens(now rights.Record) (rights.Record, error) {
	var stored rights.Record
	err := readJSON(p.Path(tokenHistoryFile), &stored)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	own := stored.Remembering(now)
	if !own.Equal(stored) {
		err = errors.Join(err, writeJSON(p.Path(tokenHistoryFile), own, private))
	}
	return own, err
}

// InsistsOnTokens reports whether users of the party's own machine need a token too. A reverse proxy there makes any
// stranger look like one, so they do, except in a trial: a pool on one machine, whose party has given out no tokens.
func (p *Party) InsistsOnTokens(in *pool.Pool) bool {
	if c := p.Config; c.ReadTokens+c.WriteTokens+c.AdminTokens != "" {
		return true
	}
	return slices.ContainsFunc(slices.Concat(in.Current().Replicas, in.Newest().Replicas), isReachedFromAfar)
}

func isReachedFromAfar(replica *pool.Member) bool {
	api, err := url.Parse(replica.API)
	return err != nil || !rights.IsLoopback(api.Host) || !rights.IsLoopback(replica.Address)
}

// ReadPrivate reads a file of tokens, unless other users can too.
func ReadPrivate(path string) ([]byte, error) {
	data, err := plaintext.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if filepath.Dir(path) == os.Getenv(credentialsVariable) { // see readCredentials
		return data, nil
	}
	return data, checkPrivate(path)
}

// Reread returns the party with its config and its token file as they now are on disk, and no keys.
func (p *Party) Reread() (*Party, error) {
	fresh, err := OpenConfig(p.Dir)
	if err != nil {
		return nil, err
	}
	return fresh, fresh.loadToken()
}

func unfitForAHeader(r rune) bool { return r <= ' ' || r > '~' }
