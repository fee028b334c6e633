package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strconv"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/node/revisions"
	"tieline.dev/tieline/internal/node/volumes"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
)

// A manifest is what a backup's store holds: the party's state, and what else is in the backup. It is written
// last, so it shows that the backup was finished. Nothing else can mend it once the party is lost, so it is kept twice.
type manifest struct {
	state     map[string][]byte
	owner     string           // the party and its pool; empty if the folder is no backup
	last      uint64           // of the ledger; 0 in a backup of format 3 or earlier
	entries   volumes.Contents // of the vaults; nil in such a backup
	revisions []revisions.Key
	damaged   bool // a copy of the manifest is
}

const ownerKey, lastKey, entriesKey, revisionsKey = "backup-of", "backup-last", "backup-entries", "backup-revisions"

func ownerOf(party *folder.Party, p *pool.Pool) string {
	return fmt.Sprintf("%s of pool %s", party.Copy(), p.Fingerprint())
}

// takeManifest separates a store's manifest from the party's own state.
func takeManifest(stored map[string][]byte) *manifest {
	m := &manifest{state: stored, owner: string(stored[ownerKey])}
	if encoded, listed := stored[entriesKey]; listed && m.owner != "" { // a restore of format 3 takes out only the owner
		m.last, _ = strconv.ParseUint(string(stored[lastKey]), 10, 64)
		m.entries = volumes.DecodeContents(encoded)
	}
	_ = json.Unmarshal(stored[revisionsKey], &m.revisions) // a backup that has none lists none
	delete(stored, revisionsKey)
	delete(stored, ownerKey)
	delete(stored, lastKey)
	delete(stored, entriesKey)
	return m
}

// readManifest takes the better of the two copies.
func readManifest(backup disk.FS) (*manifest, error) {
	first, firstDamaged, err := disk.ReadStore(backup)
	if err != nil {
		return nil, err
	}
	second, secondDamaged, err := disk.ReadStore(disk.Spare{FS: backup})
	if err != nil {
		return nil, err
	}
	if len(second) > 0 && (firstDamaged || len(first) == 0) {
		first, firstDamaged = second, true
	}
	m := takeManifest(first)
	m.damaged = firstDamaged || secondDamaged || m.entries != nil && len(second) == 0
	return m, nil
}

func (m *manifest) write(backup disk.FS) error {
	stored := maps.Clone(m.state)
	stored[ownerKey], stored[lastKey], stored[entriesKey] = []byte(m.owner), fmt.Append(nil, m.last), m.entries.Encode()
	if len(m.revisions) > 0 {
		stored[revisionsKey], _ = json.Marshal(m.revisions) // a key always has its text
	}
	return errors.Join(disk.ReplaceStore(disk.Spare{FS: backup}, stored), disk.ReplaceStore(backup, stored))
}

// surveyVaults reads the vaults in a folder that has this state.
func surveyVaults(dir disk.FS, p *pool.Pool, state map[string][]byte) (intact, damaged volumes.Contents, err error) {
	return volumes.Survey(dir, func(region int) vault.Ref { return vault.StoredHead(p, region, state) })
}

// entriesInForce lists those that hold the regions' present inputs, by the notes in a folder's state.
// lacks has each region's newest one that the folder does not hold. Those before it cannot be known.
func entriesInForce(dir disk.FS, p *pool.Pool, state map[string][]byte) (needed volumes.Contents, lacks []vault.Place) {
	needed, files := volumes.Contents{}, volumes.Open(dir)
	for _, agent := range p.Current().Agents {
		region := agent.Party.ID
		head := vault.StoredHead(p, region, state)
		if head == vault.StoredHead(p, region, nil) && vault.ReadEntry(files, region, head) == nil {
			continue // only the roster names it, as the vault's new start, so this party may never have had it
		}
		var from vault.Stamp
		for ref := head; !ref.IsZero() && !ref.Before(from); {
			place := vault.Place{Region: region, Stamp: ref.Stamp}
			needed.Add(place)
			e := vault.ReadEntry(files, region, ref)
			if e == nil {
				lacks = append(lacks, place)
				break
			}
			from, ref = cmp.Or(from, e.From), e.Prev
		}
	}
	return needed, lacks
}

// entriesLost describes the entries that a folder should have and lacks. It is nil if there are none.
func entriesLost(lost []vault.Place) error {
	if len(lost) == 0 {
		return nil
	}
	return fmt.Errorf("entries of the vaults are damaged or missing: %d, of which the first is region %d's", len(lost), lost[0].Region)
}

// intervalsLost does the same for the end of a backup's ledger.
func (m *manifest) intervalsLost(history *ledger.Ledger) error {
	if history.Last() >= m.last {
		return nil
	}
	return fmt.Errorf("the ledger has lost intervals %d to %d", history.Last()+1, m.last)
}

// check holds a folder to its manifest. It does not read the ledger's records.
func (m *manifest) check(dir disk.FS, p *pool.Pool) (lacks []error, err error) {
	history, err := ledger.OpenReadOnly(dir)
	if err != nil {
		return nil, err
	}
	if lost := m.intervalsLost(history); lost != nil {
		lacks = append(lacks, lost)
	}
	if lost := revisions.Check(dir, m.revisions); lost != nil {
		lacks = append(lacks, lost)
	}
	intact, expected, err := surveyVaults(dir, p, m.state)
	if err != nil {
		return nil, err
	}
	if m.entries != nil {
		expected = m.entries
	} else if m.owner != "" { // an older backup lists nothing, but has notes of the newest entries
		inForce, _ := entriesInForce(dir, p, m.state)
		expected = volumes.Union(expected, inForce)
	}
	if lost := entriesLost(expected.Without(intact)); lost != nil {
		lacks = append(lacks, lost)
	}
	return lacks, nil
}

// CheckFolder looks for damage in all of a data folder or a backup that an audit of its ledger does not read.
// backupOf names the party and the pool, if the folder is a backup.
func CheckFolder(p *pool.Pool, dir string) (backupOf string, damage []error, err error) {
	files, err := disk.OpenReadOnly(dir)
	if err != nil {
		return "", nil, err
	}
	defer files.Close()
	m, err := readManifest(files)
	if err != nil {
		return "", nil, err
	}
	damage, err = m.check(files, p)
	if m.damaged {
		damage = append(damage, errors.New("the stored state is damaged"))
	}
	return m.owner, damage, err
}
