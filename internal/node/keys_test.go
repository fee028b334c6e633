package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestARunningPartyKeepsAKeyWhoseFileIsEncryptedAndRemoved(t *testing.T) {
	dir, credentials := t.TempDir(), t.TempDir()
	must(folder.Enrol(dir, "trial", pool.Member{Party: pool.Replica(1)}, folder.Config{}, nil))
	party := must(folder.Open(dir))
	k := &keys{dir: party.Dir, self: party.Config.Party, ring: party.Keys}
	t.Setenv("CREDENTIALS_DIRECTORY", credentials)
	check(os.Rename(party.Path(folder.KeysFile), filepath.Join(credentials, "replica-1.keys.1")))
	check(os.Remove(party.Path(folder.TokenFile))) // a bad token must not hold up a rotation
	rotated := must(party.NewKeys())
	k.reload()
	check(os.Remove(party.Path(folder.KeysFile)))
	k.loaded = time.Time{}
	k.reload()
	if ring := k.all(); len(ring) != 2 || ring[1].Seed != rotated.Seed {
		t.Errorf("it has %d keys, and not the old one and then the new", len(ring))
	}
}
