package upgrade

import (
	"strings"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
	"tieline.dev/tieline/internal/wire"
)

// revisionPrefix and a region are the key of a revisionNote, in the store of a replica of format 2.
const revisionPrefix = "revision/"

// A revisionNote is an agent's word that its folder has held a revision. A replica stored none unchecked.
type revisionNote struct {
	region int
	vault.Revision
	run       uint64
	signature pool.Signature
}

func (n *revisionNote) Code(c *wire.Coder) {
	wire.Uint(c, &n.region)
	for _, number := range []*uint64{&n.Version, &n.Count, &n.run, &n.Author} {
		wire.Uint(c, number)
	}
	c.Fixed(n.signature[:])
}

// keepLegacies has a replica keep what can show an agent's folder to be an old copy. parts are its last dispatch's.
func keepLegacies(changes *machine.Output, stored map[string][]byte, parts []dispatch.Part) {
	legacies := map[int]vault.Legacy{}
	for _, part := range parts {
		legacies[part.Region] = vault.Legacy{Covered: part.Covered, Dated: part.Inputs}
	}
	for key, encoded := range stored {
		var n revisionNote
		if strings.HasPrefix(key, revisionPrefix) && wire.DecodeOwn(encoded, &n) == nil {
			l := legacies[n.region]
			l.Revision = n.Revision
			legacies[n.region] = l
		}
	}
	for region, l := range legacies {
		changes.Put(vault.LegacyKey(region), &l)
	}
}

// lastParts returns those of the last dispatch in a replica's ledger. If that is damaged, the other replicas' must serve.
func lastParts(data disk.FS) []dispatch.Part {
	if data == nil {
		return nil
	}
	l, err := ledger.OpenReadOnly(data)
	if err != nil {
		return nil
	}
	record, err := history.Get(l, l.Last())
	if err == nil {
		inForce, _ := record.Outcome.InForce()
		record, err = history.Get(l, inForce)
	}
	if err != nil {
		return nil
	}
	return record.Outcome.Parts
}
