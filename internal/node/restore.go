package node

import (
	"errors"
	"fmt"
	"math"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/node/revisions"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
)

// Restore fills a stopped party's empty data folder from a backup. For a replica it returns the last interval restored.
// If the backup is damaged, it restores all the rest before it fails. The party then vouches for nothing until it has caught up.
func Restore(party *folder.Party, dir string) (last uint64, err error) {
	p, err := party.LoadPool()
	if err != nil {
		return 0, err
	}
	from, err := disk.OpenReadOnly(dir)
	if err != nil {
		return 0, err
	}
	defer from.Close()
	m, err := readManifest(from)
	if err != nil {
		return 0, err
	}
	// Another party's state holds that one's votes, which this one must not repeat. Without a state there are no votes.
	stateLost := m.damaged && len(m.state) == 0
	switch {
	case m.owner == "" && !stateLost:
		return 0, fmt.Errorf("%s is not a finished backup; make one with 'tieline backup'", dir)
	case m.owner != "" && m.owner != ownerOf(party, p):
		return 0, fmt.Errorf("%s is a backup of %s, but this is %s; start it empty instead, and it fetches the history", dir, m.owner, ownerOf(party, p))
	}
	to, err := party.OpenStopped()
	if err != nil {
		return 0, err
	}
	defer to.Close()
	if files, err := to.List(); err != nil {
		return 0, err
	} else if len(files) > 0 {
		return 0, fmt.Errorf("%s is not empty; move its files aside first", party.DataDir())
	}
	lacks, err := m.check(from, p)
	if err != nil {
		return 0, err
	}
	if err := errors.Join(ledger.Copy(from, to), copyVaults(from, to)); err != nil {
		return 0, err
	}
	if _, err := revisions.Copy(from, to, m.revisions); err != nil {
		return 0, err
	}
	markRestored(party.Config.Party, m.state)
	if err := disk.ReplaceStore(to, m.state); err != nil {
		return 0, err
	}
	history, err := ledger.OpenReadOnly(from)
	if err != nil {
		return 0, err
	}
	_, damage := history.Scrub(1, math.MaxInt)
	if stateLost {
		lacks = append(lacks, errors.New("the backup's state is damaged"))
	}
	if err := errors.Join(append(lacks, damage)...); err != nil {
		return history.Last(), fmt.Errorf("all that the backup holds is restored, and the party will ask the others for the rest: %w", err)
	}
	return history.Last(), nil
}

// markRestored tells the party's machine that this state is old.
func markRestored(self pool.Party, state map[string][]byte) {
	if self.IsReplica() {
		replica.MarkRestored(state)
	} else {
		agent.MarkRestored(state)
	}
}
