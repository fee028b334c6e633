package folder

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/protocol/pool"
)

func TestKeysFromCredentialsRotateAndAreNeverWritten(t *testing.T) {
	dir, _ := wholePool(t)
	p, credentials := must(Open(Dir(dir, pool.Agent(1)))), t.TempDir()
	t.Setenv(credentialsVariable, credentials)
	expect := func(got pool.Keyring, want ...*pool.Secret) {
		t.Helper()
		if !slices.EqualFunc(got, want, func(a, b *pool.Secret) bool { return a.Seed == b.Seed }) {
			t.Fatalf("there are %d keys, which are not the %d wanted in their order", len(got), len(want))
		}
	}
	first := p.Keys[0]
	ok(os.WriteFile(filepath.Join(credentials, "agent-1.keys.9"), must(os.ReadFile(p.Path(KeysFile))), 0o440))
	expect(must(Open(p.Dir)).Keys, first)
	ok(os.Remove(p.Path(KeysFile)))
	expect(must(Open(p.Dir)).Keys, first)

	second := must(p.NewKeys())
	expect(must(readKeysFile(p.Path(KeysFile))), second)
	expect(must(Open(p.Dir)).Keys, first, second)
	ok(os.Rename(p.Path(KeysFile), filepath.Join(credentials, "agent-1.keys.10")))
	expect(must(Open(p.Dir)).Keys, first, second)

	other := Dir(dir, pool.Agent(2))
	ok(os.Remove(filepath.Join(other, KeysFile)))
	_, err := Open(other)
	refused(t, err, "pass the credential agent-2.keys.1")

	ok(os.WriteFile(filepath.Join(credentials, "agent-1.keys.11"), []byte("still encrypted"), private))
	_, err = Open(p.Dir)
	refused(t, err, "agent-1.keys.11 cannot be read")
	ok(os.WriteFile(filepath.Join(credentials, "agent-1.keys.json"), nil, private))
	_, err = p.NewKeys()
	refused(t, err, "must end in a plain number")
}
