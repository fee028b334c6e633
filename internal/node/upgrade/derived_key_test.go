package upgrade

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/node/folder"
)

func TestAnAgentsOldKeysAloneDoNotGiveItsVaultKey(t *testing.T) {
	if openbug.Expect(t, "the thief has the vault's key") {
		return
	}
	p := oldPool()
	party := agentOf(t, p, oldStore(p.Latest(), nil))
	p.Upgrade()
	must(Folder(party, p.Pool))
	thief := &folder.Party{Dir: t.TempDir(), Config: party.Config, Keys: party.Keys}
	must(0, thief.DeriveVaultKey(p.Pool))
	if must(thief.VaultKey()) == must(party.VaultKey()) {
		t.Error("the thief has the vault's key")
	}
}
