package node

import (
	"context"
	"log/slog"
	"os"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/spool"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAnAgentDoesNotStartOnAnotherPoolsInputs(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		old, agent := runningPool(t), pool.Agent(1)
		old.stopAll()
		old.start(agent) // its own pool's are taken
		old.stop(agent)

		party := newPool(t, onDemand()).party(agent) // in a successor
		check(os.RemoveAll(party.InputsDir()))
		check(os.CopyFS(party.InputsDir(), os.DirFS(old.party(agent).InputsDir())))
		check(os.Chmod(party.InputsDir()+"/"+spool.KeptDir, 0o700))
		as, err := startAgents(context.Background(), []*folder.Party{party}, nil, slog.New(slog.DiscardHandler), openFolder)
		if err == nil {
			as.stop()
			check(as.Wait())
		}
		if err == nil || !strings.Contains(err.Error(), "holds inputs for pool") {
			t.Error("the agent would bid the old pool's inputs under the same numbers:", err)
		}
	})
}
