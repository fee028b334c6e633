package upgrade

import (
	"errors"
	"fmt"
	"io/fs"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A Plan is all that converting one folder would do. To make one changes nothing, so the party may be running.
// The dry run and the conversion make the same plan, so the conversion has no question that the dry run did not ask.
type Plan struct {
	Notes []string // for the operator

	party  *folder.Party
	pool   *pool.Pool        // which has the switch, unless this is a dry run
	data   disk.FS           // nil if the party has no data folder
	stored map[string][]byte // its store
	from   int               // the format of that store
	region *grid.Region      // the file that an agent's roster enrols, as it is to be
	seed   map[string][]byte // what an agent of format 1 or 2 is to begin its vault with

	writes  []func() error // in order; each is safe to repeat
	changes machine.Output // to the store, which come last and all at once
}

// conversions are the parts of a plan, in order. Each only reads. It adds its notes and its writes to the plan, or
// fails with what the operator must first mend or answer. Each runs on a converted folder too, since an old file may
// have been restored into that.
var conversions = []func(*Plan) error{
	(*Plan).checkHeld,
	(*Plan).convertStore,
	(*Plan).noteUnlistedProofs,
	(*Plan).convertInputs,
	(*Plan).reviewInputs,
	(*Plan).rateBranches,
	(*Plan).deriveVaultKey,
}

// NewPlan makes the plan for a party's folder. The pool need not have the switch yet.
func NewPlan(party *folder.Party, p *pool.Pool) (*Plan, error) {
	data, err := disk.OpenReadOnly(party.DataDir())
	if errors.Is(err, fs.ErrNotExist) {
		return newPlan(party, p, nil, nil)
	}
	if err != nil {
		return nil, err
	}
	defer data.Close()
	if _, err := disk.FormatOf(data); err != nil {
		return nil, err
	}
	store, err := disk.OpenStore(data)
	if err != nil {
		return nil, err
	}
	return newPlan(party, p, data, store.All())
}

func newPlan(party *folder.Party, p *pool.Pool, data disk.FS, stored map[string][]byte) (*Plan, error) {
	if p.Fingerprint() != party.Config.Fingerprint {
		return nil, fmt.Errorf("%s belongs to another pool than that pool.json", party.Dir)
	}
	held, err := machine.StoredPool(p, stored) // which sees that pool.json follows the party's own amendments
	if err != nil {
		return nil, err
	}
	if p.Newest().IsPast() { // its pool.json may lack some
		p = held
	}
	enrolled := party.RegionFor(p.Newest().Member(party.Config.Party))
	plan := &Plan{party: party, pool: p, data: data, stored: stored, from: formatOf(p, stored), region: enrolled}
	for _, conversion := range conversions {
		if err := conversion(plan); err != nil {
			return nil, err
		}
	}
	return plan, nil
}

func (p *Plan) note(format string, args ...any) {
	p.Notes = append(p.Notes, fmt.Sprintf(format, args...))
}

func (p *Plan) later(write func() error) { p.writes = append(p.writes, write) }

func (p *Plan) isReplica() bool { return p.party.Config.Party.IsReplica() }

func (p *Plan) isConverted() bool { return p.from >= pool.OldestLiveFormat }

func (p *Plan) fromFormat1or2() bool { return p.from < 3 }

func (p *Plan) hasSwitch() bool { return !p.pool.Newest().IsPast() }

// Enrolment is what an agent gives the clerk, for the switch. It keeps the member's keys and equipment, and adds
// a stand-in in today's format. Without it the member is held at what it signed or enrolled before.
func (p *Plan) Enrolment() (*folder.Enrolment, error) {
	if p.isReplica() {
		return nil, fmt.Errorf("%s is a replica's folder, and only the regions enrol again", p.party.Dir)
	}
	return p.party.EnrolAgain(p.pool, p.region)
}

// deriveVaultKey is for an agent from before there were vaults.
func (p *Plan) deriveVaultKey() error {
	if !p.isReplica() && p.fromFormat1or2() {
		p.later(func() error { return p.party.DeriveVaultKey(p.pool) })
		p.note("Back up %s once the folder is converted: without it the region's inputs cannot be read. "+
			"If you already keep one that differs, put that here instead.", p.party.Path(folder.VaultKeyFile))
	}
	return nil
}
