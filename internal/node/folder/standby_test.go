package folder

import (
	"os"
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/protocol/pool"
)

// Such a file has another name a moment later.
func TestAStandbyPassesOverAFileThatIsBeingWritten(t *testing.T) {
	root, joined := separateAt(t, "127.0.0.1:1")
	live, standby := must(Open(Dir(root, pool.Agent(smallGrid().Base()[0].ID)))), filepath.Join(t.TempDir(), "standby")
	ok(live.Confirm(joined, Unstated))
	ok(os.Symlink("gone", live.Path(temporaryName(RegionFile))))
	ok(os.WriteFile(live.Path(".notes"), nil, private))
	ok(live.MakeStandby(standby))
	must(os.Stat(filepath.Join(standby, ".notes")))
}
