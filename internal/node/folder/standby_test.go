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

func TestMakingAStandbyMarksTheFolderAndKeepsItsTerm(t *testing.T) {
	root, joined := separateAt(t, "127.0.0.1:1")
	dir := Dir(root, pool.Agent(smallGrid().Base()[0].ID))
	ok(must(Open(dir)).Confirm(joined, Unstated))
	for before, want := range map[Site]Site{{}: {Copied: true}, {Term: 7}: {Term: 7}, {Standby: true}: {Standby: true}} {
		ok(must(Open(dir)).SaveSite(before))
		ok(must(OpenConfig(dir)).MakeStandby(filepath.Join(t.TempDir(), "standby")))
		if got := must(Open(dir)).Site; got != want {
			t.Errorf("%+v became %+v", before, got)
		}
	}
}
