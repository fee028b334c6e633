package folder

import (
	"os"
	"path/filepath"
	"strings"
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
	must(live.MakeStandby(joined, standby))
	must(os.Stat(filepath.Join(standby, ".notes")))
}

func TestOnlyTheFirstCopySignsForItsOperator(t *testing.T) {
	root, joined := separateAt(t, "127.0.0.1:1")
	first, dir := must(Open(Dir(root, pool.Agent(smallGrid().Base()[0].ID)))), filepath.Join(t.TempDir(), "standby")
	ok(first.Confirm(joined, Unstated))
	must(first.MakeStandby(joined, dir))
	draft := &pool.Amendment{Version: 2, Parent: joined.Current().Hash, Reason: "a test"}
	if _, err := must(Open(dir)).Consent(joined, draft); err == nil || !strings.Contains(err.Error(), "is a standby") {
		t.Error("a standby's consent gives", err)
	}
	for text, cold := range map[string]bool{`{"standby": true}`: true, `{"term": 7}`: false, `{"copied": true}`: false, `{`: true} {
		ok(os.WriteFile(first.Path(coldFile), []byte(text), public))
		if err := first.CheckNotCold(); (err != nil) != cold {
			t.Errorf("%s: %v", text, err)
		}
	}
	ok(os.WriteFile(first.Path(coldFile), []byte(`{"standby": true}`), public))
	said, changes := first.CheckNotCold().Error(), string(must(os.ReadFile("../../../CHANGELOG.md")))
	if step := "keep a standby"; !strings.HasPrefix(said, first.Dir+" ") || !strings.Contains(said, step) || !strings.Contains(changes, "| "+step) {
		t.Error("the error does not name the folder and a step of the changelog:", said)
	}
}
