package admin

import (
	"fmt"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/pool"
)

// nameVaultStart is for an enrolment that has just been made in a folder.
func (d *Details) nameVaultStart(dir string, e *folder.Enrolment) error {
	if d.VaultFrom == nil {
		return nil
	}
	return folder.NameVaultStart(dir, e, *d.VaultFrom)
}

// vaultStartChange says what an enrolment that names an entry does.
func vaultStartChange(start pool.VaultStart) string {
	if start == (pool.VaultStart{}) {
		return "gives up all the inputs in its vault"
	}
	return fmt.Sprintf("takes its vault back to entry %s, and gives up any later inputs", start)
}
