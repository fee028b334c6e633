package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/pool"
)

const (
	// placeKey, in the data folder, says on which machine and in which folder the agent last ran.
	placeKey = "place"
	// aloneWait is the most that a start waits to hear of a running copy. A rebuilt agent must be back quickly.
	aloneWait = time.Second
)

// checkAlone keeps a copy of a folder from starting beside the live one. A restart in the same place asks nobody.
func (n *agentNode) checkAlone(ctx context.Context, p *pool.Pool) error {
	var dir unix.Stat_t
	machine, err := os.Hostname()
	if err := errors.Join(err, unix.Stat(n.party.Dir, &dir)); err != nil {
		return err
	}
	n.place = fmt.Appendf(nil, "%s %d", machine, dir.Ino)
	if bytes.Equal(n.place, n.store.All()[placeKey]) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, aloneWait)
	defer cancel()
	if err := callRoll(ctx, n.party, p); errors.Is(err, agent.ErrRunning) {
		return fmt.Errorf("%s: %w; stop it, and try again", n.party.Dir, err)
	}
	return nil
}

// filePlace is for an agent that has caught up.
func (n *agentNode) filePlace() error {
	if bytes.Equal(n.place, n.store.All()[placeKey]) {
		return nil
	}
	return n.write(map[string][]byte{placeKey: n.place})
}
