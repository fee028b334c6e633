package folder

import (
	"errors"
	"fmt"
	"io/fs"

	"tieline.dev/tieline/internal/protocol/pool"
)

// confirmedFile names the newest roster that the operator has confirmed. The signatures on an abandoned draft stay
// genuine, so nothing else tells a folder whose pool.json has gone back that the pool chose another.
const confirmedFile = "confirmed.json"

type confirmed struct {
	Version int       `json:"version"`
	Roster  pool.Hash `json:"roster"`
}

// checkConfirmed fails if pl has a rival of the roster that was last confirmed. It returns that roster's version, or 0.
func (p *Party) checkConfirmed(pl *pool.Pool) (version int, err error) {
	var last confirmed
	if err := readJSON(p.Path(confirmedFile), &last); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if r, err := pl.Version(last.Version); err == nil && r.Hash != last.Roster {
		return 0, fmt.Errorf("%s has another version %d of this pool, so %s may be an abandoned draft: get the %s that the replicas use",
			p.Path(confirmedFile), last.Version, r.Hash.Short(), PoolFile)
	}
	return last.Version, nil
}

// saveConfirmed makes pl the party's pool.json, and remembers that.
func (p *Party) saveConfirmed(pl *pool.Pool) error {
	version, err := p.checkConfirmed(pl)
	if err != nil {
		return err
	}
	if err := SavePool(p.PoolPath(), pl); err != nil {
		return err
	}
	newest := pl.Newest()
	if newest.Version <= max(version, 1) { // the fingerprint names the first
		return nil
	}
	return writeJSON(p.Path(confirmedFile), confirmed{newest.Version, newest.Hash}, public)
}
